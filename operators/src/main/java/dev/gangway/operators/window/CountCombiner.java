package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import java.util.Arrays;

/**
 * Sums the on-time increments of each key and time interval. A sum has the time of its first increment, and sums are
 * drained in that order. Late increments keep their order but are not summed. A key may be a {@link TupleLayout tuple}.
 *
 * <p>The state tables evict this one from the CPU cache between barriers. So the index is only as large as the previous
 * round needed, and is cleared when a round starts, which loads it sequentially.
 */
public final class CountCombiner {
    /** Receives the sums. */
    public interface Sink {
        void acceptIncrement(long time, long increment, long keyHash, byte[] key, int keyOffset, int keyLength);
    }

    private static final int HASH_OFFSET = 0;
    private static final int INTERVAL_OFFSET = 8;
    private static final int TIME_OFFSET = 16;
    private static final int INCREMENT_OFFSET = 24;
    private static final int KEY_OFFSET = 32;

    /** Entries are aligned to this size, so that a slot addresses {@link #MAX_ENTRIES_BYTES} with 16 bits. */
    private static final int ENTRY_ALIGNMENT = 8;

    private static final int MAX_ENTRIES_BYTES = 1 << 18;
    private static final int MIN_SLOT_COUNT = 256;
    private static final int SLOTS_PER_ENTRY = 4;
    private static final long INTERVAL_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Sink sink;
    private final TupleLayout tuples;

    /** The size of the end of a key that is merged, and neither hashed nor compared. */
    private final int numberBytes;

    private final ByteWriter entries = new ByteWriter(1024);

    /** Linear probing. A slot is 0, or 1 plus an entry's offset in units of {@link #ENTRY_ALIGNMENT}. */
    private char[] slots = new char[MIN_SLOT_COUNT];

    private int slotCount = MIN_SLOT_COUNT;
    private int entryCount;

    public CountCombiner(TupleLayout tuples, Sink sink) {
        this.tuples = tuples;
        numberBytes = tuples.getNumberBytes();
        this.sink = sink;
    }

    /**
     * Drains the table if it becomes full. {@code intervalStart} identifies the interval that contains the time.
     *
     * @return whether the increment was added to an earlier one
     */
    public boolean addIncrement(
            long intervalStart, long time, long increment, byte[] key, int keyOffset, int keyLength) {
        if (entryCount == 0 || entryCount * SLOTS_PER_ENTRY > slotCount) {
            rebuildIndex();
        }
        int comparedLength = keyLength - numberBytes;
        long hash = Key.computeHash(key, keyOffset, comparedLength);
        if (!Increments.isLate(increment)) {
            int index = findSlot(hash, intervalStart, key, keyOffset, comparedLength);
            int found = (slots[index] - 1) * ENTRY_ALIGNMENT;
            if (slots[index] != 0
                    && (numberBytes == 0
                            || tuples.mergeNumbers(
                                    entries.getArray(),
                                    found + KEY_OFFSET + comparedLength,
                                    key,
                                    keyOffset + comparedLength))) {
                int offset = found + INCREMENT_OFFSET;
                long sum = Increments.addOnTime(Bytes.getLong(entries.getArray(), offset), increment);
                Bytes.putLong(entries.getArray(), offset, sum);
                return true;
            }
            slots[index] = encodeSlot(entries.getLength());
        }
        int entry = entries.reserveBytes(getEntryBytes(keyLength));
        byte[] array = entries.getArray();
        Bytes.putLong(array, entry + HASH_OFFSET, hash);
        Bytes.putLong(array, entry + INTERVAL_OFFSET, intervalStart);
        Bytes.putLong(array, entry + TIME_OFFSET, time);
        Bytes.putLong(array, entry + INCREMENT_OFFSET, increment);
        Bytes.copyPadded(key, keyOffset, array, entry + KEY_OFFSET, keyLength);
        entryCount++;
        if (entries.getLength() >= MAX_ENTRIES_BYTES) {
            drainIncrements();
        }
        return false;
    }

    /** Passes all sums to the sink and empties the table. */
    public void drainIncrements() {
        if (entryCount == 0) {
            return;
        }
        byte[] array = entries.getArray();
        int length = entries.getLength();
        for (int entry = 0; entry < length; ) {
            int keyLength = Key.getEncodedLength(array, entry + KEY_OFFSET);
            sink.acceptIncrement(
                    Bytes.getLong(array, entry + TIME_OFFSET),
                    Bytes.getLong(array, entry + INCREMENT_OFFSET),
                    Bytes.getLong(array, entry + HASH_OFFSET),
                    array,
                    entry + KEY_OFFSET,
                    keyLength);
            entry += getEntryBytes(keyLength);
        }
        if (slotCount > MIN_SLOT_COUNT && 4 * SLOTS_PER_ENTRY * entryCount < slotCount) {
            slotCount /= 2;
        }
        discardIncrements();
    }

    private void discardIncrements() {
        entries.clear();
        entryCount = 0;
    }

    /** Returns the index of the slot of the key and interval, or else that of an empty slot. */
    private int findSlot(long hash, long intervalStart, byte[] key, int keyOffset, int keyLength) {
        byte[] array = entries.getArray();
        int index = (int) (hash + ((intervalStart * INTERVAL_MULTIPLIER) >>> Integer.SIZE)) & (slotCount - 1);
        for (; slots[index] != 0; index = (index + 1) & (slotCount - 1)) {
            int entry = (slots[index] - 1) * ENTRY_ALIGNMENT;
            if (Bytes.getLong(array, entry + HASH_OFFSET) == hash
                    && Bytes.getLong(array, entry + INTERVAL_OFFSET) == intervalStart
                    && hasKey(array, entry + KEY_OFFSET, key, keyOffset, keyLength)) {
                break;
            }
        }
        return index;
    }

    private void rebuildIndex() {
        if (entryCount > 0) {
            slotCount *= 2;
        }
        if (slots.length < slotCount) {
            slots = new char[slotCount];
        }
        Arrays.fill(slots, 0, slotCount, (char) 0);
        byte[] array = entries.getArray();
        for (int entry = 0; entry < entries.getLength(); ) {
            int keyLength = Key.getEncodedLength(array, entry + KEY_OFFSET);
            if (!Increments.isLate(Bytes.getLong(array, entry + INCREMENT_OFFSET))) {
                long hash = Bytes.getLong(array, entry + HASH_OFFSET);
                long intervalStart = Bytes.getLong(array, entry + INTERVAL_OFFSET);
                slots[findSlot(hash, intervalStart, array, entry + KEY_OFFSET, keyLength - numberBytes)] =
                        encodeSlot(entry);
            }
            entry += getEntryBytes(keyLength);
        }
    }

    private static char encodeSlot(int entryOffset) {
        return (char) (entryOffset / ENTRY_ALIGNMENT + 1);
    }

    private static int getEntryBytes(int keyLength) {
        return (KEY_OFFSET + keyLength + ENTRY_ALIGNMENT - 1) & -ENTRY_ALIGNMENT;
    }

    /** An encoding starts with its length, so equal prefixes of {@code keyLength} bytes are equal keys. */
    private boolean hasKey(byte[] array, int offset, byte[] key, int keyOffset, int keyLength) {
        if (keyLength <= Long.BYTES) {
            return Bytes.getPartialWord(array, offset, keyLength) == Bytes.getPartialWord(key, keyOffset, keyLength);
        }
        int end = offset + Key.getEncodedLength(array, offset) - numberBytes;
        return Arrays.equals(array, offset, end, key, keyOffset, keyOffset + keyLength);
    }
}
