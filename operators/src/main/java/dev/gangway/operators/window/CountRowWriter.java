package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.CountRowEncoder;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.format.RecordBatchWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes {@link CountRecords} as rows. Reusable: call {@link #start}, write rows, then {@link #finish}. */
final class CountRowWriter {
    private final RecordBatchWriter batches = new RecordBatchWriter();
    private final Key key = new Key();
    private @Nullable CountRowEncoder encoder;
    private long[] counts = new long[0];
    private long rowCount;

    void start(CountRowEncoder encoder, int sizeCount, BatchSink rows, int keyGroup) {
        this.encoder = encoder;
        if (counts.length < sizeCount) {
            counts = new long[sizeCount];
        }
        rowCount = 0;
        batches.start(rows, keyGroup, 0);
    }

    /** The counts run from {@code countsOffset} to {@code keyOffset}, where the key's words start. */
    void writeRow(long[] words, int countsOffset, int keyOffset, long windowEnd) {
        for (int index = countsOffset; index < keyOffset; index++) {
            counts[index - countsOffset] = words[index];
        }
        key.setWords(words, keyOffset);
        batches.appendRow(key, Objects.requireNonNull(encoder).encodeRow(key, windowEnd, counts));
        batches.setTimestampMs(Math.max(0, windowEnd));
        rowCount++;
    }

    /** The number of rows since {@link #start}. */
    long getRowCount() {
        return rowCount;
    }

    void finish() {
        batches.finish();
    }
}
