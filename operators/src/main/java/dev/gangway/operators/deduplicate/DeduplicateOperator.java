package dev.gangway.operators.deduplicate;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.exception.ExceptionKeyGroup;
import dev.gangway.operators.exception.ExceptionRecords;
import dev.gangway.operators.exception.MissingKeyRows;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.ExceptionRows;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.operators.window.WindowRouter;
import dev.gangway.protocol.job.JobSpec;
import java.util.Objects;

/**
 * The deduplicate stage of one member and attempt. For each canonical copy it writes a unique row and a changelog
 * entry, routes a count to each window stage whose key it has, and reports the copy if it is late or lacks a key.
 */
public final class DeduplicateOperator {
    private final ExceptionRows lateRows;
    private final MissingKeyRows missingKeyRows;
    private final boolean writesUniqueRows;
    private final WindowRouter[] windowRouters;
    private final ReleasedRecords released = new ReleasedRecords();
    private final CanonicalCopies copies = new CanonicalCopies();
    private final RecordBatchWriter rowWriter = new RecordBatchWriter();
    private final ChangelogWriter changelogWriter = new ChangelogWriter();
    private final ByteWriter reportRecord = new ByteWriter(256);
    private final Key reportedId = new Key();
    private final StepCounts counts = new StepCounts();
    private long uniqueCount;

    /** {@code combine} sums the on-time counts of each key, slide and step before they are routed. */
    public DeduplicateOperator(JobSpec job, RecordRouter router, boolean combine) {
        lateRows = new ExceptionRows(job.source().describeEventTime());
        missingKeyRows = new MissingKeyRows(job);
        writesUniqueRows =
                Objects.requireNonNull(job.deduplicate(), "job.deduplicate").outputTopic() != null;

        windowRouters = job.windows().stream()
                .map(window -> new WindowRouter(job, window, router, combine))
                .toArray(WindowRouter[]::new);
    }

    /**
     * Processes the held events of {@code group} whose effective time is below {@code watermark}.
     *
     * @param reports has the same key group, and is advanced to {@code watermark} afterwards
     */
    public void advanceWatermark(
            DeduplicateKeyGroup group,
            long watermark,
            BatchSink uniqueRows,
            BatchSink changelog,
            ExceptionKeyGroup reports) {
        if (!group.heldRecords.startRelease(watermark)) {
            return;
        }
        rowWriter.start(uniqueRows, group.keyGroup, 0);
        changelogWriter.start(changelog, group.keyGroup);
        while (group.heldRecords.releaseNext(released)) {
            copies.selectCopies(released, group.ids);
            int copyCount = copies.getCopyCount();
            for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
                writeCopy(copies.getRecordIndex(copyIndex), reports);
            }
            uniqueCount += copyCount;
            countDuplicates();
        }
        rowWriter.finishBatch();
        changelogWriter.finishBatch();
    }

    /** Routes the combined counts. Call it before each barrier. */
    public void flushCounts() {
        for (WindowRouter windowRouter : windowRouters) {
            windowRouter.flushCounts();
        }
    }

    public long getUniqueCount() {
        return uniqueCount;
    }

    /** The late canonical copies and the dropped copies. */
    public StepCounts getCounts() {
        return counts;
    }

    private void countDuplicates() {
        for (int index = 0; index < released.getRecordCount(); index++) {
            if (copies.isDuplicate(index)) {
                counts.countRecord(StepCounts.Kind.DUPLICATE, released.getEffectiveTime(index));
            }
        }
    }

    /** The largest distance of a late canonical copy behind its watermark, or 0. */
    public long getMaxLatenessMs() {
        return lateRows.getMaxLatenessMs();
    }

    private void writeCopy(int recordIndex, ExceptionKeyGroup reports) {
        byte[] array = released.getArray();
        int record = released.getOffset(recordIndex);
        long effectiveTime = released.getEffectiveTime(recordIndex);
        int idOffset = record + EventRecords.ID_OFFSET;
        int position = EventRecords.findLatenessOffset(array, record);
        changelogWriter.appendEntry(effectiveTime, 0, array, idOffset, position - idOffset);

        long latenessMs = Bytes.getVarint(array, position);
        position += Bytes.getVarintSize(latenessMs);
        long eventTime = effectiveTime - latenessMs;
        for (int windowIndex = 0; windowIndex < windowRouters.length; windowIndex++) {
            int keyLength = Key.getEncodedLength(array, position);
            if (Key.isMissing(array, position)) {
                missingKeyRows.addMissingKey(windowIndex, array, position);
            } else {
                windowRouters[windowIndex].routeEvent(array, position, keyLength, eventTime, effectiveTime);
            }
            position += keyLength;
        }
        if (missingKeyRows.hasMissingKeys()) {
            reportMissingKeys(array, record, Bytes.getLong(array, position), effectiveTime, reports);
            position += Long.BYTES;
        }
        if (writesUniqueRows) {
            rowWriter.setTimestampMs(effectiveTime);
            rowWriter.appendRow(null, array, position, released.getEndOffset(recordIndex) - position);
        }
        if (latenessMs != 0) {
            counts.countRecord(StepCounts.Kind.LATE, effectiveTime);
            reportLateCopy(array, record, eventTime, effectiveTime, reports);
        }
    }

    private void reportLateCopy(
            byte[] array, int record, long eventTime, long effectiveTime, ExceptionKeyGroup reports) {
        ByteWriter row = lateRows.encodeLateRow(
                reportedId.setEncoded(array, record + EventRecords.ID_OFFSET),
                eventTime,
                effectiveTime,
                EventRecords.getPartition(array, record),
                EventRecords.getInputOffset(array, record));
        addReport(row, effectiveTime, reports);
    }

    private void reportMissingKeys(
            byte[] array, int record, long partitionWatermark, long effectiveTime, ExceptionKeyGroup reports) {
        ByteWriter row = missingKeyRows.takeRow(
                reportedId.setEncoded(array, record + EventRecords.ID_OFFSET),
                partitionWatermark,
                EventRecords.getPartition(array, record),
                EventRecords.getInputOffset(array, record));
        addReport(row, effectiveTime, reports);
    }

    private void addReport(ByteWriter row, long effectiveTime, ExceptionKeyGroup reports) {
        ExceptionRecords.encodeRecord(reportRecord, reportedId, effectiveTime, row);
        reports.acceptRecord(reportRecord.getArray(), 0, reportRecord.getLength());
    }
}
