package dev.gangway.coordinator.http;

import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.LookupCounts;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.log.WatermarkHold;
import dev.gangway.runtime.ProcessUsage;
import dev.gangway.runtime.tls.TlsCredentials;
import io.netty.handler.codec.http.FullHttpResponse;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Renders {@code /metrics}. Every coordinator reports itself, and the active one reports the whole cluster. */
@SuppressWarnings("LongDoubleConversion") // Prometheus samples are doubles.
final class MetricsPage {
    private final ClusterViewReader viewReader;
    private final @Nullable TlsCredentials credentials;

    MetricsPage(ClusterViewReader viewReader, @Nullable TlsCredentials credentials) {
        this.credentials = credentials;
        this.viewReader = viewReader;
    }

    CompletableFuture<FullHttpResponse> renderMetrics() {
        return viewReader.readView().thenApply(view -> {
            MetricCollector metrics = new MetricCollector();
            Labels node = Labels.of("node", view.coordinator().nodeId());
            metrics.addFlag(
                    "coordinator_leader",
                    "Whether this is the active coordinator",
                    node,
                    view.coordinator().leader());
            metrics.addFlag(
                    "coordinator_recovering",
                    "Whether this coordinator is not yet a voter",
                    node,
                    view.coordinator().recoveryStatus() != null);
            if (credentials != null) {
                addCertificateExpiry(metrics, node.add("role", "coordinator"), credentials.getCertificateExpiryMs());
                addCertificateExpiry(metrics, node.add("role", "ca"), credentials.getAuthorityExpiryMs());
            }
            if (view.cluster() != null) {
                addCluster(metrics, view.cluster());
            }
            view.jobs().forEach(job -> addJob(metrics, job));
            return metrics.createResponse();
        });
    }

    private static void addCertificateExpiry(MetricCollector metrics, Labels labels, long expiryMs) {
        metrics.addGauge(
                "certificate_expiry_timestamp_seconds",
                "When the certificate that the node has loaded expires",
                labels,
                expiryMs / 1e3);
    }

    private static void addCluster(MetricCollector metrics, ClusterStatus cluster) {
        metrics.addGauge("slots", "Slots of the usable workers", Labels.EMPTY, cluster.totalSlots());
        metrics.addGauge("free_slots", "Slots that a new job can get", Labels.EMPTY, cluster.freeSlots());
        metrics.addGauge(
                "under_replicated_shards",
                "Shards with a replica that is down or behind",
                Labels.EMPTY,
                cluster.underReplicatedShardCount());
        metrics.addGauge(
                "unavailable_shards", "Shards without a serving leader", Labels.EMPTY, cluster.unavailableShardCount());
        cluster.nodes().forEach(node -> addNode(metrics, node));
    }

