package dev.gangway.log.fault;

import dev.gangway.protocol.log.FaultReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds for how long the log may have kept a refused batch of one topic waiting, by the monotonic clock alone. A batch
 * has waited since the first of its connection's consecutive refusals in the partition, or since the start of a fault that
 * had just ended at one of them.
 */
final class RefusalAges {
    /** Above the largest retry backoff of stock clients. */
    static final long RETRY_INTERVAL_MS = 1_500;

    /** The default {@code retry_timeout}. */
    static final long RETRY_PERIOD_MS = 2_500;

    /** The oldest runs are kept, and their holds cover the later ones. */
    private static final int MAX_RUN_COUNT = 4096;

    private final List<Wait> faultWaits = new ArrayList<>();
    private final Map<RunKey, Wait> runs = new HashMap<>();

    /** Until {@code expiryMs}, a batch may have waited since {@code startMs}. */
    private record Wait(long startMs, long expiryMs) {}

    private record RunKey(long connectionId, int partition) {}

    /** Clients have queued records for {@code durationMs}, and can send them from now on. */
    void recordDelay(long durationMs, long nowMs) {
        recordFault(durationMs, computeRetryPeriodMs(durationMs), nowMs);
    }

    /** For how long clients send what they have queued during a delay of {@code durationMs}. */
    static long computeRetryPeriodMs(long durationMs) {
        return Math.min(2 * durationMs, RETRY_PERIOD_MS);
    }

    /** The earliest start of a fault that has just ended, or {@code nowMs}. */
    long findFaultStartMs(long nowMs) {
        long startMs = nowMs;
        for (Wait wait : faultWaits) {
            startMs = nowMs < wait.expiryMs ? Math.min(startMs, wait.startMs) : startMs;
        }
        return startMs;
    }

    /** The same, if they may take {@code retryPeriodMs} to do so. */
    void recordFault(long durationMs, long retryPeriodMs, long nowMs) {
        faultWaits.add(new Wait(nowMs - Math.min(durationMs, FaultReport.MAX_REFUSED_AGE_MS), nowMs + retryPeriodMs));
    }

    /** Returns the age of the batch. Unless it is 0, it includes one retry after a refusal by another node. */
    long recordRefusal(long connectionId, int partition, long nowMs) {
        RunKey key = new RunKey(connectionId, partition);
        Wait run = runs.get(key);
        long startMs = Math.min(run != null && nowMs < run.expiryMs ? run.startMs : nowMs, findFaultStartMs(nowMs));
        if (run != null || runs.size() < MAX_RUN_COUNT) {
            runs.put(key, new Wait(startMs, nowMs + RETRY_PERIOD_MS));
        }
        return nowMs - startMs < TopicFaults.REFUSAL_INTERVAL_MS
                ? nowMs - startMs
                : nowMs - startMs + RETRY_INTERVAL_MS;
    }

    void recordAppend(long connectionId, int partition) {
        if (!runs.isEmpty()) {
            runs.remove(new RunKey(connectionId, partition));
        }
    }

    void removeExpiredWaits(long nowMs) {
        faultWaits.removeIf(wait -> wait.expiryMs <= nowMs);
        if (!runs.isEmpty()) {
            runs.values().removeIf(run -> run.expiryMs <= nowMs);
        }
    }
}
