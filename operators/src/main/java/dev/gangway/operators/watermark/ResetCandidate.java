package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProgressHeader;

/** The watermark state of one period of a {@link ResettingWatermark}. It depends on no entry before the period's last earlier batch. */
final class ResetCandidate {
    /** The time that a candidate needs to find a steady producer whose records wait between its batches, with a pause. */
    private static final long STEADY_TIME_MS = 12_000;

    private final JobSpec.Source source;
    private final LiveWatermark watermark;
    private final BacklogDetector backlogs = new BacklogDetector();

    /** The append time of the last batch of a backlog that {@link #watermark} does not hold for. */
    private long lastBacklogMs = Watermarks.MIN;

    /** @param watermark it has observed no entry, or is about to be {@linkplain #readState restored} */
    ResetCandidate(JobSpec.Source source, LiveWatermark watermark) {
        this.source = source;
        this.watermark = watermark;
    }

    LiveWatermark getWatermark() {
        return watermark;
    }

    void observeBatch(BatchSummary batch) {
        if (batch.getBridgeProgressMs() == ProgressHeader.NONE && backlogs.observeBatch(batch)) {
            lastBacklogMs = batch.getAppendTimeMs();
        }
        watermark.observeBatch(batch);
    }

    /**
     * Whether the hold of every producer that this candidate has missed has timed out. That decides only how many records a
     * reset makes late: readers agree on the result, whatever it is.
     *
     * @param availableUntilMs the end of the period, or the start of a fault's hold, during which no timeout elapses
     */
    boolean coversProducers(long periodStartMs, long availableUntilMs) {
        return availableUntilMs - Math.max(periodStartMs + STEADY_TIME_MS, lastBacklogMs)
                > Math.max(ProducerHold.BACKLOG_TIMEOUT_MS, source.producerTimeoutMs());
    }

    void writeState(ByteWriter output) {
        watermark.writeState(output);
        ProducerHold.writeTime(output, lastBacklogMs, watermark.getClockMs());
        backlogs.writeState(output, watermark.getClockMs());
    }

    void readState(ByteReader input, int stateVersion) {
        watermark.readState(input, stateVersion);
        lastBacklogMs = ProducerHold.readTime(input, watermark.getClockMs());
        backlogs.readState(input, watermark.getClockMs());
    }
}
