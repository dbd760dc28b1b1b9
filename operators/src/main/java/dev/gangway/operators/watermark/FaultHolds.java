package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.FaultReport.SILENCE_START_TOLERANCE_MS;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.WatermarkHold;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The timers that give producers time to retry. The log stores the faults, and the job file sets the durations.
 *
 * <p>Each fault has its own hold, from the clock before the fault until a wait after its end. Holds overlap, so a
 * series of faults delays the watermark without stopping it. No wait elapses while producers cannot append.
 */
final class FaultHolds {
    static final long NO_HOLD = Long.MAX_VALUE;

    private static final long NEVER = Long.MAX_VALUE;

    /** The least time after a producer's first batch in which others that started with it are expected. */
    private static final long MIN_START_SPREAD_MS = 500;

    /** Producers whose first records took long start further apart, by up to this multiple of that delay. */
    private static final long START_SPREAD_FACTOR = 4;

    private static final List<Fault> FAULTS = List.of(Fault.values());

    /** The faults after which clients back off and retry. */
    private static final Set<Fault> FAULTS_WITH_ERRORS =
            Set.of(Fault.LEADER_CHANGE, Fault.REFUSAL, Fault.NO_SPACE, Fault.RECONNECT);

    /** The faults after which clients send what they had queued during an earlier delay only with their retries. */
    private static final Set<Fault> INTERRUPTING_FAULTS =
            Set.of(Fault.LEADER_CHANGE, Fault.NO_SPACE, Fault.RECONNECT, Fault.SILENT_NODE);

    private final JobSpec.Source source;
    private final List<Hold> holds = new ArrayList<>();
    private long lastReportMs = Watermarks.MIN;

    /** An earlier hold explains the delay of a record with an event time below this. */
    private long lastHoldExpiryMs = Watermarks.MIN;

    private static final class Hold {
        final Fault fault;
        /** The clock at which the watermark stops. */
        long startMs;

        /** The start without what the hold took over from an earlier silence or its {@code RECONNECT}. */
        long ownStartMs;

        long faultBeginMs;
        long expiryMs = NEVER;
        boolean ongoing = true;
        /** Whether a cold start has stopped the watermark at {@link #startMs}. Until then it trails the clock. */
        boolean stopped;

        /** For a cold start that has {@link #stopped}: from this clock on, it waits only for steady producers. */
        long settledMs = Watermarks.MIN;

        /** Whether the hold is for the one silence that began at {@link #faultBeginMs}, and not for all. */
        boolean separateSilence;

        /** Whether the topic has producers that the partition's reader does not know. */
        boolean irregularProducers;

        Hold(Fault fault, long startMs, long faultBeginMs) {
            this.fault = fault;
            this.startMs = startMs;
            ownStartMs = startMs;
            this.faultBeginMs = faultBeginMs;
        }
    }

    FaultHolds(JobSpec.Source source) {
        this.source = source;
    }

    /** Requires {@link #removeExpiredHolds} with {@code sinceMs}, at which new holds begin. */
    void observeReport(FaultReport report, long sinceMs, long timeMs) {
        long suspendedMs = findSuspendedMs(report, sinceMs, timeMs);
        for (Hold hold : holds) {
            hold.expiryMs += hold.expiryMs == NEVER ? 0 : suspendedMs;
        }
        for (Fault fault : FAULTS) {
            if (fault == Fault.SILENT_NODE && report.separatesSilences()) {
                observeSilence(report, sinceMs, timeMs);
            } else if (report.containsFault(fault) && findOngoingHold(fault) == null) {
                addHold(new Hold(fault, Math.min(sinceMs, findStartMs(fault, report, timeMs)), timeMs), report);
            }
        }
        // Newest first, so that a silence ends before the earlier one that contains it.
        for (int index = holds.size() - 1; index >= 0; index--) {
            Hold hold = holds.get(index);
            hold.irregularProducers |= report.irregularProducers();
            if (hold.ongoing) {
                updateExpiry(hold, report, timeMs);
            }
        }
        lastReportMs = timeMs;
    }

    /** For how long before the next {@code report} producers could not append. */
    long findSuspendedMs(FaultReport report, long sinceMs, long timeMs) {
        boolean clockJumped = report.containsFault(Fault.UNAVAILABLE) || report.containsFault(Fault.LEADER_CHANGE);
        return isSuspended() ? timeMs - lastReportMs : clockJumped ? timeMs - sinceMs : 0;
    }

