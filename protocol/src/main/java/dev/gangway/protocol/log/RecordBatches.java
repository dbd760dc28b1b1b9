package dev.gangway.protocol.log;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** The header of a Kafka record batch (magic 2), which is the stored format of every partition. */
public final class RecordBatches {
    public static final int BASE_OFFSET_OFFSET = 0;
    public static final int LENGTH_OFFSET = 8;
    public static final int LEADER_EPOCH_OFFSET = 12;
    public static final int MAGIC_OFFSET = 16;
    public static final int CRC_OFFSET = 17;
    public static final int ATTRIBUTES_OFFSET = 21;
    public static final int LAST_OFFSET_DELTA_OFFSET = 23;
    public static final int BASE_TIMESTAMP_OFFSET = 27;
    public static final int MAX_TIMESTAMP_OFFSET = 35;
    public static final int PRODUCER_ID_OFFSET = 43;
    public static final int PRODUCER_EPOCH_OFFSET = 51;
    public static final int BASE_SEQUENCE_OFFSET = 53;
    public static final int RECORD_COUNT_OFFSET = 57;
    public static final int HEADER_BYTES = 61;

    /** The bytes that the length field does not count. */
    public static final int LENGTH_PREFIX_BYTES = 12;

    public static final byte MAGIC = 2;
    public static final int COMPRESSION_MASK = 0x07;
    public static final int LOG_APPEND_TIME_FLAG = 0x08;

    /**
     * An attribute bit that Kafka leaves unused. The leader sets it if the batch's producer has appended to every
     * partition of the shard within the last 200 ms, which a producer with a slow sticky partitioner has not. It also
     * sets it if the producer has stayed on this partition for far longer than such a partitioner does,
     * or had appended to every partition until a slow commit blocked it.
     */
    public static final int ALL_PARTITIONS_FLAG = 0x4000;

    /** Set on every batch since release 0.3.0: the shard stores its faults as {@link FaultReport}s. */
    public static final int FAULT_REPORTS_FLAG = 0x0800;

    /**
     * The batch's producer writes to all partitions of the shard, with gaps of 50 to 200 ms in single ones, and pauses in the shard for over {@link
     * ProducerIntervals#PAUSE_MS} at most about once a second. Its next pause is stored as a {@code PRODUCER_PAUSED} event.
     */
    public static final int CONTINUOUS_PRODUCER_FLAG = 0x0400;

    /** Set by a producer, and not stored: the batch is appended only if its partition ends at its base offset. */
    public static final int EXPECTED_OFFSET_FLAG = 0x0200;

    /**
     * Set on every batch since release 0.4.0, and valid only with {@link #FAULT_REPORTS_FLAG}: the base timestamp is the
     * leader's read clock, and the watermark follows the median event time of a producer that is behind.
     */
    public static final int READ_CLOCK_FLAG = 0x2000;

    /**
     * Set on every batch since release 0.5.0, and valid only with {@link #FAULT_REPORTS_FLAG}: an event time that is far
     * after the append time does not show that its producer has caught up.
     */
    public static final int IGNORES_FUTURE_TIMES_FLAG = 0x1000;

    /**
     * Set since release 0.5.0, and valid only with {@link #IGNORES_FUTURE_TIMES_FLAG}: the batch's producer has gaps of 50 to
     * 200 ms in single partitions, but appends to the shard so often that it has no gap of {@link ProducerIntervals#PAUSE_MS}
     * by chance. Unlike {@link #CONTINUOUS_PRODUCER_FLAG}, it does not depend on how often the producer pauses.
     */
    public static final int BUSY_PRODUCER_FLAG = 0x0100;

    /** The attribute bits that only the leader sets. */
    public static final int LEADER_FLAGS = 0x7d00;

    private RecordBatches() {}

    /** Release 0.2.0 stored {@link #CONTINUOUS_PRODUCER_FLAG} as 0x1000, and gave 0x2000 a meaning that no rule has today. */
    public static int upgradeAttributes(int attributes) {
        return (attributes & FAULT_REPORTS_FLAG) != 0
                ? attributes
                : (attributes & ~0x3000) | ((attributes & 0x1000) != 0 ? CONTINUOUS_PRODUCER_FLAG : 0);
    }

    /** See {@link #READ_CLOCK_FLAG}. */
    public static boolean hasReadClock(int attributes) {
        return (attributes & FAULT_REPORTS_FLAG) != 0 && (attributes & READ_CLOCK_FLAG) != 0;
    }

    /** The total size of the batch that starts at {@code index}. */
    public static int getSize(ByteBuf buffer, int index) {
        return LENGTH_PREFIX_BYTES + buffer.getInt(index + LENGTH_OFFSET);
    }

    /** The checksum that the batch at {@code index} must carry. */
    public static int computeCrc(ByteBuf buffer, int index) {
        CRC32C crc = new CRC32C();
        crc.update(buffer.nioBuffer(index + ATTRIBUTES_OFFSET, getSize(buffer, index) - ATTRIBUTES_OFFSET));
        return (int) crc.getValue();
    }
}
