package dev.gangway.operators.deduplicate;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.event.EventEdge;
import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.event.EventRouter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;

/** The incoming edge of the deduplicate stage. It is keyed by id. */
public final class DeduplicateEdge implements EventEdge {
    private final int keyGroupCount;
    private final RecordRouter router;
    private final int[] keyGroups = new int[EventRouter.MAX_RECORD_COUNT];

    public DeduplicateEdge(int keyGroupCount, RecordRouter router) {
        this.keyGroupCount = keyGroupCount;
        this.router = router;
    }

    /** A hash is a long chain of dependent instructions. In a loop of their own, the CPU overlaps several. */
    @Override
    public void routeEvents(byte[] array, int[] offsets, int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            int idOffset = offsets[index] + EventRecords.ID_OFFSET;
            long hash = Key.computeHash(array, idOffset, Key.getEncodedLength(array, idOffset));
            keyGroups[index] = Key.computeKeyGroup(hash, keyGroupCount);
        }
        for (int index = 0; index < recordCount; index++) {
            int offset = offsets[index];
            router.routeRecord(
                    JobSpec.DEDUPLICATE_STAGE_ID, keyGroups[index], array, offset, offsets[index + 1] - offset);
        }
    }
}
