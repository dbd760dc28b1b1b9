package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.AbstractRecords;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.record.SimpleRecord;

/** Builds the batches of one target partition. The last record of each carries the position and the progress. */
final class ImportedPartition {
    private static final int TARGET_BATCH_BYTES = 512 << 10;

    /** Leaves space for the bridge's headers in a batch of 1 MiB. */
    private static final int MAX_RECORD_BYTES = 1_000_000;

    /** The batch header and the length prefixes, which do not count as content. */
    private static final int MAX_FRAMING_BYTES = 4_096;

    private final ArrayDeque<ConsumerRecord<byte[], byte[]>> pendingRecords = new ArrayDeque<>();
    private final BridgeTask task;
    private final SourcePosition position;
    private long progressMs;

    /** {@code position} has the source partitions of this partition, and is updated in place. */
    ImportedPartition(BridgeTask task, SourcePosition position, long progressMs) {
        this.task = task;
        this.position = position;
        this.progressMs = progressMs;
    }

    void addRecord(ConsumerRecord<byte[], byte[]> record) {
        pendingRecords.add(record);
    }

    boolean hasPendingRecords() {
        return !pendingRecords.isEmpty();
    }

    /** {@code polled} and {@code polledProgressMs} are valid after all pending records. */
    List<SimpleRecord> takeBatch(SourcePosition polled, long polledProgressMs) {
        List<SimpleRecord> batch = new ArrayList<>();
        for (long batchBytes = 0; hasPendingRecords(); ) {
            SimpleRecord converted = convertRecord(pendingRecords.element());
            batchBytes += estimateBytes(converted);
            if (batchBytes > TARGET_BATCH_BYTES && !batch.isEmpty()) {
                break;
            }
            ConsumerRecord<byte[], byte[]> record = pendingRecords.remove();
            position.nextOffsets()
                    .put(record.partition(), new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
            batch.add(converted);
        }
        if (!hasPendingRecords()) {
            position.nextOffsets().replaceAll(polled.nextOffsets()::getOrDefault);
            progressMs = Math.max(progressMs, polledProgressMs);
        }
        addHeaders(batch);
        return batch;
    }

    /** A job skips a record with progress and no value, so a source record without a value cannot carry the headers. */
    private void addHeaders(List<SimpleRecord> batch) {
        SimpleRecord last = batch.isEmpty() || batch.get(batch.size() - 1).value() == null
                ? new SimpleRecord(System.currentTimeMillis(), (byte[]) null)
                : batch.remove(batch.size() - 1);
        List<Header> headers = new ArrayList<>(List.of(last.headers()));
        headers.add(position.formatHeader());
        headers.addAll(formatProgressHeaders(task, progressMs));
        batch.add(new SimpleRecord(last.timestamp(), last.key(), last.value(), headers.toArray(Header[]::new)));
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

    static int estimateBytes(SimpleRecord record) {
        return AbstractRecords.estimateSizeInBytesUpperBound(
                RecordBatches.MAGIC, CompressionType.NONE, record.key(), record.value(), record.headers());
    }
}
