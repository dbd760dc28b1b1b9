package dev.gangway.operators.source;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.operators.format.decoder.WriterSchemas;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.protocol.log.BatchDecompressor;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.registry.SchemaPrefix;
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
    private final ByteWriter storedRecords = new ByteWriter(0);
    private final BatchDecompressor decompressor = new BatchDecompressor();
    private final RecordCursor cursor = new RecordCursor();
    private final BatchSummary summary = new BatchSummary();

    private final @Nullable WriterSchemas schemas;

    /** The size of the records that {@link #requireSchemas} has opened for the next {@link #readBatch}, or -1. */
    private int openedBytes = -1;
    /** Where the opened records start in the cursor's array. */
    private int recordsOffset;

    BatchReader(RecordClassifier classifier, @Nullable WriterSchemas schemas) {
        this.classifier = classifier;
        this.schemas = schemas;
    }

    /** Precedes {@link #readBatch}, so that a batch is read completely or not at all. Throws {@link UnknownSchemasException}, and may then have moved {@code batch}. */
    void requireSchemas(InputBatch batch) {
        if (schemas == null) {
            return;
        }
        long appendTimeMs = batch.getAppendTimeMs();
        schemas.startBatch(appendTimeMs);
        Set<Integer> unknownIds = new LinkedHashSet<>();
        int recordBytes = collectUnknownIds(schemas, batch, unknownIds);
        if (!unknownIds.isEmpty()) {
            // A request for each batch would cost a metadata commit for each.
            long scannedBytes = 0;
            long lastAppendTimeMs = appendTimeMs;
            while (recordBytes >= 0
                    && scannedBytes < MAX_LOOKAHEAD_BYTES
                    && unknownIds.size() < MAX_REQUESTED_IDS
                    && batch.moveToNext()) {
                recordBytes = collectUnknownIds(schemas, batch, unknownIds);
                scannedBytes += recordBytes;
                lastAppendTimeMs = Math.max(lastAppendTimeMs, batch.getAppendTimeMs());
            }
            throw new UnknownSchemasException(
                    unknownIds.stream().mapToInt(Integer::intValue).toArray(), appendTimeMs, lastAppendTimeMs);
        }
        if (recordBytes >= 0) {
            cursor.wrapRecords(cursor.getArray(), recordsOffset, recordBytes);
            openedBytes = recordBytes;
        }
    }

    /** Returns the size of the batch's records, or -1 if it is undecodable, which {@link #readBatch} reports. */
    private int collectUnknownIds(WriterSchemas knownSchemas, InputBatch batch, Set<Integer> unknownIds) {
        int recordBytes;
        try {
            recordBytes = openRecords(batch);
            cursor.validateRecordCount(batch.getRecordCount());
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

    /** Reads the batch from {@code state.nextOffset} on, and advances that offset. Returns the batch's decompressed size. */
    int readBatch(InputBatch batch, PartitionState state) {
        long baseOffset = batch.getBaseOffset();
        long endOffset = Math.min(baseOffset + batch.getRecordCount(), state.endOffset);
        long appendTimeMs = batch.getAppendTimeMs();
        summary.resetSummary(batch.getProducerId(), appendTimeMs, batch.getBaseSequence(), batch.getAttributes());
        state.startBatch(summary, baseOffset);
        int decodedBytes = batch.getSize();
        String batchFailure = null;
        try {
            int recordBytes = openedBytes >= 0 ? openedBytes : openRecords(batch);
            openedBytes = -1;
            decodedBytes = RecordBatches.HEADER_BYTES + recordBytes;
            cursor.validateRecordCount(batch.getRecordCount());
        } catch (MalformedDataException e) {
            batchFailure = "undecodable record batch: " + e.getDetail();
        }
        if (batchFailure == null) {
            readRecords(state, baseOffset, endOffset, state.readsOutput ? batch.getBaseTimestampMs() : appendTimeMs);
        } else {
            for (long offset = Math.max(baseOffset, state.nextOffset); offset < endOffset; offset++) {
                classifier.reportMalformed(state, offset, batchFailure);
            }
        }
        state.nextOffset = endOffset;
        state.watermark.observeBatch(summary);
        return decodedBytes;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The records start at index 0 of their array.
    private int openRecords(InputBatch batch) {
        int length = batch.getSize() - RecordBatches.HEADER_BYTES;
        int codec = batch.getAttributes() & RecordBatches.COMPRESSION_MASK;
        recordsOffset = codec == 0 ? batch.getRecordsOffset() : 0;
        if (codec == 0) {
            cursor.wrapRecords(batch.getArray(), recordsOffset, length);
            return length;
        }
        storedRecords.clear();
        storedRecords.writeBytes(batch.getArray(), batch.getRecordsOffset(), length);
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
        long runEndOffset = baseOffset;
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
                if (offset >= runEndOffset) {
                    if (state.readsOutput) {
                        state.watermark.advanceClock(appendTimeMs);
                    }
                    classifier.startRun(state, offset, appendTimeMs);
                    runEndOffset = state.readsOutput || state.isBackfilled(offset) ? offset + 1 : endOffset;
                }
                classifier.classifyValue(
                        state, offset, cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength(), summary);
            }
        }
    }
}
