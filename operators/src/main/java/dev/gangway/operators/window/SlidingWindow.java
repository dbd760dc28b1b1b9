package dev.gangway.operators.window;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves a window over a key group's entries, forwards or backwards, and updates the {@link WindowTotals}.
 *
 * <p>Invariant: the totals for size S have the entries with an effective time below {@code windowEnd} and an event time
 * of at least {@code horizon - S}. Both are multiples of the slide, and are equal where rows are written. A restore first
 * moves the horizon to the last window end without rows, so it adds each entry once, and expires none.
 *
 * <p>Each log has a cursor at its first entry that was not added. For each size, one is at the first on-time entry that it
 * counts or will count. Late entries expire through the {@link LateEntryIndex}.
 */
final class SlidingWindow {
    /** The size of the filter for the keys that an undo has changed. */
    private static final int UNDO_FILTER_BITS = 20;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record LateEvent(long eventTime, byte[] array, int offset) {}

    private final WindowSizes sizes;
    private final Slide slide;
    private final WindowTotals totals;
    private final WindowEntries entries;
    private final WindowLog.Cursor addCursor;
    private final WindowLog.Cursor lateCursor;
    private final WindowLog.Cursor[] expiryCursors;
    /** Null unless the stage writes a row for each event. Its entries have the included fields. */
    private final WindowLog.@Nullable Cursor eventCursor;

    private final LateEntryIndex lateEntries;
    /** For each size, the lowest event time of a late entry that it counts. */
    private final long[] earliestLateTimes;

    /** Null unless entries may leave memory. Each size then gets those below {@link #residentFrom} from a cursor of its own. */
    private WindowLog.Cursor @Nullable [] evictedCursors;

    private long residentFrom = Long.MIN_VALUE;
    private long windowEnd;
    private long horizon;
    private long work;

    SlidingWindow(WindowSizes sizes, long slideMs, WindowTotals totals, WindowEntries entries, MemoryAccount memory) {
        this.sizes = sizes;
        this.totals = totals;
        this.entries = entries;
        slide = new Slide(slideMs);
        windowEnd = slide.findStart(Watermarks.MIN);
        horizon = windowEnd;
        WindowScratch scratch = WindowScratch.getCurrent();
        addCursor = entries.onTimeLog.createCursor(scratch.getBlock(0));
        lateCursor = entries.lateLog.createCursor(scratch.getBlock(1));
        eventCursor = entries.eventLog == null ? null : entries.eventLog.createCursor(scratch.getBlock(2));
        lateEntries = new LateEntryIndex(scratch.getBlock(3), totals.inlinesKeys(), memory);
        expiryCursors = new WindowLog.Cursor[sizes.getCount()];
        Arrays.setAll(expiryCursors, sizeIndex -> entries.onTimeLog.createCursor(scratch.getBlock(4 + sizeIndex)));
        earliestLateTimes = new long[sizes.getCount()];
        Arrays.fill(earliestLateTimes, EntryCursor.END_TIME);
        totals.setMinEventTime(horizon - sizes.largestMs);
    }

    long getWindowEnd() {
        return windowEnd;
    }

    long getHorizon() {
        return horizon;
    }

    /** The number of times that an entry was visited. */
    long getWork() {
        return work;
    }

    /** The size of the entries that are not counted yet. */
    long countUnaddedBytes() {
        return eventCursor != null && eventCursor.getTime() < EntryCursor.END_TIME
                ? eventCursor.countRemainingBytes()
                : addCursor.countRemainingBytes() + lateCursor.countRemainingBytes();
    }

    /** No entry is added while the window end is at most the returned time. */
    long findNextEntryTime() {
        return Math.min(addCursor.getTime(), lateCursor.getTime());
    }

    /** At most one block of entries is below the returned time. {@link #addEntries} must follow, with the same {@code prefetchEnd}. */
    long findBlockEndTime(long prefetchEnd) {
        if (addCursor.getTime() >= prefetchEnd) {
            return findNextEntryTime();
        }
        loadBlock(addCursor, prefetchEnd);
        return Math.min(addCursor.block.times[addCursor.block.entryCount - 1], lateCursor.getTime());
    }

