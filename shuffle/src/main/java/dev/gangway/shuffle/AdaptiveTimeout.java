package dev.gangway.shuffle;

import java.util.concurrent.TimeUnit;

/**
 * The timeout of a link's acknowledgements. It decays with time, and two things raise it:
 *
 * <ul>
 *   <li>Each expiry, so in the long run it expires at most about once a second.
 *   <li>Two long round trips in succession. A stall delays only one. Distance or congestion delays all, and a detour
 *       would only add load.
 * </ul>
 */
final class AdaptiveTimeout {
    private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final double HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final double BACKOFF_FACTOR = 1.5;
    private static final int ROUND_TRIP_FACTOR = 2;

    private long raisedTimeoutNs;
    private long raiseTimeNs;
    private long lastRoundTripNs;
    private long lastAnswerNs;

    long getTimeoutNs(long nowNs) {
        double halfLifeCount = Math.max(0, nowNs - raiseTimeNs) / HALF_LIFE_NS;
        return Math.max(MIN_TIMEOUT_NS, (long) (raisedTimeoutNs * StrictMath.pow(0.5, halfLifeCount)));
    }

    void backOff(long nowNs) {
        raiseTimeout((long) (BACKOFF_FACTOR * getTimeoutNs(nowNs)), nowNs);
    }

    void addRoundTrip(long requestNs, long answerNs) {
        if (requestNs - lastAnswerNs < lastRoundTripNs) {
            raiseTimeout(ROUND_TRIP_FACTOR * Math.min(lastRoundTripNs, answerNs - requestNs), answerNs);
        }
        lastRoundTripNs = answerNs - requestNs;
        lastAnswerNs = answerNs;
    }

    private void raiseTimeout(long timeoutNs, long nowNs) {
        raisedTimeoutNs = Math.max(timeoutNs, getTimeoutNs(nowNs));
        raiseTimeNs = nowNs;
    }
}
