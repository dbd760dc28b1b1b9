package dev.gangway.log.memory;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** What a leader must refuse, because its own replica or a follower lacks the memory. */
public final class MemoryLimits {
    /** A follower repeats its {@link MemoryPressure} with each tick, which a dormant shard gets once a second. */
    private static final long PRESSURE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2_500);

    private final ReplicaMemory memory;
    private final LongSupplier nanoClock;
    private long indexFullUntilNs;
    private long producerTableFullUntilNs;
    private boolean followerIndexFull;
    private boolean followerProducerTableFull;

    public MemoryLimits(ReplicaMemory memory, LongSupplier nanoClock) {
        this.memory = memory;
        this.nanoClock = nanoClock;
    }

    public void recordFollowerPressure(MemoryPressure pressure) {
        if (pressure.indexFull()) {
            followerIndexFull = true;
            indexFullUntilNs = nanoClock.getAsLong() + PRESSURE_TIMEOUT_NS;
        }
        if (pressure.producerTableFull()) {
            followerProducerTableFull = true;
            producerTableFullUntilNs = nanoClock.getAsLong() + PRESSURE_TIMEOUT_NS;
        }
    }

    /** Whether the shard must refuse all batches. */
    public boolean isIndexFull() {
        followerIndexFull = followerIndexFull && nanoClock.getAsLong() - indexFullUntilNs < 0;
        return followerIndexFull || memory.isIndexFull();
    }

    /** Whether the shard must refuse the batches of new (producer, partition) pairs. */
    public boolean isProducerTableFull() {
        followerProducerTableFull = followerProducerTableFull && nanoClock.getAsLong() - producerTableFullUntilNs < 0;
        return followerProducerTableFull || memory.producerTable().isFull();
    }
}
