package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Injects one round of faults at a time. In a round, at most one log node and one coordinator lose data. */
final class FaultInjector {
    enum Target {
        WORKER,
        LOG_LEADER,
        OUTPUT_LEADER,
        OUTPUT_AND_COORDINATOR_LEADERS,
        COORDINATOR_LEADER,
        ONE_OF_EACH,
        TWO_LOG_NODES,
        ALL_LOG_NODES,
        ALL_WORKERS,
        /** All workers of one copy of a job with {@code replicas: 2}. */
        ONE_COPY,
        /** The same, and {@code durationMs} later a worker of the other copy. */
        ONE_COPY_THEN_OTHER,
        ALL_COORDINATORS,
        WHOLE_CLUSTER;

        boolean includesLogNode() {
            return switch (this) {
                case WORKER, ALL_WORKERS, ONE_COPY, ONE_COPY_THEN_OTHER, COORDINATOR_LEADER, ALL_COORDINATORS -> false;
                default -> true;
            };
        }
    }

    enum Action {
        KILL,
        PAUSE,
        EMPTY_DIRECTORY,
        OLD_DIRECTORY,
        /** Nodes that restart after it run the next release, so the cluster has both. */
        INSTALL_NEXT_RELEASE,
        ROLLING_RESTART,
        FINALIZE_UPGRADE,
        /** The next fault does not wait until the updated stage has caught up. */
        UPDATE_RULES,
        /** No fault. The JVMs compile their code in the first two thirds of {@code durationMs}, and the rest is measured. */
        MEASURE_LATENCY
    }

    static final List<Action> FAILURES = List.of(Action.KILL, Action.PAUSE, Action.EMPTY_DIRECTORY, Action.OLD_DIRECTORY);

    record Fault(Target target, Action action, long durationMs) {}

    record Interval(Fault fault, long startTime, long endTime) {
        boolean containsTime(long time) {
            return startTime <= time && time <= endTime;
        }
    }

    private final Cluster cluster;
    private final Random random;
    private final Report report;
    private final List<Interval> intervals = new ArrayList<>();
    private final List<Interval> steadyPeriods = new ArrayList<>();

    FaultInjector(Cluster cluster, Random random, Report report) {
        this.cluster = cluster;
        this.random = random;
        this.report = report;
    }

    List<Interval> getIntervals() {
        return intervals;
    }

    List<Interval> getSteadyPeriods() {
        return steadyPeriods;
    }

    /** Copies each data directory while its node is paused, for a later {@code OLD_DIRECTORY}. */
    void copyDataDirectories() {
        for (JsonNode node : cluster.getStatus().required("nodes")) {
            String dataDirectory = node.required("data_dir").asText();
            cluster.sendSignal("STOP", List.of(node));
            cluster.runProcess(
                    List.of("cp", "-a", dataDirectory, getCopyPath(node).toString()));
            cluster.sendSignal("CONT", List.of(node));
        }
    }

    private Path getCopyPath(JsonNode node) {
        return cluster.directory.resolve("old-" + node.required("id").asText());
    }

    void injectFault(Fault fault) throws Exception {
        if (fault.action() == Action.MEASURE_LATENCY) {
            Thread.sleep(fault.durationMs());
            long endTime = System.currentTimeMillis();
            steadyPeriods.add(new Interval(fault, endTime - fault.durationMs() / 3, endTime));
            return;
        }
        if (!FAILURES.contains(fault.action())) {
            runUpgradeStep(fault);
            return;
        }
        JsonNode status = cluster.getStatus();
        List<JsonNode> nodes = selectNodes(status, fault.target());
        long statusTime = System.currentTimeMillis();
        long attempt =
                cluster.getJobStatus(Workload.JOB_NAME).required("attempt").asLong();
        Report.printLine(
                "%s on %s, attempt %d",
                fault, nodes.stream().map(node -> node.get("id")).toList(), attempt);
        long startTime = System.currentTimeMillis();
        String signal = fault.action() == Action.PAUSE ? "STOP" : "KILL";
        if (fault.target() == Target.ONE_COPY_THEN_OTHER) {
            cluster.sendSignal(signal, nodes.subList(0, nodes.size() - 1));
            Thread.sleep(fault.durationMs());
            cluster.sendSignal(signal, nodes.subList(nodes.size() - 1, nodes.size()));
        } else {
            cluster.sendSignal(signal, nodes);
        }
        Thread.sleep(fault.durationMs());
        if (fault.action() == Action.PAUSE) {
            cluster.sendSignal("CONT", nodes);
        } else {
            restartNodes(fault, nodes);
        }
        long restartTime = System.currentTimeMillis();
        awaitRecovery();
        long endTime = System.currentTimeMillis();
        Report.printLine(
                "the nodes ran again after %d ms, and status commands showed the recovery %d ms later",
                restartTime - startTime, endTime - restartTime);
        intervals.add(new Interval(fault, startTime, endTime));
        if (fault.target() == Target.LOG_LEADER || fault.target() == Target.COORDINATOR_LEADER) {
            JsonNode job = cluster.getJobStatus(Workload.JOB_NAME);
            // After an earlier fault of a worker, the job grows back at a time of its own choice.
            long growthCount = job.path("recent_restarts")
                    .valueStream()
                    .filter(restart -> restart.path("time_ms").asLong() >= statusTime
                            && restart.path("cause").asText().startsWith("planned move: parallelism"))
                    .count();
            report.checkTiming(
                    "a log or coordinator failover restarts no group",
                    job.required("attempt").asLong() - attempt <= growthCount,
                    job::toString);
        }
    }

