package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.JobBackup;
import dev.gangway.coordinator.metadata.LossRecords;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataHistory;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Rollback;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the metadata with the copies that log nodes present during one term.
 *
 * <ol>
 *   <li>A copy that the metadata's history does not contain stops the term's timers, and is proposed as a {@link
 *       Rollback}.
 *   <li>A deposed leader is behind the log too, but cannot commit that proposal.
 *   <li>A term whose metadata has a rollback accepts no node. It only collects the copies, which show whether
 *       the metadata is {@linkplain #findCompleteHistory only old}, or the history has forked.
 *   <li>A copy from before the oldest recorded term may be an old directory's or another history's. If the metadata
 *       would change its data, it counts as another history until other nodes can serve the metadata's. That ends the wait.
 * </ol>
 */
public final class MetadataRollbackDetector {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataRollbackDetector.class);

    /** Every running log node tries the active coordinator within this time. */
    private static final long COLLECTION_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(AwaitedNodes.GRACE_MS);

    private final LeaderClock clock;
    private final MetadataStore store;
    private final long termStartNs;
    private final Map<String, NodeMessage.RegisterLogNode> registrationsByNodeId = new TreeMap<>();

    /** The newest copy of each term that the metadata does not contain. */
    private final Map<Long, History> logHistoriesByTermId = new TreeMap<>();

    /** The nodes whose copy precedes the recorded terms, and has data that the metadata would change. */
    private final Set<String> unverifiedNodeIds = new TreeSet<>();

    MetadataRollbackDetector(LeaderClock clock, MetadataStore store) {
        this.clock = clock;
        this.store = store;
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

    /** Whether running log nodes may not yet have presented their copies. */
    public boolean isCollecting() {
        return clock.getNanoTime() - termStartNs < COLLECTION_PERIOD_NS;
    }

    /** A node with an empty directory registers without a copy. */
    public boolean hasRegistered(String nodeId) {
        return registrationsByNodeId.containsKey(nodeId);
    }

    public NodeMessage.@Nullable RegisterLogNode findRegistration(String nodeId) {
        return registrationsByNodeId.get(nodeId);
    }

    public boolean storesShard(History history, int shardId) {
        return listNodeIds(history).stream()
                .map(registrationsByNodeId::get)
                .anyMatch(registration -> registration.storedShardIds().contains(shardId));
    }

    /** The {@linkplain MetadataExcerpt#createSummary summary} of each node's copy. */
    public List<MetadataExcerpt> listSummaries() {
        return registrationsByNodeId.values().stream()
                .flatMap(registration -> Stream.ofNullable(registration.metadata()))
                .toList();
    }

    /** The coordinators' history, and then those of the log nodes that no other copy continues. */
    public List<History> listHistories() {
        List<History> histories = new ArrayList<>(List.of(getOwnHistory()));
        logHistoriesByTermId.values().stream()
                .filter(history -> logHistoriesByTermId.values().stream()
                        .noneMatch(other -> !other.getId().equals(history.getId())
                                && other.terms().recordsPosition(history.terms().position())))
                .forEach(histories::add);
        return histories;
    }

    /**
     * Returns the history that contains every state under which a shard has served, so that no record is given up. The other
     * histories have only what restored coordinators have sent to an empty or stale node. Returns nothing after a fork, and also
     * while the coordinators have the replicas to serve their own history, as after the restore of a cold copy.
     */
    public Optional<History> findCompleteHistory() {
        if (!logHistoriesByTermId.isEmpty() && canServeOwnHistory()) {
            return Optional.empty();
        }
        return listHistories().stream()
                .filter(this::containsServedMetadata)
                .filter(history -> listSummaries().stream()
                        .map(MetadataExcerpt::servedPosition)
                        .allMatch(position -> isInUnservedTerm(position) || history.containsPosition(position)))
                .max(Comparator.comparingLong(history ->
                        history.copy() == null ? -1 : history.copy().topology().version()));
    }

    /**
     * Whether {@code position} is in a term of the coordinators' history after the last one in which it has served. A node may have
     * followed a leader with other metadata while it received such a position.
     */
    private boolean isInUnservedTerm(MetadataPosition position) {
        LossRecords records = store.getCommitted().getLossRecords();
        return position.termNumber() > records.getServedPosition().termNumber()
                && records.getHistory().recordsPosition(position);
    }

    /** Whether the metadata's consumer offsets count the records of {@code history}. */
    public boolean containsServedMetadata(History history) {
        return history.copy() == null
                || history.containsPosition(
                        store.getCommitted().getLossRecords().getServedPosition());
    }

    /** The registered nodes whose directory has a state of {@code history}. */
    public List<String> listNodeIds(History history) {
        return registrationsByNodeId.values().stream()
                .filter(node -> node.metadata() != null
                        && history.containsPosition(node.metadata().position()))
                .map(NodeMessage.RegisterLogNode::nodeId)
                .toList();
    }

    /** What the cluster waits for; null without a rollback. */
    public @Nullable String describeWait() {
        Rollback rollback = findRollback();
        if (rollback == null) {
            return null;
        }
        String histories = listHistories().stream().map(this::describeHistory).collect(Collectors.joining(", "));
        return findCompleteHistory().isPresent()
                ? rollback.describeWait()
                        + ". After the restore of a cold copy, add `--keep-history ID` to choose among " + histories
                : "the cluster's history has forked, as after the restore of a snapshot: " + histories
                        + ". Start every log node, and run `cluster force-recovery --accept-data-loss --keep-history ID`";
    }

    private String describeHistory(History history) {
        return "history " + history.getId() + " (" + (history.copy() == null ? "the coordinators' own; " : "")
                + history.terms().position() + "; log nodes " + listNodeIds(history) + ")";
    }

    private History getOwnHistory() {
        return new History(store.getCommitted().getLossRecords().getHistory(), null);
    }

    /** {@code registration} is that of a node of this cluster. Returns why the node is refused, or null. */
    @Nullable
    String checkRegistration(NodeMessage.RegisterLogNode registration) {
        String nodeId = registration.nodeId();
        MetadataExcerpt copy = registration.metadata();
        if (copy == null) {
            registrationsByNodeId.put(nodeId, registration.createSummary());
            return null;
        }
        Metadata metadata = store.getCommitted();
        MetadataHistory history = metadata.getLossRecords().getHistory();
        boolean inHistory = history.containsPosition(copy.position());
        boolean hasKnownIds = copy.topology().version() <= metadata.getTopologyVersion()
                && registration.storedShardIds().stream().allMatch(shardId -> shardId < metadata.getNextShardId());
        if (inHistory && !history.recordsPosition(copy.position()) && changesStoredData(metadata, nodeId, copy)) {
            inHistory = hasKnownIds && canServeOwnHistory();
            if (hasKnownIds) {
                unverifiedNodeIds.add(nodeId);
            }
            if (!inHistory && findRollback() == null && isCollecting()) {
                return "its data directory precedes the metadata's recorded history, so the other log nodes must register first";
            }
        }
        if (inHistory && hasTopicIdConflict(metadata, copy)) {
            return "its data directory has other topics under the ids of this cluster's, so it is from an abandoned history. Move the directory away, and restart the node";
        }
        registrationsByNodeId.put(nodeId, registration.createSummary());
        History known = logHistoriesByTermId.get(copy.position().termId());
        if (!inHistory && (known == null || known.terms().position().precedes(copy.position()))) {
            MetadataHistory terms = new MetadataHistory(JobBackup.readTerms(copy.encodedJobs()), copy.position());
            logHistoriesByTermId.put(copy.position().termId(), new History(terms, copy));
        }
        Rollback recorded = findRollback();
        if (recorded == null && !(inHistory && hasKnownIds)) {
            Rollback rollback =
                    new Rollback(nodeId, copy.position(), copy.topology().version(), history.position());
            clock.stop();
            store.proposeChanges(
                    List.of(new Change.RecordRollback(rollback)), () -> LOG.error("{}", rollback.describeWait()));
        } else if (recorded != null && unverifiedNodeIds.contains(recorded.nodeId()) && canServeOwnHistory()) {
            store.proposeChanges(List.of(new Change.RecordRollback(null)));
        }
        return null;
    }

    /** Whether the directories of the coordinators' history include a majority of some shard's replicas, without those that were empty. */
    private boolean canServeOwnHistory() {
        List<String> nodeIds = listNodeIds(getOwnHistory());
        Collection<ShardInfo> shards = store.getCommitted().getShards();
        return shards.isEmpty()
                ? !nodeIds.isEmpty()
                : shards.stream()
                        .anyMatch(shard -> nodeIds.stream()
                                        .filter(shard.replicas()::contains)
                                        .filter(this::hasServedDirectory)
                                        .count()
                                >= shard.countMajority());
    }

    private boolean hasServedDirectory(String nodeId) {
        MetadataExcerpt copy = Objects.requireNonNull(findRegistration(nodeId)).metadata();
        return copy != null && !isInUnservedTerm(copy.firstPosition());
    }

    private static boolean hasTopicIdConflict(Metadata metadata, MetadataExcerpt copy) {
        return copy.topology().topics().stream().anyMatch(topic -> {
            Topic known = metadata.findTopic(topic.id());
            return known != null && !known.info().name().equals(topic.name());
        });
    }

    /** Whether the metadata has deleted or altered a topic of {@code copy}, or has retired a replica of the node. */
    private static boolean changesStoredData(Metadata metadata, String nodeId, MetadataExcerpt copy) {
        ShardDeletions deletions = metadata.getLossRecords().getDeletions();
        return copy.topology().shards().stream()
                        .anyMatch(shard -> shard.hasCopy(nodeId) && deletions.includesCopy(shard.id(), nodeId))
                || copy.topology().topics().stream().anyMatch(topic -> {
                    Topic known = metadata.findTopic(topic.id());
                    return known == null || !known.info().equals(topic);
                });
    }
}
