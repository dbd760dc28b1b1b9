package dev.gangway.log.fault;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * The changes of input leaders that are no fault if the previous leader forwards its requests. One that the new leader has not
 * confirmed within {@link #TIMEOUT_MS} is a fault, so a lost message causes a hold.
 */
public final class PendingHandovers {
    /** A shard that is without a leader for longer counts as unavailable anyway. */
    public static final long TIMEOUT_MS = PeerPresence.SILENCE_THRESHOLD_MS;

    private final IntConsumer failureListener;
    private final Map<Integer, Handover> handoversByShardId = new TreeMap<>();

    /** A confirmation may precede the assignment. */
    private final Map<Integer, Long> confirmedEpochsByShardId = new HashMap<>();

    private record Handover(long leaderEpoch, long startMs) {}

    /** {@code failureListener} receives the id of each shard whose leader change is a fault. */
    PendingHandovers(IntConsumer failureListener) {
        this.failureListener = failureListener;
    }

    void recordLeaderChange(int shardId, long leaderEpoch, boolean mayBeForwarded, long nowMs) {
        if (handoversByShardId.remove(shardId) != null || !mayBeForwarded) {
            failureListener.accept(shardId);
        } else if (confirmedEpochsByShardId.getOrDefault(shardId, -1L) != leaderEpoch) {
            handoversByShardId.put(shardId, new Handover(leaderEpoch, nowMs));
        }
    }

    /** A failure may also follow a confirmation. */
    public void recordResult(int shardId, long leaderEpoch, boolean forwarded) {
        Handover handover = handoversByShardId.get(shardId);
        if (handover != null && handover.leaderEpoch == leaderEpoch) {
            handoversByShardId.remove(shardId);
        }
        if (forwarded) {
            confirmedEpochsByShardId.put(shardId, leaderEpoch);
        } else {
            failureListener.accept(shardId);
        }
    }

    public boolean isPending(int shardId) {
        return handoversByShardId.containsKey(shardId);
    }

    void expireHandovers(long nowMs) {
        Map.copyOf(handoversByShardId).forEach((shardId, handover) -> {
            if (nowMs - handover.startMs > TIMEOUT_MS) {
                recordResult(shardId, handover.leaderEpoch, false);
            }
        });
    }

    void retainShards(Set<Integer> shardIds) {
        handoversByShardId.keySet().retainAll(shardIds);
        confirmedEpochsByShardId.keySet().retainAll(shardIds);
    }
}
