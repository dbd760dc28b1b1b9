package dev.gangway.operators.window;

import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import java.util.Arrays;

/**
 * Lets a window keep only its totals and its newest entries in memory. An entry is needed again only when it leaves a
 * window, so each size gets the evicted entries back in sequence, just ahead of its window's start. The caller reads them.
 *
 * <p>Invariant: the window's log has the entries from {@link #getResidentFrom} on, which is at most the window end. For each
 * size, the earlier entries of its window are {@link EvictedEntries loaded} or still to be read.
 *
 * <p>Invariant: the loaded entries of all sizes take about {@code maxHotBytes} at most, whatever the slide and the delay of
 * commits. A larger slide expires in parts. Expired entries beyond the limit are freed, which rules out an undo over them.
 */
public final class ReadAhead {
    private static final int MAX_FETCH_BYTES = 128 << 10;

    /** A size has one share for its next slide, two for an undo, and one for a response. */
    private static final int SHARES_PER_SIZE = 4;

    /** Within a short slide, a size reads ahead by at most this part of {@link #maxHotBytes}. */
    private static final int FETCH_DIVISOR = 16;

    private final long slideMs;
    private final Slide slide;
    private final SlidingWindow slidingWindow;
    private final WindowEntries entries;
    private final EvictedEntries[] evictedBySize;
    private long maxHotBytes;

    /** An undo below it lacks the entries that a size has counted. */
    private long minHorizon = Long.MIN_VALUE;

    private boolean awaitsEntries;

    ReadAhead(
            JobSpec.Window window,
            SlidingWindow slidingWindow,
            boolean inlinesKeys,
            WindowEntries entries,
            MemoryAccount memory) {
        this.slidingWindow = slidingWindow;
        this.entries = entries;
        slideMs = window.slideMs();
        slide = new Slide(slideMs);
        evictedBySize = new EvictedEntries[window.sizesMs().size()];
        Arrays.setAll(
                evictedBySize,
                index -> new EvictedEntries(
                        window.sizesMs().get(index), inlinesKeys, slidingWindow.getExpiryBlock(index), memory));
        slidingWindow.setEvictedCursors(
                Arrays.stream(evictedBySize).map(evicted -> evicted.cursor).toArray(WindowLog.Cursor[]::new));
    }

    /** Limits the newest entries, and separately the loaded ones. */
    void setMaxHotBytes(long maxHotBytes) {
        this.maxHotBytes = maxHotBytes;
    }

    private long computeShareBytes() {
        return 1 + maxHotBytes / SHARES_PER_SIZE / evictedBySize.length;
    }

    int computeFetchBytes() {
        return (int) Math.min(MAX_FETCH_BYTES, Math.min(computeShareBytes(), 1 + maxHotBytes / FETCH_DIVISOR));
    }

    public long getResidentFrom() {
        return slidingWindow.getResidentFrom();
    }

    public long getLoadedThrough(int sizeIndex) {
        return evictedBySize[sizeIndex].getLoadedThrough();
    }

    /** If the entries exceed {@code maxHotBytes}, frees the older ones that are counted and below {@code readableThrough}. */
    public void evictExcessEntries(long readableThrough) {
        if (entries.onTimeLog.getByteCount() > maxHotBytes) {
            long time = Math.min(
                    slide.findEnd(entries.onTimeLog.findTimeOfTail(maxHotBytes / 2) - 1),
                    Math.min(slidingWindow.getWindowEnd(), slide.findStart(readableThrough)));
            if (time > getResidentFrom()) {
                evictBefore(time);
            }
        }
    }

    void evictBefore(long time) {
        for (EvictedEntries evicted : evictedBySize) {
            long start = Math.min(time, slidingWindow.getHorizon() - evicted.sizeMs);
            if (evicted.getLoadedThrough() < start) {
                evicted.restartAt(start);
                minHorizon = Math.max(minHorizon, start + evicted.sizeMs);
            }
        }
        slidingWindow.evictBefore(time);
    }

    /** Frees the expired entries that no undo to {@code undoHorizon} or later needs, and those of a size that has too many. */
    public void releaseEntries(long undoHorizon) {
        long horizon = slidingWindow.getHorizon();
        for (EvictedEntries evicted : evictedBySize) {
            evicted.releaseBefore(Math.min(horizon, undoHorizon));
            if (evicted.countExpiredBytes() > 2 * computeShareBytes()) {
                evicted.releaseBefore(horizon);
                minHorizon = Math.max(minHorizon, horizon);
            }
        }
    }

    boolean canUndoTo(long horizon) {
        return horizon >= minHorizon;
    }

    /** Whether a part of the next slide has expired, so that the totals are those of no horizon. */
    boolean hasPartialExpiry() {
        return minHorizon > slidingWindow.getHorizon();
    }

    /** The horizon must not pass the result, since the entries that expire after it are not loaded. */
    long findMaxHorizon() {
        long maxHorizon = Long.MAX_VALUE;
        for (EvictedEntries evicted : evictedBySize) {
            if (evicted.getLoadedThrough() < getResidentFrom()) {
                maxHorizon = Math.min(maxHorizon, slide.findStart(evicted.getLoadedThrough() + evicted.sizeMs));
            }
        }
        return maxHorizon;
    }

    /** Whether the window cannot move before {@link #appendChangelog}. */
    public boolean awaitsEntries() {
        return awaitsEntries;
    }

    /** {@code isLimited} tells whether the window has stopped at {@link #findMaxHorizon}, and will next pass it. */
    void handleAdvance(boolean isLimited) {
        awaitsEntries = isLimited;
        for (int sizeIndex = 0; isLimited && sizeIndex < evictedBySize.length; sizeIndex++) {
            EvictedEntries evicted = evictedBySize[sizeIndex];
            if (lacksNextSlide(sizeIndex) && evicted.cursor.countRemainingBytes() >= computeShareBytes()) {
                slidingWindow.expireEvictedEntries(sizeIndex, evicted.getLoadedThrough());
                evicted.restartAt(evicted.getLoadedThrough());
                minHorizon = slidingWindow.getHorizon() + slideMs;
            }
        }
    }

    /** Whether some of the entries that leave a size with the next slide are not loaded. */
    public boolean lacksNextSlide(int sizeIndex) {
        long slideEnd = slidingWindow.getHorizon() + slideMs - evictedBySize[sizeIndex].sizeMs;
        return getLoadedThrough(sizeIndex) < Math.min(getResidentFrom(), slideEnd);
    }

    /** Whether a size has entries to read, and room for them. */
    boolean needsEntries(int sizeIndex) {
        return getLoadedThrough(sizeIndex) < getResidentFrom()
                && evictedBySize[sizeIndex].cursor.countRemainingBytes()
                        < (lacksNextSlide(sizeIndex) ? computeShareBytes() : computeFetchBytes());
    }

    /** {@code changelog} starts at {@link #getLoadedThrough}, and ends at or before {@link #getResidentFrom}. */
    public void appendChangelog(int sizeIndex, ColdStore.Changelog changelog) {
        evictedBySize[sizeIndex].appendChangelog(changelog, entries);
        awaitsEntries = false;
    }
}
