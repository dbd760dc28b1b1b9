package dev.gangway.log.input;

import dev.gangway.log.replication.Leader;
import io.netty.util.collection.LongObjectHashMap;

/**
 * Chooses the flush deadlines of an input shard. No reader needs a batch before its next <em>read time</em>, the clock that
 * its fetch waits for, so a batch waits for that flush unless its producer would notice.
 *
 * <p>Without a reader, the interval after a flush grows with its entry count: a lightly loaded shard does not wait, and
 * a busy one reaches the maximum.
 */
final class InputCadence {
    /** The longest interval between flushes. A client with {@code linger.ms=5} sends five requests in 25 ms. */
    static final long MAX_PERIOD_NS = 20_000_000;

    private static final long INTERVAL_PER_ENTRY_NS = 2_000_000;
    private static final long MAX_INTERVAL_NS = 8_000_000;

    /** How long after a read time a batch waits for the reader's fetch and for the read clock. */
    static final long READ_GRACE_NS = 4_000_000;

    /** Below the default {@code linger.ms}. */
    private static final long MIN_REQUEST_GAP_NS = 4_000_000;

    private final LongObjectHashMap<Integer> unflushedCountsByConnectionId = new LongObjectHashMap<>();
    private int unflushedCount;
    private long intervalEndNs;

    InputCadence(long nowNs) {
        intervalEndNs = nowNs;
    }

    void recordFlush(long nowNs) {
        intervalEndNs = nowNs + Math.min(MAX_INTERVAL_NS, unflushedCount * INTERVAL_PER_ENTRY_NS);
        unflushedCount = 0;
        unflushedCountsByConnectionId.clear();
    }

    /**
     * Returns for how long a producer's entry may stay unflushed.
     *
     * @param requestLimit how many unanswered requests the client is known to allow
     * @param untilReadNs see {@link ReadTimer#findRemainingNs}
     */
    long recordEntry(long connectionId, int requestLimit, long untilReadNs, long nowNs) {
        unflushedCount++;
        int remainingCount = requestLimit - unflushedCountsByConnectionId.merge(connectionId, 1, Integer::sum);
        // The read clock would wait for a client that reaches its limit before the read time.
        boolean canSendMore = remainingCount > 1 || (remainingCount == 1 && untilReadNs < MIN_REQUEST_GAP_NS);
        return computeDelayNs(canSendMore, untilReadNs, nowNs);
    }

    /** For an entry that no producer waits for, {@code canWaitForRead} is true. */
    long computeDelayNs(boolean canWaitForRead, long untilReadNs, long nowNs) {
        long groupDelayNs = intervalEndNs - nowNs;
        if (untilReadNs == ReadTimer.NO_READ) {
            return groupDelayNs;
        } else if (canWaitForRead) {
            return untilReadNs > MAX_PERIOD_NS ? untilReadNs % MAX_PERIOD_NS : untilReadNs + READ_GRACE_NS;
        }
        return groupDelayNs > 0 && untilReadNs < Leader.MAX_BLOCKING_WAIT_NS
                ? Leader.MAX_BLOCKING_WAIT_NS
                : groupDelayNs;
    }
}
