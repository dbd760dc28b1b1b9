package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;

/**
 * Samples of the watermark up to which a job's rows were complete, by the log's clock. The log entries before a sample's
 * time contain those rows and all of their input, so a loss of later entries leaves them right.
 *
 * @param samples oldest first. Their distance grows with their age, so a year takes fewer than 60
 */
public record WatermarkHistory(List<Sample> samples) {
    static final WatermarkHistory EMPTY = new WatermarkHistory(List.of());

    /** Covers the error of the coordinator's estimate of the log's clock. */
    private static final long CLOCK_MARGIN_MS = 1_000;

    public record Sample(long timeMs, long watermark) {}

    /** A watermark that the job had reached before the log's clock was at {@code timeMs}, or {@link Watermarks#MIN}. */
    public long findWatermarkBefore(long timeMs) {
        return samples.stream()
                .filter(sample -> sample.timeMs() < timeMs - CLOCK_MARGIN_MS)
                .mapToLong(Sample::watermark)
                .reduce(Watermarks.MIN, Math::max);
    }

    /** Removes each sample whose neighbors are closer to each other than the newer one is to {@code sample}. */
    WatermarkHistory addSample(Sample sample) {
        List<Sample> kept = new ArrayList<>(samples);
        kept.add(sample);
        for (int index = kept.size() - 2; index > 0; index--) {
            long newerMs = kept.get(index + 1).timeMs();
            if (newerMs - kept.get(index - 1).timeMs() <= sample.timeMs() - newerMs) {
                kept.remove(index);
            }
        }
        return new WatermarkHistory(List.copyOf(kept));
    }

    /** The job has yet to write rows from {@code watermark} on, although it had passed it. */
    WatermarkHistory limitTo(long watermark) {
        return new WatermarkHistory(samples.stream()
                .map(sample -> new Sample(sample.timeMs(), Math.min(sample.watermark(), watermark)))
                .toList());
    }
}
