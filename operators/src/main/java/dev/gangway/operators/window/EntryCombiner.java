package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import java.util.Arrays;

/**
 * Columns of window entries, in which the on-time entries of a key and a time interval are summed. A sum has the time of
 * its first entry. A key may be a {@link TupleLayout tuple}.
 *
 * <p>The state tables evict the hash index from the CPU cache between barriers. So it is only as large as recent rounds
 * have needed, and is cleared when a round starts, which loads it sequentially. A long round would evict it too. So at
 * {@code maxSlotCount} the index forgets the entries that are no sums; frequent keys remain.
 */
public final class EntryCombiner {
    /** The result of {@link #addEntry} for an entry that was added to an earlier one. */
    public static final int SUMMED = -1;

    private static final int INITIAL_CAPACITY = 64;
    private static final int SLOTS_PER_ENTRY = 3;
    private static final int MIN_SLOT_COUNT = 128;
    /** Later entries are not indexed, since a slot has 16 bits. */
    private static final int MAX_INDEXED_COUNT = 1 << 15;
    /** Copying them is faster than {@link Arrays#fill} under C1. */
    private static final char[] EMPTY_SLOTS = new char[MIN_SLOT_COUNT];

    private static final int MAX_SPARSE_ROUND_COUNT = 8;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    /** No encoding of up to 8 bytes has this bit. */
    private static final long HASHED_FLAG = 0x80;

    private final TupleLayout tuples;
    private final boolean sums;
    /** The size of the end of a tuple that is merged, and neither hashed nor compared. */
    private final int numberBytes;

    private long[] times = new long[INITIAL_CAPACITY];
    private long[] intervals = new long[INITIAL_CAPACITY];
    private long[] increments = new long[INITIAL_CAPACITY];
    /** A key of up to 8 bytes, or else a hash with {@link #HASHED_FLAG}. */
    private long[] words = new long[INITIAL_CAPACITY];
    /** Where each key starts in {@link #keys}; the end of the last follows. */
    private int[] keyOffsets = new int[INITIAL_CAPACITY + 1];

    private byte[] keys = new byte[INITIAL_CAPACITY * Long.BYTES];
    private int entryCount;

    /** Linear probing. A used slot has 1 plus an entry's index. */
    private char[] slots = new char[MIN_SLOT_COUNT];

    private int slotCount = MIN_SLOT_COUNT;

    /** The entries that have become sums, in that order. */
    private char[] sumIndexes = new char[INITIAL_CAPACITY + 1];

    private int sumCount;
    /** At this number of entries, the columns or the index must be prepared. It is 0 when a round starts. */
    private int entryLimit;

    private int sparseRoundCount;

    private final int maxSlotCount;

    /** The number of the round's entries that the index has forgotten. */
    private int forgottenCount;

    /** Without {@code sums} it only stores the entries. */
    public EntryCombiner(TupleLayout tuples, boolean sums) {
        this(tuples, sums, Integer.MAX_VALUE);
    }

