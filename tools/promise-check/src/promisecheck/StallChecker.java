package promisecheck;

import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import promisecheck.FaultInjector.Action;
import promisecheck.FaultInjector.Interval;
import promisecheck.FaultInjector.Target;
import promisecheck.RecordingConsumer.Row;

/** Prints how long each fault stalled the clients. The fault's interval also contains this tool's own commands. */
record StallChecker(List<SentRecord> sent, Collection<List<Row>> output, Report report) {
    /** Half of a stock producer's request timeout. */
    private static final long MAX_KILL_DELAY_MS = 15_000;

    void checkStall(Interval interval) {
        long acknowledgementDelayMs = sent.stream()
                .filter(record -> interval.containsTime(record.sendTime))
                .mapToLong(record -> record.acknowledgementTime - record.sendTime)
                .max()
                .orElse(0);
        Report.printLine(
                "%s: longest acknowledgement delay %d ms, longest gap between rows %d ms",
                interval.fault(), acknowledgementDelayMs, findLongestGapMs(interval));
        if (interval.fault().target() == Target.LOG_LEADER && interval.fault().action() != Action.PAUSE) {
            report.checkTiming(
                    "a killed log leader makes no producer wait for a timeout",
                    acknowledgementDelayMs < MAX_KILL_DELAY_MS,
                    () -> acknowledgementDelayMs + " ms in " + interval);
        }
    }

    private long findLongestGapMs(Interval interval) {
        long[] times = LongStream.concat(
                        LongStream.of(interval.startTime(), interval.endTime()),
                        output.stream()
                                .flatMap(List::stream)
                                .mapToLong(Row::receiveTime)
                                .filter(interval::containsTime))
                .sorted()
                .toArray();
        long gapMs = 0;
        for (int index = 1; index < times.length; index++) {
            gapMs = Math.max(gapMs, times[index] - times[index - 1]);
        }
        return gapMs;
    }
}
