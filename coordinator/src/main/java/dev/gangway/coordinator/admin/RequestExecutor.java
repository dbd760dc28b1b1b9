package dev.gangway.coordinator.admin;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.RequestRecord;
import dev.gangway.coordinator.metadata.SizeLimits;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.recovery.DataLossOperations;
import dev.gangway.coordinator.request.RequestFailures;
import dev.gangway.coordinator.topic.TopicLimit;
import dev.gangway.protocol.admin.AdminEndpoint;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies each administrative request once, however often a client repeats it. A request's record is committed in the
 * same command as its changes, and the client gets its result only after that commit.
 */
final class RequestExecutor {

    private static final long POLL_INTERVAL_MS = 20;

    private final MetadataStore store;
    private final Membership membership;
    private final DataLossOperations dataLossOperations;
    private final TopicLimit topicLimit;
    private final PendingResults pendingResults;
    private final Queue<CompletableFuture<?>> pendingAnswers = new ArrayDeque<>();

    RequestExecutor(
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            DataLossOperations dataLossOperations,
            TopicLimit topicLimit) {
        this.store = store;
        this.topicLimit = topicLimit;
        this.membership = membership;
        this.dataLossOperations = dataLossOperations;
        pendingResults = new PendingResults(clock);
        clock.schedulePeriodicTask(POLL_INTERVAL_MS, pendingResults::pollResults);
    }

    void failPendingRequests(AdminException failure) {
        pendingResults.failAll(failure);
        pendingAnswers.forEach(result -> result.completeExceptionally(failure));
        pendingAnswers.clear();
    }

    /** Proposes the decision unless the request is a retry, and polls {@code result} from its commit on. */
    <T> CompletableFuture<T> executeRequest(
            AdminEndpoint command, AdminRequest request, Consumer<Transaction> decision, Supplier<Optional<T>> result) {
        if (command != AdminEndpoint.ACCEPT_DATA_LOSS && hasRollback()) {
            return refuseForRollback();
        }
        RequestRecord record = acceptRequest(command, request);
        if (!RequestDigests.checkRetry(store.getProposed(), record)) {
            // No limit may refuse the successors of a loss.
            boolean acceptsLoss =
                    command == AdminEndpoint.ACCEPT_DATA_LOSS || command == AdminEndpoint.ABANDON_REPLICAS;
            try {
                proposeRequest(acceptsLoss ? buildTransaction(decision) : buildTrial(decision), record);
            } catch (AdminException e) {
                return deferRefusal(e);
            }
        }
        return awaitRequest(record, result);
    }

    /** Returns the result of {@code query} once the proposed state, which it reads, is committed. */
    <T> CompletableFuture<T> executeQuery(Supplier<T> query) {
        if (hasRollback()) {
            return refuseForRollback();
        }
        requireCapacity();
        T answer;
        try {
            answer = query.get();
        } catch (AdminException e) {
            return deferRefusal(e);
        }
        return deferAnswer(result -> result.complete(answer));
    }

    private boolean hasRollback() {
        return membership.getRollbackDetector().findRollback() != null;
    }

    private <T> CompletableFuture<T> refuseForRollback() {
        requireCapacity();
        return deferRefusal(new AdminException(
                Kind.CONFLICT, requireNonNull(membership.getRollbackDetector().describeWait())));
    }

    /** Throws {@code refusal} at once if it is retriable. */
    private <T> CompletableFuture<T> deferRefusal(AdminException refusal) {
        if (refusal.getError().kind() == Kind.UNAVAILABLE) {
            throw refusal;
        }
        return deferAnswer(result -> result.completeExceptionally(refusal));
    }

    /** Applies {@code completion} to the result once the proposed state, on which it was decided, is committed. */
    private <T> CompletableFuture<T> deferAnswer(Consumer<CompletableFuture<T>> completion) {
        CompletableFuture<T> result = new CompletableFuture<>();
        pendingAnswers.add(result);
        store.proposeChanges(List.of(), () -> {
            completion.accept(result);
            pendingAnswers.removeIf(CompletableFuture::isDone);
        });
        return result;
    }

    /**
     * Proposes changes without which {@code request} cannot be decided, and then runs {@code secondStep}. The request stays
     * unrecorded, so the client repeats it while {@link #executeRequest} answers {@code UNAVAILABLE}.
     */
    <T> CompletableFuture<T> proposeFirstStep(
            AdminEndpoint command,
            AdminRequest request,
            Consumer<Transaction> decision,
            Supplier<CompletableFuture<T>> secondStep) {
        if (hasRollback()) {
            return refuseForRollback();
        }
        if (!RequestDigests.checkRetry(store.getProposed(), acceptRequest(command, request))) {
            try {
                store.proposeChanges(buildTrial(decision).getChanges());
            } catch (AdminException e) {
                return deferRefusal(e);
            }
        }
        return secondStep.get();
    }