    /** {@code maxSlotCount} is a power of two. */
    EntryCombiner(TupleLayout tuples, boolean sums, int maxSlotCount) {
        this.maxSlotCount = maxSlotCount;
        this.tuples = tuples;
        this.sums = sums && tuples.canMerge();
        numberBytes = tuples.getNumberBytes();
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** About the size of the entries in a changelog. */
    public int getByteCount() {
        return entryCount + keyOffsets[entryCount];
    }

    public long getTime(int index) {
        return times[index];
    }

    public long getIncrement(int index) {
        return increments[index];
    }

    public byte[] getKeys() {
        return keys;
    }

    public int getKeyOffset(int index) {
        return keyOffsets[index];
    }

    public int getKeyLength(int index) {
        return keyOffsets[index + 1] - keyOffsets[index];
    }

    /** Returns the index of the new entry, or {@link #SUMMED}. {@code interval} identifies the interval of {@code time}. */
    public int addEntry(long interval, long time, long increment, byte[] key, int keyOffset, int keyLength) {
        int index = entryCount;
        int offset = keyOffsets[index];
        if (index == entryLimit || offset + keyLength + Long.BYTES > keys.length) {
            prepareArrays(keyLength);
        }
        long word;
        if (keyLength <= Long.BYTES) {
            word = Bytes.getPartialWord(key, keyOffset, keyLength);
            Bytes.putLong(keys, offset, word);
        } else {
            word = Key.computeHash(key, keyOffset, keyLength - numberBytes) | HASHED_FLAG;
            Bytes.copyPadded(key, keyOffset, keys, offset, keyLength);
        }
        if (sums && !Increments.isLate(increment)) {
            int slot = getHomeSlot(word, interval);
            for (int found; (found = slots[slot] - 1) >= 0; slot = (slot + 1) & (slotCount - 1)) {
                if (words[found] == word && intervals[found] == interval) {
                    if (keyLength > Long.BYTES && !mergeLongKey(found, offset, keyLength)) {
                        // The new entry takes the slot, since the sum may have overflowed.
                        break;
                    }
                    sumIndexes[sumCount] = (char) found;
                    sumCount += (int) ((increments[found] - 1) >>> (Long.SIZE - 1));
                    increments[found] = Increments.addOnTime(increments[found], increment);
                    return SUMMED;
                }
            }
            slots[slot] = index < MAX_INDEXED_COUNT ? (char) (index + 1) : slots[slot];
        }
        times[index] = time;
        intervals[index] = interval;
        increments[index] = increment;
        words[index] = word;
        keyOffsets[index + 1] = offset + keyLength;
        entryCount = index + 1;
        return index;
    }

    private int getHomeSlot(long word, long interval) {
        long hash = (word + interval * MULTIPLIER) * MULTIPLIER;
        return (int) (((hash ^ hash >>> Integer.SIZE) * MULTIPLIER) >>> Integer.SIZE) & (slotCount - 1);
    }

    private boolean mergeLongKey(int index, int offset, int keyLength) {
        int target = keyOffsets[index];
        int comparedLength = keyLength - numberBytes;
        return getKeyLength(index) == keyLength
                && Arrays.equals(keys, target, target + comparedLength, keys, offset, offset + comparedLength)
                && tuples.mergeNumbers(keys, target + comparedLength, keys, offset + comparedLength);
    }

    private void prepareArrays(int keyLength) {
        if (entryCount == times.length) {
            times = Arrays.copyOf(times, 2 * entryCount);
            intervals = Arrays.copyOf(intervals, 2 * entryCount);
            increments = Arrays.copyOf(increments, 2 * entryCount);
            words = Arrays.copyOf(words, 2 * entryCount);
            keyOffsets = Arrays.copyOf(keyOffsets, 2 * entryCount + 1);
            sumIndexes = Arrays.copyOf(sumIndexes, 2 * entryCount + 1);
        }
        if (keyOffsets[entryCount] + keyLength + Long.BYTES > keys.length) {
            keys = Arrays.copyOf(keys, 2 * (keyOffsets[entryCount] + keyLength + Long.BYTES));
        }
        boolean isFull = entryCount - forgottenCount >= slotCount / SLOTS_PER_ENTRY && entryCount < MAX_INDEXED_COUNT;
        if (isFull && slotCount == maxSlotCount) {
            forgetSingleEntries();
        } else if (isFull || entryCount == 0) {
            slotCount *= isFull ? 2 : 1;
            rebuildIndex();
        }
        int indexLimit = forgottenCount + slotCount / SLOTS_PER_ENTRY;
        entryLimit = indexLimit >= MAX_INDEXED_COUNT ? times.length : Math.min(times.length, indexLimit);
    }

    private void rebuildIndex() {
        if (slots.length < slotCount) {
            slots = new char[slotCount];
        }
        clearSlots();
        for (int index = 0; sums && index < entryCount; index++) {
            if (!Increments.isLate(increments[index])) {
                indexEntry(index);
            }
        }
    }

    /** Keeps the newest sums, which then take at most half of the index. */
    private void forgetSingleEntries() {
        clearSlots();
        int keptCount = 0;
        for (int sum = sumCount - 1; sum >= 0 && 2 * SLOTS_PER_ENTRY * keptCount < slotCount; sum--, keptCount++) {
            indexEntry(sumIndexes[sum]);
        }
        forgottenCount = entryCount - keptCount;
    }

    private void clearSlots() {
        for (int slot = 0; slot < slotCount; slot += MIN_SLOT_COUNT) {
            System.arraycopy(EMPTY_SLOTS, 0, slots, slot, MIN_SLOT_COUNT);
        }
    }

    private void indexEntry(int index) {
        int slot = getHomeSlot(words[index], intervals[index]);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slotCount - 1);
        }
        slots[slot] = (char) (index + 1);
    }

    public void clearEntries() {
        boolean isSparse = slotCount > MIN_SLOT_COUNT && 3 * SLOTS_PER_ENTRY * entryCount < slotCount;
        sparseRoundCount = isSparse ? sparseRoundCount + 1 : 0;
        if (sparseRoundCount == MAX_SPARSE_ROUND_COUNT) {
            sparseRoundCount = 0;
            slotCount /= 2;
        }
        entryCount = 0;
        entryLimit = 0;
        forgottenCount = 0;
        sumCount = 0;
    }
}
