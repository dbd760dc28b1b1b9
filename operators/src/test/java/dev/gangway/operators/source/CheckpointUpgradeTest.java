package dev.gangway.operators.source;

import static dev.gangway.operators.source.SourceJobs.DISORDER_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints and input of earlier releases. */
class CheckpointUpgradeTest {
    private static final long START_MS = 1_800_000_000_000L;

    private final CollectingSink sink = new CollectingSink();
    private final SourceOperator source = new SourceOperator(SourceJobs.createJsonJob(), sink);

    /** Up to version 6, every reader began with the rules of release 0.2.0. */
    private static SourceCheckpoint createInitialCheckpoint(int version, long lastOutageMs, int producerCount) {
        ByteWriter state = new ByteWriter(128);
        state.writeByte(version);
        // The end offset, the reader's clock, and the end of that release's classes.
        LongStream.of(Long.MAX_VALUE, START_MS, Watermarks.MIN).forEach(state::writeZigzag);
        state.writeByte(0);
        LongStream.of(START_MS - DISORDER_MS, START_MS, lastOutageMs, Watermarks.MIN, Watermarks.MIN)
                .forEach(state::writeZigzag);
        state.writeVarint(producerCount);
        return new SourceCheckpoint(0, 0, state.toByteArray());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void onlyAProducerOrAnOutageNeedsTheLegacyWatermark(int version) {
        assertThat(createInitialCheckpoint(version, Watermarks.MIN, 0).hasLegacyWatermark())
                .isFalse();
        assertThat(createInitialCheckpoint(version, Watermarks.MIN, 1).hasLegacyWatermark())
                .isTrue();
        assertThat(createInitialCheckpoint(version, START_MS, 0).hasLegacyWatermark())
                .isTrue();
    }

    @Test
    void readerWithoutInputContinuesAndIgnoresTheReadClockAsBefore() {
        SourceCheckpoint rewritten = source.restoreReader(createInitialCheckpoint(6, Watermarks.MIN, 0), Watermarks.MIN)
                .takeCheckpoint(Watermarks.MIN);
        PartitionReader reader = source.restoreReader(rewritten, Watermarks.MIN);
        assertThat(rewritten.hasLegacyWatermark()).isFalse();
        assertThat(rewritten.readClockMs()).isEqualTo(START_MS);
        assertThat(reader.getWatermark()).isEqualTo(START_MS - DISORDER_MS);

        reader.readSlice(Unpooled.EMPTY_BUFFER, List.of(), START_MS + 1_000, START_MS, Long.MAX_VALUE);

        assertThat(reader.getWatermark()).isEqualTo(START_MS + 1_000 - DISORDER_MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30_000})
    void backlogAfterAnOutageOfRelease020IsOnTime(long repeatedForMs) {
        PartitionReader reader = source.startReader(0, 0, Long.MAX_VALUE);
        for (long timeMs = START_MS - 1_000; timeMs <= START_MS; timeMs += 10) {
            readRecord(reader, timeMs, timeMs);
        }
        long clockMs = START_MS + 60_000;
        reportOutage(reader, START_MS, clockMs);
        for (long endMs = clockMs + repeatedForMs; clockMs < endMs; clockMs += 200) {
            reportOutage(reader, clockMs + 199, clockMs + 200);
        }

        clockMs += 1_000;
        for (long timeMs = START_MS + 10; timeMs < clockMs; timeMs += 100) {
            readRecord(reader, timeMs, ++clockMs);
        }

        assertThat(sink.getClasses()).hasSizeGreaterThan(700).containsOnly("on_time");
    }

    private static void reportOutage(PartitionReader reader, long sinceMs, long timeMs) {
        reader.readBatches(
                Unpooled.EMPTY_BUFFER, List.of(new LogEvent(LogEvent.Kind.OUTAGE, timeMs, sinceMs, -1)), timeMs);
    }

    private static void readRecord(PartitionReader reader, long eventTimeMs, long appendTimeMs) {
        long offset = reader.getNextOffset();
        List<byte[]> values = List.of(InputBatches.encodeEvent(offset, eventTimeMs));
        reader.readBatches(InputBatches.createBatch(offset, appendTimeMs, values), List.of(), appendTimeMs);
    }
}
