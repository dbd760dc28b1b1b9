package dev.gangway.operators.format;

import java.util.Arrays;

/** A reusable, growing byte array. {@link #getArray()} is valid until the next write. */
public final class ByteWriter {
    private static final long DIGIT_GROUP = 100_000_000;
    private static final long ZERO_DIGITS = 0x3030303030303030L;

    private byte[] array;
    private int length;

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    /** Drops the bytes from {@code newLength} on. */
    public void truncate(int newLength) {
        length = newLength;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    /** Appends {@code byteCount} bytes of undefined content and returns the offset of the first. */
    public int reserveBytes(int byteCount) {
        ensureRemaining(byteCount);
        int start = length;
        length = start + byteCount;
        return start;
    }

    public void writeByte(int value) {
        ensureRemaining(1);
        array[length++] = (byte) value;
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeBytes(byte[] source, int offset, int byteCount) {
        int start = reserveBytes(byteCount);
        Bytes.copyPadded(source, offset, array, start, byteCount);
    }

    /** Little-endian. */
    public void writeLong(long value) {
        int start = reserveBytes(Long.BYTES);
        Bytes.putLong(array, start, value);
    }

    public void writeVarint(long value) {
        ensureRemaining(Bytes.MAX_VARINT_BYTES);
        if (value >>> 7 == 0) {
            array[length++] = (byte) value;
        } else if (value >>> 56 == 0) {
            // Encodes up to 8 bytes without a branch on the length, which is unpredictable for keys.
            long word = (value & 0x000000000FFFFFFFL) | ((value & 0x00FFFFFFF0000000L) << 4);
            word = (word & 0x00003FFF00003FFFL) | ((word & 0x0FFFC0000FFFC000L) << 2);
            word = (word & 0x007F007F007F007FL) | ((word & 0x3F803F803F803F80L) << 1);
            int unusedBits = Long.numberOfLeadingZeros(word) & -Byte.SIZE;
            Bytes.putLong(array, length, word | (0x0080808080808080L >>> unusedBits));
            length += Long.BYTES - (unusedBits >>> 3);
        } else {
            length = Bytes.putVarint(array, length, value);
        }
    }

    public void writeZigzag(long value) {
        writeVarint(Bytes.encodeZigzag(value));
    }

    /** Writes the ASCII text of {@link Long#toString(long)}. */
    public void writeDecimal(long value) {
        if (value < 0 || value >= DIGIT_GROUP * DIGIT_GROUP) {
            writeLargeDecimal(value);
            return;
        }
        ensureRemaining(2 * Long.BYTES);
        long upper = value / DIGIT_GROUP;
        long digits = splitDigits(upper == 0 ? value : upper);
        int leadingZeroBits = Long.numberOfTrailingZeros(digits | 1L << 56) & -Byte.SIZE;
        Bytes.putLong(array, length, (digits | ZERO_DIGITS) >>> leadingZeroBits);
        length += Long.BYTES - (leadingZeroBits >>> 3);
        if (upper != 0) {
            Bytes.putLong(array, length, splitDigits(value - upper * DIGIT_GROUP) | ZERO_DIGITS);
            length += Long.BYTES;
        }
    }

    private void writeLargeDecimal(long value) {
        if (value < 0) {
            writeByte('-');
        }
        // Dividing first covers Long.MIN_VALUE, whose magnitude is not a long.
        long upper = Math.abs(value / DIGIT_GROUP);
        long lower = Math.abs(value % DIGIT_GROUP);
        writeDecimal(upper == 0 ? lower : upper);
        if (upper != 0) {
            writeLong(splitDigits(lower) | ZERO_DIGITS);
        }
    }

    /** The 8 decimal digits of {@code value}, one in each byte, starting in the lowest. Each step halves all lanes. */
    private static long splitDigits(long value) {
        long quotients = value / 10_000;
        long lanes = quotients | (value - 10_000 * quotients) << 32;
        quotients = ((lanes * 10_486) >>> 20) & 0x0000007F0000007FL;
        lanes = quotients | (lanes - 100 * quotients) << 16;
        quotients = ((lanes * 103) >>> 10) & 0x000F000F000F000FL;
        return quotients | (lanes - 10 * quotients) << 8;
    }

    private void ensureRemaining(int byteCount) {
        if (byteCount > array.length - length) {
            growArray(byteCount);
        }
    }

    private void growArray(int byteCount) {
        array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), array.length * 2));
    }
}
