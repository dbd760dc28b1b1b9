package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Copies of changelog batches whose entries are not in the {@link WindowLog} yet, in time order. A standby keeps a
 * whole window here, so the batches share pooled chunks.
 *
 * <p>Layout of a batch in its chunk: the time of its first entry (long), its timestamp (long), its length (int), its
 * bytes.
 */
final class PendingBatches {
    private static final int TIMESTAMP_OFFSET = Long.BYTES;
    private static final int LENGTH_OFFSET = 2 * Long.BYTES;
    private static final int HEADER_BYTES = LENGTH_OFFSET + Integer.BYTES;
    private static final int MAX_SHARED_CHUNK_BYTES = 64 << 10;

    /** Has at least one batch, from {@code start} to {@code end}. */
    private static final class Chunk {
        final byte[] array;
        int start;
        int end;
        long lastTimestamp;

        Chunk(byte[] array) {
            this.array = array;
        }

        int getBatchBytes(int offset) {
            return HEADER_BYTES + Bytes.getInt(array, offset + LENGTH_OFFSET);
        }
    }

    private final MemoryAccount memory;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>(0);
    private long byteCount;

    PendingBatches(MemoryAccount memory) {
        this.memory = memory;
    }

    boolean isEmpty() {
        return chunks.isEmpty();
    }

    long getByteCount() {
        return byteCount;
    }

    /** The time of the first entry, or {@link EntryCursor#END_TIME}. */
    long getFirstTime() {
        return chunks.isEmpty() ? EntryCursor.END_TIME : readFirstHeader(0);
    }

    /** Above the time of every entry. */
    long getEndTime() {
        return chunks.isEmpty() ? Long.MIN_VALUE : chunks.getLast().lastTimestamp;
    }

    /** {@code reader} has wrapped the batch. */
    void addBatch(byte[] batch, int offset, int length, ChangelogReader reader) {
        int batchBytes = HEADER_BYTES + length;
        Chunk chunk = chunks.peekLast();
        if (chunk == null || chunk.array.length - chunk.end < batchBytes) {
            // Several batches to a chunk bound the unused space at its end.
            long sharedBytes = Math.min(MAX_SHARED_CHUNK_BYTES, Math.max(4L * batchBytes, byteCount / 32));
            chunk = new Chunk(memory.acquireBuffer((int) Math.max(batchBytes, sharedBytes)));
            chunks.addLast(chunk);
        }
        Bytes.putLong(chunk.array, chunk.end, reader.getBaseTime());
        Bytes.putLong(chunk.array, chunk.end + TIMESTAMP_OFFSET, reader.getTimestamp());
        Bytes.putInt(chunk.array, chunk.end + LENGTH_OFFSET, length);
        System.arraycopy(batch, offset, chunk.array, chunk.end + HEADER_BYTES, length);
        chunk.end += batchBytes;
        chunk.lastTimestamp = reader.getTimestamp();
        byteCount += batchBytes;
    }

    /** Wraps {@code reader} around the first batch, and returns the array that holds it until {@link #removeFirst}. */
    byte[] readFirst(ChangelogReader reader, long minTime) {
        Chunk chunk = chunks.getFirst();
        reader.wrapBatch(
                chunk.array, chunk.start + HEADER_BYTES, chunk.getBatchBytes(chunk.start) - HEADER_BYTES, minTime);
        return chunk.array;
    }

    void removeFirst() {
        Chunk chunk = chunks.getFirst();
        int batchBytes = chunk.getBatchBytes(chunk.start);
        chunk.start += batchBytes;
        byteCount -= batchBytes;
        if (chunk.start == chunk.end) {
            memory.recycleBuffer(chunks.removeFirst().array);
        }
    }

    /** Removes the batches whose entries are all below {@code time}. */
    void removeBefore(long time) {
        while (!chunks.isEmpty() && readFirstHeader(TIMESTAMP_OFFSET) <= time) {
            removeFirst();
        }
    }

    /** Removes the entries at or after {@code time}. {@code reader} is overwritten. */
    void truncateFrom(long time, ChangelogReader reader) {
        while (getEndTime() > time) {
            Chunk chunk = chunks.getLast();
            int end = chunk.start;
            for (; Bytes.getLong(chunk.array, end + TIMESTAMP_OFFSET) <= time; end += chunk.getBatchBytes(end)) {
                chunk.lastTimestamp = Bytes.getLong(chunk.array, end + TIMESTAMP_OFFSET);
            }
            byte[] firstRemoved = Arrays.copyOfRange(chunk.array, end + HEADER_BYTES, end + chunk.getBatchBytes(end));
            byteCount -= chunk.end - end;
            chunk.end = end;
            if (end == chunk.start) {
                memory.recycleBuffer(chunks.removeLast().array);
            }
            for (byte[] batch : ChangelogBatches.sliceBatch(firstRemoved, Long.MIN_VALUE, time)) {
                reader.wrapBatch(batch, 0, batch.length, Long.MIN_VALUE);
                addBatch(batch, 0, batch.length, reader);
            }
        }
    }

    private long readFirstHeader(int fieldOffset) {
        Chunk chunk = chunks.getFirst();
        return Bytes.getLong(chunk.array, chunk.start + fieldOffset);
    }
}