    private static void addNode(MetricCollector metrics, NodeStatus node) {
        Labels labels = Labels.of("node", node.id(), "role", node.role().name().toLowerCase(Locale.ROOT));
        metrics.addFlag("node_up", "Whether the node is alive", labels, node.alive());
        metrics.addFlag(
                "node_state",
                "1 for the current state of the node",
                labels.add("state", node.state().name()),
                true);
        ProcessUsage usage = node.usage();
        if (usage != null) {
            metrics.addGauge("node_cpu_cores", "Recent CPU time per elapsed time", labels, usage.cpuCores());
            metrics.addGauge("node_cpu_limit_cores", "The cores that the JVM may use", labels, usage.coreCount());
            metrics.addGauge(
                    "node_busiest_thread_ratio",
                    "Recent CPU use of the busiest thread",
                    labels,
                    usage.busiestThreadRatio());
            metrics.addGauge(
                    "node_steal_ratio",
                    "Recent share of the host's CPU demand that its hypervisor withheld",
                    labels,
                    usage.stealRatio());
            metrics.addGauge("node_heap_bytes", "Used heap, garbage included", labels, usage.heapBytes());
            metrics.addGauge("node_heap_limit_bytes", "The largest heap", labels, usage.heapLimitBytes());
        }
        if (!node.alive() || node.role() == NodeStatus.NodeRole.COORDINATOR) {
            return;
        }
        if (node.certificateExpiryMs() != null) {
            addCertificateExpiry(metrics, labels, node.certificateExpiryMs());
        }
        metrics.addGauge(
                "node_clock_offset_seconds",
                "The node's wall clock minus the active coordinator's",
                labels,
                node.clockOffsetMs() / 1e3);
        if (node.role() == NodeStatus.NodeRole.WORKER) {
            metrics.addGauge("node_used_slots", "Slots that hold tasks", labels, node.usedSlotCount());
            metrics.addGauge("node_state_bytes", "Memory used by operator state", labels, node.stateBytes());
            metrics.addGauge("node_memory_limit_bytes", "The worker's memory limit", labels, node.memoryLimitBytes());
            LookupCounts lookups = node.lookups();
            if (lookups != null) {
                metrics.addCounter(
                        "node_lookup_answers", "Keys that the lookup server has answered", labels, lookups.answers());
                lookups.errors()
                        .forEach((kind, count) -> metrics.addCounter(
                                "node_lookup_errors",
                                "Lookup requests that have failed",
                                labels.add("kind", kind),
                                count));
            }
        } else {
            metrics.addGauge("node_disk_free_bytes", "Free space on the data disk", labels, node.freeDiskBytes());
            metrics.addGauge("node_disk_size_bytes", "Size of the data disk", labels, node.totalDiskBytes());
            Long remainingMs = node.diskRemainingMs();
            metrics.addGauge(
                    "node_disk_remaining_seconds",
                    "Time until the disk has no space for some topic, at the recent growth",
                    labels,
                    remainingMs == null ? Double.POSITIVE_INFINITY : remainingMs / 1e3);
            metrics.addGauge(
                    "node_log_clock_error_seconds",
                    "The node's wall clock minus the log's clock",
                    labels,
                    node.logClockErrorMs() / 1e3);
        }
    }

    /** The label is {@code job_name}, because Prometheus reserves {@code job} for the scrape target. */
    private static void addJob(MetricCollector metrics, JobStatus job) {
        Labels labels = Labels.of("job_name", job.name());
        addTimeliness(metrics, labels, job.timeliness());
        addTotals(metrics, labels, job.totals());
        for (JobState state : JobState.values()) {
            metrics.addFlag(
                    "job_state",
                    "1 for the current state of the job",
                    labels.add("state", state.name()),
                    job.state() == state);
        }
        metrics.addCounter("job_restarts", "Restarts of the task group", labels, job.restartCount());
        metrics.addGauge("job_committed_epoch", "The last committed epoch", labels, job.committedEpoch());
        metrics.addGauge("job_parallelism", "Tasks per stage in the current group", labels, job.parallelism());
        metrics.addGauge(
                "job_requested_parallelism", "Tasks per stage in the job file", labels, job.requestedParallelism());
        job.copies().forEach(copy -> addCopy(metrics, labels.add("copy", Integer.toString(copy.index())), copy));
        if (job.metrics() != null) {
            addMeasurements(metrics, labels, job.metrics());
            addHold(metrics, labels, job.watermarkHolder());
            for (JobStatus.Stage stage : job.stages()) {
                Labels stageLabels = labels.add("stage", Integer.toString(stage.stageId()))
                        .add("topic", Objects.requireNonNullElse(stage.outputTopic(), ""));
                if (stage.rowCount() != null) {
                    metrics.addCounter(
                            "job_rows", "Rows written in the current attempt", stageLabels, stage.rowCount());
                }
            }
        }
    }

