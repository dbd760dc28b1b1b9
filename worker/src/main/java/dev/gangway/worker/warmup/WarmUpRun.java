package dev.gangway.worker.warmup;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.lookup.LookupFrames;
import dev.gangway.worker.lookup.LookupResponder;
import dev.gangway.worker.state.KeyGroupStore;
import dev.gangway.worker.state.VersionedKeyGroup;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.task.LoopServices;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Runs a private group that starts with empty state and whose results are discarded, so that the tasks' code is loaded
 * and compiled before a real group waits for it. The run takes the coordinator's role, and all its members share one
 * event loop. It restarts the group regularly, since a real restart is too rare for its code to be compiled.
 */
final class WarmUpRun {
    private static final int MAX_EPOCH_COUNT = 600;
    private static final int EPOCHS_PER_ATTEMPT = 20;
    private static final long MAX_RECORD_COUNT = 300_000;
    private static final long EPOCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private final List<Member> members = new ArrayList<>();
    private final JobSpec job;
    private final SampleLookups lookups;
    private final Map<Integer, SourceCheckpoint> checkpointsByPartition = new TreeMap<>();
    private final List<EmitPosition> emitPositions = new ArrayList<>();
    private final LongConsumer completionListener;
    private final EventLoop.Timer timeoutTimer;
    private long attempt;
    private long earlierRecordCount;
    private long epoch;
    private long watermark;
    private long durableWatermark;
    private int pendingReportCount;
    private boolean finished;

    private record Member(LoopServices services, KeyGroupStore state, GroupMember tasks) {
        boolean hasMemoryLeft() {
            return state.getMemoryBytes() + tasks.getMemory().getUsedBytes() < services.memoryLimitBytes() / 8;
        }
    }

    /** Starts the run. {@code memberServices} has one element for each member of {@code deployment}. The run sends at most {@code lookupCount} lookups. */
    WarmUpRun(
            Environment environment,
            long lookupCount,
            List<LoopServices> memberServices,
            Deployment deployment,
            long timeoutNs,
            LongConsumer completionListener) {
        this.completionListener = completionListener;
        loop = environment.loop();
        lookups = new SampleLookups(environment, lookupCount);
        job = deployment.spec();
        watermark = deployment.base().watermark();
        for (LoopServices services : memberServices) {
            KeyGroupStore state = new KeyGroupStore(services.memory());
            members.add(prepareMember(services, state, deployment, members.size()));
            LookupResponder responder =
                    new LookupResponder(environment, (jobId, id) -> finished ? null : state.findKeyGroup(id), () -> {});
            services.transport().addProtocol(LookupFrames.PROTOCOL_ID, responder::acceptConnection);
            services.scheduler().setQuantumListener(responder::answerWaitingQueries);
        }
        timeoutTimer = loop.scheduleTask(timeoutNs, this::finishRun);
        startAttempt(deployment);
    }

    private Member prepareMember(LoopServices services, KeyGroupStore state, Deployment deployment, int memberIndex) {
        List<VersionedKeyGroup> replicas = state.acquireReplicas(deployment, memberIndex, Set.of());
        GroupMember tasks = new GroupMember(services, deployment, memberIndex, replicas, this::handleReport);
        tasks.startReading();
        return new Member(services, state, tasks);
    }

    private void startAttempt(Deployment deployment) {
        attempt = deployment.attempt();
        durableWatermark = watermark;
        members.forEach(member -> member.tasks().start());
        lookups.updateRoutes(deployment);
        prepareNextEpoch();
    }

    /** Restarts from the epoch that the members have just prepared. */
    private void restartGroup() {
        earlierRecordCount = countRecords();
        members.forEach(member -> member.tasks().close());
        Deployment.CommittedEpoch base = new Deployment.CommittedEpoch(
                attempt, epoch, watermark, List.copyOf(checkpointsByPartition.values()), List.copyOf(emitPositions));
        ByteBuf frame = CoordinatorMessage.CODEC.encodeMessage(
                members.get(0).services().log().getAllocator(),
                new CoordinatorMessage.Prepare(SampleJobs.createDeployment(job, base)));
        Deployment deployment =
                ((CoordinatorMessage.Prepare) CoordinatorMessage.CODEC.decodeMessage(frame)).deployment();
        frame.release();
        if (epoch / EPOCHS_PER_ATTEMPT % 2 == 0) {
            overlapAttempts(deployment);
            return;
        }
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            members.set(index, prepareMember(member.services(), member.state(), deployment, index));
        }
        startAttempt(deployment);
    }

    /** The first overlap would otherwise deoptimize the path of every record. */
    private void overlapAttempts(Deployment deployment) {
        List<GroupMember> nextTasks = new ArrayList<>();
        members.forEach(member ->
                nextTasks.add(new GroupMember(member.services(), deployment, nextTasks.size(), this::handleReport)));
        nextTasks.forEach(GroupMember::prepareOverlap);
        nextTasks.forEach(GroupMember::startOverlap);
        loop.scheduleTask(EPOCH_INTERVAL_NS, () -> {
            if (finished || nextTasks.stream().anyMatch(GroupMember::isClosed)) {
                nextTasks.forEach(GroupMember::close);
                return;
            }
            for (int index = 0; index < members.size(); index++) {
                Member member = members.get(index);
                GroupMember tasks = nextTasks.get(index);
                tasks.finishOverlap(deployment, member.state().acquireReplicas(deployment, index, Set.of()));
                members.set(index, new Member(member.services(), member.state(), tasks));
            }
            startAttempt(deployment);
        });
    }

    /** The records that the sources have pushed. */
    private long countRecords() {
        return earlierRecordCount
                + members.stream()
                        .mapToLong(member -> member.tasks().readMetrics(0).recordCount())
                        .sum();
    }

    long countLookupAnswers() {
        return lookups.getAnswerCount();
    }

    void finishRun() {
        if (!finished) {
            finished = true;
            timeoutTimer.cancel();
            lookups.close();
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
            prepared.checkpoints()
                    .forEach(checkpoint -> checkpointsByPartition.put(checkpoint.partition(), checkpoint));
            emitPositions.addAll(prepared.emitPositions());
            if (--pendingReportCount == 0) {
                loop.scheduleTask(EPOCH_INTERVAL_NS, this::continueRun);
            }
        } else if (report instanceof NodeMessage.AttemptFailed) {
            loop.scheduleTask(EPOCH_INTERVAL_NS, this::finishRun);
        }
    }

    private void continueRun() {
        if (finished
                || epoch >= MAX_EPOCH_COUNT
                || countRecords() >= MAX_RECORD_COUNT
                || !members.stream().allMatch(Member::hasMemoryLeft)) {
            finishRun();
        } else if (epoch % EPOCHS_PER_ATTEMPT == 0 && checkpointsByPartition.size() == SampleJobs.PARTITION_COUNT) {
            restartGroup();
        } else {
            prepareNextEpoch();
        }
    }

    /** Each request commits the previous one. */
    private void prepareNextEpoch() {
        CoordinatorMessage.PrepareEpoch request =
                new CoordinatorMessage.PrepareEpoch(attempt, epoch + 1, durableWatermark, epoch, watermark, false);
        epoch++;
        emitPositions.clear();
        watermark = durableWatermark;
        durableWatermark = Watermarks.MAX;
        pendingReportCount = members.size();
        members.forEach(member -> member.tasks().prepareEpoch(request));
        lookups.sendRequests();
    }
}
