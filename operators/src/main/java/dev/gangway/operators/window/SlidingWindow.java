package dev.gangway.operators.window;

import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.EntryLog;
import java.util.Arrays;

/**
 * Moves a window end over a key group's entries, forwards or backwards, and enqueues the resulting count updates.
 *
 * <p>Invariant: once the updates have run, a key's count for size S is the sum of its entries with an effective time
 * below {@code windowEnd} and an event time of at least {@code windowEnd - S}. One cursor is at the first entry that was
 * not added, and one for each size at the first that has not expired. Those skip late entries, which expire through the
 * {@link LateEntryIndex}. Window ends and sizes are multiples of the slide.
 */
final class SlidingWindow {
    private final long[] sizesMs;
    private final int largestSizeIndex;
    private final EntryCursor addCursor;
    private final EntryCursor[] expiryCursors;
    private final EntryCursor lateCursor;
    private final LateEntryIndex lateEntries = new LateEntryIndex();

    /** For each size, the lowest event time of a late entry that it counts. */
    private final long[] earliestLateTimes;

    private long windowEnd;
    private long visitedEntryCount;

    SlidingWindow(EntryLog log, long[] sizesMs, int largestSizeIndex, long windowEnd) {
        this.sizesMs = sizesMs;
        this.largestSizeIndex = largestSizeIndex;
        this.windowEnd = windowEnd;
        addCursor = new EntryCursor(log);
        lateCursor = new EntryCursor(log);
        expiryCursors = new EntryCursor[sizesMs.length];
        Arrays.setAll(expiryCursors, unused -> new EntryCursor(log));
        earliestLateTimes = new long[sizesMs.length];
        Arrays.fill(earliestLateTimes, EntryCursor.END_TIME);
    }

    long getWindowEnd() {
        return windowEnd;
    }

    /** The position of the first entry that was not added. */
    long getAddPosition() {
        return addCursor.getPosition();
    }

    /** A measure of work: the number of times that a cursor has passed an entry. */
    long getVisitedEntryCount() {
        return visitedEntryCount;
    }

    long getMemoryBytes() {
        return lateEntries.getMemoryBytes();
    }

