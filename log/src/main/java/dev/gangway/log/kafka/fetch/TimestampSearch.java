package dev.gangway.log.kafka.fetch;

import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.node.PartitionService.TimestampResult;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.Record;
import org.apache.kafka.common.record.RecordBatch;
import org.apache.kafka.common.record.TimestampType;

/**
 * Finds records of one partition by timestamp. The log's index has only the largest timestamp up to each batch, and the
 * records of an output batch have timestamps of their own.
 */
final class TimestampSearch {
    private static final TimestampResult NOT_FOUND = new TimestampResult(Status.OK, -1, -1);

    private final PartitionService service;
    private final int topicId;
    private final int partition;

    TimestampSearch(PartitionService service, int topicId, int partition) {
        this.service = service;
        this.topicId = topicId;
        this.partition = partition;
    }

    /** The first record whose timestamp is at least {@code timestampMs}. The offset is -1 if there is none. */
    void findFirstRecord(long timestampMs, Consumer<TimestampResult> callback) {
        service.findOffset(topicId, partition, timestampMs, batch -> {
            if (batch.status() != Status.OK || batch.offset() < 0) {
                callback.accept(batch);
            } else {
                scanBatches(batch.offset(), timestampMs, callback);
            }
        });
    }

    /** The first record with the largest timestamp, which the last batch has. */
    void findNewestRecord(Consumer<TimestampResult> callback) {
        PartitionService.OffsetRange range = service.getOffsetRange(topicId, partition);
        if (range.status() != Status.OK || range.startOffset() == range.endOffset()) {
            callback.accept(new TimestampResult(range.status(), -1, -1));
            return;
        }
        readBatch(range.endOffset() - 1, callback, batch -> findFirstRecord(batch.maxTimestamp(), callback));
    }

    private void scanBatches(long offset, long timestampMs, Consumer<TimestampResult> callback) {
        readBatch(offset, callback, batch -> {
            if (batch.maxTimestamp() >= timestampMs && batch.timestampType() == TimestampType.LOG_APPEND_TIME) {
                callback.accept(new TimestampResult(Status.OK, batch.baseOffset(), batch.maxTimestamp()));
                return;
            }
            if (batch.maxTimestamp() >= timestampMs) {
                for (Record record : batch) {
                    if (record.timestamp() >= timestampMs) {
                        callback.accept(new TimestampResult(Status.OK, record.offset(), record.timestamp()));
                        return;
                    }
                }
            }
            scanBatches(batch.nextOffset(), timestampMs, callback);
        });
    }

    /** Calls {@code onBatch} with the batch that contains {@code offset}, or else {@code onFailure}. */
    private void readBatch(long offset, Consumer<TimestampResult> onFailure, Consumer<RecordBatch> onBatch) {
        service.readPartition(topicId, partition, offset, 1, result -> {
            ByteBuf batches = result.batches();
            try {
                if (result.status() != Status.OK) {
                    // Retention may have passed the offset meanwhile. The client retries NOT_LEADER.
                    onFailure.accept(new TimestampResult(Status.NOT_LEADER, -1, -1));
                } else if (!batches.isReadable()) {
                    onFailure.accept(NOT_FOUND);
                } else {
                    onBatch.accept(
                            MemoryRecords.readableRecords(batches.nioBuffer().slice())
                                    .firstBatch());
                }
            } finally {
                batches.release();
            }
        });
    }
}
