package dev.gangway.log.memory;

import java.util.function.Supplier;

/**
 * One replica's accounts in the node's {@link IndexBudget}, and those for the buffers of index files, which it shares with the other replicas.
 *
 * @param partitions the state of each partition that has had a batch, which no retention frees
 * @param batchIndex the batches and events of the newest segments
 * @param summaries the summaries of the sealed segments
 * @param producerMonitor like {@code sequenceGaps}, exists only during a term of this replica
 */
public record ReplicaMemory(
        MemoryPool.Account partitions,
        MemoryPool.Account batchIndex,
        MemoryPool.Account summaries,
        MemoryPool.Account producerTable,
        MemoryPool.Account producerMonitor,
        MemoryPool.Account sequenceGaps,
        ByteBudget.Account indexReads,
        ByteBudget.Account indexWrites,
        ByteBudget.Account backgroundReads,
        Supplier<RebuildMemory> rebuildFactory) {
    /** Whether the shard must refuse all batches. */
    public boolean isIndexFull() {
        return batchIndex.isFull() || summaries.isFull() || partitions.isFull();
    }

    public void clearTermAccounts() {
        producerMonitor.setBytes(0);
        sequenceGaps.setBytes(0);
    }

    public void clearStoreAccounts() {
        partitions.setBytes(0);
        batchIndex.setBytes(0);
        summaries.setBytes(0);
        producerTable.setBytes(0);
    }
}
