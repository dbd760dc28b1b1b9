package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.format.encoder.RowEncoder;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key group of a window stage, and the writer of its count rows. Its only input is the changelog that
 * {@link WindowOperator} writes, live and in a restore alike. It visits only the window ends at which a row is due, so its
 * work follows events and rows, not slides.
 */
public final class WindowKeyGroup implements DeferredState {
    /** Without rows to write, the window moves in steps of about this size instead of one slide. */
    private static final long SUPPRESSED_STEP_MS = 64;

    private static final int COPY_SLICE_WORK = 1 << 13;

    /** Only a mass expiry stops a call before the next row, so that small slices of work still write rows. */
    private static final int MAX_EXTRA_EXPIRY_WORK = 64;

    private static final long MAX_PROMOTED_BYTES = 4 << 20;
    private static final BatchSink NO_ROWS = (partition, batch, offset, length) -> {
        throw new IllegalStateException("a copy of keyGroup=" + partition + " wrote rows");
    };

    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final int keyGroup;
    private final JobSpec.Window window;
    private final long historyMs;
    private final boolean emitsEveryWindow;
    private final Slide slide;
    private final MemoryAccount memory;

    private final WindowEntries entries;
    private final WindowTotals totals;
    private final SlidingWindow slidingWindow;
    private final RowWriter rowWriter;

    /** The windows that end at or below this time start before the stage's history, and have no rows. */
    private final long incompleteThrough;

    /** The source whose schema and output ids the row encoder has. */
    private JobSpec.@Nullable Source encodingSource;

    /** Null while all entries stay in memory. */
    private @Nullable ReadAhead readAhead;

    /** Null unless the log feeds {@link #readAhead}. */
    private @Nullable ColdWindow cold;

    /** A copy has the entries below it. */
    private long followedThrough = Watermarks.MIN;

    private long emittedThrough = Watermarks.MIN;
    /** The entries that a window below this end would need may have been freed. */
    private long minWindowEnd = Long.MIN_VALUE;

    /** See {@link JobSpec#findFirstRestorableWindowEnd}. */
    private long firstRestorableWindowEnd = Long.MAX_VALUE;

    /** This many of the bytes that are not counted cause no work until their slide ends. */
    private long settledBytes;

    /** {@code historyStart} is the lowest window start for which the stage receives all events. */
    public WindowKeyGroup(
            JobSpec job, JobSpec.Window window, int keyGroup, long historyStart, MemoryAccount parentMemory) {
        this(
                job.listFormerWindows(window.stageId()),
                window,
                RowEncoder.createEncoder(job, window),
                keyGroup,
                historyStart,
                parentMemory);
        encodingSource = job.source();
        firstRestorableWindowEnd = job.findFirstRestorableWindowEnd();
    }

    /** A state whose rows {@code encoder} writes. {@code formerWindows} are the earlier definitions of its stage. */
    public WindowKeyGroup(
            List<FormerWindow> formerWindows,
            JobSpec.Window window,
            RowEncoder encoder,
            int keyGroup,
            long historyStart,
            MemoryAccount parentMemory) {
        WindowSizes sizes = new WindowSizes(window);
        this.keyGroup = keyGroup;
        this.window = window;
        historyMs = window.computeHistoryMs();
        emitsEveryWindow = window.emit() == JobSpec.Emit.EVERY_WINDOW;
        slide = new Slide(window.slideMs());
        memory = parentMemory.createChild();
        totals = new WindowTotals(window, encoder.getLayout(), sizes, memory);
        entries = new WindowEntries(window, memory);
        slidingWindow = new SlidingWindow(sizes, window.slideMs(), totals, entries, memory);
        rowWriter = new RowWriter(window, encoder);
        rowWriter.replaceDefinitions(formerWindows, window);
        incompleteThrough = window.findRowTime(historyStart);
    }

    /** An update may change {@code having}, or append symbols to an enum in the rows and so give them another schema id. */
    @Override
    public void adoptSpec(JobSpec job) {
        firstRestorableWindowEnd = Math.min(firstRestorableWindowEnd, job.findFirstRestorableWindowEnd());
        JobSpec.Window update = job.findWindow(window.stageId());
        if (update == null) {
            return;
        }
        rowWriter.replaceDefinitions(job.listFormerWindows(window.stageId()), update);
        if (!job.source().equals(encodingSource)) {
            encodingSource = job.source();
            rowWriter.replaceEncoder(RowEncoder.createEncoder(job, window));
        }
    }