    /** No entry expires while the horizon is at most the returned time. */
    long findNextExpiryTime() {
        long expiryTime = EntryCursor.END_TIME;
        for (int sizeIndex = 0; sizeIndex < expiryCursors.length; sizeIndex++) {
            long time = expiryCursors[sizeIndex].getTime();
            if (evictedCursors != null) {
                time = Math.min(time, evictedCursors[sizeIndex].getTime());
            }
            long earliestTime = Math.min(time < windowEnd ? time : EntryCursor.END_TIME, earliestLateTimes[sizeIndex]);
            expiryTime = Math.min(expiryTime, earliestTime + sizes.sizesMs[sizeIndex]);
        }
        return expiryTime;
    }

    /**
     * Moves the horizon forwards.
     *
     * @param prefetchHorizon how far the following calls will move it; the totals that they update are prefetched
     */
    void expireEntries(long newHorizon, long prefetchHorizon) {
        horizon = newHorizon;
        totals.setMinEventTime(horizon - sizes.largestMs);
        for (int sizeIndex : sizes.sortedIndexes) {
            long sizeMs = sizes.sizesMs[sizeIndex];
            long toTime = Math.min(horizon - sizeMs, windowEnd);
            long prefetchTime = Math.min(prefetchHorizon - sizeMs, windowEnd);
            if (evictedCursors != null) {
                expireBefore(evictedCursors[sizeIndex], toTime, prefetchTime, sizeIndex, false);
            }
            expireBefore(expiryCursors[sizeIndex], toTime, prefetchTime, sizeIndex, true);
            if (earliestLateTimes[sizeIndex] < horizon - sizeMs) {
                expireLateEntries(sizeIndex);
            }
        }
    }

    /**
     * Removes the evicted entries below {@code toTime} from one size, which the next move of the horizon would. That move precedes any other use of the totals.
     * Sizes differ by at least a slide, so those entries have left the smaller sizes.
     */
    void expireEvictedEntries(int sizeIndex, long toTime) {
        WindowLog.Cursor cursor = Objects.requireNonNull(evictedCursors)[sizeIndex];
        expireBefore(cursor, toTime, toTime, sizeIndex, false);
        cursor.unloadBlock();
    }

    private void expireBefore(
            WindowLog.Cursor cursor, long toTime, long prefetchTime, int sizeIndex, boolean isResident) {
        while (cursor.getTime() < toTime) {
            if (cursor.isBlockConsumed()) {
                if (isResident) {
                    cursor.loadAddresses(prefetchTime);
                } else {
                    cursor.loadBlock(prefetchTime);
                }
                totals.prefetcher.prefetchExpiry(cursor.block, cursor.getArray(), sizeIndex);
            }
            int index = totals.expireEntries(cursor.block, cursor.index, cursor.getArray(), toTime, sizeIndex);
            work += index - cursor.index;
            cursor.index = index;
        }
    }

    /** Makes sure that the cursor's next entry is in its block. */
    private void loadBlock(WindowLog.Cursor cursor, long toTime) {
        if (cursor.isBlockConsumed()) {
            cursor.loadBlock(toTime);
            totals.prefetcher.prefetchAddition(cursor.block, cursor.getArray());
        }
    }

    private void expireLateEntries(int sizeIndex) {
        long windowStart = horizon - sizes.sizesMs[sizeIndex];
        lateEntries.visitSums(earliestLateTimes[sizeIndex], windowStart, (block, array, eventTime) -> {
            totals.prefetcher.prefetchExpiry(block, array, sizeIndex);
            for (int index = 0; index < block.entryCount; index++) {
                long count = block.increments[index];
                totals.removeEntry(
                        block.keyWords[index], array, block.offsets[index], 1 << sizeIndex, count, count, false);
            }
            work += block.entryCount;
        });
        earliestLateTimes[sizeIndex] = lateEntries.findEventTime(windowStart);
    }

