package dev.gangway.verifier.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The corrections of a job's count rows.
 *
 * @param maxLateness by effective time
 * @param throughMs only the rounds up to this time are compared, since a stopped job may lack later ones
 */
public record Corrections(String outputTopic, DurationHistory maxLateness, long throughMs) {
    private static final long DEFAULT_MAX_LATENESS_MS = 300_000;
    private static final long MIN_INTERVAL_MS = 1_000;

    /** A null {@code maxLatenessMs} selects the default. */
    public static Corrections createCorrections(
            String outputTopic, @Nullable Long maxLatenessMs, Job.@Nullable Deduplicate deduplicate) {
        long defaultMs =
                Math.min(DEFAULT_MAX_LATENESS_MS, deduplicate == null ? Long.MAX_VALUE : deduplicate.retentionMs());
        return new Corrections(
                outputTopic,
                new DurationHistory(maxLatenessMs != null ? maxLatenessMs : defaultMs, List.of()),
                Long.MAX_VALUE);
    }

    /** The effective time that one round covers. */
    public static long computeIntervalMs(Job.Window window) {
        boolean hasLateRows = !window.emitsEveryWindow() && window.findLargestSizeMs() > window.slideMs();
        return hasLateRows ? window.findNextWindowEnd(MIN_INTERVAL_MS - 1) : MIN_INTERVAL_MS;
    }

    public boolean coversCopy(long eventTimeMs, long effectiveTimeMs) {
        return eventTimeMs >= maxLateness.subtractFrom(effectiveTimeMs);
    }
}
