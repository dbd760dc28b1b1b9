package dev.gangway.worker.task;

import dev.gangway.operators.correction.CorrectionRules;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.KeyGroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link CorrectionTask}s of a member, so that they delay no row. They get the loop's idle time, or a small share
 * of a busy loop. Only a few run at once, which bounds their memory and their reads, and they keep few bytes in flight.
 */
final class CorrectionScheduler {
    private static final int MAX_RUNNING_COUNT = 4;

    /** Rows share the append windows and the appender's buffer with these bytes. */
    private static final long MAX_PENDING_BYTES = 256 << 10;

    private static final int BUSY_TIME_DIVISOR = 8;
    private static final long MIN_SLICE_NS = TimeUnit.MICROSECONDS.toNanos(50);

    private final TaskContext context;
    private final ChangelogFetcher changelog;
    private final MemberBudget budget;
    private final Map<KeyGroupId, Long> committedPositions;
    private final Map<Integer, CorrectionRules> rulesByStageId = new HashMap<>();

    /** The tasks with pending rounds, in the order in which they get their next run. */
    private final Set<CorrectionTask> waitingTasks = new LinkedHashSet<>();

    private final List<CorrectionTask> allTasks = new ArrayList<>();
    private final List<CorrectionTask> runningTasks = new ArrayList<>();

    /** The tasks whose corrections may not be durable yet. */
    private final Set<CorrectionTask> writingTasks = new LinkedHashSet<>();

    /** The tasks that may keep history from their runs, in {@link #cacheMemory}. */
    private final Set<CorrectionTask> cachingTasks = new LinkedHashSet<>();

    private final MemoryAccount cacheMemory;
    private long busyNs;
    private long grantedNs;

    CorrectionScheduler(TaskContext context, ChangelogFetcher changelog, MemberBudget budget) {
        this.context = context;
        this.changelog = changelog;
        this.budget = budget;
        cacheMemory = context.getMemory().createChild();
        committedPositions =
                KeyGroupId.indexPositions(context.getDeployment().base().emitPositions(), true);
    }

    /**
     * Returns the observer of the batches that the key group writes to its changelog.
     *
     * @param state null in a retired stage
     * @param durableTime the changelog has every entry below it
     */
    Consumer<byte[]> addKeyGroup(KeyGroupId id, @Nullable DeferredState state, LongSupplier durableTime) {
        Deployment deployment = context.getDeployment();
        if (deployment.correctionsTopicId() == Deployment.NO_TOPIC
                || deployment.spec().source().mode() == JobSpec.Mode.BACKFILL) {
            return batch -> {};
        }
        CorrectionTask task = new CorrectionTask(
                context,
                changelog,
                rulesByStageId.computeIfAbsent(id.stageId(), this::createRules),
                id,
                committedPositions.getOrDefault(id, deployment.base().watermark()),
                findStartMs(id.stageId()),
                durableTime,
                budget.computeCorrectionBytes() / MAX_RUNNING_COUNT,
                (WindowKeyGroup) state,
                cacheMemory);
        allTasks.add(task);
        queueTask(task);
        return batch -> {
            task.getCorrector().observeBatch(batch);
            queueTask(task);
        };
    }

    private CorrectionRules createRules(int stageId) {
        Deployment deployment = context.getDeployment();
        return new CorrectionRules(
                deployment.spec(),
                findWindow(stageId),
                deployment.findStage(stageId).correctionsStart(),
                deployment.bounds().findRoundsEndMs());
    }

    /** The earlier rounds belong to a former stage of the topic, or to the job before it started again. */
    private long findStartMs(int stageId) {
        Deployment deployment = context.getDeployment();
        return Math.max(
                deployment.bounds().startMs(),
                findWindow(stageId).findRowTime(deployment.findStage(stageId).historyStart()));
    }

    private JobSpec.Window findWindow(int stageId) {
        return Objects.requireNonNull(context.getDeployment().spec().findWindow(stageId));
    }

    private void queueTask(CorrectionTask task) {
        if (task.getCorrector().hasPendingRounds() && !task.getCorrector().isRunning()) {
            waitingTasks.add(task);
        }
    }

    /** Records time that a barrier has taken. */
    void addBusyTime(long durationNs) {
        busyNs += durationNs;
    }

    /** Called after a barrier has passed all rounds. At least one slice follows. */
    void grantTime() {
        grantedNs = 1 + busyNs / BUSY_TIME_DIVISOR;
        busyNs = 0;
        if (!cachingTasks.isEmpty()) {
            cachingTasks.removeIf(task -> !task.releaseHistory());
        }
    }

    /** Whether {@link #runSlice} precedes the next barrier. */
    boolean hasGrantedTime() {
        return grantedNs > 0;
    }

    long countCorrections() {
        return allTasks.stream()
                .mapToLong(task -> task.getCorrector().getCorrectionCount())
                .sum();
    }

    boolean hasTasks() {
        return !runningTasks.isEmpty() || !waitingTasks.isEmpty();
    }

    /** Returns false if there was nothing to do. */
    boolean runSlice() {
        if (!hasTasks()) {
            grantedNs = 0;
            return false;
        }
        long startNs = context.getServices().loop().getNanoTime();
        boolean hasAdvanced = countPendingBytes() < MAX_PENDING_BYTES && (continueRun() || startRun());
        long sliceNs = Math.max(MIN_SLICE_NS, context.getServices().loop().getNanoTime() - startNs);
        grantedNs = hasAdvanced ? Math.max(0, grantedNs - sliceNs) : 0;
        return hasAdvanced;
    }

    private long countPendingBytes() {
        writingTasks.removeIf(task -> task.countPendingBytes() == 0);
        return writingTasks.stream()
                .mapToLong(CorrectionTask::countPendingBytes)
                .sum();
    }

    private boolean continueRun() {
        for (Iterator<CorrectionTask> tasks = runningTasks.iterator(); tasks.hasNext(); ) {
            CorrectionTask task = tasks.next();
            if (task.runSlice()) {
                writingTasks.add(task);
                cachingTasks.add(task);
                if (!task.getCorrector().isRunning()) {
                    tasks.remove();
                    queueTask(task);
                }
                return true;
            }
        }
        return false;
    }

    private boolean startRun() {
        CorrectionTask task = runningTasks.size() == MAX_RUNNING_COUNT
                ? null
                : waitingTasks.stream()
                        .filter(CorrectionTask::isDue)
                        .findFirst()
                        .orElse(null);
        if (task == null) {
            return false;
        }
        waitingTasks.remove(task);
        runningTasks.add(task);
        // The first slice only requests the changelog.
        task.runSlice();
        return true;
    }

    /** Returns the key groups whose durable corrections are behind {@code watermark}. */
    List<EmitPosition> listEmitPositions(long watermark) {
        if (!hasTasks() && writingTasks.isEmpty()) {
            return List.of();
        }
        Set<CorrectionTask> tasks = new LinkedHashSet<>(waitingTasks);
        tasks.addAll(runningTasks);
        tasks.addAll(writingTasks);
        return tasks.stream()
                .map(CorrectionTask::findDurablePosition)
                .filter(position -> position.emittedThrough() < watermark)
                .toList();
    }
}
