package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Submission;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the changes that stop a job. */
public final class JobTransitions {
    private static final int MAX_ENDED_JOBS = 32;

    private JobTransitions() {}

    /** Begins an attempt with no tasks in each copy. A job that ends also loses its changelogs. */
    public static void stopJob(Transaction transaction, Job job, JobState state, String reason) {
        stopJob(transaction, job, state, reason, false);
    }

    /** As {@link #stopJob}, but the workers of a suspended job keep its state for as long as they have the memory. */
    public static void stopForOperator(Transaction transaction, Job job, JobState state, String reason) {
        boolean keepsState =
                state == JobState.SUSPENDED && transaction.getMetadata().getClusterVersion() >= VersionRange.VERSION_8;
        stopJob(transaction, job, state, reason, keepsState);
    }

    private static void stopJob(Transaction transaction, Job job, JobState state, String reason, boolean keepsState) {
        transaction
                .getMetadata()
                .listCopies(job)
                .forEach(copy -> transaction.addChange(
                        new Change.BeginAttempt(copy.id(), state, reason, null, null, keepsState)));
        if (state.hasEnded()) {
            long watermark = transaction.getMetadata().findCompleteWatermark(job);
            if (watermark < job.progress().visibleWatermark()) {
                transaction.addChange(new Change.RetractWatermark(job.id(), watermark));
            }
            List<Job> bootstraps = transaction.getMetadata().listBootstraps(job);
            StageBootstraps.deleteBootstraps(transaction, job);
            job.listAllStages()
                    .forEach(stage -> transaction.addChange(new Change.DeleteTopic(stage.changelogTopicId())));
            if (job.fence().pendingSwitch() != null) {
                // The update never takes effect, unless a live job continues this one.
                JobDefinition ended = FormerStages.endDefinitions(job, bootstraps, Watermarks.MAX);
                transaction.addChange(new Change.DefineJob(
                        job.id(),
                        FormerStages.retireStages(ended, stage -> state == JobState.FINISHED),
                        job.submittedAtMs()));
                transaction.addChange(new Change.FenceJob(job.id(), null));
            }
            removeEndedJobs(transaction, job.firstCopyId());
        }
    }

    /**
     * Makes a job that has not ended continue from its commit, and a stopped one stay stopped. The suspended attempt has
     * no group, so workers drop the state that they have in memory. A worker that does not hear of it may compute other rows
     * from the lost data, so it is fenced.  The metadata may also have lost the newest fence.
     */
    public static void restartWithoutState(Transaction transaction, Job job, String cause) {
        // The transaction may have replaced the pending switch of the given job.
        transaction.addChange(new Change.FenceJob(
                job.id(), transaction.getMetadata().getJob(job.id()).fence().pendingSwitch()));
        if (job.needsSlots()) {
            stopJob(transaction, job, JobState.SUSPENDED, cause);
            stopJob(transaction, job, JobState.WAITING_FOR_SLOTS, cause);
        } else {
            stopJob(transaction, job, job.state(), job.attempt().reason());
        }
        for (Job bootstrap : transaction.getMetadata().listBootstraps(job)) {
            StageBootstraps.restartBootstrap(
                    transaction, transaction.getMetadata().getJob(job.id()), bootstrap);
        }
    }

    /** Cancels a job that has never committed, and deletes what its admission created, apart from the job's record. */
    public static void withdrawJob(Transaction transaction, Submission submission, AdminError refusal) {
        Metadata metadata = transaction.getMetadata();
        Job job = metadata.getJob(submission.jobId());
        transaction.addChange(new Change.PutSubmission(
                new Submission(job.id(), submission.request().withRefusal(refusal), submission.setsInputSchema())));
        endReaders(transaction, job, refusal);
        stopJob(transaction, job, JobState.CANCELED, refusal.message());
        List.copyOf(metadata.getTopics()).stream()
                .filter(topic -> topic.jobId() == job.id())
                .forEach(topic -> transaction.addChange(
                        new Change.DeleteTopic(topic.info().id())));
        int inputTopicId = job.definition().inputTopicId();
        Topic input = metadata.getTopic(inputTopicId);
        if (submission.setsInputSchema()
                && !input.schemaDeclared()
                && metadata.getJobs().stream()
                        .noneMatch(other ->
                                other.id() != job.id() && other.definition().inputTopicId() == inputTopicId)) {
            transaction.addChange(new Change.PutTopic(input.replaceSchema(null)));
        }
    }

    /** A withdrawn job has written no row, so its readers have no results to lose. */
    private static void endReaders(Transaction transaction, Job writer, AdminError refusal) {
        Metadata metadata = transaction.getMetadata();
        for (Job candidate : metadata.getJobs()) {
            Job reader = metadata.findJob(candidate.id());
            Topic input = metadata.findTopic(candidate.definition().inputTopicId());
            if (reader == null || reader.state().hasEnded() || input == null || input.jobId() != writer.id()) {
                continue;
            }
            String reason = "the writer of input topic " + input.info().name() + " was withdrawn: " + refusal.message();
            Submission submission = metadata.getRequests().findSubmission(reader.id());
            if (submission == null) {
                stopJob(transaction, reader, JobState.CANCELED, reason);
            } else {
                withdrawJob(transaction, submission, new AdminError(refusal.kind(), reason, null));
            }
        }
    }

