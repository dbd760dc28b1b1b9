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
    private static final ThreadLocal<ChangelogReader> READER = ThreadLocal.withInitial(ChangelogReader::new);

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
    public void acceptRecord(byte[] record, int offset, int length) {
        heldRecords.addRecord(record, offset, length);
    }

    /** The number of ids in memory. Expired ids are freed in pages of up to about 900. */
    public long getIdCount() {
        return ids.getIdCount();
    }

    /** Only stores the ids. The first epoch indexes those that {@link #extendIndex} has not. */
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

    /** Indexes about {@code maxIdCount} more of the ids from the changelog. */
    public void extendIndex(long maxIdCount) {
        ids.extendIndex(maxIdCount);
    }

    /** Indexes the rest of the ids from the changelog, as the first epoch does. */
    public void buildIndex() {
        ids.completeIndex();
    }

    @Override
    public long getHistoryMs() {
        return retentionMs;
    }

    @Override
    public void undoToWatermark(long watermark) {
        if (watermark < releasedWatermark) {
            throw new IllegalArgumentException(
                    "cannot undo to watermark=" + watermark + " after the release of watermark=" + releasedWatermark);
        }
        heldRecords.resetToWatermark(watermark);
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
