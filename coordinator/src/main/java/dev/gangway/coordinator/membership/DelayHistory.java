package dev.gangway.coordinator.membership;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;

/** The delays that one node had in the last {@link #PERIOD_MS}. Times are those of the leader's clock. */
final class DelayHistory {
    static final long PERIOD_MS = 15_000;

    /** A delay is sustained only over this many samples, however long they took, so one pause never is. */
    private static final int MIN_SUSTAINED_SAMPLE_COUNT = 5;

    private record Sample(long timeMs, double delayMs) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void addSample(long nowMs, double delayMs) {
        samples.add(new Sample(nowMs, delayMs));
        while (nowMs - samples.element().timeMs() > PERIOD_MS) {
            samples.remove();
        }
    }

    boolean hasSampleBefore(long timeMs) {
        return !samples.isEmpty() && samples.element().timeMs() < timeMs;
    }

    /** The mean of the samples after {@code startMs}; NaN if there is none. */
    double computeMeanMs(long startMs) {
        return Arrays.stream(listDelaysMs(startMs, 0)).average().orElse(Double.NaN);
    }

    /** Whether two thirds of the samples after {@code startMs} reach {@code limitMs}, and the history reaches back that far. */
    boolean isSustained(long startMs, double limitMs) {
        double[] delaysMs = listDelaysMs(startMs, MIN_SUSTAINED_SAMPLE_COUNT);
        return delaysMs.length < samples.size()
                && samples.getLast().timeMs() > startMs
                && Arrays.stream(delaysMs).filter(delayMs -> delayMs < limitMs).count() <= delaysMs.length / 3;
    }

    /** The samples after {@code startMs}, newest first, in whole ms. */
    String formatDelays(long startMs) {
        return Arrays.toString(
                Arrays.stream(listDelaysMs(startMs, 0)).mapToLong(Math::round).toArray());
    }

    private double[] listDelaysMs(long startMs, int minCount) {
        double[] delaysMs = new double[samples.size()];
        int count = 0;
        for (Iterator<Sample> newestFirst = samples.descendingIterator(); newestFirst.hasNext(); ) {
            Sample sample = newestFirst.next();
            if (sample.timeMs() <= startMs && count >= minCount) {
                break;
            }
            delaysMs[count++] = sample.delayMs();
        }
        return Arrays.copyOf(delaysMs, count);
    }
}
