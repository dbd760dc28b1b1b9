package dev.gangway.worker.task;

import dev.gangway.operators.StartCheck;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.WriterSchema;
import dev.gangway.runtime.Address;
import dev.gangway.shuffle.Cells;
import dev.gangway.shuffle.Shuffle;
import dev.gangway.shuffle.ShuffleConfig;
import dev.gangway.worker.log.OutputAppender;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.VersionedKeyGroup;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one attempt on one data loop. Transitions: PREPARED to RUNNING, and either to CLOSED.
 *
 * <p>A barrier passes through the member in three steps, and many barriers overlap:
 *
 * <ol>
 *   <li>The source sends it into round 0 when its watermark has reached the next multiple of the barrier interval.
 *   <li>Each round of the {@link JobPlan} delivers the minimum over all members. Its stages process the records below
 *       it, and send it into the next round.
 *   <li>Each shard shows its rows as soon as it has synced them.
 * </ol>
 *
 *  The coordinator takes no part: it commits epochs
 * behind these steps, through the {@link EpochReporter}.
 *
 * <p>Before a planned restart, a PREPARED member is in an <b>overlap</b>: its source and shuffle run beside the job's previous attempt, which
 * still has the state. See journal/decisions/overlap.md.
 */
public final class GroupMember implements TaskContext, Shuffle.Receiver, MemberScheduler.Schedulable {

    private enum State {
        PREPARED,
        RUNNING,
        CLOSED
    }

    /** Beyond this, decoding and a due pass get equal time. See journal/decisions/restart-critical-path.md. */
    private static final long MAX_DECODING_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A shorter slice counts as this long, so that the lead is also bounded on a clock that does not advance in a slice. */
    private static final long MIN_SLICE_NS = TimeUnit.MICROSECONDS.toNanos(200);

    private final LoopServices services;
    private final MemoryAccount memory;
    private final int memberIndex;
    private final Consumer<NodeMessage.AttemptReport> reports;
    private final JobPlan plan;
    private final Shuffle shuffle;
    private final BarrierStopwatch stopwatch;
    private final SourceTask source;
    private final MemberScheduler.Registration registration;
    private final long epochIntervalNs;
    private final Runnable quantumTask = this::runSlices;
    private final MemberBudget budget;
    private final boolean isMovableRelay;
    private Deployment deployment;

    /** Null once the following fields are set. */
    private @Nullable EarlyInput earlyInput;

    private OutputAppender appender;
    private ChangelogFetcher changelog;
    private PlanTasks stages;
    private EpochReporter epochs;
    private MemberMeter meter;

    private State state = State.PREPARED;
    private boolean forbidsLookups;
    private boolean hasCaughtUp;
    private long epochRequestNs;
    private long lastProgressNs;

    /** The durable watermark of the last progress report, and the time of the first report that had it. */
    private long reportedWatermark;

    private long advanceTimeNs;
    private long quantumNs;
    private boolean hasWork;

    /** How much more time decoding has had than the operators, while a pass was due. */
    private long decodingLeadNs;

    /** {@code reports} receives the messages for the coordinator. */
    public GroupMember(
            LoopServices services,
            Deployment deployment,
            int memberIndex,
            List<VersionedKeyGroup> replicas,
            Consumer<NodeMessage.AttemptReport> reports) {
        this(services, deployment, memberIndex, reports);
        createStages(replicas, List.of());
    }