    /** Moves the window end forwards to at most the horizon, without rows. */
    void addEntries(long newWindowEnd, long prefetchEnd) {
        addBlocks(newWindowEnd, prefetchEnd, false);
        for (int sizeIndex = 0; sizeIndex < expiryCursors.length; sizeIndex++) {
            expiryCursors[sizeIndex].skipTo(Math.min(horizon - sizes.sizesMs[sizeIndex], windowEnd));
        }
        if (eventCursor != null) {
            eventCursor.skipTo(windowEnd);
        }
    }

    /**
     * Moves the window end to the horizon, and writes a row for each key with a new entry, or for each new event. Requires
     * that all new entries are in the last slide.
     */
    void writeEventRows(long prefetchEnd, RowWriter rows) {
        AggregateTable aggregates = totals.getAggregates();
        if (aggregates != null) {
            aggregates.beginRows(horizon);
        }
        addAndWriteRows(prefetchEnd, rows);
        if (aggregates != null) {
            aggregates.endRows();
        }
    }

    private void addAndWriteRows(long prefetchEnd, RowWriter rows) {
        addBlocks(horizon, prefetchEnd, eventCursor == null);
        if (eventCursor == null) {
            totals.writeMarkedRows(windowEnd, rows);
            return;
        }
        for (EntryBlock block = eventCursor.block; eventCursor.getTime() < windowEnd; eventCursor.index++) {
            if (eventCursor.isBlockConsumed()) {
                eventCursor.loadBlock(prefetchEnd);
            }
            int index = eventCursor.index;
            if (!entries.isTooLate(block.times[index], block.increments[index])) {
                byte[] array = eventCursor.getArray();
                int offset = block.offsets[index];
                rows.includeFields(array, offset);
                totals.writeKeyRow(block.keyWords[index], array, offset + Key.TUPLE_HEADER_BYTES, windowEnd, rows);
            }
        }
    }

    /** Like {@link #writeEventRows}, but writes the row of each key. */
    void writeAllRows(long prefetchEnd, RowWriter rows) {
        addBlocks(horizon, prefetchEnd, false);
        totals.writeAllRows(windowEnd, rows);
        work += totals.getKeyCount();
    }

    private void addBlocks(long newWindowEnd, long prefetchEnd, boolean marks) {
        windowEnd = newWindowEnd;
        while (addCursor.getTime() < newWindowEnd) {
            loadBlock(addCursor, prefetchEnd);
            addBlock(marks);
        }
        for (; lateCursor.getTime() < newWindowEnd; lateCursor.index++, work++) {
            loadBlock(lateCursor, prefetchEnd);
            addLateEntry(lateCursor.block, lateCursor.index, lateCursor.getArray(), marks);
        }
    }

    private void addBlock(boolean marks) {
        EntryBlock block = addCursor.block;
        byte[] array = addCursor.getArray();
        long smallestStart = horizon - sizes.sizesMs[sizes.sortedIndexes[0]];
        int index = addCursor.index;
        do {
            long time = block.times[index];
            int sizeMask = time >= smallestStart ? sizes.fullMask : sizes.findMask(time, horizon);
            if (sizeMask != 0) {
                long eventCount = Increments.getOnTimeCount(block.increments[index]);
                long slotWord = totals.addEntry(
                        block.keyWords[index], array, block.offsets[index], time, sizeMask, eventCount, 1, marks);
                addCursor.storeAddresses(index, slotWord, totals.valueAddresses);
            }
        } while (block.times[++index] < windowEnd);
        work += index - addCursor.index;
        addCursor.index = index;
    }

