package dev.gangway.peers;

import java.nio.ByteBuffer;

/** Avro binary encoding (zigzag varint) of consecutive long fields. */
public final class AvroLongs {
    private AvroLongs() {}

    public static byte[] encodeLongs(long... values) {
        int length = 0;
        for (long value : values) {
            length += (70 - Long.numberOfLeadingZeros(encodeZigzag(value) | 1)) / 7;
        }
        byte[] bytes = new byte[length];
        int index = 0;
        for (long value : values) {
            long remainder = encodeZigzag(value);
            for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
                bytes[index++] = (byte) (remainder | 0x80);
            }
            bytes[index++] = (byte) remainder;
        }
        return bytes;
    }

    /** Reads one long and advances the position of {@code buffer}. */
    public static long readLong(ByteBuffer buffer) {
        long zigzag = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = buffer.get();
            zigzag |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
