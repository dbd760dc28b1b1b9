package dev.gangway.operators.window;

import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a window key group to the log: it feeds the {@link ReadAhead} from the changelog, and decides when entries leave memory and
 * when a snapshot is taken.
 *
 * <p>Invariant: {@link SlidingWindow#getResidentFrom} is committed.
 */
final class ColdWindow implements ColdTier {
    /** What the tier needs of its key group. */
    interface Owner {
        /** The horizon at which the rows from {@code rowTime} on begin. */
        long findHorizon(long rowTime);

        /** A restore to {@code position} without a snapshot lacks the entries below the result. */
        long findHistoryStart(long position);

        long getEmittedThrough();

        /** Does a slice of what a copy could not count earlier. Returns whether more can be done now. */
        boolean continueCopy();
    }

    private final Owner owner;
    private final JobSpec.Window window;
    private final Slide slide;
    private final SlidingWindow slidingWindow;
    private final WindowEntries entries;
    private final ReadAhead readAhead;

    /** For each size, whether a read is in flight. */
    private final boolean[] isLoadingBySize;

    private final SnapshotSchedule schedule;
    private final WindowSnapshots snapshots;
    private @Nullable ColdStore store;
    private WindowSnapshots.@Nullable Snapshot loadingSnapshot;
    private long committedThrough = Watermarks.MIN;

    /** The position of the restore. No undo goes below it. */
    private long startPosition = Watermarks.MIN;

    private boolean isCopySliceScheduled;

    ColdWindow(
            Owner owner,
            JobSpec.Window window,
            int keyGroup,
            SlidingWindow slidingWindow,
            WindowTotals totals,
            WindowEntries entries,
            ReadAhead readAhead,
            MemoryAccount memory) {
        this.owner = owner;
        this.window = window;
        this.slidingWindow = slidingWindow;
        this.entries = entries;
        slide = new Slide(window.slideMs());
        this.readAhead = readAhead;
        isLoadingBySize = new boolean[window.sizesMs().size()];
        SnapshotCodec codec = new SnapshotCodec(totals, slidingWindow.getLateEntries());
        schedule = new SnapshotSchedule(window, keyGroup);
        schedule.countAppliedBytes(entries.onTimeLog.getByteCount());
        snapshots = new WindowSnapshots(codec, window, schedule, memory);
    }

    @Override
    public void attachStore(ColdStore newStore) {
        store = newStore;
        snapshots.cancelSnapshot();
        readAhead.handleAdvance(false);
        isCopySliceScheduled = false;
        Arrays.fill(isLoadingBySize, false);
    }

    private ColdStore getStore() {
        return Objects.requireNonNull(store, "store");
    }

    @Override
    public void skipLoad(long position) {
        startPosition = position;
    }

    @Override
    public void loadState(long position, LongConsumer callback) {
        startPosition = position;
        if (loadingSnapshot != null) {
            loadSnapshot(loadingSnapshot, callback);
            return;
        }
        snapshots.findSnapshot(
                getStore(), position, findOldestPinnedHorizon(position), owner.findHorizon(position), snapshot -> {
                    if (snapshot == null) {
                        callback.accept(Watermarks.MIN);
                    } else {
                        loadSnapshot(snapshot, callback);
                    }
                });
    }

    /** While the rows are committed up to {@code position}, the changelog has the windows of the horizons from the result on. */
    private long findOldestPinnedHorizon(long position) {
        return slide.findStart(position) - window.computeMaxSnapshotAgeMs();
    }

    private void loadSnapshot(WindowSnapshots.Snapshot snapshot, LongConsumer callback) {
        loadingSnapshot = snapshot;
        snapshots.loadSnapshot(getStore(), snapshot, () -> {
            loadingSnapshot = null;
            if (snapshot.maxLatenessMs() > 0) {
                entries.lateness.addEntry(snapshot.windowEnd(), snapshot.maxLatenessMs());
            }
            slidingWindow.resumeAt(snapshot.windowEnd(), snapshot.horizon());
            readAhead.evictBefore(snapshot.windowEnd());
            requestEntries();
            callback.accept(snapshot.windowEnd());
        });
    }

    void countChangelog(int byteCount) {
        schedule.countAppliedBytes(byteCount);
    }

    /** No undo goes below {@code watermark}, and the changelog has the entries below it. */
    void markCommitted(long watermark) {
        committedThrough = Math.max(committedThrough, watermark);
        releaseEntries();
    }

    private void releaseEntries() {
        readAhead.releaseEntries(owner.findHorizon(Math.max(committedThrough, startPosition)));
    }

    @Override
    public void maintainTier(long maxHotBytes) {
        readAhead.setMaxHotBytes(maxHotBytes);
        long horizon = slidingWindow.getHorizon();
        if (horizon >= findOldestPinnedHorizon(owner.getEmittedThrough())
                && (hasColdState() || horizon - window.findLargestSizeMs() >= owner.findHistoryStart(startPosition))) {
            readAhead.evictExcessEntries(committedThrough);
            requestEntries();
        }
        snapshots.handleCommit(committedThrough);
        schedule.advanceTime(Math.max(slidingWindow.getWindowEnd(), entries.getEndTime()), horizon);
        requestSnapshot(maxHotBytes);
    }

    private void requestSnapshot(long minReplayBytes) {
        SnapshotSchedule.Action action = canTakeSnapshot()
                ? snapshots.chooseAction(slidingWindow.getWindowEnd(), slidingWindow.getHorizon(), minReplayBytes)
                : SnapshotSchedule.Action.NONE;
        if (action != SnapshotSchedule.Action.NONE) {
            snapshots.acquirePermit(getStore(), bufferBytes -> startSnapshot(action, bufferBytes, minReplayBytes));
        }
    }

    private boolean canTakeSnapshot() {
        return getStore().isWritable()
                && hasColdState()
                && !readAhead.hasPartialExpiry()
                && slidingWindow.getHorizon() >= slide.findStart(owner.getEmittedThrough());
    }

    private void startSnapshot(SnapshotSchedule.Action action, long bufferBytes, long minReplayBytes) {
        long windowEnd = slidingWindow.getWindowEnd();
        long horizon = slidingWindow.getHorizon();
        if (!canTakeSnapshot()) {
            snapshots.releasePermit();
        } else if (action == SnapshotSchedule.Action.MEASURE) {
            snapshots.measureSnapshot(getStore(), windowEnd, horizon, () -> requestSnapshot(minReplayBytes));
        } else {
            long maxLatenessMs = entries.lateness.findMaxLatenessMs(horizon - window.findLargestSizeMs());
            snapshots.startSnapshot(getStore(), bufferBytes, windowEnd, horizon, maxLatenessMs);
            snapshots.handleCommit(committedThrough);
        }
    }

    @Override
    public boolean hasColdState() {
        return slidingWindow.getResidentFrom() > slidingWindow.getHorizon() - window.findLargestSizeMs();
    }

    /** Entries leave memory at once. */
    @Override
    public boolean isSpilling() {
        return false;
    }

    /** Whether the window must not or cannot move now. */
    boolean isWaiting() {
        return readAhead.awaitsEntries() || snapshots.isEncoding();
    }

    /** Starts the reads that are due. */
    void requestEntries() {
        for (int index = 0; index < isLoadingBySize.length; index++) {
            if (!isLoadingBySize[index] && readAhead.needsEntries(index)) {
                int sizeIndex = index;
                long fromTime = readAhead.getLoadedThrough(sizeIndex);
                isLoadingBySize[sizeIndex] = true;
                getStore()
                        .readChangelog(
                                fromTime,
                                readAhead.getResidentFrom(),
                                readAhead.computeFetchBytes(),
                                changelog -> acceptChangelog(sizeIndex, fromTime, changelog));
            }
        }
    }

    private void acceptChangelog(int sizeIndex, long fromTime, ColdStore.@Nullable Changelog changelog) {
        boolean wasWaiting = readAhead.awaitsEntries();
        boolean isCurrent = readAhead.getLoadedThrough(sizeIndex) == fromTime;
        if (isCurrent && changelog == null) {
            getStore().reportDeletion();
            return;
        } else if (isCurrent && changelog != null) {
            readAhead.appendChangelog(sizeIndex, changelog);
            changelog.batches().forEach(batch -> schedule.countReadBytes(batch.length));
        }
        isLoadingBySize[sizeIndex] = false;
        releaseEntries();
        readAhead.handleAdvance(false);
        requestEntries();
        if (!getStore().isWritable()) {
            scheduleCopySlice();
        } else if (wasWaiting) {
            getStore().reportProgress();
        }
    }

    /** A copy is otherwise advanced only by new batches. */
    private void scheduleCopySlice() {
        if (!isCopySliceScheduled) {
            isCopySliceScheduled = true;
            getStore().executeSlice(() -> {
                isCopySliceScheduled = false;
                if (owner.continueCopy()) {
                    scheduleCopySlice();
                }
            });
        }
    }

    /**
     * Whether the state can continue from an undo.
     *
     * @param rescansWindow whether the undo needs all entries of the largest window
     */
    boolean canUndo(long windowEnd, long horizon, long rowTime, boolean rescansWindow) {
        boolean isCold = slidingWindow.getResidentFrom() > horizon - window.findLargestSizeMs();
        return loadingSnapshot == null
                && windowEnd >= slidingWindow.getResidentFrom()
                && readAhead.canUndoTo(horizon)
                && (!isCold || (!rescansWindow && horizon >= findOldestPinnedHorizon(rowTime)));
    }
}
