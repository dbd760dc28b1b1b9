package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.EntryLog;
import dev.gangway.operators.state.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * The on-time or the late entries of a window key group, in time order. An on-time entry is read once for each window size and twice more, so entries have a
 * fixed width, and hold a reference to their key's record in {@link CountRecords}.
 *
 * <p>Layout: one long with the time since the page's base time (20 bits), the {@link Increments} value (12) and the
 * address (32). If the time or the value does not fit, the upper 32 bits are all set, and both follow as longs. The values of the
 * {@link AggregateTable}, if there is one, come last.
 */
final class WindowLog extends EntryLog {
    private static final int TIME_SHIFT = 44;
    private static final int INCREMENT_MASK = (1 << (TIME_SHIFT - Integer.SIZE)) - 1;
    private static final long WIDE_ENTRY_FLAGS = -1L << Integer.SIZE;
    private static final int WIDE_ENTRY_BYTES = 3 * Long.BYTES;

    static final class Cursor extends EntryCursor {
        private final int valueBytes;
        private final long[] values;
        private long increment;
        private int address;
        private int peekedEndOffset;

        private Cursor(WindowLog log) {
            super(log);
            valueBytes = log.valueBytes;
            values = new long[valueBytes / Long.BYTES];
        }

        @Override
        protected void decodeEntry(int offset) {
            long word = Bytes.getLong(array, offset);
            address = (int) word;
            if (isWide(word)) {
                time = Bytes.getLong(array, offset + Long.BYTES);
                increment = Bytes.getLong(array, offset + 2 * Long.BYTES);
                endOffset = offset + WIDE_ENTRY_BYTES + valueBytes;
            } else {
                time = baseTime + (word >>> TIME_SHIFT);
                increment = (word >>> Integer.SIZE) & INCREMENT_MASK;
                endOffset = offset + Long.BYTES + valueBytes;
            }
        }

        long getIncrement() {
            return increment;
        }

        /** Returns the entry's values in an array that the next call overwrites. */
        long[] readValues() {
            for (int index = 0; index < values.length; index++) {
                values[index] = Bytes.getLong(array, endOffset - valueBytes + index * Long.BYTES);
            }
            return values;
        }

        int getAddress() {
            return address;
        }

        /**
         * Copies the addresses of the current entry and of following ones, without moving, and returns their number. It
         * stops at {@code toTime}, at the end of the page, or when {@code addresses} is full. Requires an entry.
         */
        int peekAddresses(long toTime, int[] addresses) {
            addresses[0] = address;
            int count = 1;
            int offset = endOffset;
            while (offset < pageLength && count < addresses.length) {
                long word = Bytes.getLong(array, offset);
                boolean wide = isWide(word);
                if ((wide ? Bytes.getLong(array, offset + Long.BYTES) : baseTime + (word >>> TIME_SHIFT)) >= toTime) {
                    break;
                }
                addresses[count++] = (int) word;
                offset += (wide ? WIDE_ENTRY_BYTES : Long.BYTES) + valueBytes;
            }
            peekedEndOffset = offset;
            return count;
        }

        /**
         * Copies the value {@code valueIndex} of the {@code count} entries that {@link #peekAddresses} returned, where it is
         * the position of an occurrence. Returns the number of positions.
         */
        int peekOccurrences(int valueIndex, int count, long[] positions) {
            int positionCount = 0;
            for (int index = 0, end = endOffset; index < count; index++) {
                if (index > 0) {
                    end += (isWide(Bytes.getLong(array, end)) ? WIDE_ENTRY_BYTES : Long.BYTES) + valueBytes;
                }
                positions[positionCount] = Bytes.getLong(array, end - valueBytes + valueIndex * Long.BYTES);
                positionCount += positions[positionCount] == OccurrenceIndex.NO_OCCURRENCE ? 0 : 1;
            }
            return positionCount;
        }

        /** Moves past the entries that {@link #peekAddresses} has just returned. */
        void skipPeekedEntries() {
            endOffset = peekedEndOffset;
            moveToNext();
        }
    }

    private final EntryBatch batch = WindowScratch.getCurrent().batch;
    private final KeyIndex keys;
    private final int valueBytes;
    private final Cursor addCursor;
    private final Cursor releaseCursor;

    /** The entries below this position cause no work until their slide ends. */
    private long settledPosition;

    WindowLog(KeyIndex keys, @Nullable AggregateTable aggregates, MemoryAccount memory) {
        super(memory);
        this.keys = keys;
        valueBytes = aggregates == null ? 0 : aggregates.getValueCount() * Long.BYTES;
        addCursor = new Cursor(this);
        releaseCursor = new Cursor(this);
    }

    /** The cursor that {@link SlidingWindow} keeps at the first entry that it has not counted. */
    Cursor getAddCursor() {
        return addCursor;
    }

    /** The size of the entries that are neither counted nor settled. */
    long countPendingBytes() {
        return countBytesFrom(Math.max(settledPosition, addCursor.getPosition()));
    }

    /** Declares that all work up to {@code watermark} is done. */
    void markSettled(long watermark) {
        if (getLastTime() < watermark) {
            settledPosition = getTailPosition();
        }
    }

    void clearSettled() {
        settledPosition = 0;
    }

    @Override
    public void truncateFrom(long time) {
        releaseCursor.seekTime(time);
        releaseRecords(getTailPosition());
        super.truncateFrom(time);
    }

    @Override
    public void releaseBefore(long time) {
        if (canReleaseBefore(time)) {
            releaseCursor.seekPosition(getHeadPosition());
            releaseRecords(findPagePosition(time));
            super.releaseBefore(time);
        }
    }

    @Override
    public Cursor createCursor() {
        return new Cursor(this);
    }

    /** Appends the entry with the index {@code index} of {@code entries}. */
    void appendEntry(EntryBatch entries, int index) {
        long time = entries.times[index];
        long increment = entries.increments[index];
        int address = entries.addresses[index];
        Page page = reserveEntry(time, WIDE_ENTRY_BYTES + valueBytes);
        int offset = page.getLength();
        long timeDelta = time - page.baseTime;
        if (increment < INCREMENT_MASK && timeDelta >>> (Long.SIZE - TIME_SHIFT) == 0) {
            Bytes.putLong(page.array, offset, timeDelta << TIME_SHIFT | increment << Integer.SIZE | address);
            offset += Long.BYTES;
        } else {
            Bytes.putLong(page.array, offset, WIDE_ENTRY_FLAGS | address);
            Bytes.putLong(page.array, offset + Long.BYTES, time);
            Bytes.putLong(page.array, offset + 2 * Long.BYTES, increment);
            offset += WIDE_ENTRY_BYTES;
        }
        for (int valueOffset = 0; valueOffset < valueBytes; valueOffset += Long.BYTES) {
            Bytes.putLong(
                    page.array, offset + valueOffset, entries.values[(index * valueBytes + valueOffset) / Long.BYTES]);
        }
        commitEntry(time, offset + valueBytes);
    }

    /**
     * Removes the references of the entries from {@link #releaseCursor} up to {@code endPosition}, which ends a page.
     */
    private void releaseRecords(long endPosition) {
        while (releaseCursor.getPosition() < endPosition) {
            int addressCount = releaseCursor.peekAddresses(EntryCursor.END_TIME, batch.addresses);
            releaseCursor.skipPeekedEntries();
            keys.releaseRecords(batch, addressCount);
        }
    }

    private static boolean isWide(long word) {
        return word >> Integer.SIZE == -1;
    }
}
