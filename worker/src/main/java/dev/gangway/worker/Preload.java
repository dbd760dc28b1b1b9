package dev.gangway.worker;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.worker.state.ChangelogFollower;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupStore;
import dev.gangway.worker.state.VersionedKeyGroup;
import dev.gangway.worker.task.LoopServices;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The copies that one data loop loads before a planned move makes it their owner. */
final class Preload implements ChangelogFollower.Policy {
    /** The first pass may be long, so its first key groups are stale at its end. */
    private static final int REQUIRED_PASS_COUNT = 2;

    /** The passes that a move waits for have no delay. */
    private static final long CAUGHT_UP_PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final KeyGroupStore store;
    private final Deployment deployment;
    private final Runnable completionListener;
    private final ChangelogFollower follower;
    private final boolean sharesLoop;
    private long committedWatermark;
    private int passCount;

    /** {@code ids} is not empty. {@code completionListener} runs once, when the move need not wait any longer. */
    Preload(
            LoopServices services,
            KeyGroupStore store,
            Deployment deployment,
            List<KeyGroupId> ids,
            boolean sharesLoop,
            Runnable completionListener) {
        this.store = store;
        this.sharesLoop = sharesLoop;
        this.deployment = deployment;
        committedWatermark = deployment.base().watermark();
        this.completionListener = completionListener;
        follower = new ChangelogFollower(services.loop(), services.log(), store, deployment, ids, this);
        follower.start();
    }

    @Override
    public VersionedKeyGroup openCopy(KeyGroupId id) {
        return store.openCopy(deployment, id, deployment.base().watermark());
    }

    @Override
    public long getMaxStoredBytes(VersionedKeyGroup copy) {
        return 0;
    }

    @Override
    public long getCommittedWatermark() {
        return committedWatermark;
    }

    void advanceWatermark(long watermark) {
        committedWatermark = Math.max(committedWatermark, watermark);
    }

    @Override
    public boolean sharesLoop() {
        return sharesLoop;
    }

    @Override
    public long getPassIntervalNs() {
        return passCount < REQUIRED_PASS_COUNT ? 0 : CAUGHT_UP_PASS_INTERVAL_NS;
    }

    @Override
    public void onPassEnd() {
        if (++passCount == REQUIRED_PASS_COUNT) {
            completionListener.run();
        }
    }

    /** Lets the move proceed without the copies. */
    void abandonPreload() {
        close();
        if (passCount < REQUIRED_PASS_COUNT) {
            passCount = REQUIRED_PASS_COUNT;
            completionListener.run();
        }
    }

    void close() {
        follower.close();
    }
}
