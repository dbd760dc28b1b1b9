package dev.gangway.worker.log;

/** The time after which a periodic fetch is overdue: the mean duration plus four mean deviations, as in TCP. */
final class AdaptiveTimeout {
    /** Above a step, by which the wait of a fetch varies without any delay. */
    private static final long MIN_MARGIN_NS = 15_000_000;

    private static final long INITIAL_MEAN_NS = 100_000_000;
    private static final int DEVIATION_FACTOR = 4;
    private static final int SMOOTHING_FACTOR = 16;

    private long meanNs = INITIAL_MEAN_NS;
    private long meanDeviationNs;

    long getTimeoutNs() {
        return meanNs + Math.max(MIN_MARGIN_NS, DEVIATION_FACTOR * meanDeviationNs);
    }

    /** A single long delay counts as twice the timeout, so that the next one is detected about as early. */
    void recordDuration(long durationNs) {
        long errorNs = Math.min(durationNs, 2 * getTimeoutNs()) - meanNs;
        meanNs += errorNs / SMOOTHING_FACTOR;
        meanDeviationNs += (Math.abs(errorNs) - meanDeviationNs) / SMOOTHING_FACTOR;
    }
}