    /** No count changes while the window end is at most the returned time. */
    long findNextChangeTime() {
        long changeTime = addCursor.getTime();
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            long earliestTime = Math.min(expiryCursors[sizeIndex].getTime(), earliestLateTimes[sizeIndex]);
            changeTime = Math.min(changeTime, earliestTime + sizesMs[sizeIndex]);
        }
        return changeTime;
    }

    /** Call it after entries were appended to the log. */
    void resumeCursors() {
        addCursor.resumeAtEnd();
        for (EntryCursor cursor : expiryCursors) {
            cursor.resumeAtEnd();
        }
    }

    /** Call it after the log was truncated at or after the window end. */
    void seekCursors() {
        addCursor.seekTime(windowEnd);
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            expiryCursors[sizeIndex].seekTime(windowEnd - sizesMs[sizeIndex]);
            earliestLateTimes[sizeIndex] = lateEntries.findEventTime(windowEnd - sizesMs[sizeIndex]);
        }
    }

    /** Forgets the late entries that no window at or after {@code minWindowEnd} counts. */
    void releaseBefore(long minWindowEnd) {
        lateEntries.removeEntriesBefore(minWindowEnd - sizesMs[largestSizeIndex]);
    }

    /** Moves the window end forwards to a time that is at most {@link #findNextChangeTime}. */
    void skipTo(long newWindowEnd) {
        windowEnd = newWindowEnd;
    }

    /**
     * Moves the window end forwards, at most to the first one above {@link #findNextChangeTime}.
     *
     * @param writeRows whether to enqueue a row for each key with an entry in the last slide
     */
    void advanceTo(long newWindowEnd, boolean writeRows, CountUpdates updates) {
        windowEnd = newWindowEnd;
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            long windowStart = windowEnd - sizesMs[sizeIndex];
            updateOnTimeEntries(expiryCursors[sizeIndex], windowStart, sizeIndex, -1, updates);
            if (earliestLateTimes[sizeIndex] < windowStart) {
                updateLateEntries(earliestLateTimes[sizeIndex], windowStart, sizeIndex, -1, updates);
                earliestLateTimes[sizeIndex] = lateEntries.findEventTime(windowStart);
            }
        }
        if (addCursor.getTime() < windowEnd) {
            addEntries(writeRows, updates);
            if (writeRows) {
                updates.enqueueMarkedRows(windowEnd);
            }
        }
    }

    /** Moves the window end backwards. The log must still have the entries of that window. */
    void rewindTo(long newWindowEnd, CountUpdates updates) {
        addCursor.seekTime(newWindowEnd);
        for (; addCursor.getTime() < windowEnd; addCursor.moveToNext()) {
            long increment = addCursor.getValue();
            long eventTime = addCursor.getTime() - Increments.getLatenessMs(increment);
            for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
                if (eventTime >= windowEnd - sizesMs[sizeIndex]) {
                    updates.enqueueUpdate(addCursor, sizeIndex, -Increments.getCount(increment), false);
                }
            }
            if (Increments.isLate(increment)) {
                lateEntries.removeEntriesFrom(eventTime, addCursor.getPosition());
            }
        }
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            long newStart = newWindowEnd - sizesMs[sizeIndex];
            long oldStart = windowEnd - sizesMs[sizeIndex];
            expiryCursors[sizeIndex].seekTime(newStart);
            updateOnTimeEntries(expiryCursors[sizeIndex], Math.min(oldStart, newWindowEnd), sizeIndex, 1, updates);
            updateLateEntries(newStart, oldStart, sizeIndex, 1, updates);
        }
        windowEnd = newWindowEnd;
        seekCursors();
    }

    private void addEntries(boolean mark, CountUpdates updates) {
        for (; addCursor.getTime() < windowEnd; addCursor.moveToNext()) {
            long increment = addCursor.getValue();
            if (Increments.isLate(increment)) {
                addLateEntry(mark, updates);
            } else {
                updates.enqueueUpdate(addCursor, CountTable.ALL_SIZES, Increments.getCount(increment), mark);
            }
            visitedEntryCount++;
        }
    }

    /** The largest size counts the entry, or {@link WindowRouter} would have dropped it. */
    private void addLateEntry(boolean mark, CountUpdates updates) {
        long eventTime = addCursor.getTime() - Increments.getLatenessMs(addCursor.getValue());
        lateEntries.addEntry(eventTime, addCursor.getPosition());
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            if (eventTime >= windowEnd - sizesMs[sizeIndex]) {
                updates.enqueueUpdate(addCursor, sizeIndex, 1, mark);
                earliestLateTimes[sizeIndex] = Math.min(earliestLateTimes[sizeIndex], eventTime);
            }
        }
    }

    /** Moves {@code cursor} to {@code toTime}, and adds ({@code sign} 1) or subtracts (-1) the entries that it passes. */
    private void updateOnTimeEntries(EntryCursor cursor, long toTime, int sizeIndex, int sign, CountUpdates updates) {
        for (; cursor.getTime() < toTime; cursor.moveToNext()) {
            if (!Increments.isLate(cursor.getValue())) {
                updates.enqueueUpdate(cursor, sizeIndex, sign * Increments.getCount(cursor.getValue()), false);
            }
            visitedEntryCount++;
        }
    }

    private void updateLateEntries(long fromTime, long toTime, int sizeIndex, int sign, CountUpdates updates) {
        lateEntries.visitPositions(fromTime, toTime, position -> {
            lateCursor.seekPosition(position);
            updates.enqueueUpdate(lateCursor, sizeIndex, sign, false);
            visitedEntryCount++;
        });
    }
}
