package dev.gangway.operators.deduplicate;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.event.EventEdge;
import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;

/** The incoming edge of the deduplicate stage. It is keyed by id. */
public final class DeduplicateEdge implements EventEdge {
    private final int keyGroupCount;
    private final RecordRouter router;

    public DeduplicateEdge(int keyGroupCount, RecordRouter router) {
        this.keyGroupCount = keyGroupCount;
        this.router = router;
    }

    @Override
    public int routeEvent(byte[] array, int record, int end) {
        int idOffset = record + EventRecords.ID_OFFSET;
        long hash = Key.computeHash(array, idOffset, Key.getEncodedLength(array, idOffset));
        router.routeRecord(
                JobSpec.DEDUPLICATE_STAGE_ID, Key.computeKeyGroup(hash, keyGroupCount), array, record, end - record);
        return end;
    }
}
