package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.encoder.CountRowEncoder;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.value.Key;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes {@link CountRecords} as rows. Reusable: call {@link #start}, write rows, {@link #finishBatch}, then {@link #releaseReferences}. */
final class CountRowWriter {
    private final RecordBatchWriter batches = new RecordBatchWriter();
    private final Key key = new Key();
    private @Nullable CountRowEncoder encoder;
    private @Nullable RuleRows ruleRows;
    private boolean avroIntegers;
    private long rowCount;

    /** Exactly one of {@code encoder} and {@code ruleRows} is null. */
    void start(@Nullable CountRowEncoder encoder, @Nullable RuleRows ruleRows, BatchSink rows, int keyGroup) {
        this.encoder = encoder;
        this.ruleRows = ruleRows;
        avroIntegers = encoder != null && encoder.hasOnlyAvroIntegers();
        rowCount = 0;
        batches.start(rows, keyGroup, 0);
    }

    /** Sets the included fields of the next row. */
    void includeFields(IncludedFieldsLog.Cursor event) {
        event.wrapFields(Objects.requireNonNull(ruleRows).includedFields);
    }

    /** Without rules, the counts run from {@code countsOffset} to {@code keyOffset}, where the key's words start. */
    void writeRow(long[] words, int countsOffset, int keyOffset, long windowEnd) {
        batches.setTimestampMs(windowEnd);
        if (ruleRows != null) {
            int record = countsOffset - CountRecords.getCountField(0);
            rowCount += ruleRows.appendRow(words, record, keyOffset, windowEnd, batches) ? 1 : 0;
            return;
        }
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

    /** Drops the arguments of {@link #start}. This writer outlives jobs, and they refer to all of a job's state. */
    void releaseReferences() {
        encoder = null;
        ruleRows = null;
        batches.releaseSink();
    }
}
