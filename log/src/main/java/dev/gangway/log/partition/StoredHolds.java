package dev.gangway.log.partition;

import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;

/**
 * Bounds since when a shard's committed fault reports have held the watermark. Every replica knows that, so a new leader also has the
 * stalls that only its predecessor observed. All times are those of the shard's clock.
 */
public final class StoredHolds {
    private static final long NONE = Long.MAX_VALUE;

    /** Shorter holds are left out, so that the stalls of a slow disk do not form one series. */
    private static final long MIN_DURATION_MS = 250;

    /** For how long a hold and the backlog after it last beyond its fault, with the default timeouts. */
    private static final long MIN_WAIT_MS = 2_500;

    private static final long MAX_WAIT_MS = 15_000;

    /** Of the last series of overlapping holds. */
    private long seriesStartMs = NONE;

    private long seriesExpiryMs = Long.MIN_VALUE;
    private long ongoingStartMs = NONE;

    /** Requires the order of the log. */
    void recordEvent(LogEvent event) {
        if (event.kind() != LogEvent.Kind.FAULTS) {
            return;
        }
        FaultReport report = FaultReport.decodeReport(event.value());
        // The age of a refused batch may be that of any timestamp. Consecutive refusals form a series instead.
        boolean isRefusal = report.containsFault(Fault.REFUSAL);
        long ageMs = Math.max(isRefusal ? 0 : report.delayMs(), report.silenceMs());
        long startMs = Math.min(ongoingStartMs, event.timeMs() - ageMs);
        if (report.containsFault(Fault.LEADER_CHANGE) || report.containsFault(Fault.UNAVAILABLE)) {
            // The clock before a shard's first entry is 0.
            startMs = event.sinceMs() > 0 ? Math.min(startMs, event.sinceMs()) : startMs;
        }
        ongoingStartMs = report.ongoing().stream().anyMatch(fault -> fault != Fault.COLD_START) ? startMs : NONE;
        long durationMs = event.timeMs() - startMs;
        if (isRefusal || durationMs > MIN_DURATION_MS) {
            long waitMs = report.containsFault(Fault.RECONNECT) ? MAX_WAIT_MS : MIN_WAIT_MS + 2 * durationMs;
            seriesStartMs = extendStartMs(startMs);
            seriesExpiryMs = Math.max(seriesExpiryMs, event.timeMs() + Math.min(waitMs, MAX_WAIT_MS));
        }
    }

    /** The earliest start of the holds that may be in effect at {@code clockMs}, and at most that time. */
    public long findStartMs(long clockMs) {
        return extendStartMs(Math.min(clockMs, ongoingStartMs));
    }

    private long extendStartMs(long startMs) {
        return startMs <= seriesExpiryMs ? Math.min(startMs, seriesStartMs) : startMs;
    }
}
