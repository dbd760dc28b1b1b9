package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link SegmentRepair} of a replica at a time: when a read finds damage, and otherwise on one sealed segment
 * after another, since damage that no read touches would stay unnoticed until the other copies are gone too.
 */
final class RepairScheduler {
    private static final long RETRY_DELAY_MS = 1_000;
    private static final long SCRUB_INTERVAL_MS = 60_000;

    private final LocalNode node;
    private final ShardFiles files;
    private @Nullable SegmentRepair repair;
    private boolean scrubbing;
    private long startNs;
    private long scrubPosition;

    RepairScheduler(LocalNode node, ShardFiles files) {
        this.node = node;
        this.files = files;
        // The random phase keeps the replicas of a node from scrubbing at the same time.
        startNs = node.getNanoTime()
                - TimeUnit.MILLISECONDS.toNanos(node.getLoop().getRandom().nextLong(SCRUB_INTERVAL_MS / 2));
    }

    void requestRepair(ShardInfo shard, ShardStore store, long base) {
        boolean justTried =
                repair != null && !scrubbing && repair.getBase() == base && node.getElapsedMs(startNs) < RETRY_DELAY_MS;
        if (!isRunning() && !justTried) {
            scrubbing = false;
            startRepair(shard, store, base);
        }
    }

    void handleTick(ShardInfo shard, ShardStore store) {
        if (repair != null) {
            repair.handleTick();
        }
        ShardLog log = store.getLog();
        if (isRunning() || log.isEmpty() || node.getElapsedMs(startNs) < SCRUB_INTERVAL_MS) {
            return;
        }
        if (scrubPosition < log.getStartPosition() || !store.isIndexWritten(scrubPosition)) {
            scrubPosition = log.getStartPosition();
        }
        if (store.isIndexWritten(scrubPosition)) {
            long base = log.findSegmentBase(scrubPosition);
            scrubPosition = log.findSegmentEnd(base);
            scrubbing = true;
            startRepair(shard, store, base);
        }
    }

    private void startRepair(ShardInfo shard, ShardStore store, long base) {
        startNs = node.getNanoTime();
        repair = new SegmentRepair(node, shard, files, store, base);
        repair.start();
    }

    private boolean isRunning() {
        return repair != null && !repair.isFinished();
    }

    /** Retention must not delete the segment under repair, which a write would then create again. */
    long getRetainedPosition() {
        return repair == null || repair.isFinished() ? Long.MAX_VALUE : repair.getBase();
    }

    /** Why the last repair failed, if it did. */
    @Nullable
    String getFailure() {
        return repair == null ? null : repair.getFailure();
    }

    /** The position of the entry at which the last repair failed, or {@link SegmentRepair#NO_DAMAGE}. */
    long getDamagedPosition() {
        return repair == null ? SegmentRepair.NO_DAMAGE : repair.getDamagedPosition();
    }

    void cancelRepair() {
        if (repair != null) {
            repair.close();
            repair = null;
        }
    }
}
