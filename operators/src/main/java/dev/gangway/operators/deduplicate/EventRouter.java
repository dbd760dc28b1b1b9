package dev.gangway.operators.deduplicate;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.exception.ExceptionRecords;
import dev.gangway.operators.exception.MissingKeyRows;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.ExceptionRows;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.source.EventSink;
import dev.gangway.operators.window.WindowRouter;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Routes the source's output to the job's first keyed stages, and its exceptions to their key groups. */
public final class EventRouter implements EventSink {
    private final JobSpec job;
    private final RecordRouter router;
    private final int windowCount;
    private final ExceptionRows lateRows;
    private final MissingKeyRows missingKeyRows;
    private final ByteWriter record = new ByteWriter(256);

    /** Empty if the job has a deduplicate stage. */
    private final List<WindowRouter> windowRouters;

    public EventRouter(JobSpec job, RecordRouter router) {
        this.job = job;
        this.router = router;
        lateRows = new ExceptionRows(job.source().describeEventTime());
        missingKeyRows = new MissingKeyRows(job);
        windowCount = job.windows().size();

        windowRouters = job.deduplicate() != null
                ? List.of()
                : job.windows().stream()
                        .map(window -> new WindowRouter(job, window, router, true))
                        .toList();
    }

    /** The largest distance of a late event of a job without deduplication behind its watermark, or 0. */
    public long getMaxLatenessMs() {
        return lateRows.getMaxLatenessMs();
    }

    @Override
    public void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset) {
        JobSpec.Deduplicate deduplicate = job.deduplicate();
        if (deduplicate == null) {
            routeToWindows(event, effectiveTime);
            if (missingKeyRows.hasMissingKeys()) {
                ByteWriter row = missingKeyRows.takeRow(null, event.getWatermark(), partition, offset);
                onException(null, effectiveTime, partition, offset, row);
            }
            if (late) {
                ByteWriter row = lateRows.encodeLateRow(null, event.getEventTimeMs(), effectiveTime, partition, offset);
                onException(null, effectiveTime, partition, offset, row);
            }
            return;
        }
        EventRecords.encodeHeader(record, event, windowCount, effectiveTime, partition, offset);
        if (deduplicate.outputTopic() != null) {
            record.writeBytes(event.getValueArray(), event.getValueOffset(), event.getValueLength());
        }
        int keyGroup = event.getId().computeKeyGroup(job.maxParallelism());
        router.routeRecord(JobSpec.DEDUPLICATE_STAGE_ID, keyGroup, record.getArray(), 0, record.getLength());
    }

    @Override
    public void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row) {
        int keyGroup = id == null ? partition % job.maxParallelism() : id.computeKeyGroup(job.maxParallelism());
        ExceptionRecords.encodeRecord(record, id, effectiveTime, row);
        router.routeRecord(RecordRouter.EXCEPTIONS_STAGE_ID, keyGroup, record.getArray(), 0, record.getLength());
    }

    /** Routes the combined counts. Call it before each barrier. */
    public void flushCounts() {
        windowRouters.forEach(WindowRouter::flushCounts);
    }

    private void routeToWindows(DecodedEvent event, long effectiveTime) {
        for (int windowIndex = 0; windowIndex < windowCount; windowIndex++) {
            Key key = event.getWindowKey(windowIndex);
            if (key.isMissing()) {
                missingKeyRows.addMissingKey(windowIndex, key.getBytes(), 0);
            } else {
                windowRouters
                        .get(windowIndex)
                        .routeEvent(key.getBytes(), 0, key.getLength(), event.getEventTimeMs(), effectiveTime);
            }
        }
    }
}
