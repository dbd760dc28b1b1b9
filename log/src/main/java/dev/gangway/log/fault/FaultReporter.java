package dev.gangway.log.fault;

import static dev.gangway.log.fault.FaultDetector.NO_SILENCE;

import dev.gangway.log.replication.Leader;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Yields the {@link FaultReport}s that one input shard stores during one term: the first one, then one for each change. */
public final class FaultReporter {
    /** Every reader gets each log event, so shorter delays are reported only at a limited rate. */
    private static final long LONG_DELAY_MS = 100;

    /** The interval of the {@code DELAY} reports for a saturated client. The read clock alone waits for only 1 s, and not beyond its term. */
    private static final long QUEUE_REPORT_INTERVAL_MS = 100;

    private final FaultDetector detector;
    private final TopicFaults topic;
    private final int topicId;
    private final Leader leader;
    private final StallSeries stalls;
    private final RateLimiter delayLimiter = new RateLimiter(1000, 1000);
    private final Map<Fault, Long> reportedTimesMs = new EnumMap<>(Fault.class);
    private final Set<Fault> pendingFaults = EnumSet.noneOf(Fault.class);
    private @Nullable FaultReport lastReport;

    /** Until the first report: whether the topic may have had irregular producers when the shard's clock stopped. */
    private boolean wasIrregular;

    private long seenPauseMs;
    private long reportedSilenceStartMs;
    private boolean commitStalled;
    private long delayReportMs;
    private long nextQueueReportMs = Long.MIN_VALUE;

    /**
     * @param clockAgeMs the time since the shard's last entry, or -1 for a new shard, which has delayed nobody
     * @param forwarded whether the previous leader forwards its requests, so that to producers the change was only a pause
     */
    public FaultReporter(
            FaultDetector detector,
            Leader leader,
            int topicId,
            long clockAgeMs,
            boolean forwarded,
            LongSupplier logClockMs) {
        this.detector = detector;
        this.leader = leader;
        this.topicId = topicId;
        topic = detector.getTopic(topicId);
        stalls = new StallSeries(detector, topic, leader.getStore(), logClockMs);
        seenPauseMs = detector.getTotalPauseMs();
        long lastEntryMs = detector.getTimeMs() - clockAgeMs;
        reportedTimesMs.putAll(topic.getLastTimesMs());
        if (clockAgeMs >= 0) {
            reportedTimesMs.values().removeIf(timeMs -> timeMs >= lastEntryMs);
            addIf(pendingFaults, Fault.LEADER_CHANGE, !forwarded);
            seenPauseMs -= forwarded && clockAgeMs > ResponseWaits.STALL_MS ? clockAgeMs : 0;
            boolean restarted = detector.getStartTimeMs() >= lastEntryMs;
            addIf(pendingFaults, Fault.RECONNECT, restarted);
            detector.checkForReboot(topic, clockAgeMs);
            if (restarted) {
                continueStoredSilence(clockAgeMs);
                topic.refusalAges.recordFault(clockAgeMs, FaultDetector.RECONNECT_TIMEOUT_MS, detector.getTimeMs());
            }
            // A restarted node does not know which producers the topic had.
            wasIrregular = restarted || topic.getIrregularForMs(lastEntryMs) > 0;
        }
    }

    /** The processes that observed the silence in the shard's last report may all have ended. */
    private void continueStoredSilence(long clockAgeMs) {
        LogEvent event = leader.getStore().findLastFaultEvent();
        if (event == null) {
            return;
        }
        FaultReport report = FaultReport.decodeReport(event.value());
        if (report.ongoing().contains(Fault.SILENT_NODE)) {
            long eventAgeMs = clockAgeMs + leader.getStore().getState().getClockMs() - event.timeMs();
            detector.continueSilence(topic, eventAgeMs + report.silenceMs());
        }
    }

    public void recordAppend() {
        topic.written = true;
    }

    /** Ends the connection's consecutive refusals in the partition. */
    public void recordAcceptedBatch(long connectionId, int partition) {
        topic.refusalAges.recordAppend(connectionId, partition);
    }

    /** Whether {@link #recordSequence} has an effect. */
    public boolean isCollectingEvidence() {
        return detector.getFailovers().isCollectingEvidence(topicId);
    }

    public void recordSequence(AcceptedBatch batch) {
        detector.getFailovers().recordSequence(topicId, batch);
    }

    public void extendIrregularPeriod(long durationMs) {
        if (durationMs > 0) {
            topic.extendIrregularPeriod(detector.getTimeMs() + durationMs);
        }
    }

    /** Whether the next {@link #pollReport} yields a report. */
    public boolean isReportDue() {
        return findChange() != null;
    }

