package dev.gangway.operators.exception;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * The incoming edge of the exceptions stage. It is keyed by id, like the deduplicate stage's, or else by input partition.
 *
 * <p>Layout of a record: effective time (long), {@link CanonicalPosition#sequence} (long), the index among
 * the rows of its event (byte), id length (varint, 0 for no id), id, JSON row.
 */
public final class ExceptionRouter {
    static final int ID_LENGTH_OFFSET = 2 * Long.BYTES + 1;

    private final int keyGroupCount;
    private final RecordRouter router;
    private final ByteWriter record = new ByteWriter(256);
    private long lastSequence = -1;
    private int rowIndex;

    public ExceptionRouter(int keyGroupCount, RecordRouter router) {
        this.keyGroupCount = keyGroupCount;
        this.router = router;
    }

    /** The deduplicate stage can reach only the key group of {@code routingId}, even if the row does not show it. */
    public void routeRow(@Nullable Key routingId, @Nullable Key id, long effectiveTime, long sequence, ByteWriter row) {
        rowIndex = sequence == lastSequence ? rowIndex + 1 : 0;
        lastSequence = sequence;
        record.clear();
        record.writeLong(effectiveTime);
        record.writeLong(sequence);
        record.writeByte(rowIndex);
        record.writeVarint(id == null ? 0 : id.getLength());
        if (id != null) {
            record.writeBytes(id.getBytes(), 0, id.getLength());
        }
        record.writeBytes(row.getArray(), 0, row.getLength());
        int keyGroup = routingId == null
                ? CanonicalPosition.decodePartition(sequence) % keyGroupCount
                : routingId.computeKeyGroup(keyGroupCount);
        router.routeRecord(JobSpec.EXCEPTIONS_STAGE_ID, keyGroup, record.getArray(), 0, record.getLength());
    }
}
