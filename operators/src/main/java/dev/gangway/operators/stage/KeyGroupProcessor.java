package dev.gangway.operators.stage;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.PendingRecords;
import dev.gangway.protocol.job.CanonicalPosition;
import org.jspecify.annotations.Nullable;

/** One key group of a stage during one attempt. It buffers records until the watermark passes their effective time. */
public final class KeyGroupProcessor {
    private final StageOperator operator;
    private final int keyGroup;
    private final @Nullable KeyGroupState state;
    private final PendingRecords input;

    public KeyGroupProcessor(
            StageOperator operator, int keyGroup, @Nullable KeyGroupState state, MemoryAccount attemptMemory) {
        this.operator = operator;
        this.keyGroup = keyGroup;
        this.state = state;
        input = new PendingRecords(attemptMemory, !(state instanceof DeferredState));
    }

    /** Copies a record that an edge routed to this key group. It starts with its effective time. */
    public void acceptRecord(byte[] record, int offset, int length) {
        input.addRecord(record, offset, length);
    }

    /** See {@link PendingRecords#limitWatermark}. */
    public long limitWatermark(long watermark, long maxBytes) {
        return input.limitWatermark(watermark, maxBytes);
    }

    /** Processes the records before {@code barrier}, after {@link #advanceWatermark} to its time. */
    public void advanceWithinTime(CanonicalPosition barrier, BatchSink changelog, BatchSink rows) {
        operator.processRecords(keyGroup, input.releasePart(barrier), state, changelog, rows);
    }

    /** Processes the records below {@code watermark}. No such record may follow. */
    public void advanceWatermark(long watermark, BatchSink changelog, BatchSink rows) {
        if (input.startRelease(watermark)) {
            operator.processRecords(keyGroup, input, state, changelog, rows);
        }
    }
}
