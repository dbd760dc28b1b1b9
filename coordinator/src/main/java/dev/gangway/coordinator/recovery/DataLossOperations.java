package dev.gangway.coordinator.recovery;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.MetadataConfirmation;
import dev.gangway.coordinator.membership.MetadataRollbackDetector;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Rollback;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the waits for lost data with the operator's approval. A refusal is an {@link AdminException}. */
public final class DataLossOperations {
    private static final Logger LOG = LoggerFactory.getLogger(DataLossOperations.class);

    private final LeaderClock clock;
    private final Membership membership;
    private final MetadataRollbackDetector rollbackDetector;

    public DataLossOperations(LeaderClock clock, Membership membership) {
        this.clock = clock;
        this.membership = membership;
        rollbackDetector = membership.getRollbackDetector();
    }

    public void acceptDataLoss(Transaction transaction, AdminRequest.AcceptDataLoss request) {
        if (rollbackDetector.isCollecting()) {
            throw new AdminException(Kind.UNAVAILABLE, "log nodes are still registering with a new active coordinator");
        }
        Rollback rollback = transaction.getMetadata().getLossRecords().getRollback();
        if (rollback != null) {
            recordReport(
                    transaction,
                    new RollbackRecovery(transaction)
                            .acceptRollback(
                                    rollback,
                                    rollbackDetector,
                                    Objects.requireNonNullElse(request.missingNodes(), List.of()),
                                    request.keepHistory(),
                                    clock.getWallClockMs()));
            return;
        }
        if (request.keepHistory() != null) {
            throw new AdminException(Kind.CONFLICT, "the cluster has one history, so --keep-history does not apply");
        }
        ShardLossRecovery recovery = new ShardLossRecovery(transaction, membership);
        recovery.acceptKnownLosses();
        if (!recordReport(transaction, recovery.recoverJobs(clock.getWallClockMs()))) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "nothing waits for lost data. If a shard waits for a log node that will not return, use `node abandon`");
        }
    }

    /** Adds those of {@code abandonedShards} whose loss cannot be known before they are committed. */
    public void abandonUnloadedShards(Transaction transaction, List<ShardInfo> abandonedShards) {
        ShardLossRecovery recovery = new ShardLossRecovery(transaction, membership);
        for (ShardInfo shard : abandonedShards) {
            if (recovery.hasUnloadedReplica(shard)) {
                transaction.addChange(new Change.PutShard(shard));
            }
        }
    }

    /** Follows the changes that abandon {@code nodeId}. */
    public void acceptAbandonedReplicas(Transaction transaction, String nodeId) {
        ShardLossRecovery recovery = new ShardLossRecovery(transaction, membership);
        recovery.acceptAbandonedReplicas(nodeId);
        recordReport(transaction, recovery.recoverJobs(clock.getWallClockMs()));
    }

    /** Refuses a command that allocates ids, until the log has confirmed that they are unused. No shard may be able to
     * serve before a loss is accepted, so one quorum suffices for that command. */
    public void requireConfirmedMetadata(Transaction transaction) {
        MetadataConfirmation confirmation = membership.getConfirmation();
        boolean isConfirmed = confirmation.isConfirmed()
                || (transaction.getChanges().stream().anyMatch(Change.RecordDataLoss.class::isInstance)
                        && confirmation.hasAnyRegisteredQuorum(transaction.getMetadata()));
        if (!isConfirmed) {
            throw new AdminException(Kind.UNAVAILABLE, "no shard has a quorum of its log nodes registered");
        }
    }

    /** Returns false, and records nothing, if {@code report} has no loss. */
    private static boolean recordReport(Transaction transaction, DataLossReport report) {
        if (report.losses().isEmpty()) {
            return false;
        }
        LOG.warn("The operator accepts the loss of data: {}", report);
        transaction.addChange(new Change.RecordDataLoss(report));
        return true;
    }
}
