package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.EntryLog;
import dev.gangway.operators.state.MemoryAccount;
import java.util.Arrays;

/**
 * The occurrences of one distinct count's pairs of a key and a value, in the order of their effective times. Each refers
 * to the previous occurrence of its pair, which has a lower event time.
 *
 * <p>Layout: the effective time (long); the previous position or 0, with {@link #SUPERSEDED_FLAG} (long); the {@link
 * #addMembership memberships} (int); the address of the key's record (int); the value as a {@link Key}; the effective time
 * minus the event time (varint).
 */
final class OccurrenceLog extends EntryLog {
    private static final int PREVIOUS_OFFSET = Long.BYTES;
    private static final int MEMBERSHIPS_OFFSET = 2 * Long.BYTES;
    private static final int ADDRESS_OFFSET = MEMBERSHIPS_OFFSET + Integer.BYTES;
    private static final int VALUE_OFFSET = ADDRESS_OFFSET + Integer.BYTES;
    private static final long SUPERSEDED_FLAG = Long.MIN_VALUE;

    /** Two bits for each of up to 16 sizes hold its membership plus 1. */
    private static final int NO_MEMBERSHIPS = 0x55555555;

    final class Cursor extends EntryCursor {
        private int entryOffset;

        private Cursor() {
            super(OccurrenceLog.this);
        }

        @Override
        protected void decodeEntry(int offset) {
            entryOffset = offset;
            time = Bytes.getLong(array, offset);
            int valueEnd = findValueEnd(array, offset);
            endOffset = valueEnd + Bytes.getVarintSize(Bytes.getVarint(array, valueEnd));
        }

        int getKeyAddress() {
            return Bytes.getInt(array, entryOffset + ADDRESS_OFFSET);
        }

        byte[] getArray() {
            return array;
        }

        int getValueOffset() {
            return entryOffset + VALUE_OFFSET;
        }
    }

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    OccurrenceLog(MemoryAccount memory) {
        super(memory);
    }

    @Override
    public Cursor createCursor() {
        return new Cursor();
    }

    /** Returns the position. */
    long appendOccurrence(
            long time, long latenessMs, long previousPosition, int keyAddress, byte[] value, int valueOffset) {
        int valueLength = Key.getEncodedLength(value, valueOffset);
        Page page = reserveEntry(time, VALUE_OFFSET + valueLength + Bytes.MAX_VARINT_BYTES);
        int offset = page.getLength();
        Bytes.putLong(page.array, offset, time);
        Bytes.putLong(page.array, offset + PREVIOUS_OFFSET, previousPosition);
        Bytes.putInt(page.array, offset + MEMBERSHIPS_OFFSET, NO_MEMBERSHIPS);
        Bytes.putInt(page.array, offset + ADDRESS_OFFSET, keyAddress);
        Bytes.copyPadded(value, valueOffset, page.array, offset + VALUE_OFFSET, valueLength);
        return commitEntry(time, Bytes.putVarint(page.array, offset + VALUE_OFFSET + valueLength, latenessMs));
    }

    boolean hasPair(long position, int keyAddress, byte[] value, int valueOffset) {
        byte[] array = getPageArray(position);
        int offset = getPageOffset(position);
        int valueEnd = valueOffset + Key.getEncodedLength(value, valueOffset);
        return Bytes.getInt(array, offset + ADDRESS_OFFSET) == keyAddress
                && Arrays.equals(
                        array, offset + VALUE_OFFSET, findValueEnd(array, offset), value, valueOffset, valueEnd);
    }

    long getEventTime(long position) {
        byte[] array = getPageArray(position);
        int offset = getPageOffset(position);
        return Bytes.getLong(array, offset) - Bytes.getVarint(array, findValueEnd(array, offset));
    }

    /** Below the head position if there is no previous occurrence, or if it was released. */
    long getPreviousPosition(long position) {
        return Bytes.getLong(getPageArray(position), getPageOffset(position) + PREVIOUS_OFFSET) & ~SUPERSEDED_FLAG;
    }

    /**
     * Adds {@code delta} to the number of times that the window of one size contains the occurrence. That is 0 or 1, or -1
     * for a moment if an entry expires in the same step that adds it. Returns 0 if it is superseded, and otherwise 1.
     */
    int addMembership(long position, int sizeIndex, int delta) {
        byte[] array = getPageArray(position);
        int offset = getPageOffset(position);
        Bytes.putInt(
                array,
                offset + MEMBERSHIPS_OFFSET,
                Bytes.getInt(array, offset + MEMBERSHIPS_OFFSET) + (delta << (2 * sizeIndex)));
        return (int) (~Bytes.getLong(array, offset + PREVIOUS_OFFSET) >>> (Long.SIZE - 1));
    }

    /** Sets or clears the flag, whichever changes it. Returns the argument of {@link #decodeMembership}. */
    int toggleSuperseded(long position) {
        byte[] array = getPageArray(position);
        int offset = getPageOffset(position);
        Bytes.putLong(
                array, offset + PREVIOUS_OFFSET, Bytes.getLong(array, offset + PREVIOUS_OFFSET) ^ SUPERSEDED_FLAG);
        return Bytes.getInt(array, offset + MEMBERSHIPS_OFFSET);
    }

    static int decodeMembership(int memberships, int sizeIndex) {
        return ((memberships >>> (2 * sizeIndex)) & 3) - 1;
    }

    /** The short loop overlaps the cache misses. */
    void prefetchOccurrences(long[] positions, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            byte[] array = getPageArray(positions[index]);
            int offset = getPageOffset(positions[index]);
            sum += array[offset] + (long) array[offset + VALUE_OFFSET];
        }
        prefetchSum = sum;
    }

    private static int findValueEnd(byte[] array, int offset) {
        return offset + VALUE_OFFSET + Key.getEncodedLength(array, offset + VALUE_OFFSET);
    }
}
