package dev.gangway.simulation.check;

import static dev.gangway.simulation.Invariants.require;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.cluster.Endpoint;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.verifier.recount.LogRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Checks that every row up to a reported {@code committed_watermark} is visible. It notes the leaders' end offsets at
 * each report, and later checks that no row behind them was due at that watermark. Of a job that has stopped, it
 * also checks that no row before them was due later, so that all partitions end at that watermark.
 */
public final class VisibilityCheck {
    /** Covers the detection of one silent worker. */
    private static final long MAX_START_DELAY_MS = 2_000;

    private final SimulatedCluster cluster;
    private final List<Observation> observations = new ArrayList<>();

    private final Map<String, Long> stageStartsMs = new TreeMap<>();
    private final Map<String, Long> firstAnnouncementsMs = new TreeMap<>();
    private final Map<String, Long> announcedFirstRowsMs = new TreeMap<>();

    private record Observation(String topic, int partition, long endOffset, long watermark, boolean stopped) {}

    public VisibilityCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns when a status first showed a running stage that writes {@code topic}, or {@code Long.MAX_VALUE}. */
    long getStageStartMs(String topic) {
        return stageStartsMs.getOrDefault(topic, Long.MAX_VALUE);
    }

    public void observeStatus(JobStatus job) {
        for (JobStatus.Stage stage : job.stages()) {
            if (job.runningTasks() > 0 && stage.outputTopic() != null) {
                stageStartsMs.putIfAbsent(
                        stage.outputTopic(), cluster.getSimulator().getCurrentTimeMs());
            }
        }
        observeTopics(job, false);
    }

    /** Returns the last {@code window_end} that {@link #observeCoverage} accepted for {@code topic}, or {@code Long.MIN_VALUE}. */
    long getAnnouncedFirstRowMs(String topic) {
        return announcedFirstRowsMs.getOrDefault(topic, Long.MIN_VALUE);
    }

    /**
     * Records the first {@code window_end} of each stage that lacks input. It ignores one that is more than a window and a
     * slide ahead, which even a stage that starts empty does not need. Later ones count only within
     * {@code MAX_START_DELAY_MS} of the first, so a stage that never starts still fails.
     */
    public void observeCoverage(JobStatus job) {
        long nowMs = cluster.getSimulator().getCurrentTimeMs();
        long maxFirstRowMs = nowMs + 2 * JobShapes.MAX_WINDOW_MS;
        for (JobStatus.Coverage coverage : job.coverage()) {
            if (coverage.outputTopic() != null
                    && coverage.detail().contains("gets its first row")
                    && coverage.untilMs() <= maxFirstRowMs
                    && nowMs - firstAnnouncementsMs.computeIfAbsent(coverage.outputTopic(), topic -> nowMs)
                            <= MAX_START_DELAY_MS) {
                announcedFirstRowsMs.put(coverage.outputTopic(), coverage.untilMs());
            }
        }
    }

    /** {@code job} is suspended, and stays so during this call. */
    public void observeStop(JobStatus job) {
        observeTopics(job, true);
    }

    private void observeTopics(JobStatus job, boolean stopped) {
        for (TopicInfo topic : cluster.refreshTopology().topics()) {
            if (topic.kind() == TopicKind.OUTPUT && topic.name().startsWith(job.name())) {
                for (int partition = 0; partition < topic.partitionCount(); partition++) {
                    observePartition(topic, partition, job.committedWatermark(), stopped);
                }
            }
        }
    }

    /** Skips a partition whose newest leader does not serve. */
    private void observePartition(TopicInfo topic, int partition, long watermark, boolean stopped) {
        ShardInfo shard = cluster.getShard(topic, partition);
        Endpoint<PartitionService> leader = cluster.getLogEndpoint(shard.leader());
        PartitionService.OffsetRange range = leader.service().getOffsetRange(topic.id(), partition);
        if (leader.process().isRunning()
                && range.status() == PartitionService.Status.OK
                && leader.service().getTopology().shards().contains(shard)) {
            observations.add(new Observation(topic.name(), partition, range.endOffset(), watermark, stopped));
        }
    }

    /** {@code dueTimes} returns the smallest watermark at which a row of {@code topic} must be visible. */
    void checkTopic(History history, String topic, Function<LogRecord, Long> dueTimes) {
        for (Observation observation : observations) {
            if (observation.topic().equals(topic)) {
                LogRecord last =
                        history.getPartition(topic, observation.partition()).get(observation.endOffset() - 1);
                require(
                        !observation.stopped() || last == null || dueTimes.apply(last) <= observation.watermark(),
                        "a row of the stopped job is beyond its watermark: %s",
                        observation);
            }
        }
        checkDueRows(history, topic, dueTimes);
    }

    /** Every row that was due at an observed watermark was visible then. */
    void checkDueRows(History history, String topic, Function<LogRecord, Long> dueTimes) {
        Map<Integer, NavigableMap<Long, Long>> watermarksByPartition = new HashMap<>();
        for (Observation observation : observations) {
            if (observation.topic().equals(topic)) {
                watermarksByPartition
                        .computeIfAbsent(observation.partition(), partition -> new TreeMap<>())
                        .merge(observation.endOffset(), observation.watermark(), Math::max);
            }
        }
        watermarksByPartition.forEach((partition, watermarksByEndOffset) -> {
            long watermark = Watermarks.MIN;
            for (LogRecord row : history.getPartition(topic, partition).values()) {
                watermark = Math.max(watermark, watermarksByEndOffset.getOrDefault(row.offset(), watermark));
                require(
                        watermark == Watermarks.MIN || dueTimes.apply(row) > watermark,
                        "topic=%s partition=%d offset=%d was not visible at committed_watermark=%d",
                        topic,
                        partition,
                        row.offset(),
                        watermark);
            }
        });
    }
}
