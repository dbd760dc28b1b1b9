package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bits;
import java.util.Arrays;

/**
 * The storage of an open-addressing hash table that grows, shrinks and drops dead slots one small segment at a time, so
 * that no operation pauses. A subclass defines the payload of a slot, and probes with the methods here.
 *
 * <p>The leading bits of a 32-bit hash select a segment through a directory (extendible hashing), and the following
 * bits select the home slot for linear probing. A slot is one long: 29 bits of the hash and a payload, or 0 if it is
 * empty. A subclass either removes a slot, or leaves it dead until its segment is full and is rebuilt. In a steady
 * state a rebuild reuses the segment's array.
 *
 * <p>Invariant: every segment has an empty slot, so every probe terminates.
 */
public abstract class SegmentedHashTable {
    /** The index of the first slot of a segment, after the header. */
    protected static final int FIRST_SLOT_INDEX = 3;

    protected static final int PAYLOAD_BITS = 35;

    private static final int HASH_UNIT = 1 << (PAYLOAD_BITS - Integer.SIZE);
    private static final int SLOT_COUNT_INDEX = 0;
    private static final int DEPTH_INDEX = 1;
    private static final int REMAINING_INSERTS_INDEX = 2;

    private static final int SEGMENT_OVERHEAD_BYTES = 24 + FIRST_SLOT_INDEX * Long.BYTES;

    /** The only segment of an empty table. It accepts no insert, so it is never written. */
    private static final long[] EMPTY_SEGMENT = {1, 0, 0, 0};

    private final HashTableScratch scratch = HashTableScratch.getCurrent();
    private final MemoryAccount memory;
    private long[][] directory = {EMPTY_SEGMENT};
    private int directoryDepth;
    private int segmentCount = 1;
    private long slotCount;
    private long memoryBytes;
    private int sweepHash;
    /** During a load, the index after the last slot of each segment. */
    private int[] loadIndexes = new int[0];

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    protected SegmentedHashTable(MemoryAccount memory) {
        this.memory = memory;
    }

    /** Copies the live slots of {@code segment} to {@code liveSlots}, which is as long, and returns their number. */
    protected abstract int collectLiveSlots(long[] segment, long[] liveSlots);

    /**
     * The part of {@code hash} that a slot stores, which all other methods expect. It is never 0, so no used slot is.
     */
    protected static int truncateHash(int hash) {
        int truncated = hash & -HASH_UNIT;
        return truncated == 0 ? HASH_UNIT : truncated;
    }

    /** Stores the low {@link #PAYLOAD_BITS} of {@code payload}. */
    protected static long encodeSlot(int hash, long payload) {
        return (long) hash << Integer.SIZE | (payload & ((1L << PAYLOAD_BITS) - 1));
    }

    protected static int getHash(long slot) {
        return (int) (slot >>> Integer.SIZE) & -HASH_UNIT;
    }

    /**
     * Loads the cache lines that probes for the given hashes will read. The CPU overlaps as many misses as its reorder
     * buffer holds, so the indexes are computed first, and the loop with the loads has few instructions.
     *
     * @param probeLength the number of slots after the home slot to load
     */
    protected final void prefetchSlots(int[] hashes, int fromIndex, int toIndex, int probeLength) {
        int[] targets = scratch.getPrefetchTargets(3 * (toIndex - fromIndex));
        long[][] segments = directory;
        int length = 0;
        for (int hashIndex = fromIndex; hashIndex < toIndex; hashIndex++, length += 3) {
            int directoryIndex = getDirectoryIndex(hashes[hashIndex]);
            long[] segment = segments[directoryIndex];
            int index = getHomeIndex(segment, hashes[hashIndex]);
            targets[length] = directoryIndex;
            targets[length + 1] = index;
            targets[length + 2] = Math.min(index + probeLength, segment.length - 1);
        }
        long sum = 0;
        for (int offset = 0; offset < length; offset += 3) {
            long[] segment = segments[targets[offset]];
            sum += segment[targets[offset + 1]] + segment[targets[offset + 2]];
        }
        prefetchSum = sum;
    }

    protected final long[] getSegment(int hash) {
        return directory[getDirectoryIndex(hash)];
    }

