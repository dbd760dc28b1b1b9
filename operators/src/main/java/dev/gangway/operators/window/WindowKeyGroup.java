package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.CountRowEncoder;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.EntryLog;
import dev.gangway.operators.state.KeyGroupState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;

/**
 * The state of one key group of a window stage, and the writer of its count rows. Its only input is the changelog that
 * {@link WindowInput} writes, live and in a restore alike. It visits only the window ends at which a count changes or a
 * row is due, so its work follows events and rows, not slides.
 */
public final class WindowKeyGroup implements KeyGroupState {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    /** Buffers that all key groups of a thread share. */
    private static final class Scratch {
        final ChangelogReader entry = new ChangelogReader();
        final CountRowWriter rowWriter = new CountRowWriter();
        final CountUpdates updates = new CountUpdates(rowWriter);
    }

    private final int keyGroup;
    private final int sizeCount;
    private final long largestSizeMs;
    private final boolean emitsEveryWindow;
    private final Slide slide;
    private final CountRowEncoder rowEncoder;
    private final EntryLog log = new EntryLog();
    private final CountTables counts;
    private final SlidingWindow slidingWindow;

    /** The windows that end at or below this time start before the stage's history, and have no rows. */
    private final long incompleteThrough;

    private long emittedThrough = Watermarks.MIN;

    /** The entries that a window below this end would need may have been freed. */
    private long minWindowEnd = Long.MIN_VALUE;

    /** {@link #emit} has nothing to do for the entries below this position until their slide ends. */
    private long settledPosition;

    private long rowCount;

    /** {@code historyStart} is the lowest window start for which the stage receives all events. */
    public WindowKeyGroup(JobSpec job, JobSpec.Window window, int keyGroup, long historyStart) {
        long[] sizesMs = window.sizesMs().stream().mapToLong(Long::longValue).toArray();
        for (long sizeMs : sizesMs) {
            if (sizeMs <= 0 || sizeMs % window.slideMs() != 0) {
                throw new IllegalArgumentException(
                        "sizeMs=" + sizeMs + " must be a positive multiple of slideMs=" + window.slideMs());
            }
        }
        this.keyGroup = keyGroup;
        sizeCount = sizesMs.length;
        largestSizeMs = window.findLargestSizeMs();
        emitsEveryWindow = window.emit() == JobSpec.Emit.EVERY_WINDOW;
        slide = new Slide(window.slideMs());
        rowEncoder = CountRowEncoder.create(job, window);
        int largestSizeIndex = window.sizesMs().indexOf(largestSizeMs);
        counts = new CountTables(sizeCount, largestSizeIndex);
        slidingWindow = new SlidingWindow(log, sizesMs, largestSizeIndex, slide.findStart(Watermarks.MIN));
        incompleteThrough = historyStart == Watermarks.MIN ? Watermarks.MIN : historyStart + largestSizeMs - 1;
    }

    /** Only enqueues the entries; {@link #emit} counts them. */
    @Override
    public void applyChangelog(byte[] batch, int offset, int length) {
        ChangelogReader entry = SCRATCH.get().entry;
        entry.wrapBatch(batch, offset, length, Math.max(log.getLastTime() + 1, slidingWindow.getWindowEnd()));
        while (entry.readNextEntry()) {
            log.appendEntry(entry.getTime(), entry.getValue(), batch, entry.getKeyOffset(), entry.getKeyLength());
        }
        slidingWindow.resumeCursors();
    }

    /** Declares that the rows with {@code window_end <= emittedThrough} exist already, and must not be written. */
    public void skipThrough(long emittedThrough) {
        this.emittedThrough = Math.max(this.emittedThrough, emittedThrough);
    }

