package dev.gangway.worker;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.state.KeyGroupReplica;
import dev.gangway.worker.state.ReplicaStore;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.task.LoopServices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one input partition of a job through a private group of one member, which has empty state and writes nothing. A
 * data loop that has never had tasks thus loads and compiles their code before a whole group waits for it.
 */
final class WarmUpRun {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpRun.class);
    private static final int KEY_GROUP_COUNT = 4;
    private static final int MAX_EPOCH_COUNT = 600;
    private static final long MAX_RECORD_COUNT = 300_000;
    private static final long EPOCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(6);

    private final LoopServices services;
    private final ReplicaStore state;
    private final GroupMember member;
    private final long baseEpoch;
    private final List<Runnable> completionListeners = new ArrayList<>();
    private final EventLoop.Timer timeoutTimer;
    private boolean finished;

    /** Starts the run. {@code running} has committed an epoch, and has no member on this loop. */
    WarmUpRun(LoopServices services, Deployment running, Deployment.Member self) {
        this.services = services;
        state = new ReplicaStore(services.memory());
        Deployment deployment = buildPrivateDeployment(running, self);
        baseEpoch = deployment.base().epoch();
        List<KeyGroupReplica> replicas = state.acquireReplicas(deployment, 0, Set.of());
        replicas.forEach(replica -> replica.markApplied(deployment.base().watermark()));
        member = new GroupMember(services, deployment, 0, replicas, this::handleReport);
        timeoutTimer = services.loop().scheduleTask(TIMEOUT_NS, this::finishRun);
        member.start();
        member.closeEpoch(baseEpoch + 1, baseEpoch);
    }

    void addCompletionListener(Runnable listener) {
        completionListeners.add(listener);
    }

    void finishRun() {
        if (!finished) {
            finished = true;
            timeoutTimer.cancel();
            LOG.info("Warmed up on recordCount={}", member.readMetrics(0).onTimeCount());
            member.close();
            state.close();
            completionListeners.forEach(Runnable::run);
        }
    }

    private void handleReport(NodeMessage.AttemptReport report) {
        services.loop().scheduleTask(EPOCH_INTERVAL_NS, () -> {
            if (report instanceof NodeMessage.EpochPrepared prepared && needsMoreEpochs(prepared.epoch())) {
                // After a commit, a lagging key group would read its input back from a changelog that this run lacks.
                long committedEpoch = prepared.emitPositions().isEmpty() ? prepared.epoch() : baseEpoch;
                member.closeEpoch(prepared.epoch() + 1, committedEpoch);
            } else {
                finishRun();
            }
        });
    }

    private boolean needsMoreEpochs(long epoch) {
        MemberMetrics metrics = member.readMetrics(0);
        return epoch - baseEpoch < MAX_EPOCH_COUNT
                && metrics.onTimeCount() < MAX_RECORD_COUNT
                && state.getMemoryBytes() + member.getMemory().getUsedBytes() < services.memoryLimitBytes() / 8;
    }

    private static Deployment buildPrivateDeployment(Deployment running, Deployment.Member self) {
        JobSpec spec = running.spec();
        int[] partitionOwners = new int[running.partitionOwners().length];
        Arrays.fill(partitionOwners, 1, partitionOwners.length, Deployment.NO_MEMBER);
        Deployment.CommittedEpoch base = running.base();
        return new Deployment(
                running.jobId(),
                running.attempt(),
                new JobSpec(
                        spec.name(),
                        1,
                        1,
                        KEY_GROUP_COUNT,
                        spec.source(),
                        spec.deduplicate(),
                        spec.windows(),
                        spec.exceptionsTopic()),
                List.of(self),
                running.inputTopicId(),
                Deployment.NO_TOPIC,
                partitionOwners,
                running.stages().stream()
                        .map(stage -> new Deployment.Stage(
                                stage.stageId(),
                                Deployment.NO_TOPIC,
                                Deployment.NO_TOPIC,
                                stage.historyStart(),
                                new int[KEY_GROUP_COUNT],
                                new int[0]))
                        .toList(),
                running.topologyVersion(),
                new Deployment.CommittedEpoch(
                        base.attempt(), base.epoch(), base.watermark(), base.checkpoints(), List.of()));
    }
}
