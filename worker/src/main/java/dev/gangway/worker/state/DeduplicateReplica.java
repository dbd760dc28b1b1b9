package dev.gangway.worker.state;

import dev.gangway.operators.deduplicate.DeduplicateKeyGroup;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;

/** The retained ids of one key group. */
public final class DeduplicateReplica extends KeyGroupReplica {
    /** Indexing an id takes about as long as this many visits of a window entry. */
    private static final int WORK_PER_ID = 4;

    private final DeduplicateKeyGroup state;

    DeduplicateReplica(KeyGroupId id, JobSpec spec, MemoryAccount parentMemory) {
        super(id);
        state = new DeduplicateKeyGroup(spec, id.keyGroup(), parentMemory);
    }

    @Override
    public DeduplicateKeyGroup getState() {
        return state;
    }

    @Override
    void undoState(long watermark, long position) {
        state.undoToWatermark(watermark);
    }

    @Override
    void followAppliedBatches(int maxWork) {
        state.extendIndex(maxWork / WORK_PER_ID);
    }
}
