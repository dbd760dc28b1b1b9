package dev.gangway.operators.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;

/** Builds batches with kafka-clients and stamps them as the log does. */
public final class InputBatches {
    /** A flag that release 0.2.0 stored. */
    static final int SPARSE_PRODUCER_FLAG = 0x1000;

    private InputBatches() {}

    static byte[] encodeEvent(long id, long eventTimeMs) {
        return ("{\"id\":" + id + ",\"card\":7,\"time\":" + eventTimeMs + "}").getBytes(UTF_8);
    }

    public static ByteBuf createBatch(long baseOffset, long appendTimeMs, List<byte[]> values) {
        return createBatch(baseOffset, appendTimeMs, 1, Compression.NONE, values);
    }

    static ByteBuf createBatch(
            long baseOffset, long appendTimeMs, long producerId, Compression compression, List<byte[]> values) {
        SimpleRecord[] records = values.stream()
                .map(value -> new SimpleRecord(0, new byte[] {1}, value))
                .toArray(SimpleRecord[]::new);
        ByteBuf batch = Unpooled.copiedBuffer(
                MemoryRecords.withIdempotentRecords(compression, producerId, (short) 0, 1, records)
                        .buffer());
        return stampBatch(batch, baseOffset, appendTimeMs);
    }

    static ByteBuf stampBatch(ByteBuf batch, long baseOffset, long appendTimeMs) {
        return addFlags(batch, RecordBatches.LOG_APPEND_TIME_FLAG | RecordBatches.ALL_PARTITIONS_FLAG)
                .setLong(RecordBatches.BASE_OFFSET_OFFSET, baseOffset)
                .setLong(RecordBatches.MAX_TIMESTAMP_OFFSET, appendTimeMs);
    }

    static ByteBuf addFlags(ByteBuf batch, int flags) {
        return batch.setShort(RecordBatches.ATTRIBUTES_OFFSET, batch.getShort(RecordBatches.ATTRIBUTES_OFFSET) | flags);
    }
}
