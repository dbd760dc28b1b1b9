package dev.gangway.worker.state;

import dev.gangway.operators.state.KeyGroupState;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The in-memory state of one key group with its version. It outlives attempts.
 *
 * <p>Invariant: the state holds exactly the changelog entries with an effective time below {@code appliedThrough}. Those
 * below {@code committedThrough} are known to be committed; the rest were written by {@code writerAttempt}.
 */
public abstract class KeyGroupReplica {
    private static final double MIN_PREDICTING_SHARE = 1.0 / 16;

    private final KeyGroupId id;
    private long appliedThrough = Watermarks.MIN;
    private long committedThrough = Watermarks.MIN;
    private long releasedThrough = Watermarks.MIN;
    /** The replica has never held the entries that only output up to this position depends on. */
    private long startPosition = Watermarks.MIN;

    private long writerAttempt;
    private long firstStoredTimestamp = Watermarks.MAX;
    private boolean storesOnly = true;

    KeyGroupReplica(KeyGroupId id) {
        this.id = id;
    }

    public abstract KeyGroupState getState();

    /** Drops the effects of everything at or after {@code watermark}; output resumes after {@code position}. */
    abstract void undoState(long watermark, long position);

    /** Brings a copy up to date with its batches. With {@code storedOnly}, it builds no index and no counts. */
    abstract void followAppliedBatches(boolean storedOnly);

    /** The watermark up to which a changelog batch completes the state. */
    public static long getTimestamp(byte[] batch) {
        return ByteBuffer.wrap(batch).getLong(RecordBatches.MAX_TIMESTAMP_OFFSET);
    }

    public KeyGroupId getId() {
        return id;
    }

    public long getAppliedThrough() {
        return appliedThrough;
    }

    /** Ignores a batch that the state already holds. */
    public void applyBatch(byte[] batch) {
        addBatch(batch, false);
    }

    /**
     * Brings a copy up to date with at least one committed batch. It only stores them, which leaves the index and the counts to its
     * promotion, until it is predicted to exceed {@code maxStoredBytes}.
     */
    void followBatches(List<byte[]> batches, long maxStoredBytes) {

        firstStoredTimestamp = Math.min(firstStoredTimestamp, getTimestamp(batches.get(0)));
        storesOnly &= predictMemoryBytes() < maxStoredBytes;
        batches.forEach(batch -> addBatch(batch, storesOnly));
        // The first batch may begin below the start position, so a copy must not advance before it.
        followAppliedBatches(storesOnly);
    }

    /** Extrapolates to the whole history, so that a large copy is indexed while that still takes little time. */
    private long predictMemoryBytes() {
        double storedShare =
                (double) (appliedThrough - firstStoredTimestamp) / getState().getHistoryMs();
        return (long)
                (getState().getMemory().getUsedBytes() / Math.max(MIN_PREDICTING_SHARE, Math.min(1, storedShare)));
    }

    private void addBatch(byte[] batch, boolean storeOnly) {
        long timestamp = getTimestamp(batch);
        if (timestamp <= appliedThrough) {
            return;
        }
        if (storeOnly) {
            getState().storeChangelog(batch, 0, batch.length);
        } else {
            getState().applyChangelog(batch, 0, batch.length);
        }
        appliedThrough = timestamp;
    }

    /** Records that the state holds every entry below {@code watermark}. */
    public void markApplied(long watermark) {
        appliedThrough = Math.max(appliedThrough, watermark);
    }

    /**
     * Records a commit, and frees the memory behind it.
     *
     * @param position up to which the key group's output is committed; at most {@code watermark}
     */
    public void markCommitted(long watermark, long position) {
        committedThrough = Math.min(appliedThrough, watermark);
        releasedThrough = Math.max(releasedThrough, Math.min(appliedThrough, position));
        getState().release(releasedThrough);
    }

    /** Makes a new replica skip the part of the changelog that no output after {@code position} depends on. */
    void startAt(long position, long attempt) {
        startPosition = position;
        resetVersion(Math.max(Watermarks.MIN, position - getState().getHistoryMs()), position, attempt);
    }

    boolean isCommitted() {
        return committedThrough == appliedThrough;
    }

    /**
     * Undoes what {@code base} has not committed, for use by {@code attempt}. Only the attempt that committed {@code base}
     * wrote what it commits; the state of any other attempt returns to the last commit that this replica saw.
     *
     * @return false if the replica is too old, began too late, or has freed too much, to continue from {@code position}
     */
    boolean undoTo(Deployment.CommittedEpoch base, long position, long attempt) {
        long watermark =
                Math.min(base.watermark(), writerAttempt == base.attempt() ? appliedThrough : committedThrough);
        if (position < startPosition
                || Math.min(watermark, position) < releasedThrough
                || watermark < position - getState().getHistoryMs()) {
            return false;
        }
        resetVersion(watermark, position, attempt);
        return true;
    }

    private void resetVersion(long watermark, long position, long attempt) {
        undoState(watermark, position);
        appliedThrough = watermark;
        committedThrough = watermark;
        writerAttempt = attempt;
    }
}
