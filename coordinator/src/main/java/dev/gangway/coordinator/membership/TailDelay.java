package dev.gangway.coordinator.membership;

import java.util.ArrayDeque;
import java.util.function.ToDoubleFunction;

/**
 * How long one log node keeps a request waiting in the worst moments of a typical {@link #INTERVAL_MS}. Each figure is
 * the median over {@link #INTERVAL_COUNT} intervals, so it describes a lasting state of the host and no single pause.
 */
final class TailDelay {
    static final long INTERVAL_MS = 2_000;
    static final int INTERVAL_COUNT = 10;

    private record Interval(double jitterMs, double stealRatio) {}

    private final ArrayDeque<Interval> intervals = new ArrayDeque<>();
    private double minRoundTripMs = Double.POSITIVE_INFINITY;
    private double maxRoundTripMs;

    void addRoundTrip(double roundTripMs) {
        minRoundTripMs = Math.min(minRoundTripMs, roundTripMs);
        maxRoundTripMs = Math.max(maxRoundTripMs, roundTripMs);
    }

    /** The shortest round trip is the node's distance from the coordinator, which no row travels. */
    void endInterval(double stealRatio) {
        intervals.add(new Interval(Math.max(0, maxRoundTripMs - minRoundTripMs), stealRatio));
        if (intervals.size() > INTERVAL_COUNT) {
            intervals.remove();
        }
        minRoundTripMs = Double.POSITIVE_INFINITY;
        maxRoundTripMs = 0;
    }

    /** NaN until {@link #INTERVAL_COUNT} intervals have ended. */
    double computeJitterMs() {
        return computeMedian(Interval::jitterMs);
    }

    /** NaN until {@link #INTERVAL_COUNT} intervals have ended. */
    double computeStealRatio() {
        return computeMedian(Interval::stealRatio);
    }

    private double computeMedian(ToDoubleFunction<Interval> figure) {
        return intervals.size() < INTERVAL_COUNT
                ? Double.NaN
                : intervals.stream().mapToDouble(figure).sorted().toArray()[(INTERVAL_COUNT - 1) / 2];
    }
}
