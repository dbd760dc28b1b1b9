package dev.gangway.log.fault;

import static dev.gangway.protocol.log.FaultReport.SILENCE_START_TOLERANCE_MS;

import dev.gangway.log.replication.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The recent silences of each peer, and whether the producers of one topic have left it. Times are monotonic. */
final class TopicSilences {
    /** A node that has answered for this long may have new clients that know nothing of its last silence. */
    private static final long RECURRENCE_MS = 60_000;

    /** Oldest first. A node has several only if the earlier ones are of former processes. */
    private final List<Silence> silences = new ArrayList<>();

    /** {@code roster} is null if the topic had no producer on the peer at {@code timeMs}. */
    record ReportedRoster(NodeReport.@Nullable Roster roster, long timeMs, boolean hasClosed) {}

    static final class Silence {
        final String nodeId;
        final long startMs;

        /** Null until the node leads no shard of the topic, and once no client can wait any more. */
        @Nullable
        ProducerFailover failover;

        /** Whether {@link #failover} is from an earlier silence, and lacks the current rosters. */
        boolean isInherited;

        /** Whether the node has led a shard of the topic since {@link #failover} began. */
        boolean hasLedSince;

        boolean isOngoing = true;
        long lastOngoingMs;

        /** Whether its process is gone without a close, so that the silence continues for its clients. */
        boolean isFormer;

        /** The last report of that process, which those of the next one replace in its {@link PeerPresence}. */
        @Nullable
        ReportedRoster formerRoster;

        boolean haveProducersLeft;

        Silence(String nodeId, long startMs) {
            this.nodeId = nodeId;
            this.startMs = startMs;
        }

        boolean isAwaited() {
            return (isOngoing || isFormer) && !haveProducersLeft;
        }

        /** Null while the evidence must not change. */
        @Nullable
        ProducerFailover findOpenFailover() {
            return isInherited ? null : failover;
        }

        boolean hasStartAt(long timeMs) {
            return Math.abs(timeMs - startMs) <= SILENCE_START_TOLERANCE_MS;
        }
    }

    List<Silence> getSilences() {
        return silences;
    }

    @Nullable
    Silence findLatest(String nodeId) {
        for (int index = silences.size() - 1; index >= 0; index--) {
            if (silences.get(index).nodeId.equals(nodeId)) {
                return silences.get(index);
            }
        }
        return null;
    }

    /** Returns the node's silence with that start. A new one takes over the evidence that is still valid. */
    Silence recordSilence(String nodeId, long startMs, long nowMs) {
        Silence previous = findLatest(nodeId);
        if (previous != null && previous.hasStartAt(startMs)) {
            previous.isOngoing = true;
            previous.lastOngoingMs = nowMs;
            return previous;
        }
        Silence silence = new Silence(nodeId, startMs);
        silence.lastOngoingMs = nowMs;
        if (previous != null) {
            previous.isOngoing = false;
            if (!previous.isAwaited() && !previous.hasLedSince && startMs - previous.lastOngoingMs < RECURRENCE_MS) {
                silence.failover = previous.failover;
                silence.isInherited = silence.failover != null;
                previous.failover = null;
            }
            silences.removeIf(other -> other == previous && !other.isFormer);
        }
        silences.add(silence);
        return silence;
    }

    /** A node keeps its evidence after the end, since its peers may need it for longer. */
    void removeExpired(long nowMs) {
        silences.removeIf(silence -> !silence.isOngoing
                && nowMs - silence.lastOngoingMs
                        > (silence.isFormer ? FaultDetector.UNREACHABLE_HISTORY_MS : RECURRENCE_MS));
        for (Silence silence : silences) {
            if (nowMs - silence.startMs > FaultDetector.UNREACHABLE_HISTORY_MS) {
                silence.failover = null;
            }
        }
    }

    /** Java keeps sending to other nodes while it waits for one, so a retry counts for another node only if that has led no partition. */
    void confirmRetries(long nowMs) {
        for (Silence silence : silences) {
            ProducerFailover failover = silence.findOpenFailover();
            if (failover != null) {
                failover.pollRetries(nowMs)
                        .forEach(retry -> silences.stream()
                                .map(Silence::findOpenFailover)
                                .filter(Objects::nonNull)
                                .filter(other -> other == failover || !other.hasMovedPartitions())
                                .forEach(other -> other.acceptRetry(retry)));
            }
        }
    }

    /** Whether the evidence about a node that fell silent at {@code startMs} shows that a Java producer may still wait for it. */
    boolean isAwaitingJavaProducer(long startMs, long nowMs) {
        return silences.stream().anyMatch(silence -> {
            ProducerFailover failover = silence.findOpenFailover();
            return failover != null
                    && silence.hasStartAt(startMs)
                    && silence.isAwaited()
                    && failover.isAwaitingJavaProducer(nowMs);
        });
    }

    /** Whether a peer fell silent at {@code startMs}, so that this node awaits or has had evidence for it. */
    boolean containsStart(long startMs) {
        return silences.stream()
                .anyMatch(silence -> silence.hasStartAt(startMs) && (silence.isAwaited() || silence.haveProducersLeft));
    }

    /** Whether the producers have left every node that fell silent at {@code startMs}. */
    boolean hasEnded(long startMs) {
        return containsStart(startMs)
                && silences.stream().noneMatch(silence -> silence.hasStartAt(startMs) && silence.isAwaited());
    }

    List<NodeReport.NodeEvidence> createEvidence(long nowMs) {
        List<NodeReport.NodeEvidence> evidence = new ArrayList<>();
        for (Silence silence : silences) {
            ProducerFailover failover = silence.findOpenFailover();
            if (failover != null) {
                evidence.add(new NodeReport.NodeEvidence(
                        silence.nodeId, nowMs - silence.startMs, failover.createEvidence()));
            }
        }
        return evidence;
    }

    /** The node that has fallen silent at {@code startMs}, or null unless there is exactly one. */
    @Nullable
    String findOnlyNodeId(long startMs) {
        List<Silence> matches =
                silences.stream().filter(silence -> silence.hasStartAt(startMs)).toList();
        return matches.size() == 1 ? matches.get(0).nodeId : null;
    }

    void recordBatchTimes(NodeReport.Roster roster, long reportMs) {
        for (Silence silence : silences) {
            if (silence.failover != null) {
                silence.failover.recordBatchTimes(roster, reportMs);
            }
        }
    }

    void addEvidence(NodeReport.NodeEvidence evidence, long nowMs) {
        for (Silence silence : silences) {
            ProducerFailover failover = silence.findOpenFailover();
            if (failover != null
                    && silence.nodeId.equals(evidence.nodeId())
                    && silence.hasStartAt(nowMs - evidence.silenceMs())) {
                failover.addEvidence(evidence.evidence());
            }
        }
    }
}
