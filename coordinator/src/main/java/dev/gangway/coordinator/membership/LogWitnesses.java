package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.JobBackup;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataHistory;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Rollback;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.cluster.MetadataCopy;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.control.NodeMessage;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the metadata with the copies that log nodes present during one term.
 *
 * <ol>
 *   <li>A copy that the metadata's history does not contain stops the term's timers, and is proposed as a {@link
 *       Rollback}.
 *   <li>The exception is a node with an {@linkplain #hasAbandonedHistory abandoned history}, which is refused.
 *   <li>A copy from before the oldest recorded term may be an old directory's or another history's. If the metadata
 *       would change its topics or delete its replicas, the other nodes decide.
 *   <li>A deposed leader is behind the log too, but cannot commit that proposal.
 *   <li>A term whose metadata has a rollback accepts no node. It only collects the copies, from which the operator's
 *       consent restores the topology.
 * </ol>
 */
public final class LogWitnesses {
    private static final Logger LOG = LoggerFactory.getLogger(LogWitnesses.class);

    /** Every running log node tries the active coordinator within this time. */
    private static final long COLLECTION_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(AwaitedNodes.GRACE_MS);

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Map<String, LogSession> sessionsByNodeId;
    private final long termStartNs;
    private final Map<String, MetadataCopy> summariesByNodeId = new TreeMap<>();
    private final Map<Long, MetadataCopy> newerCopiesByTermId = new TreeMap<>();
    private final Map<String, NodeMessage.RegisterLogNode> registrationsByNodeId = new TreeMap<>();

    /** The nodes whose copy the metadata contains, and whose directory has served a shard. */
    private final Set<String> confirmingNodeIds = new TreeSet<>();

    /** The nodes whose copy is outside the history, and that are unknown, or lack the creation of a known topic. */
    private final Map<String, MetadataPosition> divergentPositionsByNodeId = new TreeMap<>();

    /** The nodes whose copy precedes the recorded terms and differs from the metadata, until they are admitted. */
    private final Set<String> unverifiedNodeIds = new TreeSet<>();

    /** The nodes that have presented a copy within the history with a topic id conflict, and were not refused. */
    private final Set<String> conflictingNodeIds = new TreeSet<>();

    /** The terms in the copies of each term, by its first position. A waiting node presents its copy repeatedly. */
    private final Map<MetadataPosition, List<MetadataPosition>> decodedTerms = new HashMap<>();

    private boolean confirmed;
    private boolean hasDeferredRegistration;

    enum CheckResult {
        /** The copy is contained in the metadata, or is evidence of a rollback. */
        RECORDED,
        /** The node must try again, when the other nodes have presented their copies. */
        DEFERRED,
        /** The copy precedes the recorded terms, and under half of the log nodes have confirmed the metadata. */
        UNVERIFIED_HISTORY,
        ABANDONED_HISTORY
    }

    LogWitnesses(LeaderClock clock, MetadataStore store, Map<String, LogSession> sessionsByNodeId) {
        this.clock = clock;
        this.store = store;
        this.sessionsByNodeId = sessionsByNodeId;
        termStartNs = clock.getNanoTime();
        if (findRollback() != null) {
            clock.stop();
        }
    }

    /** The rollback that this term has proposed, or that is committed. */
    public @Nullable Rollback findRollback() {
        Rollback proposed = store.getProposed().getLossRecords().getRollback();
        return proposed != null
                ? proposed
                : store.getCommitted().getLossRecords().getRollback();
    }

    /**
     * Whether ids may be allocated: a majority of some shard's replicas has registered and not contradicted the
     * metadata. Before that no shard can work, so waiting costs nothing.
     */
    public boolean isConfirmed() {
        Collection<ShardInfo> shards = store.getCommitted().getShards();
        confirmed =
                confirmed || shards.isEmpty() || shards.stream().anyMatch(shard -> hasRegisteredMajority(shard, shard));
        return confirmed && findRollback() == null;
    }

    /** Like {@link #isConfirmed()}, but does not wait for the replicas that the uncommitted {@code next} abandons. */
    public boolean isConfirmed(Metadata next) {
        return isConfirmed()
                || (findRollback() == null
                        && store.getCommitted().getShards().stream()
                                .anyMatch(shard -> hasRegisteredMajority(
                                        shard, Objects.requireNonNullElse(next.findShard(shard.id()), shard))));
    }

    /** Whether running log nodes may not yet have presented their copies. A deferred node needs a second period. */
    public boolean isCollecting() {
        return clock.getNanoTime() - termStartNs < (hasDeferredRegistration ? 2 : 1) * COLLECTION_PERIOD_NS;
    }

    /**
     * Whether the node's copy diverges from metadata that a majority of every shard's replicas confirms, as after the
     * restore of a cold copy. Versions and term numbers cannot order two such histories. A replica that is newer than
     * restored metadata counts as confirming if its copy and the node's have forked.
     */
    public boolean hasAbandonedHistory(String nodeId) {
        Collection<ShardInfo> shards = store.getCommitted().getShards();
        MetadataPosition position = divergentPositionsByNodeId.get(nodeId);
        return position != null
                && !shards.isEmpty()
                && shards.stream().allMatch(shard -> hasMajorityAgainst(shard, position));
    }

    /** A node with an empty directory registers without a copy. */
    public boolean hasRegistered(String nodeId) {
        return registrationsByNodeId.containsKey(nodeId);
    }

    public NodeMessage.@Nullable RegisterLogNode findRegistration(String nodeId) {
        return registrationsByNodeId.get(nodeId);
    }

    public boolean storesShard(int shardId) {
        return registrationsByNodeId.values().stream()
                .anyMatch(registration -> registration.storedShardIds().contains(shardId));
    }

    /** The {@linkplain MetadataCopy#createSummary summary} of each node's copy, except those of an abandoned history. */
    public Collection<MetadataCopy> getSummaries() {
        return summariesByNodeId.entrySet().stream()
                .filter(entry -> !hasAbandonedHistory(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** The newest complete copy from the term with {@code termId}; null if the metadata's history contains it. */
    public @Nullable MetadataCopy findNewerCopy(long termId) {
        return newerCopiesByTermId.get(termId);
    }

    /** {@code registration} is that of a node of this cluster. */
    CheckResult checkRegistration(NodeMessage.RegisterLogNode registration) {
        String nodeId = registration.nodeId();
        MetadataCopy copy = registration.metadata();
        if (copy == null) {
            registrationsByNodeId.put(nodeId, registration.createSummary());
            return CheckResult.RECORDED;
        }
        Metadata metadata = store.getCommitted();
        MetadataHistory history = metadata.getLossRecords().getHistory();
        confirmingNodeIds.remove(nodeId);
        divergentPositionsByNodeId.remove(nodeId);
        unverifiedNodeIds.remove(nodeId);
        boolean inHistory = history.containsPosition(copy.position());
        if (inHistory && !history.recordsPosition(copy.position()) && changesStoredData(metadata, nodeId, copy)) {
            unverifiedNodeIds.add(nodeId);
            if (2 * unverifiedNodeIds.size() > metadata.getLogNodes().size()) {
                inHistory = false;
            } else if (findRollback() == null) {
                if (2 * countConfirmingNodes(metadata) < metadata.getLogNodes().size()) {
                    return CheckResult.UNVERIFIED_HISTORY;
                }
                unverifiedNodeIds.remove(nodeId);
            }
        }
        // A consent accepts whole terms, even those of a history that it does not adopt.
        if (inHistory && findRollback() == null && hasTopicIdConflict(metadata, copy)) {
            CheckResult result = checkConflictingNode(metadata, nodeId);
            if (result != CheckResult.RECORDED) {
                return result;
            }
        }
        if (!inHistory) {
            decodedTerms.computeIfAbsent(
                    getTermStart(copy.position()), termStart -> JobBackup.readTerms(copy.encodedJobs()));
        }
        boolean contained = inHistory
                && copy.topology().version() <= metadata.getTopologyVersion()
                && registration.storedShardIds().stream().allMatch(shardId -> shardId < metadata.getNextShardId());
        if (contained && copy.servedVersion() > 0 && !unverifiedNodeIds.contains(nodeId)) {
            confirmingNodeIds.add(nodeId);
        } else if (!inHistory
                && (metadata.findLogNode(nodeId) == null
                        || hasTopicIdConflict(metadata, copy)
                        || lacksTopicCreation(metadata, copy))) {
            divergentPositionsByNodeId.put(nodeId, copy.position());
            if (findRollback() == null && !metadata.getShards().isEmpty()) {
                if (hasAbandonedHistory(nodeId)) {
                    return CheckResult.ABANDONED_HISTORY;
                }
                if (clock.getNanoTime() - termStartNs < COLLECTION_PERIOD_NS) {
                    hasDeferredRegistration = true;
                    return CheckResult.DEFERRED;
                }
            }
        }
        registrationsByNodeId.put(nodeId, registration.createSummary());
        summariesByNodeId.put(nodeId, copy.createSummary());
        if (!inHistory) {
            newerCopiesByTermId.merge(
                    copy.position().termId(),
                    copy,
                    (known, other) -> known.position().precedes(other.position()) ? other : known);
        }
        if (!contained && findRollback() == null) {
            MetadataPosition position = metadata.getLossRecords().getPosition();
            Rollback rollback = new Rollback(
                    registration.nodeId(), copy.position(), copy.topology().version(), position);
            clock.stop();
            store.proposeChanges(
                    List.of(new Change.RecordRollback(rollback)), () -> LOG.error("{}", rollback.describeWait()));
        }
        return CheckResult.RECORDED;
    }

    /** Refuses the node only if every shard has a confirming majority, and admits it if some shard cannot have one. */
    private CheckResult checkConflictingNode(Metadata metadata, String nodeId) {
        conflictingNodeIds.add(nodeId);
        if (metadata.getShards().stream().anyMatch(this::requiresConflictingNode)) {
            return CheckResult.RECORDED;
        }
        if (metadata.getShards().stream().allMatch(shard -> hasMajority(shard, id -> isConfirming(id, shard)))) {
            conflictingNodeIds.remove(nodeId);
            return CheckResult.ABANDONED_HISTORY;
        }
        return CheckResult.DEFERRED;
    }

    private boolean requiresConflictingNode(ShardInfo shard) {
        return !hasMajority(shard, nodeId -> !conflictingNodeIds.contains(nodeId));
    }

    private static boolean hasTopicIdConflict(Metadata metadata, MetadataCopy copy) {
        return copy.topology().topics().stream().anyMatch(topic -> {
            Topic known = metadata.findTopic(topic.id());
            return known != null && !known.info().name().equals(topic.name());
        });
    }

    /** Whether the metadata's newest topic was created outside the history of {@code copy}. */
    private boolean lacksTopicCreation(Metadata metadata, MetadataCopy copy) {
        MetadataPosition creation = metadata.getLossRecords().getTopicCreationPosition();
        return creation != null && lacksPosition(copy.position(), creation);
    }

    /** Whether the decoded terms of the copy at {@code copyPosition} exclude {@code other}. False without terms. */
    private boolean lacksPosition(MetadataPosition copyPosition, MetadataPosition other) {
        List<MetadataPosition> terms = decodedTerms.getOrDefault(getTermStart(copyPosition), List.of());
        return !terms.isEmpty() && !new MetadataHistory(terms, copyPosition).containsPosition(other);
    }

    private static MetadataPosition getTermStart(MetadataPosition position) {
        return new MetadataPosition(position.termNumber(), position.termId(), 0);
    }

    /** Whether the metadata has deleted or altered a topic of {@code copy}, or has retired a replica of the node. */
    private static boolean changesStoredData(Metadata metadata, String nodeId, MetadataCopy copy) {
        ShardDeletions deletions = metadata.getLossRecords().getDeletions();
        return copy.topology().shards().stream()
                        .anyMatch(shard -> shard.hasCopy(nodeId) && deletions.includesCopy(shard.id(), nodeId))
                || copy.topology().topics().stream().anyMatch(topic -> {
                    Topic known = metadata.findTopic(topic.id());
                    return known == null || !known.info().equals(topic);
                });
    }

    private long countConfirmingNodes(Metadata metadata) {
        return metadata.getLogNodes().stream()
                .filter(node -> confirmingNodeIds.contains(node.id())
                        || metadata.getShards().stream().anyMatch(shard -> hasHealthyReplica(node.id(), shard.id())))
                .count();
    }

    private boolean hasMajorityAgainst(ShardInfo shard, MetadataPosition position) {
        return hasMajority(shard, nodeId -> isConfirming(nodeId, shard) || hasForkedFrom(nodeId, position));
    }

    private static boolean hasMajority(ShardInfo shard, Predicate<String> nodeFilter) {
        return shard.replicas().stream().filter(nodeFilter).count() >= shard.countMajority();
    }

    private boolean isConfirming(String nodeId, ShardInfo shard) {
        return confirmingNodeIds.contains(nodeId) || hasHealthyReplica(nodeId, shard.id());
    }

    /** Whether the node has served, is not divergent, and neither its copy nor that at {@code position} contains the other. */
    private boolean hasForkedFrom(String nodeId, MetadataPosition position) {
        MetadataCopy summary = summariesByNodeId.get(nodeId);
        return summary != null
                && summary.servedVersion() > 0
                && !divergentPositionsByNodeId.containsKey(nodeId)
                && lacksPosition(summary.position(), position)
                && lacksPosition(position, summary.position());
    }

    /** Covers a directory that began to serve only after its registration. */
    private boolean hasHealthyReplica(String nodeId, int shardId) {
        LogSession session = sessionsByNodeId.get(nodeId);
        ShardReport report = session == null ? null : session.findReport(shardId);
        return report != null
                && (report.state() == ShardReport.State.LEADING || report.state() == ShardReport.State.FOLLOWING);
    }

    private boolean hasRegisteredMajority(ShardInfo shard, ShardInfo next) {
        return shard.replicas().stream().filter(this::hasRegistered).count()
                >= Math.min(
                        shard.countMajority(),
                        shard.replicas().size() - next.abandonedReplicas().size());
    }
}
