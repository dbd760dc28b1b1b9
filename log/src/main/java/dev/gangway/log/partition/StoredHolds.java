package dev.gangway.log.partition;

import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds since when a shard's committed fault reports have held the watermark. Every replica knows that, so a new leader also has the
 * stalls that only its predecessor observed. All times are those of the shard's clock.
 */
public final class StoredHolds {
    private static final long NONE = Long.MAX_VALUE;

    /** Shorter stalls leave no backlog, and are frequent on a slow disk. */
    private static final long MIN_DURATION_MS = 250;

    /** For how long a hold and the backlog after it last beyond its fault, with the default timeouts. */
    private static final long MIN_WAIT_MS = 2_500;

    private static final long MAX_WAIT_MS = 15_000;

    /** None of them covers another. */
    private final List<Hold> holds = new ArrayList<>();

    private long ongoingStartMs = NONE;

    private record Hold(long startMs, long expiryMs) {}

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
            // As in a reader, a stall has its own start, which includes its backlog unless that exceeds MAX_DELAY_MS.
            boolean isOnlyStall = report.delayMs() < FaultReport.MAX_DELAY_MS
                    && Stream.concat(report.ongoing().stream(), report.occurred().stream())
                            .allMatch(fault -> fault == Fault.DELAY);
            addHold(new Hold(
                    isOnlyStall ? startMs : extendStartMs(startMs), event.timeMs() + Math.min(waitMs, MAX_WAIT_MS)));
        }
        // A later report may begin a little before this one.
        long minExpiryMs = Math.min(event.timeMs(), ongoingStartMs) - MIN_WAIT_MS;
        holds.removeIf(hold -> hold.expiryMs < minExpiryMs);
    }

    private void addHold(Hold hold) {
        if (holds.stream().noneMatch(other -> coversHold(other, hold))) {
            holds.removeIf(other -> coversHold(hold, other));
            holds.add(hold);
        }
    }

    private static boolean coversHold(Hold outer, Hold inner) {
        return outer.startMs <= inner.startMs && outer.expiryMs >= inner.expiryMs;
    }

    /** The earliest start of the holds that may be in effect at {@code clockMs}, and at most that time. */
    public long findStartMs(long clockMs) {
        return extendStartMs(Math.min(clockMs, ongoingStartMs));
    }

    private long extendStartMs(long startMs) {
        return holds.stream()
                .filter(hold -> startMs <= hold.expiryMs)
                .mapToLong(Hold::startMs)
                .reduce(startMs, Math::min);
    }
}
