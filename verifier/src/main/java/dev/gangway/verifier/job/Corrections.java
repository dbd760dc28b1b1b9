package dev.gangway.verifier.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The corrections of a job's count rows.
 *
 * @param maxLateness by effective time
 * @param throughMs only the rounds up to this time are compared, since a stopped job may lack later ones
 * @param closesLastRound whether a cancellation has ended the open round at {@code throughMs}, so that it is compared too
 */
public record Corrections(String outputTopic, DurationHistory maxLateness, long throughMs, boolean closesLastRound) {
    private static final long DEFAULT_MAX_LATENESS_MS = 300_000;
    private static final long MIN_INTERVAL_MS = 1_000;

    public Corrections(String outputTopic, DurationHistory maxLateness, long throughMs) {
        this(outputTopic, maxLateness, throughMs, false);
    }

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

    /** The timestamp of the last round of {@code window} that is compared. */
    public long findLastRoundMs(Job.Window window) {
        return closesLastRound ? throughMs + Math.floorMod(-throughMs, computeIntervalMs(window)) : throughMs;
    }

    /** No later row is corrected. A late copy that takes effect from then on corrects none either. */
    public long findEndMs() {
        return closesLastRound ? throughMs : Long.MAX_VALUE;
    }

    public boolean coversCopy(long eventTimeMs, long effectiveTimeMs) {
        return eventTimeMs >= maxLateness.subtractFrom(effectiveTimeMs);
    }
}