    /** Only copies the entries; {@link #emitRows} counts them. */
    @Override
    public void applyChangelog(byte[] batch, int offset, int length) {
        entries.appendBatch(batch, offset, length, slidingWindow.getWindowEnd());
        if (cold != null) {
            cold.countChangelog(length);
        }
    }

    @Override
    public void storeChangelog(byte[] batch, int offset, int length) {
        applyChangelog(batch, offset, length);
    }

    /**
     * The counterpart of {@link #emitRows} for a copy, which writes no rows. With a {@code maxWork} of 0 it counts no
     * entry, but still lets those expire that it counted earlier, so that {@link #releaseUndoHistory} frees them.
     */
    @Override
    public boolean followAsCopy(long watermark, int maxWork) {
        emittedThrough = Math.max(emittedThrough, watermark);
        followedThrough = watermark;
        if (cold != null && cold.hasColdState()) {
            return emitRows(watermark, Math.max(maxWork, COPY_SLICE_WORK), NO_ROWS);
        }
        return maxWork == 0
                ? expireThrough(slide.findStart(watermark), Long.MAX_VALUE)
                : emitRows(watermark, maxWork, NO_ROWS);
    }

    @Override
    public boolean emitRows(long watermark, int maxWork, BatchSink rows) {
        if (cold != null && watermark == Watermarks.MAX && findNextRowEnd() > Watermarks.MAX) {
            // A backfill has ended, and no row depends on the entries that would be read back to expire them.
            emittedThrough = watermark;
            return true;
        }
        long workLimit = countWork() + maxWork;
        long maxHorizon = readAhead == null ? Long.MAX_VALUE : readAhead.findMaxHorizon();
        long targetEnd = Math.min(slide.findStart(watermark), maxHorizon);
        long suppressedEnd = findHorizon(emittedThrough);
        boolean isComplete = expireThrough(Math.min(suppressedEnd, maxHorizon), workLimit)
                && (suppressedEnd > maxHorizon
                        || (addThrough(Math.min(targetEnd, suppressedEnd), workLimit)
                                && (targetEnd <= suppressedEnd || writeRows(targetEnd, workLimit, rows))));
        slidingWindow.unloadBlocks();
        if (readAhead != null) {
            boolean isLimited = isComplete && Math.max(suppressedEnd, slide.findStart(watermark)) > maxHorizon;
            readAhead.handleAdvance(isLimited);
            isComplete &= !isLimited;
        }
        if (cold != null) {
            cold.requestEntries();
        }
        settledBytes = isComplete && entries.getEndTime() <= watermark ? slidingWindow.countUnaddedBytes() : 0;
        emittedThrough = Math.max(emittedThrough, isComplete ? watermark : slidingWindow.getWindowEnd());
        return isComplete;
    }

    /** The last window end without rows, if they begin at {@code rowTime}. */
    private long findHorizon(long rowTime) {
        return slide.findStart(Math.max(rowTime, incompleteThrough));
    }

    @Override
    public boolean isWaiting() {
        return cold != null && cold.isWaiting();
    }

    /** Moves the horizon to at least {@code targetHorizon}, or returns false after some work. */
    private boolean expireThrough(long targetHorizon, long workLimit) {
        while (slidingWindow.getHorizon() < targetHorizon) {
            long horizon = findStepEnd(slidingWindow.findNextExpiryTime(), targetHorizon);
            slidingWindow.expireEntries(horizon, targetHorizon);
            if (horizon < targetHorizon && countWork() >= workLimit) {
                return false;
            }
        }
        return true;
    }

    /** Moves the window end to at least {@code targetEnd} without rows, or returns false after some work. */
    private boolean addThrough(long targetEnd, long workLimit) {
        while (slidingWindow.getWindowEnd() < targetEnd) {
            long changeTime = workLimit - countWork() >= EntryBlock.CAPACITY
                    ? slidingWindow.findBlockEndTime(targetEnd)
                    : slidingWindow.findNextEntryTime();
            long windowEnd = findStepEnd(changeTime, targetEnd);
            slidingWindow.addEntries(windowEnd, targetEnd);
            if (windowEnd < targetEnd && countWork() >= workLimit) {
                return false;
            }
        }
        return true;
    }

