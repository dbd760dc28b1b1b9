package dev.gangway.operators.window;

import dev.gangway.operators.format.encoder.RowResults;

/**
 * One aggregate of one key group. It owns {@link #getWordCount} longs of each key's record, from {@code offset} of
 * {@code words}, which are 0 in a new record. An entry has one long for it, the {@code value}.
 *
 * <p>An invertible aggregate implements {@link #addValue} and {@link #addToAllSizes}. Any other implements {@link #observeValue} and {@link
 * #clearWords}, and is rebuilt from the entries after an undo.
 */
interface Accumulator {
    int getWordCount();

    /** Adds {@code value} to the window of one size {@code factor} times. A negative factor removes it. */
    default void addValue(long[] words, int offset, int sizeIndex, long value, long factor) {}

    /** Adds {@code value} once to the window of each size. */
    default void addToAllSizes(long[] words, int offset, long value) {}

    /**
     * Adds {@code value} to every window that starts at or before {@code eventTime}.
     *
     * @param minEventTime no window will start before it
     */
    default void observeValue(long[] words, int offset, long eventTime, long value, long minEventTime) {}

    /** Loads the memory outside the record that {@link #observeValue} will use, and returns any of it. */
    default long prefetchWords(long[] words, int offset) {
        return 0;
    }

    /** Drops the observed values, and frees their memory. */
    default void clearWords(long[] words, int offset) {}

    /** Stores the result of each size, from the index {@code firstResult} on. */
    void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult);
}