    /**
     * Adds a hold for the report's silence, unless it has one or has expired.
     */
    private void observeSilence(FaultReport report, long startMs, long timeMs) {
        long beginMs = timeMs - report.silenceMs();
        if (!report.containsFault(Fault.SILENT_NODE) || report.silenceMs() >= source.failoverTimeoutMs()) {
            return;
        }
        for (Hold hold : holds) {
            if (hold.ongoing
                    && hold.separateSilence
                    && Math.abs(hold.faultBeginMs - beginMs) <= SILENCE_START_TOLERANCE_MS) {
                return;
            }
        }
        Hold hold = new Hold(Fault.SILENT_NODE, Math.min(startMs, beginMs), beginMs);
        hold.expiryMs = beginMs + source.failoverTimeoutMs();
        hold.separateSilence = true;
        addHold(hold, report);
    }

    /**
     * When the refused batch was created, or the stalled commit began; otherwise {@code timeMs}. A node that resumes may refuse
     * its backlog for longer than any wait.
     */
    private long findStartMs(Fault fault, FaultReport report, long timeMs) {
        boolean isStall = !report.legacy()
                && report.ongoing().contains(fault)
                && report.occurred().contains(fault);
        if (fault != Fault.REFUSAL && !(fault == Fault.DELAY && isStall)) {
            return timeMs;
        }
        long startMs = timeMs - report.delayMs();
        return report.delayMs() != FaultReport.MAX_DELAY_MS ? startMs : Math.min(startMs, getEarliestStartMs());
    }

    /** A fault that ends, explains or prolongs another concerns the same waiting producers, so it takes over its start. */
    private void addHold(Hold hold, FaultReport report) {
        boolean legacy = report.legacy();
        for (Hold cause : holds) {
            boolean explains = cause.fault == Fault.UNAVAILABLE
                    || (cause.fault == Fault.SILENT_NODE && hold.fault == Fault.RECONNECT);
            // A producer that is waiting to retry may send its backlog to the silent node.
            boolean prolongs = hold.fault == Fault.SILENT_NODE
                    && (legacy
                            ? cause.fault == Fault.RECONNECT
                            : FAULTS_WITH_ERRORS.contains(cause.fault)
                                    || (cause.ongoing && cause.fault == Fault.SILENT_NODE));
            boolean interrupts = !legacy
                    && (cause.fault == Fault.DELAY || cause.fault == Fault.UNAVAILABLE)
                    && INTERRUPTING_FAULTS.contains(hold.fault);
            if ((cause.ongoing && explains) || prolongs || interrupts) {
                // Otherwise recurring silences would pass one start on without end.
                boolean recurs = report.separatesSilences()
                        && hold.fault == Fault.SILENT_NODE
                        && (cause.fault == Fault.RECONNECT || cause.fault == Fault.SILENT_NODE);
                hold.startMs = Math.min(hold.startMs, recurs ? cause.ownStartMs : cause.startMs);
                hold.ownStartMs = recurs ? hold.ownStartMs : Math.min(hold.ownStartMs, cause.ownStartMs);
                hold.irregularProducers |= cause.irregularProducers;
            }
        }
        holds.add(hold);
    }

    private void updateExpiry(Hold hold, FaultReport report, long timeMs) {
        if (hold.fault == Fault.DELAY || hold.fault == Fault.UNAVAILABLE) {
            hold.faultBeginMs = Math.min(hold.faultBeginMs, timeMs - report.delayMs());
        }
        boolean separatesSilences = hold.fault == Fault.SILENT_NODE && report.separatesSilences();
        // A report names the shortest silence, so each one that began later has ended.
        boolean isReplaced = separatesSilences
                && (!hold.separateSilence
                        || hold.faultBeginMs > timeMs - report.silenceMs() + SILENCE_START_TOLERANCE_MS);
        hold.ongoing = report.ongoing().contains(hold.fault) && !isReplaced;
        if (!hold.ongoing) {
            hold.expiryMs = timeMs + computeWaitMs(hold.fault, timeMs - hold.faultBeginMs);
            if (hold.fault == Fault.COLD_START && !report.legacy()) {
                stopColdStart(hold, timeMs);
            }
            resumeReconnectWaits(hold, timeMs);
        } else if (hold.fault == Fault.SILENT_NODE && !separatesSilences) {
            // The leader may have learned of the silence only after another hold began for it.
            hold.startMs = Math.min(hold.startMs, timeMs - report.silenceMs());
            hold.ownStartMs = hold.startMs;
            long expiryMs = timeMs - report.silenceMs() + source.failoverTimeoutMs();
            hold.expiryMs = hold.expiryMs == NEVER ? expiryMs : Math.max(hold.expiryMs, expiryMs);
        } else if (hold.fault == Fault.OTHER_TOPIC) {
            hold.expiryMs = hold.faultBeginMs + source.failoverTimeoutMs();
        }
    }

