package dev.gangway.operators.state;

/**
 * The load factors of a {@link SegmentedHashTable}: how large a segment is, and when it is rebuilt, split or shrunk.
 */
final class SegmentSizing {
    private static final int MIN_SLOT_COUNT = 16;

    /** Just under 256 KiB: few segment headers to cache, and no humongous object for the garbage collector. */
    private static final int MAX_SLOT_COUNT = 32_000;

    private static final int MAX_DEPTH = 14;
    private static final int JITTER_MULTIPLIER = 0x9E3779B9;
    private static final double MIN_FULL_LOAD = 0.68;
    private static final double MAX_FULL_LOAD = 0.8;
    private static final double RESIZED_LOAD = 0.47;
    private static final double MIN_REUSED_LOAD = 0.42;
    private static final double MAX_REUSED_LOAD = 0.6;
    private static final double SHRINK_LOAD = 0.4;

    private SegmentSizing() {}

    static int chooseSlotCount(int liveCount) {
        return Math.max(MIN_SLOT_COUNT, (int) (liveCount / RESIZED_LOAD));
    }

    /** The directory depth at which {@code liveCount} evenly spread slots need no split. */
    static int chooseDepth(long liveCount) {
        int depth = 0;
        while ((liveCount >>> depth) > MAX_SLOT_COUNT * RESIZED_LOAD && depth < MAX_DEPTH) {
            depth++;
        }
        return depth;
    }

    /** Varies with {@code hash}, since segments that fill at the same rate would all be rebuilt in the same epochs. */
    static long chooseInsertLimit(long slotCount, int hash) {
        double fraction = Integer.toUnsignedLong((hash ^ (hash >>> Short.SIZE)) * JITTER_MULTIPLIER)
                / (double) (1L << Integer.SIZE);
        return (long) (slotCount * (MIN_FULL_LOAD + fraction * (MAX_FULL_LOAD - MIN_FULL_LOAD)));
    }

    /** Whether a rebuild with {@code liveCount} slots keeps the array of a segment that has {@code slotCount}. */
    static boolean canReuseArray(long slotCount, int liveCount) {
        return chooseSlotCount(liveCount) == slotCount
                || (liveCount > MIN_REUSED_LOAD * slotCount && liveCount <= MAX_REUSED_LOAD * slotCount);
    }

    static boolean needsSplit(int liveCount, int depth) {
        return chooseSlotCount(liveCount) > MAX_SLOT_COUNT && depth < MAX_DEPTH;
    }

    /** The counts are those of the whole table. */
    static boolean needsShrink(long slotCount, long liveCount, int segmentCount) {
        return slotCount > liveCount / SHRINK_LOAD + (long) MIN_SLOT_COUNT * segmentCount;
    }
}