    private long findStepEnd(long changeTime, long targetEnd) {
        return changeTime + SUPPRESSED_STEP_MS >= targetEnd
                ? targetEnd
                : slide.findEnd(changeTime + SUPPRESSED_STEP_MS);
    }

    /** Writes the rows up to {@code targetEnd}, or returns false after some work. */
    private boolean writeRows(long targetEnd, long workLimit, BatchSink rows) {
        long windowEnd = findNextRowEnd();
        if (windowEnd <= targetEnd) {
            scratch.rows.start(rows, keyGroup, 0);
            try {
                windowEnd = writeWindowEnds(windowEnd, targetEnd, workLimit, rows);
                scratch.rows.finishBatch();
            } finally {
                // The writer outlives jobs, and the sink refers to all of a job's state.
                scratch.rows.releaseSink();
            }
        }
        boolean isComplete = windowEnd > targetEnd && expireThrough(targetEnd, workLimit);
        slidingWindow.skipToHorizon();
        return isComplete;
    }

    /** Returns the next window end that may have a row. */
    private long writeWindowEnds(long windowEnd, long targetEnd, long workLimit, BatchSink rows) {
        do {
            if (windowEnd - slidingWindow.getHorizon() > SUPPRESSED_STEP_MS
                    && !expireThrough(windowEnd - window.slideMs(), workLimit + MAX_EXTRA_EXPIRY_WORK)) {
                break;
            }
            slidingWindow.expireEntries(windowEnd, targetEnd);
            if (emitsEveryWindow) {
                slidingWindow.writeAllRows(targetEnd, rowWriter);
            } else {
                slidingWindow.writeEventRows(targetEnd, rowWriter);
            }
            windowEnd = findNextRowEnd();
        } while (windowEnd <= targetEnd && countWork() < workLimit && !rows.isFull());
        return windowEnd;
    }

    /** The next window end that may have a row. */
    private long findNextRowEnd() {
        return slide.findEnd(
                emitsEveryWindow && totals.getKeyCount() > 0
                        ? slidingWindow.getWindowEnd()
                        : slidingWindow.findNextEntryTime());
    }

    @Override
    public void undoToWatermark(long watermark, long rowTime) {
        long horizon = slide.findStart(rowTime);
        if (horizon < minWindowEnd) {
            throw new IllegalArgumentException("cannot rewind to emittedThrough=" + rowTime
                    + " after the release of the windows below windowEnd=" + minWindowEnd);
        }
        slidingWindow.rewindTo(findUndoEnd(watermark, rowTime), findUndoHorizon(rowTime));
        followedThrough = Math.min(followedThrough, watermark);
        entries.truncateFrom(watermark);
        slidingWindow.seekCursors();
        emittedThrough = rowTime;
        settledBytes = 0;
    }

    private long findUndoEnd(long watermark, long rowTime) {
        return Math.min(slidingWindow.getWindowEnd(), slide.findStart(Math.min(rowTime, watermark)));
    }

    private long findUndoHorizon(long rowTime) {
        return Math.min(slidingWindow.getHorizon(), findHorizon(rowTime));
    }

    @Override
    public boolean canUndoTo(long watermark, long rowTime) {
        long windowEnd = findUndoEnd(watermark, rowTime);
        boolean rescansWindow =
                !totals.isInvertible() && windowEnd < Math.min(slidingWindow.getWindowEnd(), entries.getEndTime());
        return cold == null || cold.canUndo(windowEnd, findUndoHorizon(rowTime), rowTime, rescansWindow);
    }

    @Override
    public ColdTier createColdTier() {
        // A restore reads ahead before the tier has a budget, and then as little as possible.
        cold = new ColdWindow(
                new TierOwner(), window, keyGroup, slidingWindow, totals, entries, createReadAhead(0), memory);
        return cold;
    }

