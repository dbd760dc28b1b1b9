package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.admin.JobState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the progress of a job's two copies. */
public final class CopyLags {
    /** The copies commit at different times, so their watermarks differ by a few commit intervals. */
    private static final long MAX_CURRENT_LAG_MS = 250;
    /** A copy pins the input and the changelogs at its own commit, so it may not stay behind for longer. */
    private static final long MAX_DELAY_MS = 60_000;

    private final LeaderClock clock;
    /** Only of the copies that are behind, by id. */
    private final Map<Long, Target> targets = new HashMap<>();

    /** The other copy had emitted up to {@code watermark} at {@code timeMs}. */
    private record Target(long attempt, long watermark, long timeMs) {}

    CopyLags(LeaderClock clock) {
        this.clock = clock;
    }

    /** Whether {@code copy} could deliver the rows without a delay if {@code other} stopped. */
    public static boolean isCurrent(Job copy, @Nullable Job other) {
        return copy.state() == JobState.RUNNING
                && (other == null || copy.findRowWatermark() >= other.findRowWatermark() - MAX_CURRENT_LAG_MS);
    }

    /** Returns the reason why {@code copy} must restart from the commit of {@code other}, or null. */
    @Nullable
    String checkLag(Job copy, @Nullable Job other) {
        long nowMs = clock.getTimeMs();
        Target target = targets.remove(copy.id());
        if (other == null
                || copy.state() != JobState.RUNNING
                || copy.findEmittedWatermark() >= other.findEmittedWatermark() - MAX_CURRENT_LAG_MS) {
            return null;
        }
        if (target == null
                || target.attempt != copy.attempt().number()
                || target.watermark <= copy.findEmittedWatermark()) {
            target = new Target(copy.attempt().number(), other.findEmittedWatermark(), nowMs);
        }
        targets.put(copy.id(), target);
        return nowMs - target.timeMs < MAX_DELAY_MS
                ? null
                : "more than " + MAX_DELAY_MS / 1_000 + " s behind the other copy";
    }
}
