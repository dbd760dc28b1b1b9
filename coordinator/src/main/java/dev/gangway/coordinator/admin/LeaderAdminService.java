package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.LatestStart;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.recovery.DataLossOperations;
import dev.gangway.coordinator.scheduling.MovePlanner;
import dev.gangway.coordinator.scheduling.ReadBackSupervisor;
import dev.gangway.coordinator.scheduling.Scheduler;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.coordinator.status.ClusterStatusReader;
import dev.gangway.coordinator.status.CoordinatorGroup;
import dev.gangway.coordinator.status.IncidentRecorder;
import dev.gangway.coordinator.status.JobStatusReader;
import dev.gangway.coordinator.status.Overlaps;
import dev.gangway.coordinator.topic.TopicLimit;
import dev.gangway.coordinator.topic.TopicOperations;
import dev.gangway.coordinator.update.DiscardedState;
import dev.gangway.coordinator.update.SchemaDelays;
import dev.gangway.coordinator.update.UpdateChanges;
import dev.gangway.coordinator.upgrade.CoordinatorVersions;
import dev.gangway.coordinator.upgrade.JobUpgrades;
import dev.gangway.coordinator.upgrade.UpgradeFinalizer;
import dev.gangway.protocol.admin.AdminEndpoint;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.admin.UpdatePlan;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Environment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The administrative commands during one leader term. A refusal is thrown, or returned as a failed future.
 *
 * <p>Thread ownership: the coordinator's event loop. {@link DispatchingAdminService} is the entry for other threads.
 */
public final class LeaderAdminService implements AdminService {

    private static final long TRANSFER_INTERVAL_MS = 500;

    /** A stored update or resumption waits this long for its job, which a fault may keep from running. */
    private static final long JOB_TIMEOUT_MS = 60_000;

    private final Environment environment;
    private final LeaderClock clock;
    private final Membership membership;
    private final MetadataStore store;
    private final MovePlanner movePlanner;
    private final CoordinatorGroup coordinators;
    private final RequestExecutor requests;
    private final Consumer<String> onTopicDeletion;
    private final JobOperations jobOperations;
    private final NodeOperations nodeOperations;
    private final DataLossOperations dataLossOperations;
    private final JobStatusReader jobReader;
    private final ClusterStatusReader clusterReader;
    private @Nullable AdminException termEndFailure;

    public LeaderAdminService(
            Environment environment,
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            JobExecutor executor,
            Scheduler scheduler,
            MovePlanner movePlanner,
            CoordinatorGroup coordinators,
            TopicLimit topicLimit,
            Consumer<String> onTopicDeletion) {
        this.environment = environment;
        this.clock = clock;
        this.onTopicDeletion = onTopicDeletion;
        this.membership = membership;
        this.store = store;
        this.movePlanner = movePlanner;
        this.coordinators = coordinators;
        jobOperations = new JobOperations(clock, membership, scheduler);
        nodeOperations = new NodeOperations(membership, coordinators);
        dataLossOperations = new DataLossOperations(clock, membership);
        jobReader = new JobStatusReader(clock, store, membership, executor, movePlanner);
        new IncidentRecorder(clock, store, membership, jobReader).start();
        new ReadBackSupervisor(clock, store, executor, scheduler).start();
        new JobUpgrades(store, membership).start(clock);
        clusterReader = new ClusterStatusReader(store, membership, executor, coordinators, jobReader);
        requests = new RequestExecutor(clock, store, membership, dataLossOperations, topicLimit);
        clock.schedulePeriodicTask(TRANSFER_INTERVAL_MS, this::transferIfDraining);
    }

    /** A transfer needs a peer that has caught up, so it is repeated until the term ends. */
    private void transferIfDraining() {
        if (coordinators.draining().get()) {
            coordinators.log().transferLeadership();
        }
    }

    /** Ends the term. */
    public void failPendingCommands(AdminException failure) {
        termEndFailure = failure;
        requests.failPendingRequests(failure);
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return CompletableFuture.completedFuture(clusterReader.describeCluster());
    }

    @Override
    public CompletableFuture<String> getVersion(String subject) {
        return CompletableFuture.completedFuture(RequestDigests.computeVersion(store.getCommitted(), subject));
    }

    @Override
    public <T> CompletableFuture<T> executeAtVersion(
            AdminRequest request, String version, Function<AdminService, CompletableFuture<T>> command) {
        String subject = AdminRequest.findSubject(request);
        if (store.getProposed().getRequests().findRequest(request.requestId()) != null
                || version.equals(RequestDigests.computeVersion(store.getProposed(), subject))) {
            return command.apply(this);
        }
        return requests.executeQuery(() -> {
            throw new AdminException(
                    Kind.CONFLICT,
                    subject + " no longer has version=" + version
                            + ", because another command has changed it; this command was not carried out");
        });
    }

