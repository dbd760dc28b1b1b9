package dev.gangway.operators.deduplicate;

import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.state.ReleasedRecords;

/**
 * Selects the canonical copies among released events, which are in canonical order. Reusable.
 */
final class CanonicalEvents {
    private final IdBatch idBatch = new IdBatch();
    private int[] recordIndexes = new int[0];

    private int copyCount;

    int getCopyCount() {
        return copyCount;
    }

    /** The index in the released records. */
    int getRecordIndex(int copyIndex) {
        return recordIndexes[copyIndex];
    }

    /** Whether the released record repeats an id.  */
    boolean isDuplicate(int recordIndex) {
        return idBatch.results[recordIndex] < 0;
    }

    /** The position in the {@link IdSet} of the id that the released record repeats. */
    long getCanonicalPosition(int recordIndex) {
        return ~idBatch.results[recordIndex];
    }

    /** Adds the new ids to {@code ids}, and replaces the content of this object with their canonical copies. */
    void selectCopies(ReleasedRecords released, IdSet ids) {
        int recordCount = released.getRecordCount();
        idBatch.resetBatch(released.getArray());
        for (int index = 0; index < recordCount; index++) {
            idBatch.addId(released.getEffectiveTime(index), released.getOffset(index) + EventRecords.ID_OFFSET);
        }
        ids.addIds(idBatch);
        if (recordIndexes.length < recordCount) {
            recordIndexes = new int[2 * recordCount];
        }
        copyCount = 0;
        for (int index = 0; index < recordCount; index++) {
            if (!isDuplicate(index)) {
                recordIndexes[copyCount++] = index;
            }
        }
    }
}
