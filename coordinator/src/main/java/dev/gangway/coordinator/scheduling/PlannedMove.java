package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.execution.AttemptDriver;
import dev.gangway.coordinator.membership.BrokenPaths;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.CoordinatorMessage.PreloadedKeyGroup;
import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The move of one running job to a new placement, while the new owners of its key groups preload their state. */
final class PlannedMove {
    /** A path may break during a long preload. */
    private static final long PATH_CHECK_INTERVAL_MS = 10_000;

    private final AttemptDriver driver;
    private final TaskGroup target;
    private final long preloadId;
    private final long startWatermark;
    private final Map<String, List<PreloadedKeyGroup>> keyGroupsByWorker = new TreeMap<>();
    private final Set<String> pendingWorkers = new TreeSet<>();
    private long nextPathCheckMs;
    private boolean pathsChecked;

    PlannedMove(Job job, AttemptDriver driver, TaskGroup target, long preloadId) {
        this.driver = driver;
        this.target = target;
        this.preloadId = preloadId;
        startWatermark = job.findEmittedWatermark();
        TaskGroup current = driver.getGroup();
        for (Deployment.Stage stage : driver.buildCurrentDeployment().listStatefulStages()) {
            List<Integer> oldOwners = current.getStageTasks(stage.stageId()).owners();
            List<Integer> newOwners = target.getStageTasks(stage.stageId()).owners();
            for (int keyGroup = 0; keyGroup < newOwners.size(); keyGroup++) {
                TaskGroup.Member owner = target.members().get(newOwners.get(keyGroup));
                if (!owner.equals(current.members().get(oldOwners.get(keyGroup)))) {
                    keyGroupsByWorker
                            .computeIfAbsent(owner.workerId(), workerId -> new ArrayList<>())
                            .add(new PreloadedKeyGroup(owner.loopIndex(), stage.stageId(), keyGroup));
                }
            }
        }
        pendingWorkers.addAll(keyGroupsByWorker.keySet());
    }

    long getAttempt() {
        return driver.getAttempt();
    }

    AttemptDriver getDriver() {
        return driver;
    }

    TaskGroup getTarget() {
        return target;
    }

    /** The job's emitted watermark when the preloads began. */
    long getStartWatermark() {
        return startWatermark;
    }

    boolean involvesWorker(Session session) {
        return keyGroupsByWorker.containsKey(session.getNodeId());
    }

    /** Whether the new owners have their state, and no path of the added workers is known to be broken. */
    boolean isReady() {
        return pendingWorkers.isEmpty() && pathsChecked;
    }

    /** Checks the paths of the workers that the move adds, if that is due. A broken one excludes a node, which changes the target. */
    void checkPaths(BrokenPaths brokenPaths, long nowMs, Runnable onDecision) {
        if (nowMs >= nextPathCheckMs) {
            nextPathCheckMs = nowMs + PATH_CHECK_INTERVAL_MS;
            Set<String> workerIds = new TreeSet<>(target.countTasksByWorker().keySet());
            Set<String> addedIds = new TreeSet<>(workerIds);
            addedIds.removeAll(driver.getWorkerIds());
            brokenPaths.checkPlacement(addedIds, workerIds, () -> {
                pathsChecked = true;
                onDecision.run();
            });
        }
    }

    /** Sends each of the {@code sessions} its part, if it has one. */
    void sendPreloads(Collection<WorkerSession> sessions) {
        Deployment deployment = driver.buildCurrentDeployment();
        for (WorkerSession session : sessions) {
            List<PreloadedKeyGroup> keyGroups = keyGroupsByWorker.get(session.getNodeId());
            if (keyGroups != null) {
                session.getAssignedAttempts()
                        .put(getAttempt(), new WorkerSession.AssignedAttempt(deployment.jobId(), false));
                session.sendMessage(new CoordinatorMessage.Preload(preloadId, deployment, keyGroups));
            }
        }
    }

    void advancePreloads(Collection<WorkerSession> sessions, Job job) {
        Session.broadcastMessage(
                sessions.stream().filter(this::involvesWorker).toList(),
                new CoordinatorMessage.AdvancePreload(
                        job.id(), job.findCommittedEpoch().watermark()));
    }

    void handlePreloaded(Session session, NodeMessage.Preloaded message) {
        if (message.preloadId() == preloadId) {
            pendingWorkers.remove(session.getNodeId());
        }
    }
}
