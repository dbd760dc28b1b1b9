package dev.gangway.operators.format.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Integers in byte arrays. Fixed-width values are little-endian unless the name says otherwise. Varints are unsigned
 * LEB128; Avro and Kafka apply the zigzag mapping first. These methods trust their input: {@link ByteReader} validates.
 */
public final class Bytes {
    public static final int MAX_VARINT_BYTES = 10;
    public static final int COPY_PADDING_BYTES = 3 * Long.BYTES;

    private static final VarHandle LONG = createView(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = createView(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    private static VarHandle createView(Class<?> arrayType, ByteOrder order) {
        return MethodHandles.byteArrayViewVarHandle(arrayType, order);
    }

    public static long getLong(byte[] array, int offset) {
        return (long) LONG.get(array, offset);
    }

    public static void putLong(byte[] array, int offset, long value) {
        LONG.set(array, offset, value);
    }

    /** Reads 1 to 8 bytes as the low bytes of a long. */
    public static long getPartialWord(byte[] array, int offset, int byteCount) {
        if (offset <= array.length - Long.BYTES) {
            return getLong(array, offset) & (-1L >>> (Long.SIZE - Byte.SIZE * byteCount));
        }
        long word = 0;
        for (int index = 0; index < byteCount; index++) {
            word |= (array[offset + index] & 0xFFL) << (Byte.SIZE * index);
        }
        return word;
    }

    /**
     * Copies between two different arrays, and may overwrite up to 23 bytes after the target range. For a key, whole words are faster than {@link System#arraycopy}; journal/decisions/operator-cpu.md has the measurements.
     */
    public static void copyPadded(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        int availableBytes = Math.min(source.length - sourceOffset, target.length - targetOffset);
        if (length <= Long.BYTES && availableBytes >= Long.BYTES) {
            putLong(target, targetOffset, getLong(source, sourceOffset));
        } else if (length <= 3 * Long.BYTES && availableBytes >= 3 * Long.BYTES) {
            putLong(target, targetOffset, getLong(source, sourceOffset));
            putLong(target, targetOffset + Long.BYTES, getLong(source, sourceOffset + Long.BYTES));
            putLong(target, targetOffset + 2 * Long.BYTES, getLong(source, sourceOffset + 2 * Long.BYTES));
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    /** Appends {@link #COPY_PADDING_BYTES}, so that {@link #copyPadded} can read a short constant in whole words. */
    public static byte[] addCopyPadding(byte[] constant) {
        return Arrays.copyOf(constant, constant.length + COPY_PADDING_BYTES);
    }

    public static int getInt(byte[] array, int offset) {
        return (int) INT.get(array, offset);
    }

    public static void putInt(byte[] array, int offset, int value) {
        INT.set(array, offset, value);
    }

    public static long getLongBigEndian(byte[] array, int offset) {
        return Long.reverseBytes(getLong(array, offset));
    }

    public static int getIntBigEndian(byte[] array, int offset) {
        return Integer.reverseBytes(getInt(array, offset));
    }

    public static void putLongBigEndian(byte[] array, int offset, long value) {
        putLong(array, offset, Long.reverseBytes(value));
    }

    public static void putIntBigEndian(byte[] array, int offset, int value) {
        putInt(array, offset, Integer.reverseBytes(value));
    }

    public static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    public static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }

    /** The number of bytes that {@link #putVarint} writes for {@code value}. */
    public static int getVarintSize(long value) {
        return value >>> 7 == 0 ? 1 : getLongVarintSize(value);
    }

    private static int getLongVarintSize(long value) {
        return value >>> 14 == 0 ? 2 : (70 - Long.numberOfLeadingZeros(value)) / 7;
    }

    /** Returns the offset after the varint. */
    public static int putVarint(byte[] array, int offset, long value) {
        while ((value & ~0x7FL) != 0) {
            array[offset++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        array[offset] = (byte) value;
        return offset + 1;
    }

    /**
     * Like {@link #putVarint}, but may overwrite {@link #MAX_VARINT_BYTES}. From 2 to 8 bytes it has no branch on the
     * size, which is unpredictable for keys.
     */
    public static int putPaddedVarint(byte[] array, int offset, long value) {
        if (value >>> 7 == 0) {
            array[offset] = (byte) value;
            return offset + 1;
        }
        if (value >>> 56 != 0) {
            return putVarint(array, offset, value);
        }
        long word = (value & 0x000000000FFFFFFFL) | ((value & 0x00FFFFFFF0000000L) << 4);
        word = (word & 0x00003FFF00003FFFL) | ((word & 0x0FFFC0000FFFC000L) << 2);
        word = (word & 0x007F007F007F007FL) | ((word & 0x3F803F803F803F80L) << 1);
        long marks = Bits.markSignificantBytes(word) & AsciiWords.HIGH_BITS;
        putLong(array, offset, word | marks >>> Byte.SIZE);
        return offset + Bits.countHighBits(marks);
    }

    /** Decodes the varint at the start of {@code word}, which ends in the byte of the lowest bit of {@code terminators}. */
    public static long decodeVarint(long word, long terminators) {
        long value = word & (terminators ^ (terminators - 1));
        value = (value & 0x007F007F007F007FL) | ((value & 0x7F007F007F007F00L) >>> 1);
        value = (value & 0x00003FFF00003FFFL) | ((value & 0x3FFF00003FFF0000L) >>> 2);
        return (value & 0x000000000FFFFFFFL) | ((value & 0x0FFFFFFF00000000L) >>> 4);
    }

    /** Reads a varint that {@link #putVarint} wrote; its size is {@link #getVarintSize} of the result. */
    public static long getVarint(byte[] array, int offset) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = array[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
