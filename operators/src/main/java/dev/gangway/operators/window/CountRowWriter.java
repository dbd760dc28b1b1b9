package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.CountRowEncoder;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.format.RecordBatchWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes slots of a {@link CountTable} as rows. Reusable: call {@link #start}, write rows, then {@link #finish}. */
final class CountRowWriter {
    private final RecordBatchWriter batches = new RecordBatchWriter();
    private final byte[] keyBytes = new byte[Key.MAX_ENCODED_BYTES + Long.BYTES];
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

    /** The caller fills it before each {@link #writeRow}. */
    long[] getCounts() {
        return counts;
    }

    void writeRow(long[] words, int keyOffset, int keyWords, long windowEnd) {
        for (int word = 0; word < keyWords; word++) {
            Bytes.putLong(keyBytes, word * Long.BYTES, words[keyOffset + word]);
        }
        key.setEncoded(keyBytes, 0);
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
