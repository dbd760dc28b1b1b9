package dev.gangway.log.fault;

import dev.gangway.log.replication.LocalNode;
import java.util.concurrent.TimeUnit;

/**
 * Detects that the event loop has not run, as after SIGSTOP, a garbage collection or a long task. Requests wait in
 * the socket buffers meanwhile.
 */
final class PauseDetector {
    static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Below the smallest useful {@code max_out_of_orderness}, and above the scheduling jitter of a busy host. */
    private static final long THRESHOLD_NS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The shortest request timeout that the watermark's holds cover. */
    private static final long MIN_REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LocalNode node;
    private final long startNs;
    private long lastRunNs;
    private long totalPauseNs;

    /** The recent pauses, less half of the running time since then. At most twice {@link #MIN_REQUEST_TIMEOUT_NS}. */
    private long recentPauseNs;

    PauseDetector(LocalNode node) {
        this.node = node;
        startNs = node.getNanoTime();
        lastRunNs = startNs;
    }

    /** {@code listener} runs with each probe. */
    void runProbe(Runnable listener) {
        node.getLoop().scheduleTask(PROBE_INTERVAL_NS, () -> runProbe(listener));
        getRunningTimeMs();
        listener.run();
    }

    /** Monotonic, and includes the pauses. */
    long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(node.getNanoTime());
    }

    /** The time since the node's start, without its pauses. */
    long getRunningTimeMs() {
        long nowNs = node.getNanoTime();
        if (nowNs - lastRunNs > THRESHOLD_NS) {
            totalPauseNs += nowNs - lastRunNs;
            recentPauseNs = Math.min(2 * MIN_REQUEST_TIMEOUT_NS, recentPauseNs + nowNs - lastRunNs);
        } else {
            recentPauseNs = Math.max(0, recentPauseNs - (nowNs - lastRunNs) / 2);
        }
        lastRunNs = nowNs;
        return TimeUnit.NANOSECONDS.toMillis(nowNs - startNs - totalPauseNs);
    }

    /** Whether the recent pauses together are long enough for a client's request to time out. */
    boolean mayCauseTimeouts() {
        getRunningTimeMs();
        return recentPauseNs >= MIN_REQUEST_TIMEOUT_NS;
    }

    /** Includes a pause that has just ended, even if no probe has run since. */
    long getTotalPauseMs() {
        getRunningTimeMs();
        return TimeUnit.NANOSECONDS.toMillis(totalPauseNs);
    }
}