    @Override
    public CompletableFuture<JobStatus> submitJob(AdminRequest.SubmitJob request) {
        JobOperations.validateRequestedSpec(request.spec());
        return requests.executeSubmission(
                request,
                jobOperations.computeProbeTimeoutMs(request.requestId()),
                (transaction, record) -> jobOperations.submitJob(transaction, request.spec(), record),
                () -> findSubmittedJob(request.spec().name()));
    }

    @Override
    public CompletableFuture<JobStatus> updateJob(AdminRequest.UpdateJob request) {
        JobOperations.validateRequestedSpec(request.spec());
        long startMs = clock.getTimeMs();
        return requests.executeRequest(
                AdminEndpoint.UPDATE_JOB,
                request,
                transaction -> jobOperations.updateJob(transaction, request),
                () -> findUpdatedJob(request.spec().name(), startMs));
    }

    @Override
    public CompletableFuture<UpdatePlan> planUpdate(AdminRequest.UpdateJob request) {
        JobOperations.validateRequestedSpec(request.spec());
        return requests.executeQuery(() -> {
            Job job =
                    JobOperations.requireJob(store.getProposed(), request.spec().name());
            Transaction trial = requests.buildTrial(transaction -> jobOperations.updateJob(transaction, request));
            return new UpdatePlan(
                    job.spec().name(),
                    UpdateChanges.listChanges(
                            store.getProposed(),
                            trial.getMetadata(),
                            job.id(),
                            new DiscardedState(store.getProposed(), new ShardHealth(membership), job)));
        });
    }

    @Override
    public CompletableFuture<JobStatus> cancelJob(AdminRequest.ChangeJob request) {
        return requests.executeRequest(
                AdminEndpoint.CANCEL_JOB,
                request,
                transaction -> jobOperations.cancelJob(transaction, request.name()),
                () -> findStoppedJob(request.name()));
    }

    @Override
    public CompletableFuture<JobStatus> suspendJob(AdminRequest.ChangeJob request) {
        return requests.executeRequest(
                AdminEndpoint.SUSPEND_JOB,
                request,
                transaction -> jobOperations.suspendJob(transaction, request.name()),
                () -> findStoppedJob(request.name()));
    }

    @Override
    public CompletableFuture<JobStatus> resumeJob(AdminRequest.ChangeJob request) {
        long startMs = clock.getTimeMs();
        return requests.executeRequest(
                AdminEndpoint.RESUME_JOB,
                request,
                transaction -> jobOperations.resumeJob(transaction, request.name()),
                () -> findStartedJob(request.name())
                        .or(() ->
                                hasWaitExpired(startMs) ? Optional.of(describeJob(request.name())) : Optional.empty()));
    }

    @Override
    public CompletableFuture<JobStatus> getJobStatus(String name) {
        return CompletableFuture.completedFuture(describeJob(name));
    }

    @Override
    public CompletableFuture<List<JobStatus>> listJobs() {
        return CompletableFuture.completedFuture(store.getCommitted().getJobs().stream()
                .filter(job -> !isWithdrawn(job.id()))
                .map(jobReader::describeJob)
                .toList());
    }

    /** A withdrawn job loses its topics one command before it is deleted. */
    private boolean isWithdrawn(long jobId) {
        var submission = store.getCommitted().getRequests().findSubmission(jobId);
        return submission != null && submission.request().refusal() != null;
    }

    @Override
    public CompletableFuture<TopicStatus> createTopic(AdminRequest.CreateTopic request) {
        return requests.executeRequest(
                AdminEndpoint.CREATE_TOPIC,
                request,
                transaction -> TopicOperations.createInputTopic(transaction, request),
                () -> Optional.of(readTopic(request.name()))
                        .filter(topic -> topic.shards().stream().allMatch(ShardStatus::available)));
    }

    @Override
    public CompletableFuture<TopicStatus> alterTopic(AdminRequest.AlterTopic request) {
        return requests.executeRequest(
                AdminEndpoint.ALTER_TOPIC,
                request,
                transaction -> jobOperations.alterTopic(transaction, request),
                () -> Optional.of(readTopic(request.name()))
                        .filter(topic -> request.schema() == null || !hasSwitchingReader(topic.name())));
    }

    /** Producers may use an appended field only after the jobs have switched to it. */
    private boolean hasSwitchingReader(String topic) {
        return JobOperations.listReaders(store.getCommitted(), topic).stream()
                .anyMatch(job ->
                        (job.state().occupiesSlots() && job.fence().pendingSwitch() != null) || awaitsSchema(job));
    }