    /** Lets entries leave memory, for a caller that supplies them again. It replaces {@link #createColdTier}. */
    public ReadAhead createReadAhead(long maxHotBytes) {
        readAhead = new ReadAhead(window, slidingWindow, totals.inlinesKeys(), entries, memory);
        readAhead.setMaxHotBytes(maxHotBytes);
        return readAhead;
    }

    private final class TierOwner implements ColdWindow.Owner {
        @Override
        public long findHorizon(long rowTime) {
            return WindowKeyGroup.this.findHorizon(rowTime);
        }

        @Override
        public long findHistoryStart(long position) {
            return WindowKeyGroup.this.findHistoryStart(position);
        }

        @Override
        public long getEmittedThrough() {
            return emittedThrough;
        }

        @Override
        public boolean continueCopy() {
            return !emitRows(followedThrough, COPY_SLICE_WORK, NO_ROWS) && !isWaiting();
        }
    }

    @Override
    public void releaseUndoHistory(long watermark) {
        minWindowEnd = Math.max(minWindowEnd, Math.min(slide.findStart(watermark), slidingWindow.getHorizon()));
        slidingWindow.releaseBefore(minWindowEnd);
        entries.releaseBefore(minWindowEnd, slidingWindow.getWindowEnd());
        totals.releaseMemory();
        if (cold != null) {
            cold.markCommitted(watermark);
        }
    }

    /** Includes the last window that has ended: no row needs it, but lookups do. */
    @Override
    public long findHistoryStart(long watermark) {
        long windowEnd = slide.findStart(watermark);
        return (windowEnd >= firstRestorableWindowEnd ? windowEnd : watermark) - historyMs;
    }

    @Override
    public long getExactWindowEnd() {
        long windowEnd = slidingWindow.getWindowEnd();
        return windowEnd > incompleteThrough && isAtWindowEnd(windowEnd) ? windowEnd : NO_WINDOW_END;
    }

    @Override
    public boolean isAtWindowEnd(long windowEnd) {
        return windowEnd == slidingWindow.getWindowEnd()
                && windowEnd == slidingWindow.getHorizon()
                && (readAhead == null || !readAhead.hasPartialExpiry())
                && windowEnd >= slide.findStart(emittedThrough)
                && windowEnd >= firstRestorableWindowEnd;
    }

    @Override
    public boolean readResults(Key key, RowResults results) {
        return totals.readResults(key, slidingWindow.getWindowEnd(), results);
    }

    /** Whether {@link #copyTotals} is possible, once the state has reached {@code windowEnd}. */
    public boolean canCopyTotals(long windowEnd) {
        return totals.isAdditive() && windowEnd >= firstRestorableWindowEnd && windowEnd > incompleteThrough;
    }

    /** An upper bound of the lateness of the counted entries with an effective time in the largest window at {@code windowEnd}. */
    public long findMaxLatenessMs(long windowEnd) {
        return entries.lateness.findMaxLatenessMs(windowEnd - window.findLargestSizeMs());
    }

    /** Returns the totals of the distinct encodings {@code keys} at {@link #getExactWindowEnd}. */
    public BaseTotals copyTotals(List<byte[]> keys, MemoryAccount copyMemory) {
        BaseTotals copy = new BaseTotals(window, rowWriter.getLayout(), slidingWindow.getWindowEnd(), copyMemory);
        keys.forEach(key -> copy.totals.copyKey(totals, key));
        return copy;
    }

    /** Makes every window of an empty state count what {@code base} has for the encoding {@code key}. */
    public void addBaseTotals(BaseTotals base, byte[] key) {
        totals.copyKey(base.totals, key);
    }

    @Override
    public long getEmittedThrough() {
        return emittedThrough;
    }

    @Override
    public long getPendingBytes() {
        return Math.max(0, slidingWindow.countUnaddedBytes() - settledBytes);
    }

    @Override
    public long getRowCount() {
        return rowWriter.getRowCount();
    }

    @Override
    public long countWork() {
        return slidingWindow.getWork() + rowWriter.getRowCount();
    }

    @Override
    public long getMaxPromotedBytes() {
        return MAX_PROMOTED_BYTES;
    }

    @Override
    public long getHistoryMs() {
        return historyMs;
    }

    @Override
    public MemoryAccount getMemory() {
        return memory;
    }
}
