package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.lifecycle.ContinuationLimits;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.lifecycle.RowSchemas;
import dev.gangway.coordinator.lifecycle.RowTimes;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.LatestStart;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataInvariants;
import dev.gangway.coordinator.metadata.RequestRecord;
import dev.gangway.coordinator.metadata.Submission;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.placement.GroupPlanner;
import dev.gangway.coordinator.placement.SlotAllocator;
import dev.gangway.coordinator.placement.WorkerSlots;
import dev.gangway.coordinator.scheduling.Scheduler;
import dev.gangway.coordinator.scheduling.WorkerPool;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.coordinator.topic.TopicOperations;
import dev.gangway.coordinator.update.ChainedJobs;
import dev.gangway.coordinator.update.DiscardedState;
import dev.gangway.coordinator.update.JobDefinitions;
import dev.gangway.coordinator.update.JobSchemas;
import dev.gangway.coordinator.update.JobUpdates;
import dev.gangway.coordinator.update.LiveContinuation;
import dev.gangway.coordinator.update.SchemaDelays;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.InvalidJobException;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.JobSpecValidator;
import dev.gangway.protocol.job.OutputRetention;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates the commands that change a job, and adds them to a transaction. A refusal is an {@link AdminException}. */
final class JobOperations {
    /** With the client's start and the commit, a refusal takes under 2 s. */
    private static final long CAPACITY_TIMEOUT_MS = 1_400;

    /** A worker has this long to answer before an admission, or the lower bound if the submission has already waited. */
    private static final long MAX_PROBE_TIMEOUT_MS = 750;

    private static final long MIN_PROBE_TIMEOUT_MS = 200;

    /** By request id, when a submission first had to wait for workers. */
    private final Map<String, Long> capacityWaitStartsMs = new HashMap<>();

    private final LeaderClock clock;
    private final Membership membership;
    private final Scheduler scheduler;
    private final WorkerPool pool;

    JobOperations(LeaderClock clock, Membership membership, Scheduler scheduler) {
        this.clock = clock;
        this.membership = membership;
        this.scheduler = scheduler;
        pool = new WorkerPool(membership);
    }

    static Job requireJob(Metadata metadata, String name) {
        Job job = metadata.findJob(name);
        if (job == null) {
            throw new AdminException(Kind.NOT_FOUND, "job " + name + " does not exist");
        }
        return job;
    }

    /** The waits of one submission share {@link #CAPACITY_TIMEOUT_MS}. */
    long computeProbeTimeoutMs(String requestId) {
        long waitedMs = clock.getTimeMs() - capacityWaitStartsMs.getOrDefault(requestId, clock.getTimeMs());
        return Math.max(MIN_PROBE_TIMEOUT_MS, Math.min(MAX_PROBE_TIMEOUT_MS, CAPACITY_TIMEOUT_MS - waitedMs));
    }

    /** Admission: the topics, the job and all of its slots are one command. */
    void submitJob(Transaction transaction, JobSpec file, RequestRecord request) {
        Metadata metadata = transaction.getMetadata();
        Job existing = metadata.findJob(file.name());
        if (existing != null && !existing.state().hasEnded()) {
            throw new AdminException(
                    Kind.CONFLICT, "job name " + file.name() + " is in use by a job that is " + existing.state());
        }
        long jobId = metadata.getNextJobId();
        Topic input = metadata.findTopic(file.source().topic());
        JobSpec spec = RowTimes.adoptRowTimes(
                        metadata, input, JobSchemas.resolveSchema(input, file.replaceFormerWindows(List.of())))
                .replaceVersion8Start(metadata.getClusterVersion() < VersionRange.VERSION_8 ? null : Watermarks.MIN);
        if (input != null) {
            ChainedJobs.requireBoundedEventTime(metadata, input, spec);
            ChainedJobs.requireKnownLiveStart(metadata, input);
            spec = ContinuationLimits.adoptInput(metadata, input, spec);
        }
        if (input != null) {
            JobSchemas.requireSameAppendedFields(metadata, input, spec);
            ChainedJobs.requireWrittenInput(metadata, input, spec);
        }
        long logTimeMs = membership.estimateLogTimeOrWallClockMs();
        JobDefinition definition;
        try {
            definition = JobDefinitions.defineJob(
                    transaction, jobId, spec, LatestStart.findStartMs(metadata, spec.source(), logTimeMs));
        } catch (AdminException e) {
            if (e.getError().kind() == Kind.UNAVAILABLE) {
                // A refusal must not wait for log nodes.
                listOutputTopics(spec)
                        .forEach(name -> TopicOperations.requireUnusedOutputName(transaction, jobId, name));
                requireSlotsInTime(metadata, spec, request);
            }
            throw e;
        }
        TopicOperations.applyOutputRetentions(transaction, spec);
        requireSlotsInTime(metadata, spec, request);
        if (spec.source().startFromMs() == JobSpec.Source.LATEST) {
            requireLogTime("start_from=latest");
        }
        transaction.addChange(new Change.DefineJob(jobId, definition, logTimeMs));
        transaction.addChange(new Change.FenceJob(jobId, null));
        if (spec.replicas() > 1) {
            transaction.addChange(new Change.AddCopy(jobId));
        }
        scheduler.deployJob(transaction, jobId, new Scheduler.Trigger(null, "submitted", false));
        if (!hasFullGroups(metadata, jobId)) {
            requireCapacityInTime(spec, request, "its copies do not fit on separate workers");
            throw refuseSeparateCopies(metadata, spec);
        }
        transaction.addChange(
                new Change.PutSubmission(new Submission(jobId, request, input != null && input.schema() == null)));
    }

