package dev.gangway.worker.state;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Indexes the copies that a member will own in its next attempt, in at most half of the loop's time, so that their promotion delays no row. */
public final class CopyIndexer {
    private static final long QUANTUM_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Ends a quantum on a clock that does not advance during a task. */
    private static final int MAX_SLICES_PER_QUANTUM = 16;

    private final EventLoop loop;
    private final KeyGroupStore store;

    /** In stage order, since the whole group waits for ids. */
    private final ArrayDeque<KeyGroupId> ids = new ArrayDeque<>();

    /** Starts at once. */
    public CopyIndexer(EventLoop loop, KeyGroupStore store, Deployment next, int memberIndex) {
        this.loop = loop;
        this.store = store;
        for (Deployment.Stage stage : next.listStatefulStages()) {
            for (int keyGroup = 0; keyGroup < stage.keyGroupOwners().length; keyGroup++) {
                KeyGroupId id = new KeyGroupId(stage.stageId(), keyGroup);
                if (stage.keyGroupOwners()[keyGroup] == memberIndex && !store.isOwned(id)) {
                    ids.add(id);
                }
            }
        }
        scheduleQuantum();
    }

    public void close() {
        ids.clear();
    }

    private void scheduleQuantum() {
        if (!ids.isEmpty()) {
            loop.scheduleTask(QUANTUM_NS, this::runQuantum);
        }
    }

    private void runQuantum() {
        long startNs = loop.getNanoTime();
        for (int sliceCount = 0;
                !ids.isEmpty() && sliceCount < MAX_SLICES_PER_QUANTUM && loop.getNanoTime() - startNs < QUANTUM_NS;
                sliceCount++) {
            VersionedKeyGroup copy = store.findKeyGroup(ids.element());
            if (copy == null || !copy.indexSlice()) {
                ids.remove();
            }
        }
        scheduleQuantum();
    }
}
