package dev.gangway.operators.event;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.exception.ExceptionRouter;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.EventSink;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the source's events for its outgoing edge, and routes its exceptions. */
public final class EventRouter implements EventSink {

    public static final int MAX_RECORD_COUNT = 128;

    /** Stays in the first-level cache. */
    private static final int MAX_BUFFERED_BYTES = 8 << 10;

    private final boolean includesValue;
    private final EventProjection[] projections;
    private final EventProblems problems = new EventProblems();
    private final AbsentFields absentFields;
    private final EventEdge edge;
    private final ExceptionRouter exceptions;
    private final ByteWriter records = new ByteWriter(256);
    private final int[] offsets = new int[MAX_RECORD_COUNT + 1];
    private int recordCount;

    public EventRouter(JobSpec job, List<EventProjection> projections, EventEdge edge, RecordRouter router) {
        JobSpec.Deduplicate deduplicate = job.deduplicate();

        includesValue = deduplicate != null && deduplicate.outputTopic() != null;
        this.projections = projections.toArray(EventProjection[]::new);
        absentFields = new AbsentFields(job);
        this.edge = edge;
        exceptions = new ExceptionRouter(job.maxParallelism(), router);
    }

    /** See {@link AbsentFields}. */
    public List<String> listAbsentFields() {
        return absentFields.listNames();
    }

    /** See {@link EventEdge#getMaxLatenessMs}. */
    public long getMaxLatenessMs() {
        return edge.getMaxLatenessMs();
    }

    @Override
    public void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset) {

        absentFields.observeEvent(event);
        int statusOffset = EventRecords.encodeHeader(
                records, event, effectiveTime, CanonicalPosition.encodeSequence(late, partition, offset));
        for (EventProjection projection : projections) {
            projection.projectEvent(event, records, problems);
        }
        if (!problems.isEmpty()) {
            EventRecords.appendProblems(records, statusOffset, event.getWatermark(), problems);
        }
        if (includesValue) {
            EventRecords.appendValue(records, event);
        }
        offsets[++recordCount] = records.getLength();
        if (recordCount == MAX_RECORD_COUNT || records.getLength() >= MAX_BUFFERED_BYTES) {
            finishSlice();
        }
    }

    @Override
    public void finishSlice() {
        edge.routeEvents(records.getArray(), offsets, recordCount);
        records.clear();
        recordCount = 0;
    }

    @Override
    public void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row) {
        exceptions.routeRow(id, id, effectiveTime, CanonicalPosition.encodeSequence(false, partition, offset), row);
    }

    /** Routes the buffered records. Call it before each barrier. */
    public void flushRecords() {
        finishSlice();
        edge.flushRecords();
    }
}
