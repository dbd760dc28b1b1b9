package dev.gangway.operators.state;

/**
 * Buffers that all {@link SegmentedHashTable}s of a thread share. Each has at least the requested length, and undefined
 * content.
 */
final class HashTableScratch {
    private static final ThreadLocal<HashTableScratch> CURRENT = ThreadLocal.withInitial(HashTableScratch::new);

    private long[] liveSlots = new long[0];
    private long[] usedBits = new long[0];
    private int[] prefetchTargets = new int[0];

    static HashTableScratch getCurrent() {
        return CURRENT.get();
    }

    long[] getLiveSlots(int length) {
        if (liveSlots.length < length) {
            liveSlots = new long[2 * length];
        }
        return liveSlots;
    }

    /** One bit for each index of the segment that is being filled. */
    long[] getUsedBits(int length) {
        if (usedBits.length < length) {
            usedBits = new long[2 * length];
        }
        return usedBits;
    }

    int[] getPrefetchTargets(int length) {
        if (prefetchTargets.length < length) {
            prefetchTargets = new int[2 * length];
        }
        return prefetchTargets;
    }
}
