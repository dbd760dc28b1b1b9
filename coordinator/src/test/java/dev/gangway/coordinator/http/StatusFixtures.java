package dev.gangway.coordinator.http;

import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.LookupCounts;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.WatermarkHold;
import dev.gangway.runtime.ProcessUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The status of a cluster with 150 workers, one of them down and one excluded. */
final class StatusFixtures {
    static final String OUTAGE = "shards of the log are unavailable, because log-1, log-2 are down";
    static final String MARKUP = "<img src=x onerror=\"document.title='injected'\">";

    private static final long GIB = 1L << 30;

    private StatusFixtures() {}

    static ClusterStatus createCluster() {
        List<NodeStatus> nodes = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            nodes.add(
                    createNode("coordinator-" + index, NodeStatus.NodeRole.COORDINATOR, NodeStatus.State.UP, null, 0));
        }
        for (int index = 0; index < 3; index++) {
            nodes.add(createNode("log-" + index, NodeStatus.NodeRole.LOG, NodeStatus.State.UP, null, 0));
        }
        for (int index = 0; index < 150; index++) {
            NodeStatus.State state =
                    index == 37 ? NodeStatus.State.DOWN : index == 91 ? NodeStatus.State.EXCLUDED : NodeStatus.State.UP;
            int usedSlotCount = state == NodeStatus.State.UP && index < 146 ? 4 : 0;
            nodes.add(createNode(
                    "worker-" + index, NodeStatus.NodeRole.WORKER, state, index == 91 ? MARKUP : null, usedSlotCount));
        }
        ShardStatus shard = new ShardStatus(
                1,
                TopicKind.INPUT,
                "log-0",
                1,
                true,
                List.of("log-0", "log-1"),
                List.of("log-0"),
                GIB,
                RecoveryReport.Wait.NONE,
                null);
        return new ClusterStatus(
                "cluster",
                7,
                "coordinator-0",
                "127.0.0.1:9092",
                "127.0.0.1:6379",
                592,
                16,
                1,
                0,
                nodes,
                List.of(shard),
                null,
                List.of(),
                null,
                List.of(),
                List.of(new ClusterStatus.Degradation(null, "log-1 is catching up")));
    }

    static NodeStatus createNode(
            String id, NodeStatus.NodeRole role, NodeStatus.State state, @Nullable String detail, int usedSlotCount) {
        return new NodeStatus(
                id,
                role,
                "127.0.0.1",
                state,
                state != NodeStatus.State.DOWN,
                id.equals("coordinator-0"),
                false,
                detail,
                4,
                usedSlotCount,
                usedSlotCount * GIB / 20,
                GIB / 2,
                9,
                3,
                40 * GIB,
                100 * GIB,
                2,
                role == NodeStatus.NodeRole.LOG ? Long.valueOf(172_800_000) : null,
                0,
                1_900_000_000_000L,
                state == NodeStatus.State.DOWN
                        ? null
                        : new ProcessUsage(1.25, 8, id.equals("worker-1") ? 0.97 : 0.4, GIB / 4, GIB, 0),
                role == NodeStatus.NodeRole.WORKER ? new LookupCounts(12, Map.of("overloaded", 3L)) : null);
    }

    /** The counters grow with {@code elapsedS}. */
    static JobStatus createJob(String name, long restartTimeMs, long elapsedS) {
        return createJob(name, restartTimeMs, elapsedS, false);
    }

    /** During an {@code outage} of the log, the results are delayed and the measurements are unknown. */
    static JobStatus createJob(String name, long restartTimeMs, long elapsedS, boolean outage) {
        Timeliness timeliness = outage
                ? new Timeliness(Timeliness.State.DELAYED, 46_500L, 1_500, 45_000L, OUTAGE)
                : new Timeliness(Timeliness.State.ON_TIME, 575 + elapsedS % 9, 1_500, null, "");
        List<Incident> incidents = outage
                ? List.of(new Incident(Incident.Kind.LOG_OUTAGE, "", restartTimeMs + 1, null, OUTAGE))
                : List.of();
        long recordCount = 2_000_000 * (elapsedS + 1);
        JobMetrics.Latency outputLatency = new JobMetrics.Latency(82, 110.0 + elapsedS % 7, 140);
        JobMetrics metrics = outage
                ? new JobMetrics(
                        recordCount,
                        12,
                        0,
                        0,
                        3,
                        recordCount / 100,
                        null,
                        null,
                        46_500L,
                        null,
                        null,
                        null,
                        null,
                        25,
                        null,
                        null,
                        Map.of(),
                        null,
                        null,
                        List.of(),
                        List.of(),
                        null)
                : new JobMetrics(
                        recordCount,
                        12,
                        0,
                        0,
                        3,
                        recordCount / 100,
                        2e6,
                        9000L + elapsedS % 5 * 1000,
                        75L + elapsedS % 9,
                        600_000_000L,
                        30 * GIB,
                        0.14,
                        0.4,
                        25,
                        new JobMetrics.Latency(9, 21, 30),
                        outputLatency,
                        Map.of("append", new JobMetrics.Latency(4, 9, 12)),
                        null,
                        180L,
                        List.of(new JobMetrics.HotSpot(null, 7, "worker-1", 1.6e6, 0.8)),
                        List.of(new JobMetrics.HotSpot("card-counts", 31, "worker-2", 1e6, 0.5)),
                        null);
        List<JobStatus.Stage> stages = List.of(
                new JobStatus.Stage(
                        0, "deduplicate", "event_id", "unique-authorizations", recordCount * 99 / 100, 1.98e6),
                new JobStatus.Stage(1, "window", "card_id", "card-counts", recordCount * 98 / 100, 1.96e6),
                new JobStatus.Stage(2, "window", "merchant_id", "merchant-counts", recordCount / 2, 1e6));
        return new JobStatus(
                name,
                timeliness,
                JobState.RUNNING,
                "",
                2,
                1000,
                1_800_000_000_000L,
                576,
                144,
                150,
                75,
                600,
                restartTimeMs - 60_000,
                null,
                List.of(),
                new JobStatus.History(List.of(), List.of(), null, false, Map.of(), null, List.of(), null, null),
                name + "-input",
                stages,
                null,
                List.of("worker-0"),
                1,
                List.of(new JobStatus.Restart(restartTimeMs, "worker-37", "connection closed", false, 640L, null)),
                incidents,
                new RecordCounts(recordCount + 12, 12, recordCount / 100, 0, 0, 3),
                List.of(),
                new JobStatus.WatermarkHolder(
                        17,
                        1_800_000_000_000L,
                        "worker-17",
                        4L,
                        new WatermarkHold(WatermarkHold.BACKLOG, 1_800_000_000_050L, 4L)),
                metrics,
                List.of(new JobStatus.Copy(
                        0, JobState.RUNNING, "", true, 1_800_000_000_000L, 576, 576, 144, List.of("worker-0"), 1)),
                null,
                null,
                List.of(),
                null,
                null);
    }
}
