package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import java.util.Arrays;

/**
 * Columns of window entries, in which the on-time entries of a key and a time interval are summed. A sum has the time of
 * its first entry. A key may be a {@link TupleLayout tuple}.
 *
 * <p>Summing is best effort, since the index is a direct-mapped cache. Even a small one has every frequent key.
 */
public final class EntryCombiner {
    /** The result of {@link #addEntry} for an entry that was added to an earlier one. */
    public static final int SUMMED = -1;

    private static final int INITIAL_CAPACITY = 64;
    private static final int SLOTS_PER_ENTRY = 4;
    private static final int MAX_SLOT_COUNT = 1 << 17;

    /** A slot has the index of an entry in these bits, and more bits of its hash above them. */
    private static final int INDEX_MASK = (1 << 20) - 1;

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

    /** Never cleared: a slot counts only if its entry exists and matches. */
    private int[] slots = new int[SLOTS_PER_ENTRY * INITIAL_CAPACITY];

    private final int maxSlotCount;

    /** Without {@code sums} it only stores the entries. */
    public EntryCombiner(TupleLayout tuples, boolean sums) {
        this(tuples, sums, MAX_SLOT_COUNT);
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
        if (index == times.length || offset + keyLength + Long.BYTES > keys.length) {
            growArrays(keyLength);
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
            long hash = computeHash(word, interval);
            int slot = (int) (hash >>> Integer.SIZE) & (slots.length - 1);
            int tag = (int) (hash >>> Integer.SIZE) & ~INDEX_MASK;
            int found = slots[slot] ^ tag;
            // After a failed merge the new entry takes the slot, since the sum may have overflowed.
            if ((found & 0xFFFFFFFFL) < index
                    && words[found] == word
                    && intervals[found] == interval
                    && !Increments.isLate(increments[found])
                    && (keyLength <= Long.BYTES || mergeLongKey(found, offset, keyLength))) {
                increments[found] = Increments.addOnTime(increments[found], increment);
                return SUMMED;
            }
            slots[slot] = tag | (index & INDEX_MASK);
        }
        times[index] = time;
        intervals[index] = interval;
        increments[index] = increment;
        words[index] = word;
        keyOffsets[index + 1] = offset + keyLength;
        entryCount = index + 1;
        return index;
    }

    private static long computeHash(long word, long interval) {
        long hash = (word + interval * MULTIPLIER) * MULTIPLIER;
        return (hash ^ hash >>> Integer.SIZE) * MULTIPLIER;
    }

    private boolean mergeLongKey(int index, int offset, int keyLength) {
        int target = keyOffsets[index];
        int comparedLength = keyLength - numberBytes;
        return getKeyLength(index) == keyLength
                && Arrays.equals(keys, target, target + comparedLength, keys, offset, offset + comparedLength)
                && tuples.mergeNumbers(keys, target + comparedLength, keys, offset + comparedLength);
    }

    private void growArrays(int keyLength) {
        if (entryCount == times.length) {
            times = Arrays.copyOf(times, 2 * entryCount);
            intervals = Arrays.copyOf(intervals, 2 * entryCount);
            increments = Arrays.copyOf(increments, 2 * entryCount);
            words = Arrays.copyOf(words, 2 * entryCount);
            keyOffsets = Arrays.copyOf(keyOffsets, 2 * entryCount + 1);
            if (slots.length < maxSlotCount) {
                // A slot is valid in the half that the next bit of its hash selects.
                slots = Arrays.copyOf(slots, 2 * slots.length);
                System.arraycopy(slots, 0, slots, slots.length / 2, slots.length / 2);
            }
        }
        if (keyOffsets[entryCount] + keyLength + Long.BYTES > keys.length) {
            keys = Arrays.copyOf(keys, 2 * (keyOffsets[entryCount] + keyLength + Long.BYTES));
        }
    }

    public void clearEntries() {
        entryCount = 0;
    }
}
