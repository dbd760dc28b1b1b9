package dev.gangway.log.retention;

import dev.gangway.log.node.NodeServices;
import dev.gangway.log.partition.SegmentEraser;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one replica removes expired records from its files: between one and two {@linkplain
 * RetentionPolicy#findEraseDelaysMs delays} after their partition's start offset has passed them.
 */
final class ErasureSchedule {
    /** The rest of a recycled file holds expired records. A busy shard overwrites them within this time. */
    private static final long STALE_BYTES_TIMEOUT_MS = 15_000;

    private final NodeServices services;
    private final ShardStore store;
    private final SegmentEraser eraser;

    // By ordinal. A sampled start offset becomes erasable one delay later.
    private long[] erasableOffsets = new long[0];
    private long[] sampledOffsets = new long[0];
    private long[] sampleTimesNs = new long[0];

    private long openSegmentBase = -1;
    private long openSegmentNs;

    ErasureSchedule(NodeServices services, ShardStore store) {
        this.services = services;
        this.store = store;
        eraser = new SegmentEraser(store);
    }

    ShardStore getStore() {
        return store;
    }

    void eraseRecords(RetentionPolicy policy) {
        if (!store.isIndexCurrent()) {
            return;
        }
        updateOffsets(policy.findEraseDelaysMs(store.getState().getPartitions()));
        long base = store.getIndex().getOpenSegment().getBasePosition();
        if (base != openSegmentBase) {
            openSegmentBase = base;
            openSegmentNs = services.node().getNanoTime();
        } else if (policy.shard().kind() != TopicKind.CHANGELOG
                && !store.hasInvalidSuffix()
                && services.node().getElapsedMs(openSegmentNs) >= STALE_BYTES_TIMEOUT_MS) {
            store.getFiles().removeStaleBytes(base, store.getLog().getEndPosition());
        }
        if (services.erasurePermit().tryAcquire()) {
            eraser.eraseNextSegment(erasableOffsets, services.erasurePermit()::release);
        }
    }

    /** Whether the leader should seal the open segment, so that the replicas can rewrite it. */
    boolean isOpenSegmentErasable() {
        return store.isIndexCurrent() && eraser.isOpenSegmentErasable(erasableOffsets);
    }

    /** What had expired before the replica was loaded is erasable at once. */
    private void updateOffsets(long[] delaysMs) {
        int oldCount = erasableOffsets.length;
        if (delaysMs.length > oldCount) {
            erasableOffsets = Arrays.copyOf(erasableOffsets, delaysMs.length);
            sampledOffsets = Arrays.copyOf(sampledOffsets, delaysMs.length);
            sampleTimesNs = Arrays.copyOf(sampleTimesNs, delaysMs.length);
        }
        long nowNs = services.node().getNanoTime();
        for (int ordinal = 0; ordinal < delaysMs.length; ordinal++) {
            if (ordinal >= oldCount
                    || TimeUnit.NANOSECONDS.toMillis(nowNs - sampleTimesNs[ordinal]) >= delaysMs[ordinal]) {
                long startOffset = store.getIndex().getStartOffset(ordinal);
                erasableOffsets[ordinal] = ordinal >= oldCount ? startOffset : sampledOffsets[ordinal];
                sampledOffsets[ordinal] = startOffset;
                sampleTimesNs[ordinal] = nowNs;
            }
        }
    }
}
