package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupReplica;
import dev.gangway.worker.state.WindowReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs a member's key groups of all window stages.
 *
 * <p>At a barrier each key group appends its input and gets a bounded amount of work for its rows, which is enough
 * unless it is overloaded or restoring. Such a key group continues between barriers.
 */
final class WindowTask {
    private static final int BARRIER_WORK = 1 << 16;
    private static final int BACKGROUND_WORK = 1 << 13;

    private final TaskContext context;
    private final List<WindowFeed> feeds = new ArrayList<>();
    private final WindowFeed[][] feedsByStageId = new WindowFeed[JobSpec.MAX_STAGE_ID + 1][];
    private final BarrierPass pass;
    private final WorkThrottle throttle;

    private int backgroundPosition;

    WindowTask(TaskContext context, ChangelogFetcher changelog, List<KeyGroupReplica> ownedReplicas) {
        this.context = context;
        JobSpec spec = context.getDeployment().spec();

        throttle = new WorkThrottle(context.getServices());
        spec.windows().forEach(window -> feedsByStageId[window.stageId()] = new WindowFeed[spec.maxParallelism()]);
        for (KeyGroupReplica replica : ownedReplicas) {
            if (replica instanceof WindowReplica windowReplica) {
                WindowFeed feed = new WindowFeed(context, changelog, windowReplica);
                feeds.add(feed);
                feedsByStageId[replica.getId().stageId()][replica.getId().keyGroup()] = feed;
            }
        }
        pass = new BarrierPass(feeds.size(), context.getDeployment().base().watermark());
    }

    void acceptRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        feedsByStageId[stageId][keyGroup].acceptRecord(record, offset, length);
    }

    void addBarrier(long watermark) {
        pass.addBarrier(watermark);
    }

    boolean isReady() {
        return pass.hasWork() && context.getAppender().isWritable();
    }

    /** Does one slice of work; requires {@link #isReady}. Returns whether {@link #getWatermark} has advanced. */
    boolean runSlice() {
        int index = pass.takeNextIndex();
        if (index == BarrierPass.FINISHED) {
            return true;
        }
        WindowFeed feed = feeds.get(index);
        boolean lagging = feed.getReplica().getState().getEmittedThrough() < getWatermark();
        feed.appendInput(pass.getTargetWatermark());
        emitRows(feed, lagging ? BACKGROUND_WORK : BARRIER_WORK);
        return false;
    }

    long getWatermark() {
        return pass.getWatermark();
    }

    /** The log has synced the changelog entries below the returned time. Count rows may lag. */
    long findDurableTime() {
        long time = getWatermark();
        for (WindowFeed feed : feeds) {
            time = Math.min(time, feed.getDurableInputTime());
        }
        return time;
    }

    /** The log has synced the count rows below the returned time, apart from those of lagging key groups. */
    long findVisibleTime() {
        long time = getWatermark();
        for (WindowFeed feed : feeds) {
            if (feed.getReplica().getState().getEmittedThrough() >= getWatermark()) {
                time = Math.min(time, feed.getDurableRowTime());
            }
        }
        return time;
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

    /** Returns the key groups whose durable rows are behind {@code watermark}. */
    List<EmitPosition> listEmitPositions(long watermark) {
        List<EmitPosition> positions = new ArrayList<>();
        for (WindowFeed feed : feeds) {
            if (feed.getDurableRowTime() < watermark) {
                KeyGroupId id = feed.getReplica().getId();
                positions.add(new EmitPosition(id.stageId(), id.keyGroup(), feed.getDurableRowTime()));
            }
        }
        return positions;
    }

    void markCommitted(long watermark, List<EmitPosition> emitPositions) {
        Map<KeyGroupId, Long> positions = KeyGroupId.indexPositions(emitPositions);
        for (WindowFeed feed : feeds) {
            feed.markCommitted(
                    watermark, positions.getOrDefault(feed.getReplica().getId(), watermark));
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
