package dev.gangway.worker.state;

import dev.gangway.operators.deduplicate.DeduplicateKeyGroup;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;

/** The retained ids of one key group. */
public final class DeduplicateReplica extends KeyGroupReplica {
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
        state.undo(watermark);
    }

    @Override
    void followAppliedBatches(boolean storedOnly) {
        if (!storedOnly) {
            state.buildIndex();
        }
        markCommitted(getAppliedThrough(), getAppliedThrough());
    }
}
