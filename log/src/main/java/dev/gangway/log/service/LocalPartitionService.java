package dev.gangway.log.service;

import dev.gangway.log.fault.ClientQueue;
import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.input.InputWriter;
import dev.gangway.log.memory.SharedBudget;
import dev.gangway.log.node.NodeServices;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.partition.BatchQuery;
import dev.gangway.log.partition.ShardIndex;
import dev.gangway.log.partition.StoredBatch;
import dev.gangway.log.partition.StoredBatchReader;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Permissions;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Serves the Kafka endpoint from the shards that this node leads. */
final class LocalPartitionService implements PartitionService {
    private final NodeServices services;
    private final LocalNode node;
    private final ShardRegistry shards;
    private final CoordinatorRequests coordinatorRequests;
    private final NavigableSet<Integer> changedShardIds = new TreeSet<>();
    private IntConsumer shardListener = shardId -> {};
    private Runnable isolationListener = () -> {};
    private boolean isolated;

    LocalPartitionService(NodeServices services, ShardRegistry shards, CoordinatorRequests coordinatorRequests) {
        this.services = services;
        node = services.node();
        this.shards = shards;
        this.coordinatorRequests = coordinatorRequests;
    }

    /** Calls the listener from a task of its own, since it calls back into this service. */
    void reportShardChange(int shardId) {
        if (changedShardIds.add(shardId)) {
            node.getLoop().executeTask(() -> {
                changedShardIds.remove(shardId);
                shardListener.accept(shardId);
            });
        }
    }

    void updateIsolation(boolean hasCoordinator) {
        boolean wasIsolated = isolated;
        isolated = !hasCoordinator
                && services.peers().mayBeSuperseded()
                && shards.getShards().stream().allMatch(shard -> shard.getServingLeader() == null);
        if (isolated && !wasIsolated) {
            isolationListener.run();
        }
    }

    @Override
    public boolean isIsolated() {
        return isolated;
    }

    @Override
    public void setIsolationListener(Runnable listener) {
        isolationListener = listener;
    }

    @Override
    public void confirmLeadership(int shardId, Consumer<Boolean> callback) {
        Shard shard = shards.findShard(shardId);
        Leader leader = shard == null ? null : shard.getServingLeader();
        if (leader == null) {
            callback.accept(false);
        } else {
            leader.confirmLeadership(callback::accept);
        }
    }

    @Override
    public @Nullable LogTopology getTopology() {
        return node.getTopology().version() < 0 ? null : node.getTopology();
    }

    @Override
    public void appendBatches(long connectionId, ProducerClient client, int topicId, List<ProducedBatch> batches) {
        Map<Integer, List<ProducedBatch>> batchesByShardId = new TreeMap<>();
        TopicInfo topic = shards.findTopic(topicId);
        for (ProducedBatch batch : batches) {
            if (topic == null || topic.kind() != TopicKind.INPUT || !topic.hasPartition(batch.partition())) {
                batch.callback().accept(InputWriter.createRefusal(Status.UNKNOWN_PARTITION));
            } else {
                batchesByShardId
                        .computeIfAbsent(topic.findShardId(batch.partition()), shardId -> new ArrayList<>())
                        .add(batch);
            }
        }
        batchesByShardId.forEach((shardId, shardBatches) -> {
            // A redirect reaches its client without a refusal.
            boolean requestsRefresh = client.kind() != ProducerClient.Kind.REDIRECTED
                    && isIdempotent(shardBatches)
                    && services.faults().claimMetadataRefresh(topicId, connectionId);
            for (ProducedBatch batch : shardBatches) {
                services.faults()
                        .getFailovers()
                        .recordBatch(connectionId, client, topicId, batch.partition(), batch.data(), requestsRefresh);
            }
            produceToShard(connectionId, client, topicId, shardId, shardBatches, requestsRefresh);
        });
    }

    @Override
    public void recordInvalidBatch(long connectionId, int shardId, int partition) {
        Shard shard = shards.findShard(shardId);
        InputWriter writer = shard == null ? null : shard.getInputWriter();
        if (writer != null) {
            writer.getSequenceGaps().forgetRefusals(connectionId, partition);
        }
    }

    @Override
    public void recordConsumerWithBackoff(int shardId) {
        Shard shard = shards.findShard(shardId);
        if (shard != null && shard.getInfo().kind() == TopicKind.OUTPUT) {
            shard.recordClient(HandoverCost.BACKOFF);
        }
    }