    /** A member without stages, for {@link #prepareOverlap}. */
    @SuppressWarnings("NullAway.Init") // See createStages.
    public GroupMember(
            LoopServices services,
            Deployment deployment,
            int memberIndex,
            Consumer<NodeMessage.AttemptReport> reports) {
        this.services = services;
        memory = services.memory().createChild();
        earlyInput = new EarlyInput(memory);
        this.deployment = deployment;
        this.memberIndex = memberIndex;
        this.reports = reports;
        reportedWatermark = deployment.base().watermark();
        epochIntervalNs = TimeUnit.MILLISECONDS.toNanos(deployment.computeEpochIntervalMs());
        plan = JobPlan.compileJob(deployment.spec(), deployment.listRunningWindows());
        List<Address> addresses =
                deployment.members().stream().map(Deployment.Member::address).toList();
        Cells cells = services.policy()
                .chooseCells(addresses)
                .shiftRelays(deployment.jobId())
                .demoteMembers(member -> deployment.members().get(member).starved());
        SourceAssignment input = SourceAssignment.assignPartitions(deployment.partitionOwners(), cells, memberIndex);
        budget = new MemberBudget(services.memoryLimitBytes(), addresses.size(), Math.max(1, input.ownerCount()));
        ShuffleConfig shuffleConfig = new ShuffleConfig(
                deployment.attempt(),
                memberIndex,
                addresses,
                cells,
                plan.getRounds().size(),
                deployment.base().watermark(),
                budget.computeShuffleBytes());
        shuffle = new Shuffle(services.transport(), shuffleConfig, this);
        isMovableRelay = cells.isMovableRelay(memberIndex, plan.getRounds().size());
        try {
            stopwatch = new BarrierStopwatch(services.loop(), deployment.attempt(), memberIndex);
            source = new SourceTask(this, stopwatch, input, budget);
        } catch (RuntimeException | StackOverflowError error) {
            shuffle.close();
            memory.close();
            throw error;
        }
        registration = services.scheduler().registerMember(this);
    }

    /** The member reports no checkpoint before one of {@code minCheckpoints}. */
    private void createStages(List<VersionedKeyGroup> replicas, List<SourceCheckpoint> minCheckpoints) {
        try {
            appender = new OutputAppender(
                    services.loop(),
                    services.log(),
                    deployment.fence(),
                    deployment.barrierIntervalMs(),
                    deployment.computeEpochIntervalMs(),
                    budget.computeAppendBytes(),
                    services.policy().getMaxRangeBytes(),
                    services.memory(),
                    this::handleAppended,
                    this::failPermanently);
            changelog = new ChangelogFetcher(services.loop(), services.log(), deployment);
            stages = new PlanTasks(this, changelog, stopwatch, replicas, budget);
            epochs = new EpochReporter(this, source, stages, stopwatch, minCheckpoints);
            meter = new MemberMeter(services.loop(), memberIndex, source, stages, isMovableRelay);
        } catch (RuntimeException | StackOverflowError error) {
            close();
            throw error;
        }
        earlyInput = null;
    }

    /** Reads input while the other members prepare. */
    public void prepareOverlap() {
        source.openPartitions();
        reports.accept(new NodeMessage.OverlapProgress(deployment.attempt(), memberIndex, false));
    }

    /** Shuffles the records from the base watermark on, which then wait for {@link #finishOverlap}. */
    public void startOverlap() {
        if (state == State.PREPARED) {
            source.start();
            schedulePoll();
        }
    }

    /**
     * Starts the member as part of {@code attemptDeployment}, whose base watermark, placement and job are those of the overlap.
     * Every member has a shuffle already, so it waits for no other.
     */
    public void finishOverlap(Deployment attemptDeployment, List<VersionedKeyGroup> replicas) {
        EarlyInput input = Objects.requireNonNull(earlyInput);
        deployment = attemptDeployment;
        stopwatch.setAttempt(deployment.attempt());
        createStages(replicas, deployment.base().checkpoints());
        if (stages.lacksIds()) {
            source.deferBacklog();
        }
        stages.startRestore();
        start();
        input.replayTo(this);
    }

    public boolean isClosed() {
        return state == State.CLOSED;
    }

    /** Reads state and input while the other workers prepare. No record or row leaves before {@link #start}. */
    public void startReading() {
        if (stages.lacksIds()) {
            source.deferBacklog();
        }
        source.openPartitions();
        stages.startRestore();
        schedulePoll();
    }

