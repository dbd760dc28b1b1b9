package dev.gangway.operators.format.bytes;

/** A reusable cursor over part of a byte array. A read past the limit throws {@link MalformedDataException}. */
public final class ByteReader {
    private static final long CONTINUATION_BITS = 0x8080808080808080L;

    private byte[] array = new byte[0];
    private int position;
    private int limit;

    public ByteReader wrapArray(byte[] array, int offset, int length) {
        // The G1 write barrier of a reference store has a memory fence, which waits for all pending cache misses.
        if (this.array != array) {
            this.array = array;
        }
        position = offset;
        limit = offset + length;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    /** Advances by {@code length} bytes and returns the offset of the first. */
    public int skipBytes(long length) {
        if (length < 0 || length > limit - position) {
            throw new MalformedDataException(length < 0 ? "negative length" : "truncated data");
        }
        int start = position;
        position = start + (int) length;
        return start;
    }

    public byte readByte() {
        return array[skipBytes(1)];
    }

    /** Little-endian. */
    public long readZigzag() {
        return Bytes.decodeZigzag(readVarint());
    }

    /**
     * Skips a zigzag length and that many bytes, and returns the offset of the first. Fastest for lengths below 8192.
     */
    public int skipPrefixedBytes() {
        int start = position;
        if (limit - start >= 2) {
            int zigzagLength = array[start++];
            if (zigzagLength < 0) {
                zigzagLength = (zigzagLength & 0x7F) | array[start++] << 7;
            }
            int end = start + (zigzagLength >> 1);
            if ((zigzagLength & (Integer.MIN_VALUE | 1)) == 0 && end <= limit) {
                position = end;
                return start;
            }
        }
        return skipBytes(readZigzag());
    }

    /** Like {@link #readZigzag}, but faster for a field whose size is predictable, and usually one byte. */
    public long readShortZigzag() {
        return position < limit && array[position] >= 0 ? Bytes.decodeZigzag(array[position++]) : readZigzag();
    }

    public long readVarint() {
        int start = position;
        if (start <= array.length - Long.BYTES) {
            // Decodes up to 8 bytes without a branch on the length, which is unpredictable for keys.
            long word = Bytes.getLong(array, start);
            long terminators = ~word & CONTINUATION_BITS;
            int end = start + Bits.countTrailingZeroBytes(terminators) + 1;
            if (terminators != 0 && end <= limit) {
                position = end;
                return Bytes.decodeVarint(word, terminators);
            }
        }
        return readVarintByBytes();
    }

    private long readVarintByBytes() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0 && (shift < 63 || next <= 1)) {
                return value;
            }
        }
        throw new MalformedDataException("varint exceeds 64 bits");
    }
}