    /**
     * Writes rows in order of {@code window_end}. All changelog batches up to {@code watermark} must have been applied.
     *
     * @param maxWork the number of entries and rows after which the call stops, between two window ends
     * @return true if all rows with {@code window_end <= watermark} are written
     */
    public boolean emit(long watermark, int maxWork, BatchSink rows) {
        long targetEnd = slide.findStart(watermark);
        long suppressedThrough = Math.max(emittedThrough, incompleteThrough);
        if (findNextWindowEnd(suppressedThrough) <= targetEnd
                && !advanceWindow(targetEnd, suppressedThrough, maxWork, rows)) {
            emittedThrough = Math.max(emittedThrough, slidingWindow.getWindowEnd());
            return false;
        }
        slidingWindow.skipTo(Math.max(targetEnd, slidingWindow.getWindowEnd()));
        emittedThrough = Math.max(emittedThrough, watermark);
        if (log.getLastTime() < watermark) {
            settledPosition = log.getTailPosition();
        }
        return true;
    }

    /** Makes {@link #emit} continue with the first window end above {@code emittedThrough}. */
    public void rewind(long emittedThrough) {
        long windowEnd = slide.findStart(emittedThrough);
        if (windowEnd < minWindowEnd) {
            throw new IllegalArgumentException("cannot rewind to emittedThrough=" + emittedThrough
                    + " after the release of the windows below windowEnd=" + minWindowEnd);
        }
        if (windowEnd < slidingWindow.getWindowEnd()) {
            CountUpdates updates = SCRATCH.get().updates;
            updates.start(counts);
            slidingWindow.rewindTo(windowEnd, updates);
            updates.finish();
        }
        this.emittedThrough = emittedThrough;
        settledPosition = 0;
    }

    @Override
    public void undo(long watermark) {
        rewind(Math.min(emittedThrough, watermark));
        log.truncateFrom(watermark);
        slidingWindow.seekCursors();
    }

    @Override
    public void release(long watermark) {
        minWindowEnd = Math.max(minWindowEnd, Math.min(slide.findStart(watermark), slidingWindow.getWindowEnd()));
        slidingWindow.releaseBefore(minWindowEnd);
        log.releaseBefore(minWindowEnd - largestSizeMs);
        counts.shrinkIncrementally();
    }

    /** Every row with {@code window_end} up to the returned time is written. */
    public long getEmittedThrough() {
        return emittedThrough;
    }

    /** The size of the applied entries for which {@link #emit} has work. */
    public long getPendingBytes() {
        return log.countBytesFrom(Math.max(settledPosition, slidingWindow.getAddPosition()));
    }

    /** The number of rows that this object has written, undone ones included. */
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public long getHistoryMs() {
        return largestSizeMs;
    }

    @Override
    public long getMemoryBytes() {
        return log.getMemoryBytes() + counts.getMemoryBytes() + slidingWindow.getMemoryBytes();
    }

    /** Returns whether no work is left up to {@code targetEnd}. It always advances by at least one window end. */
    private boolean advanceWindow(long targetEnd, long suppressedThrough, int maxWork, BatchSink rows) {
        Scratch scratch = SCRATCH.get();
        CountRowWriter rowWriter = scratch.rowWriter;
        CountUpdates updates = scratch.updates;
        rowWriter.start(rowEncoder, sizeCount, rows, keyGroup);
        updates.start(counts);
        long workLimit = slidingWindow.getVisitedEntryCount() + maxWork;
        long windowEnd = findNextWindowEnd(suppressedThrough);
        do {
            boolean hasRows = windowEnd > suppressedThrough;
            slidingWindow.advanceTo(windowEnd, hasRows && !emitsEveryWindow, updates);
            if (emitsEveryWindow) {
                updates.flush();
                if (hasRows) {
                    counts.writeAllRows(windowEnd, rowWriter);
                }
            }
            windowEnd = findNextWindowEnd(suppressedThrough);
        } while (windowEnd <= targetEnd && slidingWindow.getVisitedEntryCount() + rowWriter.getRowCount() < workLimit);
        updates.finish();
        rowWriter.finish();
        rowCount += rowWriter.getRowCount();
        return windowEnd > targetEnd;
    }

    /** The next window end at which a count changes or a row is due. */
    private long findNextWindowEnd(long suppressedThrough) {
        long time = slidingWindow.findNextChangeTime();
        if (emitsEveryWindow && counts.countKeys() > 0) {
            time = Math.min(time, Math.max(slidingWindow.getWindowEnd(), suppressedThrough));
        }
        return slide.findEnd(time);
    }
}
