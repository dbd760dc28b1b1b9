package dev.gangway.log.memory;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** What a leader must refuse, because its own replica or a follower lacks the memory. */
public final class MemoryLimits {
    /** A follower repeats its {@link MemoryPressure} with each tick, which a dormant shard gets once a second. */
    private static final long PRESSURE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2_500);

    private final ReplicaMemory memory;
    private final LongSupplier nanoClock;
    private final FollowerFlag followerIndexFull = new FollowerFlag();
    private final FollowerFlag followerProducerTableFull = new FollowerFlag();
    private final FollowerFlag followerPartitionTableFull = new FollowerFlag();

    /** Set while any follower repeats it. */
    private final class FollowerFlag {
        private boolean set;
        private long expiryNs;

        void recordValue(boolean value) {
            if (value) {
                set = true;
                expiryNs = nanoClock.getAsLong() + PRESSURE_TIMEOUT_NS;
            }
        }

        boolean isSet() {
            set = set && nanoClock.getAsLong() - expiryNs < 0;
            return set;
        }
    }

    public MemoryLimits(ReplicaMemory memory, LongSupplier nanoClock) {
        this.memory = memory;
        this.nanoClock = nanoClock;
    }

    public void recordFollowerPressure(MemoryPressure pressure) {
        followerIndexFull.recordValue(pressure.indexFull());
        followerProducerTableFull.recordValue(pressure.producerTableFull());
        followerPartitionTableFull.recordValue(pressure.partitionTableFull());
    }

    /** Whether the shard must refuse all batches. */
    public boolean isIndexFull() {
        return followerIndexFull.isSet() || memory.isIndexFull();
    }

    /** Whether the shard must refuse the batches of new (producer, partition) pairs. */
    public boolean isProducerTableFull() {
        return followerProducerTableFull.isSet() || memory.producerTable().isFull();
    }

    /** Whether the shard must refuse new partitions of {@code addedBytes}. They leave memory for the batches of the existing ones. */
    public boolean isPartitionTableFull(long addedBytes) {
        return followerPartitionTableFull.isSet() || memory.partitions().isScarceAfter(addedBytes);
    }
}
