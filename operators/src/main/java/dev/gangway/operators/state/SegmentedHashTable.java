package dev.gangway.operators.state;

import java.util.Arrays;

/**
 * The storage of an open-addressing hash table that grows, shrinks and drops dead slots one small segment at a time, so
 * that no operation pauses. A subclass defines the content of a slot, and probes with the methods here.
 *
 * <p>The leading bits of a 32-bit hash select a segment through a directory (extendible hashing), and the following
 * bits select the home slot for linear probing. A slot is {@code slotWords} longs, the first of which is 0 exactly if
 * the slot is empty. Nothing is deleted: a dead slot remains until its segment is full and is rebuilt. In a steady state
 * a rebuild reuses the segment's array.
 *
 * <p>Invariant: every segment has an empty slot, so every probe terminates.
 */
public abstract class SegmentedHashTable {
    /** The index of the first slot of a segment, after the header. */
    protected static final int FIRST_SLOT_INDEX = 3;

    private static final int SLOT_COUNT_INDEX = 0;
    private static final int DEPTH_INDEX = 1;
    private static final int REMAINING_INSERTS_INDEX = 2;

    private static final int MIN_SLOT_COUNT = 16;

    /** Just under 256 KiB: few segment headers to cache, and no humongous object for the garbage collector. */
    private static final int MAX_SEGMENT_WORDS = 32_000;

    private static final int MAX_DEPTH = 14;
    private static final int JITTER_MULTIPLIER = 0x9E3779B9;
    private static final int CACHE_LINE_WORDS = 8;
    private static final int SEGMENT_OVERHEAD_BYTES = 24 + FIRST_SLOT_INDEX * Long.BYTES;

    private static final double MIN_FULL_LOAD = 0.68;
    private static final double MAX_FULL_LOAD = 0.8;
    private static final double RESIZED_LOAD = 0.47;
    private static final double MIN_REUSED_LOAD = 0.42;
    private static final double MAX_REUSED_LOAD = 0.6;
    private static final double SHRINK_LOAD = 0.4;

    /** The only segment of an empty table. It accepts no insert, so it is never written. */
    private static final long[] EMPTY_SEGMENT = {1, 0, 0, 0};

    private static final ThreadLocal<LiveSlots> LIVE_SLOTS = ThreadLocal.withInitial(LiveSlots::new);

    /** The live slots of the segment that is being rebuilt. */
    private static final class LiveSlots {
        long[] words = new long[0];
        int[] hashes = new int[0];
    }

    private final int slotWords;
    private long[][] directory = {EMPTY_SEGMENT};
    private int directoryDepth;
    private int segmentCount = 1;
    private long slotCount;
    private int sweepHash;

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    protected SegmentedHashTable(int slotWords) {
        this.slotWords = slotWords;
    }

    /**
     * Copies the live slots of {@code segment} to the start of {@code words}, and their hashes to {@code hashes}. Both
     * arrays are as long as the segment. Returns the number of live slots.
     */
    protected abstract int collectLiveSlots(long[] segment, long[] words, int[] hashes);

    public final long getMemoryBytes() {
        return slotCount == 0 ? 0 : slotCount * slotWords * Long.BYTES + (long) segmentCount * SEGMENT_OVERHEAD_BYTES;
    }

    /** Loads the cache lines that probes for the given hashes will read. The short loop overlaps their misses. */
    public final void prefetchSlots(int[] hashes, int fromIndex, int toIndex) {
        long sum = 0;
        for (int hashIndex = fromIndex; hashIndex < toIndex; hashIndex++) {
            long[] segment = getSegment(hashes[hashIndex]);
            int index = getHomeIndex(segment, hashes[hashIndex]);
            sum += segment[index] + segment[Math.min(index + CACHE_LINE_WORDS, segment.length - 1)];
        }
        prefetchSum = sum;
    }

