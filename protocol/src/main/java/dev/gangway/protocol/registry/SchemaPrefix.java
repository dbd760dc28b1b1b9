package dev.gangway.protocol.registry;

import java.nio.ByteBuffer;

/** The Confluent wire format: a zero byte and a big-endian schema id precede the Avro datum. */
public final class SchemaPrefix {
    public static final int BYTES = 5;
    public static final int NO_ID = -1;

    private SchemaPrefix() {}

    /** {@link #NO_ID} if the value does not begin with a prefix. */
    public static int readId(byte[] value, int offset, int length) {
        if (length < BYTES || value[offset] != 0 || value[offset + 1] < 0) {
            return NO_ID;
        }
        return value[offset + 1] << 24
                | (value[offset + 2] & 0xFF) << 16
                | (value[offset + 3] & 0xFF) << 8
                | (value[offset + 4] & 0xFF);
    }

    public static byte[] addPrefix(int id, byte[] datum) {
        return ByteBuffer.allocate(BYTES + datum.length)
                .put((byte) 0)
                .putInt(id)
                .put(datum)
                .array();
    }
}
