package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.control.NodeMessage;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the log has shown, during one term, that the metadata is not older than the log.
 *
 * <p>Invariant: a shard gets no new leader and no new voters before a quorum of its replicas has presented its copies to the {@link
 * MetadataRollbackDetector}. As in an election, a quorum is a majority of replicas that have lost nothing, or all that are not
 * abandoned. So it intersects the quorum that last served the shard.
 */
public final class MetadataConfirmation {
    private final MetadataStore store;
    private final MetadataRollbackDetector rollbackDetector;
    private final Function<String, @Nullable LogSession> liveLogNodes;
    private final Map<String, Long> initialIncarnationsByNodeId = new HashMap<>();
    private final long initialServedTermNumber;
    private final Set<Integer> confirmedShardIds = new HashSet<>();
    private boolean confirmed;

    MetadataConfirmation(
            MetadataStore store,
            MetadataRollbackDetector rollbackDetector,
            Function<String, @Nullable LogSession> liveLogNodes) {
        this.store = store;
        this.rollbackDetector = rollbackDetector;
        this.liveLogNodes = liveLogNodes;
        Metadata metadata = store.getCommitted();
        metadata.getLogNodes().forEach(node -> initialIncarnationsByNodeId.put(node.id(), node.incarnation()));
        initialServedTermNumber = metadata.getLossRecords().getServedPosition().termNumber();
    }

    /** Once true, it stays so for the term, unless a rollback is found. */
    public boolean isShardConfirmed(int shardId) {
        if (!confirmedShardIds.contains(shardId)) {
            ShardInfo shard = store.getProposed().findShard(shardId);
            if (shard == null || !hasRegisteredQuorum(shard)) {
                return false;
            }
            confirmedShardIds.add(shardId);
        }
        return rollbackDetector.findRollback() == null;
    }

    /** Records nothing, so {@code shard} may have voters or abandoned replicas that are not yet proposed. */
    public boolean hasRegisteredQuorum(ShardInfo shard) {
        return rollbackDetector.findRollback() == null
                && (hasHealthyMajority(shard, node -> hasContinuousCopy(shard, node))
                        || shard.replicas().stream()
                                .allMatch(nodeId -> rollbackDetector.hasRegistered(nodeId)
                                        || shard.abandonedReplicas().contains(nodeId)));
    }

    /** Whether a committed shard has a registered quorum, without the replicas that the uncommitted {@code next} abandons. */
    public boolean hasAnyRegisteredQuorum(Metadata next) {
        return store.getCommitted().getShards().stream()
                .anyMatch(shard -> hasRegisteredQuorum(Objects.requireNonNullElse(next.findShard(shard.id()), shard)));
    }

    /**
     * Whether ids may be allocated, and jobs deployed. Replicas that are all empty confirm their own shard, but know nothing of the
     * others. So some confirmed shard must be able to serve, or all shards must be confirmed.
     */
    public boolean isConfirmed() {
        if (!confirmed) {
            Collection<ShardInfo> shards = store.getCommitted().getShards();
            confirmed = shards.isEmpty()
                    ? haveLogNodesRegistered()
                    : shards.stream().allMatch(shard -> isShardConfirmed(shard.id()))
                            || shards.stream()
                                    .anyMatch(shard ->
                                            isShardConfirmed(shard.id()) && hasHealthyMajority(shard, node -> true));
        }
        return confirmed && rollbackDetector.findRollback() == null;
    }

    /** Without a shard, the quorum is a majority of the log nodes with a copy, or all of them. */
    private boolean haveLogNodesRegistered() {
        List<String> nodeIds = store.getCommitted().getLogNodes().stream()
                .map(LogNodeRecord::id)
                .toList();
        return nodeIds.stream().allMatch(rollbackDetector::hasRegistered)
                || rollbackDetector.listSummaries().size() > nodeIds.size() / 2;
    }

    private boolean hasHealthyMajority(ShardInfo shard, Predicate<LogSession> condition) {
        int healthyCount = 0;
        for (String nodeId : shard.replicas()) {
            LogSession node = liveLogNodes.apply(nodeId);
            if (node != null && node.hasHealthyReplica(shard.id()) && condition.test(node)) {
                healthyCount++;
            }
        }
        return healthyCount >= shard.countMajority();
    }

    /**
     * Whether the process has founded the shard, or ran in a term in which this metadata served. A later process may have an empty or
     * old directory, and become healthy through a leader with newer metadata, which does not change its copy.
     */
    private boolean hasContinuousCopy(ShardInfo shard, LogSession node) {
        if (shard.foundingIncarnations().contains(node.getIncarnation())) {
            return true;
        }
        NodeMessage.RegisterLogNode registration = node.getRegistration();
        MetadataExcerpt copy = registration.metadata();
        if (copy == null
                || !Long.valueOf(node.getIncarnation()).equals(initialIncarnationsByNodeId.get(node.getNodeId()))) {
            return false;
        }
        MetadataPosition startPosition = registration.startPosition();
        return (startPosition == null ? copy.firstPosition() : startPosition).termNumber() <= initialServedTermNumber;
    }
}
