package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.WatermarkHold;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LiveWatermark} with a bounded memory, so that a reader that starts in the middle of a partition gives the same
 * effective times as one that has read all of it. The rules of that class may depend on any earlier input.
 *
 * <p>Each multiple of {@link JobSpec.Source#computeResetPeriodMs} on the log's clock is a <b>reset point</b>:
 *
 * <ol>
 *   <li>The {@link ResetCandidate} of the previous period replaces the active state, unless it may have missed a hold.
 *   <li>A new candidate starts empty, and observes the same entries as the active state.
 * </ol>
 *
 * <p>Invariant: neither the decision nor the state after a reset depends on the state before it. Only the reported value does,
 * since it never decreases. So each state classifies the records for its own rules by its own watermark.
 * journal/decisions/watermark-resets.md compares the alternatives.
 */
public final class ResettingWatermark implements PartitionWatermark {
    private static final Set<Fault> DELAY_ONLY = Set.of(Fault.DELAY);

    /** Idle shards take turns to store their reports. */
    private static final long MAX_REPORT_DELAY_MS = 5_000;

    private final JobSpec.Source source;
    private final UpdatedDuration outOfOrderness;
    private final long periodMs;
    private final long resetsFromMs;

    /** For a state whose watermark differs from the reported one. */
    private final BatchSummary activeSummary = new BatchSummary();

    private final BatchSummary candidateSummary = new BatchSummary();

    private LiveWatermark active;

    /** Both are null before the first reset point. */
    private @Nullable ResetCandidate candidate;

    private @Nullable FaultHistory faults;

    /** Null if the reader has started at the partition's beginning, or has passed the check. */
    private @Nullable ReadBackCheck check;

    private long nextResetMs;
    private long watermark = Watermarks.MIN;

    /** What the replaced states had reached without the limit of the read clock, whose values between batches vary by reader. */
    private long formerHeldWatermark = Watermarks.MIN;

    public ResettingWatermark(JobSpec.Source source) {
        this.source = source;
        outOfOrderness = source.buildOutOfOrderness();
        periodMs = source.computeResetPeriodMs();
        resetsFromMs = Math.max(0, source.decoding().rules().findVersion8FromMs());
        active = new LiveWatermark(source);
        nextResetMs = findNextResetMs();
    }

    private long findNextResetMs() {
        return Watermarks.roundDown(Math.max(resetsFromMs - 1, active.getClockMs()), periodMs) + periodMs;
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public @Nullable WatermarkHold describeHold() {
        return active.describeHold();
    }

    @Override
    public long getReadClockMs() {
        return active.getReadClockMs();
    }

    @Override
    public void beginCheck(long readFromMs, long eventsFromMs) {
        check = new ReadBackCheck(source, readFromMs, eventsFromMs);
    }

    @Override
    public long getUncheckedFromMs() {
        return check == null ? Long.MAX_VALUE : check.getDeadlineMs();
    }

    @Override
    public void advanceClock(long clockMs) {
        advanceClocks(clockMs, clockMs);
    }

    @Override
    public void advanceClocks(long clockMs, long readClockMs) {
        passResetPoints(clockMs);
        advanceStates(clockMs, readClockMs);
        if (check != null && check.hasPassed(active.getWatermark())) {
            check = null;
        }
    }

    private void advanceStates(long clockMs, long readClockMs) {
        active.advanceClocks(clockMs, readClockMs);
        if (candidate != null) {
            candidate.getWatermark().advanceClocks(clockMs, readClockMs);
        }
        updateWatermark();
    }

    private void updateWatermark() {
        watermark = Math.max(watermark, active.getWatermark());
        if (formerHeldWatermark > watermark) {
            long limit = outOfOrderness.subtractFrom(active.getReadClockMs());
            watermark = Math.max(watermark, Math.min(formerHeldWatermark, limit));
        }
    }

    /** Without entries, each further candidate is empty and holds only expire. So the last such reset point stands for all. */
    private void passResetPoints(long clockMs) {
        while (nextResetMs <= clockMs) {
            passResetPoint(nextResetMs);
            long skipMs =
                    check == null ? clockMs : Math.min(clockMs, Math.max(active.getClockMs(), check.findMaxSkipMs()));
            nextResetMs = Math.max(nextResetMs + periodMs, Watermarks.roundDown(skipMs, periodMs));
        }
    }

    private void passResetPoint(long timeMs) {
        advanceStates(timeMs, Watermarks.MIN);
        if (faults == null || candidate == null) {
            faults = new FaultHistory(source, active.copyFaults());
            active.enableReadClock();
        } else {
            long availableUntilMs = faults.findAvailableUntilMs(timeMs);
            if (candidate.coversProducers(timeMs - periodMs, availableUntilMs)) {
                if (check != null) {
                    check.observeReset(timeMs - periodMs, availableUntilMs, active.getClockMs());
                }
                formerHeldWatermark = Math.max(formerHeldWatermark, active.getHeldWatermark());
                active = candidate.getWatermark();
            }
        }
        candidate = new ResetCandidate(source, active.createEmptyState());
    }

    /** Each state must classify the records as in a job that was live all along, also while a continuation's start makes them late. */
    @Override
    public void startBatch(BatchSummary batch, long minWatermark) {
        addMirrors(batch, Math.max(minWatermark, watermark));
    }

    /** A candidate must find a backlog's records late as in a live job. Otherwise a reset would end the backlog's hold. */
    @Override
    public void startBackfilledBatch(BatchSummary batch) {
        addMirrors(batch, Watermarks.MIN);
    }

    /** {@code batch} gets its records with {@code batchWatermark}. Before the first reset point, the rules of release 0.6.0 apply. */
    private void addMirrors(BatchSummary batch, long batchWatermark) {
        if (candidate != null) {
            addMirror(batch, activeSummary, active, batchWatermark);
            addMirror(batch, candidateSummary, candidate.getWatermark(), batchWatermark);
        }
    }

    private static void addMirror(BatchSummary batch, BatchSummary mirror, LiveWatermark state, long batchWatermark) {
        if (state.getWatermark() != batchWatermark) {
            batch.addMirror(mirror, state.getWatermark());
        }
    }

    @Override
    public void observeBatch(BatchSummary batch) {
        if (check != null) {
            check.observeBatch(batch.getAppendTimeMs());
        }
        active.observeBatch(batch.selectMirror(activeSummary));
        if (candidate != null) {
            candidate.observeBatch(batch.selectMirror(candidateSummary));
        }
    }

    /** A reset point after {@code sinceMs} follows the event, since no reader has seen a clock in between. */
    @Override
    public void observeLogEvent(LogEvent storedEvent) {
        FaultReport report = LiveWatermark.decodeFaults(storedEvent);
        LogEvent event = report == null || storedEvent.sinceMs() < resetsFromMs
                ? storedEvent
                : shortenIdleGap(storedEvent, report);
        passResetPoints(event.sinceMs());
        active.observeLogEvent(event);
        if (candidate != null) {
            candidate.getWatermark().observeLogEvent(event);
        }
        if (faults != null && report != null) {
            long suspendedMs = faults.observeReport(report, event.sinceMs(), event.timeMs());
            if (check != null) {
                check.observeSuspension(suspendedMs, event.timeMs());
            }
        }
        updateWatermark();
    }

    /**
     * A shard without batches and jobs stores no clock, so a short delay would hold from its previous entry and prevent all resets
     * in between. A report that names no other fault is of a leader that has accepted batches until that delay.
     */
    static LogEvent shortenIdleGap(LogEvent event, FaultReport report) {
        long sinceMs = event.timeMs() - report.delayMs() - MAX_REPORT_DELAY_MS;
        boolean isIdleGap = sinceMs > event.sinceMs()
                && report.delayMs() < FaultReport.MAX_DELAY_MS
                && DELAY_ONLY.containsAll(report.ongoing())
                && DELAY_ONLY.containsAll(report.occurred());
        return isIdleGap ? new LogEvent(event.kind(), event.timeMs(), sinceMs, event.value()) : event;
    }

    @Override
    public int getStateVersion() {
        return resetsFromMs >= Watermarks.MAX ? STATE_VERSION : RESETS_STATE_VERSION;
    }

    @Override
    public void writeState(ByteWriter output) {
        active.writeState(output);
        if (getStateVersion() < RESETS_STATE_VERSION) {
            return;
        }
        output.writeZigzag(watermark - active.getWatermark());
        output.writeZigzag(Math.max(0, formerHeldWatermark - watermark));
        output.writeByte((candidate == null ? 0 : 1) | (check == null ? 0 : 2));
        if (faults != null && candidate != null) {
            faults.writeState(output);
            candidate.writeState(output);
        }
        if (check != null) {
            check.writeState(output);
        }
    }

    @Override
    public void readState(ByteReader input, int stateVersion) {
        active.readState(input, stateVersion);
        nextResetMs = findNextResetMs();
        watermark = active.getWatermark();
        if (stateVersion < RESETS_STATE_VERSION) {
            return;
        }
        watermark += input.readZigzag();
        formerHeldWatermark = watermark + input.readZigzag();
        int bits = input.readByte();
        if ((bits & 1) != 0) {
            faults = new FaultHistory(source, new FaultHolds(source));
            faults.readState(input);
            candidate = new ResetCandidate(source, new LiveWatermark(source));
            candidate.readState(input, stateVersion);
        }
        check = (bits & 2) != 0 ? new ReadBackCheck(input) : null;
    }
}
