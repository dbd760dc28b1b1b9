package dev.gangway.operators.deduplicate;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.StartCheck;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.operators.state.StageInput;
import dev.gangway.operators.window.WindowEdges;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For each canonical copy it writes a changelog entry and a unique row, and passes the event to its outgoing edge. */
final class DeduplicateOperator implements StageOperator {
    private final boolean writesUniqueRows;
    private final WindowEdges edge;
    private final StepCounts counts;
    private final StartCheck startCheck;
    private final ReleasedRecords released = new ReleasedRecords();
    private final IdBatch idBatch = new IdBatch();
    private final RecordBatchWriter rowWriter = new RecordBatchWriter();
    private final ChangelogWriter changelogWriter = new ChangelogWriter();
    private long uniqueCount;

    /** {@code counts} receives the late canonical copies and the dropped copies. */
    DeduplicateOperator(boolean writesUniqueRows, WindowEdges edge, StepCounts counts, StartCheck startCheck) {
        this.startCheck = startCheck;
        this.writesUniqueRows = writesUniqueRows;
        this.edge = edge;
        this.counts = counts;
    }

    @Override
    public void processRecords(
            int keyGroup, StageInput input, @Nullable KeyGroupState state, BatchSink changelog, BatchSink rows) {
        DeduplicateKeyGroup group = (DeduplicateKeyGroup) Objects.requireNonNull(state, "state");
        rowWriter.start(rows, keyGroup, 0);
        changelogWriter.start(changelog, keyGroup);
        while (input.releaseNext(released)) {
            readIds();
            group.markColdDuplicates(idBatch);
            group.ids.addIds(idBatch);
            writeCopies();
        }
        rowWriter.finishBatch();
        changelogWriter.finishBatch();
    }

    @Override
    public boolean readsSequences() {
        return true;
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

    private void readIds() {
        idBatch.resetBatch(released.getArray());
        for (int index = 0; index < released.getRecordCount(); index++) {
            idBatch.addId(released.getEffectiveTime(index), released.getOffset(index) + EventRecords.ID_OFFSET);
        }
    }

    private void writeCopies() {
        byte[] array = released.getArray();
        for (int index = 0; index < idBatch.idCount; index++) {
            long effectiveTime = idBatch.times[index];
            int statusOffset = idBatch.offsets[index] + idBatch.lengths[index];
            if (idBatch.canonicalTimes[index] != IdBatch.NEW) {
                countDuplicate(index, Bytes.getVarint(array, statusOffset));
                continue;
            }
            uniqueCount++;
            changelogWriter.appendEntry(effectiveTime, 0, array, idBatch.offsets[index], idBatch.lengths[index]);
            if (EventRecords.isLate(array, statusOffset)) {
                counts.countRecord(StepCounts.Kind.LATE, effectiveTime);
            }
            int end = released.getEndOffset(index);
            int valueOffset = edge.routeEvent(array, released.getOffset(index), end);
            if (writesUniqueRows) {
                int start = EventRecords.restoreValue(array, released.getOffset(index), valueOffset);
                rowWriter.appendKeylessRow(effectiveTime, array, start, end - start);
            }
        }
    }

    /**
     * A duplicate with an event time after its canonical copy makes a start ambiguous. If an unread copy precedes that one, the
     * duplicate may be canonical instead, which then changes the class of each later copy.
     */
    private void countDuplicate(int index, long status) {
        long effectiveTime = idBatch.times[index];
        counts.countRecord(StepCounts.Kind.DUPLICATE, effectiveTime);
        if (startCheck.appliesTo(effectiveTime)
                && effectiveTime - EventRecords.getLatenessMs(status) > idBatch.canonicalTimes[index]) {
            startCheck.markAmbiguous();
        }
    }
}
