package dev.gangway.operators.window;

import dev.gangway.operators.state.EntryCursor;
import java.util.Arrays;

/**
 * Moves a window end over a key group's entries, forwards or backwards, and updates the counts.
 *
 * <p>Invariant: a key's count for size S is the sum of its entries with an effective time below {@code windowEnd} and
 * an event time of at least {@code windowEnd - S}. One cursor is at the first entry that was not added, and one for
 * each size at the first that has not expired. Those skip late entries, which expire through the
 * {@link LateEntryIndex}. Window ends and sizes are multiples of the slide.
 */
final class SlidingWindow {
    private final CountRecords records;
    private final long[] sizesMs;
    private final int largestSizeIndex;
    private final WindowLog.Cursor addCursor;
    private final WindowLog.Cursor[] expiryCursors;

    private final LateEntryIndex lateEntries;

    /** For each size, the lowest event time of a late entry that it counts. */
    private final long[] earliestLateTimes;

    /** For each size, the number of entries from its expiry cursor on whose counts were prefetched. */
    private final int[] prefetchedCounts;

    private long windowEnd;
    private long work;

    SlidingWindow(
            WindowLog log,
            CountRecords records,
            LateEntryIndex lateEntries,
            long[] sizesMs,
            int largestSizeIndex,
            long windowEnd) {
        this.lateEntries = lateEntries;
        this.records = records;
        this.sizesMs = sizesMs;
        this.largestSizeIndex = largestSizeIndex;
        this.windowEnd = windowEnd;
        addCursor = log.createCursor();

        expiryCursors = new WindowLog.Cursor[sizesMs.length];
        Arrays.setAll(expiryCursors, unused -> log.createCursor());
        earliestLateTimes = new long[sizesMs.length];
        Arrays.fill(earliestLateTimes, EntryCursor.END_TIME);
        prefetchedCounts = new int[sizesMs.length];
    }

    long getWindowEnd() {
        return windowEnd;
    }

    /** The position of the first entry that was not added. */
    long getAddPosition() {
        return addCursor.getPosition();
    }

    /** The number of times that an entry or a record was visited. */
    long getWork() {
        return work;
    }

    /**
     * False only if all counts are 0. An expired late entry keeps it true until its effective time leaves the window.
     */
    boolean hasCounts() {
        return expiryCursors[largestSizeIndex].getTime() < windowEnd;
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

    /** Removes the late entries that no window at or after {@code minWindowEnd} counts. */
    void releaseBefore(long minWindowEnd) {
        lateEntries.removeEntriesBefore(minWindowEnd - sizesMs[largestSizeIndex]);
    }

    /** Moves the window end forwards to a time that is at most {@link #findNextChangeTime}. */
    void skipTo(long newWindowEnd) {
        windowEnd = newWindowEnd;
    }

    /**
     * Moves the window end forwards; with rows, at most to the first one above {@link #findNextChangeTime}.
     *
     * @param targetEnd how far the following calls will move it; the counts that they update are prefetched
     * @param writeRows whether to write a row for each key with an entry in the last slide
     */
    void advanceTo(long newWindowEnd, long targetEnd, boolean writeRows, WindowScratch scratch) {
        windowEnd = newWindowEnd;
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            long windowStart = windowEnd - sizesMs[sizeIndex];
            expireOnTimeEntries(sizeIndex, targetEnd - sizesMs[sizeIndex], scratch.batch.prefetchAddresses);
            if (earliestLateTimes[sizeIndex] < windowStart) {
                work += lateEntries.addToCounts(earliestLateTimes[sizeIndex], windowStart, sizeIndex, -1);
                earliestLateTimes[sizeIndex] = lateEntries.findEventTime(windowStart);
            }
        }
        int markedCount = addEntries(writeRows, scratch);
        for (int index = 0; index < markedCount; index++) {
            records.writeRow(scratch.markedAddresses[index], windowEnd, scratch.rowWriter);
        }
    }

    /** Writes the row of each key with a non-zero count. */
    void writeAllRows(CountRowWriter rows) {
        work += records.writeAllRows(largestSizeIndex, windowEnd, rows);
    }

    /** Moves the window end backwards. The log must still have the entries of that window. */
    void rewindTo(long newWindowEnd) {
        for (addCursor.seekTime(newWindowEnd); addCursor.getTime() < windowEnd; addCursor.moveToNext()) {
            long increment = addCursor.getIncrement();
            long eventTime = addCursor.getTime() - Increments.getLatenessMs(increment);
            for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
                if (eventTime >= windowEnd - sizesMs[sizeIndex]) {
                    records.addCount(addCursor.getAddress(), sizeIndex, -Increments.getCount(increment));
                }
            }
            if (Increments.isLate(increment)) {
                lateEntries.removeLastEntry(eventTime);
            }
        }
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            long newStart = newWindowEnd - sizesMs[sizeIndex];
            long oldStart = windowEnd - sizesMs[sizeIndex];
            WindowLog.Cursor cursor = expiryCursors[sizeIndex];
            for (cursor.seekTime(newStart); cursor.getTime() < Math.min(oldStart, newWindowEnd); cursor.moveToNext()) {
                records.addCount(cursor.getAddress(), sizeIndex, Increments.getOnTimeCount(cursor.getIncrement()));
            }
            work += lateEntries.addToCounts(newStart, oldStart, sizeIndex, 1);
        }
        windowEnd = newWindowEnd;
        seekCursors();
    }

    private void expireOnTimeEntries(int sizeIndex, long prefetchTime, int[] addresses) {
        WindowLog.Cursor cursor = expiryCursors[sizeIndex];
        int prefetchedCount = prefetchedCounts[sizeIndex];
        for (long windowStart = windowEnd - sizesMs[sizeIndex]; cursor.getTime() < windowStart; cursor.moveToNext()) {
            if (prefetchedCount == 0) {
                prefetchedCount = cursor.peekAddresses(prefetchTime, addresses);
                records.prefetchField(addresses, prefetchedCount, CountRecords.getCountField(sizeIndex));
                work += prefetchedCount;
            }
            prefetchedCount--;
            records.addCount(cursor.getAddress(), sizeIndex, -Increments.getOnTimeCount(cursor.getIncrement()));
        }
        prefetchedCounts[sizeIndex] = prefetchedCount;
    }

    /** Returns the number of addresses that it marked and stored in {@link WindowScratch#markedAddresses}. */
    private int addEntries(boolean mark, WindowScratch scratch) {
        int markedCount = 0;
        for (; addCursor.getTime() < windowEnd; addCursor.moveToNext()) {
            int address = addCursor.getAddress();
            if (Increments.isLate(addCursor.getIncrement())) {
                addLateEntry();
            } else {
                records.addToAllCounts(address, Increments.getOnTimeCount(addCursor.getIncrement()));
            }
            if (mark) {
                scratch.setMarkedAddress(markedCount, address);
                markedCount += records.markRecord(address);
            }
            work++;
        }
        return markedCount;
    }

    private void addLateEntry() {
        long eventTime = addCursor.getTime() - Increments.getLatenessMs(addCursor.getIncrement());
        lateEntries.addEntry(eventTime, addCursor.getAddress());
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            if (eventTime >= windowEnd - sizesMs[sizeIndex]) {
                records.addCount(addCursor.getAddress(), sizeIndex, 1);
                earliestLateTimes[sizeIndex] = Math.min(earliestLateTimes[sizeIndex], eventTime);
            }
        }
    }
}
