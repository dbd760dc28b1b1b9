package dev.gangway.log.fault;

/**
 * The period in which the producers of one topic may wait to reconnect, after this node has closed connections at one of
 * its limits. No node sees them meanwhile, so the period is reported as a repeated refusal. Times are monotonic.
 */
final class OverloadPeriod {
    /** Below any useful {@code retry_timeout}. */
    private static final long REPORT_INTERVAL_MS = 250;

    /** librdkafka's {@code reconnect.backoff.max.ms}. Its earlier attempts do not bound the next gap. */
    private static final long MAX_BACKOFF_MS = 10_000;

    private long startMs;
    private long endMs = Long.MIN_VALUE;
    private long reportMs;

    void recordClose(long nowMs) {
        if (nowMs > endMs) {
            startMs = nowMs;
            reportMs = nowMs;
        }
        endMs = nowMs + RefusalAges.RETRY_INTERVAL_MS + MAX_BACKOFF_MS;
    }

    /** The age to report now, or -1. Its limit bounds the delay of results while the period continues. */
    long pollAgeMs(long nowMs) {
        if (nowMs > endMs || nowMs < reportMs) {
            return -1;
        }
        reportMs = nowMs + REPORT_INTERVAL_MS;
        return nowMs == startMs ? 0 : Math.min(nowMs - startMs + REPORT_INTERVAL_MS, FaultDetector.FAILOVER_TIMEOUT_MS);
    }
}
