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

    private final LocalNode node;
    private final long startNs;
    private long lastRunNs;
    private long totalPauseNs;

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
        }
        lastRunNs = nowNs;
        return TimeUnit.NANOSECONDS.toMillis(nowNs - startNs - totalPauseNs);
    }

    /** Includes a pause that has just ended, even if no probe has run since. */
    long getTotalPauseMs() {
        getRunningTimeMs();
        return TimeUnit.NANOSECONDS.toMillis(totalPauseNs);
    }
}
