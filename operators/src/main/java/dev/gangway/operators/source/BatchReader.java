package dev.gangway.operators.source;

import dev.gangway.operators.StartCheck;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.operators.format.decoder.WriterSchemas;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.protocol.log.BatchDecompressor;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.registry.SchemaPrefix;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Splits a record batch into values for the classifier. Every offset of the batch yields exactly one result, unless it only has a bridge's progress. */
final class BatchReader {
    private static final int MAX_REQUESTED_IDS = 4096;

    /** Bounds the decompressed records that one search for the unknown ids of later batches reads. */
    private static final int MAX_LOOKAHEAD_BYTES = 1 << 20;

    private final RecordClassifier classifier;
    private final StartCheck startCheck;
    private final ByteWriter storedRecords = new ByteWriter(0);
    private final BatchDecompressor decompressor = new BatchDecompressor();
    private final RecordCursor cursor = new RecordCursor();
    private final BatchSummary summary = new BatchSummary();

    private final @Nullable WriterSchemas schemas;

    /** The size of the records that {@link #requireSchemas} has opened for the next {@link #readBatch}, or -1. */
    private int openedBytes = -1;

    BatchReader(RecordClassifier classifier, @Nullable WriterSchemas schemas, StartCheck startCheck) {
        this.startCheck = startCheck;
        this.classifier = classifier;
        this.schemas = schemas;
    }