    private static void addCopy(MetricCollector metrics, Labels labels, JobStatus.Copy copy) {
        metrics.addFlag("job_copy_current", "1 if the copy runs and is not behind the other", labels, copy.current());
        metrics.addGauge("job_copy_parallelism", "Tasks per stage in the copy", labels, copy.parallelism());
        metrics.addCounter("job_copy_restarts", "Restarts of the copy", labels, copy.restartCount());
    }

    private static void addHold(MetricCollector metrics, Labels labels, JobStatus.@Nullable WatermarkHolder holder) {
        WatermarkHold hold = holder == null ? null : holder.hold();
        if (hold != null) {
            metrics.addGauge(
                    "job_watermark_hold_start_time_seconds",
                    "Since when the cause has held the watermark",
                    labels.add("cause", hold.cause()),
                    hold.sinceMs() / 1e3);
        }
    }

    private static void addTimeliness(MetricCollector metrics, Labels labels, Timeliness timeliness) {
        metrics.addDuration(
                "job_results_lag_seconds",
                "The log's clock minus the watermark of the rows",
                labels,
                timeliness.lagMs());
        if (timeliness.state() != Timeliness.State.UNKNOWN) {
            metrics.addDuration(
                    "job_results_delayed_seconds",
                    "Time since the results were last on time; 0 unless they are delayed",
                    labels,
                    Objects.requireNonNullElse(timeliness.delayedForMs(), 0L));
        }
        if (timeliness.state() == Timeliness.State.DELAYED) {
            metrics.addFlag(
                    "job_results_delay_cause",
                    "1 for the current cause of the delay",
                    labels.add("cause", timeliness.cause()),
                    true);
        }
    }

    private static void addTotals(MetricCollector metrics, Labels labels, RecordCounts totals) {
        Map<String, Long> countsByClass = Map.of(
                "on_time", totals.valid() - totals.late(),
                "late", totals.late(),
                "expired", totals.expired(),
                "future", totals.future(),
                "malformed", totals.malformed());
        countsByClass.forEach((recordClass, count) ->
                metrics.addCounter("job_records", "Input records of the job", labels.add("class", recordClass), count));
        metrics.addCounter("job_duplicates", "Copies that the job has dropped", labels, totals.duplicate());
    }

    private static void addMeasurements(MetricCollector metrics, Labels labels, JobMetrics job) {
        metrics.addDuration(
                "job_covering_out_of_orderness_seconds",
                "The max_out_of_orderness that would have covered the late events of the current attempt",
                labels,
                job.coveringOutOfOrdernessMs());
        metrics.addGauge("job_input_lag_records", "Input records that the job has not read", labels, job.inputLag());
        metrics.addDuration(
                "job_watermark_lag_seconds", "Wall clock minus the committed watermark", labels, job.watermarkLagMs());
        metrics.addGauge(
                "job_backpressure_ratio",
                "Largest share of time in which a worker's sources waited",
                labels,
                job.backpressureRatio());
        metrics.addGauge(
                "job_busy_ratio", "Largest share of time that a worker spent in operators", labels, job.busyRatio());
        metrics.addGauge("job_retained_ids", "Ids in the deduplication state", labels, job.retainedIdCount());
        metrics.addGauge("job_state_bytes", "Memory used by operator state", labels, job.stateBytes());
        addLatency(
                metrics,
                "job_output_latency_seconds",
                "Age of an epoch's oldest row when it becomes visible",
                labels,
                job.outputLatency());
        addLatency(
                metrics,
                "job_commit_latency_seconds",
                "From closing an epoch to its commit",
                labels,
                job.commitLatency());
    }

    private static void addLatency(
            MetricCollector metrics, String name, String help, Labels labels, JobMetrics.@Nullable Latency latency) {
        if (latency == null) {
            return;
        }
        metrics.addGauge(name, help, labels.add("percentile", "50"), latency.p50Ms() / 1e3);
        metrics.addGauge(name, help, labels.add("percentile", "99"), latency.p99Ms() / 1e3);
        metrics.addGauge(name, help, labels.add("percentile", "100"), latency.maxMs() / 1e3);
    }
}
