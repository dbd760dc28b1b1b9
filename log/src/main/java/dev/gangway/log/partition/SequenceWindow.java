package dev.gangway.log.partition;

import dev.gangway.log.partition.ProducerTable.SequenceCheck;
import dev.gangway.log.partition.ProducerTable.Verdict;
import io.netty.buffer.ByteBuf;

/**
 * The last batches of one producer in one partition.
 *
 * <p>Layout: a ring of three longs for each batch: base sequence in the high half with the next sequence in the low
 * half, base offset, and append time. An append allocates nothing.
 */
final class SequenceWindow {
    /** A Kafka producer has at most this many batches in flight on one connection. */
    private static final int MAX_BATCH_COUNT = 5;

    /** In the stored batch count. */
    private static final int COMPLETE_FLAG = 0x40;

    private static final int FIELD_COUNT = 3;

    static final int MAX_STORED_BYTES = Short.BYTES + 1 + MAX_BATCH_COUNT * FIELD_COUNT * Long.BYTES;

    private final long[] fields = new long[MAX_BATCH_COUNT * FIELD_COUNT];
    private short producerEpoch;

    /** The batches of {@link #producerEpoch}, including those that the ring has dropped. */
    private long batchCount;

    /** Whether the log has accepted every sequence of {@link #producerEpoch} from 0 on. */
    private boolean complete;

    SequenceCheck checkSequence(short batchEpoch, int baseSequence, int nextSequence) {
        if (batchEpoch != producerEpoch) {
            if (batchEpoch < producerEpoch) {
                return SequenceCheck.STALE_EPOCH;
            }
            return baseSequence == 0 ? SequenceCheck.NEXT : SequenceCheck.OUT_OF_ORDER;
        }
        if (baseSequence == (int) fields[getFieldIndex(batchCount - 1)]) {
            return SequenceCheck.NEXT;
        }
        for (long batchNumber = getFirstBatchNumber(); batchNumber < batchCount; batchNumber++) {
            int index = getFieldIndex(batchNumber);
            if (fields[index] == packSequences(baseSequence, nextSequence)) {
                return new SequenceCheck(Verdict.DUPLICATE, fields[index + 1], fields[index + 2]);
            }
        }
        // While batches wait for a silent leader, a client sends later ones to its successor, which fill the ring.
        int oldestSequence = (int) (fields[getFieldIndex(getFirstBatchNumber())] >>> Integer.SIZE);
        boolean isOlder = ((oldestSequence - nextSequence) & Integer.MAX_VALUE) < Integer.MAX_VALUE / 2;
        return complete && isOlder ? SequenceCheck.OLD_DUPLICATE : SequenceCheck.OUT_OF_ORDER;
    }

    void addBatch(short batchEpoch, int baseSequence, int nextSequence, long baseOffset, long appendTimeMs) {
        if (batchEpoch != producerEpoch) {
            producerEpoch = batchEpoch;
            batchCount = 0;
        }
        complete = batchCount == 0 ? baseSequence == 0 : complete;
        int index = getFieldIndex(batchCount++);
        fields[index] = packSequences(baseSequence, nextSequence);
        fields[index + 1] = baseOffset;
        fields[index + 2] = appendTimeMs;
    }

    long getLastAppendTimeMs() {
        return fields[getFieldIndex(batchCount - 1) + 2];
    }

    static SequenceWindow readFrom(ByteBuf input) {
        SequenceWindow window = new SequenceWindow();
        short producerEpoch = input.readShort();
        int countAndFlag = input.readByte();
        for (int count = countAndFlag & ~COMPLETE_FLAG; count > 0; count--) {
            window.addBatch(producerEpoch, input.readInt(), input.readInt(), input.readLong(), input.readLong());
        }
        window.complete = (countAndFlag & COMPLETE_FLAG) != 0;
        return window;
    }

    void writeTo(ByteBuf output) {
        output.writeShort(producerEpoch)
                .writeByte((int) (batchCount - getFirstBatchNumber()) | (complete ? COMPLETE_FLAG : 0));
        for (long batchNumber = getFirstBatchNumber(); batchNumber < batchCount; batchNumber++) {
            int index = getFieldIndex(batchNumber);
            output.writeLong(fields[index]).writeLong(fields[index + 1]).writeLong(fields[index + 2]);
        }
    }

    private long getFirstBatchNumber() {
        return Math.max(0, batchCount - MAX_BATCH_COUNT);
    }

    private static int getFieldIndex(long batchNumber) {
        return (int) (batchNumber % MAX_BATCH_COUNT) * FIELD_COUNT;
    }

    /** Sequence numbers are not negative. */
    private static long packSequences(int baseSequence, int nextSequence) {
        return (long) baseSequence << Integer.SIZE | nextSequence;
    }
}
