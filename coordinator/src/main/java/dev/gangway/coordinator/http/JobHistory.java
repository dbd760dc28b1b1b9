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

    /** One point of each chart. {@code rowsPerSecond} is by stage id. */
    record Sample(
            long timeMs,
            double latencyP50Ms,
            double latencyP99Ms,
            long watermarkLagMs,
            long inputLag,
            double recordsPerSecond,
            Map<Integer, Double> rowsPerSecond) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private @Nullable JobStatus previous;

    void recordSample(JobStatus job, long timeMs) {
        JobMetrics metrics = job.metrics();
        if (metrics == null) {
            previous = null;
            return;
        }
        Sample sample = new Sample(
                timeMs,
                metrics.outputLatency().p50Ms(),
                metrics.outputLatency().p99Ms(),
                metrics.watermarkLagMs(),
                metrics.inputLag(),
                metrics.recordsPerSecond(),
                computeRowRates(job, metrics));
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
    private Map<Integer, Double> computeRowRates(JobStatus job, JobMetrics metrics) {
        Map<Integer, Double> rates = new TreeMap<>();
        JobMetrics previousMetrics = previous == null ? null : previous.metrics();
        if (previous == null || previousMetrics == null || previous.attempt() != job.attempt()) {
            return rates;
        }
        long recordCount = countRecords(metrics) - countRecords(previousMetrics);
        for (JobStatus.Stage stage : job.stages()) {
            for (JobStatus.Stage previousStage : previous.stages()) {
                if (previousStage.stageId() == stage.stageId()) {
                    double rowCount = (double) Math.max(0, stage.rowCount() - previousStage.rowCount());
                    rates.put(
                            stage.stageId(),
                            recordCount > 0
                                    ? rowCount / recordCount * metrics.recordsPerSecond()
                                    : rowCount * 1000 / SAMPLE_INTERVAL_MS);
                }
            }
        }
        return rates;
    }

    private static long countRecords(JobMetrics metrics) {
        return metrics.onTimeCount()
                + metrics.lateCount()
                + metrics.expiredCount()
                + metrics.futureCount()
                + metrics.malformedCount();
    }

    List<Sample> getSamples() {
        return List.copyOf(samples);
    }
}
