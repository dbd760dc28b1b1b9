package dev.gangway.operators.window;

import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.state.EntryCursor;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Moves a window end over a key group's entries, forwards or backwards, and updates the counts.
 *
 * <p>Invariant: a key's count for size S is the sum of its entries with an effective time below {@code windowEnd} and
 * an event time of at least {@code windowEnd - S}. Each log has a cursor at its first entry that was not added. For
 * each size, one is at the first on-time entry that has not expired; late entries expire through the
 * {@link LateEntryIndex}. Window ends and sizes are multiples of the slide.
 */
final class SlidingWindow {
    private final CountRecords records;
    private final @Nullable AggregateTable aggregates;

    /** Null unless the stage writes a row for each event. */
    private final IncludedFieldsLog.@Nullable Cursor eventCursor;

    private final long[] sizesMs;
    private final int largestSizeIndex;
    private final WindowLog.Cursor onTimeCursor;
    private final WindowLog.Cursor lateCursor;
    private final WindowLog.Cursor[] expiryCursors;

    private final LateEntryIndex lateEntries;

    /** For each size, the lowest event time of a late entry that it counts. */
    private final long[] earliestLateTimes;

    /** For each size, the number of entries from its expiry cursor on whose counts were prefetched. */
    private final int[] prefetchedCounts;

    /** The same for the entries that are added next. They may have been appended several barriers ago. */
    private int prefetchedAdditionCount;

    private long windowEnd;
    private long work;

    SlidingWindow(
            WindowLog onTimeLog,
            WindowLog lateLog,
            CountRecords records,
            LateEntryIndex lateEntries,
            @Nullable AggregateTable aggregates,
            @Nullable IncludedFieldsLog includedFields,
            long[] sizesMs,
            int largestSizeIndex,
            long windowEnd) {
        this.lateEntries = lateEntries;
        this.records = records;
        this.aggregates = aggregates;
        eventCursor = includedFields == null ? null : includedFields.getRowCursor();
        this.sizesMs = sizesMs;
        this.largestSizeIndex = largestSizeIndex;
        this.windowEnd = windowEnd;
        onTimeCursor = onTimeLog.getAddCursor();
        lateCursor = lateLog.getAddCursor();

        expiryCursors = new WindowLog.Cursor[sizesMs.length];
        Arrays.setAll(expiryCursors, unused -> onTimeLog.createCursor());
        earliestLateTimes = new long[sizesMs.length];
        Arrays.fill(earliestLateTimes, EntryCursor.END_TIME);
        prefetchedCounts = new int[sizesMs.length];
    }

    long getWindowEnd() {
        return windowEnd;
    }

    /** The number of times that an entry or a record was visited. */
    long getWork() {
        return work;
    }

    /** False only if all counts are 0. */
    boolean hasCounts() {
        return expiryCursors[largestSizeIndex].getTime() < windowEnd || earliestLateTimes[largestSizeIndex] < windowEnd;
    }

