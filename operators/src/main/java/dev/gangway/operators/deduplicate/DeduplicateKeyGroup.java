package dev.gangway.operators.deduplicate;

import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.HeldRecords;
import dev.gangway.operators.state.KeyGroupState;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import java.util.Objects;

/**
 * The state of one key group of the deduplicate stage: the retained ids, and the events that wait for the watermark.
 * {@link DeduplicateOperator} advances it. Its changelog has one entry for each canonical copy.
 */
public final class DeduplicateKeyGroup implements KeyGroupState {
    private static final int RESTORE_BATCH_ID_COUNT = 1024;
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    /** Buffers that all key groups of a thread share. */
    private static final class Scratch {
        final ChangelogReader entry = new ChangelogReader();
        final IdBatch idBatch = new IdBatch();
    }

    final int keyGroup;
    final HeldRecords heldRecords;
    final IdSet ids;

    private final MemoryAccount memory;
    private final long retentionMs;
    private long releasedWatermark = Long.MIN_VALUE;

    public DeduplicateKeyGroup(JobSpec job, int keyGroup, MemoryAccount parentMemory) {
        memory = parentMemory.createChild();
        heldRecords = new HeldRecords(memory);
        this.keyGroup = keyGroup;
        retentionMs =
                Objects.requireNonNull(job.deduplicate(), "job.deduplicate").retentionMs();
        ids = new IdSet(retentionMs, memory);
    }

    /** Holds a record that {@link EventRouter} routed to this key group. */
    public void accept(byte[] record, int offset, int length) {
        heldRecords.addRecord(record, offset, length);
    }

    /** The number of ids in memory. Expired ids are freed in pages of up to about 900. */
    public long getIdCount() {
        return ids.getIdCount();
    }

    @Override
    public void applyChangelog(byte[] batch, int offset, int length) {
        if (!ids.isIndexed()) {
            storeChangelog(batch, offset, length);
            return;
        }
        Scratch scratch = SCRATCH.get();
        ChangelogReader entry = scratch.entry;
        IdBatch idBatch = scratch.idBatch;
        entry.wrapBatch(batch, offset, length, ids.getLastTime() + 1);
        do {
            idBatch.reset(batch);
            while (idBatch.idCount < RESTORE_BATCH_ID_COUNT && entry.readNextEntry()) {
                idBatch.addId(entry.getTime(), entry.getKeyOffset());
            }
            ids.addIds(idBatch);
        } while (idBatch.idCount == RESTORE_BATCH_ID_COUNT);
    }

    @Override
    public void storeChangelog(byte[] batch, int offset, int length) {
        ChangelogReader entry = SCRATCH.get().entry;
        entry.wrapBatch(batch, offset, length, ids.getLastTime() + 1);
        ids.dropIndex();
        while (entry.readNextEntry()) {
            ids.restoreId(entry.getTime(), batch, entry.getKeyOffset(), entry.getKeyLength());
        }
    }

    /** Indexes the ids from the changelog, which the first epoch would do otherwise. */
    public void buildIndex() {
        ids.buildIndex();
    }

    @Override
    public long getHistoryMs() {
        return retentionMs;
    }

    @Override
    public void undo(long watermark) {
        if (watermark < releasedWatermark) {
            throw new IllegalArgumentException(
                    "cannot undo to watermark=" + watermark + " after the release of watermark=" + releasedWatermark);
        }
        heldRecords.reset(watermark);
        ids.undoFrom(watermark);
    }

    @Override
    public void release(long watermark) {
        releasedWatermark = Math.max(releasedWatermark, watermark);
        ids.releaseBefore(watermark);
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }
}
