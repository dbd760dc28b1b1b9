package dev.gangway.peers;

import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.core.Inbox;
import com.hazelcast.jet.core.Outbox;
import com.hazelcast.jet.core.Processor;
import com.hazelcast.jet.impl.JobRepository;
import com.hazelcast.logging.ILogger;
import com.hazelcast.map.IMap;
import com.hazelcast.partition.PartitionService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A cooperative processor with one state per owned partition. Handles backpressure, snapshots and restore. */
abstract class PartitionedProcessor<S extends PartitionState> implements Processor {
    static final int SINK_ORDINAL = 0;

    final List<S> ownedStates = new ArrayList<>();
    int partitionCount;

    private final int topicPartitionCount;
    private final boolean useChangelog;
    private final List<S> statesByPartition = new ArrayList<>();
    private final Map<Integer, StateLog> logsByRoutingKey = new HashMap<>();
    private final ArrayDeque<Object> pendingItems = new ArrayDeque<>();
    private final ArrayDeque<Integer> pendingOrdinals = new ArrayDeque<>();
    private final ArrayDeque<Map.Entry<ChunkKey, long[]>> pendingSnapshotEntries = new ArrayDeque<>();
    private Outbox outbox;
    private ILogger logger;
    private long lateItemCount;

    PartitionedProcessor(int topicPartitionCount, boolean useChangelog) {
        this.topicPartitionCount = topicPartitionCount;
        this.useChangelog = useChangelog;
    }

    abstract S createState(int partition, StateLog log);

    abstract void processItem(Object item);

    /** Enqueues the output that the processor buffers outside its state. */
    void flushBeforeSnapshot() {}

    @Override
    public final void init(Outbox outbox, Context context) {
        this.outbox = outbox;
        logger = context.logger();
        PartitionService partitionService = context.hazelcastInstance().getPartitionService();
        partitionCount = partitionService.getPartitions().size();
        statesByPartition.addAll(Collections.nCopies(partitionCount, null));
        // safeImap makes a write fail if its backup is not acknowledged.
        IMap<ChunkKey, long[]> changelog = useChangelog && context.processingGuarantee() != ProcessingGuarantee.NONE
                ? JobRepository.safeImap(context.hazelcastInstance().getMap("changelog-" + context.vertexName()))
                : null;
        for (int partition : context.processorPartitions()) {
            int routingKey = 0;
            while (partitionService.getPartition(routingKey).getPartitionId() != partition) {
                routingKey++;
            }
            S state = createState(partition, new StateLog(routingKey, changelog));
            ownedStates.add(state);
            statesByPartition.set(partition, state);
            logsByRoutingKey.put(routingKey, state.log);
        }
    }

    @Override
    public final void process(int ordinal, Inbox inbox) {
        while (drainOutput() && !inbox.isEmpty()) {
            processItem(inbox.poll());
        }
    }

    @Override
    public final boolean tryProcess() {
        return drainOutput();
    }

    @Override
    public final boolean saveToSnapshot() {
        if (pendingSnapshotEntries.isEmpty()) {
            flushBeforeSnapshot();
            if (!drainOutput()) {
                return false;
            }
            for (S state : ownedStates) {
                state.log.saveSnapshot(state.saveMetadata(),
                        (key, value) -> pendingSnapshotEntries.add(Map.entry(key, value)));
            }
        }
        // One entry per call bounds the time slice and lets the snapshot writer take the entry from the CPU cache.
        Map.Entry<ChunkKey, long[]> entry = pendingSnapshotEntries.peek();
        if (entry != null && outbox.offerToSnapshot(entry.getKey(), entry.getValue())) {
            pendingSnapshotEntries.remove();
        }
        return pendingSnapshotEntries.isEmpty();
    }

    @Override
    public final boolean snapshotCommitFinish(boolean success) {
        if (success) {
            ownedStates.forEach(state -> state.log.truncateChangelog());
        }
        return true;
    }

    @Override
    public final void restoreFromSnapshot(Inbox inbox) {
        while (inbox.poll() instanceof Map.Entry<?, ?> entry) {
            ChunkKey key = (ChunkKey) entry.getKey();
            logsByRoutingKey.get(key.routingKey()).restoreEntry(key, (long[]) entry.getValue());
        }
    }

    @Override
    public final boolean finishSnapshotRestore() {
        ownedStates.forEach(state -> state.restoreState(state.log.finishRestore()));
        return true;
    }

    @Override
    public final boolean closeIsCooperative() {
        return true;
    }

    final S getState(int partition) {
        return statesByPartition.get(partition);
    }

    final void enqueueItem(int ordinal, Object item) {
        pendingOrdinals.add(ordinal);
        pendingItems.add(item);
    }

    /** The topic partition depends only on the Hazelcast partition, so it is the same after a failover. */
    final void enqueueRow(String topic, S state, byte[] value) {
        enqueueItem(SINK_ORDINAL, new ProducerRecord<>(topic, state.partition % topicPartitionCount, null, value));
    }

    /** Returns false if the outbox is full. */
    final boolean drainOutput() {
        while (!pendingItems.isEmpty()) {
            if (!outbox.offer(pendingOrdinals.element(), pendingItems.element())) {
                return false;
            }
            pendingOrdinals.remove();
            pendingItems.remove();
        }
        return true;
    }

    final void reportLateItem() {
        if (Long.bitCount(++lateItemCount) == 1) {
            logger.warning("dropped late items: lateItemCount=" + lateItemCount);
        }
    }
}
