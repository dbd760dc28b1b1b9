package dev.gangway.shuffle;

import java.util.concurrent.TimeUnit;

/**
 * The timeout of a link's acknowledgements. It grows at each expiry and decays with time, so in the long run it expires
 * at most about once a second, however distant or overloaded the peer is.
 */
final class AdaptiveTimeout {
    private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final double HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final double BACKOFF_FACTOR = 1.5;

    private double timeoutAtExpiryNs;
    private long expiryNs;

    long getTimeoutNs(long nowNs) {
        double halfLifeCount = Math.max(0, nowNs - expiryNs) / HALF_LIFE_NS;
        return Math.max(MIN_TIMEOUT_NS, (long) (timeoutAtExpiryNs * StrictMath.pow(0.5, halfLifeCount)));
    }

    void backOff(long nowNs) {
        timeoutAtExpiryNs = BACKOFF_FACTOR * getTimeoutNs(nowNs);
        expiryNs = nowNs;
    }
}
