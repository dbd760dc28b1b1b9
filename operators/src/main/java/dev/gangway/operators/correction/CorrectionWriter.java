package dev.gangway.operators.correction;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.log.OutputPosition;

/** Writes corrections as record batches, and counts those of the current round. */
final class CorrectionWriter {
    private final CorrectionRules rules;
    private final RecordBatchWriter batches = new RecordBatchWriter();
    private final Key key = new Key();
    private final ByteWriter keyText = new ByteWriter(0);
    private final ByteWriter value = new ByteWriter(0);
    private final Runnable onCorrection;
    private long rowTime;
    private int rowCount;

    CorrectionWriter(
            CorrectionRules rules, int keyGroup, OutputPosition position, BatchSink sink, Runnable onCorrection) {
        this.onCorrection = onCorrection;
        this.rules = rules;
        rowTime = position.time();
        rowCount = position.rowCount();
        batches.start(sink, keyGroup, 0);
    }

    /** {@code newRow} is the JSON value of the corrected row, or of the deleted one. */
    void writeCorrection(LateKey lateKey, byte[] newRow, boolean isDeletion) {
        rowCount = rowTime == lateKey.roundEnd() - 1 ? Math.incrementExact(rowCount) : 1;
        rowTime = lateKey.roundEnd() - 1;
        keyText.clear();
        rules.writeRecordKey(key.setEncoded(lateKey.copyEncoding(), 0), keyText);
        value.clear();
        rules.writeValue(newRow, isDeletion, value);
        batches.setTimestampMs(lateKey.roundEnd());
        batches.appendKeyedRow(keyText, value.getArray(), 0, value.getLength());
        onCorrection.run();
    }

    /** Passes all corrections to the sink, and returns the position after the last. */
    OutputPosition finishBatch() {
        batches.finishBatch();
        return new OutputPosition(rowTime, rowCount);
    }
}
