package dev.gangway.operators.format.bytes;

import java.util.Arrays;

/** A reusable, growing byte array. {@link #getArray()} is valid until the next write. */
public final class ByteWriter {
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

    /**
     * Drops the bytes from {@code newLength} on, or keeps those up to it that were written into {@link #getArray()}.
     */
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
        length = Bytes.putPaddedVarint(array, length, value);
    }

    public void writeZigzag(long value) {
        writeVarint(Bytes.encodeZigzag(value));
    }

    /** Writes the ASCII text of {@link Long#toString(long)}. */
    public void writeDecimal(long value) {
        ensureRemaining(Decimals.MAX_BYTES);
        length = Decimals.putDecimal(array, length, value);
    }

    /** Writes the plain text of {@code unscaled / 10^scale}, with {@code scale} decimal places. */
    public void writeDecimal(long unscaled, int scale) {
        ensureRemaining(Decimals.MAX_BYTES + scale + 2);
        length = Decimals.putScaledDecimal(array, length, unscaled, scale);
    }

    /** Writes the length and the shortest big-endian two's complement form of {@code unscaled}, as an Avro decimal has. */
    public void writeAvroDecimal(long unscaled) {
        ensureRemaining(1 + Long.BYTES);
        length = Decimals.putAvroDecimal(array, length, unscaled);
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
