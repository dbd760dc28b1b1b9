package dev.gangway.log.kafka;

import dev.gangway.log.fault.ClientQueue;
import dev.gangway.log.fault.ClientQueueMonitor;
import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.memory.SharedBudget;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.GroupListing;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Permissions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** The log and the coordinator of several nodes, in memory. Each topic is one shard, with the topic's id. */
final class InMemoryCluster {
    private final List<LogNodeInfo> nodes = new ArrayList<>();
    private final List<TopicInfo> topics = new ArrayList<>();
    private final Map<List<Integer>, Partition> partitions = new HashMap<>();
    private final Map<String, Map<List<Integer>, ConsumerOffset>> offsets = new HashMap<>();
    private final Map<String, GroupMembership> memberships = new HashMap<>();
    private final List<IntConsumer> shardListeners = new ArrayList<>();
    final List<Runnable> rejoinListeners = new CopyOnWriteArrayList<>();
    volatile boolean failingOver;
    /** Offsets below it are a backlog. */
    volatile long backlogEndOffset;

    volatile long appendBytesPerSecond;
    private final List<PartitionService.AbortReason> abortReasons = new ArrayList<>();
    private final AtomicInteger clientCloseCount = new AtomicInteger();
    private final List<Boolean> producerCloses = new ArrayList<>();
    private LogTopology topology;
    private long topologyVersion;
    private int nextTopicId = 1;
    private int readCount;
    /** If it is positive, every read lasts this long, as on a disk. */
    volatile long readDelayNs;

    private long runningReadBytes;
    private long maxRunningReadBytes;

    synchronized PartitionService addNode(String nodeId, Address kafkaAddress, EventLoop loop) {
        nodes.add(new LogNodeInfo(nodeId, nodes.size(), kafkaAddress, kafkaAddress, true));
        publishTopology();
        return new Service(nodeId, loop);
    }

    synchronized void setAlive(int brokerId, boolean alive) {
        LogNodeInfo node = nodes.get(brokerId);
        nodes.set(brokerId, new LogNodeInfo(node.id(), brokerId, node.address(), node.kafkaAddress(), alive));
        publishTopology();
    }

    synchronized void addTopic(String name, TopicKind kind, int partitionCount, long retentionMs) {
        int id = nextTopicId++;
        topics.add(new TopicInfo(id, name, kind, partitionCount, List.of(id), retentionMs, TopicInfo.UNLIMITED));
        publishTopology();
    }

    synchronized void addCorrectionsTopic(String name, List<String> rowTopics) {
        addTopic(name, TopicKind.OUTPUT, 1, 1000);
        topics.add(topics.remove(topics.size() - 1).replaceRowTopics(rowTopics));
        publishTopology();
    }

    int getClientCloseCount() {
        return clientCloseCount.get();
    }

    synchronized List<PartitionService.AbortReason> getAbortReasons() {
        return List.copyOf(abortReasons);
    }

    /** The argument {@code orderly} of each {@code closeProducerConnection}. */
    synchronized List<Boolean> getProducerCloses() {
        return List.copyOf(producerCloses);
    }

    synchronized List<Integer> getStoredCodecIds() {
        return partitions.values().stream()
                .flatMap(partition -> partition.batches.values().stream())
                .map(batch -> batch[RecordBatches.ATTRIBUTES_OFFSET + 1] & RecordBatches.COMPRESSION_MASK)
                .toList();
    }

    synchronized int getReadCount() {
        return readCount;
    }

    /** The most bytes that delayed reads have held at one time. */
    synchronized long getMaxRunningReadBytes() {
        return maxRunningReadBytes;
    }

    private synchronized void addRunningReadBytes(int byteCount) {
        runningReadBytes += byteCount;
        maxRunningReadBytes = Math.max(maxRunningReadBytes, runningReadBytes);
    }

    /** The first live node leads every shard. */
    private void publishTopology() {
        String leader = nodes.stream()
                .filter(LogNodeInfo::alive)
                .findFirst()
                .map(LogNodeInfo::id)
                .orElse("");
        List<String> replicas = nodes.stream().map(LogNodeInfo::id).toList();
        List<ShardInfo> shards = topics.stream()
                .map(topic -> new ShardInfo(topic.id(), topic.kind(), 0, replicas, leader, 0, 0, List.of(), List.of()))
                .toList();
        topology = new LogTopology("test-cluster", ++topologyVersion, List.copyOf(nodes), List.copyOf(topics), shards);
        topics.forEach(topic -> shardListeners.forEach(listener -> listener.accept(topic.id())));
    }

