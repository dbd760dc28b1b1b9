package dev.gangway.coordinator.execution;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an attempt is catching up, so that nothing optional interrupts it. A node that keeps the backlog from
 * shrinking gets no such protection. Times are those of the leader's clock. See journal/decisions/drains.md.
 */
final class DrainTracker {
    /** A smaller lag of the rows is no backlog. */
    private static final long MAX_STEADY_LAG_MS = 2_000;

    /** A slower drain is worth an interruption that may speed it up. */
    private static final long MAX_REMAINING_MS = 120_000;

    private static final long TREND_PERIOD_MS = 5_000;

    /** Above the variation between commits, and between the members' reports. */
    private static final long MIN_DECREASE_MS = 500;

    private static final long MIN_DECREASE_RECORDS = 10_000;

    /** The time for which an attempt must have been on time. */
    private static final long RECOVERY_PERIOD_MS = 15_000;

    /** A lag that has not shrunk for this long may need the move that waits for it. */
    private static final long MAX_WAIT_MS = 60_000;

    private record Sample(long timeMs, long backlog) {}

    /** Sampled only when the watermark advances, since the lag also falls at each commit of a job that falls behind. */
    private final ArrayDeque<Sample> lagsMs = new ArrayDeque<>();

    /** Shows the drain of records that all have one effective time. */
    private final ArrayDeque<Sample> unreadCounts = new ArrayDeque<>();

    private long lastWatermark = Long.MIN_VALUE;
    private long minLagMs = Long.MAX_VALUE;
    private long lastOnTimeMs;
    private long catchUpEndMs;

    /**
     * Returns whether the backlog is shrinking.
     *
     * @param lagMs by which {@code watermark} is behind that of a job that is on time
     */
    boolean recordBacklog(long nowMs, long watermark, long lagMs, @Nullable Long unreadCount) {
        boolean isShrinking = watermark > lastWatermark && addSample(lagsMs, new Sample(nowMs, lagMs), MIN_DECREASE_MS);
        if (unreadCount != null) {
            isShrinking |= addSample(unreadCounts, new Sample(nowMs, unreadCount), MIN_DECREASE_RECORDS);
        }
        lastWatermark = watermark;
        minLagMs = Math.min(minLagMs, lagMs);
        boolean isDraining = isShrinking && lagMs > MAX_STEADY_LAG_MS;
        boolean hasFallenBehind = lagMs - minLagMs > MAX_STEADY_LAG_MS;
        lastOnTimeMs = hasFallenBehind ? lastOnTimeMs : nowMs;
        if (isDraining || (hasFallenBehind && nowMs - lastOnTimeMs < MAX_WAIT_MS - RECOVERY_PERIOD_MS)) {
            catchUpEndMs = nowMs + RECOVERY_PERIOD_MS;
        }
        return isDraining;
    }

    /** Whether the attempt has recently drained a backlog, or has fallen behind, as during a hold. */
    boolean isCatchingUp(long nowMs) {
        return nowMs < catchUpEndMs;
    }

    /** Returns whether the backlog ends within {@link #MAX_REMAINING_MS} at its recent rate. */
    private static boolean addSample(ArrayDeque<Sample> samples, Sample sample, long minDecrease) {
        samples.add(sample);
        while (samples.size() > 2 && sample.timeMs() - samples.element().timeMs() > TREND_PERIOD_MS) {
            samples.remove();
        }
        long decrease = samples.element().backlog() - sample.backlog();
        long elapsedMs = sample.timeMs() - samples.element().timeMs();
        return sample.backlog() >= minDecrease
                && decrease >= minDecrease
                && (double) sample.backlog() * elapsedMs <= (double) decrease * MAX_REMAINING_MS;
    }
}
