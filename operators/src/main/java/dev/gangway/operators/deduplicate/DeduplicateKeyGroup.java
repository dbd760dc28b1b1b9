package dev.gangway.operators.deduplicate;

import dev.gangway.operators.cold.ColdIds;
import dev.gangway.operators.cold.IdLookup;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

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

    private @Nullable ColdIds coldIds;
    private long releasedWatermark = Long.MIN_VALUE;

    DeduplicateKeyGroup(long retentionMs, MemoryAccount parentMemory) {
        memory = parentMemory.createChild();

        ids = new IdSet(retentionMs, memory);
    }

    /** Expired ids are freed in pages of up to about 900. */
    @Override
    public long getIdCount() {
        return ids.getIdCount() + (coldIds == null ? 0 : coldIds.countIds());
    }

    /** Only stores the ids. {@link #completeIndex} or the first barrier indexes those that {@link #followAsCopy} has not. */
    @Override
    public void applyChangelog(byte[] batch, int offset, int length) {
        ChangelogReader entry = READER.get();
        entry.wrapBatch(batch, offset, length, ids.getLastTime() + 1);
        do {
            ids.restoreIds(batch, entry.getNextOffset(), entry.getLimit(), entry.getBaseTime());
        } while (entry.moveToNextRun());
    }

    @Override
    public void storeChangelog(byte[] batch, int offset, int length) {
        applyChangelog(batch, offset, length);
    }

    @Override
    public boolean followAsCopy(long watermark, int maxWork) {
        return ids.extendIndex(maxWork / WORK_PER_ID);
    }

    @Override
    public void completeIndex() {
        ids.completeIndex();
    }

    @Override
    public long estimateIndexBytes() {
        return ids.estimateIndexBytes();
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
    public long findMaxHistoryMs(long watermark) {
        return ids.getRetention().findLargestFrom(watermark);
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
        if (coldIds != null) {
            coldIds.markCommitted(watermark);
        }
    }

    @Override
    public ColdIds createColdTier() {
        coldIds = new ColdIds(new HotIds(), memory);
        return coldIds;
    }

    /** Sets {@link IdBatch#canonicalTimes} for the ids that repeat one in the cold tier. */
    void markColdDuplicates(IdBatch batch) {
        IdLookup lookup = coldIds == null ? null : coldIds.getLookup();
        for (int index = 0; lookup != null && lookup.hasStoredIds() && index < batch.idCount; index++) {
            long time = lookup.findTime(batch.array, batch.offsets[index]);
            if (time >= ids.findMinCanonicalTime(batch.times[index])) {
                batch.canonicalTimes[index] = time;
            }
        }
    }

    private final class HotIds implements ColdIds.HotSet {
        @Override
        public long countIdBytes() {
            return ids.countIdBytes();
        }

        @Override
        public long estimateIndexBytes() {
            return ids.estimateIndexBytes();
        }

        @Override
        public long findHistoryStart(long watermark) {
            return DeduplicateKeyGroup.this.findHistoryStart(watermark);
        }

        @Override
        public void evictBefore(long time) {
            ids.evictBefore(time);
        }
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }
}
