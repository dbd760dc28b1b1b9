package dev.gangway.operators.watermark;

import static dev.gangway.operators.watermark.EventTimeWindow.CAPACITY;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;

/** Which of the last records of a sequence were late. It covers as many as the median of a {@link ProducerPosition}. */
public final class LateRecordWindow {
    /** Bit 0 is the last record. */
    private int lateBits;

    private int recordCount;

    void clearRecords() {
        lateBits = 0;
        recordCount = 0;
    }

    void addRecord(boolean late) {
        appendBits(late ? 1 : 0, 1);
    }

    public void addRecords(LateRecordWindow later) {
        appendBits(later.lateBits, later.recordCount);
    }

    private void appendBits(int bits, int bitCount) {
        lateBits = (lateBits << bitCount | bits) & ((1 << CAPACITY) - 1);
        recordCount = Math.min(CAPACITY, recordCount + bitCount);
    }

    void writeState(ByteWriter output) {
        output.writeByte(recordCount);
        output.writeVarint(lateBits);
    }

    void readState(ByteReader input) {
        recordCount = input.readByte();
        lateBits = (int) input.readVarint();
    }

    public boolean isEmpty() {
        return recordCount == 0;
    }

    public boolean isMostlyLate() {
        return 2 * Integer.bitCount(lateBits) > recordCount;
    }
}
