package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.Traffic;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * The recent values of one counter of a log node. A queue and a slow device cause the same delay, but only a node with a
 * queue completes more than its usual work. Times are those of the leader's clock.
 */
final class ThroughputHistory {
    /** Above the variation of a steady load between periods of a second or more. */
    private static final double SATURATION_FACTOR = 1.15;

    private record Sample(long timeMs, Traffic.Counter counter) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void addSample(long nowMs, Traffic.Counter counter) {
        samples.add(new Sample(nowMs, counter));
        while (nowMs - samples.element().timeMs() > DelayHistory.PERIOD_MS) {
            samples.remove();
        }
    }

    /** Whether the mean rate after {@code startMs} is well above the usual one. */
    boolean isAboveUsualRate(long startMs) {
        if (samples.isEmpty()) {
            return false;
        }
        Sample last = samples.getLast();
        Sample start = last;
        for (Iterator<Sample> newestFirst = samples.descendingIterator();
                newestFirst.hasNext() && start.timeMs() > startMs; ) {
            start = newestFirst.next();
        }
        double bytesPerSecond = 1_000.0
                * (double) (last.counter().totalBytes() - start.counter().totalBytes())
                / (double) Math.max(1, last.timeMs() - start.timeMs());
        return bytesPerSecond > SATURATION_FACTOR * (double) last.counter().usualBytesPerSecond();
    }
}
