package dev.gangway.simulation.fault;

import static dev.gangway.simulation.scenario.Choices.chooseElement;
import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.check.StatusMonitor;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.simulation.scenario.Scenario;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** The commands of an operator: planned changes during the faults, and the steps that restore service after them. */
public final class OperatorActions {
    private final SimulatedCluster cluster;
    private final Scenario scenario;
    private final RandomGenerator random;
    private final AdminSession session;
    /** A command of the other session may wait for the shards that this one makes available. */
    private final AdminSession abandonSession;
    /** A command of {@link #session} may wait for a job that needs the memory of a drained worker. */
    private final AdminSession undrainSession;

    private final LogNodeActions logNodeActions;
    private final Set<String> jobsWithAddedWindow = new HashSet<>();
    private final Set<String> jobsWithRemovedWindow = new HashSet<>();

    /** By job name, without the added stage. */
    private final Map<String, JobSpec> editedFiles = new HashMap<>();

    private final Map<String, NavigableMap<Integer, JobSpec>> appliedFiles = new HashMap<>();
    private int updateCount;
    private int scheduledUpdateCount;

    public OperatorActions(SimulatedCluster cluster, Scenario scenario) {
        this.cluster = cluster;
        this.scenario = scenario;
        random = cluster.getSimulator().getRandom();
        session = new AdminSession(cluster, "request");
        abandonSession = new AdminSession(cluster, "abandon");
        undrainSession = new AdminSession(cluster, "undrain");
        logNodeActions = new LogNodeActions(cluster, session);
        for (JobSpec job : scenario.jobs()) {
            editedFiles.put(job.name(), job);
            appliedFiles.put(job.name(), new TreeMap<>(Map.of(0, job)));
        }
    }

    /** The file of the job's last update that was not refused, without the added stage. */
    public JobSpec getAppliedFile(String name) {
        return appliedFiles.get(name).lastEntry().getValue();
    }

    /** Edits the job's file, which all later updates then use, and updates the job. */
    void scheduleEdit(Duration delay, String name, UnaryOperator<JobSpec> edit) {
        scheduledUpdateCount++;
        cluster.getSimulator().scheduleAction(delay, () -> {
            scheduledUpdateCount--;
            JobSpec file = editedFiles.compute(name, (unused, old) -> edit.apply(old));
            updateJob(file, file.parallelism());
        });
    }

    void shrinkJobs() {
        scenario.jobs().forEach(spec -> updateJob(spec, 1));
    }

    public boolean isIdle() {
        return session.isIdle() && scheduledUpdateCount == 0;
    }

    /** Whether an update has asked to remove the stage that an earlier one added. */
    public boolean hasRemovedWindow(JobSpec job) {
        return jobsWithRemovedWindow.contains(job.name());
    }

    public void createTopic(String name, long retentionMs) {
        session.submitCommand(
                "create " + name,
                (service, requestId) -> service.createTopic(new AdminRequest.CreateTopic(
                        requestId, name, scenario.partitionCount(), retentionMs, null, null)));
    }

