package dev.gangway.worker.log;

import dev.gangway.protocol.cluster.TopicInfo;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes that one member has in flight to one shard. Workers turn a backlog into rows faster than the log can
 * store them. Without a limit those rows would queue in the log nodes, where producers and other jobs wait behind them.
 *
 * <p>The window is at least the member's share of the group's budget, by partitions. It grows while the shard answers
 * quickly, so that a hot partition can use what the others leave. See journal/decisions/backlog.md.
 */
final class AppendWindow {
    /** About 100 ms of what a log node can replicate, which is the round trip of a member on a busy host. */
    private static final long SHARD_BYTES = 8 << 20;

    private static final long MIN_GROUP_BYTES = 32 << 20;

    /** Above the round trip of a shard on a noisy host, which a small window would leave idle. */
    private static final long TARGET_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final BitSet partitions = new BitSet();
    private long minBytes;
    private long extraBytes;
    private long inFlightBytes;

    /** A key group has the same partition in all topics of a shard, and counts once. */
    void addPartition(TopicInfo topic, int partition) {
        partitions.set(partition);
        long groupBytes =
                Math.max(MIN_GROUP_BYTES, SHARD_BYTES * topic.shardIds().size());
        minBytes = groupBytes * partitions.cardinality() / topic.partitionCount();
    }

    long getSizeBytes() {
        return minBytes + extraBytes;
    }

    /** The last request may exceed the window. */
    boolean isOpen() {
        return inFlightBytes < getSizeBytes();
    }

    boolean isHalfFull() {
        return inFlightBytes >= getSizeBytes() / 2;
    }

    void recordRequest(int byteCount) {
        inFlightBytes += byteCount;
    }

    /** A full window grows by a quarter in each quick round trip. Any window shrinks by half of what was slow. */
    void recordAnswer(int byteCount, long roundTripNs) {
        if (roundTripNs > TARGET_ROUND_TRIP_NS) {
            extraBytes = Math.max(0, extraBytes - byteCount / 2);
        } else if (!isOpen()) {
            extraBytes += byteCount / 4;
        }
        inFlightBytes -= byteCount;
    }
}