    private int getDirectoryIndex(int hash) {
        return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - directoryDepth));
    }

    protected static int getHomeIndex(long[] segment, int hash) {
        long fraction = Integer.toUnsignedLong(hash << (int) segment[DEPTH_INDEX]);
        return FIRST_SLOT_INDEX + (int) ((fraction * segment[SLOT_COUNT_INDEX]) >>> Integer.SIZE);
    }

    protected static int getNextIndex(long[] segment, int index) {
        int next = index + 1;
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
        long[] rebuilt = getSegment(hash);
        int index = getHomeIndex(rebuilt, hash);
        while (rebuilt[index] != 0) {
            index = getNextIndex(rebuilt, index);
        }
        rebuilt[REMAINING_INSERTS_INDEX]--;
        return index;
    }

    /** Empties the slot at {@code index}, and moves later slots of its cluster back so that probes still find them. */
    protected static void removeSlot(long[] segment, int index) {
        int emptyIndex = index;
        for (int next = getNextIndex(segment, index); segment[next] != 0; next = getNextIndex(segment, next)) {
            // As unsigned values, these differences are ordered like the distances along the wrapping probe sequence.
            int homeDistance = next - getHomeIndex(segment, getHash(segment[next]));
            if (Integer.toUnsignedLong(homeDistance) >= Integer.toUnsignedLong(next - emptyIndex)) {
                segment[emptyIndex] = segment[next];
                emptyIndex = next;
            }
        }
        segment[emptyIndex] = 0;
        segment[REMAINING_INSERTS_INDEX]++;
    }

    /** Frees all slots. */
    protected final void clearSlots() {
        memory.addBytes(-memoryBytes);
        memoryBytes = 0;
        directory = new long[][] {EMPTY_SEGMENT};
        directoryDepth = 0;
        segmentCount = 1;
        slotCount = 0;
        sweepHash = 0;
    }

    /**
     * Replaces the content with about {@code expectedCount} slots, which {@link #loadSlot} receives. Those are only
     * appended to their segments, so {@link #finishLoad} can then arrange each segment while it is in the cache.
     */
    protected final void startLoad(long expectedCount) {
        clearSlots();
        directoryDepth = SegmentSizing.chooseDepth(expectedCount);
        segmentCount = 1 << directoryDepth;
        directory = new long[segmentCount][];
        loadIndexes = new int[segmentCount];
        Arrays.fill(loadIndexes, FIRST_SLOT_INDEX);
        for (int directoryIndex = 0; directoryIndex < segmentCount; directoryIndex++) {
            int segmentSlotCount = SegmentSizing.chooseSlotCount((int) (expectedCount >>> directoryDepth));
            installSegment(getFirstHash(directoryIndex), directoryDepth, segmentSlotCount);
        }
    }

    /** All slots of a load belong to different keys. */
    protected final void loadSlot(long slot) {
        int directoryIndex = getDirectoryIndex(getHash(slot));
        int index = loadIndexes[directoryIndex]++;
        if (index == directory[directoryIndex].length) {
            directory[directoryIndex] = Arrays.copyOf(directory[directoryIndex], 2 * index);
        }
        directory[directoryIndex][index] = slot;
    }

    protected final void finishLoad() {
        for (int directoryIndex = 0; directoryIndex < loadIndexes.length; directoryIndex++) {
            long[] segment = directory[directoryIndex];
            int liveCount = loadIndexes[directoryIndex] - FIRST_SLOT_INDEX;
            long[] liveSlots = scratch.getLiveSlots(liveCount);
            System.arraycopy(segment, FIRST_SLOT_INDEX, liveSlots, 0, liveCount);
            refillSegment(getFirstHash(directoryIndex), liveSlots, liveCount, false);
        }
    }

    private int getFirstHash(int directoryIndex) {
        return (int) ((long) directoryIndex << (Integer.SIZE - directoryDepth));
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
            clearSlots();
        }
        if (!SegmentSizing.needsShrink(slotCount, liveCount, segmentCount)) {
            return false;
        }
        sweepNextSegment();
        return true;
    }

    private void rebuildSegment(int hash) {
        long[] segment = getSegment(hash);
        long[] liveSlots = scratch.getLiveSlots(segment.length);
        refillSegment(hash, liveSlots, slotCount == 0 ? 0 : collectLiveSlots(segment, liveSlots), true);
    }

    /** Replaces the content of the segment of {@code hash}, in the same array if its size suits {@code liveCount}. */
    private void refillSegment(int hash, long[] liveSlots, int liveCount, boolean maySplit) {
        long[] segment = getSegment(hash);
        int depth = (int) segment[DEPTH_INDEX];
        long oldSlotCount = slotCount == 0 ? 0 : segment[SLOT_COUNT_INDEX];
        if (SegmentSizing.canReuseArray(oldSlotCount, liveCount)) {
            Arrays.fill(segment, FIRST_SLOT_INDEX, segment.length, 0);
            segment[REMAINING_INSERTS_INDEX] = SegmentSizing.chooseInsertLimit(oldSlotCount, hash);
            fillSegment(segment, liveSlots, 0, liveCount);
            return;
        }
        countSegment(oldSlotCount, -1);
        if (maySplit && SegmentSizing.needsSplit(liveCount, depth)) {
            splitSegment(hash, depth, liveSlots, liveCount);
        } else {
            fillSegment(installSegment(hash, depth, SegmentSizing.chooseSlotCount(liveCount)), liveSlots, 0, liveCount);
        }
    }

    private void splitSegment(int hash, int depth, long[] liveSlots, int liveCount) {
        if (depth == directoryDepth) {
            long[][] doubled = new long[2 * directory.length][];
            Arrays.setAll(doubled, index -> directory[index / 2]);
            directory = doubled;
            directoryDepth++;
        }
        int splitBit = 1 << (Integer.SIZE - 1 - depth);
        int lowerCount = 0;
        for (int index = 0; index < liveCount; index++) {
            long slot = liveSlots[index];
            if ((getHash(slot) & splitBit) == 0) {
                liveSlots[index] = liveSlots[lowerCount];
                liveSlots[lowerCount++] = slot;
            }
        }
        long[] lower = installSegment(hash & ~splitBit, depth + 1, SegmentSizing.chooseSlotCount(lowerCount));
        fillSegment(lower, liveSlots, 0, lowerCount);
        long[] upper =
                installSegment(hash | splitBit, depth + 1, SegmentSizing.chooseSlotCount(liveCount - lowerCount));
        fillSegment(upper, liveSlots, lowerCount, liveCount);
        segmentCount++;
    }

    /** Creates the empty segment for all hashes that share {@code depth} leading bits with {@code hash}. */
    private long[] installSegment(int hash, int depth, int segmentSlotCount) {
        long[] segment = new long[FIRST_SLOT_INDEX + segmentSlotCount];
        segment[SLOT_COUNT_INDEX] = segmentSlotCount;
        segment[DEPTH_INDEX] = depth;
        segment[REMAINING_INSERTS_INDEX] = SegmentSizing.chooseInsertLimit(segmentSlotCount, hash);
        int directorySpan = 1 << (directoryDepth - depth);
        int first = getDirectoryIndex(hash) & -directorySpan;
        Arrays.fill(directory, first, first + directorySpan, segment);
        countSegment(segmentSlotCount, 1);
        return segment;
    }

    /**
     * {@code sign} is 1 for a new segment, and -1 for one that is replaced. The shared empty segment counts as 0 slots.
     */
    private void countSegment(long segmentSlotCount, int sign) {
        long segmentBytes = segmentSlotCount == 0 ? 0 : segmentSlotCount * Long.BYTES + SEGMENT_OVERHEAD_BYTES;
        slotCount += sign * segmentSlotCount;
        memoryBytes += sign * segmentBytes;
        memory.addBytes(sign * segmentBytes);
    }

    /** Inserts live slots into an empty segment. A bitmap finds each free index without an unpredictable branch. */
    private void fillSegment(long[] segment, long[] liveSlots, int fromIndex, int toIndex) {
        int lastWord = segment.length / Long.SIZE;
        long[] usedBits = scratch.getUsedBits(lastWord + 1);
        Arrays.fill(usedBits, 0, lastWord, 0);
        usedBits[lastWord] = -1L << segment.length;
        usedBits[0] |= (1L << FIRST_SLOT_INDEX) - 1;
        for (int liveIndex = fromIndex; liveIndex < toIndex; liveIndex++) {
            long slot = liveSlots[liveIndex];
            int home = getHomeIndex(segment, getHash(slot));
            int word = home >>> 6;
            long freeBits = ~usedBits[word] & (-1L << home);
            while (freeBits == 0) {
                word = word == lastWord ? 0 : word + 1;
                freeBits = ~usedBits[word];
            }
            long freeBit = freeBits & -freeBits;
            usedBits[word] |= freeBit;
            segment[word * Long.SIZE + Bits.findBitIndex(freeBit)] = slot;
        }
        segment[REMAINING_INSERTS_INDEX] -= toIndex - fromIndex;
    }
}