    @Override
    public void reportRetry(long connectionId, int topicId, int partition) {
        services.reportRetry(connectionId, topicId, partition);
    }

    @Override
    public void reportAbort(long connectionId, Permissions permissions, AbortReason reason) {
        services.reportAbort(connectionId, permissions, reason);
    }

    private void produceToShard(
            long connectionId,
            ProducerClient client,
            int topicId,
            int shardId,
            List<ProducedBatch> batches,
            boolean requestsRefresh) {
        Shard shard = shards.findShard(shardId);
        if (shard == null) {
            services.refuseBatches(connectionId, topicId, batches, Status.NOT_LEADER);
            return;
        }
        shard.recordClient(ProduceForwarder.predictCost(
                client,
                isIdempotent(batches),
                client.usesTls() && services.faults().hasIrregularProducers(topicId)));
        if (!requestsRefresh
                && shard.getForwarding().forwardBatches(connectionId, client, batches, isIdempotent(batches))) {
            return;
        }
        long socketReadNs = services.faults().getReadBarrier().getReadThroughNs();
        Runnable append = () -> shard.getForwarding().submitDirectBatches(connectionId, batches, socketReadNs, () -> {
            if (requestsRefresh) {
                shard.refuseBatches(connectionId, topicId, batches, Status.NOT_LEADER);
            } else {
                shard.appendOrRefuse(connectionId, client, topicId, batches);
            }
        });
        if (shard.isBecomingLeader()) {
            if (!shard.expectsForwarding()) {
                // The producer's other batches wait behind these, as they would after a refusal.
                services.reportRefusal(connectionId, topicId, batches, Status.NOT_LEADER);
            }
            shard.submitRequest(new QueuedProduce(node, shard, batches, append));
        } else {
            append.run();
        }
    }

    private static boolean isIdempotent(List<ProducedBatch> batches) {
        return batches.get(0).isIdempotent();
    }

    @Override
    public void recordProducerStart() {
        services.faults().recordProducerStart();
    }

    @Override
    public Runnable addBlockedProducer() {
        return services.faults().getReadBarrier().addBlockedProducer();
    }

    @Override
    public ClientQueue createClientQueue() {
        return services.faults().getClientQueues().createQueue();
    }

    @Override
    public void recordClientClose() {
        services.faults().recordClientClose();
    }

    @Override
    public void closeProducerConnection(long connectionId, boolean orderly) {
        services.faults().getFailovers().removeConnection(connectionId, orderly, isIsolated());
        for (Shard shard : shards.getShards()) {
            InputWriter writer = shard.getInputWriter();
            if (orderly && writer != null) {
                writer.closeConnection(connectionId);
            } else if (orderly) {
                shard.getForwarding().closeConnection(connectionId);
            }
        }
    }

    @Override
    public OffsetRange getOffsetRange(int topicId, int partition) {
        Leader leader = findLeader(topicId, partition);
        if (leader == null) {
            return new OffsetRange(explainMissingLeader(topicId, partition), -1, -1);
        }
        int ordinal = findOrdinal(leader, topicId, partition);
        ShardIndex index = leader.getStore().getIndex();
        return new OffsetRange(Status.OK, index.getStartOffset(ordinal), index.getEndOffset(ordinal));
    }

    @Override
    public void readPartition(int topicId, int partition, long offset, int maxBytes, Consumer<ReadResult> callback) {
        Leader leader = findLeader(topicId, partition);
        if (leader == null) {
            callback.accept(new ReadResult(explainMissingLeader(topicId, partition), Unpooled.EMPTY_BUFFER));
        } else if (offset <= findMaxValidOffset(leader, findOrdinal(leader, topicId, partition))) {
            readBatches(leader, findOrdinal(leader, topicId, partition), offset, maxBytes, callback);
        } else {
            // The consumer may have seen this offset on a later leader.
            leader.confirmLeadership(confirmed -> {
                if (confirmed) {
                    readBatches(leader, findOrdinal(leader, topicId, partition), offset, maxBytes, callback);
                } else {
                    callback.accept(new ReadResult(Status.NOT_LEADER, Unpooled.EMPTY_BUFFER));
                }
            });
        }
    }

    /** A consumer that has read lost records waits at its offset for the records after the gap. */
    private static long findMaxValidOffset(Leader leader, int ordinal) {
        return Math.max(leader.getStore().getIndex().getEndOffset(ordinal), leader.getOffsetFloor());
    }

