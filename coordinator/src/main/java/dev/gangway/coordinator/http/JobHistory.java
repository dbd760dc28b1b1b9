package dev.gangway.coordinator.http;

import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last ten minutes of one job's measurements, for the web page. Thread ownership: the HTTP thread. */
final class JobHistory {
    static final long SAMPLE_INTERVAL_MS = 1000;
    private static final int MAX_SAMPLES = 600;

    /** One point of each chart. A null value is unknown. {@code rowsPerSecond} is by stage id. */
    record Sample(
            long timeMs,
            @Nullable Double latencyP50Ms,
            @Nullable Double latencyP99Ms,
            @Nullable Long resultsLagMs,
            @Nullable Long inputLag,
            @Nullable Double recordsPerSecond,
            Map<Integer, Double> rowsPerSecond) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private @Nullable JobStatus previous;

    void recordSample(JobStatus job, long timeMs) {
        JobMetrics metrics = job.metrics();
        JobMetrics.Latency latency = metrics == null ? null : metrics.outputLatency();
        Double recordsPerSecond = metrics == null ? null : metrics.recordsPerSecond();
        Sample sample = new Sample(
                timeMs,
                latency == null ? null : latency.p50Ms(),
                latency == null ? null : latency.p99Ms(),
                job.timeliness().lagMs(),
                metrics == null ? null : metrics.inputLag(),
                recordsPerSecond,
                recordsPerSecond == null ? Map.of() : computeRowRates(job, recordsPerSecond));
        previous = job;
        if (samples.size() == MAX_SAMPLES) {
            samples.removeFirst();
        }
        samples.addLast(sample);
    }

    /**
     * Workers report their counters at their own times, so a difference over the sample interval would be noisy. Rows
     * per input record, times the input rate, is not.
     */
    private Map<Integer, Double> computeRowRates(JobStatus job, double recordsPerSecond) {
        Map<Integer, Double> rates = new TreeMap<>();
        if (previous == null || previous.attempt() != job.attempt()) {
            return rates;
        }
        long recordCount = job.totals().countRecords() - previous.totals().countRecords();
        for (JobStatus.Stage stage : job.stages()) {
            for (JobStatus.Stage previousStage : previous.stages()) {
                if (previousStage.stageId() == stage.stageId()
                        && stage.rowCount() != null
                        && previousStage.rowCount() != null) {
                    double rowCount = (double) Math.max(0, stage.rowCount() - previousStage.rowCount());
                    rates.put(
                            stage.stageId(),
                            recordCount > 0
                                    ? rowCount / recordCount * recordsPerSecond
                                    : rowCount * 1000 / SAMPLE_INTERVAL_MS);
                }
            }
        }
        return rates;
    }

    List<Sample> getSamples() {
        return List.copyOf(samples);
    }
}