    private void runUpgradeStep(Fault step) throws Exception {
        Report.printLine("%s", step.action());
        long startTime = System.currentTimeMillis();
        if (step.action() == Action.INSTALL_NEXT_RELEASE) {
            cluster.installNextRelease();
        } else if (step.action() == Action.ROLLING_RESTART) {
            cluster.requireSuccess("cluster", "restart");
            intervals.add(new Interval(step, startTime, System.currentTimeMillis()));
        } else {
            cluster.requireSuccess("cluster", "finalize-upgrade");
        }
        awaitRecovery();
    }

    private void restartNodes(Fault fault, List<JsonNode> nodes) {
        List<String> damagedRoles = new ArrayList<>();
        for (JsonNode node : nodes) {
            String dataDirectory = node.required("data_dir").asText();
            if (fault.action() == Action.KILL) {
                // A later OLD_DIRECTORY then has records, and not only an empty log.
                cluster.runProcess(List.of("rm", "-rf", getCopyPath(node).toString()));
                cluster.runProcess(List.of("cp", "-a", dataDirectory, getCopyPath(node).toString()));
            } else if (!damagedRoles.contains(node.required("role").asText())) {
                damagedRoles.add(node.required("role").asText());
                cluster.runProcess(List.of("rm", "-rf", dataDirectory));
                if (fault.action() == Action.OLD_DIRECTORY && Files.exists(getCopyPath(node))) {
                    cluster.runProcess(List.of("cp", "-a", getCopyPath(node).toString(), dataDirectory));
                }
            }
        }
        if (fault.target() == Target.WHOLE_CLUSTER) {
            cluster.restartNodes();
        } else {
            nodes.forEach(node -> cluster.requireSuccess(
                    "cluster", "start-node", node.required("id").asText()));
        }
    }

    private void awaitRecovery() throws Exception {
        Cluster.waitUntil("every node and shard is healthy", 90_000, () -> {
            JsonNode status = cluster.getStatus();
            return status.path("available").asBoolean()
                    && status.required("under_replicated_shard_count").asInt() == 0
                    && status.required("unavailable_shard_count").asInt() == 0
                    && status.required("nodes")
                            .valueStream()
                            .allMatch(node -> node.path("alive").asBoolean());
        });
        Cluster.waitUntil("committed_watermark has caught up", 60_000, () -> {
            long requestTime = System.currentTimeMillis();
            return cluster.getJobStatus(Workload.JOB_NAME)
                            .path("committed_watermark")
                            .asLong()
                    > requestTime - (report.isHostBusy ? 5_000 : 500);
        });
        Cluster.waitUntil(
                "every copy is current",
                60_000,
                () -> cluster.getJobStatus(Workload.JOB_NAME)
                        .path("copies")
                        .valueStream()
                        .allMatch(copy -> copy.required("current").asBoolean()));
    }

    /** Returns the workers of a random copy and, if {@code includesOtherCopy}, then one worker of the other. */
    private List<JsonNode> selectCopyWorkers(List<JsonNode> workers, boolean includesOtherCopy) {
        JsonNode copies = cluster.getJobStatus(Workload.JOB_NAME).required("copies");
        int copyIndex = random.nextInt(2);
        List<JsonNode> ids = new ArrayList<>();
        copies.required(copyIndex).required("workers").forEach(ids::add);
        if (includesOtherCopy) {
            JsonNode otherIds = copies.required(1 - copyIndex).required("workers");
            ids.add(otherIds.required(random.nextInt(otherIds.size())));
        }
        return ids.stream()
                .map(id -> workers.stream()
                        .filter(node -> node.required("id").equals(id))
                        .findFirst()
                        .orElseThrow())
                .toList();
    }

    private List<JsonNode> selectNodes(JsonNode status, Target target) {
        List<JsonNode> workers = Cluster.listNodes(status, "worker");
        List<JsonNode> logNodes = Cluster.listNodes(status, "log");
        List<JsonNode> coordinators = Cluster.listNodes(status, "coordinator");
        String shardKind =
                target == Target.OUTPUT_LEADER || target == Target.OUTPUT_AND_COORDINATOR_LEADERS ? "OUTPUT" : "INPUT";
        List<String> leaderIds = status.required("shards")
                .valueStream()
                .filter(shard -> shard.required("kind").asText().equals(shardKind))
                .map(shard -> shard.required("leader").asText())
                .toList();
        String leaderId = leaderIds.get(random.nextInt(leaderIds.size()));
        JsonNode logLeader = logNodes.stream()
                .filter(node -> node.required("id").asText().equals(leaderId))
                .findFirst()
                .orElseThrow();
        JsonNode coordinatorLeader = coordinators.stream()
                .filter(node -> node.required("leader").asBoolean())
                .findFirst()
                .orElseThrow();
        JsonNode worker = workers.get(random.nextInt(workers.size()));
        return switch (target) {
            case WORKER -> List.of(worker);
            case LOG_LEADER, OUTPUT_LEADER -> List.of(logLeader);
            case OUTPUT_AND_COORDINATOR_LEADERS -> List.of(logLeader, coordinatorLeader);
            case COORDINATOR_LEADER -> List.of(coordinatorLeader);
            case ONE_OF_EACH -> List.of(worker, logLeader, coordinatorLeader);
            case TWO_LOG_NODES -> List.of(logLeader, logNodes.get((logNodes.indexOf(logLeader) + 1) % logNodes.size()));
            case ALL_LOG_NODES -> logNodes;
            case ALL_WORKERS -> workers;
            case ONE_COPY, ONE_COPY_THEN_OTHER -> selectCopyWorkers(workers, target == Target.ONE_COPY_THEN_OTHER);
            case ALL_COORDINATORS -> coordinators;
            case WHOLE_CLUSTER -> status.required("nodes").valueStream().toList();
        };
    }
}
