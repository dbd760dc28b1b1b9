package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the replicas of shards. The first replica of a shard is its preferred leader, and preferred leaders are
 * balanced for each kind of shard.
 */
public final class ShardPlacer {
    static final int REPLICA_COUNT = 3;

    private static final int MIN_PARTITIONS_PER_SHARD = 2;

    private ShardPlacer() {}

    /** Creates the shards of an input topic, and returns their ids. */
    public static List<Integer> createInputShards(Transaction transaction, int partitionCount) {
        List<Integer> shardIds = new ArrayList<>();
        for (int index = countShards(transaction.getMetadata(), partitionCount); index > 0; index--) {
            List<LogNodeRecord> replicas = chooseReplicas(transaction.getMetadata(), TopicKind.INPUT);
            shardIds.add(createShard(transaction, TopicKind.INPUT, 0, replicas));
        }
        return List.copyOf(shardIds);
    }

    /** The shards of one job. Those with the same index have the same replicas and leader. */
    public record JobShards(List<Integer> outputShardIds, List<Integer> changelogShardIds) {}

    public static JobShards createJobShards(Transaction transaction, long jobId, int keyGroupCount) {
        List<Integer> outputShardIds = new ArrayList<>();
        List<Integer> changelogShardIds = new ArrayList<>();
        for (int index = countShards(transaction.getMetadata(), keyGroupCount); index > 0; index--) {
            List<LogNodeRecord> replicas = chooseReplicas(transaction.getMetadata(), TopicKind.OUTPUT);
            outputShardIds.add(createShard(transaction, TopicKind.OUTPUT, jobId, replicas));
            changelogShardIds.add(createShard(transaction, TopicKind.CHANGELOG, jobId, replicas));
        }
        return new JobShards(List.copyOf(outputShardIds), List.copyOf(changelogShardIds));
    }

    /** Replaces the changelog shards that a job lost when it ended. */
    public static List<Integer> createChangelogShards(Transaction transaction, long jobId, int shardCount) {
        return IntStream.range(0, shardCount)
                .mapToObj(index -> createShard(
                        transaction,
                        TopicKind.CHANGELOG,
                        jobId,
                        chooseReplicas(transaction.getMetadata(), TopicKind.CHANGELOG)))
                .toList();
    }

    /** Orders the nodes for one more replica beside {@code replicas}, best first. */
    static Comparator<LogNodeRecord> rankAdditionalReplicas(
            Metadata metadata, ReplicaLoad load, TopicKind kind, List<String> replicas) {
        return Comparator.comparing((LogNodeRecord node) -> !node.info().alive())
                .thenComparing(
                        node -> ReplicaSpread.measureSpread(metadata, ShardChanges.appendNode(replicas, node.id())),
                        Comparator.reverseOrder())
                .thenComparing(LogNodeRecord::mode)
                .thenComparingInt(node -> load.countReplicas(node.id(), kind))
                .thenComparingInt(node -> load.countReplicas(node.id()));
    }

    private static int countShards(Metadata metadata, int partitionCount) {
        long nodeCount = metadata.getLogNodes().stream()
                .filter(node -> node.mode() != NodeMode.REMOVED)
                .count();
        return (int) Math.max(1, Math.min(nodeCount, partitionCount / MIN_PARTITIONS_PER_SHARD));
    }

    private static List<LogNodeRecord> chooseReplicas(Metadata metadata, TopicKind kind) {
        ReplicaLoad load = new ReplicaLoad(metadata);
        List<LogNodeRecord> candidates = new ArrayList<>(metadata.getLogNodes());
        candidates.removeIf(node -> node.mode() == NodeMode.REMOVED);
        if (candidates.stream().filter(node -> node.info().alive()).count() >= REPLICA_COUNT) {
            candidates.removeIf(node -> !node.info().alive());
        }
        Comparator<LogNodeRecord> leaderOrder = Comparator.comparingInt(
                        (LogNodeRecord node) -> load.countLeaders(node.id(), kind))
                .thenComparingInt(node -> load.countLeaders(node.id()));
        List<String> replicas = new ArrayList<>();
        while (replicas.size() < REPLICA_COUNT && !candidates.isEmpty()) {
            LogNodeRecord next = Collections.min(
                    candidates,
                    replicas.isEmpty() ? leaderOrder : rankAdditionalReplicas(metadata, load, kind, replicas));
            candidates.remove(next);
            replicas.add(next.id());
        }
        List<LogNodeRecord> nodes = replicas.stream().map(metadata::getLogNode).toList();
        long aliveCount = nodes.stream().filter(node -> node.info().alive()).count();
        if (2 * aliveCount <= nodes.size()) {
            throw new AdminException(
                    AdminError.Kind.UNAVAILABLE,
                    "a new shard needs a majority of its replicas, but " + aliveCount + " of " + nodes.size()
                            + " log nodes are alive");
        }
        return nodes;
    }

    private static int createShard(Transaction transaction, TopicKind kind, long jobId, List<LogNodeRecord> replicas) {
        LogNodeRecord leader = replicas.stream()
                .filter(node -> node.info().alive())
                .min(Comparator.comparing(LogNodeRecord::mode))
                .orElseThrow();
        int shardId = transaction.getMetadata().getNextShardId();
        transaction.addChange(new Change.PutShard(new ShardInfo(
                shardId,
                kind,
                jobId,
                replicas.stream().map(LogNodeRecord::id).toList(),
                leader.id(),
                leader.incarnation(),
                1,
                replicas.stream().map(LogNodeRecord::incarnation).toList(),
                List.of())));
        return shardId;
    }
}
