package dev.gangway.simulatedruntime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A uniform distribution of delays, with inclusive bounds. */
record Latency(long minimumNs, long maximumNs) {
    Latency {
        if (minimumNs <= 0 || maximumNs < minimumNs) {
            throw new IllegalArgumentException(
                    "minimumNs=" + minimumNs + " must be positive and at most maximumNs=" + maximumNs);
        }
    }

    Latency(Duration minimum, Duration maximum) {
        this(minimum.toNanos(), maximum.toNanos());
    }

    long sampleNs(RandomGenerator random) {
        return random.nextLong(minimumNs, maximumNs + 1);
    }
}
