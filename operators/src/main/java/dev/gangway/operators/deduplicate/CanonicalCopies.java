package dev.gangway.operators.deduplicate;

import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.state.ReleasedRecords;
import java.util.Arrays;

/**
 * Selects the canonical copies among released events. Reusable.
 *
 * <p>The events are sorted by effective time only. That decides which ids are new; the rest of the canonical order
 * matters only between copies of one id with the same time, so it is compared only when such a pair is found.
 */
final class CanonicalCopies {
    private final IdBatch idBatch = new IdBatch();
    private int[] recordIndexes = new int[0];
    private long[] positions = new long[0];
    private int copyCount;

    int getCopyCount() {
        return copyCount;
    }

    /** The index in the released records. */
    int getRecordIndex(int copyIndex) {
        return recordIndexes[copyIndex];
    }

    /** Whether the released record repeats an id. Among copies with equal times, the canonical one does not. */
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
        if (positions.length < recordCount) {
            positions = new long[2 * recordCount];
            recordIndexes = new int[2 * recordCount];
        }
        copyCount = 0;
        for (int index = 0; index < recordCount; index++) {
            long result = idBatch.results[index];
            if (result >= 0) {
                positions[copyCount] = result;
                recordIndexes[copyCount++] = index;
            } else if (copyCount > 0 && ~result >= positions[0]) {
                breakTie(released, Arrays.binarySearch(positions, 0, copyCount, ~result), index);
            }
        }
    }

    private void breakTie(ReleasedRecords released, int copyIndex, int duplicateIndex) {
        int selectedIndex = recordIndexes[copyIndex];
        if (idBatch.times[selectedIndex] != idBatch.times[duplicateIndex]) {
            return;
        }
        int order = EventRecords.compareCanonicalOrder(
                released.getArray(), released.getOffset(duplicateIndex), released.getOffset(selectedIndex));
        if (order < 0) {
            recordIndexes[copyIndex] = duplicateIndex;
            idBatch.results[duplicateIndex] = positions[copyIndex];
            idBatch.results[selectedIndex] = ~positions[copyIndex];
        }
    }
}
