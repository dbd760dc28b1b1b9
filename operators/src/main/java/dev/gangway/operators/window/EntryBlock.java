package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.StateEntry;

/** Consecutive entries of one array as columns, so that one loop can prefetch their slots before another updates them. */
final class EntryBlock {
    static final int CAPACITY = 256;
    /** {@link #decodeEntries} reads up to this many bytes after the last entry. */
    static final int PADDING_BYTES = Long.BYTES;

    int entryCount;
    /** {@link EntryCursor#END_TIME} follows the last entry, so a loop up to a time needs no second condition. */
    final long[] times = new long[CAPACITY + 1];

    final long[] increments = new long[CAPACITY];
    /** See {@link KeyWords}. */
    final long[] keyWords = new long[CAPACITY];
    /** Where the key or tuple starts. */
    final int[] offsets = new int[CAPACITY];
    /** The number of key words that are not inline. */
    int recordCount;

    /** Whether those words have the addresses of their records, or else the hashes of their keys. */
    boolean hasAddresses;

    /** With {@link #hasAddresses}, the {@link Accumulator.Change#valueAddresses} of one entry after another. */
    int[] valueAddresses = new int[0];

    int valueAddressCount;

    void clearEntries() {
        entryCount = 0;
        recordCount = 0;
        hasAddresses = false;
    }

    /** Appends the key or tuple at {@code offset}, without a time. */
    void addEntry(long increment, byte[] array, int offset, boolean inlinesKeys) {
        increments[entryCount] = increment;
        offsets[entryCount] = offset;
        keyWords[entryCount++] = computeWord(array, offset, inlinesKeys);
    }

    private long computeWord(byte[] array, int offset, boolean inlinesKeys) {
        int keyOffset = TupleLayout.findKeyOffset(array, offset);
        boolean needsWord = !hasAddresses || (inlinesKeys && Key.getEncodedLength(array, keyOffset) <= Long.BYTES);
        long word = needsWord ? KeyWords.computeWord(array, keyOffset, inlinesKeys) : 0;
        recordCount += KeyWords.isInline(word) ? 0 : 1;
        return word;
    }

    /**
     * Appends the {@link StateEntry entries} from {@code offset} on, until {@code limit},
     * {@code toTime} or its capacity is reached. Returns the offset of the next one. With {@link #hasAddresses}, the caller sets the words that are not inline.
     */
    int decodeEntries(byte[] array, int offset, int limit, long baseTime, long toTime, boolean inlinesKeys) {
        int count = entryCount;
        while (offset < limit && count < CAPACITY) {
            long header = array[offset];
            int position = offset + 1;
            if (header < 0) {
                header = Bytes.getVarint(array, offset);
                position = offset + Bytes.getVarintSize(header);
            }
            long time = baseTime + (header >>> 1);
            if (time >= toTime) {
                break;
            }
            // Whether an entry is a sum is unpredictable, so a value of one byte takes no branch.
            int hasValue = (int) header & 1;
            long increment = array[position] & -hasValue;
            position += hasValue;
            if (increment < 0) {
                increment = Bytes.getVarint(array, position - 1);
                position += Bytes.getVarintSize(increment) - 1;
            }
            times[count] = time;
            increments[count] = increment;
            offsets[count] = position;
            int tag = array[position];
            if (tag >>> 3 == 0) {
                keyWords[count] = KeyWords.encodeInline(Bytes.getLong(array, position) & (-1L >>> (56 - 8 * tag)));
                offset = position + 1 + tag;
            } else {
                keyWords[count] = computeWord(array, position, inlinesKeys);
                offset = position + Key.getEncodedLength(array, position);
            }
            count++;
        }
        times[count] = EntryCursor.END_TIME;
        entryCount = count;
        return offset;
    }
}
