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
 * Lets a window key group keep only its totals and its newest entries in memory. An entry is needed again only when it
 * leaves a window, so each size reads the changelog in sequence, just ahead of its window's start.
 *
 * <p>Invariant: the key group's log has the entries from {@link SlidingWindow#getResidentFrom} on. That time is committed,
 * and at most the window end. For each size, the earlier entries of its window are {@link EvictedEntries loaded} or still to be read.
 */
final class ColdWindow implements ColdTier {
    private static final int MAX_FETCH_BYTES = 128 << 10;

    /** A size reads ahead by this part of the key group's budget. */
    private static final int FETCH_DIVISOR = 16;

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
    private final EvictedEntries[] evictedBySize;
    private final WindowSnapshots snapshots;
    private @Nullable ColdStore store;
    private WindowSnapshots.@Nullable Snapshot loadingSnapshot;

    /** A restore reads ahead before the first {@link #maintainTier}, and then as little as possible. */
    private long maxHotBytes;

    private long committedThrough = Watermarks.MIN;

    /** The position of the restore. No undo goes below it. */
    private long startPosition = Watermarks.MIN;

    /** An undo below it lacks the entries that a size has counted. */
    private long minHorizon = Long.MIN_VALUE;

    /** Whether the window cannot move before a read has ended. */
    private boolean awaitsEntries;

    private boolean isCopySliceScheduled;

    ColdWindow(
            Owner owner,
            JobSpec.Window window,
            int keyGroup,
            SlidingWindow slidingWindow,
            WindowTotals totals,
            WindowEntries entries,
            MemoryAccount memory) {
        this.owner = owner;
        this.window = window;
        this.slidingWindow = slidingWindow;
        this.entries = entries;
        slide = new Slide(window.slideMs());
        evictedBySize = new EvictedEntries[window.sizesMs().size()];
        Arrays.setAll(
                evictedBySize,
                index -> new EvictedEntries(
                        window.sizesMs().get(index),
                        totals.inlinesKeys(),
                        slidingWindow.getExpiryBlock(index),
                        memory));
        slidingWindow.setEvictedCursors(
                Arrays.stream(evictedBySize).map(evicted -> evicted.cursor).toArray(WindowLog.Cursor[]::new));
        SnapshotCodec codec = new SnapshotCodec(totals, slidingWindow.getLateEntries());
        snapshots = new WindowSnapshots(codec, window, keyGroup, memory);
    }

    @Override
    public void attachStore(ColdStore newStore) {
        store = newStore;
        snapshots.cancelSnapshot();
        awaitsEntries = false;
        isCopySliceScheduled = false;
        for (EvictedEntries evicted : evictedBySize) {
            evicted.isLoading = false;
        }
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
            evictBefore(snapshot.windowEnd());
            callback.accept(snapshot.windowEnd());
        });
    }

    void countChangelog(int byteCount) {
        snapshots.countChangelog(byteCount);
    }

    /** No undo goes below {@code watermark}, and the changelog has the entries below it. */
    void markCommitted(long watermark) {
        committedThrough = Math.max(committedThrough, watermark);
        releaseEntries();
    }

    private void releaseEntries() {
        long undoHorizon =
                Math.min(slidingWindow.getHorizon(), owner.findHorizon(Math.max(committedThrough, startPosition)));
        for (EvictedEntries evicted : evictedBySize) {
            evicted.releaseBefore(undoHorizon);
        }
    }

    @Override
    public void maintainTier(long newMaxHotBytes) {
        maxHotBytes = newMaxHotBytes;
        long windowEnd = slidingWindow.getWindowEnd();
        long horizon = slidingWindow.getHorizon();
        long rowTime = owner.getEmittedThrough();
        if (entries.onTimeLog.getByteCount() > maxHotBytes
                && horizon >= findOldestPinnedHorizon(rowTime)
                && (hasColdState() || horizon - window.findLargestSizeMs() >= owner.findHistoryStart(startPosition))) {
            long time = Math.min(
                    slide.findEnd(entries.onTimeLog.findTimeOfTail(maxHotBytes / 2) - 1),
                    Math.min(windowEnd, slide.findStart(committedThrough)));
            if (time > slidingWindow.getResidentFrom()) {
                evictBefore(time);
            }
        }
        snapshots.handleCommit(getStore(), committedThrough);
        if (getStore().isWritable()
                && hasColdState()
                && horizon >= slide.findStart(rowTime)
                && snapshots.isDue(windowEnd, horizon, maxHotBytes)) {
            long maxLatenessMs = entries.lateness.findMaxLatenessMs(horizon - window.findLargestSizeMs());
            snapshots.startSnapshot(getStore(), windowEnd, horizon, maxLatenessMs, getStore()::reportProgress);
        }
    }

    private void evictBefore(long time) {
        for (EvictedEntries evicted : evictedBySize) {
            long start = Math.min(time, slidingWindow.getHorizon() - evicted.sizeMs);
            if (evicted.getLoadedThrough() < start) {
                evicted.restartAt(start);
                minHorizon = Math.max(minHorizon, start + evicted.sizeMs);
            }
        }
        slidingWindow.evictBefore(time);
        readAhead();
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

    /** The horizon must not pass the result, since the entries that expire after it are not loaded. */
    long findMaxHorizon() {
        long maxHorizon = Long.MAX_VALUE;
        for (EvictedEntries evicted : evictedBySize) {
            if (evicted.getLoadedThrough() < slidingWindow.getResidentFrom()) {
                maxHorizon = Math.min(maxHorizon, slide.findStart(evicted.getLoadedThrough() + evicted.sizeMs));
            }
        }
        return maxHorizon;
    }

    /** Whether the window must not or cannot move now. */
    boolean isWaiting() {
        return awaitsEntries || snapshots.isEncoding();
    }

    /** {@code isLimited} tells whether the window has stopped at {@link #findMaxHorizon}. */
    void handleAdvance(boolean isLimited) {
        awaitsEntries = isLimited;
        readAhead();
    }

    private void readAhead() {
        int fetchBytes = (int) Math.min(MAX_FETCH_BYTES, 1 + maxHotBytes / FETCH_DIVISOR);
        long nextHorizon = slidingWindow.getHorizon() + window.slideMs();
        for (EvictedEntries evicted : evictedBySize) {
            long fromTime = evicted.getLoadedThrough();
            if (!evicted.isLoading
                    && fromTime < slidingWindow.getResidentFrom()
                    && (fromTime < nextHorizon - evicted.sizeMs || evicted.cursor.countRemainingBytes() < fetchBytes)) {
                evicted.isLoading = true;
                getStore()
                        .readChangelog(
                                fromTime,
                                slidingWindow.getResidentFrom(),
                                fetchBytes,
                                changelog -> acceptChangelog(evicted, fromTime, changelog));
            }
        }
    }

    private void acceptChangelog(EvictedEntries evicted, long fromTime, ColdStore.@Nullable Changelog changelog) {
        boolean isCurrent = evicted.getLoadedThrough() == fromTime;
        if (isCurrent && changelog == null) {
            getStore().reportDeletion();
            return;
        } else if (isCurrent && changelog != null) {
            evicted.appendChangelog(changelog, entries);
            changelog.batches().forEach(batch -> snapshots.countChangelog(batch.length));
        }
        evicted.isLoading = false;
        releaseEntries();
        boolean wasWaiting = awaitsEntries;
        handleAdvance(false);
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
                && horizon >= minHorizon
                && (!isCold || (!rescansWindow && horizon >= findOldestPinnedHorizon(rowTime)));
    }
}
