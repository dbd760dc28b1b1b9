package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.StarvedHosts;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.placement.WorkerSlots;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether tasks leave the {@link StarvedHosts}. Rows wait for the slowest host, so only a move that replaces that one gains anything. */
final class HostEvictions {
    private static final Logger LOG = LoggerFactory.getLogger(HostEvictions.class);

    /**
     * Between the highest wait factor of a host with tasks, and that of a host that would have tasks after the move. Moves with
     * a lower factor did not lower P99; see journal/decisions/paying-restarts.md.
     */
    private static final double MIN_GAIN_FACTOR = 2.5;

    /** A move's cost, as the decrease of that wait factor times the time since the previous move. */
    private static final double MOVE_COST_MS = 30_000;

    /** So a move lowers the wait factor by at least 0.2. */
    private static final long MAX_INTERVAL_MS = 150_000;

    /** Of the workers' memory limits. The state then takes at most two thirds of those that remain. */
    private static final double MAX_STATE_SHARE = 0.5;

    private final LeaderClock clock;
    private final StarvedHosts starvedHosts;
    private final WorkerPool pool;
    private long lastMoveMs = -MAX_INTERVAL_MS;

    HostEvictions(LeaderClock clock, StarvedHosts starvedHosts, WorkerPool pool) {
        this.clock = clock;
        this.starvedHosts = starvedHosts;
        this.pool = pool;
    }

    /**
     * Returns whether it has evicted a host. Its workers are then no longer usable, which causes a planned move.
     *
     * @param delaysRows false if no job has read a record, so that the move costs nothing
     */
    boolean evictHosts(Metadata metadata, boolean delaysRows) {
        long intervalMs = Math.min(MAX_INTERVAL_MS, clock.getTimeMs() - lastMoveMs);
        if (starvedHosts.listStarvedHosts().isEmpty()) {
            return false;
        }
        List<WorkerSlots> workers = pool.listAcceptableWorkers(metadata);
        Set<String> busyIds = metadata.countUsedSlots().keySet();
        Set<String> busyHosts = listHosts(
                workers.stream().filter(worker -> busyIds.contains(worker.id())).toList());
        Set<String> remainingHosts = listHosts(pool.omitStarvedWorkers(metadata, workers, host -> true));
        double waitFactor = findMaxWaitFactor(busyHosts);
        double nextWaitFactor = findMaxWaitFactor(remainingHosts);
        busyHosts.removeAll(remainingHosts);
        if (busyHosts.stream().allMatch(starvedHosts::isEvicted)
                || waitFactor < MIN_GAIN_FACTOR * nextWaitFactor
                || (waitFactor - nextWaitFactor) * (double) intervalMs < MOVE_COST_MS) {
            return false;
        }
        LOG.info(
                "Tasks leave the starved hosts {}: maxWaitPercent={} nextMaxWaitPercent={}",
                busyHosts,
                Math.round(100 * waitFactor),
                Math.round(100 * nextWaitFactor));
        lastMoveMs = delaysRows ? clock.getTimeMs() : lastMoveMs;
        starvedHosts.evictHosts(busyHosts);
        return true;
    }

    boolean hasSpareMemory(Metadata metadata, long stateBytes) {
        return stateBytes <= MAX_STATE_SHARE * pool.sumMemoryLimitBytes(metadata);
    }

    private double findMaxWaitFactor(Set<String> hosts) {
        return hosts.stream().mapToDouble(starvedHosts::getWaitFactor).max().orElse(0);
    }

    private static Set<String> listHosts(Collection<WorkerSlots> workers) {
        return workers.stream().map(WorkerSlots::host).collect(Collectors.toCollection(TreeSet::new));
    }
}