    public void start() {
        if (state == State.PREPARED) {
            state = State.RUNNING;
            epochRequestNs = services.loop().getNanoTime();
            advanceTimeNs = services.loop().getNanoTime();
            stages.start();
            source.start();
            if (deployment.base().epoch() > 0) {
                appender.queryPositions();
            }
            appender.flushRanges(stages.getWatermark());
            schedulePoll();
        }
    }

    public void prepareEpoch(CoordinatorMessage.PrepareEpoch request) {
        if (state == State.RUNNING && request.committedWatermark() < epochs.getCommittedWatermark()) {
            // The log may be as old as these coordinators, and then assigns again the offsets that this attempt has
            // read.
            failAttempt(new NodeMessage.AttemptFailed(
                    deployment.attempt(),
                    "the coordinators have gone back from committedWatermark=" + epochs.getCommittedWatermark() + " to "
                            + request.committedWatermark(),
                    null,
                    false));
        } else if (state == State.RUNNING) {
            epochRequestNs = services.loop().getNanoTime();
            StartCheck startCheck = source.getOperator().getStartCheck();
            if (startCheck.needsEarlierStart()) {
                reports.accept(new NodeMessage.NeedEarlierStart(deployment.attempt(), startCheck.getRequiredStartMs()));
            }
            reports.accept(epochs.prepareEpoch(request));
            source.advanceInputWatermark(request.inputWatermark());
        }
    }

    public void addWriterSchemas(List<WriterSchema> entries) {
        if (state == State.RUNNING) {
            source.addWriterSchemas(entries);
        }
    }

    @Override
    public void requestSchemas(int[] schemaIds, long appendTimeMs, long lastAppendTimeMs) {
        reports.accept(new NodeMessage.NeedSchemas(deployment.attempt(), schemaIds, appendTimeMs, lastAppendTimeMs));
    }

    /** Stops all tasks. The replicas keep their uncommitted changes until the next attempt undoes them. */
    public void close() {
        if (state != State.CLOSED) {
            forbidsLookups = !permitsLookups();
            state = State.CLOSED;
            registration.cancel();
            shuffle.close();
            if (earlyInput == null) {
                appender.close();
                changelog.close();
            }
            source.close();
            memory.close();
        }
    }

    /** False if a limit may have interrupted an update of its state, or if it has run for so long without the coordinator that its settings may be outdated. */
    public boolean permitsLookups() {
        return !forbidsLookups
                && (state != State.RUNNING
                        || services.loop().getNanoTime() - epochRequestNs
                                < TimeUnit.MILLISECONDS.toNanos(LookupRoute.MAX_LEAD_MS));
    }

    /** It becomes false before the rows of a job that is on time reach {@link LookupRoute#MAX_LEAD_MS} beyond the last commit. */
    @Override
    public boolean expectsCommits() {
        return services.loop().getNanoTime() - epochRequestNs
                < TimeUnit.MILLISECONDS.toNanos(LookupRoute.MAX_LEAD_MS / 2);
    }

    public boolean isRunning() {
        return state == State.RUNNING;
    }

    /** Whether the member restores ids or drains a backlog, and so has no time for standby copies. */
    @Override
    public boolean isCatchingUp() {
        return earlyInput != null || stages.isRestoring() || epochs.hasJobBacklog() || source.hasBacklog();
    }

    /** If so, the job's changelogs have been committed and unchanged since {@code timeNs}. */
    public boolean isJobIdleSince(long timeNs) {
        return source.isJobIdleSince(timeNs);
    }

    public long getCommittedWatermark() {
        return epochs.getCommittedWatermark();
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }

    public MemberMetrics readMetrics(long stateBytes) {
        return meter.readMetrics(stateBytes);
    }

