package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.CountRowEncoder;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.format.RecordBatchWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes {@link CountRecords} as rows. Reusable: call {@link #start}, write rows, then {@link #finishBatch}. */
final class CountRowWriter {
    private final RecordBatchWriter batches = new RecordBatchWriter();
    private final Key key = new Key();
    private @Nullable CountRowEncoder encoder;
    private boolean avroIntegers;
    private long rowCount;

    void start(CountRowEncoder encoder, BatchSink rows, int keyGroup) {
        this.encoder = encoder;
        avroIntegers = encoder.hasOnlyAvroIntegers();
        rowCount = 0;
        batches.start(rows, keyGroup, 0);
    }

    /** The counts run from {@code countsOffset} to {@code keyOffset}, where the key's words start. */
    void writeRow(long[] words, int countsOffset, int keyOffset, long windowEnd) {
        batches.setTimestampMs(windowEnd);
        if (!avroIntegers
                || !batches.appendShortAvroRow(
                        Key.decodeLong(words, keyOffset), windowEnd, words, countsOffset, keyOffset)) {
            key.setWords(words, keyOffset);
            batches.appendCountRow(Objects.requireNonNull(encoder), key, windowEnd, words, countsOffset);
        }

        rowCount++;
    }

    /** The number of rows since {@link #start}. */
    long getRowCount() {
        return rowCount;
    }

    void finishBatch() {
        batches.finishBatch();
    }
}
