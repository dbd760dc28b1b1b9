package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import java.util.Set;

/**
 * Bounds how far a long fault and its backlog would hold the {@link LiveWatermark} of a partition that a backfill reads. Unlike that
 * class it has a constant size, which a backfill's many checkpoints require.
 *
 * <p>It keeps the lowest time that may hold the watermark in each of the last two periods of {@link
 * JobSpec.Source#computeMaxFaultHoldMs}: the start of a fault, or the event time of a batch that follows one and is a period behind.
 */
final class BacklogBound {
    private static final long NONE = Watermarks.MAX;

    /** The backlog of a shorter fault is less than a period behind. */
    private static final long MIN_FAULT_DURATION_MS = 1_000;

    /** Their holds end within a period even if they continue. */
    private static final Set<Fault> EXPIRING_FAULTS = Set.of(Fault.COLD_START, Fault.SILENT_NODE, Fault.OTHER_TOPIC);

    private final long periodMs;
    private long periodEndMs = Watermarks.MIN;
    private long currentMinMs = NONE;
    private long previousMinMs = NONE;
    private long ongoingStartMs = NONE;

    BacklogBound(JobSpec.Source source) {
        periodMs = source.computeMaxFaultHoldMs();
    }

    /** The lowest time that may hold the watermark, or {@link Watermarks#MAX}. */
    long findHoldStartMs() {
        return Math.min(ongoingStartMs, Math.min(currentMinMs, previousMinMs));
    }

    void observeLogEvent(LogEvent storedEvent) {
        FaultReport report = LiveWatermark.decodeFaults(storedEvent);
        if (report == null) {
            return;
        }
        LogEvent event = ResettingWatermark.shortenIdleGap(storedEvent, report);
        long startMs = Math.min(ongoingStartMs, Math.min(event.sinceMs(), event.timeMs() - report.delayMs()));
        boolean hasFault = ongoingStartMs != NONE
                || !EXPIRING_FAULTS.containsAll(report.ongoing())
                || !EXPIRING_FAULTS.containsAll(report.occurred());
        if (hasFault && event.timeMs() - startMs >= MIN_FAULT_DURATION_MS) {
            // An earlier backlog cannot continue during the fault.
            advancePeriod(startMs);
            long heldMs = Math.min(startMs, findHoldStartMs());
            advancePeriod(event.timeMs());
            currentMinMs = heldMs;
        }
        ongoingStartMs = EXPIRING_FAULTS.containsAll(report.ongoing()) ? NONE : startMs;
    }

    void observeBatch(BatchSummary batch) {
        if (ongoingStartMs == NONE) {
            advancePeriod(batch.getAppendTimeMs());
        }
        long heldMs = findHoldStartMs();
        long timeMs = batch.getNewestTimeMs();
        // A batch far below the watermark is late, and holds nothing.
        if (heldMs != NONE && timeMs >= heldMs - periodMs && timeMs < batch.getAppendTimeMs() - periodMs) {
            currentMinMs = Math.min(currentMinMs, Math.max(heldMs, timeMs));
        }
    }

    private void advancePeriod(long clockMs) {
        if (clockMs >= periodEndMs) {
            previousMinMs = clockMs < periodEndMs + periodMs ? currentMinMs : NONE;
            currentMinMs = NONE;
            periodEndMs = clockMs + periodMs;
        }
    }

    /** Begins with {@link #findHoldStartMs}. */
    void writeState(ByteWriter output) {
        output.writeZigzag(findHoldStartMs());
        output.writeZigzag(periodEndMs);
        if (findHoldStartMs() != NONE) {
            output.writeZigzag(currentMinMs);
            output.writeZigzag(previousMinMs);
            output.writeZigzag(ongoingStartMs);
        }
    }

    void readState(ByteReader input) {
        boolean isHeld = input.readZigzag() != NONE;
        periodEndMs = input.readZigzag();
        if (isHeld) {
            currentMinMs = input.readZigzag();
            previousMinMs = input.readZigzag();
            ongoingStartMs = input.readZigzag();
        }
    }
}
