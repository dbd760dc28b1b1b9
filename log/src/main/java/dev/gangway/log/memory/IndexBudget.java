package dev.gangway.log.memory;

import dev.gangway.runtime.EventLoop;

/** Divides one log node's memory for indexes and producer state. See "Memory of indexes and producers" in docs/log.md. */
public final class IndexBudget {
    private static final int TOTAL_PERCENT = 65;

    /** The other pools add up to 60%, so partitions mostly use what those leave free. */
    private static final int PARTITION_PERCENT = 60;

    private static final int BATCH_INDEX_PERCENT = 10;
    private static final int SUMMARY_PERCENT = 25;
    private static final int PRODUCER_PERCENT = 22;
    private static final int REBUILD_PERCENT = 3;

    /** Of direct memory, for reads and again for writes of index files. */
    static final long MAX_BUFFER_BYTES = 16 << 20;

    private final MemoryPool partitions;
    private final MemoryPool batchIndexes;
    private final MemoryPool summaries;
    private final MemoryPool producers;
    private final MemoryPool rebuilds;
    private final ByteBudget exclusiveRebuilds;

    /** One account for all replicas: the reads of one search then end together, and few decoded runs wait for others. */
    private final ByteBudget.Account indexReads;

    private final ByteBudget.Account indexWrites;
    private final ByteBudget backgroundReads;

    public IndexBudget(EventLoop loop, long heapBytes) {
        exclusiveRebuilds = new ByteBudget(loop, 1, 1);
        indexReads = new ByteBudget(loop, MAX_BUFFER_BYTES, 1).openAccount();
        indexWrites = new ByteBudget(loop, MAX_BUFFER_BYTES, 1).openAccount();
        backgroundReads = new ByteBudget(loop, heapBytes / 32, 1);
        MemoryPool total = new MemoryPool(heapBytes / 100 * TOTAL_PERCENT);
        partitions = new MemoryPool(heapBytes / 100 * PARTITION_PERCENT, total);
        batchIndexes = new MemoryPool(heapBytes / 100 * BATCH_INDEX_PERCENT, total);
        summaries = new MemoryPool(heapBytes / 100 * SUMMARY_PERCENT, total);
        producers = new MemoryPool(heapBytes / 100 * PRODUCER_PERCENT, total);
        rebuilds = new MemoryPool(heapBytes / 100 * REBUILD_PERCENT, total);
    }

    public ReplicaMemory createReplicaMemory() {
        return new ReplicaMemory(
                partitions.createAccount(),
                batchIndexes.createAccount(),
                summaries.createAccount(),
                producers.createAccount(),
                producers.createAccount(),
                producers.createAccount(),
                indexReads,
                indexWrites,
                backgroundReads.openAccount(),
                () -> new RebuildMemory(rebuilds.createAccount(), exclusiveRebuilds.openAccount()));
    }
}
