package dev.gangway.log.memory;

/**
 * What a replica that is short of memory needs from its leader.
 *
 * @param sealBase the base of the open segment if the leader should seal it, or else {@link #NO_SEGMENT}
 * @param indexFull the leader must refuse all batches
 * @param producerTableFull the leader must refuse the batches of new (producer, partition) pairs
 * @param partitionTableFull the leader must refuse the first batch of each input partition
 */
public record MemoryPressure(long sealBase, boolean indexFull, boolean producerTableFull, boolean partitionTableFull) {
    public static final long NO_SEGMENT = -1;
    public static final MemoryPressure NONE = new MemoryPressure(NO_SEGMENT, false, false, false);
}
