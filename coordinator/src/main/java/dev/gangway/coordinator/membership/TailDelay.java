package dev.gangway.coordinator.membership;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * How long one log node keeps a request waiting in its worst moments. Its <em>jitter</em> in an interval is the longest round
 * trip of a probe less the shortest, which is its distance from the coordinator. Both figures are medians, so no single pause counts.
 */
final class TailDelay {
    static final long INTERVAL_MS = 500;

    private static final int RECENT_INTERVAL_COUNT = 3;
    private static final int INTERVALS_PER_PERIOD = 4;
    private static final int PERIOD_COUNT = 10;

    /** Newest first. */
    private final ArrayDeque<Double> jittersMs = new ArrayDeque<>();

    private double minRoundTripMs = Double.POSITIVE_INFINITY;
    private double previousMinRoundTripMs = Double.POSITIVE_INFINITY;
    private double maxRoundTripMs;
    private double lastingJitterMs = Double.NaN;
    private double recentJitterMs = Double.NaN;

    void addRoundTrip(double roundTripMs) {
        minRoundTripMs = Math.min(minRoundTripMs, roundTripMs);
        maxRoundTripMs = Math.max(maxRoundTripMs, roundTripMs);
    }

    void endInterval() {
        jittersMs.addFirst(Math.max(0, maxRoundTripMs - Math.min(minRoundTripMs, previousMinRoundTripMs)));
        previousMinRoundTripMs = minRoundTripMs;
        minRoundTripMs = Double.POSITIVE_INFINITY;
        maxRoundTripMs = 0;
        if (jittersMs.size() == PERIOD_COUNT * INTERVALS_PER_PERIOD) {
            double[] valuesMs =
                    jittersMs.stream().mapToDouble(Double::doubleValue).toArray();
            recentJitterMs = computeMedian(Arrays.copyOf(valuesMs, RECENT_INTERVAL_COUNT));
            lastingJitterMs = computeMedian(IntStream.range(0, PERIOD_COUNT)
                    .map(period -> period * INTERVALS_PER_PERIOD)
                    .mapToDouble(start -> Arrays.stream(valuesMs, start, start + INTERVALS_PER_PERIOD)
                            .reduce(0, Math::max))
                    .toArray());
            jittersMs.removeLast();
        }
    }

    /** The highest jitter in a typical 2 s of the last 20 s. NaN in a session's first 20 s, in which a node compiles its code. */
    double getLastingJitterMs() {
        return lastingJitterMs;
    }

    /** The jitter that two of the last three intervals have reached. NaN like {@link #getLastingJitterMs}. */
    double getRecentJitterMs() {
        return recentJitterMs;
    }

    private static double computeMedian(double[] values) {
        Arrays.sort(values);
        return values[(values.length - 1) / 2];
    }
}
