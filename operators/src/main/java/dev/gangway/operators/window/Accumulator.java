package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;

/**
 * One aggregate of one key group. It owns {@link #getWordCount} longs of each key's record, from {@code offset} of
 * {@code words}, which are 0 in a new record. An entry's tuple has one value for it.
 *
 * <p>An invertible aggregate has equally many words for each size, in the order of the sizes.
 *
 * <p>An aggregate without an inverse ignores a removal. It must then drop old values by their event times, and accept a
 * value repeatedly: after an undo it is cleared, and gets the values of the window again.
 */
interface Accumulator {
    int NO_ADDRESS = -1;

    /** How an entry changes the windows of its key. Reusable. */
    final class Change {
        /** The {@link KeyWords word} of the key's slot. */
        long slotWord;
        /** Bit i is set if the window of the size with index i changes. It is 0 if the value is only passed again. */
        int sizeMask;
        /** How often the value is added. A negative factor removes it. */
        long factor;

        /** The number of events that are added, with the sign of {@link #factor}. */
        long eventCount;
        /** The start of the slide of the entry's event time. */
        long eventTime;
        /** The start of the largest window. */
        long minEventTime;

        /** For each distinct count, the address of the record of the entry's value. Applying the value sets it. */
        final int[] valueAddresses;

        /** Whether {@link #valueAddresses} already has what the entry's addition has set. */
        boolean hasAddresses;

        Change(int valueAddressCount) {
            valueAddresses = new int[valueAddressCount];
        }
    }

    int getWordCount();

    /** Applies the value at {@code valueOffset} of {@code array}. */
    void applyValue(long[] words, int offset, byte[] array, int valueOffset, Change change);

    /** Stores the result of each size, from the index {@code firstResult} on. */
    void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult);

    /**
     * Appends one part of the key's state to a snapshot, and returns whether more follow. A part has a bounded size, and a state with one
     * part writes it for every {@code partIndex}.
     */
    default boolean writeWords(long[] words, int offset, int partIndex, ByteWriter output) {
        for (int index = offset; index < offset + getWordCount(); index++) {
            output.writeZigzag(words[index]);
        }
        return false;
    }

    /** The inverse of {@link #writeWords}, for a new record or one that has only other parts. Parts come in any order. */
    default void readWords(long[] words, int offset, ByteReader input) {
        for (int index = offset; index < offset + getWordCount(); index++) {
            words[index] = input.readZigzag();
        }
    }

    default boolean isInvertible() {
        return true;
    }

    /** Whether the key's words are all of its state, and are the sum of what each of its entries contributes. */
    default boolean isAdditive() {
        return false;
    }

    /** Drops the values of an aggregate without an inverse, and frees their memory. */
    default void clearWords(long[] words, int offset) {}

    /** Loads the memory that adding a value to a record will use outside of it, and returns any of that. */
    default long prefetchWords(long[] words, int offset) {
        return 0;
    }

    /** Loads the memory that depends on the values of {@code block}. */
    default void prefetchValues(
            EntryBlock block, byte[] array, TupleLayout tuples, int aggregateIndex, boolean leavesLargestSize) {}

    /** Frees the memory that no key uses. */
    default void releaseMemory() {}
}
