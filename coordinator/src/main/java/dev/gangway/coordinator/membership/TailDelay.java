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
    private double jitterMs = Double.NaN;
    private double stealRatio = Double.NaN;

    void addRoundTrip(double roundTripMs) {
        minRoundTripMs = Math.min(minRoundTripMs, roundTripMs);
        maxRoundTripMs = Math.max(maxRoundTripMs, roundTripMs);
    }

    /** The shortest round trip is the node's distance from the coordinator, which no row travels. */
    void endInterval(double intervalStealRatio) {
        intervals.add(new Interval(Math.max(0, maxRoundTripMs - minRoundTripMs), intervalStealRatio));
        minRoundTripMs = Double.POSITIVE_INFINITY;
        maxRoundTripMs = 0;
        if (intervals.size() == INTERVAL_COUNT) {
            jitterMs = computeMedian(Interval::jitterMs);
            stealRatio = computeMedian(Interval::stealRatio);
            intervals.remove();
        }
    }

    /** NaN until {@link #INTERVAL_COUNT} intervals have ended. */
    double getJitterMs() {
        return jitterMs;
    }

    /** NaN until {@link #INTERVAL_COUNT} intervals have ended. */
    double getStealRatio() {
        return stealRatio;
    }

    private double computeMedian(ToDoubleFunction<Interval> figure) {
        return intervals.stream().mapToDouble(figure).sorted().toArray()[(INTERVAL_COUNT - 1) / 2];
    }
}
