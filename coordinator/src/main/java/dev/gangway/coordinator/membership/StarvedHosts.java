package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.runtime.ProcessUsage;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the worker hosts that lose far more CPU time to their hypervisor than the others. Every row waits for every
 * member, so such a host delays all of them. Steal also shows while a host has no task. See journal/decisions/paying-restarts.md.
 */
public final class StarvedHosts {
    private static final Logger LOG = LoggerFactory.getLogger(StarvedHosts.class);

    /** Nodes measure at this interval. */
    private static final long SAMPLE_INTERVAL_MS = 2_000;

    /** The mean covers about the last 40 s. */
    private static final int MAX_SAMPLE_COUNT = 20;

    private static final int MIN_SAMPLE_COUNT = 3;

    /** A host is starved from this wait factor on, if that is also {@link #OUTLIER_FACTOR} times the median host's. */
    private static final double MIN_WAIT_FACTOR = 0.2;

    private static final double OUTLIER_FACTOR = 2;

    /** A starved host stays so down to this share of the limit. */
    private static final double RECOVERY_SHARE = 0.5;

    /** An exclusion may cost a job parallelism, so it needs more than an omission does. */
    private static final double MIN_EXCLUDING_WAIT_FACTOR = 0.5;

    private static final double MAX_STEAL_RATIO = 0.9;

    /** {@code recentRatio} is the lower of the last two samples. */
    private record Mean(double stealRatio, int sampleCount, double lastRatio, double recentRatio) {
        static final Mean EMPTY = new Mean(0, 0, 0, 0);

        Mean addSample(double sample) {
            int count = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
            return new Mean(stealRatio + (sample - stealRatio) / count, count, sample, Math.min(lastRatio, sample));
        }
    }

    private final Collection<WorkerSession> workers;
    private final Map<String, Mean> meansByHost = new TreeMap<>();
    private final Set<String> evictedHosts = new HashSet<>();
    private List<String> starvedHosts = List.of();
    private boolean frozen;

    /** {@code workers} is a live view. */
    StarvedHosts(LeaderClock clock, Collection<WorkerSession> workers) {
        this.workers = workers;
        clock.schedulePeriodicTask(SAMPLE_INTERVAL_MS, this::sampleHosts);
    }

    /** The time for which a host with {@code stealRatio} waits for its hypervisor, as a multiple of the time for which it runs. */
    static double computeWaitFactor(double stealRatio) {
        double ratio = Math.min(MAX_STEAL_RATIO, stealRatio);
        return ratio / (1 - ratio);
    }

    /** See {@link #computeWaitFactor}; 0 for an unknown host. It rises within two samples, and falls with the mean. */
    public double getWaitFactor(String host) {
        Mean mean = meansByHost.get(host);
        return mean == null || mean.sampleCount() < MIN_SAMPLE_COUNT
                ? 0
                : computeWaitFactor(Math.max(mean.stealRatio(), mean.recentRatio()));
    }

    /** By descending wait factor. */
    public List<String> listStarvedHosts() {
        return starvedHosts;
    }

    public boolean isStarved(String host) {
        return starvedHosts.contains(host);
    }

    /** Whether {@code host} is severely starved, and no host with tasks has a higher wait factor. */
    boolean isWorseThanHostsInUse(String host) {
        return isStarved(host)
                && getWaitFactor(host) >= MIN_EXCLUDING_WAIT_FACTOR
                && workers.stream()
                        .noneMatch(worker -> worker.isBusy() && getWaitFactor(worker.getHost()) > getWaitFactor(host));
    }

    /** While {@code isFrozen}, the starved hosts and their order stay the same. A change would start a planned move's preload again. */
    public void setFrozen(boolean isFrozen) {
        frozen = isFrozen;
    }

    /** Whether the host's tasks are to move elsewhere. That ends when it has none, or is no longer starved. */
    public boolean isEvicted(String host) {
        return evictedHosts.contains(host);
    }

    public void evictHosts(Collection<String> hosts) {
        evictedHosts.addAll(hosts);
    }

    private void sampleHosts() {
        Map<String, Double> ratiosByHost = new TreeMap<>();
        for (WorkerSession worker : workers) {
            ProcessUsage usage = worker.getUsage();
            if (usage != null && worker.isAlive()) {
                ratiosByHost.merge(worker.getHost(), usage.stealRatio(), Math::max);
            }
        }
        meansByHost.keySet().retainAll(ratiosByHost.keySet());
        ratiosByHost.forEach((host, ratio) ->
                meansByHost.put(host, meansByHost.getOrDefault(host, Mean.EMPTY).addSample(ratio)));
        List<String> previous = starvedHosts;
        starvedHosts = frozen ? previous : findStarvedHosts();
        evictedHosts.retainAll(workers.stream()
                .filter(worker -> worker.isBusy() && starvedHosts.contains(worker.getHost()))
                .map(Session::getHost)
                .collect(Collectors.toSet()));
        if (!Set.copyOf(previous).equals(Set.copyOf(starvedHosts))) {
            LOG.info(
                    "Starved hosts: {}",
                    starvedHosts.stream()
                            .map(host -> host + " waitPercent=" + Math.round(100 * getWaitFactor(host)))
                            .toList());
        }
    }

    private List<String> findStarvedHosts() {
        List<String> hosts = meansByHost.keySet().stream()
                .sorted(Comparator.comparingDouble(this::getWaitFactor).reversed())
                .toList();
        if (hosts.isEmpty()) {
            return hosts;
        }
        double limit = Math.max(MIN_WAIT_FACTOR, OUTLIER_FACTOR * getWaitFactor(hosts.get(hosts.size() / 2)));
        return hosts.stream()
                .filter(host -> getWaitFactor(host) >= limit * (starvedHosts.contains(host) ? RECOVERY_SHARE : 1))
                .toList();
    }
}
