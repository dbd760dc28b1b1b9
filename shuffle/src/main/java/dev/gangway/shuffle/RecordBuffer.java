package dev.gangway.shuffle;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The records that wait for one destination, in their wire form.
 *
 * <p>Record layout: one little-endian int of stage id (8 bits), key group (12) and length (12), then the bytes. The
 * length {@link #LONG_RECORD} means that a second int holds the length.
 */
final class RecordBuffer {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LONG_RECORD = 0xFFF;

    private byte[] bytes = new byte[256];
    private int size;

    int getSize() {
        return size;
    }

    void addRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        reserveBytes(2 * Integer.BYTES + length);
        INT.set(bytes, size, stageId << 24 | keyGroup << 12 | Math.min(length, LONG_RECORD));
        size += Integer.BYTES;
        if (length >= LONG_RECORD) {
            INT.set(bytes, size, length);
            size += Integer.BYTES;
        }
        System.arraycopy(record, offset, bytes, size, length);
        size += length;
    }

    /** Moves {@code length} bytes of encoded records out of {@code frame}. */
    void addSection(ByteBuf frame, int length) {
        reserveBytes(length);
        frame.readBytes(bytes, size, length);
        size += length;
    }

    /** Appends the records to {@code frame} as one section, and empties this buffer. */
    void drainToFrame(ByteBuf frame, int destination) {
        if (size > 0) {
            frame.writeShort(destination).writeInt(size).writeBytes(bytes, 0, size);
            size = 0;
        }
    }

    /** Passes each record to {@code receiver}, and empties this buffer. */
    void drainToReceiver(Shuffle.Receiver receiver) {
        int end = size;
        size = 0;
        int position = 0;
        while (position < end) {
            requireBytes(position, Integer.BYTES, end);
            int header = (int) INT.get(bytes, position);
            position += Integer.BYTES;
            int length = header & LONG_RECORD;
            if (length == LONG_RECORD) {
                requireBytes(position, Integer.BYTES, end);
                length = (int) INT.get(bytes, position);
                position += Integer.BYTES;
            }
            requireBytes(position, length, end);
            receiver.onRecord(header >>> 24, header >>> 12 & 0xFFF, bytes, position, length);
            position += length;
        }
    }

    private static void requireBytes(int position, int length, int end) {
        if (length < 0 || length > end - position) {
            throw new MalformedFrameException(
                    "record of length=" + length + " at position=" + position + " exceeds its section");
        }
    }

    private void reserveBytes(int length) {
        if (size + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
        }
    }
}
