package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.encoder.CountRowEncoder;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.encoder.RuleRowEncoder;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key group of a window stage, and the writer of its count rows. Its only input is the changelog that
 * {@link WindowOperator} writes, live and in a restore alike. It visits only the window ends at which a count changes or a
 * row is due, so its work follows events and rows, not slides.
 */
public final class WindowKeyGroup implements DeferredState {
    /**
     * Beyond this backlog, a batch is only copied, so that all work on it counts against the limit of
     * {@link #emitRows}.
     */
    private static final int MAX_DIRECT_BYTES = 16 << 10;

    /** Without rows to write, the window end moves in steps of about this size instead of one slide. */
    private static final long SUPPRESSED_STEP_MS = 64;

    private static final long MAX_PROMOTED_BYTES = 4 << 20;

    private static final BatchSink NO_ROWS = (partition, batch, offset, length) -> {
        throw new IllegalStateException("a copy of keyGroup=" + partition + " wrote rows");
    };

    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final int keyGroup;
    private final JobSpec.Window window;
    private final long largestSizeMs;
    private final long historyMs;
    private final boolean emitsEveryWindow;
    private final Slide slide;

    /** A stage has either this encoder, or rules. */
    private @Nullable CountRowEncoder rowEncoder;

    private final @Nullable RuleRows ruleRows;

    /** Null unless the entries are tuples. */
    private final @Nullable AggregateTable aggregates;

    private final @Nullable IncludedFieldsLog includedFields;
    private final MemoryAccount memory;
    private final PendingBatches pendingBatches;
    private final WindowLog onTimeLog;

    /** Needed only for an undo: {@link LateEntryIndex} expires the late events. */
    private final WindowLog lateLog;

    private final KeyIndex keys;
    private final SlidingWindow slidingWindow;

    /** The windows that end at or below this time start before the stage's history, and have no rows. */
    private final long incompleteThrough;

    /** The source whose schema and output ids the row encoder has. */
    private JobSpec.@Nullable Source encodingSource;

    private long emittedThrough = Watermarks.MIN;

    /** The entries that a window below this end would need may have been freed. */
    private long minWindowEnd = Long.MIN_VALUE;

    /** See {@link JobSpec#findFirstRestorableWindowEnd}. */
    private long firstRestorableWindowEnd = Long.MAX_VALUE;

    private long appendedCount;
    private long rowCount;

    /** {@code historyStart} is the lowest window start for which the stage receives all events. */
    public WindowKeyGroup(
            JobSpec job, JobSpec.Window window, int keyGroup, long historyStart, MemoryAccount parentMemory) {
        this(
                window,
                window.hasRules() ? RuleRowEncoder.createEncoder(job, window) : null,
                keyGroup,
                historyStart,
                parentMemory);
        rowEncoder = window.hasRules() ? null : CountRowEncoder.createEncoder(job, window);
        encodingSource = job.source();
        firstRestorableWindowEnd = job.findFirstRestorableWindowEnd();
    }

    /** A state whose rows {@code ruleEncoder} writes, also if the stage only counts. */
    public WindowKeyGroup(
            JobSpec.Window window,
            @Nullable RuleRowEncoder ruleEncoder,
            int keyGroup,
            long historyStart,
            MemoryAccount parentMemory) {
        long[] sizesMs = window.sizesMs().stream().mapToLong(Long::longValue).toArray();
        for (long sizeMs : sizesMs) {
            if (sizeMs <= 0 || sizeMs % window.slideMs() != 0) {
                throw new IllegalArgumentException(
                        "sizeMs=" + sizeMs + " must be a positive multiple of slideMs=" + window.slideMs());
            }
        }
        this.keyGroup = keyGroup;
        this.window = window;
        largestSizeMs = window.findLargestSizeMs();
        historyMs = window.computeHistoryMs();
        emitsEveryWindow = window.emit() == JobSpec.Emit.EVERY_WINDOW;
        slide = new Slide(window.slideMs());

        int largestSizeIndex = window.sizesMs().indexOf(largestSizeMs);
        memory = parentMemory.createChild();
        pendingBatches = new PendingBatches(memory);
        CountRecords records;
        if (ruleEncoder != null) {
            AggregateTable table = new AggregateTable(window, sizesMs, memory);
            records = table.getRecords();
            ruleRows = new RuleRows(window, ruleEncoder, table);
            aggregates = new TupleLayout(window.rules()).hasTuples() ? table : null;
        } else {
            records = new CountRecords(sizesMs.length, memory);
            ruleRows = null;
            aggregates = null;
        }
        includedFields = window.rules().includedFields().isEmpty() ? null : new IncludedFieldsLog(memory);
        keys = new KeyIndex(records, memory);
        onTimeLog = new WindowLog(keys, aggregates, memory);
        lateLog = new WindowLog(keys, aggregates, memory);
        slidingWindow = new SlidingWindow(
                onTimeLog,
                lateLog,
                records,
                new LateEntryIndex(records, keys, aggregates, memory),
                aggregates,
                includedFields,
                sizesMs,
                largestSizeIndex,
                slide.findStart(Watermarks.MIN));
        incompleteThrough = window.findRowTime(historyStart);
    }

