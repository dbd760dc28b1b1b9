package dev.gangway.operators.stage;

import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/** The state of one key group of one stage. It is a function of the key group's changelog, and outlives attempts. */
public interface KeyGroupState {
    /** Applies one batch as it was written to the changelog. Batches are applied once each, in timestamp order. */
    void applyChangelog(byte[] batch, int offset, int length);

    /**
     * Like {@link #applyChangelog}, for a copy: it keeps the entries in the least memory and time, and leaves the hash
     * index and the counts to their first use. See journal/decisions/standby-state.md.
     */
    void storeChangelog(byte[] batch, int offset, int length);

    /**
     * Indexes or counts the stored entries of a copy, which has all entries below {@code watermark}. It writes no rows.
     *
     * @param maxWork about the number of visits of an entry; may be 0
     * @return false if a further call has work
     */
    boolean followAsCopy(long watermark, int maxWork);

    /** Builds now what the first barrier would otherwise build from the stored entries. */
    default void completeIndex() {}

    /** What {@link #completeIndex} would allocate. */
    default long estimateIndexBytes() {
        return 0;
    }

    /** The size of stored entries that one thread indexes or counts in about 300 ms. See journal/decisions/standby-state.md. */
    long getMaxPromotedBytes();

    /** The length of the changelog that a restore applies, unless an update has changed it recently. */
    long getHistoryMs();

    /** The longest history that the state has at or after {@code watermark}. */
    default long findMaxHistoryMs(long watermark) {
        return getHistoryMs();
    }

    /** A restore to {@code watermark} applies the batches whose timestamp is above the result. */
    default long findHistoryStart(long watermark) {
        return watermark - getHistoryMs();
    }

    /** Takes over the settings that an update may change, before each attempt. */
    default void adoptSpec(JobSpec job) {}

    /**
     * Drops all state with an effective time of at least {@code watermark}.
     *
     * @param rowTime the next rows start there; it differs from {@code watermark} only for a {@link DeferredState}
     */
    void undoToWatermark(long watermark, long rowTime);

    /** False if {@link #undoToWatermark} would need entries that have left memory. */
    default boolean canUndoTo(long watermark, long rowTime) {
        return true;
    }

    /** Declares that no undo will go below {@code watermark}. Call it regularly: each call frees some memory. */
    void releaseUndoHistory(long watermark);

    /** Lets a part of the state leave memory from now on. Returns null if the state does not support that. Called at most once otherwise. */
    default @Nullable ColdTier createColdTier() {
        return null;
    }

    /** The account of this key group alone. Close it when the state is dropped. */
    MemoryAccount getMemory();

    /** The number of event ids in memory. */
    default long getIdCount() {
        return 0;
    }
}
