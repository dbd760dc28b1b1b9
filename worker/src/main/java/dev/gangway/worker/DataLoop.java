package dev.gangway.worker;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Environment;
import dev.gangway.shuffle.ShuffleTransport;
import dev.gangway.worker.log.LogClient;
import dev.gangway.worker.lookup.LookupFrames;
import dev.gangway.worker.lookup.LookupResponder;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.SpillBudget;
import dev.gangway.worker.state.VersionedKeyGroup;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.task.LoopServices;
import dev.gangway.worker.task.MemberScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One share-nothing data loop of a worker, with the jobs on it. Every method runs on that loop. */
final class DataLoop {
    /**
     * Above this share of the memory limit, the state of a suspended job is freed if the loop has another job. It is below the
     * shares at which that job would go without standby copies or caches.
     */
    private static final double MAX_SUSPENDED_SHARE = 0.5;

    private final WorkerConfig config;
    private final int loopIndex;
    private final LoopServices services;
    private final Consumer<NodeMessage.AttemptReport> reports;
    private final Map<Long, JobHost> hostsByJobId = new TreeMap<>();
    private final SpillBudget spillBudget;
    private final MemoryGrowth memoryGrowth;
    private final LookupResponder lookups;
    private final PathMonitor paths;
    private boolean memoryCheckScheduled;

    /** {@code reports} receives the messages for the coordinator. */
    DataLoop(WorkerConfig config, int loopIndex, Environment environment, Consumer<NodeMessage.AttemptReport> reports) {
        this.config = config;
        this.loopIndex = loopIndex;
        this.reports = reports;
        services = new LoopServices(
                environment.loop(),
                new MemberScheduler(environment.loop()),
                new ShuffleTransport(environment, config.loopAddresses().get(loopIndex)),
                new LogClient(environment),
                config.policy(),
                MemoryAccount.createRoot(
                        config.memoryLimitBytes() / config.loopAddresses().size()));
        paths = new PathMonitor(environment, reports);
        spillBudget = new SpillBudget(config.policy().getSpillPolicy(), services.memory());
        memoryGrowth = new MemoryGrowth(services.memoryLimitBytes());
        lookups = new LookupResponder(environment, this::findKeyGroup, services.scheduler()::shortenQuanta);
    }

    /** May be called from any thread. */
    void executeTask(Consumer<DataLoop> task) {
        services.loop().executeTask(() -> task.accept(this));
    }

    void start() {
        services.transport().addProtocol(LookupFrames.PROTOCOL_ID, lookups::acceptConnection);
        services.transport().start();
        services.scheduler().setQuantumListener(lookups::answerWaitingQueries);
        services.memory().setThresholdListener(computeStandbyLimitBytes(), this::scheduleMemoryCheck);
    }

    void updateTopology(CoordinatorMessage.Topology message) {
        services.log().updateTopology(message.topology(), message.incarnationsByLogNodeId());
        paths.updateTopology(message.topology());
    }

    void resetTopologyVersion() {
        services.log().resetTopologyVersion();
    }

    void prepareAttempt(Deployment deployment, long overlapId) {
        getOrCreateHost(deployment.jobId()).prepareAttempt(deployment, findMemberIndex(deployment), overlapId);
    }

    void prepareOverlap(Deployment deployment) {
        getOrCreateHost(deployment.jobId()).prepareOverlap(deployment, findMemberIndex(deployment));
    }

    void startOverlap(CoordinatorMessage.StartOverlap message) {
        JobHost host = hostsByJobId.get(message.jobId());
        if (host != null) {
            host.startOverlap(message.overlapId());
        }
    }

    /** -1 if this loop has no task. */
    private int findMemberIndex(Deployment deployment) {
        List<Deployment.Member> members = deployment.members();
        return IntStream.range(0, members.size())
                .filter(index -> members.get(index).workerId().equals(config.nodeId())
                        && members.get(index).loopIndex() == loopIndex)
                .findFirst()
                .orElse(-1);
    }

    void runOnMember(long jobId, Consumer<GroupMember> action) {
        JobHost host = hostsByJobId.get(jobId);
        if (host != null) {
            host.runOnMember(action);
        }
    }

    void abortAttempt(long jobId, boolean keepState, boolean suspended) {
        JobHost host = hostsByJobId.get(jobId);
        if (host != null) {
            host.close();
            if (!keepState) {
                hostsByJobId.remove(jobId);
                host.dropState();
            } else if (suspended) {
                host.markSuspended();
            }
        }
    }

    void startPreload(CoordinatorMessage.Preload preload, Runnable caughtUpListener) {
        List<KeyGroupId> ids = preload.keyGroups().stream()
                .filter(keyGroup -> keyGroup.loopIndex() == loopIndex)
                .map(keyGroup -> new KeyGroupId(keyGroup.stageId(), keyGroup.keyGroup()))
                .toList();
        boolean hasMembers = hostsByJobId.values().stream().anyMatch(host -> host.getMember() != null);
        getOrCreateHost(preload.deployment().jobId())
                .startPreload(preload.deployment(), ids, hasMembers, caughtUpListener);
    }

