package dev.gangway.localrun;

import dev.gangway.localrun.sort.RecordBlocks;
import dev.gangway.localrun.sort.RecordMerger;
import dev.gangway.operators.BatchSink;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/**
 * Runs one key group of a stage over its whole sorted input, in the thread that created it. Its barriers depend only on
 * that input, so its rows have the same order on every host.
 */
final class KeyGroupRun implements BatchSink {
    private static final int ROUTED_BYTES = 384 << 10;
    private static final int MAX_RECORD_BYTES = 2 << 10;
    private static final int MAX_EMIT_WORK = 1 << 16;

    /** The buffers of a run whose stage sends records. Each routed record is buffered twice, and has two sort entries. */
    static final int BUFFER_BYTES = 4 * ROUTED_BYTES;

    private final int keyGroup;
    private final FileShuffle.Router router;
    private final StageOperator operator;
    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final @Nullable KeyGroupState state;
    private final RowFormatter formatter;
    private final RecordBlocks.Sink rows;
    private final RecordCursor cursor = new RecordCursor();
    private ByteWriter block = new ByteWriter(0);
    private int maxChangelogBytes;

    KeyGroupRun(Stage stage, int keyGroup, FileShuffle shuffle, RowFormatter formatter, RecordBlocks.Sink rows) {
        this.keyGroup = keyGroup;
        router = shuffle.createRouter(ROUTED_BYTES);
        this.formatter = formatter;
        this.rows = rows;
        // Above the rank of every chunk of the source.
        router.setProducerRank((stage.getStageId() + 1L) << Integer.SIZE | keyGroup);
        StepCounts counts = new StepCounts();
        counts.setStartMs(Long.MAX_VALUE);
        operator = stage.createOperator(new OperatorContext(router, counts, true));
        state = stage.createState(keyGroup, Watermarks.MIN, memory);
    }

    /** Returns about the largest size that the state and the changelog's buffers had. */
    long processInput(RecordMerger sortedInput) {
        long peakBytes = 0;
        BarrierInput input = new BarrierInput(sortedInput);
        while (input.startBarrier()) {
            operator.processRecords(keyGroup, input, state, this::applyChangelog, this);
            operator.flushRecords();
            while (state instanceof DeferredState deferred
                    && !deferred.emitRows(input.getWatermark(), MAX_EMIT_WORK, this)) {
                peakBytes = Math.max(peakBytes, memory.getUsedBytes());
            }
            peakBytes = Math.max(peakBytes, memory.getUsedBytes());
            if (state != null && sortedInput.hasRecord()) {
                state.releaseUndoHistory(input.getWatermark());
            }
        }
        router.flushRecords();
        rows.writeBlock(block);
        // The writer of a batch has two buffers, which grow by doubling.
        return peakBytes + 4L * maxChangelogBytes;
    }

    private void applyChangelog(int partition, byte[] batch, int offset, int length) {
        maxChangelogBytes = Math.max(maxChangelogBytes, length);
        if (state instanceof DeferredState) {
            state.applyChangelog(batch, offset, length);
        }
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