    /** An update may append symbols to an enum in the rows, and so give them another schema id. */
    @Override
    public void adoptSpec(JobSpec job) {
        firstRestorableWindowEnd = Math.min(firstRestorableWindowEnd, job.findFirstRestorableWindowEnd());
        if (job.source().equals(encodingSource)
                || job.windows().stream().noneMatch(other -> other.stageId() == window.stageId())) {
            return;
        }
        encodingSource = job.source();
        if (ruleRows == null) {
            rowEncoder = CountRowEncoder.createEncoder(job, window);
        } else {
            ruleRows.replaceEncoder(RuleRowEncoder.createEncoder(job, window));
        }
    }

    /** Only enqueues the entries; {@link #emitRows} counts them. */
    @Override
    public void applyChangelog(byte[] batch, int offset, int length) {
        if (pendingBatches.isEmpty() && getPendingBytes() <= MAX_DIRECT_BYTES) {
            wrapBatch(batch, offset, length);
            appendEntries(batch);
        } else {
            storeChangelog(batch, offset, length);
        }
    }

    @Override
    public void storeChangelog(byte[] batch, int offset, int length) {
        pendingBatches.addBatch(batch, offset, length, wrapBatch(batch, offset, length));
    }

    /**
     * The counterpart of {@link #emitRows} for a copy, which writes no rows. With a {@code maxWork} of 0 it counts no
     * stored batch, but still lets the entries expire that it counted earlier, so that {@link #releaseUndoHistory}
     * frees them.
     */
    @Override
    public void followAsCopy(long watermark, int maxWork) {
        skipThrough(watermark);
        if (maxWork == 0) {
            emitThrough(Math.min(watermark, pendingBatches.getFirstTime()), Long.MAX_VALUE, NO_ROWS);
        } else {
            emitRows(watermark, maxWork, NO_ROWS);
        }
    }

    /** Declares that the rows with {@code window_end <= emittedThrough} exist already, and must not be written. */
    private void skipThrough(long emittedThrough) {
        this.emittedThrough = Math.max(this.emittedThrough, emittedThrough);
    }

    @Override
    public boolean emitRows(long watermark, int maxWork, BatchSink rows) {
        long workLimit = countWork() + maxWork;
        for (int batchCount = 0; pendingBatches.getFirstTime() < watermark; batchCount++) {
            if (!emitThrough(pendingBatches.getFirstTime(), workLimit, rows)
                    || (batchCount > 0 && countWork() >= workLimit)) {
                return false;
            }
            appendEntries(pendingBatches.readFirst(scratch.entry, slidingWindow.getWindowEnd()));
            pendingBatches.removeFirst();
        }
        return emitThrough(watermark, workLimit, rows);
    }

    /** Requires that the logs have all entries below {@code watermark}. */
    private boolean emitThrough(long watermark, long workLimit, BatchSink rows) {
        long targetEnd = slide.findStart(watermark);
        long suppressedThrough = Math.max(emittedThrough, incompleteThrough);
        if (findNextWindowEnd(suppressedThrough) <= targetEnd
                && !advanceWindow(targetEnd, suppressedThrough, workLimit, rows)) {
            emittedThrough = Math.max(emittedThrough, slidingWindow.getWindowEnd());
            return false;
        }
        slidingWindow.skipTo(Math.max(targetEnd, slidingWindow.getWindowEnd()));
        emittedThrough = Math.max(emittedThrough, watermark);
        onTimeLog.markSettled(watermark);
        lateLog.markSettled(watermark);
        return true;
    }

    /** Makes {@link #emitRows} continue with the first window end above {@code emittedThrough}. */
    private void rewindEmission(long emittedThrough) {
        long windowEnd = slide.findStart(emittedThrough);
        if (windowEnd < minWindowEnd) {
            throw new IllegalArgumentException("cannot rewind to emittedThrough=" + emittedThrough
                    + " after the release of the windows below windowEnd=" + minWindowEnd);
        }
        if (windowEnd < slidingWindow.getWindowEnd()) {
            slidingWindow.rewindTo(windowEnd);
        }
        this.emittedThrough = emittedThrough;
        onTimeLog.clearSettled();
        lateLog.clearSettled();
    }

    @Override
    public void undoToWatermark(long watermark, long rowTime) {
        rewindEmission(Math.min(rowTime, watermark));
        pendingBatches.truncateFrom(watermark, scratch.entry);
        onTimeLog.truncateFrom(watermark);
        lateLog.truncateFrom(watermark);
        if (aggregates != null) {
            aggregates.truncateFrom(watermark);
        }
        if (includedFields != null) {
            includedFields.truncateFrom(watermark);
        }
        slidingWindow.seekCursors();
        skipThrough(rowTime);
    }