    private boolean awaitsSchema(Job job) {
        // The wall clock may be wrong, so it ends only the delays of earlier commands.
        long timeMs = membership
                .estimateLogTimeMs()
                .orElse(membership.estimateLogTimeOrWallClockMs() - PendingResults.TIMEOUT_MS);
        return !SchemaDelays.hasDelayEnded(store.getCommitted(), job, timeMs);
    }

    @Override
    public CompletableFuture<Void> deleteTopic(AdminRequest.DeleteTopic request) {
        return requests.executeRequest(
                        AdminEndpoint.DELETE_TOPIC,
                        request,
                        transaction -> {
                            TopicOperations.deleteTopic(transaction, request.name());
                            onTopicDeletion.accept(request.name());
                        },
                        () -> Optional.of(request))
                .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<TopicStatus> describeTopic(String name) {
        return CompletableFuture.completedFuture(readTopic(name));
    }

    @Override
    public CompletableFuture<List<TopicStatus>> listTopics() {
        return CompletableFuture.completedFuture(store.getCommitted().getTopics().stream()
                .filter(topic -> topic.info().kind() != TopicKind.CHANGELOG)
                .map(clusterReader::describeTopic)
                .sorted(Comparator.comparing(TopicStatus::name))
                .toList());
    }

    @Override
    public CompletableFuture<TopicSchema> getTopicSchema(String name) {
        TopicSchema schema =
                TopicOperations.requireTopic(store.getCommitted(), name).schema();
        if (schema == null) {
            throw new AdminException(
                    Kind.NOT_FOUND, "topic " + name + " has no declared schema, and no job has read it");
        }
        return CompletableFuture.completedFuture(schema);
    }

    @Override
    public CompletableFuture<NodeStatus> drainNode(AdminRequest.ChangeNode request) {
        return changeNode(
                        AdminEndpoint.DRAIN_NODE,
                        request,
                        transaction -> nodeOperations.changeMode(transaction, request.nodeId(), NodeMode.DRAINED))
                .thenApply(status -> {
                    if (coordinators.localId().equals(request.nodeId())) {
                        coordinators.draining().set(true);
                        transferIfDraining();
                    }
                    return status;
                });
    }

    @Override
    public CompletableFuture<NodeStatus> undrainNode(AdminRequest.ChangeNode request) {
        if (coordinators.localId().equals(request.nodeId())) {
            coordinators.draining().set(false);
        }
        return changeNode(
                AdminEndpoint.UNDRAIN_NODE,
                request,
                transaction -> nodeOperations.changeMode(transaction, request.nodeId(), NodeMode.ACTIVE));
    }

    @Override
    public CompletableFuture<NodeStatus> removeNode(AdminRequest.ChangeNode request) {
        return changeNode(
                AdminEndpoint.REMOVE_NODE,
                request,
                transaction -> nodeOperations.changeMode(transaction, request.nodeId(), NodeMode.REMOVED));
    }

    @Override
    public CompletableFuture<NodeStatus> abandonReplicas(AdminRequest.ChangeNode request) {
        requireNodeId(request);
        return requests.proposeFirstStep(
                AdminEndpoint.ABANDON_REPLICAS,
                request,
                transaction -> dataLossOperations.abandonUnloadedShards(
                        transaction, nodeOperations.planAbandonment(transaction.getMetadata(), request.nodeId())),
                () -> changeNode(AdminEndpoint.ABANDON_REPLICAS, request, transaction -> {
                    nodeOperations
                            .planAbandonment(transaction.getMetadata(), request.nodeId())
                            .forEach(shard -> transaction.addChange(new Change.PutShard(shard)));
                    dataLossOperations.acceptAbandonedReplicas(transaction, request.nodeId());
                }));
    }

    @Override
    public CompletableFuture<ClusterStatus> finalizeUpgrade(AdminRequest.FinalizeUpgrade request) {
        return CoordinatorVersions.fetchVersions(environment, coordinators.localId(), coordinators.addresses())
                .thenCompose(ranges -> termEndFailure != null
                        ? CompletableFuture.failedFuture(termEndFailure)
                        : requests.executeRequest(
                                AdminEndpoint.FINALIZE_UPGRADE,
                                request,
                                transaction -> UpgradeFinalizer.finalizeUpgrade(
                                        transaction,
                                        membership,
                                        coordinators.addresses().keySet(),
                                        ranges),
                                () -> Optional.of(clusterReader.describeCluster())));
    }

    @Override
    public CompletableFuture<DataLossReport> acceptDataLoss(AdminRequest.AcceptDataLoss request) {
        return requests.executeRequest(
                AdminEndpoint.ACCEPT_DATA_LOSS,
                request,
                transaction -> dataLossOperations.acceptDataLoss(transaction, request),
                () -> Optional.ofNullable(Overlaps.describeLastLoss(store.getCommitted())));
    }

    private CompletableFuture<NodeStatus> changeNode(
            AdminEndpoint command, AdminRequest.ChangeNode request, Consumer<Transaction> decision) {
        requireNodeId(request);
        return requests.executeRequest(
                command, request, decision, () -> Optional.of(clusterReader.describeNode(request.nodeId())));
    }

    private static void requireNodeId(AdminRequest.ChangeNode request) {
        if (request.nodeId() == null) {
            throw new AdminException(Kind.INVALID, "node_id is missing");
        }
    }

    /** A job that has committed was submitted successfully, whatever has happened to it since. */
    private Optional<JobStatus> findSubmittedJob(String name) {
        Job job = JobOperations.requireJob(store.getCommitted(), name);
        if (store.getCommitted().getRequests().findSubmission(job.id()) != null) {
            return Optional.empty();
        }
        JobStatus status = jobReader.describeJob(job);
        if (LatestStart.delaysSubmission(store.getCommitted(), job, membership.estimateLogTimeOrWallClockMs())) {
            return Optional.empty();
        }
        boolean secondCopyStarts = store.getCommitted().listCopies(job).stream()
                .anyMatch(copy -> copy.findCopyIndex() > 0
                        && copy.state() == JobState.RECOVERING
                        && copy.history().restartCount() == 0);
        return status.committedEpoch() > 0
                ? Optional.of(status).filter(unused -> !secondCopyStarts)
                : findStartedJob(name);
    }

    private Optional<JobStatus> findStartedJob(String name) {
        JobStatus job = describeJob(name);
        return switch (job.state()) {
            case RUNNING, FINISHED -> Optional.of(job);
            case RECOVERING -> Optional.of(job).filter(unused -> awaitsWriter(name));
            case WAITING_FOR_SLOTS, SUSPENDED, FAILED, CANCELED ->
                throw new AdminException(Kind.JOB_FAILED, "job " + name + " is " + job.state() + ": " + job.reason());
        };
    }

    /** The writer may be suspended, so no command waits for it. */
    private boolean awaitsWriter(String name) {
        return store.getCommitted().awaitsWriter(JobOperations.requireJob(store.getCommitted(), name));
    }

    /** The status must say when an added stage has its first row, which its bootstrap's first commit decides. */
    private Optional<JobStatus> findUpdatedJob(String name, long startMs) {
        Job job = JobOperations.requireJob(store.getCommitted(), name);
        Fence.Switch pending = job.fence().pendingSwitch();
        // A deferred switch takes longer only while the job's watermark stands, and no bootstrap starts before it.
        boolean undecided = movePlanner.isRescaling(job)
                || (pending != null
                        ? job.fence().hasImminentSwitch()
                                || Math.abs(clock.getWallClockMs() - pending.timeMs()) < 2 * LookupRoute.MAX_LEAD_MS
                        : !job.definition().listBootstrappingStages().isEmpty()
                                && store.getCommitted().listBootstraps(job).stream()
                                        .noneMatch(bootstrap -> StageBootstraps.hasStarted(bootstrap)
                                                || bootstrap.state() == JobState.FAILED));
        // The confirmed fence keeps the previous definition from reading what producers send after the answer.
        boolean timedOut = hasWaitExpired(startMs) && job.fence().endWatermark() != null;
        boolean awaitsSchema = JobOperations.listReaders(
                        store.getCommitted(), job.spec().source().topic())
                .stream()
                .anyMatch(this::awaitsSchema);
        return Optional.of(describeJob(name))
                .filter(status -> !awaitsSchema
                        && (timedOut
                                || ((status.state() != JobState.RECOVERING || awaitsWriter(name))
                                        && !(undecided && status.state().occupiesSlots()))));
    }

    private boolean hasWaitExpired(long startMs) {
        return clock.getTimeMs() - startMs >= JOB_TIMEOUT_MS;
    }

    private Optional<JobStatus> findStoppedJob(String name) {
        Fence.Switch pending =
                JobOperations.requireJob(store.getCommitted(), name).fence().pendingSwitch();
        return pending != null && pending.stopState() != null ? Optional.empty() : Optional.of(describeJob(name));
    }

    private JobStatus describeJob(String name) {
        return jobReader.describeJob(JobOperations.requireJob(store.getCommitted(), name));
    }

    private TopicStatus readTopic(String name) {
        return clusterReader.describeTopic(TopicOperations.requireTopic(store.getCommitted(), name));
    }
}
