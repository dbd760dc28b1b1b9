package dev.gangway.operators.stage;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.state.PendingRecords;
import dev.gangway.protocol.job.CanonicalPosition;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One key group of a stage during one attempt. It buffers records until the watermark passes their effective time. */
public final class KeyGroupProcessor {
    private final StageOperator operator;
    private final int keyGroup;
    private final @Nullable KeyGroupState state;
    private final PendingRecords pending;
    private final int groupIndex;

    /** {@code pending} is from {@link StageOperator#createInput}, and is shared by the operator's key groups. */
    public KeyGroupProcessor(
            StageOperator operator, PendingRecords pending, int keyGroup, @Nullable KeyGroupState state) {
        this.operator = operator;
        this.pending = pending;
        this.keyGroup = keyGroup;
        this.state = state;
        groupIndex = pending.addKeyGroup();
    }

    /** Copies a record that an edge routed to this key group. It starts with its effective time. */
    public void acceptRecord(byte[] record, int offset, int length) {
        pending.addRecord(groupIndex, record, offset, length);
    }

    /** Processes the records before {@code barrier}. No such record may follow for any key group of the operator. */
    public void advanceToBarrier(CanonicalPosition barrier, BatchSink changelog, BatchSink rows) {
        if (pending.startRelease(groupIndex, barrier)) {
            operator.processRecords(
                    keyGroup, released -> pending.releaseNext(groupIndex, barrier, released), state, changelog, rows);
        }
    }

    /** Like {@link #advanceToBarrier}, for the records below {@code watermark}. */
    public void advanceWatermark(long watermark, BatchSink changelog, BatchSink rows) {
        advanceToBarrier(CanonicalPosition.atTime(watermark), changelog, rows);
    }

    /** See {@link PendingRecords#visitBodies}. */
    public void visitBodies(CanonicalPosition barrier, ObjIntConsumer<byte[]> visitor) {
        pending.visitBodies(groupIndex, barrier, visitor);
    }
}
