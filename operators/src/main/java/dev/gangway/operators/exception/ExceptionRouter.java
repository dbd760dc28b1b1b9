package dev.gangway.operators.exception;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Key;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * The incoming edge of the exceptions stage. It is keyed by id, like the deduplicate stage's, or else by input partition.
 *
 * <p>Layout of a record: effective time (long), id length (varint, 0 for no id), id, JSON row.
 */
public final class ExceptionRouter {
    static final int ID_LENGTH_OFFSET = Long.BYTES;

    private final int keyGroupCount;
    private final RecordRouter router;
    private final ByteWriter record = new ByteWriter(256);

    public ExceptionRouter(int keyGroupCount, RecordRouter router) {
        this.keyGroupCount = keyGroupCount;
        this.router = router;
    }

    public void routeRow(@Nullable Key id, long effectiveTime, int partition, ByteWriter row) {
        record.clear();
        record.writeLong(effectiveTime);
        record.writeVarint(id == null ? 0 : id.getLength());
        if (id != null) {
            record.writeBytes(id.getBytes(), 0, id.getLength());
        }
        record.writeBytes(row.getArray(), 0, row.getLength());
        int keyGroup = id == null ? partition % keyGroupCount : id.computeKeyGroup(keyGroupCount);
        router.routeRecord(JobSpec.EXCEPTIONS_STAGE_ID, keyGroup, record.getArray(), 0, record.getLength());
    }
}
