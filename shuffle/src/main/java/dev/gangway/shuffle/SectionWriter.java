package dev.gangway.shuffle;

import static dev.gangway.shuffle.SectionReader.LONG_RECORD;
import static dev.gangway.shuffle.SectionReader.SECTION_HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects records in the form that {@link SectionReader} describes. Consecutive ones with one destination share a section. */
final class SectionWriter {
    private static final int INITIAL_BYTES = 256;
    private static final int MAX_UNUSED_BYTES = 16 << 10;
    private static final int NO_DESTINATION = -1;

    private byte[] bytes = new byte[INITIAL_BYTES];
    private int size;
    private int openDestination = NO_DESTINATION;

    /** Where the records of the open section start. */
    private int openOffset;

    /** Returns the number of bytes that the buffer has grown by. */
    int addRecord(int destination, int stageId, int keyGroup, byte[] record, int offset, int length) {
        int start = size;
        openSection(destination, 2 * Integer.BYTES + length);
        putInt(size, stageId << 24 | keyGroup << 12 | (length < LONG_RECORD ? length : LONG_RECORD));
        size += Integer.BYTES;
        if (length >= LONG_RECORD) {
            putInt(size, length);
            size += Integer.BYTES;
        }
        System.arraycopy(record, offset, bytes, size, length);
        size += length;
        return size - start;
    }

    /** Copies the records of the current section of {@code reader}, and returns the number of bytes that the buffer has grown by. */
    int addSection(SectionReader reader) {
        int start = size;
        openSection(reader.getDestination(), reader.getLength());
        reader.copyRecords(bytes, size);
        size += reader.getLength();
        return size - start;
    }

    /** Frees the capacity that the current content is far from needing. */
    void trimCapacity() {
        if (bytes.length > MAX_UNUSED_BYTES + 4 * size) {
            bytes = Arrays.copyOf(bytes, Math.max(INITIAL_BYTES, 2 * size));
        }
    }

    /** Appends the sections to {@code frame}, and empties this buffer. */
    void drainToFrame(ByteBuf frame) {
        if (size > 0) {
            closeSection();
            frame.writeBytes(bytes, 0, size);
            size = 0;
        }
    }

    private void openSection(int destination, int length) {
        if (size + SECTION_HEADER_BYTES + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + SECTION_HEADER_BYTES + length, 2 * bytes.length));
        }
        if (destination != openDestination) {
            closeSection();
            bytes[size] = (byte) (destination >>> 8);
            bytes[size + 1] = (byte) destination;
            size += SECTION_HEADER_BYTES;
            openDestination = destination;
            openOffset = size;
        }
    }

    private void closeSection() {
        if (openDestination != NO_DESTINATION) {
            putInt(openOffset - Integer.BYTES, size - openOffset);
            openDestination = NO_DESTINATION;
        }
    }

    /** Code compiled by C1 would call into a VarHandle's checks. */
    private void putInt(int offset, int value) {
        bytes[offset] = (byte) (value >>> 24);
        bytes[offset + 1] = (byte) (value >>> 16);
        bytes[offset + 2] = (byte) (value >>> 8);
        bytes[offset + 3] = (byte) value;
    }
}
