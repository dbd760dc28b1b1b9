package dev.gangway.operators.exception;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.operators.state.HeldRecords;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.ReleasedRecords;

/**
 * The writer of one partition of the exceptions topic, for one attempt. A row is written when the watermark passes its effective time.
 */
public final class ExceptionKeyGroup {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    /** Buffers that all key groups of a thread share. */
    private static final class Scratch {
        final ReleasedRecords released = new ReleasedRecords();
        final RecordBatchWriter rowWriter = new RecordBatchWriter();
        final Key id = new Key();
    }

    private final Scratch scratch = SCRATCH.get();
    private final int keyGroup;
    private final HeldRecords heldRecords;

    public ExceptionKeyGroup(int keyGroup, MemoryAccount memory) {
        heldRecords = new HeldRecords(memory);
        this.keyGroup = keyGroup;
    }

    /** Holds a record of {@link ExceptionRecords}. */
    public void acceptRecord(byte[] record, int offset, int length) {
        heldRecords.addRecord(record, offset, length);
    }

    /** Writes the held rows whose effective time is below {@code watermark}. */
    public void advanceWatermark(long watermark, BatchSink rows) {
        if (!heldRecords.startRelease(watermark)) {
            return;
        }
        scratch.rowWriter.start(rows, keyGroup, 0);
        while (heldRecords.releaseNext(scratch.released)) {
            for (int index = 0; index < scratch.released.getRecordCount(); index++) {
                writeRow(index);
            }
        }
        scratch.rowWriter.finishBatch();
    }

    private void writeRow(int index) {
        byte[] array = scratch.released.getArray();
        int idLengthOffset = scratch.released.getOffset(index) + ExceptionRecords.ID_LENGTH_OFFSET;
        int idLength = (int) Bytes.getVarint(array, idLengthOffset);
        int idOffset = idLengthOffset + Bytes.getVarintSize(idLength);
        int rowOffset = idOffset + idLength;
        Key id = idLength == 0 ? null : scratch.id.setEncoded(array, idOffset);
        scratch.rowWriter.setTimestampMs(scratch.released.getEffectiveTime(index));
        scratch.rowWriter.appendRow(id, array, rowOffset, scratch.released.getEndOffset(index) - rowOffset);
    }
}