    private static void readBatches(
            Leader leader, int ordinal, long offset, int maxBytes, Consumer<ReadResult> callback) {
        ShardIndex index = leader.getStore().getIndex();
        if (offset < index.getStartOffset(ordinal) || offset > findMaxValidOffset(leader, ordinal)) {
            callback.accept(new ReadResult(Status.OFFSET_OUT_OF_RANGE, Unpooled.EMPTY_BUFFER));
            return;
        }
        Consumer<StoredBatchReader.@Nullable Result> onResult = result -> callback.accept(
                result == null
                        ? new ReadResult(Status.NOT_LEADER, Unpooled.EMPTY_BUFFER)
                        : new ReadResult(Status.OK, result.data()));
        leader.getStore()
                .getReader()
                .readBatches(
                        BatchQuery.fromOffset(ordinal, offset, maxBytes),
                        leader.getClientReads()
                                .<StoredBatchReader.Result>trackRead(
                                        onResult, result -> result.data().release()));
    }

    @Override
    public boolean isBacklog(int topicId, int partition, long offset) {
        Shard shard = findShard(topicId, partition);
        Leader leader = shard == null ? null : shard.getServingLeader();
        RecentAppends appends = shard == null ? null : shard.getRecentAppends();
        return leader != null && appends != null && appends.isBacklog(findOrdinal(leader, topicId, partition), offset);
    }

    @Override
    public long getAppendBytesPerSecond() {
        return shards.getAppendBytesPerSecond();
    }

    @Override
    public void findOffset(int topicId, int partition, long timestampMs, Consumer<TimestampResult> callback) {
        Leader leader = findLeader(topicId, partition);
        if (leader == null) {
            callback.accept(new TimestampResult(explainMissingLeader(topicId, partition), -1, -1));
            return;
        }
        Consumer<@Nullable List<StoredBatch>> onBatches = batches -> {
            if (batches == null || batches.isEmpty()) {
                callback.accept(new TimestampResult(batches == null ? Status.NOT_LEADER : Status.OK, -1, -1));
            } else {
                callback.accept(new TimestampResult(
                        Status.OK, batches.get(0).baseOffset(), batches.get(0).timestampMs()));
            }
        };
        leader.getStore()
                .getReader()
                .findFirstBatch(
                        findOrdinal(leader, topicId, partition),
                        timestampMs,
                        leader.getClientReads().<List<StoredBatch>>trackRead(onBatches, batches -> {}));
    }

    @Override
    public boolean isFailingOver(int topicId) {
        return services.faults().isFailingOver(topicId);
    }

    @Override
    public boolean hasSilentPeer() {
        return services.faults().hasSilentPeer();
    }

    @Override
    public Set<String> getUnusableNodeIds() {
        return services.faults().getFailovers().getUnusableNodeIds();
    }

    @Override
    public void setRejoinListener(Runnable listener) {
        services.faults().setRejoinListener(listener);
    }

    @Override
    public void setShardListener(IntConsumer listener) {
        shardListener = listener;
    }

    @Override
    public long requestCoordinator(
            LongFunction<NodeMessage> requestFactory, Consumer<CoordinatorMessage.Reply> callback) {
        return coordinatorRequests.sendRequest(requestFactory, callback);
    }

    @Override
    public void expediteRequest(long requestId) {
        coordinatorRequests.expediteRequest(requestId);
    }

    @Override
    public SharedBudget getSharedBudget() {
        return node.getBudgets().getShared();
    }

    private @Nullable TopicInfo findTopic(int topicId, int partition) {
        TopicInfo topic = shards.findTopic(topicId);
        return topic != null && topic.kind() != TopicKind.CHANGELOG && topic.hasPartition(partition) ? topic : null;
    }

    private @Nullable Shard findShard(int topicId, int partition) {
        TopicInfo topic = findTopic(topicId, partition);
        return topic == null ? null : shards.findShard(topic.findShardId(partition));
    }

    private @Nullable Leader findLeader(int topicId, int partition) {
        Shard shard = findShard(topicId, partition);
        return shard == null ? null : shard.getServingLeader();
    }

    private Status explainMissingLeader(int topicId, int partition) {
        return findTopic(topicId, partition) == null ? Status.UNKNOWN_PARTITION : Status.NOT_LEADER;
    }

    private static int findOrdinal(Leader leader, int topicId, int partition) {
        return leader.getStore().getState().getPartitions().findOrdinal(topicId, partition);
    }
}
