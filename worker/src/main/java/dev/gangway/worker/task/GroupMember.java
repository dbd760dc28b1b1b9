package dev.gangway.worker.task;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.Address;
import dev.gangway.shuffle.Shuffle;
import dev.gangway.shuffle.ShuffleConfig;
import dev.gangway.worker.log.EpochAppender;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.KeyGroupReplica;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one attempt on one data loop. Transitions: PREPARED to RUNNING, and either to CLOSED.
 *
 * <p>An epoch passes through the member in four steps, and several epochs overlap:
 *
 * <ol>
 *   <li>The source sends its barrier into round 0.
 *   <li>Round 0 completes, which fixes the job's watermark. Deduplication releases the records below it, and sends the
 *       barrier into round 1.
 *   <li>Round 1 completes. The windows append their input and write their rows.
 *   <li>The log has synced all of it, and the member reports the epoch to the coordinator.
 * </ol>
 *
 * A job without deduplication, or without windows, has no round 1.
 */
public final class GroupMember implements TaskContext, Shuffle.Receiver, MemberScheduler.Schedulable {

    /** The unread records of a partition above which the member has a backlog. */
    private static final long MAX_STEADY_LAG = 10_000;

    private enum State {
        PREPARED,
        RUNNING,
        CLOSED
    }

    private final LoopServices services;
    private final MemoryAccount memory;
    private final Deployment deployment;
    private final int memberIndex;
    private final Consumer<NodeMessage.AttemptReport> reports;
    private final boolean hasSecondRound;
    private final Shuffle shuffle;
    private final EpochAppender appender;
    private final ChangelogFetcher changelog;
    private final EpochStopwatch stopwatch;
    private final EpochTracker epochs;
    private final SourceTask source;
    private final DeduplicateTask deduplicate;
    private final WindowTask windows;
    private final MemberMeter meter;
    private final MemberScheduler.Registration registration;
    private State state = State.PREPARED;
    private long lastProgressNs;
    private long committedWatermark;

    /** {@code reports} receives the messages for the coordinator. */
    public GroupMember(
            LoopServices services,
            Deployment deployment,
            int memberIndex,
            List<KeyGroupReplica> replicas,
            Consumer<NodeMessage.AttemptReport> reports) {
        this.services = services;
        memory = services.memory().createChild();
        this.deployment = deployment;
        this.memberIndex = memberIndex;
        this.reports = reports;
        hasSecondRound = deployment.spec().deduplicate() != null
                && !deployment.spec().windows().isEmpty();
        List<Address> addresses =
                deployment.members().stream().map(Deployment.Member::address).toList();
        MemberBudget budget = new MemberBudget(services.memoryLimitBytes(), addresses.size());
        ShuffleConfig shuffleConfig = new ShuffleConfig(
                deployment.attempt(),
                memberIndex,
                addresses,
                services.experiments().chooseCells(addresses),
                hasSecondRound ? 2 : 1,
                deployment.base().epoch(),
                budget.computeShuffleBytes());
        shuffle = new Shuffle(services.transport(), shuffleConfig, this);
        appender = new EpochAppender(
                services.log(),
                deployment.attempt(),
                memberIndex,
                budget.computeAppendBytes(),
                this::schedulePoll,
                this::failPermanently);
        changelog = new ChangelogFetcher(services.loop(), services.log(), deployment);
        committedWatermark = deployment.base().watermark();
        stopwatch = new EpochStopwatch(services.loop());
        epochs = new EpochTracker(deployment, memberIndex, stopwatch);
        source = new SourceTask(this, stopwatch, budget);
        deduplicate = new DeduplicateTask(this, changelog, replicas);
        windows = new WindowTask(this, changelog, replicas);
        meter = new MemberMeter(memberIndex, source, deduplicate, windows);
        registration = services.scheduler().registerMember(this);
    }

    public void start() {
        if (state == State.PREPARED) {
            state = State.RUNNING;
            deduplicate.start();
            source.start();
            schedulePoll();
        }
    }

    public void closeEpoch(long epoch, long committedEpoch) {
        if (state != State.RUNNING) {
            return;
        }
        if (source.getClosedEpoch() == epochs.getReportedEpoch()) {
            lastProgressNs = services.loop().getNanoTime();
        }
        source.closeEpoch(epoch);
        NodeMessage.EpochPrepared committed = epochs.commitEpoch(committedEpoch);
        if (committed != null) {
            committedWatermark = committed.watermark();
            deduplicate.markCommitted(committed.watermark());
            windows.markCommitted(new Barrier(committed.epoch(), committed.watermark()), committed.emitPositions());
        }
    }

