package dev.gangway.log.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How fast a number of bytes grows, over a period long enough to average out the deletion of segments. */
final class GrowthRate {
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MIN_SAMPLE_COUNT = 5;
    private static final int MAX_SAMPLE_COUNT = 900;

    private final Deque<Sample> samples = new ArrayDeque<>();

    private record Sample(long timeNs, long bytes) {}

    void addSample(long nowNs, long bytes) {
        if (!samples.isEmpty() && nowNs - samples.getLast().timeNs < SAMPLE_INTERVAL_NS) {
            return;
        }
        // The period starts at its lowest sample, so neither earlier idleness nor a deleted topic hides new growth.
        if (!samples.isEmpty() && bytes <= samples.getFirst().bytes) {
            samples.clear();
        } else if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.add(new Sample(nowNs, bytes));
    }

    /** The time in which the number grows by {@code bytes}; null if it is not known to grow. */
    @Nullable
    Long estimateDurationMs(double bytes) {
        if (samples.size() < MIN_SAMPLE_COUNT || samples.getLast().bytes <= samples.getFirst().bytes) {
            return null;
        }
        long periodMs = TimeUnit.NANOSECONDS.toMillis(samples.getLast().timeNs - samples.getFirst().timeNs);
        return (long) (bytes / (double) (samples.getLast().bytes - samples.getFirst().bytes) * (double) periodMs);
    }
}
