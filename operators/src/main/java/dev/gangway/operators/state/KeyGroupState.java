package dev.gangway.operators.state;

/** The state of one key group of one stage. It is a function of the key group's changelog, and outlives attempts. */
public interface KeyGroupState {
    /** Applies one batch as it was written to the changelog. Batches are applied once each, in timestamp order. */
    void applyChangelog(byte[] batch, int offset, int length);

    /**
     * Like {@link #applyChangelog}, for a copy: it keeps the entries in the least memory and time, and leaves the hash
     * index and the counts to their first use. See journal/standby-state.md.
     */
    void storeChangelog(byte[] batch, int offset, int length);

    /** A restore to watermark W applies the batches whose timestamp is above {@code W - getHistoryMs()}. */
    long getHistoryMs();

    /** Drops the held records, and all state with an effective time of at least {@code watermark}. */
    void undoToWatermark(long watermark);

    /** Declares that no undo will go below {@code watermark}. Call it regularly: each call frees some memory. */
    void releaseUndoHistory(long watermark);

    /** The account of this key group alone. Close it when the state is dropped. */
    MemoryAccount getMemory();
}