    /** A client cannot reconnect to a silent node, so a wait for that does not elapse during a later silence. */
    private static boolean interruptsWait(Hold silence, Hold hold) {
        return silence.separateSilence
                && hold.fault == Fault.RECONNECT
                && hold.faultBeginMs <= silence.faultBeginMs
                && silence.faultBeginMs < hold.expiryMs;
    }

    /** Of overlapping silences only the earliest counts, which ends last. */
    private void resumeReconnectWaits(Hold ended, long timeMs) {
        for (Hold hold : holds) {
            if (interruptsWait(ended, hold) && !isInterrupted(hold, timeMs)) {
                long limitMs = Math.max(hold.expiryMs, hold.faultBeginMs + source.failoverTimeoutMs());
                hold.expiryMs += Math.min(limitMs - hold.expiryMs, timeMs - ended.faultBeginMs);
            }
        }
    }

    private boolean isInterrupted(Hold hold, long clockMs) {
        for (int index = 0; index < holds.size(); index++) {
            Hold silence = holds.get(index);
            if (silence.ongoing && silence.expiryMs > clockMs && interruptsWait(silence, hold)) {
                return true;
            }
        }
        return false;
    }

    /** The topic has its first record. Its producers and the log's code for them stay slow for longer than the wait. */
    private void stopColdStart(Hold hold, long timeMs) {
        hold.stopped = true;
        hold.faultBeginMs = timeMs;
        hold.settledMs = timeMs + MIN_START_SPREAD_MS;
        hold.startMs = timeMs - source.producerTimeoutMs();
        hold.ownStartMs = hold.startMs;
        lastHoldExpiryMs = Math.max(lastHoldExpiryMs, timeMs + source.reconnectTimeoutMs());
    }

    /**
     * Observes a producer's first batch, whose oldest record is {@code delayMs} old. If the producer started with the
     * topic's first ones, others may be slower still. A batch that {@code isBehind} begins the cold start's wait again.
     */
    void observeFirstBatch(long clockMs, long delayMs, boolean isBehind) {
        for (Hold hold : holds) {
            if (hold.stopped
                    && Math.abs(clockMs - delayMs - hold.faultBeginMs) < source.producerTimeoutMs()
                    && clockMs < hold.faultBeginMs + source.reconnectTimeoutMs()) {
                long spreadMs = Math.max(MIN_START_SPREAD_MS, START_SPREAD_FACTOR * delayMs);
                hold.settledMs = Math.max(hold.settledMs, clockMs + spreadMs);
                hold.expiryMs =
                        isBehind ? Math.max(hold.expiryMs, clockMs + source.producerTimeoutMs()) : hold.expiryMs;
            }
        }
    }

    /** Whether the topic has had its first record, and the hold of that cold start has not expired. */
    boolean isStarting() {
        for (int index = 0; index < holds.size(); index++) {
            if (holds.get(index).stopped) {
                return true;
            }
        }
        return false;
    }

    /** Without an error, clients wait only for their queues and for TCP, whose backoff grows with the duration. */
    private long computeWaitMs(Fault fault, long durationMs) {
        return switch (fault) {
            case DELAY, UNAVAILABLE -> Math.min(2 * durationMs, source.retryTimeoutMs());
            case LEADER_CHANGE, REFUSAL, NO_SPACE, SILENT_NODE -> source.retryTimeoutMs();
            case RECONNECT, OTHER_TOPIC -> source.reconnectTimeoutMs();
            case COLD_START -> source.producerTimeoutMs();
        };
    }

    void removeExpiredHolds(long clockMs) {
        if (holds.isEmpty() || isSuspended()) {
            return;
        }
        for (int index = holds.size() - 1; index >= 0; index--) {
            if (holds.get(index).expiryMs <= clockMs && !isInterrupted(holds.get(index), clockMs)) {
                lastHoldExpiryMs = Math.max(lastHoldExpiryMs, holds.remove(index).expiryMs);
            }
        }
    }

    private boolean isSuspended() {
        return findOngoingHold(Fault.UNAVAILABLE) != null || findOngoingHold(Fault.NO_SPACE) != null;
    }

    boolean isOngoing(Fault fault) {
        return findOngoingHold(fault) != null;
    }

    private @Nullable Hold findOngoingHold(Fault fault) {
        for (int index = 0; index < holds.size(); index++) {
            if (holds.get(index).ongoing && holds.get(index).fault == fault) {
                return holds.get(index);
            }
        }
        return null;
    }

