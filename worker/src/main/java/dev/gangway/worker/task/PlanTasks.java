package dev.gangway.worker.task;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.StartCheck;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.KeyGroupProcessor;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.PendingRecords;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.VersionedKeyGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Executes a member's key groups of a {@link JobPlan}. A barrier that a shuffle round delivers starts a pass over the
 * key groups of that round, in slices of one key group, and then enters the next round.
 */
final class PlanTasks {
    /** The key groups of the stages that receive one shuffle round. */
    private record Round(List<StageOperator> operators, List<KeyGroupTask> tasks, BarrierPass pass, EpochStep step) {}

    private final TaskContext context;
    private final ChangelogFetcher changelog;
    private final BarrierStopwatch stopwatch;
    private final MemberBudget budget;
    private final int deferredCount;
    private final CorrectionScheduler corrections;
    private final StepCounts counts = new StepCounts();
    private final StartCheck startCheck = new StartCheck();
    private final List<Round> rounds = new ArrayList<>();
    private final Map<Integer, StageOperator> operatorsByStageId = new TreeMap<>();
    private final KeyGroupProcessor[][] processorsByStageId = new KeyGroupProcessor[JobSpec.EXCEPTIONS_STAGE_ID + 1][];

    /** The replicas that an operator reads at each barrier. */
    private final List<VersionedKeyGroup> directReplicas = new ArrayList<>();

    private final List<DeferredKeyGroupTask> deferredTasks = new ArrayList<>();
    /** The replicas whose stored entries are indexed before the next barrier. */
    private final ArrayDeque<VersionedKeyGroup> unindexedReplicas = new ArrayDeque<>();

    /** Whether the last slice found the appender full. */
    private boolean wasAppenderFull;

    private int restoringCount;
    private int backgroundIndex;
    private long longestPassNs;

    /** The key group that a barrier has passed last, while it has work left for that barrier. */
    private @Nullable DeferredKeyGroupTask unfinishedTask;

    PlanTasks(
            TaskContext context,
            ChangelogFetcher changelog,
            BarrierStopwatch stopwatch,
            List<VersionedKeyGroup> ownedReplicas,
            MemberBudget budget) {
        this.budget = budget;
        this.context = context;
        this.changelog = changelog;
        this.stopwatch = stopwatch;
        corrections = new CorrectionScheduler(context, changelog, budget);
        counts.setStartMs(context.getDeployment().bounds().startMs());
        startCheck.setUntilMs(context.getDeployment().bounds().checkUntilMs());
        Map<KeyGroupId, VersionedKeyGroup> replicas = new HashMap<>();
        for (VersionedKeyGroup replica : ownedReplicas) {
            replicas.put(replica.getId(), replica);
            replica.attachFetcher(
                    changelog, true, context::schedulePoll, () -> context.failForDeletedChangelog(replica.getId()));
        }
        deferredCount = (int) ownedReplicas.stream()
                .filter(replica -> replica.getState() instanceof DeferredState)
                .count();
        for (List<Stage> stages : context.getPlan().getRounds()) {
            rounds.add(createRound(stages, replicas));
        }
    }