    void updateJob(Transaction transaction, AdminRequest.UpdateJob request) {
        JobSpec update = request.spec();
        Metadata metadata = transaction.getMetadata();
        if (LiveContinuation.isRequested(requireJob(metadata, update.name()), update)) {
            Job backfill = requireJob(metadata, update.name());
            boolean needsLogTime =
                    LiveContinuation.findMaxEventTimeMs(metadata.findNewestCopy(backfill)) == Watermarks.MAX;
            DiscardedState discardedState = new DiscardedState(metadata, new ShardHealth(membership), backfill);
            LiveContinuation.reopenJob(transaction, backfill, request, membership.estimateLogTimeOrWallClockMs());
            if (!request.discardState()) {
                discardedState.requireContinuationInput(
                        metadata, metadata.getJob(backfill.id()).definition());
            }
            resumeJob(transaction, update.name());
            if (needsLogTime) {
                requireLogTime("the update of source.mode");
            }
            return;
        }
        Job job = requireUnendedJob(metadata, update.name());
        requireReferences(metadata, job);
        if (job.spec().source().mode() != update.source().mode()) {
            throw new AdminException(
                    Kind.INVALID, "source.mode cannot be updated, except to live in a backfill that is FINISHED");
        }
        JobSpec spec = JobUpdates.mergeUpdate(job.definition(), request);
        Topic input = metadata.getTopic(job.definition().inputTopicId());
        if (spec.source().maxOutOfOrdernessMs() != job.spec().source().maxOutOfOrdernessMs()) {
            ChainedJobs.requireBoundedEventTime(metadata, input, spec);
        }
        JobSpec.Source merged = JobSchemas.mergeSchema(
                input, job, update, metadata.findInputTimeMs(job, membership.estimateLogTimeOrWallClockMs()));
        spec = spec.replaceSource(spec.source().replaceSchema(merged.schema(), merged.decoding()));
        if (JobSwitches.needsSwitch(job)) {
            spec = spec.replaceDecoding(
                    merged.decoding().replaceUpdates(merged.decoding().updates().addChanges(job.spec(), spec)));
            spec = spec.retainMaxLateness(job.spec());
        }
        spec = JobSchemas.moveRegistry(transaction, job, spec, update);
        validateSpec(spec);
        JobUpdates.requireFormerFields(job, spec);
        DiscardedState discardedState = new DiscardedState(metadata, new ShardHealth(membership), job);
        applyUpdate(transaction, job, spec);
        if (!request.discardState()) {
            discardedState.requireNone(metadata.getJob(job.id()).definition());
        }
        TopicOperations.applyOutputRetentions(transaction, update);
        String topicSchema = input.schema() == null ? null : input.schema().schema();
        String jobSchema = spec.source().schema();
        if (!Objects.equals(jobSchema, job.spec().source().schema())
                && input.info().kind() == TopicKind.INPUT
                && topicSchema != null
                && jobSchema != null
                && AvroSchemas.isExtension(AvroSchemas.parseSchema(topicSchema), AvroSchemas.parseSchema(jobSchema))) {
            // 'topic produce' and 'topic consume' need the appended fields too.
            TopicSchema extended = OutputSchemas.getInputSchema(spec);
            if (extended.registryUrl() == null) {
                extended = JobSchemas.appendReaderFields(new TopicSchema(extended.format(), topicSchema), spec);
            }
            transaction.addChange(
                    new Change.PutTopic(metadata.getTopic(input.info().id()).replaceSchema(extended)));
            adoptTopicSchema(transaction, input.info().name(), extended);
        }
        requireSchemaTimes(transaction);
    }