    /** As {@link #executeRequest}, but an admission waits until it is known which workers are alive, for up to {@code probeTimeoutMs}. */
    <T> CompletableFuture<T> executeSubmission(
            AdminRequest.SubmitJob request,
            long probeTimeoutMs,
            BiConsumer<Transaction, RequestRecord> admission,
            Supplier<Optional<T>> submittedJob) {
        if (hasRollback()) {
            return refuseForRollback();
        }
        RequestRecord record = acceptRequest(AdminEndpoint.SUBMIT_JOB, request);
        Consumer<Transaction> decision = transaction -> admission.accept(transaction, record);
        CompletableFuture<T> result = awaitRequest(record, submittedJob);
        // A trial run refuses at once.
        if (decideSubmission(record, decision, result) != null) {
            membership.probeWorkers(probeTimeoutMs, () -> {
                Transaction transaction = decideSubmission(record, decision, result);
                if (transaction != null) {
                    proposeSubmission(transaction, record, result);
                }
            });
        }
        return result;
    }

    /** Returns what {@link #executeRequest} would propose, or refuses as it would. */
    Transaction buildTrial(Consumer<Transaction> decision) {
        Transaction transaction = buildTransaction(decision);
        topicLimit.checkRequest(store.getProposed(), transaction.getMetadata());
        SizeLimits.checkDefinitions(store.getProposed(), transaction.getMetadata(), transaction.getChanges());
        requireSafeIds(transaction);
        return transaction;
    }

    /**
     * Returns the transaction that admits the job, or else null. A refusal is committed before the client gets it, so
     * that neither a deposed leader nor a delayed copy of the request can contradict it.
     */
    private @Nullable Transaction decideSubmission(
            RequestRecord record, Consumer<Transaction> decision, CompletableFuture<?> result) {
        if (result.isDone() || store.getProposed().getRequests().findRequest(record.id()) != null) {
            return null;
        }
        try {
            Transaction transaction = buildTrial(decision);
            dataLossOperations.requireConfirmedMetadata(transaction);
            return transaction;
        } catch (AdminException e) {
            if (e.getError().kind() == Kind.UNAVAILABLE) {
                result.completeExceptionally(e);
            } else {
                proposeSubmission(store.beginTransaction(), record.withRefusal(e.getError()), result);
            }
            return null;
        }
    }

    private RequestRecord acceptRequest(AdminEndpoint command, AdminRequest request) {
        RequestRecord record = RequestDigests.createRecord(command, request);
        requireCapacity();
        return record;
    }

    private void requireCapacity() {
        if (store.isBacklogged() || pendingResults.isFull()) {
            throw new AdminException(Kind.UNAVAILABLE, "too many commands are pending");
        }
    }

    private void proposeRequest(Transaction transaction, RequestRecord record) {
        transaction.addChange(new Change.PutRequest(record));
        store.proposeChanges(transaction.getChanges(), pendingResults::pollResults);
    }

    /** A record that cannot be stored is refused by every leader, so that refusal needs no commit. */
    private void proposeSubmission(Transaction transaction, RequestRecord record, CompletableFuture<?> result) {
        try {
            proposeRequest(transaction, record);
        } catch (AdminException e) {
            result.completeExceptionally(record.refusal() == null ? e : new AdminException(record.refusal()));
        }
    }

    private <T> CompletableFuture<T> awaitRequest(RequestRecord record, Supplier<Optional<T>> result) {
        return pendingResults.awaitResult(record, () -> {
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

    private void requireSafeIds(Transaction transaction) {
        if (transaction.getChanges().stream().anyMatch(this::allocatesIds)) {
            dataLossOperations.requireConfirmedMetadata(transaction);
        }
    }

    /** Whether {@code change} would give a node an id that lost metadata may have used. */
    private boolean allocatesIds(Change change) {
        return (change instanceof Change.BeginAttempt attempt && attempt.group() != null)
                || (change instanceof Change.PutTopic put
                        && store.getProposed().findTopic(put.topic().info().id()) == null);
    }

    /** A failed decision has changed nothing. */
    private Transaction buildTransaction(Consumer<Transaction> decision) {
        Transaction transaction = store.beginTransaction();
        try {
            decision.accept(transaction);
        } catch (RuntimeException e) {
            throw RequestFailures.convertFailure(e);
        }
        store.checkChanges(transaction.getChanges());
        return transaction;
    }
}