    private void addLateEntry(EntryBlock block, int index, byte[] array, boolean marks) {
        long eventTime = findEventTime(block, index);
        lateEntries.addEvent(eventTime, array, block.offsets[index]);
        int sizeMask = sizes.findMask(eventTime, horizon);
        if (sizeMask != 0) {
            totals.addEntry(block.keyWords[index], array, block.offsets[index], eventTime, sizeMask, 1, 1, marks);
        }
        for (int sizeIndex = 0; sizeIndex < earliestLateTimes.length; sizeIndex++) {
            if ((sizeMask & 1 << sizeIndex) != 0) {
                earliestLateTimes[sizeIndex] = Math.min(earliestLateTimes[sizeIndex], eventTime);
            }
        }
    }

    /** The start of the slide of the entry's event time. */
    private long findEventTime(EntryBlock block, int index) {
        long increment = block.increments[index];
        return slide.findStart(
                block.times[index] - (Increments.isLate(increment) ? Increments.getLatenessMs(increment) : 0));
    }

    /** Call it before another key group of the thread runs. */
    void unloadBlocks() {
        addCursor.unloadBlock();
        lateCursor.unloadBlock();
        for (WindowLog.Cursor cursor : expiryCursors) {
            cursor.unloadBlock();
        }
        for (int sizeIndex = 0; evictedCursors != null && sizeIndex < evictedCursors.length; sizeIndex++) {
            evictedCursors[sizeIndex].unloadBlock();
        }
        if (eventCursor != null) {
            eventCursor.unloadBlock();
        }
    }

    /** Requires that no entry is between the window end and the horizon. */
    void skipToHorizon() {
        windowEnd = horizon;
    }

    /** Removes the late entries that no horizon at or after {@code minHorizon} counts. */
    void releaseBefore(long minHorizon) {
        lateEntries.removeEventsBefore(minHorizon - sizes.largestMs);
    }

    /**
     * Moves the window end and the horizon backwards, or keeps them. The log must still have the entries of that window.
     * {@link #seekCursors} follows.
     */
    void rewindTo(long newWindowEnd, long newHorizon) {
        BitSet changedKeys = new BitSet(0);
        undoEntries(addCursor, newWindowEnd, changedKeys);
        undoEntries(lateCursor, newWindowEnd, changedKeys);
        windowEnd = newWindowEnd;
        totals.setMinEventTime(newHorizon - sizes.largestMs);
        for (int sizeIndex = 0; sizeIndex < expiryCursors.length && newHorizon < horizon; sizeIndex++) {
            long sizeMs = sizes.sizesMs[sizeIndex];
            if (evictedCursors != null) {
                addOnTimeAgain(evictedCursors[sizeIndex], newHorizon - sizeMs, horizon - sizeMs, 1 << sizeIndex, null);
            }
            addAgain(expiryCursors[sizeIndex], newHorizon - sizeMs, horizon - sizeMs, 1 << sizeIndex, null);
        }
        horizon = newHorizon;
        if (!changedKeys.isEmpty()) {
            addAgain(expiryCursors[sizes.largestIndex], horizon - sizes.largestMs, windowEnd, 0, changedKeys);
        }
    }

    /** The filter {@code changedKeys} receives the keys whose aggregates it has cleared. */
    private void undoEntries(WindowLog.Cursor cursor, long fromTime, BitSet changedKeys) {
        ArrayDeque<LateEvent> lateEvents = new ArrayDeque<>();
        EntryBlock block = cursor.block;
        for (cursor.seekTime(fromTime); cursor.getTime() < windowEnd; cursor.index++) {
            loadBlock(cursor, windowEnd);
            int index = cursor.index;
            byte[] array = cursor.getArray();
            long eventTime = findEventTime(block, index);
            long increment = block.increments[index];
            if (Increments.isLate(increment)) {
                lateEvents.push(new LateEvent(eventTime, array, block.offsets[index]));
            }
            int sizeMask = sizes.findMask(eventTime, horizon);
            if (sizeMask != 0) {
                long eventCount = Increments.isLate(increment) ? 1 : Increments.getOnTimeCount(increment);
                totals.removeEntry(block.keyWords[index], array, block.offsets[index], sizeMask, eventCount, 1, true);
                if (!totals.isInvertible()) {
                    changedKeys.set(findFilterBit(block.keyWords[index]));
                }
            }
        }
        lateEvents.forEach(event -> lateEntries.undoEvent(event.eventTime, event.array, event.offset));
    }

