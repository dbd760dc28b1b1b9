package dev.gangway.protocol.job;

import dev.gangway.protocol.job.UpdatedDuration.FormerValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The corrections of a job's window rows.
 *
 * @param explicitOutput whether the job file names {@code outputTopic}. Otherwise the coordinator chooses an unused name
 * @param formerMaxLateness the values of {@code maxLatenessMs} before updates, by effective time. It was 0 while an
 *     earlier release ran the job
 */
public record Corrections(
        String outputTopic, boolean explicitOutput, long maxLatenessMs, List<FormerValue> formerMaxLateness) {
    private static final long DEFAULT_MAX_LATENESS_MS = 300_000;

    public Corrections {
        // A request may omit the field.
        formerMaxLateness = Objects.requireNonNullElse(formerMaxLateness, List.of());
    }

    /** The corrections of a job without updates. */
    public Corrections(String outputTopic, boolean explicitOutput, long maxLatenessMs) {
        this(outputTopic, explicitOutput, maxLatenessMs, List.of());
    }

    public static Corrections createDefault(String jobName, JobSpec.@Nullable Deduplicate deduplicate) {
        return new Corrections(
                jobName + "-corrections",
                false,
                Math.min(DEFAULT_MAX_LATENESS_MS, deduplicate == null ? Long.MAX_VALUE : deduplicate.retentionMs()));
    }

    public Corrections replaceOutputTopic(String newOutputTopic) {
        return new Corrections(newOutputTopic, explicitOutput, maxLatenessMs, formerMaxLateness);
    }

    public Corrections replaceFormerMaxLateness(List<FormerValue> newFormerMaxLateness) {
        return new Corrections(outputTopic, explicitOutput, maxLatenessMs, newFormerMaxLateness);
    }

    /**
     * A continued backfill's watermark starts at {@code liveFromMs}, which may be ahead of its events. This keeps the limit of
     * {@code fromMs} until the watermark has passed it. A backfill writes no correction, so no former value has applied.
     */
    public Corrections suspendLimit(long fromMs, long liveFromMs) {
        FormerValue suspended = new FormerValue(maxLatenessMs, fromMs);
        return fromMs >= liveFromMs
                ? this
                : replaceFormerMaxLateness(List.of(suspended, UpdateHistory.createSuspension(suspended, liveFromMs)));
    }

    Corrections completeSwitch(long watermark) {
        return new Corrections(
                outputTopic,
                explicitOutput,
                maxLatenessMs,
                UpdateHistory.endPendingValue(formerMaxLateness, durationMs -> watermark));
    }
}