    protected final long[] getSegment(int hash) {
        return directory[(int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - directoryDepth))];
    }

    protected final int getHomeIndex(long[] segment, int hash) {
        long fraction = Integer.toUnsignedLong(hash << (int) segment[DEPTH_INDEX]);
        return FIRST_SLOT_INDEX + (int) ((fraction * segment[SLOT_COUNT_INDEX]) >>> Integer.SIZE) * slotWords;
    }

    protected final int getNextIndex(long[] segment, int index) {
        int next = index + slotWords;
        return next == segment.length ? FIRST_SLOT_INDEX : next;
    }

    /** The number of consecutive hash values that map to {@code segment}. */
    protected static long getHashSpan(long[] segment) {
        return 1L << (Integer.SIZE - segment[DEPTH_INDEX]);
    }

    /**
     * Accounts for filling the empty slot at {@code emptyIndex}, which a probe for {@code hash} found, and returns the
     * index to fill. This may replace the segment, so the caller calls {@link #getSegment} again.
     */
    protected final int claimSlot(long[] segment, int hash, int emptyIndex) {
        if (segment[REMAINING_INSERTS_INDEX] > 0) {
            segment[REMAINING_INSERTS_INDEX]--;
            return emptyIndex;
        }
        rebuildSegment(hash);
        return claimEmptySlot(getSegment(hash), hash);
    }

    /** Rebuilds one segment, in round-robin order, and returns its {@link #getHashSpan}. */
    protected final long sweepNextSegment() {
        long hashSpan = getHashSpan(getSegment(sweepHash));
        rebuildSegment(sweepHash);
        sweepHash += (int) hashSpan;
        return hashSpan;
    }

    /**
     * Shrinks one segment if the table is far too large, and returns whether it did.
     *
     * @param liveCount at least the number of live slots
     */
    protected final boolean shrinkSegment(long liveCount) {
        if (liveCount == 0 && slotCount > 0) {
            directory = new long[][] {EMPTY_SEGMENT};
            directoryDepth = 0;
            segmentCount = 1;
            slotCount = 0;
            sweepHash = 0;
        }
        if (slotCount <= liveCount / SHRINK_LOAD + (long) MIN_SLOT_COUNT * segmentCount) {
            return false;
        }
        sweepNextSegment();
        return true;
    }

    private void rebuildSegment(int hash) {
        long[] segment = getSegment(hash);
        LiveSlots live = LIVE_SLOTS.get();
        if (live.words.length < segment.length) {
            live.words = new long[2 * segment.length];
            live.hashes = new int[2 * segment.length];
        }
        int liveCount = slotCount == 0 ? 0 : collectLiveSlots(segment, live.words, live.hashes);
        int depth = (int) segment[DEPTH_INDEX];
        long oldSlotCount = slotCount == 0 ? 0 : segment[SLOT_COUNT_INDEX];
        int newSlotCount = chooseSlotCount(liveCount);
        if (newSlotCount == oldSlotCount
                || (liveCount > MIN_REUSED_LOAD * oldSlotCount && liveCount <= MAX_REUSED_LOAD * oldSlotCount)) {
            Arrays.fill(segment, FIRST_SLOT_INDEX, segment.length, 0);
            segment[REMAINING_INSERTS_INDEX] = chooseInsertLimit(oldSlotCount, hash);
        } else {
            slotCount -= oldSlotCount;
            if ((long) newSlotCount * slotWords > MAX_SEGMENT_WORDS && depth < MAX_DEPTH) {
                splitSegment(hash, depth, live.hashes, liveCount);
            } else {
                installSegment(hash, depth, newSlotCount);
            }
        }
        insertLiveSlots(live.words, live.hashes, liveCount);
    }

    private void splitSegment(int hash, int depth, int[] liveHashes, int liveCount) {
        if (depth == directoryDepth) {
            long[][] doubled = new long[2 * directory.length][];
            Arrays.setAll(doubled, index -> directory[index / 2]);
            directory = doubled;
            directoryDepth++;
        }
        int splitShift = Integer.SIZE - 1 - depth;
        int upperCount = 0;
        for (int index = 0; index < liveCount; index++) {
            upperCount += (liveHashes[index] >>> splitShift) & 1;
        }
        installSegment(hash & ~(1 << splitShift), depth + 1, chooseSlotCount(liveCount - upperCount));
        installSegment(hash | (1 << splitShift), depth + 1, chooseSlotCount(upperCount));
        segmentCount++;
    }

    /** Creates the empty segment for all hashes that share {@code depth} leading bits with {@code hash}. */
    private void installSegment(int hash, int depth, int segmentSlotCount) {
        long[] segment = new long[FIRST_SLOT_INDEX + segmentSlotCount * slotWords];
        segment[SLOT_COUNT_INDEX] = segmentSlotCount;
        segment[DEPTH_INDEX] = depth;
        segment[REMAINING_INSERTS_INDEX] = chooseInsertLimit(segmentSlotCount, hash);
        int directorySpan = 1 << (directoryDepth - depth);
        int first = (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - directoryDepth)) & -directorySpan;
        Arrays.fill(directory, first, first + directorySpan, segment);
        slotCount += segmentSlotCount;
    }

    private void insertLiveSlots(long[] words, int[] hashes, int liveCount) {
        for (int liveIndex = 0; liveIndex < liveCount; liveIndex++) {
            long[] segment = getSegment(hashes[liveIndex]);
            int index = claimEmptySlot(segment, hashes[liveIndex]);
            int source = liveIndex * slotWords;
            segment[index] = words[source];
            for (int word = 1; word < slotWords; word++) {
                segment[index + word] = words[source + word];
            }
        }
    }

    private int claimEmptySlot(long[] segment, int hash) {
        int index = getHomeIndex(segment, hash);
        while (segment[index] != 0) {
            index = getNextIndex(segment, index);
        }
        segment[REMAINING_INSERTS_INDEX]--;
        return index;
    }

    /** Varies with {@code hash}, since segments that fill at the same rate would all be rebuilt in the same epochs. */
    private static long chooseInsertLimit(long segmentSlotCount, int hash) {
        double fraction = Integer.toUnsignedLong(hash * JITTER_MULTIPLIER) / (double) (1L << Integer.SIZE);
        return (long) (segmentSlotCount * (MIN_FULL_LOAD + fraction * (MAX_FULL_LOAD - MIN_FULL_LOAD)));
    }

    private static int chooseSlotCount(int liveCount) {
        return Math.max(MIN_SLOT_COUNT, (int) (liveCount / RESIZED_LOAD));
    }
}