    /** Precedes {@link #readBatch}, so that a batch is read completely or not at all. Throws {@link UnknownSchemasException}. */
    void requireSchemas(ByteBuf batches, int index) {
        if (schemas == null) {
            return;
        }
        long appendTimeMs = batches.getLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET);
        schemas.startBatch(appendTimeMs);
        Set<Integer> unknownIds = new LinkedHashSet<>();
        int recordBytes = collectUnknownIds(schemas, batches, index, unknownIds);
        if (!unknownIds.isEmpty()) {
            // A request for each batch would cost a metadata commit for each.
            int nextIndex = index + RecordBatches.getSize(batches, index);
            long scannedBytes = 0;
            long lastAppendTimeMs = appendTimeMs;
            while (recordBytes >= 0
                    && nextIndex < batches.writerIndex()
                    && scannedBytes < MAX_LOOKAHEAD_BYTES
                    && unknownIds.size() < MAX_REQUESTED_IDS) {
                recordBytes = collectUnknownIds(schemas, batches, nextIndex, unknownIds);
                scannedBytes += recordBytes;
                lastAppendTimeMs =
                        Math.max(lastAppendTimeMs, batches.getLong(nextIndex + RecordBatches.MAX_TIMESTAMP_OFFSET));
                nextIndex += RecordBatches.getSize(batches, nextIndex);
            }
            throw new UnknownSchemasException(
                    unknownIds.stream().mapToInt(Integer::intValue).toArray(), appendTimeMs, lastAppendTimeMs);
        }
        if (recordBytes >= 0) {
            cursor.wrapRecords(cursor.getArray(), 0, recordBytes);
            openedBytes = recordBytes;
        }
    }

    /** Returns the size of the batch's records, or -1 if it is undecodable, which {@link #readBatch} reports. */
    private int collectUnknownIds(WriterSchemas knownSchemas, ByteBuf batches, int index, Set<Integer> unknownIds) {
        int recordBytes;
        try {
            int attributes = batches.getShort(index + RecordBatches.ATTRIBUTES_OFFSET);
            recordBytes = openRecords(batches, index, attributes & RecordBatches.COMPRESSION_MASK);
            cursor.validateRecordCount(batches.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1L);
        } catch (MalformedDataException e) {
            return -1;
        }
        while (cursor.hasNextRecord() && unknownIds.size() < MAX_REQUESTED_IDS) {
            int id = readSchemaId();
            if (id != SchemaPrefix.NO_ID && !knownSchemas.isDecided(id)) {
                unknownIds.add(id);
            }
        }
        return recordBytes;
    }

    private int readSchemaId() {
        try {
            cursor.readNextRecord();
        } catch (MalformedDataException e) {
            return SchemaPrefix.NO_ID;
        }
        return SchemaPrefix.readId(cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
    }

    /** Reads the batch at {@code index} from {@code state.nextOffset} on, and advances that offset. Returns the batch's decompressed size. */
    int readBatch(ByteBuf batches, int index, PartitionState state) {
        long baseOffset = batches.getLong(index + RecordBatches.BASE_OFFSET_OFFSET);
        long recordCount = batches.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1L;
        long endOffset = Math.min(baseOffset + recordCount, state.endOffset);
        long appendTimeMs = batches.getLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET);
        int attributes = batches.getShort(index + RecordBatches.ATTRIBUTES_OFFSET);
        summary.resetSummary(
                batches.getLong(index + RecordBatches.PRODUCER_ID_OFFSET),
                appendTimeMs,
                batches.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET),
                attributes);

        int decodedBytes = RecordBatches.getSize(batches, index);
        String batchFailure = null;
        try {
            int recordBytes = openedBytes >= 0
                    ? openedBytes
                    : openRecords(batches, index, attributes & RecordBatches.COMPRESSION_MASK);
            openedBytes = -1;
            decodedBytes = RecordBatches.HEADER_BYTES + recordBytes;
            cursor.validateRecordCount(recordCount);
        } catch (MalformedDataException e) {
            batchFailure = "undecodable record batch: " + e.getDetail();
        }
        if (batchFailure == null) {
            readRecords(
                    state,
                    baseOffset,
                    endOffset,
                    state.readsOutput ? batches.getLong(index + RecordBatches.BASE_TIMESTAMP_OFFSET) : appendTimeMs);
        } else {
            for (long offset = Math.max(baseOffset, state.nextOffset); offset < endOffset; offset++) {
                classifier.reportMalformed(state, offset, batchFailure);
            }
        }
        if (startCheck.appliesTo(appendTimeMs)
                && state.hasLiveWatermark(baseOffset)
                && state.backlogDetector.observeBatch(summary)) {
            startCheck.markAmbiguous();
        }
        state.nextOffset = endOffset;
        state.watermark.observeBatch(summary);
        return decodedBytes;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The records start at index 0 of their array.
    private int openRecords(ByteBuf batches, int index, int codec) {
        int length = RecordBatches.getSize(batches, index) - RecordBatches.HEADER_BYTES;
        storedRecords.clear();
        storedRecords.reserveBytes(length);
        batches.getBytes(index + RecordBatches.HEADER_BYTES, storedRecords.getArray(), 0, length);
        if (codec == 0) {
            cursor.wrapRecords(storedRecords.getArray(), 0, length);
            return length;
        }
        try {
            ByteBuffer records = decompressor.decompressRecords(codec, storedRecords.getArray(), length);
            cursor.wrapRecords(records.array(), 0, records.limit());
            return records.limit();
        } catch (IOException e) {
            throw new MalformedDataException(String.valueOf(e.getMessage()));
        }
    }

    /** The rows of another job have their own timestamps, relative to {@code batchTimeMs}. */
    private void readRecords(PartitionState state, long baseOffset, long endOffset, long batchTimeMs) {
        for (long offset = baseOffset; offset < endOffset; offset++) {
            long appendTimeMs = batchTimeMs + (state.readsOutput ? cursor.peekTimestampDelta() : 0);
            try {
                cursor.readNextRecord();
            } catch (MalformedDataException e) {
                if (offset >= state.nextOffset) {
                    classifier.reportMalformed(state, offset, "undecodable record: " + e.getDetail());
                }
                continue;
            }
            if (offset == endOffset - 1 || cursor.getValueLength() < 0) {
                summary.setBridgeProgressMs(cursor.readProgressMs());
                if (cursor.getValueLength() < 0 && summary.getBridgeProgressMs() != ProgressHeader.NONE) {
                    continue;
                }
            }
            if (offset >= state.nextOffset) {
                if (state.readsOutput) {
                    state.watermark.advanceClock(appendTimeMs);
                }
                classifier.classifyRecord(state, offset, appendTimeMs, cursor, summary);
            }
        }
    }
}