    public NodeMessage.MemberProgress readProgress(@Nullable MemberMetrics metrics) {
        long watermark = epochs.findDurableWatermark();
        long nowNs = services.loop().getNanoTime();
        List<NodeMessage.ShardPosition> unchangedPositions =
                source.getSeenPositions().takeUnchanged();
        unchangedPositions.addAll(appender.getSeenPositions().takeUnchanged());
        if (!stages.isRestoring() && source.awaitsInput(watermark) && !isWritingFinalRows(watermark)) {
            lastProgressNs = nowNs;
        }
        if (watermark > reportedWatermark) {
            reportedWatermark = watermark;
            advanceTimeNs = nowNs;
        }
        // The durable watermark normally advances in each epoch, and the waits of a member that advances are of no
        // interest.
        boolean stalled = nowNs - advanceTimeNs >= epochIntervalNs;
        return new NodeMessage.MemberProgress(
                deployment.attempt(),
                memberIndex,
                watermark,
                TimeUnit.NANOSECONDS.toMillis(nowNs - lastProgressNs),
                stalled ? listAwaitedNodes(watermark) : List.of(),
                stalled ? shuffle.countCompleteHops(watermark) : 0,
                stages.isRestoring(),
                TimeUnit.NANOSECONDS.toMillis(stages.takeLongestPassNs()),
                metrics,
                unchangedPositions);
    }

