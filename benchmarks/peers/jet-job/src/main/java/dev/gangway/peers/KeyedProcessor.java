package dev.gangway.peers;

import com.hazelcast.jet.Traverser;
import com.hazelcast.jet.core.AbstractProcessor;
import com.hazelcast.jet.core.BroadcastKey;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * A cooperative processor with keyed state. A snapshot consists of chunks, since one entry per key would cost a
 * serialization each. A restore broadcasts the chunks, and each processor keeps the keys that it owns.
 */
abstract class KeyedProcessor extends AbstractProcessor {
    static final int SINK_ORDINAL = 0;
    /** In longs; stays below the 128 KiB of Jet's snapshot buffers. */
    static final int CHUNK_LENGTH = 12_288;

    private final List<Queue<Object>> outputQueues = new ArrayList<>();
    private final BitSet ownedPartitions = new BitSet();
    private int partitionCount;
    private int processorIndex;
    private Traverser<Map.Entry<BroadcastKey<Integer>, long[]>> snapshotEntries;

    KeyedProcessor(int outputCount) {
        for (int ordinal = 0; ordinal < outputCount; ordinal++) {
            outputQueues.add(new ArrayDeque<>());
        }
    }

    static int computePartition(long key, int partitionCount) {
        return Math.floorMod(HashCommon.murmurHash3(key), partitionCount);
    }

    abstract void processItem(Object item);

    /** May also enqueue output, which precedes the snapshot's barrier. */
    abstract Traverser<long[]> traverseChunks();

    abstract void restoreChunk(long[] chunk);

    @Override
    protected final void init(Context context) {
        partitionCount = context.hazelcastInstance().getPartitionService().getPartitions().size();
        processorIndex = context.globalProcessorIndex();
        for (int partition : context.processorPartitions()) {
            ownedPartitions.set(partition);
        }
    }

    @Override
    protected final boolean tryProcess(int ordinal, Object item) {
        if (!drainOutput()) {
            return false;
        }
        processItem(item);
        return true;
    }

    @Override
    public final boolean tryProcess() {
        return drainOutput();
    }

    @Override
    public final boolean saveToSnapshot() {
        if (snapshotEntries == null) {
            snapshotEntries = traverseChunks()
                    .map(chunk -> Map.entry(BroadcastKey.broadcastKey(processorIndex), chunk))
                    .onFirstNull(() -> snapshotEntries = null);
        }
        return drainOutput() && emitFromTraverserToSnapshot(snapshotEntries);
    }

    @Override
    protected final void restoreFromSnapshot(Object key, Object value) {
        restoreChunk((long[]) value);
    }

    final boolean isOwned(long key) {
        return ownedPartitions.get(computePartition(key, partitionCount));
    }

    final void enqueueItem(int ordinal, Object item) {
        outputQueues.get(ordinal).add(item);
    }

    /** Each processor writes one partition of {@code topic}. */
    final void enqueueRow(String topic, byte[] value) {
        enqueueItem(SINK_ORDINAL, new ProducerRecord<byte[], byte[]>(topic, processorIndex, null, value));
    }

    /** Returns false if the outbox is full. */
    final boolean drainOutput() {
        for (int ordinal = 0; ordinal < outputQueues.size(); ordinal++) {
            for (Queue<Object> queue = outputQueues.get(ordinal); !queue.isEmpty(); queue.remove()) {
                if (!tryEmit(ordinal, queue.element())) {
                    return false;
                }
            }
        }
        return true;
    }
}