    /** Stops all tasks. The replicas keep their uncommitted changes until the next attempt undoes them. */
    public void close() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            registration.cancel();
            shuffle.close();
            appender.close();
            changelog.close();
            source.close();
            memory.close();
        }
    }

    public boolean isRunning() {
        return state == State.RUNNING;
    }

    /** Whether the member restores ids or drains a backlog, and so has no time for standby copies. */
    @Override
    public boolean isCatchingUp() {
        return deduplicate.isRestoring()
                || source.getPartitions().stream().anyMatch(partition -> partition.getLag() > MAX_STEADY_LAG);
    }

    public long getCommittedWatermark() {
        return committedWatermark;
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }

    public MemberMetrics readMetrics(long stateBytes) {
        return meter.readMetrics(stateBytes);
    }

    public NodeMessage.MemberProgress readProgress(@Nullable MemberMetrics metrics) {
        long epoch = epochs.getReportedEpoch() + 1;
        boolean epochClosed = source.getClosedEpoch() >= epoch;
        long stalledMs =
                epochClosed ? TimeUnit.NANOSECONDS.toMillis(services.loop().getNanoTime() - lastProgressNs) : 0;
        return new NodeMessage.MemberProgress(
                deployment.attempt(),
                memberIndex,
                epoch,
                stalledMs,
                epochClosed ? listAwaitedNodes(epoch) : List.of(),
                shuffle.countCompleteHops(epoch),
                deduplicate.isRestoring(),
                metrics);
    }

    @Override
    public void onRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        try {
            holdRecord(stageId, keyGroup, record, offset, length);
        } catch (StateLimitException error) {
            failPermanently(error.getReason());
        }
    }

    private void holdRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        switch (stageId) {
            case JobSpec.DEDUPLICATE_STAGE_ID -> deduplicate.acceptEvent(keyGroup, record, offset, length);
            case RecordRouter.EXCEPTIONS_STAGE_ID -> deduplicate.acceptException(keyGroup, record, offset, length);
            default -> windows.acceptRecord(stageId, keyGroup, record, offset, length);
        }
    }

    @Override
    public void onBarrier(int round, long epoch, long watermark) {
        Barrier barrier = new Barrier(epoch, watermark);
        stopwatch.finishStep(epoch, round == SourceTask.ROUND ? EpochStep.FIRST_SHUFFLE : EpochStep.SECOND_SHUFFLE);
        if (round == SourceTask.ROUND) {
            epochs.closeEpoch(source.takeCheckpoints(barrier));
            deduplicate.addBarrier(barrier);
        } else {
            windows.addBarrier(barrier);
        }
        schedulePoll();
    }

    @Override
    public void onCredit() {
        schedulePoll();
    }

    @Override
    public void onPeerFailure(int peerIndex) {
        String peer = deployment.members().get(peerIndex).workerId();
        failAttempt(new NodeMessage.AttemptFailed(
                deployment.attempt(), "the connection to " + peer + " closed", peer, false));
    }

    @Override
    public void reportRestored() {
        reports.accept(new NodeMessage.Restored(deployment.attempt()));
    }

    @Override
    public void failPermanently(String reason) {
        failAttempt(new NodeMessage.AttemptFailed(deployment.attempt(), reason, null, true));
    }

    @Override
    public Deployment getDeployment() {
        return deployment;
    }

    @Override
    public int getMemberIndex() {
        return memberIndex;
    }

    @Override
    public LoopServices getServices() {
        return services;
    }

    @Override
    public Shuffle getShuffle() {
        return shuffle;
    }

    @Override
    public EpochAppender getAppender() {
        return appender;
    }

    @Override
    public void schedulePoll() {
        lastProgressNs = services.loop().getNanoTime();
        registration.requestQuantum();
    }

    @Override
    public void scheduleDecoding() {
        registration.requestQuantum();
    }

    @Override
    public boolean runQuantum(long quantumNs) {
        if (state != State.RUNNING) {
            return false;
        }
        epochs.reportEpochs(appender, reports);
        source.resumeBacklog();
        long startNs = services.loop().getNanoTime();
        long nowNs = startNs;
        try {
            while (nowNs - startNs < quantumNs && state == State.RUNNING) {
                // A barrier, and so the whole group, may be waiting for the input.
                boolean decoded = source.decodeSlice();
                if (!decoded && !runOperatorSlice()) {
                    break;
                }
                nowNs = services.loop().getNanoTime();
                lastProgressNs = decoded ? lastProgressNs : nowNs;
            }
        } catch (StateLimitException error) {
            failPermanently(error.getReason());
        }
        meter.addBusyTime(nowNs - startNs);
        return nowNs - startNs >= quantumNs;
    }

    /** The oldest epoch comes first, and lagging key groups get the time that remains. Returns false when idle. */
    private boolean runOperatorSlice() {
        if (windows.isReady()) {
            Barrier barrier = windows.runSlice();
            if (barrier != null) {
                appender.flushEpoch(barrier.epoch());
                epochs.finishEpoch(barrier, windows.takeEmitPositions(barrier.watermark()));
                epochs.reportEpochs(appender, reports);
            }
            return true;
        }
        if (deduplicate.isReady(hasSecondRound)) {
            Barrier barrier = deduplicate.runSlice();
            if (barrier != null) {
                finishDeduplication(barrier);
            }
            return true;
        }
        // The whole group waits for the ids, so their restore has the loop to itself.
        return !deduplicate.isRestoring() && windows.runBackgroundSlice();
    }

    private void finishDeduplication(Barrier barrier) {
        stopwatch.finishStep(barrier.epoch(), EpochStep.DEDUPLICATE);
        if (hasSecondRound) {
            shuffle.sendBarrier(DeduplicateTask.ROUND, barrier.epoch(), barrier.watermark());
        } else {
            windows.addBarrier(barrier);
        }
    }

    private List<String> listAwaitedNodes(long epoch) {
        if (epochs.isWaitingForLog() || !appender.isWritable()) {
            return services.log().listAwaitedNodes(appender);
        }
        if (source.getSentEpoch() < epoch) {
            return services.log().listAwaitedNodes(source);
        }
        if (deduplicate.isRestoring()) {
            return services.log().listAwaitedNodes(changelog);
        }
        return Arrays.stream(shuffle.listAwaitedMembers(epoch))
                .mapToObj(member -> deployment.members().get(member).workerId())
                .distinct()
                .toList();
    }

    private void failAttempt(NodeMessage.AttemptFailed failure) {
        if (state != State.CLOSED) {
            close();
            reports.accept(failure);
        }
    }
}
