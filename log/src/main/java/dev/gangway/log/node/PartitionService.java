package dev.gangway.log.node;

import dev.gangway.log.fault.ClientQueue;
import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.memory.SharedBudget;
import dev.gangway.log.partition.ProducerTable;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Permissions;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the Kafka endpoint needs from the log node. Every method and callback runs on the node's event loop; a callback
 * runs exactly once, possibly inside the call.
 */
public interface PartitionService {
    /** Null until the first assignment arrives. */
    @Nullable
    LogTopology getTopology();

    /**
     * Appends one request's record batches to an input topic, and answers each once a majority has synced it. The
     * caller has validated structure and checksum, and keeps ownership of the batches, which the service retains if it needs them after the
     * call. The service checks the sequence number, and sets offset, append time, flags and checksum.
     *
     * @param connectionId identifies the producer if a batch has no producer id
     */
    void appendBatches(long connectionId, ProducerClient client, int topicId, List<ProducedBatch> batches);

    default void appendBatches(long connectionId, int topicId, List<ProducedBatch> batches) {
        appendBatches(connectionId, ProducerClient.UNKNOWN, topicId, batches);
    }

    /** Reports a batch that was refused before {@link #appendBatches}. Its producer may retry or split it. */
    default void recordInvalidBatch(long connectionId, int shardId, int partition) {}

    /** Reports that such a batch got an error that clients retry. Watermarks wait for that. */
    void reportRetry(long connectionId, int topicId, int partition);

    /** Reports a fetch of a consumer that would back off after a change of the shard's leader. */
    default void recordConsumerWithBackoff(int shardId) {}

    /** Reports that this node is about to close the connection of a client that may be a producer. Watermarks wait for its return. */
    void reportAbort(long connectionId, Permissions permissions, AbortReason reason);

    /** Reports a producer that cannot send before its next response. Watermarks wait until the returned action has run. */
    Runnable addBlockedProducer();

    /** A producer has received its id, so its first batch may follow. */
    void recordProducerStart();

    /** For a new connection. Watermarks wait for the records that may be queued in its client. */
    ClientQueue createClientQueue();

    /** Reports the end of any connection that may produce, since a producer whose first request times out has not yet produced on it. */
    void recordClientClose();

    /**
     * Reports the end of a connection that has produced.
     *
     * @param orderly whether the client closed it with no request unanswered
     */
    void closeProducerConnection(long connectionId, boolean orderly);

    /** Yields true once this node has proved that no other leader of the shard had committed anything at the call. */
    void confirmLeadership(int shardId, Consumer<Boolean> callback);

    /** The visible offsets of a partition. They are outdated on a deposed leader. */
    OffsetRange getOffsetRange(int topicId, int partition);

    /**
     * Reads visible batches, from the one that contains {@code offset}. Only the first batch may exceed
     * {@code maxBytes}. Never waits for new data.
     */
    void readPartition(int topicId, int partition, long offset, int maxBytes, Consumer<ReadResult> callback);

    /** Whether the record at {@code offset} has been visible for some seconds, so that no live consumer waits for it. */
    boolean isBacklog(int topicId, int partition, long offset);

    /** The recent rate of the input and output shards that this node leads; 0 if they have got no records. */
    long getAppendBytesPerSecond();

    /** Finds the first visible batch with a timestamp of at least {@code timestampMs}. */
    void findOffset(int topicId, int partition, long timestampMs, Consumer<TimestampResult> callback);

    /** Whether the topology still names a failed node as a leader of an input topic, and will probably change soon. */
    boolean isFailingOver(int topicId);

    /** Whether another log node neither answers nor has closed its connections. */
    boolean hasSilentPeer();

    /** The nodes from which producers need a redirect, although the topology lists them as alive. Each change yields a new set. */
    Set<String> getUnusableNodeIds();

    /** {@code listener} runs when this node has returned from a network partition. */
    void setRejoinListener(Runnable listener);

    /**
     * Whether this node has no coordinator, leads nothing, and must assume that its topology is outdated. Clients that
     * asked it for metadata would never find the current leaders.
     */
    boolean isIsolated();

    /** {@code listener} runs when {@link #isIsolated} becomes true. */
    void setIsolationListener(Runnable listener);

    /** {@code listener} receives a shard id whenever that shard's visible data or leadership has changed. */
    void setShardListener(IntConsumer listener);

    /** Sends a request with a new request id to the coordinator; replies {@code UNAVAILABLE} after a timeout. Returns that id. */
    long requestCoordinator(LongFunction<NodeMessage> requestFactory, Consumer<CoordinatorMessage.Reply> callback);

    /** Lets a pending request time out as soon as the coordinator is silent, possibly within this call. */
    void expediteRequest(long requestId);

    /** The direct memory that responses share with the other work of the node. */
    SharedBudget getSharedBudget();

    enum AbortReason {
        /** The node is at a limit, so the client's next connection may fail too. Concerns every topic that it may write. */
        OVERLOAD,
        /** The client must get metadata, perhaps from another node. Concerns every topic that it may write. */
        STALE_METADATA,
        /** Concerns the topics that the connection has written. */
        REQUEST_ERROR
    }

    enum Status {
        OK,
        UNKNOWN_PARTITION,
        /** Retriable: this node is not, or not yet, the serving leader, or lacks the commit of the requested offset. */
        NOT_LEADER,
        /** Retriable: input has used its share of the disk. */
        NO_SPACE,
        /** Retriable: the shard has used its share of a replica's heap. */
        NO_MEMORY,
        /** Retriable: the shard has its maximum of (producer, partition) pairs. */
        TOO_MANY_PRODUCERS,
        OUT_OF_ORDER_SEQUENCE,
        /** The batch is stored, at an unknown offset. Clients report success. */
        DUPLICATE_SEQUENCE,
        STALE_PRODUCER_EPOCH,
        OFFSET_OUT_OF_RANGE
    }

    record ProducedBatch(int partition, ByteBuf data, Consumer<ProduceResult> callback) {
        /** Only an idempotent producer is sure to retry a refused batch, and to keep the order of its records. */
        public boolean isIdempotent() {
            return ProducerTable.hasSequence(data, data.readerIndex());
        }

        /** The timestamp of the first record. An application may set it to any value. */
        public long getCreationTimeMs() {
            return data.getLong(data.readerIndex() + RecordBatches.BASE_TIMESTAMP_OFFSET);
        }
    }

    /** {@code forwarded} tells that the result is from another node, which leads the partition now. */
    record ProduceResult(Status status, long baseOffset, long appendTimeMs, boolean forwarded) {
        public ProduceResult(Status status, long baseOffset, long appendTimeMs) {
            this(status, baseOffset, appendTimeMs, false);
        }
    }

    record OffsetRange(Status status, long startOffset, long endOffset) {}

    /** The callee owns {@code batches}, which is empty unless the status is OK. */
    record ReadResult(Status status, ByteBuf batches) {}

    /** Offset and timestamp are -1 if no such batch exists. */
    record TimestampResult(Status status, long offset, long timestampMs) {}
}