    private synchronized Reply applyRequest(NodeMessage message) {
        if (message instanceof NodeMessage.FetchJobSchema fetch) {
            return new Reply(0, Reply.Status.NOT_FOUND, "no job has name=" + fetch.jobName(), List.of());
        }
        Reply.Status status = Reply.Status.OK;
        if (message instanceof NodeMessage.CreateTopic create) {
            if (topics.stream().anyMatch(topic -> topic.name().equals(create.name()))) {
                status = Reply.Status.ALREADY_EXISTS;
            } else if (!create.validateOnly() && create.partitionCount() <= 1000) {
                addTopic(create.name(), TopicKind.INPUT, create.partitionCount(), create.retentionMs());
            }
        } else if (message instanceof NodeMessage.DeleteTopic delete) {
            if (topics.stream().noneMatch(topic -> topic.name().equals(delete.name()))) {
                status = Reply.Status.NOT_FOUND;
            } else if (!delete.validateOnly()) {
                topics.removeIf(topic -> topic.name().equals(delete.name()));
                publishTopology();
            }
        } else if (message instanceof NodeMessage.CommitOffsets commit) {
            commit.offsets()
                    .forEach(offset -> offsets.computeIfAbsent(commit.consumerGroup(), key -> new HashMap<>())
                            .put(List.of(offset.topicId(), offset.partition()), offset));
        } else if (message instanceof NodeMessage.StoreMembership store) {
            memberships.put(store.consumerGroup(), store.membership());
            memberships.values().removeIf(stored -> stored.members().isEmpty());
        } else if (message instanceof NodeMessage.FetchOffsets fetch) {
            List<ConsumerOffset> committed = List.copyOf(
                    offsets.getOrDefault(fetch.consumerGroup(), Map.of()).values());
            return new Reply(0, status, "", committed, memberships.get(fetch.consumerGroup()), List.of(), 1, 0);
        } else if (message instanceof NodeMessage.DeleteGroup delete) {
            status = offsets.remove(delete.consumerGroup()) == null ? Reply.Status.NOT_FOUND : status;
        } else if (message instanceof NodeMessage.ListGroups) {
            Map<String, GroupListing> groups = new TreeMap<>();
            offsets.keySet().forEach(name -> groups.put(name, new GroupListing(name, "", false)));
            memberships.forEach(
                    (name, stored) -> groups.put(name, new GroupListing(name, stored.protocolType(), true)));
            return new Reply(0, status, "", List.of(), null, List.copyOf(groups.values()), 1, 0);
        }
        return new Reply(0, status, status.name(), List.of());
    }

    private synchronized Partition getPartition(int topicId, int partition) {
        return partitions.computeIfAbsent(List.of(topicId, partition), key -> new Partition());
    }

    private synchronized long appendBatch(int topicId, int index, ByteBuf batch, long timeMs) {
        Partition partition = getPartition(topicId, index);
        long baseOffset = partition.endOffset;
        batch.setLong(RecordBatches.BASE_OFFSET_OFFSET, baseOffset)
                .setLong(RecordBatches.MAX_TIMESTAMP_OFFSET, timeMs)
                .setShort(
                        RecordBatches.ATTRIBUTES_OFFSET,
                        batch.getShort(RecordBatches.ATTRIBUTES_OFFSET) | RecordBatches.LOG_APPEND_TIME_FLAG)
                .setInt(RecordBatches.CRC_OFFSET, RecordBatches.computeCrc(batch, 0));
        partition.batches.put(baseOffset, ByteBufUtil.getBytes(batch));
        partition.endOffset += batch.getInt(RecordBatches.RECORD_COUNT_OFFSET);
        batch.release();
        shardListeners.forEach(listener -> listener.accept(topicId));
        return baseOffset;
    }

    /** Appends a batch as a job does, with a timestamp for each record, to partition 0. */
    synchronized void appendRows(int topicId, long... timestampsMs) {
        Partition partition = getPartition(topicId, 0);
        SimpleRecord[] rows = Arrays.stream(timestampsMs)
                .mapToObj(timestampMs -> new SimpleRecord(timestampMs, new byte[1]))
                .toArray(SimpleRecord[]::new);
        MemoryRecords batch = MemoryRecords.withRecords(partition.endOffset, Compression.NONE, rows);
        partition.batches.put(partition.endOffset, Utils.toArray(batch.buffer()));
        partition.endOffset += rows.length;
    }

    private static final class Partition {
        final TreeMap<Long, byte[]> batches = new TreeMap<>();
        long endOffset;
    }

    /** Completes produce calls after a random delay, so that their order differs from the order of the requests. */
    private final class Service implements PartitionService {
        private final String nodeId;
        private final EventLoop loop;

        Service(String nodeId, EventLoop loop) {
            this.nodeId = nodeId;
            this.loop = loop;
        }

        @Override
        public LogTopology getTopology() {
            synchronized (InMemoryCluster.this) {
                return topology;
            }
        }

        @Override
        public void appendBatches(long connectionId, ProducerClient client, int topicId, List<ProducedBatch> batches) {
            batches.forEach(batch ->
                    appendBatch(topicId, batch.partition(), batch.data().retain(), batch.callback()));
        }

        private void appendBatch(int topicId, int partition, ByteBuf batch, Consumer<ProduceResult> callback) {
            if (getOffsetRange(topicId, partition).status() != Status.OK) {
                batch.release();
                callback.accept(new ProduceResult(Status.NOT_LEADER, -1, -1));
                return;
            }
            long timeMs = loop.getCurrentTimeMs();
            ProduceResult result = new ProduceResult(
                    Status.OK, InMemoryCluster.this.appendBatch(topicId, partition, batch, timeMs), timeMs);
            loop.scheduleTask(loop.getRandom().nextLong(2_000_000), () -> callback.accept(result));
        }

