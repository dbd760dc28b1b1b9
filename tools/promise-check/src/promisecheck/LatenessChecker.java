package promisecheck;

import dev.gangway.verifier.lateness.ClientStallIndex;
import dev.gangway.verifier.lateness.LateCause;
import dev.gangway.verifier.lateness.LateRecordClassifier;
import dev.gangway.verifier.lateness.Outage;
import dev.gangway.verifier.lateness.Send;
import dev.gangway.verifier.lateness.SendRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import promisecheck.Classifier.ClassifiedRecord;
import promisecheck.FaultInjector.Action;
import promisecheck.FaultInjector.Interval;

/**
 * Checks that no fault, and no pause of a steady producer, made a record late.
 *
 * @param upgradeTime an earlier release, which protects only steady producers, appended the records before this time
 */
record LatenessChecker(
        Workload workload, List<Interval> faults, ClientStallIndex clientStalls, long upgradeTime, Report report) {
    private static final long ACTIVE_GAP_MS = 50;
    private static final long ACTIVE_DURATION_MS = 1_000;

    void checkLateness(List<ClassifiedRecord> records) {
        Map<String, Long> causeCounts = new TreeMap<>();
        for (int index = 0; index < workload.traffic().producerCount(); index++) {
            List<ClassifiedRecord> producerRecords = new ArrayList<>();
            for (ClassifiedRecord record : records) {
                if (record.sent().producerIndex == index
                        && !record.sent().event.isMalformed()
                        && !"future".equals(record.reason())) {
                    producerRecords.add(record);
                }
            }
            producerRecords.sort(Comparator.comparingLong(record -> record.sent().appendTime));
            checkProducer(producerRecords, causeCounts);
        }
        Report.printLine("records created on schedule: %s", causeCounts);
        checkCauses(records);
        Map<Long, Long> lateCountsBySecond = new TreeMap<>();
        records.stream()
                .filter(record -> record.sent().isOnSchedule && record.reason() != null)
                .filter(record -> !workload.traffic().isIrregular() || record.sent().producerIndex > 0)
                .forEach(record -> lateCountsBySecond.merge(record.sent().appendTime / 1000, 1L, Long::sum));
        Report.printLine("late records of the regular producers, by epoch second: %s", lateCountsBySecond);
    }

    /** Attributes each late record of the schedule to its application or to one of the four exceptions. */
    private void checkCauses(List<ClassifiedRecord> records) {
        List<Send> sends = new ArrayList<>();
        List<Send> lateSends = new ArrayList<>();
        for (ClassifiedRecord record : records) {
            SentRecord sent = record.sent();
            if (sent.isOnSchedule && sent.appendTime - record.getEventTime() > workload.outOfOrdernessMs()) {
                Send send = clientStalls.applyStalls(Send.createContinuousSend(
                        sent.partition,
                        sent.offset,
                        sent.producerIndex,
                        record.getEventTime(),
                        sent.readyTime,
                        sent.appendTime));
                sends.add(send);
                if (record.reason() != null && sent.appendTime >= upgradeTime) {
                    lateSends.add(send);
                }
            }
        }
        List<Outage> outages = faults.stream()
                .filter(interval -> interval.fault().target().includesLogNode())
                .map(interval -> new Outage(
                        interval.fault().action() == Action.PAUSE ? Outage.Kind.SILENCE : Outage.Kind.REFUSAL,
                        interval.startTime(),
                        interval.endTime()))
                .toList();
        List<LateCause> causes = new LateRecordClassifier(
                        new SendRecord(workload.traffic().producerCount(), sends),
                        outages,
                        workload.outOfOrdernessMs(),
                        Workload.FAILOVER_TIMEOUT_MS)
                .classifySends(lateSends);
        Report.printLine("late records by cause: %s", LateCause.countCauses(causes));
        for (int index = 0; index < causes.size(); index++) {
            // Producer 0 of irregular traffic also sends event times that are ahead of its schedule.
            boolean isOutOfOrder =
                    workload.traffic().isIrregular() && lateSends.get(index).producer() == 0;
            report.checkTiming(
                    "a record is late only if it was sent late, or through one of the four exceptions"
                            + (isOutOfOrder ? " (producer with event times ahead)" : ""),
                    causes.get(index) != LateCause.UNEXPLAINED,
                    lateSends.get(index)::describeDelays);
        }
    }

    /**
     * A producer is protected from the end of a second with gaps of at most 50 ms in every partition, until it is
     * more than producer_timeout behind outside a fault of the log. The schedule has no idle periods, so every gap is a pause.
     */
    private void checkProducer(List<ClassifiedRecord> records, Map<String, Long> causeCounts) {
        long[] lastAppendTimes = new long[workload.partitionCount()];
        long[] newestEventTimes = new long[workload.partitionCount()];
        long regularSince = Long.MAX_VALUE;
        String state = "late: producer not yet active";
        boolean isProtected = false;
        for (ClassifiedRecord record : records) {
            SentRecord sent = record.sent();
            long lagMs = sent.appendTime - Arrays.stream(newestEventTimes).min().orElseThrow();
            boolean isInFault = faults.stream()
                    .anyMatch(interval ->
                            interval.fault().target().includesLogNode() && interval.containsTime(sent.appendTime));
            if (sent.appendTime - Arrays.stream(lastAppendTimes).min().orElseThrow() > ACTIVE_GAP_MS) {
                regularSince = sent.appendTime;
            }
            if (lagMs > Workload.PRODUCER_TIMEOUT_MS && !(isInFault && isProtected)) {
                state = isProtected ? "late: producer over producer_timeout behind, without a fault" : state;
                isProtected = false;
                regularSince = sent.appendTime;
            } else if (sent.appendTime - regularSince >= ACTIVE_DURATION_MS) {
                isProtected = true;
            }
            boolean isLate = record.reason() != null;
            boolean isBehindProducer =
                    record.minWatermark() <= newestEventTimes[sent.partition] - workload.outOfOrdernessMs();
            if (isProtected && sent.isOnSchedule) {
                report.checkTiming(
                        isInFault
                                ? "a fault makes no active producer's record late"
                                : "an active producer's pause makes nothing late",
                        !isLate || isBehindProducer,
                        () -> sent + ", watermark " + record.minWatermark() + ", producer " + lagMs + " ms behind");
            }
            if (sent.isOnSchedule) {
                String cause = isBehindProducer
                        ? "late: behind a newer record of its producer"
                        : isProtected ? "late: producer active" : state;
                causeCounts.merge(isLate ? cause : "on time", 1L, Long::sum);
            }
            lastAppendTimes[sent.partition] = sent.appendTime;
            newestEventTimes[sent.partition] =
                    Math.max(newestEventTimes[sent.partition], Math.min(record.getEventTime(), sent.appendTime));
        }
    }
}
