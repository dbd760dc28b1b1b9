package dev.gangway.log.partition;

import dev.gangway.log.storage.Envelope;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one partition in one segment's index.
 *
 * @param fields four for each batch: position, size in the high half with record count in the low half, end offset and
 *     timestamp
 */
record BatchRun(int ordinal, long[] fields, int batchCount) {
    private static final int FIELD_COUNT = 4;

    /** Stores {@code batch} at {@code index}, and returns {@code fields} or a larger copy. */
    static long[] appendBatch(long[] fields, int index, StoredBatch batch) {
        int start = index * FIELD_COUNT;
        long[] result = start < fields.length ? fields : Arrays.copyOf(fields, Math.max(16 * FIELD_COUNT, start * 2));
        result[start] = batch.position();
        result[start + 1] = (long) batch.size() << Integer.SIZE | (batch.endOffset() - batch.baseOffset());
        result[start + 2] = batch.endOffset();
        result[start + 3] = batch.timestampMs();
        return result;
    }

    boolean isMostlyUnused() {
        return batchCount * FIELD_COUNT < fields.length / 8;
    }

    BatchRun copyRun() {
        return new BatchRun(ordinal, Arrays.copyOf(fields, batchCount * FIELD_COUNT), batchCount);
    }

    static int getStoredBytes(int batchCount) {
        return batchCount == 0 ? 0 : batchCount * FIELD_COUNT * Long.BYTES + Integer.BYTES;
    }

    /** Returns null if the checksum is wrong. */
    static @Nullable BatchRun readFrom(ByteBuf input, int ordinal, int batchCount) {
        long[] fields = new long[batchCount * FIELD_COUNT];
        int crc = Envelope.computeCrc(input, input.readerIndex(), fields.length * Long.BYTES);
        input.readSlice(fields.length * Long.BYTES).nioBuffer().asLongBuffer().get(fields);
        return crc == input.readInt() ? new BatchRun(ordinal, fields, batchCount) : null;
    }

    int countFields() {
        return batchCount * FIELD_COUNT;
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
                index -> fields[index * FIELD_COUNT] >= position || fields[index * FIELD_COUNT + 2] > offset);
    }

    /** For each index up to the batch count, the bytes of the batches from there on. */
    long[] sumLaterBytes() {
        long[] sums = new long[batchCount + 1];
        for (int index = batchCount - 1; index >= 0; index--) {
            sums[index] = sums[index + 1] + (fields[index * FIELD_COUNT + 1] >>> Integer.SIZE);
        }
        return sums;
    }

    private boolean isReached(BatchQuery query, int index) {
        return query.isReached(fields[index * FIELD_COUNT + 2], fields[index * FIELD_COUNT + 3]);
    }

    StoredBatch getBatch(int index) {
        int start = index * FIELD_COUNT;
        int size = (int) (fields[start + 1] >>> Integer.SIZE);
        long endOffset = fields[start + 2];
        long baseOffset = endOffset - (fields[start + 1] & 0xFFFF_FFFFL);
        return new StoredBatch(ordinal, fields[start], size, baseOffset, endOffset, fields[start + 3]);
    }
}