    /** The report that must be stored before the shard's clock advances, if there is one. */
    public @Nullable FaultReport pollReport() {
        FaultReport report = findChange();
        if (report == null) {
            return null;
        }
        boolean wasDelayed = lastReport != null && lastReport.ongoing().contains(Fault.DELAY);
        if (report.containsFault(Fault.DELAY) && !wasDelayed) {
            // The reports for a saturated client have their own interval.
            if (detector.getClientQueues().predictWaitMs(topicId) == 0) {
                delayLimiter.recordOccurrence(detector.getTimeMs());
            }
            if (report.ongoing().contains(Fault.DELAY)) {
                // Each stall ends with the entries and the blocked producers that it found, so that a slow disk cannot
                // stop the watermark.
                commitStalled = true;
                stalls.recordStart(Math.max(leader.getStalledMs(), findBlockedMs()), detector.getTimeMs());
                delayReportMs = detector.getTimeMs();
                leader.awaitCommit(committed -> commitStalled = false);
            }
        }
        if (wasDelayed && !report.ongoing().contains(Fault.DELAY)) {
            stalls.recordEnd(detector.getTimeMs());
        }
        if (report.containsFault(Fault.DELAY) && detector.getClientQueues().predictWaitMs(topicId) > 0) {
            nextQueueReportMs = detector.getTimeMs() + QUEUE_REPORT_INTERVAL_MS;
        }
        lastReport = report;
        reportedSilenceStartMs = detector.getTimeMs() - report.silenceMs();
        seenPauseMs = detector.getTotalPauseMs();
        reportedTimesMs.putAll(topic.getLastTimesMs());
        pendingFaults.clear();
        wasIrregular = false;
        return report;
    }

    private @Nullable FaultReport findChange() {
        long nowMs = detector.getTimeMs();
        long minDelayMs = delayLimiter.isWithinLimit(nowMs) ? 1 : LONG_DELAY_MS;
        long pauseMs = detector.getTotalPauseMs() - seenPauseMs;
        if (pauseMs < minDelayMs) {
            seenPauseMs += pauseMs;
            pauseMs = 0;
        }
        boolean wasDelayed = lastReport != null && lastReport.ongoing().contains(Fault.DELAY);
        long blockedMs = findBlockedMs();
        long stalledMs = Math.max(leader.getStalledMs(), blockedMs);
        long minStallMs = detector.getClientQueues().isOverdue(topicId) ? 0 : ResponseWaits.STALL_MS;
        boolean stallContinues = commitStalled || blockedMs > nowMs - delayReportMs;
        long unavailableMs = detector.getUnavailableMs(topicId);
        long silenceMs = detector.findSilenceMs(topic);

        Set<Fault> ongoing = EnumSet.noneOf(Fault.class);
        addIf(ongoing, Fault.DELAY, wasDelayed ? stallContinues : stalledMs > Math.max(minStallMs, minDelayMs));
        addIf(ongoing, Fault.UNAVAILABLE, unavailableMs > 0);
        addIf(ongoing, Fault.NO_SPACE, topic.lacksSpace(nowMs));
        addIf(ongoing, Fault.SILENT_NODE, silenceMs != NO_SILENCE);
        addIf(ongoing, Fault.OTHER_TOPIC, detector.isOtherTopicBlocked(topicId));
        addIf(ongoing, Fault.COLD_START, !topic.written);

        Set<Fault> occurred = EnumSet.copyOf(pendingFaults);
        topic.getLastTimesMs()
                .forEach((fault, timeMs) -> addIf(occurred, fault, !timeMs.equals(reportedTimesMs.get(fault))));
        addIf(occurred, Fault.DELAY, pauseMs > 0);
        long queueWaitMs = detector.getClientQueues().predictWaitMs(topicId);
        // The hold of a delay lasts for twice its duration.
        long queueDelayMs = queueWaitMs == 0 ? 0 : (queueWaitMs + QUEUE_REPORT_INTERVAL_MS) / 2;
        addIf(occurred, Fault.DELAY, queueDelayMs > 0 && nowMs >= nextQueueReportMs);
        occurred.removeAll(ongoing);

        boolean irregular = wasIrregular || topic.getIrregularForMs(nowMs) > 0;
        // The refusals of an unavailable shard go into the report of its return.
        boolean onlyRefusals = unavailableMs > 0 && occurred.size() == 1 && occurred.contains(Fault.REFUSAL);
        // The shortest silence changes when another node falls silent, and when that node returns.
        boolean isOtherSilence = silenceMs != NO_SILENCE
                && Math.abs(nowMs - silenceMs - reportedSilenceStartMs) > FaultReport.SILENCE_START_TOLERANCE_MS;
        if (lastReport != null
                && ongoing.equals(lastReport.ongoing())
                && (occurred.isEmpty() || onlyRefusals)
                && (!irregular || lastReport.irregularProducers())
                && !isOtherSilence) {
            return null;
        }
        boolean beginsStall = !wasDelayed && ongoing.contains(Fault.DELAY);
        stalledMs = Math.max(stalledMs, beginsStall ? stalls.findBacklogAgeMs(nowMs) : 0);
        long delayMs = Math.max(
                Math.max(pauseMs, ongoing.contains(Fault.DELAY) ? stalledMs : 0),
                occurred.contains(Fault.UNAVAILABLE) ? topic.unavailableMs : unavailableMs);
        delayMs = Math.min(Math.max(delayMs, queueDelayMs), FaultReport.MAX_DELAY_MS);
        delayMs = Math.max(delayMs, occurred.contains(Fault.REFUSAL) ? topic.refusedAgeMs : 0);
        // The stall may have begun during the previous one, whose hold can expire before this one ends.
        addIf(occurred, Fault.DELAY, beginsStall);
        return new FaultReport(ongoing, occurred, irregular, delayMs, silenceMs == NO_SILENCE ? 0 : silenceMs);
    }

    /** Responses are in order, so another shard's stall also blocks a connection's records for this one. */
    private long findBlockedMs() {
        ClientQueueMonitor clients = detector.getClientQueues();
        return Math.max(
                clients.findBlockedMs(topicId), clients.getResponseWaits().findStalledMs(topicId));
    }

    private static void addIf(Set<Fault> faults, Fault fault, boolean condition) {
        if (condition) {
            faults.add(fault);
        }
    }
}
