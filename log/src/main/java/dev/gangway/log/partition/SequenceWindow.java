package dev.gangway.log.partition;

import dev.gangway.log.partition.ProducerTable.SequenceCheck;
import dev.gangway.log.partition.ProducerTable.Verdict;
import io.netty.buffer.ByteBuf;

/**
 * The sequences that one partition has accepted from one producer, and optionally the offsets of the last batches.
 *
 * <p>Layout: a ring of three longs for each batch: base sequence in the high half with the next sequence in the low
 * half, base offset, and append time. An append allocates nothing.
 */
final class SequenceWindow {
    /** A Kafka producer has at most this many batches in flight on one connection. */
    private static final int MAX_BATCH_COUNT = 5;

    /** In the batch count of formats before 5: every sequence from 0 on was accepted. */
    private static final int COMPLETE_FLAG = 0x40;

    private static final int FIELD_COUNT = 3;
    private static final long[] NO_FIELDS = new long[0];

    /** Half of the sequence space. The other half is ahead. */
    private static final int MAX_ACCEPTED_COUNT = 1 << 30;

    private final int ordinal;
    private long[] fields;
    private short producerEpoch;
    private int expectedSequence;

    /** How many consecutive sequences of {@link #producerEpoch} before {@link #expectedSequence} were accepted. */
    private int acceptedCount;

    /**
     * The batches of {@link #producerEpoch} that have entered the ring, including those that it has dropped, less whole turns
     * after the first.
     */
    private byte batchCount;

    /** Without {@code keepsOffsets}, every retry is an {@code OLD_DUPLICATE}. */
    SequenceWindow(int ordinal, boolean keepsOffsets) {
        this.ordinal = ordinal;
        fields = keepsOffsets ? new long[MAX_BATCH_COUNT * FIELD_COUNT] : NO_FIELDS;
    }

    int getOrdinal() {
        return ordinal;
    }

    void releaseOffsets() {
        fields = NO_FIELDS;
        batchCount = 0;
    }

    boolean keepsOffsets() {
        return fields.length > 0;
    }

    SequenceCheck checkSequence(short batchEpoch, int baseSequence, int nextSequence) {
        if (batchEpoch != producerEpoch) {
            if (batchEpoch < producerEpoch) {
                return SequenceCheck.STALE_EPOCH;
            }
            return baseSequence == 0 ? SequenceCheck.NEXT : SequenceCheck.OUT_OF_ORDER;
        }
        if (baseSequence == expectedSequence) {
            return SequenceCheck.NEXT;
        }
        for (int batchNumber = getFirstBatchNumber(); batchNumber < batchCount; batchNumber++) {
            int index = getFieldIndex(batchNumber);
            if (fields[index] == packSequences(baseSequence, nextSequence)) {
                return new SequenceCheck(Verdict.DUPLICATE, fields[index + 1], fields[index + 2]);
            }
        }
        // While batches wait for a silent leader, a client sends later ones to its successor, which fill the ring.
        int distance = measureDistance(baseSequence, expectedSequence);
        return distance <= acceptedCount && measureDistance(baseSequence, nextSequence) <= distance
                ? SequenceCheck.OLD_DUPLICATE
                : SequenceCheck.OUT_OF_ORDER;
    }

    void addBatch(short batchEpoch, int baseSequence, int nextSequence, long baseOffset, long appendTimeMs) {
        // A leader that has evicted the producer before this replica accepts any sequence.
        if (batchEpoch != producerEpoch || baseSequence != expectedSequence) {
            producerEpoch = batchEpoch;
            batchCount = 0;
            acceptedCount = 0;
        }
        acceptedCount =
                (int) Math.min(MAX_ACCEPTED_COUNT, (long) acceptedCount + measureDistance(baseSequence, nextSequence));
        expectedSequence = nextSequence;
        if (keepsOffsets()) {
            int index = getFieldIndex(batchCount);
            batchCount = (byte) (batchCount + 1 == 2 * MAX_BATCH_COUNT ? MAX_BATCH_COUNT : batchCount + 1);
            fields[index] = packSequences(baseSequence, nextSequence);
            fields[index + 1] = baseOffset;
            fields[index + 2] = appendTimeMs;
        }
    }

    /** Requires {@link #keepsOffsets}. */
    long getLastAppendTimeMs() {
        return fields[getFieldIndex(batchCount - 1) + 2];
    }

    static SequenceWindow readFrom(ByteBuf input, int formatVersion) {
        int ordinal = input.readInt();
        short producerEpoch = input.readShort();
        int countAndFlag = input.readByte();
        int count = countAndFlag & ~COMPLETE_FLAG;
        SequenceWindow window = new SequenceWindow(ordinal, count > 0);
        window.producerEpoch = producerEpoch;
        for (; count > 0; count--) {
            window.addBatch(producerEpoch, input.readInt(), input.readInt(), input.readLong(), input.readLong());
        }
        if (formatVersion >= 5) {
            window.expectedSequence = input.readInt();
            window.acceptedCount = input.readInt();
        } else if ((countAndFlag & COMPLETE_FLAG) != 0) {
            window.acceptedCount = MAX_ACCEPTED_COUNT;
        }
        return window;
    }

    void writeTo(ByteBuf output) {
        output.writeInt(ordinal).writeShort(producerEpoch).writeByte(batchCount - getFirstBatchNumber());
        for (int batchNumber = getFirstBatchNumber(); batchNumber < batchCount; batchNumber++) {
            int index = getFieldIndex(batchNumber);
            output.writeLong(fields[index]).writeLong(fields[index + 1]).writeLong(fields[index + 2]);
        }
        output.writeInt(expectedSequence).writeInt(acceptedCount);
    }

    private int getFirstBatchNumber() {
        return Math.max(0, batchCount - MAX_BATCH_COUNT);
    }

    private static int getFieldIndex(int batchNumber) {
        return batchNumber % MAX_BATCH_COUNT * FIELD_COUNT;
    }

    /** Sequence numbers wrap from {@link Integer#MAX_VALUE} to 0. */
    private static int measureDistance(int earlierSequence, int laterSequence) {
        return (laterSequence - earlierSequence) & Integer.MAX_VALUE;
    }

    /** Sequence numbers are not negative. */
    private static long packSequences(int baseSequence, int nextSequence) {
        return (long) baseSequence << Integer.SIZE | nextSequence;
    }
}
