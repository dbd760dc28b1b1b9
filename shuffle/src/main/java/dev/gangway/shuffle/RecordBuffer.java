package dev.gangway.shuffle;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The records of one section, in their wire form. All their destinations are in one cell.
 *
 * <p>Record layout: the destination's index in its cell (1 byte), one little-endian int of stage id (8 bits), key group
 * (12) and length (12), then the bytes. The length {@link #LONG_RECORD} means that a second int holds the length.
 */
final class RecordBuffer {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LONG_RECORD = 0xFFF;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    private byte[] bytes = new byte[256];
    private int size;

    /** Receives decoded records, which are valid only during the call. */
    interface RecordSink {
        void addRecord(int indexInCell, int stageId, int keyGroup, byte[] record, int offset, int length);
    }

    int getSize() {
        return size;
    }

    /** Returns the number of bytes that the buffer has grown by. */
    int addRecord(int indexInCell, int stageId, int keyGroup, byte[] record, int offset, int length) {
        reserveBytes(HEADER_BYTES + Integer.BYTES + length);
        int start = size;
        int position = start + HEADER_BYTES;
        bytes[start] = (byte) indexInCell;
        INT.set(bytes, start + 1, stageId << 24 | keyGroup << 12 | Math.min(length, LONG_RECORD));
        if (length >= LONG_RECORD) {
            INT.set(bytes, position, length);
            position += Integer.BYTES;
        }
        System.arraycopy(record, offset, bytes, position, length);
        size = position + length;
        return size - start;
    }

    /** Moves {@code length} bytes of encoded records out of {@code frame}. */
    void addSection(ByteBuf frame, int length) {
        reserveBytes(length);
        frame.readBytes(bytes, size, length);
        size += length;
    }

    /** Appends the records to {@code frame} as one section, and empties this buffer. */
    void drainToFrame(ByteBuf frame, int cell) {
        if (size > 0) {
            frame.writeShort(cell).writeInt(size).writeBytes(bytes, 0, size);
            size = 0;
        }
    }

    /** Passes each record to {@code sink}, and empties this buffer. */
    void drainToSink(RecordSink sink) {
        int end = size;
        size = 0;
        int position = 0;
        while (position < end) {
            requireBytes(position, HEADER_BYTES, end);
            int indexInCell = bytes[position] & 0xFF;
            int header = (int) INT.get(bytes, position + 1);
            position += HEADER_BYTES;
            int length = header & LONG_RECORD;
            if (length == LONG_RECORD) {
                requireBytes(position, Integer.BYTES, end);
                length = (int) INT.get(bytes, position);
                position += Integer.BYTES;
            }
            requireBytes(position, length, end);
            sink.addRecord(indexInCell, header >>> 24, header >>> 12 & 0xFFF, bytes, position, length);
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
