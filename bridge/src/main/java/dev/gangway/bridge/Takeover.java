package dev.gangway.bridge;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when the sessions of one task start. Safety does not depend on it: it only keeps processes from ending each
 * other's sessions.
 */
final class Takeover {
    /** A running session writes to each of its partitions, or to its position topic, at least this often. */
    static final long HEARTBEAT_INTERVAL_MS = 200;

    private static final long POLL_INTERVAL_MS = 50;
    private static final long MIN_TIMEOUT_MS = 700;

    /** An import that starts slowly has no heartbeats, so the timeout doubles with each recent start. */
    private static final int MAX_DOUBLING_COUNT = 3;

    private static final long RECENT_START_MS = 20_000;

    private final BridgeTask task;
    private final ArrayDeque<Long> startTimesMs = new ArrayDeque<>();

    Takeover(BridgeTask task) {
        this.task = task;
    }

    /**
     * Returns once the writers of at least this task's priority have been silent for a timeout. That is random, so that
     * processes do not start together.
     *
     * @param pollWriters returns those that have written to the task's partitions since its last call
     * @param maxSilenceMs returns the time for which those have announced that they may be silent
     * @param warmUp runs when the task becomes a standby. It does the reads of a start, so that a takeover finds their
     *     connections open and their code compiled
     */
    void waitUntilVacant(
            String topic, Supplier<Collection<BridgeTask>> pollWriters, LongSupplier maxSilenceMs, Runnable warmUp)
            throws InterruptedException {
        long lastWriteMs = SourceMonitor.getMonotonicTimeMs();
        startTimesMs.removeIf(startMs -> SourceMonitor.getMonotonicTimeMs() - startMs > RECENT_START_MS);
        long minTimeoutMs = MIN_TIMEOUT_MS << Math.min(Math.max(0, startTimesMs.size() - 1), MAX_DOUBLING_COUNT);
        long timeoutMs = ThreadLocalRandom.current().nextLong(minTimeoutMs, minTimeoutMs * 4 / 3);
        boolean reported = false;
        while (true) {
            Thread.sleep(POLL_INTERVAL_MS);
            long pollMs = SourceMonitor.getMonotonicTimeMs();
            if (!pollWriters.get().stream().allMatch(task::hasPriorityOver)) {
                lastWriteMs = SourceMonitor.getMonotonicTimeMs();
                if (!reported) {
                    reported = true;
                    Sessions.printStatus(task.prefixMessage("on standby: another process writes to topic=" + topic));
                    warmUp.run();
                }
            } else if (pollMs - lastWriteMs >= Math.max(timeoutMs, maxSilenceMs.getAsLong())) {
                startTimesMs.add(pollMs);
                return;
            }
        }
    }
}
