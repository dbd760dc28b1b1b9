package dev.gangway.worker.state;

import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory state of one key group with its version. It outlives attempts.
 *
 * <p>Invariant: the state has exactly the changelog entries with an effective time below {@code appliedThrough}.
 * Those below {@code committedThrough} are known to be committed. Every attempt computes the same state.
 */
public final class VersionedKeyGroup {
    /** In place of a window end that is too far beyond the last commit. Like {@link DeferredState#NO_WINDOW_END}, it is below every real one. */
    public static final long AWAITS_COMMIT = Long.MIN_VALUE + 1;

    /** A few times the work that new batches cause, so that a backlog of stored ones shrinks without a pause. */
    private static final long COPY_WORK_PER_BYTE = 2;

    private static final long MIN_COPY_WORK = 1 << 14;

    /** A few hundred microseconds. */
    private static final int COPY_SLICE_WORK = 1 << 11;

    private final KeyGroupId id;
    private final KeyGroupState state;
    private final int changelogTopicId;
    private final long historyStart;

    /** As in {@link Deployment.Stage}. */
    private @Nullable Long lookupWindowEnd;

    private boolean isRetired;
    private final TierConnection tier;
    private long appliedThrough = Watermarks.MIN;
    private long committedThrough = Watermarks.MIN;
    private long releasedThrough = Watermarks.MIN;

    /** The job's newest commit that this object was told of. It may be above {@link #appliedThrough}. */
    private long jobWatermark = Watermarks.MIN;

    /** The replica has never had the entries that only output up to this position depends on. */
    private long startPosition = Watermarks.MIN;

    private boolean storesOnly = true;
    private long copyWork;

    /** Whether {@link #followBatches} has run since the last undo. */
    private boolean hasFollowed;

    /** Whether the state may also have a part of the step at {@link #appliedThrough}, which an undo removes. */
    private boolean hasIncompleteStep;

    VersionedKeyGroup(KeyGroupId id, KeyGroupState state, int changelogTopicId, long historyStart, JobBudget budget) {
        this.id = id;
        this.state = state;
        this.changelogTopicId = changelogTopicId;
        this.historyStart = historyStart;
        tier = new TierConnection(this, budget);
    }

    /**
     * Lets the cold tier use the log until {@code fetcher} is closed. It precedes the first changelog read.
     *
     * @param progressListener runs when the state may have work again
     * @param deletionListener runs if retention has deleted what the state needs
     */
    public void attachFetcher(
            ChangelogFetcher fetcher, boolean isOwner, Runnable progressListener, Runnable deletionListener) {
        if (fetcher.log.hasTopic(changelogTopicId)) {
            tier.attachFetcher(fetcher, isOwner, progressListener, deletionListener);
        }
    }

    TierConnection getTierConnection() {
        return tier;
    }

    long findHistoryMs() {
        return state.findMaxHistoryMs(jobWatermark);
    }

    /** Null for a window that has not been allowed to spill. */
    public @Nullable ColdTier findColdTier() {
        return tier.getTier();
    }

    /** False while the cold tier is loaded, which raises {@link #getAppliedThrough}, or must first free memory. */
    public boolean acceptsEntries() {
        return tier.isReady();
    }

    /** Runs {@code task} once the replica {@link #acceptsEntries}. */
    public void runWhenReady(Runnable task) {
        tier.runWhenReady(task);
    }

    long getStartPosition() {
        return startPosition;
    }

    /** Whether {@code deployment} has the values that the state was created with. It adopts all others in each attempt. */
    boolean belongsTo(Deployment deployment) {
        return deployment.stages().stream()
                .anyMatch(stage -> stage.stageId() == id.stageId()
                        && stage.changelogTopicId() == changelogTopicId
                        && stage.historyStart() == historyStart);
    }

    /** Takes over the values that may change while the state {@link #belongsTo} the job. */
    void adoptDeployment(Deployment deployment) {
        state.adoptSpec(deployment.spec());
        if (belongsTo(deployment)) {
            Deployment.Stage stage = deployment.findStage(id.stageId());
            lookupWindowEnd = stage.lookupWindowEnd();
            isRetired = stage.isRetired();
        }
    }

    void close() {
        tier.detachFetcher();
        state.getMemory().close();
    }

    public KeyGroupState getState() {
        return state;
    }

    public KeyGroupId getId() {
        return id;
    }

    public long getAppliedThrough() {
        return appliedThrough;
    }

    /** Ignores the entries that the state already has. The caller applies all parts of a step before any other call. */
    public void applyBatch(byte[] batch) {
        addBatch(batch, false);
    }

    /**
     * Brings a copy up to date with at least one committed batch. It only stores them, which leaves the index and the
     * counts to its promotion, until it has reached {@code maxStoredBytes}. From then on it indexes the stored ones
     * gradually.
     */
    void followBatches(List<byte[]> batches, long maxStoredBytes) {

        hasFollowed = true;
        storesOnly &= state.getMemory().getUsedBytes() < maxStoredBytes;
        long byteCount = 0;
        for (byte[] batch : batches) {
            addBatch(batch, true);
            byteCount += batch.length;
        }
        copyWork = storesOnly ? 0 : MIN_COPY_WORK + COPY_WORK_PER_BYTE * byteCount;
        continueCopyWork();
    }

