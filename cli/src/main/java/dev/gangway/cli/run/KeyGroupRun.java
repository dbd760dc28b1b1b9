package dev.gangway.cli.run;

import dev.gangway.cli.run.sort.RecordBlocks;
import dev.gangway.cli.run.sort.RecordMerger;
import dev.gangway.operators.BatchSink;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.operators.format.RecordCursor;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.SortedRecords;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/**
 * Runs one key group of a stage over its whole sorted input, in the thread that created it. Its barriers depend only on
 * that input, so its rows have the same order on every host.
 */
final class KeyGroupRun implements BatchSink {
    private static final int BARRIER_BYTES = 64 << 10;
    private static final int ROUTED_BYTES = 384 << 10;
    private static final int MAX_RECORD_BYTES = 2 << 10;
    private static final int MAX_EMIT_WORK = 1 << 16;

    /** The buffers of a run whose stage sends records. Each routed record is buffered twice, and has two sort entries. */
    static final int BUFFER_BYTES = 4 * ROUTED_BYTES;

    private final int keyGroup;
    private final long producerRank;
    private final FileShuffle.Router router;
    private final StageOperator operator;
    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final @Nullable KeyGroupState state;
    private final RowFormatter formatter;
    private final RecordBlocks.Sink rows;
    private final RecordCursor cursor = new RecordCursor();
    private ByteWriter block = new ByteWriter(0);

    KeyGroupRun(Stage stage, int keyGroup, FileShuffle.Router router, RowFormatter formatter, RecordBlocks.Sink rows) {
        this.keyGroup = keyGroup;
        this.router = router;
        this.formatter = formatter;
        this.rows = rows;
        // Above the rank of every chunk of the source.
        producerRank = (stage.getStageId() + 1L) << Integer.SIZE | keyGroup;
        StepCounts counts = new StepCounts();
        counts.setStartMs(Long.MAX_VALUE);
        operator = stage.createOperator(new OperatorContext(router, counts, true));
        state = stage.createState(keyGroup, Watermarks.MIN, memory);
    }

    /** Returns the largest size that the state and the input of a barrier had. */
    long processInput(RecordMerger input) {
        SortedRecords records = new SortedRecords();
        long peakBytes = 0;
        while (input.hasRecord()) {
            long watermark = readUntilBarrier(input, records);
            int inputBytes = records.getByteCount();
            advanceWatermark(records, watermark);
            // The operator copies its input to a changelog batch.
            peakBytes = Math.max(peakBytes, memory.getUsedBytes() + 2L * inputBytes);
            if (state != null && input.hasRecord()) {
                state.releaseUndoHistory(watermark);
            }
            if (router.getByteCount() >= ROUTED_BYTES) {
                router.flushRecords(producerRank);
            }
        }
        router.flushRecords(producerRank);
        rows.writeBlock(block);
        return peakBytes;
    }

    /** Returns the barrier's watermark, which is a step boundary. */
    private static long readUntilBarrier(RecordMerger input, SortedRecords records) {
        for (long lastTime = Watermarks.MIN; input.hasRecord(); input.moveToNext()) {
            if (records.getByteCount() >= BARRIER_BYTES && Watermarks.roundDownToStep(input.getTime()) > lastTime) {
                return Watermarks.roundDownToStep(input.getTime());
            }
            lastTime = input.getTime();
            records.addRecord(input.getArray(), input.getOffset(), input.getLength());
        }
        return Watermarks.MAX;
    }

    private void advanceWatermark(SortedRecords records, long watermark) {
        if (state instanceof DeferredState deferred) {
            BatchSink changelog = (partition, batch, offset, length) -> deferred.applyChangelog(batch, offset, length);
            operator.processRecords(keyGroup, records, state, changelog, this);
            while (!deferred.emitRows(watermark, MAX_EMIT_WORK, this)) {
                // Each call does a bounded amount of work.
            }
        } else {
            operator.processRecords(keyGroup, records, state, (partition, batch, offset, length) -> {}, this);
        }
        operator.flushRecords();
    }

    /** Formats a batch of rows. Consecutive rows with one time share a record, which the merge copies at once. */
    @Override
    public void writeBatch(int partition, byte[] batch, int offset, int length) {
        long baseTime = RecordBatchWriter.readBaseTimestampMs(batch, offset);
        for (cursor.wrapBatch(batch, offset, length); cursor.hasNextRecord(); ) {
            long timeDelta = cursor.peekTimestampDelta();
            int start = RecordBlocks.startRecord(block, baseTime + timeDelta);
            do {
                cursor.readNextRecord();
                formatter.writeRow(batch, cursor.getValueOffset(), cursor.getValueLength(), block);
                block.writeByte('\n');
            } while (cursor.hasNextRecord()
                    && block.getLength() - start < MAX_RECORD_BYTES
                    && cursor.peekTimestampDelta() == timeDelta);
            RecordBlocks.finishRecord(block, start);
            if (block.getLength() >= RecordBlocks.BLOCK_BYTES) {
                block = rows.writeBlock(block);
            }
        }
    }
}
