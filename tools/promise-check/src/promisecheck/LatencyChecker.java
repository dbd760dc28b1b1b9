package promisecheck;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import promisecheck.FaultInjector.Interval;
import promisecheck.RecordingConsumer.Row;

/**
 * Checks the latency of rows and corrections in a period without faults.
 *
 * @param countRows each one's timestamp is its {@code window_end}
 * @param corrections each one's timestamp is the end of its round
 */
record LatencyChecker(Workload workload, List<Row> countRows, List<Row> corrections, Report report) {
    /** The promised 250 ms include a {@code max_out_of_orderness} of 50 ms. */
    private static final long MAX_ADDED_LATENCY_MS = 200;
    /** A round takes 1 s of the 2 s that a correction may follow its record's row. */
    private static final long MAX_ROUND_DELAY_MS = 1_000;

    void checkLatency(Interval period) {
        long[] latencies = countRows.stream()
                .filter(row -> period.containsTime(row.timestamp()))
                .mapToLong(row -> row.receiveTime() - row.timestamp() - workload.outOfOrdernessMs())
                .sorted()
                .toArray();
        long latencyMs = latencies[latencies.length * 99 / 100];
        NavigableMap<Long, Long> receiveTimesByWindowEnd = new TreeMap<>();
        countRows.forEach(row -> receiveTimesByWindowEnd.merge(row.timestamp(), row.receiveTime(), Math::max));
        long delayMs = corrections.stream()
                .filter(correction -> period.containsTime(correction.timestamp()))
                .mapToLong(correction -> correction.receiveTime()
                        - receiveTimesByWindowEnd.ceilingEntry(correction.timestamp()).getValue())
                .max()
                .orElseThrow();
        Report.printLine(
                "without failures, P99 latency is max_out_of_orderness plus %d ms, and a correction follows its round's rows by at most %d ms",
                latencyMs, delayMs);
        report.checkTiming("without failures, P99 latency is under 250 ms", latencyMs < MAX_ADDED_LATENCY_MS, () -> latencyMs + " ms added");
        report.checkTiming("without failures, a correction is visible within 2 s", delayMs <= MAX_ROUND_DELAY_MS, () -> delayMs + " ms after its round");
    }
}