    /** Whether the last {@link #followBatches} has left work for {@link #continueCopyWork}. */
    boolean hasCopyWork() {
        return copyWork > 0;
    }

    void continueCopyWork() {
        int sliceWork = (int) Math.min(copyWork, COPY_SLICE_WORK);
        copyWork = state.followAsCopy(appliedThrough, sliceWork) ? 0 : copyWork - sliceWork;
        markCommitted(appliedThrough, appliedThrough);
    }

    /** Does now what the promotion of this copy would, unless it has indexed its entries all along. */
    public void indexStoredEntries() {
        if (storesOnly && hasFollowed && acceptsEntries()) {
            storesOnly = false;
            state.completeIndex();
            state.followAsCopy(appliedThrough, Integer.MAX_VALUE);
        }
    }

    /** Does a slice of {@link #indexStoredEntries}. Returns whether more remains. */
    boolean indexSlice() {
        if (!hasFollowed || !acceptsEntries()) {
            return false;
        }
        storesOnly = false;
        return !state.followAsCopy(appliedThrough, COPY_SLICE_WORK);
    }

    /** Indexes the restored entries of an owned replica that {@link #acceptsEntries}. */
    public void completeIndex() {
        state.completeIndex();
        tier.reportUsage();
    }

    private void addBatch(byte[] batch, boolean storeOnly) {
        for (byte[] slice : ChangelogBatches.sliceBatch(batch, appliedThrough, Long.MAX_VALUE)) {
            if (storeOnly) {
                state.storeChangelog(slice, 0, slice.length);
            } else {
                state.applyChangelog(slice, 0, slice.length);
            }
        }
        if (!ChangelogBatches.isContinued(batch)) {
            markApplied(ChangelogBatches.getTimestamp(batch));
        }
    }

    /** Records that the state has every entry below {@code watermark}. */
    public void markApplied(long watermark) {
        hasIncompleteStep &= watermark <= appliedThrough;
        appliedThrough = Math.max(appliedThrough, watermark);
    }

    /** Records that the cold tier has loaded every entry below {@code watermark}. It stores only committed ones. */
    void markLoaded(long watermark) {
        markApplied(watermark);
        committedThrough = appliedThrough;
    }

    /** The window end for which a lookup may read the state, {@link #AWAITS_COMMIT} or {@link DeferredState#NO_WINDOW_END}. */
    public long findLookupWindowEnd() {
        long windowEnd = DeferredState.NO_WINDOW_END;
        if (state instanceof DeferredState windows) {
            if (lookupWindowEnd != null && windows.isAtWindowEnd(lookupWindowEnd)) {
                windowEnd = lookupWindowEnd;
            } else if (!isRetired) {
                windowEnd = windows.getExactWindowEnd();
            }
        }
        return windowEnd <= jobWatermark + LookupRoute.MAX_LEAD_MS ? windowEnd : AWAITS_COMMIT;
    }

    public void markIncomplete() {
        hasIncompleteStep = true;
    }

    /**
     * Records a commit, and frees the memory behind it.
     *
     * @param position up to which the key group's output is committed; at most {@code watermark}
     */
    public void markCommitted(long watermark, long position) {
        committedThrough = Math.min(appliedThrough, watermark);
        jobWatermark = Math.max(jobWatermark, watermark);
        releasedThrough = Math.max(releasedThrough, Math.min(appliedThrough, findReleasePosition(position)));
        repeatCommit();
    }

    /**
     * Lagging rows read a committed changelog of any size, also while no commit advances their {@code position}. So an exhausted loop
     * frees their undo history too. {@link #undoTo} then refuses, and a restart before the next commit restores the key group.
     */
    private long findReleasePosition(long position) {
        return position < committedThrough
                        && state instanceof DeferredState windows
                        && tier.getBudget().isExhausted()
                ? Math.max(position, Math.min(committedThrough, windows.getEmittedThrough()))
                : position;
    }

    /** Frees the memory behind the last commit, under the current budget. */
    public void repeatCommit() {
        state.releaseUndoHistory(releasedThrough);
        tier.maintainTier();
    }

    /** Makes a new replica skip the part of the changelog that no output after {@code position} depends on. */
    void startAt(long position) {
        startPosition = position;
        jobWatermark = position;
        resetVersion(Math.max(Watermarks.MIN, state.findHistoryStart(position)), position);
    }

    boolean isCommitted() {
        return committedThrough == appliedThrough && !hasIncompleteStep;
    }

    /**
     * Undoes what {@code base} has not committed.
     *
     * @return false if the replica is too old, began too late, or has freed too much, to continue from {@code position}
     */
    boolean undoTo(Deployment.CommittedEpoch base, long position) {
        long watermark = Math.min(base.watermark(), appliedThrough);
        if (position < startPosition
                || Math.min(watermark, position) < releasedThrough
                || watermark < state.findHistoryStart(position)
                || !state.canUndoTo(watermark, position)) {
            return false;
        }
        jobWatermark = base.watermark();
        resetVersion(watermark, position);
        return true;
    }

    boolean isAhead(long watermark) {
        return appliedThrough > watermark;
    }

    private void resetVersion(long watermark, long position) {
        state.undoToWatermark(watermark, position);
        hasIncompleteStep = false;
        hasFollowed = false;
        copyWork = 0;
        appliedThrough = watermark;
        committedThrough = watermark;
    }
}
