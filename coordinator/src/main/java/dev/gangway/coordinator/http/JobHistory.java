package dev.gangway.coordinator.http;

import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last ten minutes of one job's measurements, for the web page. Thread ownership: the HTTP thread. */
final class JobHistory {
    static final long SAMPLE_INTERVAL_MS = 1000;
    private static final int MAX_SAMPLES = 600;

    /** One point of each chart. A null value is unknown. */
    record Sample(
            long timeMs,
            @Nullable Double latencyP50Ms,
            @Nullable Double latencyP99Ms,
            @Nullable Long resultsLagMs,
            @Nullable Long inputLag,
            @Nullable Double recordsPerSecond) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long submittedAtMs;

    void recordSample(JobStatus job, long timeMs) {
        if (job.submittedAtMs() != submittedAtMs) {
            // Another job has taken the name.
            submittedAtMs = job.submittedAtMs();
            samples.clear();
        }
        JobMetrics metrics = job.metrics();
        JobMetrics.Latency latency = metrics == null ? null : metrics.outputLatency();
        Sample sample = new Sample(
                timeMs,
                latency == null ? null : latency.p50Ms(),
                latency == null ? null : latency.p99Ms(),
                job.timeliness().lagMs(),
                metrics == null ? null : metrics.inputLag(),
                metrics == null ? null : metrics.recordsPerSecond());
        if (samples.size() == MAX_SAMPLES) {
            samples.removeFirst();
        }
        samples.addLast(sample);
    }

    List<Sample> getSamples() {
        return List.copyOf(samples);
    }
}
