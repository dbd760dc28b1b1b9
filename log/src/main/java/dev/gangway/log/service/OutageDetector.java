package dev.gangway.log.service;

import dev.gangway.log.replication.LocalNode;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether producers may be unable to append. A stock producer that waits for one shard fills its buffer and
 * then blocks for all, so the state of every input shard in the cluster counts. A dead node that leads nothing does
 * not.
 */
final class OutageDetector {
    /** Several ticks, so that scheduling jitter is no outage, and far below a job's producer timeout. */
    static final long THRESHOLD_MS = 300;

    private static final long RELAY_PERIOD_MS = 150;

    /** A shard of another topic delays this topic's watermarks only so long. */
    private static final long OTHER_TOPIC_LIMIT_MS = 30_000;

    private final LocalNode node;
    private final Map<Integer, InputShard> inputShards = new TreeMap<>();
    private long lastTickNs;
    private long disruptionCount;

    private static final class InputShard {
        int topicId;
        String leader = "";
        long leaderEpoch;

        /** When the shard was last known to be available, by any report. */
        long availableNs;

        /** When its leader last reported that to this node. */
        long reportedNs;

        boolean local;
    }

    OutageDetector(LocalNode node) {
        this.node = node;
        lastTickNs = node.getNanoTime();
    }

    void updateTopology() {
        Map<Integer, InputShard> previous = new HashMap<>(inputShards);
        inputShards.clear();
        for (TopicInfo topic : node.getTopology().topics()) {
            if (topic.kind() == TopicKind.INPUT) {
                for (int shardId : topic.shardIds()) {
                    InputShard shard = previous.containsKey(shardId) ? previous.get(shardId) : createShard(topic);
                    inputShards.put(shardId, shard);
                }
            }
        }
        for (ShardInfo info : node.getTopology().shards()) {
            InputShard shard = inputShards.get(info.id());
            if (shard != null && shard.leaderEpoch != info.leaderEpoch()) {
                disruptionCount += shard.leader.isEmpty() ? 0 : 1;
                shard.leader = info.leader();
                shard.leaderEpoch = info.leaderEpoch();
            }
        }
    }

    private InputShard createShard(TopicInfo topic) {
        InputShard shard = new InputShard();
        shard.topicId = topic.id();
        shard.availableNs = node.getNanoTime();
        shard.reportedNs = shard.availableNs - TimeUnit.MILLISECONDS.toNanos(RELAY_PERIOD_MS);
        return shard;
    }

    void updateAvailability(int[] localAvailableShardIds) {
        if (isPaused()) {
            disruptionCount++;
        }
        lastTickNs = node.getNanoTime();
        addReport(node.getId(), localAvailableShardIds, new int[0]);
    }

    void addReport(String senderId, int[] availableShardIds, int[] relayedShardIds) {
        long nowNs = node.getNanoTime();
        for (int shardId : availableShardIds) {
            InputShard shard = inputShards.get(shardId);
            if (shard != null && shard.leader.equals(senderId)) {
                markAvailable(shard, nowNs);
                shard.reportedNs = nowNs;
                shard.local = senderId.equals(node.getId());
            }
        }
        for (int shardId : relayedShardIds) {
            InputShard shard = inputShards.get(shardId);
            if (shard != null && !shard.leader.equals(node.getId())) {
                markAvailable(shard, nowNs);
            }
        }
    }

    private void markAvailable(InputShard shard, long nowNs) {
        if (node.getElapsedMs(shard.availableNs) > THRESHOLD_MS) {
            disruptionCount++;
        }
        shard.availableNs = nowNs;
    }

    /** The shards of other leaders to pass on. Only first-hand reports are relayed, so none can circulate. */
    int[] findRelayedShardIds() {
        return inputShards.entrySet().stream()
                .filter(entry ->
                        !entry.getValue().local && node.getElapsedMs(entry.getValue().reportedNs) < RELAY_PERIOD_MS)
                .mapToInt(Map.Entry::getKey)
                .toArray();
    }

    /** Increases with each leader change, and at the end of each pause or unavailability. */
    long getDisruptionCount() {
        return disruptionCount;
    }

    boolean isOutage(int topicId) {
        long nowNs = node.getNanoTime();
        for (InputShard shard : inputShards.values()) {
            long unavailableMs = TimeUnit.NANOSECONDS.toMillis(nowNs - shard.availableNs);
            if (unavailableMs > THRESHOLD_MS && (shard.topicId == topicId || unavailableMs < OTHER_TOPIC_LIMIT_MS)) {
                return true;
            }
        }
        return false;
    }

    /** Whether this process has just resumed from a pause, and no tick has run since. */
    boolean isPaused() {
        return node.getElapsedMs(lastTickNs) > THRESHOLD_MS;
    }
}
