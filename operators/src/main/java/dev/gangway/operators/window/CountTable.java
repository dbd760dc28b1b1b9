package dev.gangway.operators.window;

import dev.gangway.operators.state.SegmentedHashTable;

/**
 * The running counts of the keys whose encodings fill {@code keyWords} longs. Keys are stored in the slots, so an
 * update costs one cache miss for any type of key.
 *
 * <p>A slot is one count for each window size, then the key's encoding, padded with zeros. The first count also has
 * two flags. A slot is dead when all of its counts are 0.
 */
final class CountTable extends SegmentedHashTable {
    /** The size index of an update that applies to every size. */
    static final int ALL_SIZES = -1;

    private static final long USED_FLAG = 1L << 63;
    private static final long MARKED_FLAG = 1L << 62;
    private static final long COUNT_MASK = MARKED_FLAG - 1;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int keyWords;
    private final int sizeCount;
    private final int largestSizeIndex;

    /** The number of keys with a non-zero count in the largest size. */
    private long keyCount;

    CountTable(int keyWords, int sizeCount, int largestSizeIndex) {
        super(sizeCount + keyWords);
        this.keyWords = keyWords;
        this.sizeCount = sizeCount;
        this.largestSizeIndex = largestSizeIndex;
    }

    static int computeHash(long[] words, int offset, int keyWords) {
        long hash = words[offset] * HASH_MULTIPLIER;
        for (int word = 1; word < keyWords; word++) {
            hash = (hash ^ (hash >>> Integer.SIZE) ^ words[offset + word]) * HASH_MULTIPLIER;
        }
        return (int) (((hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Integer.SIZE);
    }

    int getKeyWords() {
        return keyWords;
    }

    long getKeyCount() {
        return keyCount;
    }

    /**
     * Adds {@code delta} to the key's count of one size, or of {@link #ALL_SIZES}. No count may become negative.
     *
     * @param mark whether the key is due for a row
     * @return true if this call marked the key, which then must be passed to {@link #writeMarkedRow}
     */
    boolean addCount(int hash, long[] words, int offset, int sizeIndex, long delta, boolean mark) {
        long[] segment = getSegment(hash);
        int index = findSlot(segment, hash, words, offset);
        if (segment[index] == 0) {
            index = claimSlot(segment, hash, index);
            segment = getSegment(hash);
            segment[index] = USED_FLAG;
            for (int word = 0; word < keyWords; word++) {
                segment[index + sizeCount + word] = words[offset + word];
            }
        }
        long largestCount = segment[index + largestSizeIndex] & COUNT_MASK;
        if (sizeIndex == ALL_SIZES) {
            for (int size = 0; size < sizeCount; size++) {
                segment[index + size] += delta;
            }
        } else {
            segment[index + sizeIndex] += delta;
        }
        keyCount += Long.signum(segment[index + largestSizeIndex] & COUNT_MASK) - Long.signum(largestCount);
        if (!mark || (segment[index] & MARKED_FLAG) != 0) {
            return false;
        }
        segment[index] |= MARKED_FLAG;
        return true;
    }

    /** Writes the row of a marked key, and removes the mark. */
    void writeMarkedRow(int hash, long[] words, int offset, long windowEnd, CountRowWriter rows) {
        long[] segment = getSegment(hash);
        int index = findSlot(segment, hash, words, offset);
        segment[index] &= ~MARKED_FLAG;
        writeRow(segment, index, windowEnd, rows);
    }

    /** Writes the row of each key with a non-zero count. */
    void writeAllRows(long windowEnd, CountRowWriter rows) {
        while (shrinkSegment(keyCount)) {
            // The scan below must take time in proportion to its rows.
        }
        for (long hash = 0; keyCount > 0 && hash < 1L << Integer.SIZE; ) {
            long[] segment = getSegment((int) hash);
            for (int index = FIRST_SLOT_INDEX; index < segment.length; index += sizeCount + keyWords) {
                if ((segment[index + largestSizeIndex] & COUNT_MASK) != 0) {
                    writeRow(segment, index, windowEnd, rows);
                }
            }
            hash += getHashSpan(segment);
        }
    }

    /** Frees some memory if most keys have expired. */
    void shrinkIncrementally() {
        shrinkSegment(keyCount);
    }

    private void writeRow(long[] segment, int index, long windowEnd, CountRowWriter rows) {
        long[] counts = rows.getCounts();
        for (int size = 0; size < sizeCount; size++) {
            counts[size] = segment[index + size] & COUNT_MASK;
        }
        rows.writeRow(segment, index + sizeCount, keyWords, windowEnd);
    }

    /** Returns the index of the key's slot, or else that of an empty slot. */
    private int findSlot(long[] segment, int hash, long[] words, int offset) {
        long firstWord = words[offset];
        int index = getHomeIndex(segment, hash);
        while (segment[index] != 0
                && (segment[index + sizeCount] != firstWord
                        || (keyWords > 1 && !hasRemainingWords(segment, index + sizeCount, words, offset)))) {
            index = getNextIndex(segment, index);
        }
        return index;
    }

    private boolean hasRemainingWords(long[] segment, int keyIndex, long[] words, int offset) {
        for (int word = 1; word < keyWords; word++) {
            if (segment[keyIndex + word] != words[offset + word]) {
                return false;
            }
        }
        return true;
    }

    @Override
    protected int collectLiveSlots(long[] segment, long[] words, int[] hashes) {
        int slotWords = sizeCount + keyWords;
        int liveCount = 0;
        for (int index = FIRST_SLOT_INDEX; index < segment.length; index += slotWords) {
            long countBits = 0;
            for (int size = 0; size < sizeCount; size++) {
                countBits |= segment[index + size];
            }
            // The indexes of live slots are collected first, since a branch here would be unpredictable.
            hashes[liveCount] = index;
            liveCount += Long.signum(countBits & COUNT_MASK);
        }
        for (int liveIndex = 0; liveIndex < liveCount; liveIndex++) {
            int index = hashes[liveIndex];
            for (int word = 0; word < slotWords; word++) {
                words[liveIndex * slotWords + word] = segment[index + word];
            }
            hashes[liveIndex] = computeHash(segment, index + sizeCount, keyWords);
        }
        return liveCount;
    }
}