    /** Requires the log's time if {@code transaction} ends a former schema at an append time. */
    private void requireSchemaTimes(Transaction transaction) {
        if (transaction.getChanges().stream()
                .anyMatch(change -> change instanceof Change.DefineJob defined
                        && defined.definition().spec().source().decoding().formerSchemas().stream()
                                .anyMatch(former -> former.untilWatermark() == Decoding.FormerSchema.NEXT_SWITCH
                                        && former.untilAppendMs() != Watermarks.MIN))) {
            requireLogTime("the update of source.schema");
        }
    }

    /** The coordinator's wall clock may be wrong. Call this last, so that no refusal waits for log nodes. */
    private void requireLogTime(String purpose) {
        if (membership.estimateLogTimeMs().isEmpty()) {
            throw new AdminException(Kind.UNAVAILABLE, "no log node has reported the time for " + purpose);
        }
    }

    /** Changes the topic, and the schema of the jobs that read it. */
    void alterTopic(Transaction transaction, AdminRequest.AlterTopic request) {
        Topic former = transaction.getMetadata().findTopic(request.name());
        TopicOperations.alterTopic(transaction, request);
        TopicSchema schema = request.schema();
        if (former != null && schema != null) {
            listReaders(transaction.getMetadata(), request.name())
                    .forEach(job -> JobSchemas.requireUnchangedFields(job, former.schema(), schema));
            adoptTopicSchema(transaction, request.name(), schema);
            requireSchemaTimes(transaction);
        }
    }

    /** Makes the jobs that read the topic read the fields that {@code schema} appends, and refuses any other change. */
    private void adoptTopicSchema(Transaction transaction, String topic, TopicSchema schema) {
        for (Job reader : listReaders(transaction.getMetadata(), topic)) {
            Job job = transaction.getMetadata().getJob(reader.id());
            applyUpdate(transaction, job, job.spec().replaceSource(JobSchemas.adoptTopicSchema(job, schema)));
        }
    }

    static List<Job> listReaders(Metadata metadata, String topic) {
        return metadata.getJobs().stream()
                .filter(job ->
                        !job.state().hasEnded() && job.spec().source().topic().equals(topic))
                .toList();
    }

    private void applyUpdate(Transaction transaction, Job job, JobSpec update) {
        Metadata metadata = transaction.getMetadata();
        if (update.equals(job.spec())) {
            return;
        }
        DiscardedState discardedState = new DiscardedState(metadata, new ShardHealth(membership), job);
        JobSpec spec = SchemaDelays.delayNewSchema(metadata, job, update, membership.estimateLogTimeOrWallClockMs());
        boolean schemaChanged =
                !Objects.equals(spec.source().schema(), job.spec().source().schema());
        boolean rulesChanged = schemaChanged
                || spec.source().maxOutOfOrdernessMs() != job.spec().source().maxOutOfOrdernessMs()
                || spec.buildMaxLateness().currentMs()
                        != job.spec().buildMaxLateness().currentMs()
                || !Objects.equals(spec.deduplicate(), job.spec().deduplicate());
        if (job.spec().source().decoding().updates().awaitsLiveStart()) {
            throw new AdminException(
                    Kind.UNAVAILABLE, "job " + spec.name() + " has not yet committed since it started again");
        }
        JobDefinition.Stage ids = job.definition().findStage(JobSpec.DEDUPLICATE_STAGE_ID);
        if (schemaChanged && ids != null && ids.outputTopicId() != Deployment.NO_TOPIC) {
            Topic unique = metadata.getTopic(ids.outputTopicId());
            transaction.addChange(new Change.PutTopic(unique.replaceSchema(OutputSchemas.getInputSchema(spec))));
            adoptTopicSchema(transaction, unique.info().name(), OutputSchemas.getInputSchema(spec));
        }
        // The order of the windows is that of the fields in a missing_key exception.
        boolean changesRows = rulesChanged || !spec.windows().equals(job.spec().windows());
        if (changesRows) {
            // A bootstrap with rows continues, since retention may have deleted the input that it has read. One without
            // rows starts again with the new stages and settings.
            boolean changesState = rulesChanged || !listStageIds(spec).equals(listStageIds(job.spec()));
            for (Job bootstrap : metadata.listBootstraps(job)) {
                if (!JobSwitches.hasStarted(job) || (changesState && !StageBootstraps.mayHaveRows(bootstrap))) {
                    StageBootstraps.deleteBootstrap(transaction, bootstrap);
                }
            }
            if (JobSwitches.needsSwitch(job)) {
                JobSwitches.beginSwitch(transaction, job, null, "updating", clock.getWallClockMs());
            }
        }
        JobDefinition definition =
                discardedState.limitStarts(JobDefinitions.redefineJob(transaction, metadata.getJob(job.id()), spec));
        if (job.needsSlots()) {
            requireCompleteMembership();
            requireSlotsForUpdate(metadata, job, spec);
        }
        transaction.addChange(new Change.DefineJob(job.id(), definition, clock.getWallClockMs()));
        if (schemaChanged) {
            RowSchemas.renewRowSchemas(transaction, job);
        }
        changeCopyCount(transaction, metadata.getJob(job.id()));
        // Planned moves rescale two running copies, one at a time.
        boolean movesLater = !changesRows
                && metadata.listCopies(job).stream()
                                .filter(copy -> copy.state().occupiesSlots())
                                .count()
                        > 1;
        if (job.needsSlots() && !keepsGroupUntilSwitch(metadata.getJob(job.id())) && !movesLater) {
            scheduler.deployJob(
                    transaction,
                    job.id(),
                    new Scheduler.Trigger(null, "updated", job.state().occupiesSlots()));
            if (spec.replicas() > job.spec().replicas() && !hasFullGroups(metadata, job.id())) {
                throw refuseSeparateCopies(metadata, spec);
            }
        }
        if (job.needsSlots()
                && spec.replicas() > 1
                && SlotAllocator.countFullSlots(spec) > SlotAllocator.countFullSlots(job.spec())
                && !canSeparateCopies(metadata, metadata.getJob(job.id()))) {
            throw refuseSeparateCopies(metadata, spec);
        }
    }

