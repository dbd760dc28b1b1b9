package dev.gangway.operators.window;

import dev.gangway.operators.event.EventEdge;
import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.exception.ExceptionRouter;
import dev.gangway.operators.exception.MissingKeyRows;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.ExceptionRows;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * The edges from the producer of a job's unique events to its window stages. An event goes to each stage whose key it
 * has, and is reported to the exceptions stage if it is late or lacks a key.
 */
public final class WindowEdges implements EventEdge {
    private final WindowRouter[] windowRouters;
    private final ExceptionRouter exceptions;
    private final ExceptionRows lateRows;
    private final MissingKeyRows missingKeyRows;

    /** Null if the job's events have no id. */
    private final @Nullable Key reportedId;

    public WindowEdges(JobSpec job, OperatorContext context) {
        windowRouters = job.windows().stream()
                .map(window -> new WindowRouter(job, window, context.router(), context.combines()))
                .toArray(WindowRouter[]::new);
        exceptions = new ExceptionRouter(job.maxParallelism(), context.router());
        lateRows = new ExceptionRows(job.source().describeEventTime());
        missingKeyRows = new MissingKeyRows(job);
        reportedId = job.deduplicate() == null ? null : new Key();
    }

    @Override
    public int routeEvent(byte[] array, int record, int end) {
        long effectiveTime = Bytes.getLong(array, record);
        int offset = EventRecords.findLatenessOffset(array, record);
        long latenessMs = Bytes.getVarint(array, offset);
        offset += Bytes.getVarintSize(latenessMs);
        long eventTime = effectiveTime - latenessMs;
        for (int windowIndex = 0; windowIndex < windowRouters.length; windowIndex++) {
            int keyLength = Key.getEncodedLength(array, offset);
            if (Key.isMissing(array, offset)) {
                missingKeyRows.addMissingKey(windowIndex, array, offset);
            } else {
                windowRouters[windowIndex].routeEvent(array, offset, keyLength, eventTime, effectiveTime);
            }
            offset += keyLength;
        }
        if (missingKeyRows.hasMissingKeys()) {
            reportMissingKeys(array, record, Bytes.getLong(array, offset), effectiveTime);
            offset += Long.BYTES;
        }
        if (latenessMs != 0) {
            reportLateEvent(array, record, eventTime, effectiveTime);
        }
        return offset;
    }

    @Override
    public void flushRecords() {
        for (WindowRouter windowRouter : windowRouters) {
            windowRouter.flushCounts();
        }
    }

    @Override
    public long getMaxLatenessMs() {
        return lateRows.getMaxLatenessMs();
    }

    private void reportLateEvent(byte[] array, int record, long eventTime, long effectiveTime) {
        Key id = readId(array, record);
        int partition = EventRecords.getPartition(array, record);
        ByteWriter row = lateRows.encodeLateRow(
                id, eventTime, effectiveTime, partition, EventRecords.getInputOffset(array, record));
        exceptions.routeRow(id, effectiveTime, partition, row);
    }

    private void reportMissingKeys(byte[] array, int record, long partitionWatermark, long effectiveTime) {
        Key id = readId(array, record);
        int partition = EventRecords.getPartition(array, record);
        ByteWriter row =
                missingKeyRows.takeRow(id, partitionWatermark, partition, EventRecords.getInputOffset(array, record));
        exceptions.routeRow(id, effectiveTime, partition, row);
    }

    private @Nullable Key readId(byte[] array, int record) {
        return reportedId == null ? null : reportedId.setEncoded(array, record + EventRecords.ID_OFFSET);
    }
}
