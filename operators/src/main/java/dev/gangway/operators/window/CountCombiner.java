package dev.gangway.operators.window;

import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.Key;
import java.util.Arrays;

/**
 * Sums the on-time increments of each key and time interval, in a table that fits the CPU cache. A sum has the time of
 * its first increment, and sums are drained in that order. Late increments keep their order but are not summed.
 */
final class CountCombiner {
    /** Receives the sums. */
    interface Sink {
        void acceptIncrement(long time, long increment, long keyHash, byte[] key, int keyOffset, int keyLength);
    }

    private static final int MAX_ENTRY_COUNT = 8192;
    private static final int SLOT_COUNT = 4 * MAX_ENTRY_COUNT;
    private static final long INTERVAL_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final int HASH_OFFSET = 0;
    private static final int INTERVAL_OFFSET = 8;
    private static final int TIME_OFFSET = 16;
    private static final int INCREMENT_OFFSET = 24;
    private static final int SLOT_OFFSET = 32;
    private static final int KEY_OFFSET = 36;

    private final Sink sink;
    private final ByteWriter entries = new ByteWriter(1024);

    /** The offset of an entry plus 1, or 0. Linear probing. */
    private final int[] slots = new int[SLOT_COUNT];

    private int entryCount;

    CountCombiner(Sink sink) {
        this.sink = sink;
    }

    /** Drains the table if it becomes full. {@code intervalStart} identifies the interval that contains the time. */
    void addIncrement(long intervalStart, long time, long increment, byte[] key, int keyOffset, int keyLength) {
        long hash = Key.computeHash(key, keyOffset, keyLength);
        int slot = SLOT_COUNT;
        if (!Increments.isLate(increment)) {
            byte[] array = entries.getArray();
            slot = (int) (hash + ((intervalStart * INTERVAL_MULTIPLIER) >>> Integer.SIZE)) & (SLOT_COUNT - 1);
            for (; slots[slot] != 0; slot = (slot + 1) & (SLOT_COUNT - 1)) {
                int entry = slots[slot] - 1;
                if (Bytes.getLong(array, entry + HASH_OFFSET) == hash
                        && Bytes.getLong(array, entry + INTERVAL_OFFSET) == intervalStart
                        && hasKey(array, entry + KEY_OFFSET, key, keyOffset, keyLength)) {
                    long sum = Increments.addOnTime(Bytes.getLong(array, entry + INCREMENT_OFFSET), increment);
                    Bytes.putLong(array, entry + INCREMENT_OFFSET, sum);
                    return;
                }
            }
            slots[slot] = entries.getLength() + 1;
        }
        int entry = entries.reserveBytes(KEY_OFFSET + keyLength);
        byte[] array = entries.getArray();
        Bytes.putLong(array, entry + HASH_OFFSET, hash);
        Bytes.putLong(array, entry + INTERVAL_OFFSET, intervalStart);
        Bytes.putLong(array, entry + TIME_OFFSET, time);
        Bytes.putLong(array, entry + INCREMENT_OFFSET, increment);
        Bytes.putInt(array, entry + SLOT_OFFSET, slot);
        System.arraycopy(key, keyOffset, array, entry + KEY_OFFSET, keyLength);
        if (++entryCount == MAX_ENTRY_COUNT) {
            drainIncrements();
        }
    }

    /** Passes all sums to the sink and empties the table. */
    void drainIncrements() {
        byte[] array = entries.getArray();
        int length = entries.getLength();
        for (int entry = 0; entry < length; ) {
            int keyLength = Key.getEncodedLength(array, entry + KEY_OFFSET);
            // A late entry has no slot; clearing slot 0 for it is harmless.
            slots[Bytes.getInt(array, entry + SLOT_OFFSET) & (SLOT_COUNT - 1)] = 0;
            sink.acceptIncrement(
                    Bytes.getLong(array, entry + TIME_OFFSET),
                    Bytes.getLong(array, entry + INCREMENT_OFFSET),
                    Bytes.getLong(array, entry + HASH_OFFSET),
                    array,
                    entry + KEY_OFFSET,
                    keyLength);
            entry += KEY_OFFSET + keyLength;
        }
        entries.clear();
        entryCount = 0;
    }

    /** Empties the table if a failing sink interrupted its last use. */
    void discardIncrements() {
        if (entryCount > 0) {
            Arrays.fill(slots, 0);
            entries.clear();
            entryCount = 0;
        }
    }

    private static boolean hasKey(byte[] array, int offset, byte[] key, int keyOffset, int keyLength) {
        int end = offset + Key.getEncodedLength(array, offset);
        return Arrays.equals(array, offset, end, key, keyOffset, keyOffset + keyLength);
    }
}
