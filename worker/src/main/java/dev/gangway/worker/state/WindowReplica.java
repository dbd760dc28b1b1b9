package dev.gangway.worker.state;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;

/** The window counts of one key group. */
public final class WindowReplica extends KeyGroupReplica {
    private final JobSpec.Window window;
    private final WindowKeyGroup state;

    WindowReplica(KeyGroupId id, JobSpec spec, long historyStart, MemoryAccount parentMemory) {
        super(id);
        window = spec.windows().stream()
                .filter(candidate -> candidate.stageId() == id.stageId())
                .findFirst()
                .orElseThrow();
        state = new WindowKeyGroup(spec, window, id.keyGroup(), historyStart, parentMemory);
    }

    public JobSpec.Window getWindow() {
        return window;
    }

    @Override
    public WindowKeyGroup getState() {
        return state;
    }

    @Override
    void undoState(long watermark, long position) {
        state.rewindEmission(Math.min(watermark, position));
        state.undoToWatermark(watermark);
        state.skipThrough(position);
    }

    @Override
    void followAppliedBatches(int maxWork) {
        state.followAsCopy(getAppliedThrough(), maxWork);
    }
}