    private static List<Integer> listStageIds(JobSpec spec) {
        return spec.windows().stream().map(JobSpec.Window::stageId).toList();
    }

    /** A group that was planned during the switch may have the stages of a definition that an update has replaced since. */
    private static boolean keepsGroupUntilSwitch(Job job) {
        TaskGroup group = job.findActiveGroup();
        return job.fence().pendingSwitch() != null
                && (group == null || group.hasStages(job.definition()) || group.hasStages(job.findRunningDefinition()));
    }

    private static void changeCopyCount(Transaction transaction, Job job) {
        Job second = transaction.getMetadata().findOtherCopy(job);
        if (second == null && job.spec().replicas() > 1) {
            transaction.addChange(new Change.AddCopy(job.id()));
            if (!job.needsSlots()) {
                JobTransitions.stopJob(
                        transaction, job, job.state(), job.attempt().reason());
            }
        } else if (second != null && job.spec().replicas() == 1) {
            if (job.state().occupiesSlots()) {
                // The new attempt takes over the second copy's commit if that is newer.
                transaction.addChange(
                        new Change.BeginAttempt(job.id(), JobState.RECOVERING, "updated", job.findActiveGroup(), null));
            }
            transaction.addChange(new Change.DeleteJob(second.id()));
        }
    }

    /** Enough free slots in total do not suffice for two copies, which share no worker. */
    private static boolean hasFullGroups(Metadata metadata, long jobId) {
        return metadata.listCopies(metadata.getJob(jobId)).stream()
                .allMatch(copy -> isFullGroup(copy, copy.findActiveGroup()));
    }

    /** Whether planned moves can give both copies their parallelism. They may also move the jobs with one copy. */
    private boolean canSeparateCopies(Metadata metadata, Job job) {
        Map<Long, Integer> parallelisms = new HashMap<>();
        for (Job copy : metadata.getCopies()) {
            if (copy.firstCopyId() == job.id() || (copy.spec().replicas() == 1 && copy.needsSlots())) {
                parallelisms.put(copy.id(), copy.spec().parallelism());
            }
        }
        Map<Long, TaskGroup> groups =
                GroupPlanner.planCopiesFirst(pool.listPreferredWorkers(metadata), metadata.getCopies(), parallelisms);
        return hasFullGroups(metadata, job.id())
                || metadata.listCopies(job).stream().allMatch(copy -> isFullGroup(copy, groups.get(copy.id())));
    }

    private static boolean isFullGroup(Job copy, @Nullable TaskGroup group) {
        return group != null
                && group.countTasks() >= copy.spec().parallelism() * copy.spec().countStages();
    }

