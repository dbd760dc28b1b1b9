package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;

/**
 * A flyweight over the unit of a changelog: an effective time, a non-negative value whose meaning the stage defines,
 * and a key.
 *
 * <p>Layout: the varint {@code (time - baseTime) << 1 | hasValue}; the value as a varint, unless it is 0; the key's
 * encoding. The page or batch that contains the entry stores {@code baseTime}.
 */
public class StateEntry {
    public static final int MAX_HEADER_BYTES = 2 * Bytes.MAX_VARINT_BYTES;

    static final byte[] NO_BYTES = new byte[0];

    private long time;
    private long value;
    private int keyOffset;
    private int keyLength;

    /** Appends an entry to {@code target}. */
    public static void writeEntry(
            ByteWriter target, long timeDelta, long value, byte[] key, int keyOffset, int keyLength) {
        int offset = target.reserveBytes(MAX_HEADER_BYTES + keyLength);
        target.truncate(encodeEntry(target.getArray(), offset, timeDelta, value, key, keyOffset, keyLength));
    }

    /** Returns the offset after the entry. The bytes after it may be overwritten. */
    public static int encodeEntry(
            byte[] target, int offset, long timeDelta, long value, byte[] key, int keyOffset, int keyLength) {
        int position = Bytes.putVarint(target, offset, timeDelta << 1 | (value == 0 ? 0 : 1));
        if (value != 0) {
            position = Bytes.putVarint(target, position, value);
        }
        Bytes.copyPadded(key, keyOffset, target, position, keyLength);
        return position + keyLength;
    }

    /** Returns the offset after the entry. */
    public final int decodeEntry(byte[] array, int offset, long baseTime) {
        long header = array[offset];
        int position = offset + 1;
        if (header < 0) {
            header = Bytes.getVarint(array, offset);
            position = offset + Bytes.getVarintSize(header);
        }
        time = baseTime + (header >>> 1);
        value = 0;
        if ((header & 1) != 0) {
            value = Bytes.getVarint(array, position);
            position += Bytes.getVarintSize(value);
        }
        keyOffset = position;
        keyLength = Key.getEncodedLength(array, position);
        return position + keyLength;
    }

    public final long getTime() {
        return time;
    }

    public final long getValue() {
        return value;
    }

    public final int getKeyOffset() {
        return keyOffset;
    }

    public final int getKeyLength() {
        return keyLength;
    }
}
