package dev.gangway.operators.correction;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.log.OutputPosition;

/** Writes corrections as record batches, and counts those of the current round. */
final class CorrectionWriter implements RecordBatchWriter.RowContent {
    private final CorrectionRules rules;
    private final RecordBatchWriter batches = new RecordBatchWriter();
    private final Key key = new Key();
    private byte[] row = new byte[0];
    private boolean deleted;
    private long rowTime;
    private int rowCount;

    CorrectionWriter(CorrectionRules rules, int keyGroup, OutputPosition position, BatchSink sink) {
        this.rules = rules;
        rowTime = position.time();
        rowCount = position.rowCount();
        batches.start(sink, keyGroup, 0);
    }

    /** {@code newRow} is the JSON value of the corrected row, or of the deleted one. */
    void writeCorrection(LateKey lateKey, byte[] newRow, boolean isDeletion) {
        rowCount = rowTime == lateKey.roundEnd() - 1 ? Math.incrementExact(rowCount) : 1;
        rowTime = lateKey.roundEnd() - 1;
        key.setEncoded(lateKey.copyEncoding(), 0);
        row = newRow;
        deleted = isDeletion;
        batches.setTimestampMs(lateKey.roundEnd());
        batches.appendRow(this);
    }

    @Override
    public void writeKey(ByteWriter output) {
        rules.writeRecordKey(key, output);
    }

    @Override
    public void writeValue(ByteWriter output) {
        rules.writeValue(row, deleted, output);
    }

    /** Passes all corrections to the sink, and returns the position after the last. */
    OutputPosition finishBatch() {
        batches.finishBatch();
        return new OutputPosition(rowTime, rowCount);
    }
}