    private AdminException refuseSeparateCopies(Metadata metadata, JobSpec spec) {
        requireCompleteMembership();
        return new AdminException(
                Kind.REFUSED_FOR_SLOTS,
                "job " + spec.name() + " needs " + SlotAllocator.countFullSlots(spec)
                        + " slots, " + spec.parallelism() * spec.countStages() + " for each of replicas="
                        + spec.replicas()
                        + " on separate workers, but the "
                        + (pool.countFreeSlots(metadata) + SlotAllocator.countFullSlots(spec))
                        + " that are free cannot be divided so");
    }

    void resumeJob(Transaction transaction, String name) {
        Job job = requireUnendedJob(transaction.getMetadata(), name);
        requireReferences(transaction.getMetadata(), job);
        if (!job.needsSlots()) {
            requireCompleteMembership();
            requireFreeSlots(
                    transaction.getMetadata(), job.spec(), SlotAllocator.countMinimumSlots(job.spec()), "at least ");
            JobTransitions.stopJob(transaction, job, JobState.WAITING_FOR_SLOTS, "resumed");
            scheduler.resumeJob(transaction, job.id());
        } else {
            StageBootstraps.resumeBootstrap(transaction, job);
        }
    }

    void suspendJob(Transaction transaction, String name) {
        Job job = requireUnendedJob(transaction.getMetadata(), name);
        if (job.state() != JobState.SUSPENDED) {
            JobTransitions.requestStop(transaction, job, JobState.SUSPENDED, clock.getWallClockMs());
        }
    }

    void cancelJob(Transaction transaction, String name) {
        if (requireJob(transaction.getMetadata(), name).state() != JobState.CANCELED) {
            Job job = requireUnendedJob(transaction.getMetadata(), name);
            boolean resumes = canResumeToCloseRounds(transaction.getMetadata(), job);
            if (resumes) {
                JobTransitions.stopJob(transaction, job, JobState.WAITING_FOR_SLOTS, "writing its last corrections");
            }
            JobTransitions.requestStop(
                    transaction, transaction.getMetadata().getJob(job.id()), JobState.CANCELED, clock.getWallClockMs());
            if (resumes) {
                scheduler.deployJob(
                        transaction, job.id(), new Scheduler.Trigger(null, "writing its last corrections", false));
            }
        }
    }

    /** A suspended or {@code FAILED} job takes only free slots. No other job fails for lack of the memory that it takes. */
    private boolean canResumeToCloseRounds(Metadata metadata, Job job) {
        if (job.needsSlots()
                || !JobTransitions.mayHaveOpenRound(metadata, job)
                || !MetadataInvariants.listMissingReferences(metadata, job).isEmpty()) {
            return false;
        }
        boolean hasSlots = pool.countFreeSlots(metadata) >= SlotAllocator.countMinimumSlots(job.spec());
        if (!hasSlots) {
            requireCompleteMembership();
        }
        return hasSlots;
    }

    /** Precedes {@link #submitJob} and {@link #updateJob}. */
    static void validateRequestedSpec(@Nullable JobSpec spec) {
        if (spec == null) {
            throw new AdminException(Kind.INVALID, "spec is missing");
        }
        validateSpec(spec);
        for (OutputRetention retention : spec.outputRetentions()) {
            if (retention == null || !listOutputTopics(spec).contains(retention.topic())) {
                throw new AdminException(
                        Kind.INVALID, "output_retentions: " + retention + " names no output of job " + spec.name());
            }
        }
    }