        @Override
        public ClientQueue createClientQueue() {
            return new ClientQueueMonitor(loop).createQueue();
        }

        @Override
        public void reportRetry(long connectionId, int topicId, int partition) {}

        @Override
        public void reportAbort(long connectionId, Permissions permissions, AbortReason reason) {
            synchronized (InMemoryCluster.this) {
                abortReasons.add(reason);
            }
        }

        @Override
        public void recordProducerStart() {}

        @Override
        public Runnable addBlockedProducer() {
            return () -> {};
        }

        @Override
        public void recordClientClose() {
            clientCloseCount.incrementAndGet();
        }

        @Override
        public void closeProducerConnection(long connectionId, boolean orderly) {
            synchronized (InMemoryCluster.this) {
                producerCloses.add(orderly);
            }
        }

        @Override
        public OffsetRange getOffsetRange(int topicId, int partition) {
            synchronized (InMemoryCluster.this) {
                boolean leads = topology.shards().stream()
                        .anyMatch(
                                shard -> shard.id() == topicId && shard.leader().equals(nodeId));
                return new OffsetRange(
                        leads ? Status.OK : Status.NOT_LEADER, 0, getPartition(topicId, partition).endOffset);
            }
        }

        @Override
        public void readPartition(int topicId, int index, long offset, int maxBytes, Consumer<ReadResult> callback) {
            ByteBuf batches = Unpooled.directBuffer();
            Status status = Status.OK;
            synchronized (InMemoryCluster.this) {
                readCount++;
                Partition partition = getPartition(topicId, index);
                if (offset < 0 || offset > partition.endOffset) {
                    status = Status.OFFSET_OUT_OF_RANGE;
                } else if (offset < partition.endOffset) {
                    for (byte[] batch : partition
                            .batches
                            .tailMap(partition.batches.floorKey(offset))
                            .values()) {
                        if (batches.isReadable() && batches.readableBytes() + batch.length > maxBytes) {
                            break;
                        }
                        batches.writeBytes(batch);
                    }
                }
            }
            ReadResult result = new ReadResult(status, batches);
            if (readDelayNs > 0) {
                addRunningReadBytes(batches.readableBytes());
                loop.scheduleTask(readDelayNs, () -> {
                    addRunningReadBytes(-batches.readableBytes());
                    callback.accept(result);
                });
            } else if (loop.getRandom().nextBoolean()) {
                callback.accept(result);
            } else {
                loop.executeTask(() -> callback.accept(result));
            }
        }

        @Override
        public void findOffset(int topicId, int partition, long timestampMs, Consumer<TimestampResult> callback) {
            TimestampResult result;
            synchronized (InMemoryCluster.this) {
                result = getPartition(topicId, partition).batches.entrySet().stream()
                        .map(entry -> new TimestampResult(
                                Status.OK,
                                entry.getKey(),
                                Unpooled.wrappedBuffer(entry.getValue()).getLong(RecordBatches.MAX_TIMESTAMP_OFFSET)))
                        .filter(candidate -> candidate.timestampMs() >= timestampMs)
                        .findFirst()
                        .orElse(new TimestampResult(Status.OK, -1, -1));
            }
            callback.accept(result);
        }

        @Override
        public boolean isBacklog(int topicId, int partition, long offset) {
            return offset < backlogEndOffset;
        }

        @Override
        public long getAppendBytesPerSecond() {
            return appendBytesPerSecond;
        }

        @Override
        public boolean isFailingOver(int topicId) {
            return failingOver;
        }

        @Override
        public void setRejoinListener(Runnable listener) {
            rejoinListeners.add(() -> loop.executeTask(listener));
        }

        @Override
        public void setShardListener(IntConsumer listener) {
            synchronized (InMemoryCluster.this) {
                shardListeners.add(shardId -> loop.executeTask(() -> listener.accept(shardId)));
            }
        }

        @Override
        public void confirmLeadership(int shardId, Consumer<Boolean> callback) {
            callback.accept(true);
        }

        @Override
        public boolean isIsolated() {
            return false;
        }

        @Override
        public void setIsolationListener(Runnable listener) {}

        @Override
        public Set<String> getUnusableNodeIds() {
            return Set.of();
        }

        @Override
        public boolean hasSilentPeer() {
            return false;
        }

        @Override
        public long requestCoordinator(LongFunction<NodeMessage> requestFactory, Consumer<Reply> callback) {
            Reply reply = applyRequest(requestFactory.apply(0));
            loop.executeTask(() -> callback.accept(reply));
            return 0;
        }

        /** The reply is already scheduled. */
        @Override
        public void expediteRequest(long requestId) {}

        @Override
        public SharedBudget getSharedBudget() {
            return SharedBudget.createUnlimited();
        }
    }
}
