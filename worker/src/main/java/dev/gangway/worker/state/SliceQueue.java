package dev.gangway.worker.state;

import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Runs the background work of all of a member's cold tiers, in order and in short quanta. Its key groups spill at the same time,
 * so with a timer for each they would leave the barriers only a small share of the loop.
 */
final class SliceQueue {
    /** A quarter of a member's quantum. */
    static final long QUANTUM_NS = TimeUnit.MICROSECONDS.toNanos(500);

    private final EventLoop loop;
    private final ArrayDeque<Runnable> slices = new ArrayDeque<>();
    private boolean isScheduled;

    SliceQueue(EventLoop loop) {
        this.loop = loop;
    }

    void addSlice(Runnable slice) {
        slices.add(slice);
        scheduleQuantum();
    }

    private void scheduleQuantum() {
        if (!isScheduled && !slices.isEmpty()) {
            isScheduled = true;
            loop.scheduleTask(0, this::runQuantum);
        }
    }

    /** A slice that this quantum adds waits for the next, since a clock may not advance during a task. */
    private void runQuantum() {
        long startNs = loop.getNanoTime();
        int remainingCount = slices.size();
        do {
            slices.remove().run();
        } while (--remainingCount > 0 && loop.getNanoTime() - startNs < QUANTUM_NS);
        isScheduled = false;
        scheduleQuantum();
    }
}
