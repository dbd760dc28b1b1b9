package dev.gangway.log.partition;

import dev.gangway.log.storage.Envelope;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code batchCount} batches of one partition in one segment's index. Later appends to {@code rows} do not
 * change it.
 *
 * <p>Stored layout of a batch: position (8), size (4), record count (4), end offset (8) and timestamp (8).
 */
record BatchRun(int ordinal, PackedRows rows, int batchCount) {
    static final int STORED_BATCH_BYTES = 32;

    private static final int POSITION = 0;
    private static final int SIZE = 1;
    private static final int RECORD_COUNT = 2;
    private static final int END_OFFSET = 3;
    private static final int TIMESTAMP = 4;
    private static final int COLUMN_COUNT = 5;
    private static final int BLOCK_SHIFT = 4;
    private static final PackedRows NO_ROWS = createRows();

    static PackedRows createRows() {
        return new PackedRows(COLUMN_COUNT, BLOCK_SHIFT);
    }

    static BatchRun createEmpty(int ordinal) {
        return new BatchRun(ordinal, NO_ROWS, 0);
    }

    static void appendBatch(PackedRows rows, StoredBatch batch) {
        rows.addRow();
        rows.setLastValue(POSITION, batch.position());
        rows.setLastValue(SIZE, batch.size());
        rows.setLastValue(RECORD_COUNT, batch.endOffset() - batch.baseOffset());
        rows.setLastValue(END_OFFSET, batch.endOffset());
        rows.setLastValue(TIMESTAMP, batch.timestampMs());
    }

    static int getStoredBytes(int batchCount) {
        return batchCount == 0 ? 0 : batchCount * STORED_BATCH_BYTES + Integer.BYTES;
    }

    /** Returns null if the checksum is wrong. */
    static @Nullable BatchRun readFrom(ByteBuf input, int ordinal, int batchCount) {
        int crc = Envelope.computeCrc(input, input.readerIndex(), batchCount * STORED_BATCH_BYTES);
        ByteBuffer bytes = input.readSlice(batchCount * STORED_BATCH_BYTES).nioBuffer();
        long[] values = new long[batchCount * COLUMN_COUNT];
        for (int start = 0; start < values.length; start += COLUMN_COUNT) {
            values[start + POSITION] = bytes.getLong();
            values[start + SIZE] = bytes.getInt();
            values[start + RECORD_COUNT] = Integer.toUnsignedLong(bytes.getInt());
            values[start + END_OFFSET] = bytes.getLong();
            values[start + TIMESTAMP] = bytes.getLong();
        }
        return crc == input.readInt()
                ? new BatchRun(ordinal, PackedRows.wrapValues(COLUMN_COUNT, values), batchCount)
                : null;
    }

    void writeBatch(int index, ByteBuffer output) {
        output.putLong(rows.getValue(index, POSITION))
                .putInt((int) rows.getValue(index, SIZE))
                .putInt((int) rows.getValue(index, RECORD_COUNT))
                .putLong(rows.getValue(index, END_OFFSET))
                .putLong(rows.getValue(index, TIMESTAMP));
    }

    /** The index of the first batch that {@code query} selects, or the batch count. Most readers are near the end. */
    int findFirstIndex(BatchQuery query) {
        int high = batchCount;
        int step = 1;
        while (high >= step && isReached(query, high - step)) {
            high -= step;
            step *= 2;
        }
        return BinarySearch.findFirstIndex(Math.max(0, high - step + 1), high, index -> isReached(query, index));
    }

    /** The index of the first batch that starts at or after {@code position} or ends after {@code offset}. */
    int findFirstIndex(long position, long offset) {
        return BinarySearch.findFirstIndex(
                0,
                batchCount,
                index -> rows.getValue(index, POSITION) >= position || rows.getValue(index, END_OFFSET) > offset);
    }

    /** For each index up to the batch count, the bytes of the batches from there on. */
    long[] sumLaterBytes() {
        long[] sums = new long[batchCount + 1];
        for (int index = batchCount - 1; index >= 0; index--) {
            sums[index] = sums[index + 1] + rows.getValue(index, SIZE);
        }
        return sums;
    }

    private boolean isReached(BatchQuery query, int index) {
        return query.isReached(rows.getValue(index, END_OFFSET), rows.getValue(index, TIMESTAMP));
    }

    StoredBatch getBatch(int index) {
        long endOffset = rows.getValue(index, END_OFFSET);
        return new StoredBatch(
                ordinal,
                rows.getValue(index, POSITION),
                (int) rows.getValue(index, SIZE),
                endOffset - rows.getValue(index, RECORD_COUNT),
                endOffset,
                rows.getValue(index, TIMESTAMP));
    }
}
