package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupReplica;
import dev.gangway.worker.state.WindowReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a member's key groups of all window stages.
 *
 * <p>In an epoch each key group appends its input and gets a bounded amount of work for its rows, which is enough
 * unless it is overloaded or restoring. Such a key group continues between epochs, and its rows join whichever epoch is
 * open.
 */
final class WindowTask {
    private static final int EPOCH_WORK = 1 << 16;
    private static final int BACKGROUND_WORK = 1 << 13;

    private final TaskContext context;
    private final List<WindowFeed> feeds = new ArrayList<>();
    private final WindowFeed[][] feedsByStageId = new WindowFeed[JobSpec.MAX_STAGE_ID + 1][];
    private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
    private final WorkThrottle throttle;
    private final Set<KeyGroupId> laggingIds = new HashSet<>();
    private long openEpoch;
    private int nextPosition;
    private int backgroundPosition;

    WindowTask(TaskContext context, ChangelogFetcher changelog, List<KeyGroupReplica> ownedReplicas) {
        this.context = context;
        JobSpec spec = context.getDeployment().spec();
        openEpoch = context.getDeployment().base().epoch() + 1;
        throttle = new WorkThrottle(context.getServices());
        spec.windows().forEach(window -> feedsByStageId[window.stageId()] = new WindowFeed[spec.maxParallelism()]);
        for (KeyGroupReplica replica : ownedReplicas) {
            if (replica instanceof WindowReplica windowReplica) {
                WindowFeed feed = new WindowFeed(context, changelog, windowReplica, () -> openEpoch);
                feeds.add(feed);
                feedsByStageId[replica.getId().stageId()][replica.getId().keyGroup()] = feed;
            }
        }
    }

    void acceptRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        feedsByStageId[stageId][keyGroup].acceptRecord(record, offset, length);
    }

    void addBarrier(Barrier barrier) {
        barriers.add(barrier);
    }

    boolean isReady() {
        return !barriers.isEmpty() && context.getAppender().isWritable();
    }

    /**
     * Does one slice of work; requires {@link #isReady}. Returns the barrier of the epoch that it has finished, if any.
     */
    @Nullable
    Barrier runSlice() {
        if (nextPosition < feeds.size()) {
            WindowFeed feed = feeds.get(nextPosition++);
            feed.appendInput(barriers.element().watermark());
            boolean lagging = !laggingIds.isEmpty()
                    && laggingIds.contains(feed.getReplica().getId());
            emitRows(feed, lagging ? BACKGROUND_WORK : EPOCH_WORK);
            return null;
        }
        nextPosition = 0;
        openEpoch++;
        return barriers.remove();
    }

    /** Lets one lagging key group work, in turn. Returns false if none could.  */
    boolean runBackgroundSlice() {
        for (int i = 0; i < feeds.size() && context.getAppender().isWritable(); i++) {
            backgroundPosition = (backgroundPosition + 1) % feeds.size();
            if (emitRows(feeds.get(backgroundPosition), BACKGROUND_WORK)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the key groups that are behind the epoch that has just finished. */
    List<EmitPosition> takeEmitPositions(long watermark) {
        List<EmitPosition> positions = new ArrayList<>();
        laggingIds.clear();
        for (WindowFeed feed : feeds) {
            long emittedThrough = feed.getReplica().getState().getEmittedThrough();
            if (emittedThrough < watermark) {
                KeyGroupId id = feed.getReplica().getId();
                laggingIds.add(id);
                positions.add(new EmitPosition(id.stageId(), id.keyGroup(), emittedThrough));
            }
        }
        return positions;
    }

    void markCommitted(Barrier barrier, List<EmitPosition> emitPositions) {
        Map<KeyGroupId, Long> positions = KeyGroupId.indexPositions(emitPositions);
        for (WindowFeed feed : feeds) {
            feed.markCommitted(barrier, positions.getOrDefault(feed.getReplica().getId(), barrier.watermark()));
        }
    }

    List<WindowFeed> getFeeds() {
        return feeds;
    }

    private boolean emitRows(WindowFeed feed, int maxWork) {
        int work = feed.hasWork() ? throttle.acquireWork(feed.getReplica().getId(), maxWork) : 0;
        if (work > 0) {
            feed.emitRows(work);
        }
        return work > 0;
    }
}
