package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.CollectingSink.Result;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.log.LogEvent;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A job pins offsets, so retention may delete the log events before a checkpoint's first batch. A replay of that batch
 * must not need them.
 */
class ReplayAfterRetentionTest {
    private static final long PRODUCER_ID = 7;
    private static final long START_MS = 1_800_000_000_000L;
    private static final long GAP_MS = 80;
    private static final int EARLIER_BATCH_COUNT = 20;
    private static final long LAST_APPEND_MS = START_MS + GAP_MS * (EARLIER_BATCH_COUNT - 1);
    private static final long RETURN_MS = LAST_APPEND_MS + 1500;

    private final CollectingSink sink = new CollectingSink();
    private final SourceOperator source = new SourceOperator(SourceJobs.createJsonJob(), sink);

    /** 600 batches exceed the reader's limit of replay points. */
    @ParameterizedTest
    @CsvSource({"PRODUCER_PAUSED, 1", "PRODUCER_CLOSED, 1", "OUTAGE, 1", "PRODUCER_PAUSED, 600"})
    void replayNeedsNoEventBeforeItsFirstBatch(LogEvent.Kind kind, int laterBatchCount) {
        PartitionReader reader = source.startReader(0, 0, Long.MAX_VALUE);
        for (int offset = 0; offset < EARLIER_BATCH_COUNT; offset++) {
            long timeMs = START_MS + GAP_MS * offset;
            reader.readBatches(createSparseBatch(offset, timeMs, timeMs), List.of(), timeMs);
        }
        long committedWatermark = LAST_APPEND_MS + 1;
        assertThat(reader.takeCheckpoint(committedWatermark).offset()).isEqualTo(EARLIER_BATCH_COUNT);
        ByteBuf laterBatches = Unpooled.buffer();
        for (int index = 0; index < laterBatchCount; index++) {
            long timeMs = RETURN_MS + GAP_MS * index;
            long eventTimeMs = index == 0 ? LAST_APPEND_MS + GAP_MS : timeMs;
            laterBatches.writeBytes(createSparseBatch(EARLIER_BATCH_COUNT + index, eventTimeMs, timeMs));
        }
        long endClockMs = RETURN_MS + GAP_MS * laterBatchCount;
        LogEvent event = new LogEvent(kind, LAST_APPEND_MS + 31, LAST_APPEND_MS + 30, PRODUCER_ID);
        sink.results.clear();
        reader.readBatches(laterBatches, List.of(event), endClockMs);
        List<Result> expectedResults = List.copyOf(sink.results);
        SourceCheckpoint checkpoint = reader.takeCheckpoint(committedWatermark);
        assertThat(checkpoint.offset()).isEqualTo(EARLIER_BATCH_COUNT);

        sink.results.clear();
        source.restoreReader(checkpoint, committedWatermark).readBatches(laterBatches, List.of(), endClockMs);

        assertThat(sink.results).hasSize(laterBatchCount).isEqualTo(expectedResults);
    }

    private static ByteBuf createSparseBatch(int offset, long eventTimeMs, long appendTimeMs) {
        ByteBuf batch = InputBatches.createBatch(
                offset,
                appendTimeMs,
                PRODUCER_ID,
                Compression.NONE,
                List.of(InputBatches.encodeEvent(offset, eventTimeMs)));
        return InputBatches.addFlags(batch, InputBatches.SPARSE_PRODUCER_FLAG);
    }
}