    private Round createRound(List<Stage> stages, Map<KeyGroupId, VersionedKeyGroup> replicas) {
        OperatorContext operatorContext = new OperatorContext(
                createRouter(stages), counts, context.getServices().policy().shouldCombineCounts(), startCheck);
        List<StageOperator> operators = new ArrayList<>();
        List<KeyGroupTask> tasks = new ArrayList<>();
        List<PendingRecords> inputs = new ArrayList<>();
        ColdIdGate coldIds = new ColdIdGate();
        int earlierReplicaCount = directReplicas.size();
        for (Stage stage : stages) {
            StageOperator operator = stage.createOperator(operatorContext);
            operators.add(operator);
            PendingRecords input = operator.createInput(context.getMemory());
            inputs.add(input);
            operatorsByStageId.put(stage.getStageId(), operator);
            int[] owners = context.getDeployment().findStage(stage.getStageId()).keyGroupOwners();
            processorsByStageId[stage.getStageId()] = new KeyGroupProcessor[owners.length];
            for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
                if (owners[keyGroup] == context.getMemberIndex()) {
                    VersionedKeyGroup replica = replicas.get(new KeyGroupId(stage.getStageId(), keyGroup));
                    tasks.add(createTask(stage, operator, input, keyGroup, replica));
                    if (replica != null) {
                        coldIds.addKeyGroup(replica, processorsByStageId[stage.getStageId()][keyGroup]);
                    }
                }
            }
        }
        return new Round(
                operators,
                tasks,
                new BarrierPass(
                        inputs,
                        context.getDeployment().base().watermark(),
                        budget.computePassBytes(),
                        !deferredTasks.isEmpty(),
                        watermark -> limitWatermark(tasks, watermark),
                        coldIds),
                directReplicas.size() > earlierReplicaCount || hasNextRound(rounds.size())
                        ? EpochStep.DEDUPLICATE
                        : EpochStep.WINDOWS);
    }

    private static long limitWatermark(List<KeyGroupTask> tasks, long watermark) {
        long limit = watermark;
        for (KeyGroupTask task : tasks) {
            if (task instanceof DeferredKeyGroupTask deferredTask) {
                limit = deferredTask.limitWatermark(limit);
            }
        }
        return limit;
    }

    /** Records for {@code stages}, the sender's own round, stay on this member. */
    private RecordRouter createRouter(List<Stage> stages) {
        boolean[] isLocal = new boolean[processorsByStageId.length];
        stages.forEach(stage -> isLocal[stage.getStageId()] = true);
        ShuffleRouter nextRound = new ShuffleRouter(context, rounds.size() + 1);
        return (stageId, keyGroup, record, offset, length) -> {
            if (isLocal[stageId]) {
                acceptRecord(stageId, keyGroup, record, offset, length);
            } else {
                nextRound.routeRecord(stageId, keyGroup, record, offset, length);
            }
        };
    }

    private KeyGroupTask createTask(
            Stage stage,
            StageOperator operator,
            PendingRecords input,
            int keyGroup,
            @Nullable VersionedKeyGroup replica) {
        KeyGroupProcessor processor =
                new KeyGroupProcessor(operator, input, keyGroup, replica == null ? null : replica.getState());
        processorsByStageId[stage.getStageId()][keyGroup] = processor;
        if (replica != null && replica.getState() instanceof DeferredState state) {
            DeferredKeyGroupTask task = new DeferredKeyGroupTask(
                    context, changelog, stage, processor, replica, state, corrections, computeKeyGroupQueueBytes());
            deferredTasks.add(task);
            return task;
        } else if (replica != null) {
            directReplicas.add(replica);
        } else if (context.getDeployment().findStage(stage.getStageId()).isRetired()) {
            return new RetiredKeyGroupTask(
                    context, new KeyGroupId(stage.getStageId(), keyGroup), processor, corrections);
        }
        return new DirectKeyGroupTask(context, stage, keyGroup, processor, replica);
    }

    void start() {
        for (int round = 0; hasNextRound(round); round++) {
            // A member without key groups in a round sends no record into the next, so one barrier replaces all.
            if (rounds.get(round).tasks.isEmpty() && getWatermark() < Watermarks.MAX) {
                context.getShuffle().sendBarrier(round + 1, CanonicalPosition.MAX);
            }
        }
    }

    /** Restores what the replicas lack that operators read. Barriers wait for it. */
    void startRestore() {
        for (VersionedKeyGroup replica : directReplicas) {
            // Promoted copies may have to spill before they are indexed.
            replica.repeatCommit();
            if (replica.getAppliedThrough() < context.getDeployment().base().watermark()) {
                restoringCount++;
                restoreReplica(replica);
            }
            unindexedReplicas.add(replica);
        }
    }

    /** Whether a key group must read all its ids from the changelog. Call it before {@link #startRestore}. */
    boolean lacksIds() {
        Deployment.CommittedEpoch base = context.getDeployment().base();
        return directReplicas.stream()
                .anyMatch(replica -> replica.getAppliedThrough() < base.watermark()
                        && replica.getState().getIdCount() == 0);
    }

    boolean isRestoring() {
        return restoringCount > 0;
    }

    /** Whether an answer of the log may give {@link #runSlice} work. */
    boolean awaitsAppends() {
        return wasAppenderFull || corrections.hasTasks();
    }

    boolean awaitsColdIds() {
        return rounds.stream().anyMatch(round -> round.pass.awaitsColdIds());
    }

    void acceptRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        processorsByStageId[stageId][keyGroup].acceptRecord(record, offset, length);
    }

    void addBarrier(int round, CanonicalPosition barrier) {
        rounds.get(round).pass.addBarrier(barrier);
    }

    /** What a slice has completed. */
    enum Progress {
        /** There was nothing to do. */
        NONE,
        PARTIAL,
        /** A barrier has passed the last round, or a lagging key group has written rows. */
        ROWS,
        /** Corrections have advanced, and may have been written. */
        CORRECTIONS
    }

    /** The oldest barrier comes first, with its rows. Lagging key groups and then corrections get the time that remains. */
    Progress runSlice() {
        wasAppenderFull = !context.getAppender().isWritable();
        if (!unindexedReplicas.isEmpty() && unindexedReplicas.element().acceptsEntries()) {
            unindexedReplicas.remove().completeIndex();
            return Progress.PARTIAL;
        } else if (!context.getAppender().canWriteRows()) {
            return Progress.NONE;
        }
        if (unfinishedTask != null && unfinishedTask.continueBarrier()) {
            return Progress.PARTIAL;
        }
        unfinishedTask = null;
        if (corrections.hasGrantedTime() && corrections.runSlice()) {
            return Progress.CORRECTIONS;
        }
        for (int round = rounds.size() - 1; round >= 0; round--) {
            if (canRunRound(round) && rounds.get(round).pass.prepareSlice()) {
                return advanceRound(round);
            }
        }
        for (int count = 0; count < deferredTasks.size(); count++) {
            backgroundIndex = (backgroundIndex + 1) % deferredTasks.size();
            if (deferredTasks.get(backgroundIndex).emitLaggingRows()) {
                return Progress.ROWS;
            }
        }
        return corrections.runSlice() ? Progress.CORRECTIONS : Progress.NONE;
    }

    /** Whether {@link #runSlice} would work on a barrier. */
    boolean hasDuePass() {
        for (int round = 0; round < rounds.size(); round++) {
            if (rounds.get(round).pass.isDue() && canRunRound(round)) {
                return context.getAppender().canWriteRows();
            }
        }
        return false;
    }

    private boolean canRunRound(int round) {
        return !isRestoring()
                && context.getAppender().isWritable()
                && (!hasNextRound(round) || context.getShuffle().isWritable(round + 1));
    }

    private Progress advanceRound(int roundIndex) {
        Round round = rounds.get(roundIndex);
        long previousWatermark = round.pass.getWatermark();
        int taskIndex = round.pass.takeNextIndex();
        CanonicalPosition target = round.pass.getTarget();
        long watermark = target.getWatermark();
        if (taskIndex != BarrierPass.FINISHED) {
            KeyGroupTask task = round.tasks.get(taskIndex);
            long startNs = context.getServices().loop().getNanoTime();
            if (watermark > previousWatermark) {
                task.advanceWatermark(watermark);
            }
            if (target.isWithinStep() && task instanceof DirectKeyGroupTask directTask) {
                directTask.advanceWithinStep(target);
            }
            long sliceNs = context.getServices().loop().getNanoTime() - startNs;
            corrections.addBusyTime(sliceNs);
            longestPassNs = Math.max(longestPassNs, round.pass.addRunningTime(sliceNs));
            unfinishedTask = task instanceof DeferredKeyGroupTask deferredTask ? deferredTask : null;
            return Progress.PARTIAL;
        }
        round.operators.forEach(StageOperator::flushRecords);
        stopwatch.finishStep(round.step, watermark);
        if (target.isWithinStep()) {
            context.getShuffle().sendBarrier(rounds.size(), target);
        }
        if (hasNextRound(roundIndex)) {
            if (!round.tasks.isEmpty() && watermark > previousWatermark) {
                context.getShuffle().sendBarrier(roundIndex + 1, CanonicalPosition.atTime(watermark));
            }
            return Progress.PARTIAL;
        }
        corrections.grantTime();
        return Progress.ROWS;
    }

    private boolean hasNextRound(int round) {
        return round + 1 < context.getPlan().getRounds().size();
    }

    /** The running time of the longest pass that has had a slice since the previous call. */
    long takeLongestPassNs() {
        long passNs = longestPassNs;
        longestPassNs = 0;
        return passNs;
    }

    /** The last barrier that has passed all rounds. */
    long getWatermark() {
        return getRoundWatermark(rounds.size() - 1);
    }

    private long getRoundWatermark(int round) {
        return rounds.get(round).pass.getWatermark();
    }

    /** The log has synced everything that a commit at the returned time needs. Deferred rows may lag. */
    long findDurableTime() {
        return findMinTime(KeyGroupTask::getDurableTime);
    }

    /** The log has synced the rows below the returned time, apart from those of lagging key groups. */
    long findVisibleTime() {
        return findMinTime(KeyGroupTask::getVisibleTime);
    }

    private long findMinTime(ToLongFunction<KeyGroupTask> timeGetter) {
        long time = getWatermark();
        for (Round round : rounds) {
            for (KeyGroupTask task : round.tasks) {
                time = Math.min(time, timeGetter.applyAsLong(task));
            }
        }
        return time;
    }

    /** Returns the key groups whose durable rows or corrections are behind {@code watermark}. */
    List<EmitPosition> listEmitPositions(long watermark) {
        List<EmitPosition> positions = new ArrayList<>(corrections.listEmitPositions(watermark));
        for (DeferredKeyGroupTask task : deferredTasks) {
            if (task.getDurableRowTime() < watermark) {
                KeyGroupId id = task.getId();
                positions.add(new EmitPosition(id.stageId(), id.keyGroup(), task.getDurableRowTime()));
            }
        }
        return positions;
    }

    void markCommitted(long watermark, List<EmitPosition> emitPositions) {
        Map<KeyGroupId, Long> positions = KeyGroupId.indexPositions(emitPositions, false);
        long queueBytes = computeKeyGroupQueueBytes();
        deferredTasks.forEach(task -> task.setMaxBufferedBytes(queueBytes));
        rounds.forEach(round -> round.tasks.forEach(task -> task.markCommitted(watermark, positions)));
    }

    private long computeKeyGroupQueueBytes() {
        return budget.divideAmongJobs(context.getServices().scheduler().getMemberCount())
                .computeKeyGroupQueueBytes(deferredCount);
    }

    StartCheck getStartCheck() {
        return startCheck;
    }

    /** See {@link OperatorContext#counts}. */
    StepCounts getCounts() {
        return counts;
    }

    /** The rows of each stage but the exceptions. A deferred state's count includes earlier attempts. */
    Map<Integer, Long> sumRowCounts() {
        Map<Integer, Long> rowCounts = new TreeMap<>();
        operatorsByStageId.forEach((stageId, operator) -> rowCounts.put(stageId, operator.getRowCount()));
        rowCounts.remove(JobSpec.EXCEPTIONS_STAGE_ID);
        deferredTasks.forEach(
                task -> rowCounts.merge(task.getId().stageId(), task.getState().getRowCount(), Long::sum));
        rowCounts.put(MemberMetrics.CORRECTIONS_KEY, corrections.countCorrections());
        return rowCounts;
    }

    /** By stage id and key group. */
    Map<Integer, Map<Integer, Long>> countEventsByKeyGroup() {
        Map<Integer, Map<Integer, Long>> counts = new TreeMap<>();
        operatorsByStageId.forEach((stageId, operator) -> counts.put(stageId, operator.copyEventCounts()));
        return counts;
    }

    long findMaxLatenessMs() {
        return operatorsByStageId.values().stream()
                .mapToLong(StageOperator::getMaxLatenessMs)
                .reduce(0, Math::max);
    }

    long sumIdCounts() {
        return directReplicas.stream()
                .mapToLong(replica -> replica.getState().getIdCount())
                .sum();
    }

    private void restoreReplica(VersionedKeyGroup replica) {
        long watermark = context.getDeployment().base().watermark();
        changelog.restoreReplica(replica, result -> {
            switch (result) {
                case PARTIAL -> {}
                case COMPLETE -> {
                    replica.markApplied(watermark);
                    unindexedReplicas.add(replica);
                    if (--restoringCount == 0) {
                        context.reportRestored();
                    }
                }
                case DELETED -> context.failForDeletedChangelog(replica.getId());
            }
            replica.markCommitted(watermark, watermark);
            context.schedulePoll();
        });
    }
}
