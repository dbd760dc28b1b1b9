package dev.gangway.operators.window;

import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.EntryCursor;
import java.util.ArrayDeque;
import java.util.Arrays;

/** Copies of changelog batches whose entries are not in the {@link WindowLog} yet, in time order. */
final class PendingBatches {
    private record Batch(byte[] bytes, long firstTime, long timestamp) {}

    private final ArrayDeque<Batch> batches = new ArrayDeque<>(0);
    private long byteCount;

    boolean isEmpty() {
        return batches.isEmpty();
    }

    long getByteCount() {
        return byteCount;
    }

    /** The time of the first entry, or {@link EntryCursor#END_TIME}. */
    long getFirstTime() {
        return batches.isEmpty() ? EntryCursor.END_TIME : batches.getFirst().firstTime();
    }

    /** Above the time of every entry. */
    long getEndTime() {
        return batches.isEmpty() ? Long.MIN_VALUE : batches.getLast().timestamp();
    }

    /** {@code reader} has wrapped the batch. */
    void addBatch(byte[] batch, int offset, int length, ChangelogReader reader) {
        byte[] bytes = Arrays.copyOfRange(batch, offset, offset + length);
        batches.addLast(new Batch(bytes, reader.getBaseTime(), reader.getTimestamp()));
        byteCount += length;
    }

    byte[] removeFirst() {
        byte[] bytes = batches.removeFirst().bytes();
        byteCount -= bytes.length;
        return bytes;
    }

    /** Removes the batches at or after {@code time}, which no batch spans. */
    void truncateFrom(long time) {
        while (!batches.isEmpty() && batches.getLast().firstTime() >= time) {
            byteCount -= batches.removeLast().bytes().length;
        }
    }
}