    private static int findFilterBit(long keyWord) {
        return (int) (keyWord >>> (Long.SIZE - UNDO_FILTER_BITS));
    }

    /** Adds the entries below the window end with an event time in {@code [fromTime, toTime)} to some sizes. */
    private void addAgain(WindowLog.Cursor cursor, long fromTime, long toTime, int sizeMask, @Nullable BitSet keys) {
        addOnTimeAgain(cursor, Math.max(fromTime, residentFrom), toTime, sizeMask, keys);
        lateEntries.visitSums(fromTime, Math.max(fromTime, toTime), (block, array, eventTime) -> {
            for (int index = 0; index < block.entryCount; index++) {
                long word = block.keyWords[index];
                long count = block.increments[index];
                if (keys == null || keys.get(findFilterBit(word))) {
                    totals.addEntry(word, array, block.offsets[index], eventTime, sizeMask, count, count, false);
                }
            }
        });
    }

    private void addOnTimeAgain(
            WindowLog.Cursor cursor, long fromTime, long toTime, int sizeMask, @Nullable BitSet keys) {
        long endTime = Math.min(toTime, windowEnd);
        EntryBlock onTime = cursor.block;
        for (cursor.seekTime(fromTime); cursor.getTime() < endTime; cursor.index = onTime.entryCount) {
            cursor.loadBlock(endTime);
            for (int index = 0; index < onTime.entryCount; index++) {
                long word = onTime.keyWords[index];
                if (keys == null || keys.get(findFilterBit(word))) {
                    long count = Increments.getOnTimeCount(onTime.increments[index]);
                    long time = onTime.times[index];
                    long slotWord = totals.addEntry(
                            word, cursor.getArray(), onTime.offsets[index], time, sizeMask, count, 1, false);
                    if (sizeMask != 0) {
                        cursor.storeAddresses(index, slotWord, totals.valueAddresses);
                    }
                }
            }
        }
    }

    /** Call it after the logs were truncated at or after the window end. */
    void seekCursors() {
        addCursor.seekTime(windowEnd);
        lateCursor.seekTime(windowEnd);
        if (eventCursor != null) {
            eventCursor.seekTime(windowEnd);
        }
        for (int sizeIndex = 0; sizeIndex < expiryCursors.length; sizeIndex++) {
            long windowStart = horizon - sizes.sizesMs[sizeIndex];
            expiryCursors[sizeIndex].seekTime(Math.max(residentFrom, Math.min(windowStart, windowEnd)));
            if (evictedCursors != null) {
                evictedCursors[sizeIndex].seekTime(windowStart);
            }
            earliestLateTimes[sizeIndex] = lateEntries.findEventTime(windowStart);
        }
    }

    /** A size consumes its evicted entries before the others, so both of its cursors can use one block. */
    EntryBlock getExpiryBlock(int sizeIndex) {
        return expiryCursors[sizeIndex].block;
    }

    void setEvictedCursors(WindowLog.Cursor[] cursors) {
        evictedCursors = cursors;
    }

    long getResidentFrom() {
        return residentFrom;
    }

    /** Frees the on-time entries below {@code time}, which is a multiple of the slide and at most the window end. */
    void evictBefore(long time) {
        residentFrom = time;
        entries.onTimeLog.releaseBefore(time);
        for (WindowLog.Cursor cursor : expiryCursors) {
            cursor.skipTo(time);
        }
    }

    LateEntryIndex getLateEntries() {
        return lateEntries;
    }

    /** Continues from a snapshot that has been loaded into the totals and the late entries. */
    void resumeAt(long newWindowEnd, long newHorizon) {
        windowEnd = newWindowEnd;
        horizon = newHorizon;
        totals.setMinEventTime(horizon - sizes.largestMs);
        seekCursors();
    }
}
