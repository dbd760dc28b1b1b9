package dev.gangway.operators.window;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.event.EventEdge;
import dev.gangway.operators.event.EventProblems;
import dev.gangway.operators.event.EventProjection;
import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.exception.ExceptionRouter;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.ExceptionRows;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.MissingKeyCause;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The edges from the producer of a job's unique events to its window stages. An event goes to each stage that has
 * not skipped it, and is reported to the exceptions stage if it is late or has problems.
 */
public final class WindowEdges implements EventEdge {
    /** One for each window of the job; null if its stage does not run. */
    private final @Nullable WindowRouter[] windowRouters;

    private final ExceptionRouter exceptions;
    private final ExceptionRows rows;
    private final ByteReader problems = new ByteReader();

    /** Null if the job's events have no id. */
    private final @Nullable Key reportedId;

    public WindowEdges(JobSpec job, List<JobSpec.Window> runningWindows, OperatorContext context) {
        windowRouters = job.windows().stream()
                .map(window -> runningWindows.contains(window)
                        ? new WindowRouter(job, window, context.router(), context.combines())
                        : null)
                .toArray(WindowRouter[]::new);
        exceptions = new ExceptionRouter(job.maxParallelism(), context.router());
        rows = new ExceptionRows(job);

        reportedId = job.deduplicate() == null ? null : new Key();
    }

    /** What the source must encode for {@link #routeEvent}: one projection for each window stage. */
    public static List<EventProjection> createProjections(JobSpec job) {
        return IntStream.range(0, job.windows().size())
                .mapToObj(index -> limitProjection(
                        createProjection(job, index),
                        job.findStageEnd(job.windows().get(index).stageId())))
                .toList();
    }

    /** A stage that has ended gets only the events of its own windows, and reports no problems. */
    private static EventProjection limitProjection(EventProjection projection, @Nullable FormerWindow end) {
        if (end == null) {
            return projection;
        }
        Key noKey = new Key().setMissing(MissingKeyCause.ABSENT);
        EventProblems ignoredProblems = new EventProblems();
        return (event, record, problems) -> {
            if (event.getEventTimeMs() < end.endMs()) {
                projection.projectEvent(event, record, ignoredProblems);
                ignoredProblems.clearDetails();
            } else {
                noKey.writeEncoding(record);
            }
        };
    }

    private static EventProjection createProjection(JobSpec job, int windowIndex) {
        JobSpec.Window window = job.windows().get(windowIndex);
        if (window.hasRules()) {
            return RuleProjection.createProjection(job, window);
        }
        return (event, record, problems) -> {
            Key key = event.getWindowKey(windowIndex);
            key.writeEncoding(record);
            if (key.isMissing()) {
                problems.addMissingKey(window.keyField(), key);
            }
        };
    }

    @Override
    public void routeEvents(byte[] array, int[] offsets, int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            routeEvent(array, offsets[index], offsets[index + 1]);
        }
    }

    /** Routes one of the {@link EventRecords}, and returns the offset of its value, or {@code end} without one. */
    public int routeEvent(byte[] array, int record, int end) {
        long effectiveTime = Bytes.getLong(array, record);
        int offset = EventRecords.findStatusOffset(array, record);
        long status = Bytes.getVarint(array, offset);
        offset += Bytes.getVarintSize(status);
        long eventTime = effectiveTime - EventRecords.getLatenessMs(status);
        for (WindowRouter windowRouter : windowRouters) {
            int length = Key.getEncodedLength(array, offset);
            if (windowRouter != null && !Key.isMissing(array, offset)) {
                windowRouter.routeEvent(array, offset, length, eventTime, effectiveTime);
            }
            offset += length;
        }
        if (EventRecords.hasProblems(status)) {
            offset = reportProblems(array, record, offset, end, effectiveTime);
        }
        if (eventTime != effectiveTime) {
            reportLateEvent(array, record, eventTime, effectiveTime);
        }
        return offset;
    }

    @Override
    public void flushRecords() {
        for (WindowRouter windowRouter : windowRouters) {
            if (windowRouter != null) {
                windowRouter.flushCounts();
            }
        }
    }

    @Override
    public long getMaxLatenessMs() {
        return rows.getMaxLatenessMs();
    }

    private void reportLateEvent(byte[] array, int record, long eventTime, long effectiveTime) {
        Key routingId = readId(array, record);
        Key id = rows.selectId(routingId, effectiveTime);
        long sequence = EventRecords.getSequence(array, record);
        ByteWriter row = rows.encodeLateRow(
                id,
                eventTime,
                effectiveTime,
                CanonicalPosition.decodePartition(sequence),
                CanonicalPosition.decodeOffset(sequence));
        exceptions.routeRow(routingId, id, effectiveTime, sequence, row);
    }

    /** Returns the offset after the problems, which start at {@code offset}. */
    private int reportProblems(byte[] array, int record, int offset, int end, long effectiveTime) {
        Key routingId = readId(array, record);
        Key id = rows.selectId(routingId, effectiveTime);
        long sequence = EventRecords.getSequence(array, record);
        long watermark = Bytes.getLong(array, offset);
        problems.wrapArray(array, offset + Long.BYTES, end - offset - Long.BYTES);
        for (ExceptionRows.Reason reason : EventProblems.REASONS) {
            int start = problems.skipPrefixedBytes();
            String detail = new String(array, start, problems.getPosition() - start, UTF_8);
            if (!detail.isEmpty()) {
                ByteWriter row = rows.encodeRow(
                        reason,
                        id,
                        watermark,
                        CanonicalPosition.decodePartition(sequence),
                        CanonicalPosition.decodeOffset(sequence),
                        detail);
                exceptions.routeRow(routingId, id, effectiveTime, sequence, row);
            }
        }
        return problems.getPosition();
    }

    private @Nullable Key readId(byte[] array, int record) {
        return reportedId == null ? null : reportedId.setEncoded(array, record + EventRecords.ID_OFFSET);
    }
}
