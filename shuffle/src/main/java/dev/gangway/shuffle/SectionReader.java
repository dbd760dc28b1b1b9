package dev.gangway.shuffle;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;

/**
 * Reads the sections of one frame. A section has records for one member, so a relay forwards it without decoding them.
 *
 * <p>Section layout: the destination's member index (2 bytes), the length of the records (4), and the records.
 *
 * <p>Record layout: one int of stage id (8 bits), key group (12) and length (12), then the bytes. The length
 * {@link #LONG_RECORD} means that a second int holds the length.
 */
final class SectionReader {
    static final int SECTION_HEADER_BYTES = Short.BYTES + Integer.BYTES;
    static final int LONG_RECORD = 0xFFF;

    private byte[] bytes = new byte[0];
    private int size;
    private int destination;
    private int recordsStart;
    private int recordsEnd;

    /** Copies the readable bytes of {@code frame}. */
    void readFrame(ByteBuf frame) {
        size = frame.readableBytes();
        if (size > bytes.length) {
            bytes = new byte[size + size / 2];
        }
        frame.readBytes(bytes, 0, size);
        recordsEnd = 0;
    }

    /** Returns false at the end of the frame. */
    boolean moveToNextSection() {
        int start = recordsEnd;
        if (start == size) {
            return false;
        }
        recordsStart = findEnd(start, SECTION_HEADER_BYTES, size);
        destination = (bytes[start] & 0xFF) << 8 | (bytes[start + 1] & 0xFF);
        recordsEnd = findEnd(recordsStart, getInt(start + Short.BYTES), size);
        return true;
    }

    int getDestination() {
        return destination;
    }

    int getLength() {
        return recordsEnd - recordsStart;
    }

    void copyRecords(byte[] target, int offset) {
        System.arraycopy(bytes, recordsStart, target, offset, recordsEnd - recordsStart);
    }

    void deliverRecords(Shuffle.Receiver receiver) {
        int position = recordsStart;
        while (position < recordsEnd) {
            int offset = findEnd(position, Integer.BYTES, recordsEnd);
            int header = getInt(position);
            int length = header & LONG_RECORD;
            if (length == LONG_RECORD) {
                offset = findEnd(offset, Integer.BYTES, recordsEnd);
                length = getInt(offset - Integer.BYTES);
            }
            position = findEnd(offset, length, recordsEnd);
            receiver.onRecord(header >>> 24, header >>> 12 & 0xFFF, bytes, offset, length);
        }
    }

    private static int findEnd(int position, int length, int limit) {
        if (length < 0 || length > limit - position) {
            throw createLengthError(position, length, limit);
        }
        return position + length;
    }

    private static MalformedFrameException createLengthError(int position, int length, int limit) {
        return new MalformedFrameException(
                "length=" + length + " at position=" + position + " of a shuffle frame exceeds limit=" + limit);
    }

    private int getInt(int offset) {
        return bytes[offset] << 24
                | (bytes[offset + 1] & 0xFF) << 16
                | (bytes[offset + 2] & 0xFF) << 8
                | (bytes[offset + 3] & 0xFF);
    }
}
