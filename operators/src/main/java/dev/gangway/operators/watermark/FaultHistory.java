package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;

/**
 * The holds of faults that postpone a {@linkplain ResettingWatermark reset}. They depend on no batch and on no reset, and every
 * reader gets all retained fault reports, wherever it starts. So all readers of a partition have the same history.
 */
final class FaultHistory {
    /** A hold counts for this long after its end, so that a {@link BacklogDetector} has time to find its backlog. */
    static final long EXPIRY_DELAY_MS = 5_000;

    private final JobSpec.Source source;
    private final FaultHolds holds;

    /** The first batches of a topic can extend its cold start, and its backlogs can have long gaps, up to this time. */
    private long coldStartEndMs = Watermarks.MIN;

    FaultHistory(JobSpec.Source source, FaultHolds holds) {
        this.source = source;
        this.holds = holds;
    }

    /** Returns by how much the report has extended the earlier holds. */
    long observeReport(FaultReport report, long sinceMs, long timeMs) {
        if (holds.isOngoing(Fault.COLD_START) || report.containsFault(Fault.COLD_START)) {
            coldStartEndMs = timeMs
                    + Math.max(source.failoverTimeoutMs(), source.reconnectTimeoutMs() + source.producerTimeoutMs());
        }
        holds.removeExpiredHolds(sinceMs - EXPIRY_DELAY_MS);
        long suspendedMs = holds.findSuspendedMs(report, sinceMs, timeMs);
        holds.observeReport(report, sinceMs, timeMs);
        return suspendedMs;
    }

    /** The start of the earliest hold at {@code clockMs}, and at most that; {@link Watermarks#MIN} during a cold start. */
    long findAvailableUntilMs(long clockMs) {
        holds.removeExpiredHolds(clockMs - EXPIRY_DELAY_MS);
        return holds.isOngoing(Fault.COLD_START) || clockMs < coldStartEndMs
                ? Watermarks.MIN
                : Math.min(clockMs, holds.getEarliestStartMs());
    }

    void writeState(ByteWriter output) {
        holds.writeState(output);
        output.writeZigzag(coldStartEndMs);
    }

    void readState(ByteReader input) {
        holds.readState(input);
        coldStartEndMs = input.readZigzag();
    }
}
