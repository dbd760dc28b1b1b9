package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.AttemptFailure;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.lifecycle.FormerStages;
import dev.gangway.coordinator.lifecycle.JobSteps;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.lifecycle.LookupWindows;
import dev.gangway.coordinator.lifecycle.RowSchemas;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataInvariants;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.coordinator.upgrade.ContinuationRepair;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the next step of each job's fence, {@linkplain JobSwitches switch} and {@linkplain StageBootstraps bootstrap}. */
public final class SwitchSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(SwitchSupervisor.class);
    private static final long CHECK_INTERVAL_MS = 100;
    /** A stop waits this long for its last rows, and a switch for a bootstrap that it can take over. */
    private static final long TIMEOUT_MS = 3_000;
    /** The cancellation of a job with late records waits this long for its state and the corrections of the open rounds. */
    private static final long CORRECTIONS_TIMEOUT_MS = 60_000;
    /** The parent stops for a bootstrap that is this close to its watermark. */
    private static final long MAX_BOOTSTRAP_LAG_MS = 1_000;
    /** A bootstrap that has lost a worker waits for its parent's restart, which usually follows within this time. */
    private static final long BOOTSTRAP_RESTART_DELAY_MS = 1_000;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final JobExecutor executor;
    private final Scheduler scheduler;
    private final ShardHealth health;
    private final Membership membership;
    private final JobSteps steps;

    public SwitchSupervisor(
            LeaderClock clock, MetadataStore store, Membership membership, JobExecutor executor, Scheduler scheduler) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.executor = executor;
        this.scheduler = scheduler;
        health = new ShardHealth(membership);
        steps = new JobSteps(store);
        clock.schedulePeriodicTask(
                CHECK_INTERVAL_MS, () -> store.getProposed().getJobs().forEach(job -> superviseJob(job.id())));
    }

    /** Called after a commit or a log node's heartbeat, which a switch may be waiting for. */
    public void advanceSwitches() {
        for (Job job : store.getProposed().getJobs()) {
            if (job.fence().endWatermark() == null || job.fence().pendingSwitch() != null) {
                superviseJob(job.id());
            }
        }
    }

    private void superviseJob(long jobId) {
        proposeStep(jobId, "corrections", this::superviseCorrections);
        proposeStep(jobId, "fence", this::superviseFence);
        proposeStep(jobId, "switch", this::superviseSwitch);
        proposeStep(jobId, "former stages", this::superviseFormerStages);
        for (Job bootstrap :
                store.getProposed().listBootstraps(store.getProposed().getJob(jobId))) {
            proposeStep(jobId, "bootstrap", job -> superviseBootstrap(job, bootstrap.id()));
        }
        proposeStep(jobId, "bootstrap", this::superviseQueuedStages);
    }

    /** {@code decision} gets the newest copy, since its commit is where the next attempts start. */
    private void proposeStep(long jobId, String name, Function<Job, @Nullable Consumer<Transaction>> decision) {
        Metadata metadata = store.getProposed();
        steps.proposeStep(jobId, name, () -> decision.apply(metadata.findNewestCopy(metadata.getJob(jobId))), () -> {});
    }

    private @Nullable Consumer<Transaction> superviseCorrections(Job job) {
        boolean due = job.spec().corrections() == null
                && !job.spec().windows().isEmpty()
                && !job.state().hasEnded()
                && MetadataInvariants.listMissingReferences(store.getProposed(), job)
                        .isEmpty();
        return due ? transaction -> JobSwitches.addCorrections(transaction, job) : null;
    }

    /** A job of an earlier release has no fence, and one that was restored from a backup may have an outdated one. */
    private @Nullable Consumer<Transaction> superviseFence(Job job) {
        Fence fence = job.fence();
        boolean outdated = fence.needsRenewal();
        boolean confirmed = true;
        long endWatermark = store.getProposed().listBootstraps(job).stream()
                .mapToLong(bootstrap -> bootstrap.findCommittedEpoch().watermark())
                .reduce(job.findCommittedEpoch().watermark(), Math::max);
        for (int shardId : job.definition().listShardIds()) {
            ShardInfo shard = store.getProposed().findShard(shardId);
            ShardReport report = shard == null ? null : health.findServingReport(shard);
            confirmed &= shard == null || (report != null && report.fence() == fence.number());
            if (report != null) {
                outdated |= report.fence() > fence.number()
                        && report.fence() <= store.getProposed().getLastAttempt();
                endWatermark = Math.max(endWatermark, report.endWatermark());
            }
        }
        if (outdated) {
            return transaction ->
                    JobSwitches.fenceJob(transaction, job, fence.pendingSwitch(), "fencing earlier writers");
        }
        long confirmedWatermark = endWatermark;
        return confirmed && fence.endWatermark() == null
                ? transaction -> confirmFence(transaction, job, confirmedWatermark)
                : null;
    }

    private void confirmFence(Transaction transaction, Job job, long endWatermark) {
        Fence.Switch pending = job.fence().pendingSwitch();
        transaction.addChange(new Change.UpdateFence(
                job.id(), pending == null ? endWatermark : Math.max(endWatermark, pending.minEndWatermark()), pending));
        if (pending == null) {
            JobSwitches.completeHistory(transaction, job.id(), endWatermark, estimateLogTimeMs());
        }
    }

    private @Nullable Consumer<Transaction> superviseSwitch(Job job) {
        Fence.Switch pending = job.fence().pendingSwitch();
        if (pending == null) {
            return null;
        }
        Consumer<Transaction> repair = ContinuationRepair.planRepairAtSwitch(store.getProposed(), health, job);
        if (repair != null) {
            return repair;
        }

        long nowMs = clock.getWallClockMs();
        boolean timedOut = Math.abs(nowMs - pending.timeMs()) >= TIMEOUT_MS;
        Long endWatermark = job.fence().endWatermark();
        // No stage follows a cancellation, so none can contradict a lookup.
        boolean closesRounds = JobTransitions.closesRounds(store.getProposed(), job);
        boolean committed = endWatermark != null
                && job.findCommittedEpoch().watermark() >= endWatermark
                && !hasUnfinishedStage(job)
                && !awaitsLogTime(job)
                && !RowSchemas.awaitsSchemaId(job)
                && (closesRounds || !awaitsFormerLookups(job, pending));
        long answeredWatermark = committed && !closesRounds ? findAnsweredWatermark(job, pending) : Watermarks.MIN;
        if (answeredWatermark > job.findCommittedEpoch().watermark()) {
            return transaction ->
                    JobSwitches.deferSwitch(transaction, job, pending, answeredWatermark, estimateLogTimeMs());
        }
        boolean running = store.getProposed().findActiveCopy(job) != null;
        JobState stopState = pending.stopState();
        if (stopState != null) {
            boolean reached =
                    committed && job.findCommittedEpoch().emitPositions().isEmpty();
            // The cancellation has restarted the job, and an earlier attempt's commit says nothing about the open
            // rounds.
            boolean hasClosedRounds = closesRounds
                    && reached
                    && job.state() == JobState.RUNNING
                    && listCorrectingBootstraps(job).stream()
                            .allMatch(bootstrap -> JobTransitions.hasClosedRounds(store.getProposed(), job, bootstrap));
            boolean awaitsCorrections = closesRounds
                    && !hasClosedRounds
                    && (!timedOut
                            || (JobTransitions.mayHaveOpenRound(store.getProposed(), job)
                                    && !lacksSpace(job)
                                    && StageBootstraps.describeFailure(store.getProposed(), job) == null
                                    && Math.abs(nowMs - pending.timeMs()) < CORRECTIONS_TIMEOUT_MS));
            boolean awaitsSlots =
                    awaitsCorrections && job.needsSlots() && JobTransitions.mayHaveOpenRound(store.getProposed(), job);
            return ((reached || timedOut) && !awaitsCorrections) || (!running && !awaitsSlots)
                    ? transaction -> stopJob(transaction, job, pending, stopState, reached, hasClosedRounds)
                    : null;
        }

        if (!committed
                || (running && !timedOut && isBootstrapAlmostComplete(job))
                || (job.needsSlots() && membership.isIncomplete())) {
            return null;
        }
        return transaction -> {
            LOG.info(
                    "Job {} switches at watermark={}",
                    job.spec().name(),
                    job.findCommittedEpoch().watermark());
            JobSwitches.endSwitch(
                    transaction,
                    StageBootstraps.abandonLateBootstrap(transaction, job, estimateLogTimeMs()),
                    true,
                    estimateLogTimeMs());
            if (job.needsSlots()) {
                scheduler.deployJob(
                        transaction,
                        job.id(),
                        new Scheduler.Trigger(
                                null,
                                "updated",
                                running
                                        && !job.spec()
                                                .equals(pending.definition().spec())));
            }
        };
    }

    /** The bootstraps whose rows a late record may have made wrong. */
    private List<Job> listCorrectingBootstraps(Job job) {
        return store.getProposed().listBootstraps(job).stream()
                .filter(bootstrap -> job.progress().counts().late() > 0 && StageBootstraps.mayHaveRows(bootstrap))
                .toList();
    }

    /** A new max_out_of_orderness must not apply to a batch that has been read: that could change the holds after it. */
    private long estimateLogTimeMs() {
        return membership.estimateLogTimeOrWallClockMs();
    }

    /** Whether the end of the switch would store a time of this coordinator's wall clock, which may be wrong. */
    private boolean awaitsLogTime(Job job) {
        return job.spec().source().decoding().updates().outOfOrderness().stream()
                        .anyMatch(value -> value.untilMs() == UpdateHistory.PENDING)
                && membership.estimateLogTimeMs().isEmpty();
    }

    /**
     * Whether an unbounded attempt may still answer lookups by settings of the source or of deduplication that the switch replaces.
     * A job whose watermark is ahead of the clock also waits for that attempt, since a deferred switch would wait for the clock.
     */
    private boolean awaitsFormerLookups(Job job, Fence.Switch pending) {
        JobSpec former = pending.definition().spec();
        return JobSwitches.mayHaveAnswered(store.getProposed(), job)
                && !(former.source().equals(job.spec().source())
                        && Objects.equals(former.deduplicate(), job.spec().deduplicate())
                        && !(FormerStages.endsRunningStage(job)
                                && job.findCommittedEpoch().watermark() > former.findMaxWatermark(estimateLogTimeMs())))
                && mayHaveUnboundedAttempt(job, pending);
    }

    /**
     * The last window end for which a stage that the switch ends may have answered a lookup. No other stage may define that window.
     * It is {@link Watermarks#MIN} once the switch has been deferred to it.
     */
    private long findAnsweredWatermark(Job job, Fence.Switch pending) {
        if (job.fence().defersSwitch()
                || !JobSwitches.mayHaveAnswered(store.getProposed(), job)
                || !FormerStages.endsRunningStage(job)) {
            return Watermarks.MIN;
        }
        OptionalLong logTimeMs = membership.estimateLogTimeMs();
        long maxWatermark = logTimeMs.isEmpty() || mayHaveUnboundedAttempt(job, pending)
                ? Watermarks.MAX
                : pending.definition().spec().findMaxWatermark(logTimeMs.getAsLong());
        return Watermarks.roundDownToStep(
                Math.min(job.findCommittedEpoch().watermark() + LookupRoute.MAX_LEAD_MS, maxWatermark));
    }

    /**
     * Whether an attempt from before the switch may still read input and answer lookups. It has ended once its workers have
     * prepared the next. If they are cut off, its answers end {@link LookupRoute#MAX_LEAD_MS} after its last epoch.
     */
    private boolean mayHaveUnboundedAttempt(Job job, Fence.Switch pending) {
        LongPredicate isRecent = timeMs -> Math.abs(clock.getWallClockMs() - timeMs) < LookupRoute.MAX_LEAD_MS;
        return store.getProposed().listCopies(job).stream().anyMatch(copy -> {
            Execution execution = executor.findExecution(copy);
            return (copy.state().occupiesSlots()
                            ? execution == null || !execution.getDriver().isStarted()
                            : isRecent.test(pending.timeMs()))
                    || copy.history().recentRestarts().stream()
                            .anyMatch(restart -> !restart.planned() && isRecent.test(restart.timeMs()));
        });
    }

    /** Whether a stage that the switch ends still has rows to emit below the committed watermark. */
    private static boolean hasUnfinishedStage(Job job) {
        return job.findCommittedEpoch().emitPositions().stream()
                .anyMatch(
                        position -> !position.corrections() && job.definition().findStage(position.stageId()) == null);
    }

    private boolean isBootstrapAlmostComplete(Job job) {
        long watermark = job.findCommittedEpoch().watermark();
        return store.getProposed().listBootstraps(job).stream()
                .anyMatch(bootstrap -> BootstrapProgress.findEndWatermark(bootstrap) == Watermarks.MAX
                        && StageBootstraps.hasReached(bootstrap, watermark - 2 * MAX_BOOTSTRAP_LAG_MS)
                        && !StageBootstraps.hasReached(bootstrap, watermark));
    }

    private void stopJob(
            Transaction transaction,
            Job job,
            Fence.Switch pending,
            JobState state,
            boolean reached,
            boolean hasClosedRounds) {
        Metadata metadata = transaction.getMetadata();
        if (hasClosedRounds) {
            // A bootstrap may have committed after the job.
            transaction.addChange(new Change.PublishWatermark(
                    job.id(),
                    BootstrapProgress.limitToBootstrappedRows(
                            job, job.findEmittedWatermark(), metadata.listBootstraps(job))));
        }
        long completeWatermark = metadata.findCompleteWatermark(metadata.getJob(job.id()));
        // A bootstrap that has not caught up keeps committed_watermark behind the other stages' rows.
        boolean endsTogether =
                reached && completeWatermark >= job.findCommittedEpoch().watermark();
        if (reached || pending.definition().equals(job.definition())) {
            JobSwitches.endSwitch(transaction, job, reached, estimateLogTimeMs());
        } else if (!state.hasEnded()) {
            // The update's switch continues when the job is resumed.
            transaction.addChange(
                    new Change.FenceJob(job.id(), pending.replaceStopState(null, clock.getWallClockMs())));
        }
        JobTransitions.stopForOperator(
                transaction,
                transaction.getMetadata().getJob(job.id()),
                state,
                JobTransitions.describeOperatorStop(
                        job, state, endsTogether, hasClosedRounds ? null : completeWatermark));
    }

    private @Nullable Consumer<Transaction> superviseFormerStages(Job job) {
        if (!isBetweenSwitches(job) || job.state().hasEnded()) {
            return null;
        }
        List<Job> bootstraps = store.getProposed().listBootstraps(job);
        List<JobDefinition.Stage> expiredStages = LookupWindows.listExpiredStages(job, bootstraps);
        if (!expiredStages.isEmpty()) {
            return transaction -> LookupWindows.releaseStates(transaction, job, expiredStages, clock.getWallClockMs());
        }
        boolean due = !FormerStages.listObsoleteStages(job, bootstraps).isEmpty();
        return due ? transaction -> FormerStages.releaseStages(transaction, job, clock.getWallClockMs()) : null;
    }

    /** A bootstrap copies the job's updated settings, whose start is known only once the fence is confirmed. */
    private static boolean isBetweenSwitches(Job job) {
        return job.fence().endWatermark() != null && job.fence().pendingSwitch() == null;
    }

    private @Nullable Consumer<Transaction> superviseQueuedStages(Job job) {
        List<JobDefinition.Stage> dueStages =
                StageBootstraps.listDueStages(job, store.getProposed().listBootstraps(job));
        boolean due = !dueStages.isEmpty()
                && store.getProposed().findActiveCopy(job) != null
                && JobSwitches.hasStarted(job)
                && isBetweenSwitches(job);
        return due
                ? transaction -> StageBootstraps.createBootstrap(
                        transaction, job, dueStages, JobDefinition.ReadBack.CHECKED, clock.getWallClockMs())
                : null;
    }

    private boolean lacksSpace(Job job) {
        return job.definition().listShardIds().stream()
                .map(store.getProposed()::findShard)
                .anyMatch(shard -> shard != null && health.lacksSpace(shard));
    }

    private @Nullable Consumer<Transaction> superviseBootstrap(Job job, long bootstrapId) {
        Job bootstrap = store.getProposed().findJob(bootstrapId);
        if (bootstrap == null) {
            return null;
        }
        long nowMs = clock.getWallClockMs();
        List<Job> copies = store.getProposed().listCopies(job);

        if (bootstrap.state() == JobState.FAILED
                && bootstrap.spec().windows().stream()
                        .anyMatch(window -> job.spec().findWindow(window.outputTopic()) == null)) {
            // It continues once the removed stages are deleted.
            return null;
        }
        Execution execution = executor.findExecution(bootstrap);
        AttemptFailure failure = execution == null ? null : execution.getFailure();
        if (failure != null && failure.fatal() && !scheduler.lacksMemoryOfCanceledJob(bootstrap)) {
            LOG.warn("The added stages of job {} wait: {}", job.spec().name(), failure.cause());
            List<Job> reclaimableJobs = scheduler.listReclaimableJobs(failure);
            return transaction -> {
                StageBootstraps.failBootstrap(transaction, bootstrap, failure.cause());
                if (!reclaimableJobs.isEmpty()) {
                    // The bootstrap continues at this restart of its parent.
                    LookupWindows.reclaimMemory(transaction, reclaimableJobs, job, nowMs);
                }
            };
        } else if (bootstrap.state().occupiesSlots()
                && !FormerStages.listUnfinishedRemovals(job, bootstrap).isEmpty()
                && lacksSpace(job)) {
            LOG.warn(
                    "The removed stages of job {} end without their last rows: the log has no disk space",
                    job.spec().name());
            return transaction ->
                    StageBootstraps.failBootstrap(transaction, bootstrap, "the log has no disk space for them");
        } else if (execution != null && execution.getDriver().hasAmbiguousStart() && isBetweenSwitches(job)) {
            LOG.info(
                    "The added stages of job {} read all retained input",
                    job.spec().name());
            return transaction -> {
                StageBootstraps.deleteBootstrap(transaction, bootstrap);
                StageBootstraps.createBootstrap(
                        transaction,
                        job,
                        StageBootstraps.listStages(job.definition(), bootstrap),
                        JobDefinition.ReadBack.ALL,
                        nowMs);
            };
        } else if (copies.stream()
                        .anyMatch(copy ->
                                bootstrap.attempt().number() < copy.attempt().number())
                || (execution != null && failure != null && execution.getAgeMs() >= BOOTSTRAP_RESTART_DELAY_MS)) {
            return transaction -> StageBootstraps.restartBootstrap(transaction, job, bootstrap);
        } else if (!isBetweenSwitches(job)) {
            return null;
        } else if (!StageBootstraps.hasStarted(bootstrap)
                && bootstrap.findCommittedEpoch().epoch() > 0) {
            return transaction -> StageBootstraps.startStages(transaction, job, bootstrap, estimateLogTimeMs());
        } else if (StageBootstraps.hasStarted(bootstrap)
                && BootstrapProgress.findEndWatermark(bootstrap) != Watermarks.MAX
                && bootstrap.findRowWatermark() >= BootstrapProgress.findEndWatermark(bootstrap)) {
            return transaction -> FormerStages.retireBootstrappedStages(transaction, job, bootstrap, nowMs);
        } else if (copies.stream().anyMatch(copy -> copy.state() == JobState.RUNNING)
                && bootstrap.state() == JobState.RUNNING
                && StageBootstraps.canTakeOver(
                        job.definition(), bootstrap, job.findCommittedEpoch().watermark() - MAX_BOOTSTRAP_LAG_MS)) {
            return transaction ->
                    JobSwitches.beginSwitch(transaction, job, null, "taking over the added stages", nowMs);
        }
        return null;
    }
}
