package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.source.CollectingSink.Result;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A regular producer has one delayed batch and then pauses. The rules of state version 1 make the record after the
 * pause late, and those of version 2 do not.
 */
class CheckpointUpgradeTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final int REGULAR_COUNT = 22;
    private static final long DELAYED_APPEND_MS = START_MS + 50 * (REGULAR_COUNT - 1) + 70;
    private static final long BACKLOG_EVENT_MS = DELAYED_APPEND_MS + 10;
    private static final long BACKLOG_APPEND_MS = DELAYED_APPEND_MS + 1000;

    private final CollectingSink sink = new CollectingSink();
    private final SourceOperator source = new SourceOperator(SourceJobs.createJsonJob(), sink);

    /** With the new rules the record would be on time, below the committed watermark, and dropped as committed. */
    @Test
    void replayRepeatsDecisionsOfVersion1InEveryLaterAttempt() {
        long committedWatermark = BACKLOG_EVENT_MS + 500;
        SourceCheckpoint rewritten = source.restoreReader(createVersion1Checkpoint(), committedWatermark)
                .takeCheckpoint(committedWatermark);

        for (SourceCheckpoint checkpoint : List.of(createVersion1Checkpoint(), rewritten)) {
            sink.results.clear();
            readInput(source.restoreReader(checkpoint, committedWatermark));

            assertThat(sink.getClasses()).containsExactly("late");
            assertThat(sink.results.get(0).effectiveTime()).isEqualTo(BACKLOG_APPEND_MS - SourceJobs.DISORDER_MS);
        }
    }

    @Test
    void newRulesApplyAboveTheWatermarkThatVersion1Committed() {
        long firstWatermark = START_MS - 1000;
        SourceCheckpoint rewritten =
                source.restoreReader(createVersion1Checkpoint(), firstWatermark).takeCheckpoint(firstWatermark);

        readInput(source.restoreReader(rewritten, BACKLOG_EVENT_MS - 100));

        Result backlogResult = sink.results.get(sink.results.size() - 1);
        assertThat(backlogResult.recordClass()).isEqualTo("on_time");
        assertThat(backlogResult.effectiveTime()).isEqualTo(BACKLOG_EVENT_MS);
    }

    /**
     * With the new rules the timeout would have ended, and the committed record would be emitted again, as a late one.
     */
    @Test
    void replayRestartsFailoverTimeoutAsVersion1Did() {
        long returnMs = START_MS + 60_000;
        PartitionReader reader = source.restoreReader(createVersion1Checkpoint(), START_MS + 10_000);
        readRegularRecords(reader);
        List<LogEvent> outages = Stream.of(DELAYED_APPEND_MS, START_MS + 30_000)
                .map(timeMs -> new LogEvent(LogEvent.Kind.OUTAGE, timeMs, timeMs - 10, -1))
                .toList();
        reader.readBatches(Unpooled.EMPTY_BUFFER, outages, returnMs);
        readRecord(reader, BACKLOG_EVENT_MS, returnMs);

        assertThat(sink.results).isEmpty();
    }

    @Test
    void activeProducerOfVersion2KeepsItsHold() {
        PartitionReader reader = source.restoreReader(createVersion2Checkpoint(), Watermarks.MIN);
        reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), START_MS + 1000);

        assertThat(reader.getWatermark()).isEqualTo(START_MS - SourceJobs.DISORDER_MS);
    }

    /** Producers 1 and 2, both active, with their last batch at {@link #START_MS}. */
    private static SourceCheckpoint createVersion2Checkpoint() {
        ByteWriter state = new ByteWriter(128);
        state.writeByte(2);
        // The end offset and the reader's clock; the watermark, its clock, and three times that are not set.
        LongStream.of(
                        Long.MAX_VALUE,
                        START_MS,
                        START_MS - SourceJobs.DISORDER_MS,
                        START_MS,
                        Watermarks.MIN,
                        Watermarks.MIN,
                        Watermarks.MIN)
                .forEach(state::writeZigzag);
        state.writeVarint(2);
        for (long producerId = 1; producerId <= 2; producerId++) {
            state.writeZigzag(producerId);
            state.writeByte(0);
            // Five times, as distances from the clock; then credit, long gaps, protection and regular run.
            LongStream.of(0, 0, 0, 0, START_MS - Watermarks.MIN).forEach(state::writeZigzag);
            LongStream.of(3000, 0, 0, 900).forEach(state::writeVarint);
        }
        return new SourceCheckpoint(0, 0, state.toByteArray());
    }

    private static void readRegularRecords(PartitionReader reader) {
        for (int index = 0; index < REGULAR_COUNT; index++) {
            readRecord(reader, START_MS + 50L * index - 20, START_MS + 50L * index);
        }
    }

    private static void readInput(PartitionReader reader) {
        readRegularRecords(reader);
        readRecord(reader, DELAYED_APPEND_MS - 20, DELAYED_APPEND_MS);
        readRecord(reader, BACKLOG_EVENT_MS, BACKLOG_APPEND_MS);
    }

    private static void readRecord(PartitionReader reader, long eventTimeMs, long appendTimeMs) {
        long offset = reader.getNextOffset();
        List<byte[]> values = List.of(InputBatches.encodeEvent(offset, eventTimeMs));
        reader.readBatches(InputBatches.createBatch(offset, appendTimeMs, values), List.of(), appendTimeMs);
    }

    /** A reader at offset 0 that has seen nothing. */
    private static SourceCheckpoint createVersion1Checkpoint() {
        ByteWriter state = new ByteWriter(64);
        state.writeByte(1);
        state.writeZigzag(Long.MAX_VALUE);
        // The reader's clock; then the watermark, its clock, the last outage and the end of the wait.
        for (int field = 0; field < 5; field++) {
            state.writeZigzag(Watermarks.MIN);
        }
        state.writeVarint(0);
        return new SourceCheckpoint(0, 0, state.toByteArray());
    }
}