    /** Stops the job where all of its partitions can end together, if it is running. */
    public static void requestStop(Transaction transaction, Job job, JobState state, long timeMs) {
        Fence.Switch pending = job.fence().pendingSwitch();
        boolean isCanceling = pending != null && pending.stopState() == JobState.CANCELED;
        if (state == JobState.CANCELED
                && !isCanceling
                && job.needsSlots()
                && JobSwitches.mayHaveRows(job)
                && canCloseRounds(transaction.getMetadata(), job)) {
            // Only a new attempt learns of the cancellation. No stage follows, so a deferred switch need not reach its
            // end.
            JobSwitches.fenceJob(
                    transaction,
                    job,
                    new Fence.Switch(job.findRunningDefinition(), state, timeMs, Watermarks.MIN),
                    "writing its last rows");
        } else if (isCanceling || (JobSwitches.hasStarted(job) && job.state() != JobState.SUSPENDED)) {
            JobSwitches.beginSwitch(transaction, job, state, "writing its last rows", timeMs);
        } else {
            stopForOperator(
                    transaction,
                    job,
                    state,
                    describeOperatorStop(
                            job, state, true, transaction.getMetadata().findCompleteWatermark(job)));
        }
    }

    /** Whether {@code job} or its parent is being canceled, and its attempts write the corrections of the rounds that are open at their end. */
    public static boolean closesRounds(Metadata metadata, Job job) {
        Fence.Switch pending = metadata.findFence(job).pendingSwitch();
        return canCloseRounds(metadata, job) && pending != null && pending.stopState() == JobState.CANCELED;
    }

    /** Whether a cancellation may have corrections to write, since the job has committed a late record. */
    public static boolean mayHaveOpenRound(Metadata metadata, Job job) {
        return canCloseRounds(metadata, job)
                && metadata.findNewestCopy(job).progress().counts().late() > 0;
    }

    /** Whether an attempt of {@code bootstrap} that has begun after the cancellation of {@code parent} has committed its last round. */
    public static boolean hasClosedRounds(Metadata metadata, Job parent, Job bootstrap) {
        Long endWatermark = parent.fence().endWatermark();
        return endWatermark != null
                && bootstrap.state() == JobState.RUNNING
                && metadata.listCopies(parent).stream()
                        .allMatch(copy ->
                                copy.attempt().number() < bootstrap.attempt().number())
                && bootstrap.findEmittedWatermark()
                        >= Math.min(endWatermark, BootstrapProgress.findEndWatermark(bootstrap));
    }

    private static boolean canCloseRounds(Metadata metadata, Job job) {
        return metadata.getClusterVersion() >= VersionRange.VERSION_8 && writesCorrections(job);
    }

    private static boolean writesCorrections(Job job) {
        return job.spec().corrections() != null && job.spec().source().mode() != JobSpec.Mode.BACKFILL;
    }

    /** {@code openRoundsEndMs} is the watermark at which a stage has an open round, or null if all are closed. */
    public static String describeOperatorStop(
            Job job, JobState state, boolean reached, @Nullable Long openRoundsEndMs) {
        String reason = state.name().toLowerCase(Locale.ROOT) + " by the operator"
                + (reached ? "" : "; some partitions may have rows beyond committed_watermark");
        if (state != JobState.CANCELED
                || openRoundsEndMs == null
                || !writesCorrections(job)
                || job.progress().counts().late() == 0) {
            return reason;
        }
        long watermark = openRoundsEndMs;
        long roundStartMs = job.findRunningDefinition().buildTaskSpec().windows().stream()
                .mapToLong(window -> Watermarks.roundDown(watermark, window.computeCorrectionIntervalMs()))
                .reduce(watermark, Math::min);
        return reason + "; late records with an effective time from " + MissingInput.formatTime(roundStartMs)
                + " on may not be corrected";
    }

    /** An ended job stays while it has an output topic, whose shards need its fence. */
    private static void removeEndedJobs(Transaction transaction, long keptJobId) {
        Metadata metadata = transaction.getMetadata();
        Set<Long> writerIds = metadata.getTopics().stream().map(Topic::jobId).collect(Collectors.toSet());
        List<Job> unused = metadata.getJobs().stream()
                .filter(job -> job.state().hasEnded() && job.id() != keptJobId && !writerIds.contains(job.id()))
                .toList();
        for (Job job : unused.subList(0, Math.max(0, unused.size() - MAX_ENDED_JOBS))) {
            transaction.addChange(new Change.DeleteJob(job.id()));
        }
    }
}
