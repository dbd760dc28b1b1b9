package dev.gangway.worker.warmup;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.state.KeyGroupReplica;
import dev.gangway.worker.state.ReplicaStore;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.task.LoopServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Runs a private group that starts with empty state and whose results are discarded, so that the tasks' code is loaded
 * and compiled before a real group waits for it. The run takes the coordinator's role, and all its members share one
 * event loop.
 */
final class WarmUpRun {
    private static final int MAX_EPOCH_COUNT = 600;
    private static final long MAX_RECORD_COUNT = 300_000;
    private static final long EPOCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private final List<Member> members = new ArrayList<>();
    private final long attempt;
    private final LongConsumer completionListener;
    private final EventLoop.Timer timeoutTimer;
    private long epoch;
    private long watermark;
    private long durableWatermark;
    private int pendingReportCount;
    private boolean finished;

    private record Member(GroupMember tasks, ReplicaStore state, long maxMemoryBytes) {
        boolean hasMemoryLeft() {
            return state.getMemoryBytes() + tasks.getMemory().getUsedBytes() < maxMemoryBytes;
        }
    }

    /** Starts the run. {@code memberServices} has one element for each member of {@code deployment}. */
    WarmUpRun(
            List<LoopServices> memberServices, Deployment deployment, long timeoutNs, LongConsumer completionListener) {
        this.completionListener = completionListener;
        loop = memberServices.get(0).loop();
        attempt = deployment.attempt();
        watermark = deployment.base().watermark();
        durableWatermark = watermark;
        for (LoopServices services : memberServices) {
            ReplicaStore state = new ReplicaStore(services.memory());
            List<KeyGroupReplica> replicas = state.acquireReplicas(deployment, members.size(), Set.of());
            replicas.forEach(replica -> replica.markApplied(deployment.base().watermark()));
            GroupMember tasks = new GroupMember(services, deployment, members.size(), replicas, this::handleReport);
            members.add(new Member(tasks, state, services.memoryLimitBytes() / 8));
        }
        timeoutTimer = loop.scheduleTask(timeoutNs, this::finishRun);
        members.forEach(member -> member.tasks().start());
        prepareNextEpoch();
    }

    /** The records that the sources have pushed. */
    private long countRecords() {
        return members.stream()
                .mapToLong(member -> member.tasks().readMetrics(0).recordCount())
                .sum();
    }

    void finishRun() {
        if (!finished) {
            finished = true;
            timeoutTimer.cancel();
            for (Member member : members) {
                member.tasks().close();
                member.state().close();
            }
            completionListener.accept(countRecords());
        }
    }

    private void handleReport(NodeMessage.AttemptReport report) {
        if (report instanceof NodeMessage.EpochPrepared prepared) {
            durableWatermark = Math.min(durableWatermark, prepared.durableWatermark());
            if (--pendingReportCount == 0) {
                loop.scheduleTask(EPOCH_INTERVAL_NS, this::continueRun);
            }
        } else if (report instanceof NodeMessage.AttemptFailed) {
            loop.scheduleTask(EPOCH_INTERVAL_NS, this::finishRun);
        }
    }

    private void continueRun() {
        if (!finished
                && epoch < MAX_EPOCH_COUNT
                && countRecords() < MAX_RECORD_COUNT
                && members.stream().allMatch(Member::hasMemoryLeft)) {
            prepareNextEpoch();
        } else {
            finishRun();
        }
    }

    /** Each request commits the previous one. */
    private void prepareNextEpoch() {
        CoordinatorMessage.PrepareEpoch request =
                new CoordinatorMessage.PrepareEpoch(attempt, epoch + 1, durableWatermark, epoch, watermark, false);
        epoch++;
        watermark = durableWatermark;
        durableWatermark = Watermarks.MAX;
        pendingReportCount = members.size();
        members.forEach(member -> member.tasks().prepareEpoch(request));
    }
}
