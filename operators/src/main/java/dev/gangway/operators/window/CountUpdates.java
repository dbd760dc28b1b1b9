package dev.gangway.operators.window;

import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.state.EntryCursor;
import java.util.Arrays;
import java.util.List;

/**
 * A queue of operations on the {@link CountTables} of one key group. They run in order, in batches whose cache misses
 * overlap, even if each slide has only one entry. Reusable: call {@link #start}, enqueue, then {@link #finish}.
 *
 * <p>An operation is a header (hash, key length in words, and kind), a size index, an argument and the key's words.
 */
final class CountUpdates {
    private static final int UPDATE = 0;
    private static final int UPDATE_AND_MARK = 1;
    private static final int WRITE_MARKED_ROWS = 2;

    private static final int SIZE_INDEX_OFFSET = 1;
    private static final int ARGUMENT_OFFSET = 2;
    private static final int KEY_OFFSET = 3;
    private static final int MAX_OPERATION_WORDS = KEY_OFFSET + Key.MAX_ENCODED_BYTES / Long.BYTES + 1;
    private static final int BATCH_WORDS = 1024;
    private static final CountTables NO_TABLES = new CountTables(0, 0);

    private final CountRowWriter rows;
    private final long[] operations = new long[BATCH_WORDS + MAX_OPERATION_WORDS];
    private final int[] prefetchHashes = new int[BATCH_WORDS];
    private int length;

    /** Copies of the operations that marked a key since the last rows were written. */
    private long[] markedOperations = new long[BATCH_WORDS];

    private int markedLength;
    private CountTables tables = NO_TABLES;

    CountUpdates(CountRowWriter rows) {
        this.rows = rows;
    }

    void start(CountTables tables) {
        this.tables = tables;
        length = 0;
        markedLength = 0;
    }

    /** Enqueues {@link CountTable#addCount} for the key of {@code entry}. */
    void enqueueUpdate(EntryCursor entry, int sizeIndex, long delta, boolean mark) {
        byte[] array = entry.getArray();
        int keyOffset = entry.getKeyOffset();
        int keyLength = entry.getKeyLength();
        int lastWord = (keyLength - 1) / Long.BYTES;
        int start = length + KEY_OFFSET;
        for (int word = 0; word < lastWord; word++) {
            operations[start + word] = Bytes.getLong(array, keyOffset + word * Long.BYTES);
        }
        long lastWordMask = -1L >>> (Byte.SIZE * (-keyLength & (Long.BYTES - 1)));
        operations[start + lastWord] = Bytes.getLong(array, keyOffset + lastWord * Long.BYTES) & lastWordMask;
        int hash = CountTable.computeHash(operations, start, lastWord + 1);
        enqueueOperation(mark ? UPDATE_AND_MARK : UPDATE, hash, lastWord + 1, sizeIndex, delta);
    }

    /** Enqueues one row for each key that was marked since the previous call. */
    void enqueueMarkedRows(long windowEnd) {
        enqueueOperation(WRITE_MARKED_ROWS, 0, 0, 0, windowEnd);
    }

    /** Runs the enqueued operations. */
    void flush() {
        List<CountTable> existingTables = tables.getTables();
        for (int index = 0; index < existingTables.size(); index++) {
            prefetchSlots(existingTables.get(index));
        }
        for (int offset = 0; offset < length; ) {
            long header = operations[offset];
            int keyWords = getKeyWords(header);
            long argument = operations[offset + ARGUMENT_OFFSET];
            if (getKind(header) == WRITE_MARKED_ROWS) {
                writeMarkedRows(argument);
            } else {
                int sizeIndex = (int) operations[offset + SIZE_INDEX_OFFSET];
                boolean mark = getKind(header) == UPDATE_AND_MARK;
                CountTable table = tables.getTable(keyWords);
                if (table.addCount(getHash(header), operations, offset + KEY_OFFSET, sizeIndex, argument, mark)) {
                    saveMarkedOperation(offset, KEY_OFFSET + keyWords);
                }
            }
            offset += KEY_OFFSET + keyWords;
        }
        length = 0;
    }

    /** Runs the enqueued operations, and drops the reference to the tables, which this object would outlive. */
    void finish() {
        flush();
        tables = NO_TABLES;
    }

    private void enqueueOperation(int kind, int hash, int keyWords, int sizeIndex, long argument) {
        operations[length] = (long) hash << Integer.SIZE | (long) keyWords << Byte.SIZE | kind;
        operations[length + SIZE_INDEX_OFFSET] = sizeIndex;
        operations[length + ARGUMENT_OFFSET] = argument;
        length += KEY_OFFSET + keyWords;
        if (length >= BATCH_WORDS) {
            flush();
        }
    }

    private void prefetchSlots(CountTable table) {
        int hashCount = 0;
        for (int offset = 0; offset < length; ) {
            long header = operations[offset];
            prefetchHashes[hashCount] = getHash(header);
            hashCount += getKeyWords(header) == table.getKeyWords() ? 1 : 0;
            offset += KEY_OFFSET + getKeyWords(header);
        }
        table.prefetchSlots(prefetchHashes, 0, hashCount);
    }

    private void saveMarkedOperation(int offset, int wordCount) {
        if (markedLength + wordCount > markedOperations.length) {
            markedOperations = Arrays.copyOf(markedOperations, 2 * markedOperations.length);
        }
        for (int word = 0; word < wordCount; word++) {
            markedOperations[markedLength + word] = operations[offset + word];
        }
        markedLength += wordCount;
    }

    private void writeMarkedRows(long windowEnd) {
        for (int offset = 0; offset < markedLength; ) {
            long header = markedOperations[offset];
            int keyWords = getKeyWords(header);
            tables.getTable(keyWords)
                    .writeMarkedRow(getHash(header), markedOperations, offset + KEY_OFFSET, windowEnd, rows);
            offset += KEY_OFFSET + keyWords;
        }
        markedLength = 0;
    }

    private static int getHash(long header) {
        return (int) (header >>> Integer.SIZE);
    }

    private static int getKeyWords(long header) {
        return (int) header >>> Byte.SIZE;
    }

    private static int getKind(long header) {
        return (byte) header;
    }
}