    void prepareTakeover(CoordinatorMessage.PrepareTakeover message) {
        hostsByJobId.values().forEach(host -> host.prepareTakeover(message.attempt(), message.workerIds()));
    }

    void advancePreload(CoordinatorMessage.AdvancePreload message) {
        JobHost host = hostsByJobId.get(message.jobId());
        if (host != null) {
            host.advancePreload(message.watermark());
        }
    }

    /** Does the periodic checks, and returns the progress of each running member. */
    List<NodeMessage.MemberProgress> checkMembers(boolean withMetrics) {
        services.log().replaceSilentConnections();
        evictSuspendedState();
        if (withMetrics || hostsByJobId.size() > 1) {
            memoryGrowth.recordUsage(readOwnedBytes());
        }
        List<NodeMessage.MemberProgress> progress = new ArrayList<>();
        for (JobHost host : hostsByJobId.values()) {
            host.runOnMember(member -> {
                if (member.isRunning()) {
                    NodeMessage.MemberProgress memberProgress =
                            member.readProgress(withMetrics ? member.readMetrics(host.getMemoryBytes()) : null);
                    progress.add(memberProgress);
                    if (!member.isJobIdleSince(services.loop().getNanoTime())) {
                        paths.checkProgress(member.getDeployment(), memberProgress);
                    }
                }
            });
        }
        paths.retainAttempts(progress);
        return progress;
    }

    private @Nullable VersionedKeyGroup findKeyGroup(long jobId, KeyGroupId id) {
        JobHost host = hostsByJobId.get(jobId);
        return host == null ? null : host.findKeyGroup(id);
    }

    private JobHost getOrCreateHost(long jobId) {
        return hostsByJobId.computeIfAbsent(
                jobId, key -> new JobHost(services, spillBudget, config.standbyCopies(), reports));
    }

    /** An operator is in the middle of an update, so the check follows as a task. */
    private void scheduleMemoryCheck() {
        if (!memoryCheckScheduled) {
            memoryCheckScheduled = true;
            services.loop().executeTask(this::enforceMemoryLimit);
        }
    }

    /** Drops copies first. If owned state alone is too large, a bootstrap or else the job that grew fails and keeps its changelog. */
    private void enforceMemoryLimit() {
        memoryCheckScheduled = false;
        evictSuspendedState();
        hostsByJobId.values().forEach(host -> host.dropStandbyCopies(this::exceedsStandbyShare));
        if (services.memory().getUsedBytes() <= services.memoryLimitBytes()) {
            return;
        }
        hostsByJobId.values().forEach(JobHost::dropCopies);
        long usedBytes = services.memory().getUsedBytes();
        if (usedBytes > services.memoryLimitBytes() && !hostsByJobId.isEmpty()) {
            failGrowingJob(usedBytes);
        }
    }

    private void evictSuspendedState() {
        for (JobHost host : hostsByJobId.values()) {
            if (host.isSuspended()
                    && services.memory().getUsedBytes() > MAX_SUSPENDED_SHARE * (double) services.memoryLimitBytes()
                    && !hostsByJobId.values().stream().allMatch(JobHost::isSuspended)) {
                host.dropCopies();
            }
        }
    }

    private void failGrowingJob(long usedBytes) {
        Map<Long, Long> bytesByJobId = readOwnedBytes();
        if (hostsByJobId.values().stream().anyMatch(JobHost::runsBootstrap)) {
            bytesByJobId
                    .keySet()
                    .removeIf(jobId ->
                            !Objects.requireNonNull(hostsByJobId.get(jobId)).runsBootstrap());
        }
        long jobId = memoryGrowth.findGrowingJob(bytesByJobId);
        long ownBytes = bytesByJobId.getOrDefault(jobId, 0L);
        String share = hostsByJobId.size() == 1
                ? ""
                : ", which it shares with other jobs; this job has " + (ownBytes >> 20) + " MiB";
        runOnMember(
                jobId,
                member -> member.failForMemoryLimit("state of " + (usedBytes >> 20)
                        + " MiB exceeds the memory limit of "
                        + (services.memoryLimitBytes() >> 20) + " MiB on " + config.nodeId() + " loop " + loopIndex
                        + share
                        + "; give the workers more memory or the job more parallelism, then resume the job"));
        abortAttempt(jobId, false, false);
    }

    private Map<Long, Long> readOwnedBytes() {
        Map<Long, Long> bytesByJobId = new TreeMap<>();
        hostsByJobId.forEach((jobId, host) -> bytesByJobId.put(jobId, host.getOwnedBytes()));
        return bytesByJobId;
    }

    private boolean exceedsStandbyShare() {
        return services.memory().getUsedBytes() > computeStandbyLimitBytes();
    }

    private long computeStandbyLimitBytes() {
        return (long) (Standbys.MAX_MEMORY_SHARE * (double) services.memoryLimitBytes());
    }
}
