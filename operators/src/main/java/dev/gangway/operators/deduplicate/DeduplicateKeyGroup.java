package dev.gangway.operators.deduplicate;

import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;

/**
 * The state of one key group of the deduplicate stage: the retained ids. {@link DeduplicateOperator} adds to it.
 * Its changelog has one entry for each canonical copy.
 */
public final class DeduplicateKeyGroup implements KeyGroupState {
    private static final ThreadLocal<ChangelogReader> READER = ThreadLocal.withInitial(ChangelogReader::new);

    /** Indexing an id takes about as long as this many visits of a window entry. */
    private static final int WORK_PER_ID = 4;

    private static final long MAX_PROMOTED_BYTES = 96 << 20;

    final IdSet ids;

    private final MemoryAccount memory;

    private long releasedWatermark = Long.MIN_VALUE;

    DeduplicateKeyGroup(long retentionMs, MemoryAccount parentMemory) {
        memory = parentMemory.createChild();

        ids = new IdSet(retentionMs, memory);
    }

    /** Expired ids are freed in pages of up to about 900. */
    @Override
    public long getIdCount() {
        return ids.getIdCount();
    }

    /** Only stores the ids. {@link #completeIndex} or the first barrier indexes those that {@link #followAsCopy} has not. */
    @Override
    public void applyChangelog(byte[] batch, int offset, int length) {
        ChangelogReader entry = READER.get();
        entry.wrapBatch(batch, offset, length, ids.getLastTime() + 1);
        while (entry.readNextEntry()) {
            ids.restoreId(entry.getTime(), batch, entry.getKeyOffset(), entry.getKeyLength());
        }
    }

    @Override
    public void storeChangelog(byte[] batch, int offset, int length) {
        applyChangelog(batch, offset, length);
    }

    @Override
    public void followAsCopy(long watermark, int maxWork) {
        ids.extendIndex(maxWork / WORK_PER_ID);
    }

    @Override
    public void completeIndex() {
        ids.completeIndex();
    }

    @Override
    public long getMaxPromotedBytes() {
        return MAX_PROMOTED_BYTES;
    }

    @Override
    public long getHistoryMs() {
        return ids.getRetention().currentMs();
    }

    @Override
    public long findHistoryStart(long watermark) {
        return ids.getRetention().subtractFrom(watermark);
    }

    @Override
    public void adoptSpec(JobSpec job) {
        ids.setRetention(job.buildRetention(), job.source().decoding().updates());
    }

    @Override
    public void undoToWatermark(long watermark, long rowTime) {
        if (watermark < releasedWatermark) {
            throw new IllegalArgumentException(
                    "cannot undo to watermark=" + watermark + " after the release of watermark=" + releasedWatermark);
        }

        ids.undoFrom(watermark);
    }

    @Override
    public void releaseUndoHistory(long watermark) {
        releasedWatermark = Math.max(releasedWatermark, watermark);
        ids.releaseBefore(watermark);
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }
}