    public void submitJob(JobSpec job) {
        session.submitCommand(
                "submit " + job.name(),
                (service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, job)));
    }

    void runRandomAction() {
        JobSpec job = chooseElement(random, scenario.jobs());
        String nodeId = chooseElement(random, cluster.getSimulator().getHosts()).getName();
        switch (random.nextInt(10)) {
            case 0 -> {
                suspendJob(job.name());
                cluster.getSimulator()
                        .scheduleAction(Duration.ofMillis(random.nextInt(2_000)), () -> resumeJob(job.name()));
            }
            case 1, 2 -> {
                boolean addsWindow = choosePercent(random, 30) && scenario.allowsAddedWindow(job);
                int parallelism = random.nextInt(1, job.maxParallelism() + 1);
                if (addsWindow) {
                    jobsWithAddedWindow.add(job.name());
                }
                updateJob(job.replicas() > 1 && choosePercent(random, 25) ? job.replaceReplicas(1) : job, parallelism);
                if (addsWindow && random.nextBoolean()) {
                    scheduleWindowChanges(job, parallelism, random.nextInt(1, 4));
                }
            }
            case 3, 4 ->
                session.submitCommand(
                        "drain " + nodeId,
                        (service, requestId) -> service.drainNode(new AdminRequest.ChangeNode(requestId, nodeId)));
            case 5 -> undrainNode(session, nodeId);
            default -> logNodeActions.runRandomAction();
        }
    }

    /** Removes the added stage, adds it again, and so on. */
    private void scheduleWindowChanges(JobSpec job, int parallelism, int changeCount) {
        scheduledUpdateCount++;
        cluster.getSimulator().scheduleAction(Duration.ofMillis(random.nextInt(3_000)), () -> {
            scheduledUpdateCount--;
            jobsWithRemovedWindow.add(job.name());
            if (!jobsWithAddedWindow.remove(job.name())) {
                jobsWithAddedWindow.add(job.name());
            }
            updateJob(job, parallelism);
            if (changeCount > 1) {
                scheduleWindowChanges(job, parallelism, changeCount - 1);
            }
        });
    }

    public void suspendJob(String name) {
        session.submitCommand(
                "suspend " + name,
                (service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, name)));
    }

    /** Issues the commands that the status asks for: undrain, more memory, resume, shrink, and abandoning a destroyed node. */
    public void restoreService(StatusMonitor.Status status) {
        if (abandonSession.isIdle() && status.cluster().unavailableShardCount() > 0) {
            cluster.getLogNodes().stream()
                    .filter(host -> !host.isRunning())
                    .forEach(host -> abandonSession.submitCommand(
                            "abandon " + host,
                            (service, requestId) ->
                                    service.abandonReplicas(new AdminRequest.ChangeNode(requestId, host.getName()))));
        }
        // An update of a job that reads the output of the failed one waits for its writer.
        if (status.jobs().stream().anyMatch(OperatorActions::hasFailed)) {
            cluster.raiseMemoryLimit();
        }
        if (!session.isIdle()) {
            if (undrainSession.isIdle() && status.jobs().stream().anyMatch(OperatorActions::awaitsMemory)) {
                undrainNodes(undrainSession, status);
            }
            return;
        }
        undrainNodes(session, status);
        for (JobStatus job : status.jobs()) {
            if (hasFailed(job) || job.state() == JobState.SUSPENDED) {
                resumeJob(job.name());
            }
            if (isTooLarge(job, status)) {
                shrinkJobs();
            }
        }
    }

    private static void undrainNodes(AdminSession session, StatusMonitor.Status status) {
        for (NodeStatus node : status.cluster().nodes()) {
            if (node.state() == NodeStatus.State.DRAINED) {
                undrainNode(session, node.id());
            }
        }
    }

    private static boolean awaitsMemory(JobStatus job) {
        return job.state() == JobState.RECOVERING && job.reason().contains("exceeds the memory limit");
    }

    private static boolean hasFailed(JobStatus job) {
        return job.state() == JobState.FAILED || job.reason().contains("the added stages have failed");
    }

    /** Whether an update, or a job that took its slots, keeps a stopped job from running on the complete cluster. */
    private boolean isTooLarge(JobStatus job, StatusMonitor.Status status) {
        int minimumSlots = job.minParallelism() * (job.stages().size() + 1);
        return !job.state().occupiesSlots()
                && !job.state().hasEnded()
                && status.cluster().totalSlots() == scenario.cluster().countSlots()
                && status.cluster().freeSlots() < minimumSlots;
    }

    private void updateJob(JobSpec job, int parallelism) {
        JobSpec file = editedFiles.get(job.name()).replaceReplicas(job.replicas());
        int updateNumber = ++updateCount;
        JobSpec update = JobShapes.createUpdate(file, parallelism, jobsWithAddedWindow.contains(job.name()));
        session.submitCommand(
                "update " + job.name() + " to parallelism=" + update.parallelism() + " replicas=" + update.replicas()
                        + " windowCount=" + update.windows().size() + (file.equals(job) ? "" : " of the edited file"),
                (service, requestId) -> service.updateJob(
                                new AdminRequest.UpdateJob(requestId, update, List.of(), true))
                        .whenComplete((status, error) -> {
                            if (error == null || hasFailedAfterUpdate(error)) {
                                appliedFiles.get(job.name()).put(updateNumber, file);
                            }
                        }));
    }

    private static boolean hasFailedAfterUpdate(Throwable error) {
        return (error instanceof CompletionException ? error.getCause() : error) instanceof AdminException refusal
                && refusal.getError().kind() == AdminError.Kind.JOB_FAILED;
    }

    private void resumeJob(String name) {
        session.submitCommand(
                "resume " + name,
                (service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, name)));
    }

    private static void undrainNode(AdminSession session, String nodeId) {
        session.submitCommand(
                "undrain " + nodeId,
                (service, requestId) -> service.undrainNode(new AdminRequest.ChangeNode(requestId, nodeId)));
    }
}
