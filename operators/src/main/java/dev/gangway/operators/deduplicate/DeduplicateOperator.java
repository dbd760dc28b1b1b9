package dev.gangway.operators.deduplicate;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.StartCheck;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.event.EventEdge;
import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.operators.state.StageInput;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For each canonical copy it writes a changelog entry and a unique row, and passes the event to its outgoing edge. */
final class DeduplicateOperator implements StageOperator {
    private final boolean writesUniqueRows;
    private final EventEdge edge;
    private final StepCounts counts;
    private final StartCheck startCheck;
    private final ReleasedRecords released = new ReleasedRecords();
    private final CanonicalEvents copies = new CanonicalEvents();
    private final RecordBatchWriter rowWriter = new RecordBatchWriter();
    private final ChangelogWriter changelogWriter = new ChangelogWriter();
    private long uniqueCount;

    /** {@code counts} receives the late canonical copies and the dropped copies. */
    DeduplicateOperator(boolean writesUniqueRows, EventEdge edge, StepCounts counts, StartCheck startCheck) {
        this.startCheck = startCheck;
        this.writesUniqueRows = writesUniqueRows;
        this.edge = edge;
        this.counts = counts;
    }

    @Override
    public void processRecords(
            int keyGroup, StageInput input, @Nullable KeyGroupState state, BatchSink changelog, BatchSink rows) {
        IdSet ids = ((DeduplicateKeyGroup) Objects.requireNonNull(state, "state")).ids;
        rowWriter.start(rows, keyGroup, 0);
        changelogWriter.start(changelog, keyGroup);
        while (input.releaseNext(released)) {
            copies.selectCopies(released, ids);
            int copyCount = copies.getCopyCount();
            for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
                writeCopy(copies.getRecordIndex(copyIndex));
            }
            uniqueCount += copyCount;
            countDuplicates(ids);
        }
        rowWriter.finishBatch();
        changelogWriter.finishBatch();
    }

    @Override
    public void flushRecords() {
        edge.flushRecords();
    }

    @Override
    public long getRowCount() {
        return uniqueCount;
    }

    @Override
    public long getMaxLatenessMs() {
        return edge.getMaxLatenessMs();
    }

    private void countDuplicates(IdSet ids) {
        for (int index = 0; index < released.getRecordCount(); index++) {
            if (copies.isDuplicate(index)) {
                counts.countRecord(StepCounts.Kind.DUPLICATE, released.getEffectiveTime(index));
                if (startCheck.appliesTo(released.getEffectiveTime(index)) && hasNewEventTime(index, ids)) {
                    startCheck.markAmbiguous();
                }
            }
        }
    }

    /**
     * Whether the duplicate has an event time after its canonical copy. If an unread copy precedes that one, the duplicate may
     * be canonical instead, which then changes the class of each later copy.
     */
    private boolean hasNewEventTime(int recordIndex, IdSet ids) {
        byte[] array = released.getArray();
        long status = Bytes.getVarint(array, EventRecords.findStatusOffset(array, released.getOffset(recordIndex)));
        long eventTimeMs = released.getEffectiveTime(recordIndex) - EventRecords.getLatenessMs(status);
        return eventTimeMs > ids.readTime(copies.getCanonicalPosition(recordIndex));
    }

    private void writeCopy(int recordIndex) {
        byte[] array = released.getArray();
        int record = released.getOffset(recordIndex);
        int end = released.getEndOffset(recordIndex);
        long effectiveTime = released.getEffectiveTime(recordIndex);
        int idOffset = record + EventRecords.ID_OFFSET;
        int statusOffset = EventRecords.findStatusOffset(array, record);
        changelogWriter.appendEntry(effectiveTime, 0, array, idOffset, statusOffset - idOffset);
        if (EventRecords.getLatenessMs(Bytes.getVarint(array, statusOffset)) != 0) {
            counts.countRecord(StepCounts.Kind.LATE, effectiveTime);
        }
        int valueOffset = edge.routeEvent(array, record, end);
        if (writesUniqueRows) {
            rowWriter.setTimestampMs(effectiveTime);
            rowWriter.appendRow(null, array, valueOffset, end - valueOffset);
        }
    }
}