    /** No count changes while the window end is at most the returned time. */
    long findNextChangeTime() {
        long changeTime = Math.min(onTimeCursor.getTime(), lateCursor.getTime());
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            long earliestTime = Math.min(expiryCursors[sizeIndex].getTime(), earliestLateTimes[sizeIndex]);
            changeTime = Math.min(changeTime, earliestTime + sizesMs[sizeIndex]);
        }
        return changeTime;
    }

    /** Call it after entries were appended to the logs. */
    void resumeCursors() {
        onTimeCursor.resumeAtEnd();
        lateCursor.resumeAtEnd();
        if (eventCursor != null) {
            eventCursor.resumeAtEnd();
        }
        for (EntryCursor cursor : expiryCursors) {
            cursor.resumeAtEnd();
        }
    }

    /** Call it after the logs were truncated at or after the window end. */
    void seekCursors() {
        onTimeCursor.seekTime(windowEnd);
        lateCursor.seekTime(windowEnd);
        if (eventCursor != null) {
            eventCursor.seekTime(windowEnd);
        }
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            expiryCursors[sizeIndex].seekTime(windowEnd - sizesMs[sizeIndex]);
            earliestLateTimes[sizeIndex] = lateEntries.findEventTime(windowEnd - sizesMs[sizeIndex]);
        }
    }

    /** Removes the late entries that no window at or after {@code minWindowEnd} counts. */
    void releaseBefore(long minWindowEnd) {
        lateEntries.removeEventsBefore(minWindowEnd - sizesMs[largestSizeIndex]);
    }

    /** Moves the window end forwards to a time that is at most {@link #findNextChangeTime}. */
    void skipTo(long newWindowEnd) {
        windowEnd = newWindowEnd;
    }

    /**
     * Moves the window end forwards; with rows, at most to the first one above {@link #findNextChangeTime}.
     *
     * @param targetEnd how far the following calls will move it; the counts that they update are prefetched
     * @param writeRows whether to write a row for each key with an entry in the last slide, or for each such event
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
        int markedCount = addEntries(writeRows && eventCursor == null, targetEnd, scratch);
        for (int index = 0; index < markedCount; index++) {
            records.writeRow(scratch.markedAddresses[index], windowEnd, scratch.rowWriter);
        }
        for (; eventCursor != null && eventCursor.getTime() < windowEnd; eventCursor.moveToNext()) {
            if (writeRows) {
                scratch.rowWriter.includeFields(eventCursor);
                records.writeRow(eventCursor.getAddress(), windowEnd, scratch.rowWriter);
            }
        }
    }

    void readResults(int address, RowResults results) {
        long[] words = records.getWords(address);
        int record = RecordPages.getOffset(address);
        if (aggregates == null) {
            System.arraycopy(words, record + CountRecords.getCountField(0), results.lowWords, 0, sizesMs.length);
        } else {
            aggregates.readResults(words, record, windowEnd, results);
        }
    }

    /** Writes the row of each key with a non-zero count. */
    void writeAllRows(CountRowWriter rows) {
        work += records.writeAllRows(largestSizeIndex, windowEnd, rows);
    }

    /** Moves the window end backwards. The logs must still have the entries of that window. */
    void rewindTo(long newWindowEnd) {
        BitSet changedAddresses = aggregates != null && aggregates.observesValues() ? new BitSet() : null;
        for (onTimeCursor.seekTime(newWindowEnd); onTimeCursor.getTime() < windowEnd; onTimeCursor.moveToNext()) {
            addToWindows(onTimeCursor.getTime(), onTimeCursor, -1);
            if (aggregates != null) {
                aggregates.supersedeOccurrences(onTimeCursor.getAddress(), onTimeCursor.readValues(), -1);
            }
            if (changedAddresses != null) {
                changedAddresses.set(onTimeCursor.getAddress());
            }
        }
        for (lateCursor.seekTime(newWindowEnd); lateCursor.getTime() < windowEnd; lateCursor.moveToNext()) {
            addLateEntry(-1);
            if (changedAddresses != null) {
                changedAddresses.set(lateCursor.getAddress());
            }
        }
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            long newStart = newWindowEnd - sizesMs[sizeIndex];
            long oldStart = windowEnd - sizesMs[sizeIndex];
            WindowLog.Cursor cursor = expiryCursors[sizeIndex];
            for (cursor.seekTime(newStart); cursor.getTime() < Math.min(oldStart, newWindowEnd); cursor.moveToNext()) {
                addToWindow(cursor, sizeIndex, Increments.getOnTimeCount(cursor.getIncrement()), 1);
            }
            work += lateEntries.addToCounts(newStart, oldStart, sizeIndex, 1);
        }
        windowEnd = newWindowEnd;
        if (aggregates != null && changedAddresses != null && !changedAddresses.isEmpty()) {
            rebuildObservedValues(aggregates, changedAddresses);
        }
        seekCursors();
    }

    /** Recomputes the aggregates without an inverse, for the records in {@code addresses}. It scans the whole log. */
    private void rebuildObservedValues(AggregateTable table, BitSet addresses) {
        addresses.stream().forEach(table::clearObservedValues);
        for (onTimeCursor.seekTime(Long.MIN_VALUE); onTimeCursor.getTime() < windowEnd; onTimeCursor.moveToNext()) {
            if (addresses.get(onTimeCursor.getAddress())) {
                table.observeValues(onTimeCursor.getAddress(), onTimeCursor.getTime(), onTimeCursor.readValues(), 0);
            }
        }
        lateEntries.observeEvents(table, addresses);
    }

    private void expireOnTimeEntries(int sizeIndex, long prefetchTime, int[] addresses) {
        WindowLog.Cursor cursor = expiryCursors[sizeIndex];
        int prefetchedCount = prefetchedCounts[sizeIndex];
        for (long windowStart = windowEnd - sizesMs[sizeIndex]; cursor.getTime() < windowStart; cursor.moveToNext()) {
            if (prefetchedCount == 0) {
                prefetchedCount = cursor.peekAddresses(prefetchTime, addresses);
                records.prefetchField(addresses, prefetchedCount, CountRecords.getCountField(sizeIndex));
                if (aggregates != null) {
                    aggregates.prefetchExpiry(cursor, addresses, prefetchedCount, sizeIndex);
                }
                work += prefetchedCount;
            }
            prefetchedCount--;
            addToWindow(cursor, sizeIndex, Increments.getOnTimeCount(cursor.getIncrement()), -1);
        }
        prefetchedCounts[sizeIndex] = prefetchedCount;
    }

    /** Returns the number of addresses that it marked and stored in {@link WindowScratch#markedAddresses}. */
    private int addEntries(boolean mark, long prefetchTime, WindowScratch scratch) {
        int markedCount = 0;
        for (; onTimeCursor.getTime() < windowEnd; onTimeCursor.moveToNext()) {
            if (aggregates != null && prefetchedAdditionCount-- == 0) {
                int[] addresses = scratch.batch.prefetchAddresses;
                int entryCount = onTimeCursor.peekAddresses(prefetchTime, addresses);
                aggregates.prefetchAddition(onTimeCursor, addresses, entryCount);
                prefetchedAdditionCount = entryCount - 1;
            }
            int address = onTimeCursor.getAddress();
            records.addToAllCounts(address, Increments.getOnTimeCount(onTimeCursor.getIncrement()));
            if (aggregates != null) {
                aggregates.addNewEntry(address, onTimeCursor.getTime(), onTimeCursor.readValues());
            }
            markedCount += mark ? markRecord(address, markedCount, scratch) : 0;
            work++;
        }
        for (; lateCursor.getTime() < windowEnd; lateCursor.moveToNext()) {
            addLateEntry(1);
            markedCount += mark ? markRecord(lateCursor.getAddress(), markedCount, scratch) : 0;
            work++;
        }
        return markedCount;
    }

    /** Returns 1 if the record had no mark, and otherwise 0. */
    private int markRecord(int address, int markedCount, WindowScratch scratch) {
        scratch.setMarkedAddress(markedCount, address);
        return records.markRecord(address);
    }

    /** Adds the entry at {@link #lateCursor}, or undoes it if {@code delta} is -1. */
    private void addLateEntry(int delta) {
        long eventTime = lateCursor.getTime() - Increments.getLatenessMs(lateCursor.getIncrement());
        long[] values = lateCursor.readValues();
        lateEntries.addEvent(eventTime, lateCursor.getAddress(), values, delta);
        if (aggregates != null) {
            aggregates.supersedeOccurrences(lateCursor.getAddress(), values, delta);
            if (delta > 0) {
                aggregates.observeValues(lateCursor.getAddress(), eventTime, values, 0);
            }
        }
        addToWindows(eventTime, lateCursor, delta);
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            if (eventTime >= windowEnd - sizesMs[sizeIndex]) {
                earliestLateTimes[sizeIndex] = Math.min(earliestLateTimes[sizeIndex], eventTime);
            }
        }
    }

    /** Adds or removes {@code entry} in each size whose window starts at or before {@code eventTime}. */
    private void addToWindows(long eventTime, WindowLog.Cursor entry, int sign) {
        long eventCount = Increments.isLate(entry.getIncrement()) ? 1 : Increments.getOnTimeCount(entry.getIncrement());
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            if (eventTime >= windowEnd - sizesMs[sizeIndex]) {
                addToWindow(entry, sizeIndex, eventCount, sign);
            }
        }
    }

    /** {@code sign} is 1 to add the entry, and -1 to remove it. */
    private void addToWindow(WindowLog.Cursor entry, int sizeIndex, long eventCount, int sign) {
        records.addCount(entry.getAddress(), sizeIndex, sign * eventCount);
        if (aggregates != null && aggregates.addsValues()) {
            aggregates.addValues(entry.getAddress(), sizeIndex, entry.readValues(), 0, sign);
        }
    }
}
