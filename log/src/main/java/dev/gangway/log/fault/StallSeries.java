package dev.gangway.log.fault;

import dev.gangway.log.partition.ShardIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import java.util.function.LongSupplier;

/**
 * Finds where the hold of one shard's stall starts. Between two stalls a client may send only part of its backlog: it first repeats
 * the batches that have timed out, and its requests have a limited size. So a stall holds from the creation of the oldest batch that
 * it keeps waiting, if an earlier stall or fault explains that batch's age.
 */
final class StallSeries {
    /** A batch that is this much older than the earlier fault has lingered, or has a slightly slow clock. Any older one is ignored. */
    private static final long AGE_TOLERANCE_MS = 250;

    private final FaultDetector detector;
    private final TopicFaults topic;
    private final ShardStore store;
    private final LongSupplier logClockMs;

    /** The stalls whose holds have not expired. */
    private final RefusalAges recentStalls = new RefusalAges();

    /** Of the last stall. Times are monotonic. */
    private long holdStartMs;

    private boolean hasBacklog;

    /** The first report and the last expiry of the consecutive stalls that have found a backlog. */
    private long backlogStartMs;

    private long backlogExpiryMs = Long.MIN_VALUE;

    StallSeries(FaultDetector detector, TopicFaults topic, ShardStore store, LongSupplier logClockMs) {
        this.store = store;
        this.detector = detector;
        this.topic = topic;
        this.logClockMs = logClockMs;
    }

    /**
     * The age of that batch, or 0. A backlog counts for the default {@code failover_timeout}, so that a producer whose timestamps are
     * always old cannot stop the watermark beside a slow disk.
     */
    long findBacklogAgeMs(long nowMs) {
        if (nowMs < backlogExpiryMs && nowMs - backlogStartMs > FaultDetector.FAILOVER_TIMEOUT_MS) {
            return 0;
        }
        long explainedMs = findExplainedAgeMs(nowMs);
        if (explainedMs == 0) {
            return 0;
        }
        long clockMs = logClockMs.getAsLong();
        long batchTimeMs = detector.getClientQueues()
                .getResponseWaits()
                .findOldestBatchTimeMs(topic.id, clockMs - explainedMs - AGE_TOLERANCE_MS);
        return Math.min(explainedMs, clockMs - Math.min(clockMs, batchTimeMs));
    }

    /**
     * An unavailability or a retry may follow stalls that only a previous leader has seen, so it explains every age that the stored
     * holds do, and the delay of a steady producer before them. The watermark has passed the creation of any older batch.
     */
    private long findExplainedAgeMs(long nowMs) {
        long ageMs = nowMs - Math.min(topic.refusalAges.findFaultStartMs(nowMs), recentStalls.findFaultStartMs(nowMs));
        long unavailableMs = detector.getUnavailableMs(topic.id);
        long sinceMs = nowMs - RefusalAges.RETRY_PERIOD_MS;
        if (unavailableMs > 0
                || topic.hasOccurredSince(Fault.UNAVAILABLE, sinceMs)
                || topic.hasOccurredSince(Fault.LEADER_CHANGE, sinceMs)
                || topic.hasOccurredSince(Fault.REFUSAL, sinceMs)) {
            long clockMs = logClockMs.getAsLong();
            ShardIndex index = store.getIndex();
            long storedAgeMs =
                    clockMs - index.getHolds().findStartMs(Math.min(index.getClockMs(), clockMs - unavailableMs));
            return Math.min(Math.max(ageMs, storedAgeMs) + RefusalAges.RETRY_PERIOD_MS, FaultReport.MAX_REFUSED_AGE_MS);
        }
        return ageMs;
    }

    void recordStart(long stalledMs, long nowMs) {
        long backlogAgeMs = findBacklogAgeMs(nowMs);
        hasBacklog = backlogAgeMs > stalledMs + AGE_TOLERANCE_MS;
        if (hasBacklog && nowMs >= backlogExpiryMs) {
            backlogStartMs = nowMs;
        }
        holdStartMs = nowMs - Math.max(stalledMs, backlogAgeMs);
    }

    void recordEnd(long nowMs) {
        recentStalls.removeExpiredWaits(nowMs);
        recentStalls.recordDelay(nowMs - holdStartMs, nowMs);
        if (hasBacklog) {
            backlogExpiryMs = Math.max(backlogExpiryMs, nowMs + RefusalAges.computeRetryPeriodMs(nowMs - holdStartMs));
        }
    }
}
