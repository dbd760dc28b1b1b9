package dev.gangway.coordinator.membership;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * The bytes that one log node has stored over time. A queue and a slow device cause the same delay, but only a node
 * with a queue completes more than its usual work. Times are those of the leader's clock.
 */
final class ThroughputHistory {
    /** Above the variation of a steady load between periods of a second or more. */
    private static final double SATURATION_FACTOR = 1.15;

    private static final long RATE_PERIOD_MS = 1_000;

    /** A higher rate becomes the usual one after half as many periods, which is as long as a recovery may take. */
    private static final int MAX_RATE_COUNT = 120;

    private record Sample(long timeMs, long totalBytes) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** In bytes per millisecond, of the last periods. */
    private final ArrayDeque<Double> rates = new ArrayDeque<>();

    private Sample periodStart;
    private double usualRate;

    ThroughputHistory(long nowMs) {
        periodStart = new Sample(nowMs, 0);
        samples.add(periodStart);
    }

    void addBytes(long nowMs, long byteCount) {
        samples.add(new Sample(nowMs, samples.getLast().totalBytes() + byteCount));
        while (nowMs - samples.element().timeMs() > DelayHistory.PERIOD_MS) {
            samples.remove();
        }
        if (nowMs - periodStart.timeMs() >= RATE_PERIOD_MS) {
            rates.add(computeRate(periodStart));
            periodStart = samples.getLast();
            if (rates.size() > MAX_RATE_COUNT) {
                rates.remove();
            }
            usualRate =
                    rates.stream().sorted().skip(rates.size() / 2).findFirst().orElseThrow();
        }
    }

    /** Whether the mean rate after {@code startMs} is well above the median of the last periods. */
    boolean isAboveUsualRate(long startMs) {
        Sample start = samples.getLast();
        for (Iterator<Sample> newestFirst = samples.descendingIterator();
                newestFirst.hasNext() && start.timeMs() > startMs; ) {
            start = newestFirst.next();
        }
        return computeRate(start) > SATURATION_FACTOR * usualRate;
    }

    private double computeRate(Sample start) {
        Sample last = samples.getLast();
        return (double) (last.totalBytes() - start.totalBytes()) / (double) Math.max(1, last.timeMs() - start.timeMs());
    }
}