    private static void validateSpec(JobSpec spec) {
        try {
            JobSpecValidator.validateSpec(spec);
        } catch (InvalidJobException e) {
            throw new AdminException(Kind.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private static List<String> listOutputTopics(JobSpec spec) {
        List<String> names = new ArrayList<>(List.of(spec.exceptionsTopic()));
        if (spec.deduplicate() != null && spec.deduplicate().outputTopic() != null) {
            names.add(spec.deduplicate().outputTopic());
        }
        spec.windows().forEach(window -> names.add(window.outputTopic()));
        if (spec.corrections() != null && spec.corrections().explicitOutput()) {
            names.add(spec.corrections().outputTopic());
        }
        return names;
    }

    private static Job requireUnendedJob(Metadata metadata, String name) {
        Job job = requireJob(metadata, name);
        if (job.state().hasEnded()) {
            String reason = job.lineage().successor() == null
                    ? ""
                    : ": " + job.attempt().reason();
            throw new AdminException(Kind.CONFLICT, "job " + name + " is " + job.state() + reason);
        }
        return job;
    }

    private static void requireReferences(Metadata metadata, Job job) {
        if (!MetadataInvariants.listMissingReferences(metadata, job).isEmpty()) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "job " + job.spec().name() + " has failed: " + job.attempt().reason());
        }
    }

    /** An update that takes more slots needs all of them; no update may stop a job that runs. */
    private void requireSlotsForUpdate(Metadata metadata, Job job, JobSpec spec) {
        int addedSlots = SlotAllocator.countFullSlots(spec) - SlotAllocator.countFullSlots(job.spec());
        if (addedSlots > 0) {
            requireFreeSlots(metadata, spec, addedSlots, "another ");
        }
        TaskGroup group = job.findActiveGroup();
        if (group != null && SlotAllocator.countMinimumSlots(spec) > group.countTasks()) {
            int unusedSlots = WorkerSlots.countSlots(pool.listPreferredWorkers(metadata))
                    - metadata.countUsedSlots().values().stream()
                            .mapToInt(Integer::intValue)
                            .sum();
            int missingSlots = SlotAllocator.countMinimumSlots(spec) - group.countTasks();
            if (missingSlots > unusedSlots) {
                throw refuseForSlots(metadata, spec, "another " + missingSlots, Math.max(0, unusedSlots));
            }
        }
    }

    private void requireSlotsInTime(Metadata metadata, JobSpec spec, RequestRecord request) {
        int neededSlots = SlotAllocator.countFullSlots(spec);
        if (!membership.isIncomplete()) {
            capacityWaitStartsMs.clear();
        } else if (neededSlots > pool.countFreeSlots(metadata)) {
            requireCapacityInTime(spec, request, pool.countFreeSlots(metadata) + " are free");
        }
        requireFreeSlots(metadata, spec, neededSlots, "");
    }

    /**
     * Refuses a submission that has waited too long for missing workers. A new leader cannot tell a dead worker from one
     * that still waits for the former leader, so it may refuse a job that fits.
     */
    private void requireCapacityInTime(JobSpec spec, RequestRecord request, String shortage) {
        if (membership.isIncomplete()
                && clock.getTimeMs() - capacityWaitStartsMs.computeIfAbsent(request.id(), id -> clock.getTimeMs())
                        >= CAPACITY_TIMEOUT_MS) {
            throw new AdminException(
                    Kind.REFUSED_FOR_SLOTS,
                    "capacity unknown: job " + spec.name() + " needs " + SlotAllocator.countFullSlots(spec)
                            + " slots, but " + shortage
                            + " while workers are still registering with a new active coordinator; submit it again");
        }
    }

    private void requireFreeSlots(Metadata metadata, JobSpec spec, int neededSlots, String qualifier) {
        int freeSlots = pool.countFreeSlots(metadata);
        if (neededSlots > freeSlots) {
            int possibleSlots = pool.countPossibleFreeSlots(metadata);
            if (neededSlots > possibleSlots
                    && membership.isIncomplete()
                    && !metadata.getWorkers().isEmpty()) {
                throw new AdminException(
                        Kind.REFUSED_FOR_SLOTS,
                        "job " + spec.name() + " needs " + qualifier + neededSlots + " slots, but " + possibleSlots
                                + " are free, even with the workers that have not yet found the active coordinator");
            }
            requireCompleteMembership();
            throw refuseForSlots(metadata, spec, qualifier + neededSlots, freeSlots);
        }
    }

    private AdminException refuseForSlots(Metadata metadata, JobSpec spec, String neededSlots, int freeSlots) {
        List<WorkerSlots> workers = pool.listPreferredWorkers(metadata);
        int unusableCount = metadata.getWorkers().size() - workers.size();
        return new AdminException(
                Kind.REFUSED_FOR_SLOTS,
                "job " + spec.name() + " needs " + neededSlots + " slots, but " + freeSlots
                        + " are free (the cluster has "
                        + WorkerSlots.countSlots(workers) + " slots, and admitted jobs need "
                        + SlotAllocator.countNeededSlots(metadata.getJobs())
                        + (unusableCount > 0
                                ? "; " + unusableCount + (unusableCount == 1 ? " worker is" : " workers are")
                                        + " down, drained or excluded)"
                                : ")"));
    }

    private void requireCompleteMembership() {
        if (membership.isIncomplete()) {
            throw new AdminException(Kind.UNAVAILABLE, "workers are still registering with a new active coordinator");
        }
    }
}
