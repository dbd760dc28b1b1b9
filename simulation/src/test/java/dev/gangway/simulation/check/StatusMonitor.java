package dev.gangway.simulation.check;

import static dev.gangway.simulation.Invariants.require;

import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls the status from whichever coordinator claims to lead, and checks what must hold in every status. */
public final class StatusMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final long REQUEST_TIMEOUT_MS = 200;

    private final SimulatedCluster cluster;
    private final Scenario scenario;
    private final Consumer<JobStatus> jobListener;
    private @Nullable Status newestStatus;

    /** The answers of one coordinator at one instant. */
    public record Status(ClusterStatus cluster, List<JobStatus> jobs, List<TopicStatus> topics) {
        /** The jobs, and the shards that are not fully replicated. */
        @Override
        public String toString() {
            return Stream.concat(
                            jobs.stream()
                                    .map(job -> job.name() + " " + job.state() + " watermark="
                                            + job.committedWatermark() + " " + job.reason()),
                            cluster.shards().stream()
                                    .filter(shard -> !shard.available()
                                            || !shard.healthyReplicas().equals(shard.replicas())))
                    .toList()
                    .toString();
        }
    }

    public StatusMonitor(SimulatedCluster cluster, Scenario scenario, Consumer<JobStatus> jobListener) {
        this.cluster = cluster;
        this.scenario = scenario;
        this.jobListener = jobListener;
        pollStatus();
    }

    /** Returns each status only once. */
    public Optional<Status> takeStatus() {
        Optional<Status> status = Optional.ofNullable(newestStatus);
        newestStatus = null;
        return status;
    }

    private void pollStatus() {
        cluster.getSimulator().scheduleAction(POLL_INTERVAL, this::pollStatus);
        cluster.chooseAdminEndpoint()
                .<Status>sendRequest(
                        REQUEST_TIMEOUT_MS,
                        (service, reply) -> {
                            CompletableFuture<ClusterStatus> clusterStatus = service.getClusterStatus();
                            CompletableFuture<List<JobStatus>> jobs = service.listJobs();
                            var unused = service.listTopics()
                                    .thenAccept(topics ->
                                            reply.accept(new Status(clusterStatus.join(), jobs.join(), topics)));
                        },
                        response -> response.ifPresent(this::checkStatus));
    }

    private void checkStatus(Status status) {
        newestStatus = status;
        for (NodeStatus node : status.cluster().nodes()) {
            require(node.usedSlotCount() <= node.slotCount(), "%s uses more slots than it has", node);
        }
        int usedSlotCount = status.cluster().nodes().stream()
                .mapToInt(NodeStatus::usedSlotCount)
                .sum();
        require(
                usedSlotCount
                        == status.jobs().stream()
                                .mapToInt(StatusMonitor::countGroupTasks)
                                .sum(),
                "usedSlotCount=%d is not that of the complete groups of %s",
                usedSlotCount,
                status.jobs());
        for (JobSpec job : scenario.jobs()) {
            boolean admitted =
                    status.jobs().stream().anyMatch(other -> other.name().equals(job.name()));
            boolean hasTopics =
                    status.topics().stream().anyMatch(topic -> topic.name().startsWith(job.name()));
            require(admitted == hasTopics, "job=%s has admitted=%b, but hasTopics=%b", job.name(), admitted, hasTopics);
        }
        status.jobs().forEach(this::checkJob);
        status.jobs().forEach(jobListener);
    }

    private void checkJob(JobStatus job) {
        for (JobStatus.Copy copy : job.copies()) {
            require(
                    copy.runningTasks() == 0 || copy.runningTasks() == copy.slotCount(),
                    "a part of a group runs: %s",
                    job);
            // During a switch, the status lists the stages of one copy, and the other may have those of the next
            // definition.
            require(
                    job.copies().size() > 1
                            ? copy.slotCount() % Math.max(1, copy.parallelism()) == 0
                            : copy.slotCount()
                                    == copy.parallelism() * (job.stages().size() + 1),
                    "a group is incomplete: %s",
                    job);
            // Two copies follow an update of min_parallelism one at a time.
            int minParallelism = job.copies().size() > 1 ? 1 : job.minParallelism();
            require(
                    copy.state().occupiesSlots() ? copy.parallelism() >= minParallelism : copy.parallelism() == 0,
                    "the group's size contradicts the state: %s",
                    job);
        }
        require(Set.copyOf(job.workers()).size() == job.workers().size(), "two copies share a worker: %s", job);
        require(
                job.reason().contains("memory limit")
                        ? scenario.cluster().loopMemoryBytes() < ClusterShape.SUFFICIENT_MEMORY_BYTES
                        : job.state() != JobState.FAILED,
                "job=%s has failed with loopMemoryBytes=%d: %s",
                job.name(),
                scenario.cluster().loopMemoryBytes(),
                job.reason());
        for (JobStatus.Restart restart : job.recentRestarts()) {
            require(
                    !scenario.failoverOnly() || restart.cause().contains("balancing the load"),
                    "a log or coordinator failover restarted job=%s: %s",
                    job.name(),
                    restart.cause());
            require(
                    !restart.cause().contains("epoch="),
                    "a worker's report violated an invariant: %s",
                    restart.cause());
        }
    }

    private static int countGroupTasks(JobStatus job) {
        return job.copies().stream().mapToInt(JobStatus.Copy::slotCount).sum();
    }
}