    @Override
    public void releaseUndoHistory(long watermark) {
        minWindowEnd = Math.max(minWindowEnd, Math.min(slide.findStart(watermark), slidingWindow.getWindowEnd()));
        slidingWindow.releaseBefore(minWindowEnd);
        onTimeLog.releaseBefore(minWindowEnd - largestSizeMs);
        lateLog.releaseBefore(minWindowEnd);
        if (includedFields != null) {
            includedFields.releaseBefore(minWindowEnd);
        }
        keys.shrinkIncrementally();
        if (aggregates != null) {
            aggregates.releaseBefore(minWindowEnd - largestSizeMs);
        }
        pendingBatches.removeBefore(findHistoryStart(Math.min(watermark, emittedThrough)));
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
        return windowEnd >= slide.findStart(emittedThrough)
                        && windowEnd >= firstRestorableWindowEnd
                        && windowEnd > incompleteThrough
                ? windowEnd
                : NO_WINDOW_END;
    }

    @Override
    public boolean readResults(Key key, RowResults results) {
        int address = keys.findRecord(key);
        if (address >= 0) {
            slidingWindow.readResults(address, results);
        }
        return address >= 0;
    }

    @Override
    public long getEmittedThrough() {
        return emittedThrough;
    }

    @Override
    public long getPendingBytes() {
        long entryBytes = onTimeLog.countPendingBytes() + lateLog.countPendingBytes();
        if (includedFields != null && entryBytes > 0) {
            entryBytes +=
                    includedFields.countBytesFrom(includedFields.getRowCursor().getPosition());
        }
        return pendingBatches.getByteCount() + entryBytes;
    }

    @Override
    public long getRowCount() {
        return rowCount;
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

    private ChangelogReader wrapBatch(byte[] batch, int offset, int length) {
        ChangelogReader entry = scratch.entry;
        long endTime =
                Math.max(Math.max(onTimeLog.getLastTime(), lateLog.getLastTime()) + 1, pendingBatches.getEndTime());
        entry.wrapBatch(batch, offset, length, Math.max(endTime, slidingWindow.getWindowEnd()));
        return entry;
    }

    @Override
    public long countWork() {
        return appendedCount + slidingWindow.getWork() + rowCount;
    }

    /** Appends the entries of {@code batch}, which the scratch reader has wrapped, to the logs. */
    private void appendEntries(byte[] batch) {
        EntryBatch entries = scratch.batch;
        while (entries.readEntries(scratch.entry, batch, aggregates != null, slide, largestSizeMs)) {
            keys.acquireRecords(entries);
            if (aggregates != null) {
                aggregates.acquireValues(entries, batch);
            }
            for (int index = 0; index < entries.entryCount; index++) {
                WindowLog log = Increments.isLate(entries.increments[index]) ? lateLog : onTimeLog;
                log.appendEntry(entries, index);
                if (includedFields != null) {
                    includedFields.appendEntry(
                            entries.times[index],
                            entries.addresses[index],
                            batch,
                            entries.payloadStarts[index],
                            entries.payloadEnds[index]);
                }
            }
            appendedCount += entries.entryCount;
        }
        slidingWindow.resumeCursors();
    }

    /** Returns whether no work is left up to {@code targetEnd}. It always advances by at least one window end. */
    private boolean advanceWindow(long targetEnd, long suppressedThrough, long workLimit, BatchSink rows) {
        CountRowWriter rowWriter = scratch.rowWriter;
        rowWriter.start(rowEncoder, ruleRows, rows, keyGroup);
        try {
            return writeWindowEnds(targetEnd, suppressedThrough, workLimit, rowWriter);
        } finally {
            rowWriter.releaseReferences();
        }
    }

    private boolean writeWindowEnds(long targetEnd, long suppressedThrough, long workLimit, CountRowWriter rowWriter) {
        long windowEnd = findNextWindowEnd(suppressedThrough);
        do {
            boolean hasRows = windowEnd > suppressedThrough;
            if (!hasRows) {
                windowEnd = slide.findStart(
                        Math.min(windowEnd + SUPPRESSED_STEP_MS, Math.min(suppressedThrough, targetEnd)));
            }
            slidingWindow.advanceTo(windowEnd, targetEnd, hasRows && !emitsEveryWindow, scratch);
            if (hasRows && emitsEveryWindow) {
                slidingWindow.writeAllRows(rowWriter);
            }
            windowEnd = findNextWindowEnd(suppressedThrough);
        } while (windowEnd <= targetEnd && countWork() + rowWriter.getRowCount() < workLimit);
        rowWriter.finishBatch();
        rowCount += rowWriter.getRowCount();
        return windowEnd > targetEnd;
    }

    /** The next window end at which a count changes or a row is due. */
    private long findNextWindowEnd(long suppressedThrough) {
        long time = slidingWindow.findNextChangeTime();
        if (emitsEveryWindow && slidingWindow.hasCounts()) {
            time = Math.min(time, Math.max(slidingWindow.getWindowEnd(), suppressedThrough));
        }
        return slide.findEnd(time);
    }
}
