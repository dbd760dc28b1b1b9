package dev.gangway.log.service;

import dev.gangway.log.partition.PartitionBounds;
import dev.gangway.log.partition.ShardStore;
import java.util.concurrent.TimeUnit;

/** What a shard has committed in the last 2 to 4 s of this node's term. A consumer that is further behind has a backlog. */
final class RecentAppends {
    private static final long SAMPLE_INTERVAL_MS = 2_000;

    private record Sample(long timeNs, long position, PartitionBounds bounds) {}

    private final ShardStore store;
    private Sample older;
    private Sample newer;
    private boolean hasNewBatches = true;

    RecentAppends(ShardStore store, long nowNs) {
        this.store = store;
        newer = createSample(nowNs);
        older = newer;
    }

    void handleTick(long nowNs) {
        if (TimeUnit.NANOSECONDS.toMillis(nowNs - newer.timeNs) >= SAMPLE_INTERVAL_MS) {
            older = newer;
            newer = createSample(nowNs);
            hasNewBatches = !newer.bounds.hasSameOffsets(older.bounds);
        }
    }

    /** False in the term's first interval, when every live consumer is slightly behind the first sample. */
    boolean isBacklog(int ordinal, long offset) {
        return older.timeNs != newer.timeNs && offset < older.bounds.getEndOffset(ordinal);
    }

    /** 0 if the shard has got only clock entries and events. */
    long getBytesPerSecond() {
        return hasNewBatches ? (newer.position - older.position) * 1_000 / SAMPLE_INTERVAL_MS : 0;
    }

    private Sample createSample(long nowNs) {
        return new Sample(
                nowNs,
                store.getCommitPosition(),
                store.getIndex().getOpenSegment().getEndBounds().copyBounds());
    }
}
