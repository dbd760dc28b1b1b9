package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.AttemptDriver;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.runtime.ProcessUsage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the readers and shuffle relays whose hosts lose CPU time to the hypervisor. Such a host keeps up with its own key
 * groups, so it is not slow enough for an exclusion. But a relay has ten times the traffic, and every row waits for its
 * queue. Moving the role costs a restart, so it is rare. See journal/decisions/starved-relays.md.
 */
final class StarvedRelays {
    /** Nodes measure at this interval. */
    private static final long SAMPLE_INTERVAL_MS = 2_000;

    /** A steal ratio of one half reaches {@link #MOVE_RATIO} after 10 s, and no single sample does. */
    private static final double SAMPLE_WEIGHT = 0.2;

    private static final double MOVE_RATIO = 1.0 / 3;

    /** A host with more steal is likely to reach {@link #MOVE_RATIO} as a relay. */
    private static final double MAX_HEALTHY_RATIO = 0.05;

    /** {@code group} is the current placement with other starved workers. */
    record Move(String workerId, TaskGroup group) {}

    private final Membership membership;
    private Map<String, Double> stealRatiosByWorker = Map.of();

    StarvedRelays(LeaderClock clock, Membership membership) {
        this.membership = membership;
        clock.schedulePeriodicTask(SAMPLE_INTERVAL_MS, this::sampleWorkers);
    }

    @Nullable
    Move findMove(AttemptDriver driver) {
        TaskGroup group = driver.getGroup();
        String workerId = driver.getMetrics()
                .streamMovableRelays()
                .mapToObj(member -> group.members().get(member).workerId())
                .filter(id -> getStealRatio(id) >= MOVE_RATIO
                        && !group.starvedWorkerIds().contains(id))
                .findFirst()
                .orElse(null);
        if (workerId == null) {
            return null;
        }
        TaskGroup prepared = driver.findOverlapTarget();
        if (prepared != null
                && prepared.hasSamePlacement(group)
                && prepared.starvedWorkerIds().contains(workerId)) {
            // Another ranking would need another overlap.
            return new Move(workerId, prepared);
        }
        List<String> starvedIds = driver.getWorkerIds().stream()
                .filter(id -> getStealRatio(id) > MAX_HEALTHY_RATIO)
                .toList();
        if (2 * starvedIds.size() > driver.getWorkerIds().size()) {
            // The load is the cause, and it would starve the next relays too.
            return null;
        }
        return new Move(workerId, new TaskGroup(group.parallelism(), group.members(), group.stages(), starvedIds));
    }

    private double getStealRatio(String workerId) {
        return stealRatiosByWorker.getOrDefault(workerId, 0.0);
    }

    private void sampleWorkers() {
        Map<String, Double> ratios = new HashMap<>();
        for (WorkerSession worker : membership.getWorkers()) {
            ProcessUsage usage = worker.getUsage();
            if (usage != null) {
                double mean = getStealRatio(worker.getNodeId());
                ratios.put(worker.getNodeId(), mean + SAMPLE_WEIGHT * (usage.stealRatio() - mean));
            }
        }
        stealRatiosByWorker = ratios;
    }
}