    @Override
    public void onRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        try {
            if (earlyInput == null) {
                stages.acceptRecord(stageId, keyGroup, record, offset, length);
            } else {
                earlyInput.addRecord(stageId, keyGroup, record, offset, length);
            }
        } catch (StateLimitException error) {
            failPermanently(error.getReason());
        } catch (RuntimeException error) {
            rethrowInTask(error);
        }
    }

    @Override
    public void onBarrier(int round, CanonicalPosition barrier) {
        try {
            acceptBarrier(round, barrier);
        } catch (RuntimeException error) {
            rethrowInTask(error);
        }
    }

    /** Only a failure allocates a task. */
    private void rethrowInTask(RuntimeException error) {
        services.loop().runInline(() -> {
            throw error;
        });
    }

    private void acceptBarrier(int round, CanonicalPosition barrier) {
        if (earlyInput != null) {
            acceptEarlyBarrier(earlyInput, barrier);
        } else if (round == plan.getRounds().size()) {
            source.advanceJobPosition(barrier);
            epochs.countAcknowledgement();
        } else {
            if (round == SourceTask.ROUND) {
                source.advanceJobPosition(CanonicalPosition.atTime(barrier.getWatermark()));
            }
            stopwatch.finishStep(
                    round == SourceTask.ROUND ? EpochStep.FIRST_SHUFFLE : EpochStep.SECOND_SHUFFLE,
                    barrier.getWatermark());
            stages.addBarrier(round, barrier);
        }
        schedulePoll();
    }

    /**
     * It is of the first round, since every other waits for this member's stages. A deferred range may begin before the checkpoint
     * of the base, which is all that the job will pin.
     */
    private void acceptEarlyBarrier(EarlyInput input, CanonicalPosition barrier) {
        input.setBarrier(barrier);
        source.advanceJobPosition(CanonicalPosition.atTime(barrier.getWatermark()));
        if (!hasCaughtUp
                && barrier.getWatermark() > deployment.base().watermark()
                && source.getPartitions().stream()
                        .allMatch(partition -> partition.getReader().getDeferredCount() == 0)) {
            hasCaughtUp = true;
            reports.accept(new NodeMessage.OverlapProgress(deployment.attempt(), memberIndex, true));
        }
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
    public void reportInputArrived() {
        reports.accept(new NodeMessage.InputArrived(deployment.attempt()));
    }

    @Override
    public void failPermanently(String reason) {
        forbidsLookups = true;
        failAttempt(new NodeMessage.AttemptFailed(deployment.attempt(), reason, null, true));
    }

    public void failForMemoryLimit(String reason) {
        failAttempt(new NodeMessage.AttemptFailed(deployment.attempt(), reason, null, true, true));
    }

    @Override
    public Deployment getDeployment() {
        return deployment;
    }

    @Override
    public JobPlan getPlan() {
        return plan;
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
    public OutputAppender getAppender() {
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
    public boolean runQuantum(long maxDurationNs) {
        quantumNs = maxDurationNs;
        hasWork = false;
        services.loop().runInline(quantumTask);
        return hasWork;
    }

    private void runSlices() {
        if (earlyInput != null) {
            // One slice at a time, since the previous attempt's rows wait for the loop.
            source.resumeInput();
            hasWork = source.decodeSlice();
            return;
        } else if (state == State.RUNNING) {
            source.resumeInput();
        }
        long startNs = services.loop().getNanoTime();
        long nowNs = startNs;
        try {
            while (nowNs - startNs < quantumNs && state != State.CLOSED) {
                // A barrier, and so the whole group, may be waiting for the input. But it also waits for this member's
                // passes.
                boolean decoded =
                        (decodingLeadNs < MAX_DECODING_LEAD_NS || !stages.hasDuePass()) && source.decodeSlice();
                if (!decoded && !runOperatorSlice()) {
                    break;
                }
                long sliceNs = services.loop().getNanoTime() - nowNs;
                nowNs += sliceNs;
                long chargedNs = Math.max(sliceNs, MIN_SLICE_NS);
                decodingLeadNs = decoded
                        ? (stages.hasDuePass() ? decodingLeadNs + chargedNs : 0)
                        : Math.max(0, decodingLeadNs - chargedNs);
                lastProgressNs = decoded ? lastProgressNs : nowNs;
            }
        } catch (StateLimitException error) {
            failPermanently(error.getReason());
        }
        meter.addBusyTime(nowNs - startNs);
        hasWork = nowNs - startNs >= quantumNs;
    }

    /** Returns false if the quantum ends. */
    private boolean runOperatorSlice() {
        PlanTasks.Progress progress = stages.runSlice();
        if (state == State.RUNNING && progress == PlanTasks.Progress.ROWS) {
            appender.flushRanges(stages.getWatermark());
            if (!appender.hasPendingRows() || (mayDeferAnswers() && appender.deferAnswers())) {
                stopwatch.finishStep(EpochStep.APPEND, stages.getWatermark());
            }
        } else if (state == State.RUNNING && progress == PlanTasks.Progress.CORRECTIONS) {
            appender.flushRanges(stages.getWatermark());
            // The loop polls its sockets before the next slice, since they may have a barrier.
            registration.requestQuantum();
            return false;
        } else if (state == State.RUNNING && progress == PlanTasks.Progress.PARTIAL) {
            appender.flushFullRequests();
        }
        return progress != PlanTasks.Progress.NONE;
    }

    /** The members that read input time each append. A flight recording needs the times of all. */
    private boolean mayDeferAnswers() {
        return source.getPartitions().isEmpty() && !stages.awaitsAppends() && !BarrierStopwatch.isRecording();
    }

    private void handleAppended() {
        stopwatch.finishStep(
                EpochStep.APPEND, appender.hasPendingRows() ? stages.findVisibleTime() : stages.getWatermark());
        if (stages.awaitsAppends()) {
            schedulePoll();
        } else {
            lastProgressNs = services.loop().getNanoTime();
        }
    }

    /** Whether a backfill's last barrier is durable, but not all rows below it. */
    private boolean isWritingFinalRows(long durableWatermark) {
        return durableWatermark == Watermarks.MAX
                && !stages.listEmitPositions(durableWatermark).isEmpty();
    }

    /** The nodes that keep the durable watermark at {@code watermark}, or a backfill from finishing. */
    private List<String> listAwaitedNodes(long watermark) {
        if (isWritingFinalRows(watermark)) {
            return Stream.of(appender, changelog)
                    .flatMap(owner -> services.log().listAwaitedNodes(owner).stream())
                    .distinct()
                    .toList();
        }
        if (stages.getWatermark() > watermark || !appender.isWritable()) {
            return services.log().listAwaitedNodes(appender);
        }
        if (source.getSentWatermark() <= watermark && shuffle.isWritable(SourceTask.ROUND)) {
            return services.log().listAwaitedNodes(source);
        }
        if (stages.isRestoring() || stages.awaitsColdIds()) {
            return services.log().listAwaitedNodes(changelog);
        }
        return Arrays.stream(shuffle.listAwaitedMembers(watermark))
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
