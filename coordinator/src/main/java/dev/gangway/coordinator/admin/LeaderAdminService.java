package dev.gangway.coordinator.admin;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.RequestRecord;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.scheduling.Fills;
import dev.gangway.coordinator.scheduling.MovePlanner;
import dev.gangway.coordinator.scheduling.Scheduler;
import dev.gangway.coordinator.topic.TopicOperations;
import dev.gangway.protocol.admin.AdminEndpoint;
import dev.gangway.protocol.admin.AdminError;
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
import dev.gangway.protocol.cluster.TopicKind;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The administrative commands during one leader term. A refusal is thrown rather than returned as a failed future.
 *
 * <p>Thread ownership: the coordinator's event loop. {@link DispatchingAdminService} is the entry for other threads.
 */
public final class LeaderAdminService implements AdminService {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderAdminService.class);
    private static final long POLL_INTERVAL_MS = 20;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final MovePlanner movePlanner;
    private final CoordinatorGroup coordinators;
    private final PendingResults pendingResults;
    private final JobOperations jobOperations;
    private final NodeOperations nodeOperations;
    private final DataLossOperations dataLossOperations;
    private final JobStatusReader jobReader;
    private final ClusterStatusReader clusterReader;

    public LeaderAdminService(
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            JobExecutor executor,
            Scheduler scheduler,
            MovePlanner movePlanner,
            CoordinatorGroup coordinators) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.movePlanner = movePlanner;
        this.coordinators = coordinators;
        pendingResults = new PendingResults(clock);
        jobOperations = new JobOperations(clock, membership, scheduler);
        nodeOperations = new NodeOperations(membership, coordinators);
        dataLossOperations = new DataLossOperations(clock, membership);
        jobReader = new JobStatusReader(clock, store, membership, executor, movePlanner);
        new IncidentRecorder(clock, store, membership, jobReader).start();
        clusterReader = new ClusterStatusReader(store, membership, executor, coordinators);
        clock.schedulePeriodicTask(POLL_INTERVAL_MS, pendingResults::pollResults);
    }

    /** Ends the term. */
    public void failPendingCommands(AdminException failure) {
        pendingResults.failAll(failure);
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return CompletableFuture.completedFuture(clusterReader.describeCluster());
    }

    @Override
    public CompletableFuture<JobStatus> submitJob(AdminRequest.SubmitJob request) {
        JobOperations.validateSpec(request.spec());
        RequestRecord record = acceptRequest(AdminEndpoint.SUBMIT_JOB, request);
        Consumer<Transaction> decision = transaction -> jobOperations.submitJob(transaction, request.spec(), record);
        CompletableFuture<JobStatus> result =
                awaitRequest(record, () -> findSubmittedJob(request.spec().name()));
        // A trial run refuses at once. An admission waits until it is known which idle workers are alive.
        if (decideSubmission(record, decision, result) != null) {
            membership.probeWorkers(() -> {
                Transaction transaction = decideSubmission(record, decision, result);
                if (transaction != null) {
                    proposeRequest(transaction, record);
                }
            });
        }
        return result;
    }

    /**
     * Returns the transaction that admits the job, or else null. A refusal is committed before the client gets it, so
     * that neither a deposed leader nor a delayed copy of the request can contradict it.
     */
    private @Nullable Transaction decideSubmission(
            RequestRecord record, Consumer<Transaction> decision, CompletableFuture<JobStatus> result) {
        if (result.isDone() || store.getProposed().getRequests().findRequest(record.id()) != null) {
            return null;
        }
        try {
            Transaction transaction = buildTransaction(decision);
            dataLossOperations.requireConfirmedMetadata();
            return transaction;
        } catch (AdminException e) {
            if (e.getError().kind() == Kind.UNAVAILABLE) {
                result.completeExceptionally(e);
            } else {
                proposeRequest(store.beginTransaction(), record.withRefusal(e.getError()));
            }
            return null;
        }
    }

    @Override
    public CompletableFuture<JobStatus> updateJob(AdminRequest.UpdateJob request) {
        JobOperations.validateSpec(request.spec());
        return executeRequest(
                AdminEndpoint.UPDATE_JOB,
                request,
                transaction -> jobOperations.updateJob(transaction, request.spec()),
                () -> findUpdatedJob(request.spec().name()));
    }

    @Override
    public CompletableFuture<UpdatePlan> planUpdate(AdminRequest.UpdateJob request) {
        JobOperations.validateSpec(request.spec());
        dataLossOperations.requireCurrentMetadata();
        Job job = JobOperations.requireJob(store.getProposed(), request.spec().name());
        Transaction trial = buildTransaction(transaction -> jobOperations.updateJob(transaction, request.spec()));
        if (trial.getChanges().stream().anyMatch(this::allocatesIds)) {
            dataLossOperations.requireConfirmedMetadata();
        }
        return CompletableFuture.completedFuture(new UpdatePlan(
                job.spec().name(), UpdateChanges.listChanges(store.getProposed(), trial.getMetadata(), job.id())));
    }

    @Override
    public CompletableFuture<JobStatus> cancelJob(AdminRequest.ChangeJob request) {
        return executeRequest(
                AdminEndpoint.CANCEL_JOB,
                request,
                transaction -> jobOperations.cancelJob(transaction, request.name()),
                () -> findStoppedJob(request.name()));
    }

    @Override
    public CompletableFuture<JobStatus> suspendJob(AdminRequest.ChangeJob request) {
        return executeRequest(
                AdminEndpoint.SUSPEND_JOB,
                request,
                transaction -> jobOperations.suspendJob(transaction, request.name()),
                () -> findStoppedJob(request.name()));
    }

    @Override
    public CompletableFuture<JobStatus> resumeJob(AdminRequest.ChangeJob request) {
        return executeRequest(
                AdminEndpoint.RESUME_JOB,
                request,
                transaction -> jobOperations.resumeJob(transaction, request.name()),
                () -> findStartedJob(request.name()));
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
        return executeRequest(
                AdminEndpoint.CREATE_TOPIC,
                request,
                transaction -> TopicOperations.createInputTopic(transaction, request),
                () -> Optional.of(readTopic(request.name()))
                        .filter(topic -> topic.shards().stream().allMatch(ShardStatus::available)));
    }

    @Override
    public CompletableFuture<TopicStatus> alterTopic(AdminRequest.AlterTopic request) {
        return executeRequest(
                AdminEndpoint.ALTER_TOPIC,
                request,
                transaction -> {
                    TopicOperations.alterTopic(transaction, request);
                    if (request.schema() != null) {
                        jobOperations.adoptTopicSchema(transaction, request.name(), request.schema());
                    }
                },
                () -> Optional.of(readTopic(request.name()))
                        .filter(topic -> request.schema() == null || !hasSwitchingReader(topic.name())));
    }

    /** Producers may use an appended field only after the jobs have switched to it. */
    private boolean hasSwitchingReader(String topic) {
        return JobOperations.listReaders(store.getCommitted(), topic).stream()
                .anyMatch(job -> job.state().occupiesSlots() && job.fence().pendingSwitch() != null);
    }

    @Override
    public CompletableFuture<Void> deleteTopic(AdminRequest.DeleteTopic request) {
        return executeRequest(
                        AdminEndpoint.DELETE_TOPIC,
                        request,
                        transaction -> TopicOperations.deleteTopic(transaction, request.name()),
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
        if (coordinators.localId().equals(request.nodeId())) {
            NodeStatus status = clusterReader.describeNode(request.nodeId());
            coordinators.log().transferLeadership();
            return CompletableFuture.completedFuture(status);
        }
        return changeNode(
                AdminEndpoint.DRAIN_NODE,
                request,
                transaction -> nodeOperations.changeMode(transaction, request.nodeId(), NodeMode.DRAINED));
    }

    @Override
    public CompletableFuture<NodeStatus> undrainNode(AdminRequest.ChangeNode request) {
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
        return changeNode(AdminEndpoint.ABANDON_REPLICAS, request, transaction -> {
            nodeOperations.abandonReplicas(transaction, request.nodeId());
            dataLossOperations.acceptAbandonedReplicas(transaction, request.nodeId());
        });
    }

    @Override
    public CompletableFuture<DataLossReport> acceptDataLoss(AdminRequest.AcceptDataLoss request) {
        return executeRequest(
                AdminEndpoint.ACCEPT_DATA_LOSS,
                request,
                dataLossOperations::acceptDataLoss,
                () -> Optional.ofNullable(store.getCommitted().getLossRecords().getLastReport()));
    }

    private CompletableFuture<NodeStatus> changeNode(
            AdminEndpoint command, AdminRequest.ChangeNode request, Consumer<Transaction> decision) {
        if (request.nodeId() == null) {
            throw new AdminException(Kind.INVALID, "node_id is missing");
        }
        return executeRequest(
                command, request, decision, () -> Optional.of(clusterReader.describeNode(request.nodeId())));
    }

    /** Proposes the decision unless the request is a retry, and polls {@code result} from its commit on. */
    private <T> CompletableFuture<T> executeRequest(
            AdminEndpoint command, AdminRequest request, Consumer<Transaction> decision, Supplier<Optional<T>> result) {
        RequestRecord record = acceptRequest(command, request);
        if (!RequestDigests.checkRetry(store.getProposed(), record)) {
            Transaction transaction = buildTransaction(decision);
            if (command != AdminEndpoint.ACCEPT_DATA_LOSS
                    && transaction.getChanges().stream().anyMatch(this::allocatesIds)) {
                dataLossOperations.requireConfirmedMetadata();
            }
            proposeRequest(transaction, record);
        }
        return awaitRequest(record, result);
    }

    private RequestRecord acceptRequest(AdminEndpoint command, AdminRequest request) {
        RequestRecord record = RequestDigests.createRecord(command, request);
        if (command != AdminEndpoint.ACCEPT_DATA_LOSS) {
            dataLossOperations.requireCurrentMetadata();
        }
        if (store.isBacklogged() || pendingResults.isFull()) {
            throw new AdminException(Kind.UNAVAILABLE, "too many commands are pending");
        }
        return record;
    }

    private void proposeRequest(Transaction transaction, RequestRecord record) {
        transaction.addChange(new Change.PutRequest(record));
        store.proposeChanges(transaction.getChanges(), pendingResults::pollResults);
    }

    private <T> CompletableFuture<T> awaitRequest(RequestRecord record, Supplier<Optional<T>> result) {
        return pendingResults.awaitResult(() -> {
            if (!RequestDigests.checkRetry(store.getCommitted(), record)) {
                return Optional.empty();
            }
            AdminError refusal = requireNonNull(
                            store.getCommitted().getRequests().findRequest(record.id()))
                    .refusal();
            if (refusal != null) {
                throw new AdminException(refusal);
            }
            return result.get();
        });
    }

    /** Whether {@code change} would give a node an id that lost metadata may have used. */
    private boolean allocatesIds(Change change) {
        return (change instanceof Change.BeginAttempt attempt && attempt.group() != null)
                || (change instanceof Change.PutTopic put
                        && store.getProposed().findTopic(put.topic().info().id()) == null);
    }

    /** A failed decision has changed nothing. Were it to end the process, the client's retries would end the others. */
    private Transaction buildTransaction(Consumer<Transaction> decision) {
        Transaction transaction = store.beginTransaction();
        try {
            decision.accept(transaction);
            return transaction;
        } catch (AdminException e) {
            throw e;
        } catch (RuntimeException e) {
            LOG.error("An administrative command failed unexpectedly", e);
            throw new AdminException(Kind.INVALID, "the coordinator cannot process the command: " + e);
        }
    }

    /** A job that has committed was submitted successfully, whatever has happened to it since. */
    private Optional<JobStatus> findSubmittedJob(String name) {
        Job job = JobOperations.requireJob(store.getCommitted(), name);
        if (store.getCommitted().getRequests().findSubmission(job.id()) != null) {
            return Optional.empty();
        }
        JobStatus status = jobReader.describeJob(job);
        if (Math.abs(clock.getWallClockMs() - status.submittedAtMs())
                < JobDefinitions.computeSubmissionDelayMs(job.spec().source())) {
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
            case RECOVERING -> Optional.empty();
            case WAITING_FOR_SLOTS, SUSPENDED, FAILED, CANCELED ->
                throw new AdminException(Kind.JOB_FAILED, "job " + name + " is " + job.state() + ": " + job.reason());
        };
    }

    /** The status must say when an added stage has its first row, which its fill's first commit decides. */
    private Optional<JobStatus> findUpdatedJob(String name) {
        Job job = JobOperations.requireJob(store.getCommitted(), name);
        Job fill = store.getCommitted().findFill(job);
        boolean undecided = job.fence().pendingSwitch() != null
                || movePlanner.isRescaling(job)
                || (!job.definition().listFillingStages().isEmpty()
                        && (fill == null || (!Fills.hasStarted(fill) && fill.state() != JobState.FAILED)));
        return Optional.of(describeJob(name))
                .filter(status -> status.state() != JobState.RECOVERING
                        && !(undecided && status.state().occupiesSlots()));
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
