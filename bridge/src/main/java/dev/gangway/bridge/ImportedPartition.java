package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.AbstractRecords;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.MemoryRecordsBuilder;
import org.apache.kafka.common.record.RecordBatch;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/** Encodes the batches of one target partition as their records arrive. The last record of each carries the position and the progress. */
final class ImportedPartition {
    private static final int INITIAL_BATCH_BYTES = 512;
    private static final int TARGET_BATCH_BYTES = 512 << 10;

    /** Leaves space for the bridge's headers in a batch of 1 MiB. */
    private static final int MAX_RECORD_BYTES = 1_000_000;

    /** The batch header and the length prefixes, which do not count as content. */
    private static final int MAX_FRAMING_BYTES = 4_096;

    private final ArrayDeque<MemoryRecords> fullBatches = new ArrayDeque<>();
    private final BridgeTask task;
    private final SourcePosition position;
    private long progressMs;
    private MemoryRecordsBuilder builder = createBuilder();

    /** It is encoded once it is known whether it ends a batch. */
    private @Nullable SimpleRecord lastRecord;

    /** {@code position} has the source partitions of this partition, and is updated in place. */
    ImportedPartition(BridgeTask task, SourcePosition position, long progressMs) {
        this.task = task;
        this.position = position;
        this.progressMs = progressMs;
    }

    void addRecord(ConsumerRecord<byte[], byte[]> record) {
        SimpleRecord converted = convertRecord(record);
        if (lastRecord != null) {
            if (builder.estimatedSizeInBytes() + estimateBytes(lastRecord) + estimateBytes(converted)
                    > TARGET_BATCH_BYTES) {
                fullBatches.add(finishBatch());
            } else {
                builder.append(lastRecord);
            }
        }
        lastRecord = converted;
        position.nextOffsets()
                .put(record.partition(), new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
    }

    boolean hasPendingRecords() {
        return lastRecord != null;
    }

    /** {@code polled} and {@code polledProgressMs} are valid after all pending records. The batch's base offset is 0. */
    MemoryRecords takeBatch(SourcePosition polled, long polledProgressMs) {
        if (!fullBatches.isEmpty()) {
            return fullBatches.remove();
        }
        position.nextOffsets().replaceAll(polled.nextOffsets()::getOrDefault);
        progressMs = Math.max(progressMs, polledProgressMs);
        return finishBatch();
    }

    /** A job skips a record with progress and no value, so a source record without a value cannot carry the headers. */
    private MemoryRecords finishBatch() {
        SimpleRecord last = lastRecord;
        lastRecord = null;
        if (last == null || last.value() == null) {
            if (last != null) {
                builder.append(last);
            }
            last = new SimpleRecord(System.currentTimeMillis(), (byte[]) null);
        }
        List<Header> headers = new ArrayList<>(List.of(last.headers()));
        headers.add(position.formatHeader());
        headers.addAll(formatProgressHeaders(task, progressMs));
        builder.append(new SimpleRecord(last.timestamp(), last.key(), last.value(), headers.toArray(Header[]::new)));
        MemoryRecords batch = builder.build();
        builder = createBuilder();
        return batch;
    }

    private static MemoryRecordsBuilder createBuilder() {
        ByteBufferOutputStream output = new ByteBufferOutputStream(INITIAL_BATCH_BYTES) {
            /** Kafka's own growth by a tenth would copy a batch eleven times. */
            @Override
            public void ensureRemaining(int byteCount) {
                if (byteCount > remaining()) {
                    super.ensureRemaining(byteCount + position());
                }
            }
        };
        return new MemoryRecordsBuilder(
                output,
                RecordBatches.MAGIC,
                Compression.NONE,
                TimestampType.CREATE_TIME,
                /* baseOffset= */ 0,
                RecordBatch.NO_TIMESTAMP,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                /* writeLimit= */ Integer.MAX_VALUE);
    }

    private static List<Header> formatProgressHeaders(BridgeTask task, long progressMs) {
        List<Header> headers = new ArrayList<>(task.formatHeaders());
        headers.add(
                new RecordHeader(ProgressHeader.NAME, Long.toString(progressMs).getBytes(US_ASCII)));
        return headers;
    }

    /** A record that jobs skip, and that changes neither the position nor a watermark. */
    static SimpleRecord createFence(BridgeTask task) {
        return new SimpleRecord(
                System.currentTimeMillis(),
                (byte[]) null,
                null,
                formatProgressHeaders(task, 0).toArray(Header[]::new));
    }

    /** A record that the log cannot store loses its content, and a job reports it as malformed. */
    private static SimpleRecord convertRecord(ConsumerRecord<byte[], byte[]> record) {
        long timestampMs = Math.max(0, record.timestamp());
        SimpleRecord converted = new SimpleRecord(
                timestampMs,
                record.key(),
                record.value(),
                SourcePosition.copyHeaders(record).toArray(Header[]::new));
        if (estimateBytes(converted) <= MAX_RECORD_BYTES + MAX_FRAMING_BYTES) {
            return converted;
        }
        Sessions.printStatus("the record at partition=" + record.partition() + " offset=" + record.offset()
                + " exceeds " + MAX_RECORD_BYTES + " bytes, and is copied without its content");
        return new SimpleRecord(timestampMs, (byte[]) null);
    }

    private static int estimateBytes(SimpleRecord record) {
        return AbstractRecords.estimateSizeInBytesUpperBound(
                RecordBatches.MAGIC, CompressionType.NONE, record.key(), record.value(), record.headers());
    }
}
