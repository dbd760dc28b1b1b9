package dev.gangway.operators.window;

/**
 * Decides whether a stream of increments is worth combining. It combines a sample; if almost none of those were summed,
 * a bounded number of increments bypass the {@link CountCombiner}, and the next sample starts.
 */
final class CombiningSampler {
    private static final int SAMPLE_COUNT = 512;
    private static final int MIN_SUMMED_COUNT = 8;
    private static final int BYPASS_COUNT = 15 * SAMPLE_COUNT;

    private int sampledCount;
    private int summedCount;
    private int remainingBypassCount;

    /** Returns whether the next increment bypasses the combiner. Otherwise {@link #countSample} follows. */
    boolean takeBypass() {
        if (remainingBypassCount == 0) {
            return false;
        }
        remainingBypassCount--;
        return true;
    }

    /** Returns whether a bypass starts, before which the combiner must be drained to keep the order. */
    boolean countSample(boolean summed) {
        summedCount += summed ? 1 : 0;
        if (++sampledCount < SAMPLE_COUNT) {
            return false;
        }
        boolean bypass = summedCount < MIN_SUMMED_COUNT;
        startSample();
        remainingBypassCount = bypass ? BYPASS_COUNT : 0;
        return bypass;
    }

    void startSample() {
        sampledCount = 0;
        summedCount = 0;
        remainingBypassCount = 0;
    }
}