    /** The clock since which the log may have kept a known producer waiting, or {@link #NO_HOLD}. */
    long getEarliestStartMs() {
        long startMs = NO_HOLD;
        for (int index = 0; index < holds.size(); index++) {
            if (holds.get(index).fault != Fault.COLD_START) {
                startMs = Math.min(startMs, holds.get(index).startMs);
            }
        }
        return startMs;
    }

    /** Whether a fault can explain the delay of a record with {@code eventTimeMs}. */
    boolean mayHaveDelayed(long eventTimeMs) {
        return !holds.isEmpty() || eventTimeMs < lastHoldExpiryMs;
    }

    /**
     * The clock that the watermark may follow, at most {@code clockMs}.
     *
     * @param allSteady whether every producer that the partition's reader knows is steady, and so holds by itself
     */
    long limitClockMs(long clockMs, boolean allSteady) {
        long limitMs = clockMs;
        for (int index = 0; index < holds.size(); index++) {
            limitMs = Math.min(limitMs, limitClockMs(holds.get(index), clockMs, allSteady));
        }
        return limitMs;
    }

    /** An empty topic trails the clock instead of stopping it, since it may stay empty for any time. */
    private long limitClockMs(Hold hold, long clockMs, boolean allSteady) {
        if (hold.fault == Fault.COLD_START && !hold.stopped) {
            return clockMs - source.producerTimeoutMs();
        }
        // Only a steady producer is fast enough to fill its buffer with the records for another topic.
        boolean producersHold = allSteady && !hold.irregularProducers && clockMs >= hold.settledMs;
        return hold.fault == Fault.OTHER_TOPIC || producersHold ? clockMs : hold.startMs;
    }

    /**
     * The clock below which nothing holds. A job pins the input above its watermark, so what it waited for before a
     * lasting lack of space may be what fills the disk.
     */
    long getMinimumClockMs(long clockMs) {
        Hold hold = findOngoingHold(Fault.NO_SPACE);
        return hold != null && clockMs - hold.faultBeginMs >= source.failoverTimeoutMs()
                ? hold.startMs
                : Watermarks.MIN;
    }

    /** Of the holds that determine {@link #limitClockMs}, the one that lasts longest. */
    @Nullable
    WatermarkHold describeHold(long clockMs, boolean allSteady) {
        long limitMs = limitClockMs(clockMs, allSteady);
        Hold longest = null;
        for (Hold hold : holds) {
            if (limitMs < clockMs
                    && limitClockMs(hold, clockMs, allSteady) == limitMs
                    && (longest == null || hold.expiryMs > longest.expiryMs)) {
                longest = hold;
            }
        }
        // The clock before a shard's first entry is 0.
        return longest == null
                ? null
                : WatermarkHold.createForFault(
                        longest.fault, longest.startMs > 0 ? longest.startMs : longest.faultBeginMs);
    }

    void writeState(ByteWriter output) {
        output.writeZigzag(lastReportMs);
        output.writeZigzag(lastHoldExpiryMs);
        output.writeVarint(holds.size());
        for (Hold hold : holds) {
            output.writeByte(FAULTS.indexOf(hold.fault));
            output.writeZigzag(hold.startMs);
            output.writeZigzag(hold.faultBeginMs);
            output.writeZigzag(hold.expiryMs);
            boolean hasOwnStart = hold.ownStartMs != hold.startMs;
            output.writeByte((hold.ongoing ? 1 : 0)
                    | (hold.stopped ? 2 : 0)
                    | (hasOwnStart ? 4 : 0)
                    | (hold.separateSilence ? 8 : 0));
            output.writeByte(hold.irregularProducers ? 1 : 0);
            if (hold.stopped) {
                output.writeZigzag(hold.settledMs);
            }
            if (hasOwnStart) {
                output.writeZigzag(hold.ownStartMs);
            }
        }
    }

    void readState(ByteReader input) {
        lastReportMs = input.readZigzag();
        lastHoldExpiryMs = input.readZigzag();
        for (long count = input.readVarint(); count > 0; count--) {
            Hold hold = new Hold(FAULTS.get(input.readByte()), input.readZigzag(), input.readZigzag());
            hold.expiryMs = input.readZigzag();
            int bits = input.readByte();
            hold.ongoing = (bits & 1) != 0;
            hold.stopped = (bits & 2) != 0;
            hold.irregularProducers = input.readByte() != 0;
            hold.settledMs = hold.stopped ? input.readZigzag() : Watermarks.MIN;
            hold.ownStartMs = (bits & 4) != 0 ? input.readZigzag() : hold.startMs;
            hold.separateSilence = (bits & 8) != 0;
            holds.add(hold);
        }
    }
}
