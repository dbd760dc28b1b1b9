package dev.gangway.operators.cold;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;

/** A cursor over a sequence of ids. Each is the time since the previous one, or since 0, as a zigzag varint, and the key's encoding. */
final class IdEntries {
    private final byte[] array;
    private final int length;
    private int idOffset;
    private int idLength;
    private long time;

    static final class Writer {
        final ByteWriter output;
        private long lastTime;

        Writer(int initialCapacity) {
            output = new ByteWriter(initialCapacity);
        }

        void appendId(long time, byte[] array, int idOffset, int idLength) {
            output.writeZigzag(time - lastTime);
            output.writeBytes(array, idOffset, idLength);
            lastTime = time;
        }
    }

    IdEntries(byte[] array, int length) {
        this.array = array;
        this.length = length;
    }

    /** Returns false after the last id. */
    boolean readNextId() {
        int offset = idOffset + idLength;
        if (offset == length) {
            return false;
        }
        long difference = Bytes.getVarint(array, offset);
        time += Bytes.decodeZigzag(difference);
        idOffset = offset + Bytes.getVarintSize(difference);
        idLength = Key.getEncodedLength(array, idOffset);
        return true;
    }

    long getTime() {
        return time;
    }

    int getIdOffset() {
        return idOffset;
    }

    int getIdLength() {
        return idLength;
    }
}
