package dev.gangway.log.fault;

/**
 * Makes a client that always has records send one request for each flush, shortly before it, instead of one for each {@code
 * linger.ms}. Its responses carry Kafka's {@code throttle_time_ms}, during which a Java client sends nothing to this node. The
 * records wait in the client instead of the log, and form batches that are several times larger.
 *
 * <p>The client is <em>held</em> from such a response until its next request, which has those records.
 */
final class ClientThrottle {
    /** Covers the rounding of the client's timer, and the time that it takes to build a request. */
    private static final long LEAD_NS = 1_000_000;

    /** A shorter one saves no request. So the producers of a light job, with its short barrier interval, get none. */
    private static final long MIN_THROTTLE_NS = 9_000_000;

    /** A client is prompt if it sends within this time of its last request or the end of a throttle. */
    private static final long PROMPT_NS = 10_000_000;

    /** A batch of one period then has at most half of the default {@code batch.size}, so one request carries all records. */
    private static final long MIN_NS_PER_BATCH_BYTE = 2_500;

    private static final long DEFAULT_LINGER_NS = 5_000_000;
    private static final int MIN_SCORE = 16;
    private static final int MAX_SCORE = 64;
    private static final int PENALTY = 8;

    /** The client's clock counts whole milliseconds. */
    private static final long TOLERANCE_NS = 1_000_000;

    /** Grows by 1 with each prompt request, and falls with every other one. */
    private int score;

    private boolean held;
    private long holdStartNs;
    private long throttleNs;
    private long throttleEndNs;
    private long lastRequestNs;

    ClientThrottle(long nowNs) {
        lastRequestNs = nowNs;
        throttleEndNs = nowNs;
    }

    /** A sticky partitioner sends one batch at a time, and may be about to use another node. */
    void recordRequest(int batchCount, int maxBatchBytes, long nowNs) {
        long gapNs = nowNs - lastRequestNs;
        long sinceThrottleNs = nowNs - throttleEndNs;
        lastRequestNs = nowNs;
        if (held && (sinceThrottleNs < -TOLERANCE_NS || gapNs < throttleNs / 2)) {
            // The client sent it before it had the response. A distant one does that all the time.
            score = Math.max(0, score - 1);
            return;
        }
        boolean hasSmallBatches = maxBatchBytes * MIN_NS_PER_BATCH_BYTE <= Math.max(gapNs, DEFAULT_LINGER_NS);
        // A request has one batch for each partition, so the rest of a burst may still be in the client.
        held &= !hasSmallBatches;
        boolean prompt = batchCount > 1 && Math.min(gapNs, sinceThrottleNs) <= PROMPT_NS && hasSmallBatches;
        score = prompt ? Math.min(MAX_SCORE, score + 1) : Math.max(0, score - PENALTY);
    }

    /** Returns the throttle of a response in milliseconds, or 0. */
    int startThrottle(long untilFlushNs, long nowNs) {
        int throttleMs = (int) ((untilFlushNs - LEAD_NS) / 1_000_000);
        if (score < MIN_SCORE || throttleMs * 1_000_000L < MIN_THROTTLE_NS) {
            return 0;
        }
        holdStartNs = isHeld(nowNs) ? holdStartNs : nowNs;
        held = true;
        throttleNs = throttleMs * 1_000_000L;
        throttleEndNs = nowNs + throttleNs;
        return throttleMs;
    }

    /** For how long records may have waited in the client because of a throttle, or 0. */
    long findHeldNs(long nowNs) {
        return isHeld(nowNs) ? nowNs - holdStartNs : 0;
    }

    boolean isHeld(long nowNs) {
        held &= nowNs - throttleEndNs < ClientQueue.NEXT_REQUEST_TIMEOUT_NS;
        return held;
    }
}
