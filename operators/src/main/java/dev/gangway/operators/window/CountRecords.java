package dev.gangway.operators.window;

import dev.gangway.operators.state.MemoryAccount;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One record for each key that a key group's {@link WindowLog} refers to. Entries hold the record's address, so an
 * update of a count costs one cache miss, and no hash or comparison.
 *
 * <p>Layout in longs: the number of entries that refer to the record, with the mark as its sign bit; one count for each
 * window size; the words of the {@link AggregateTable}; the key's words.
 */
final class CountRecords {
    static final int CACHE_LINE_WORDS = 8;

    private static final long MARK_FLAG = Long.MIN_VALUE;

    private final RecordPages pages;
    private final int sizeCount;

    /** The index of the key's first word among the longs of a record. */
    private final int keyField;

    private final @Nullable IntConsumer freeListener;

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    CountRecords(int sizeCount, MemoryAccount memory) {
        this(sizeCount, 0, null, memory);
    }

    /** {@code freeListener} receives the address of each record before it is freed. */
    CountRecords(int sizeCount, int aggregateWordCount, @Nullable IntConsumer freeListener, MemoryAccount memory) {
        keyField = 1 + sizeCount + aggregateWordCount;
        this.freeListener = freeListener;
        pages = new RecordPages(memory);
        this.sizeCount = sizeCount;
    }

    /** The index of a count among the longs of a record. */
    static int getCountField(int sizeIndex) {
        return 1 + sizeIndex;
    }

    /** The array in which the record starts at {@link RecordPages#getOffset}. */
    long[] getWords(int address) {
        return pages.getWords(address);
    }

    /** Loads the long at index {@code field} of each record. The short loop overlaps the cache misses. */
    void prefetchField(int[] addresses, int addressCount, int field) {
        long sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += pages.getWords(addresses[index])[RecordPages.getOffset(addresses[index]) + field];
        }
        prefetchSum = sum;
    }

    /** Loads the first word of each record, and that of its key. */
    void prefetchRecords(int[] addresses, int addressCount) {

        long sum = 0;
        for (int index = 0; index < addressCount; index++) {
            long[] words = pages.getWords(addresses[index]);
            int offset = RecordPages.getOffset(addresses[index]);
            sum += words[offset] + words[offset + keyField];
        }
        prefetchSum = sum;
    }

    /** Loads each record up to the first word of its key. */
    void prefetchAllFields(int[] addresses, int addressCount) {
        prefetchRecords(addresses, addressCount);
        for (int field = CACHE_LINE_WORDS; field < keyField; field += CACHE_LINE_WORDS) {
            prefetchField(addresses, addressCount, field);
        }
    }

    /** Returns the address of a new record without references, whose counts are 0. */
    int createRecord(long[] key, int keyStart, int keyEnd) {
        int address = pages.allocateRecord(keyField + keyEnd - keyStart);
        long[] words = pages.getWords(address);
        int offset = RecordPages.getOffset(address);
        for (int field = 0; field < keyField; field++) {
            words[offset++] = 0;
        }
        for (int index = keyStart; index < keyEnd; index++) {
            words[offset++] = key[index];
        }
        return address;
    }

    /** The first word of a key determines its length, so a shorter key differs before its record ends. */
    boolean hasKey(int address, long[] key, int keyStart, int keyEnd) {
        long[] words = pages.getWords(address);
        int offset = RecordPages.getOffset(address) + keyField;
        // For a few words, this loop is faster than Arrays.equals.
        for (int index = keyStart; index < keyEnd; index++) {
            if (words[offset++] != key[index]) {
                return false;
            }
        }
        return true;
    }

    int computeKeyHash(int address) {
        int offset = RecordPages.getOffset(address);
        return KeyIndex.computeHash(pages.getWords(address), offset + keyField, offset + pages.getRecordWords(address));
    }

    /** Returns the new number of references. A record without references is passed to {@link #freeRecord}. */
    long addReferences(int address, int delta) {
        return pages.getWords(address)[RecordPages.getOffset(address)] += delta;
    }

    void freeRecord(int address) {
        if (freeListener != null) {
            freeListener.accept(address);
        }
        pages.freeRecord(address);
    }

    void addCount(int address, int sizeIndex, long delta) {
        pages.getWords(address)[RecordPages.getOffset(address) + getCountField(sizeIndex)] += delta;
    }

    void addToAllCounts(int address, long delta) {
        long[] words = pages.getWords(address);
        int offset = RecordPages.getOffset(address);
        // Entering a compiled loop costs more than two additions.
        words[offset + getCountField(0)] += delta;
        if (sizeCount > 1) {
            words[offset + getCountField(1)] += delta;
        }
        for (int sizeIndex = 2; sizeIndex < sizeCount; sizeIndex++) {
            words[offset + getCountField(sizeIndex)] += delta;
        }
    }

    /** Marks the record as due for a row. Returns 1 if it had no mark, and otherwise 0. */
    int markRecord(int address) {
        long[] words = pages.getWords(address);
        int offset = RecordPages.getOffset(address);
        long header = words[offset];
        words[offset] = header | MARK_FLAG;
        return (int) (~header >>> (Long.SIZE - 1));
    }

    /** Writes the record's row, and removes its mark. */
    void writeRow(int address, long windowEnd, CountRowWriter rows) {
        long[] words = pages.getWords(address);
        int offset = RecordPages.getOffset(address);
        words[offset] &= ~MARK_FLAG;
        rows.writeRow(words, offset + getCountField(0), offset + keyField, windowEnd);
    }

    /** Writes the row of each record with a non-zero count for {@code sizeIndex}. Returns the number of records. */
    long writeAllRows(int sizeIndex, long windowEnd, CountRowWriter rows) {
        return pages.visitRecords(address -> {
            if (pages.getWords(address)[RecordPages.getOffset(address) + getCountField(sizeIndex)] != 0) {
                writeRow(address, windowEnd, rows);
            }
        });
    }
}
