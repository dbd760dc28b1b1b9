package dev.gangway.operators.source;

import static dev.gangway.operators.source.InputBatches.createBatch;
import static dev.gangway.operators.source.InputBatches.encodeEvent;
import static dev.gangway.operators.source.SourceJobs.DISORDER_MS;
import static dev.gangway.operators.source.SourceJobs.RETENTION_MS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.source.CollectingSink.Result;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SourceOperatorTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long WATERMARK = NOW - DISORDER_MS;

    private final CollectingSink sink = new CollectingSink();
    private SourceOperator source = new SourceOperator(SourceJobs.createJsonJob(), sink);

    private static List<byte[]> encodeEvents(long... eventTimes) {
        return LongStream.of(eventTimes).mapToObj(time -> encodeEvent(1, time)).toList();
    }

    @Test
    void recordThatWaitedInTheLogsSocketIsClassifiedByTheReadClock() {
        PartitionReader reader = source.startReader(0, 0, Long.MAX_VALUE);
        for (int offset = 0; offset < 2; offset++) {
            long appendTimeMs = NOW + 100L * offset;
            ByteBuf batch = createBatch(offset, appendTimeMs, encodeEvents(appendTimeMs - 70L * offset));
            InputBatches.addFlags(batch, RecordBatches.FAULT_REPORTS_FLAG | RecordBatches.READ_CLOCK_FLAG);
            batch.setLong(RecordBatches.BASE_TIMESTAMP_OFFSET, appendTimeMs - 20);
            reader.readSlice(batch, List.of(), appendTimeMs, appendTimeMs - 20, Long.MAX_VALUE);
        }
        assertThat(sink.results).extracting(Result::effectiveTime).containsExactly(NOW, NOW + 30);
        assertThat(reader.getWatermark()).isEqualTo(NOW + 30);
    }

    private PartitionReader readEvents(long... eventTimes) {
        PartitionReader reader = source.startReader(0, 0, eventTimes.length);
        reader.readBatches(createBatch(0, NOW, encodeEvents(eventTimes)), List.of(), NOW);
        return reader;
    }

    @Test
    void classifiesAtEachBoundary() {
        readEvents(
                NOW + 60_001,
                NOW + 60_000,
                WATERMARK,
                WATERMARK - 1,
                WATERMARK - RETENTION_MS,
                WATERMARK - RETENTION_MS - 1);

        assertThat(sink.getClasses()).containsExactly("future", "on_time", "on_time", "late", "late", "expired");
        assertThat(sink.results)
                .extracting(Result::effectiveTime)
                .containsExactly(WATERMARK, NOW + 60_000, WATERMARK, WATERMARK, WATERMARK, WATERMARK);
        assertThat(source.getCounts().sumCountsBelow(Watermarks.MAX)).isEqualTo(new RecordCounts(4, 0, 0, 1, 1, 0));
    }

    @Test
    void jobWithoutAnEventTimeUsesTheAppendTimeAndWaitsForNoRetry() {
        String schema = """
                {"type": "record", "name": "Event", "fields": [{"name": "id", "type": "long"}, {"name": "card", "type": "long"}]}""";
        FaultReport report = new FaultReport(Set.of(Fault.SILENT_NODE), Set.of(), true, 0, 0);
        List<LogEvent> events = List.of(new LogEvent(LogEvent.Kind.FAULTS, NOW, NOW - 5000, report.encodeReport()));

        PartitionReader jsonReader =
                new SourceOperator(SourceJobs.createAppendTimeJob(null), sink).startReader(0, 0, 0);
        jsonReader.readBatches(createBatch(0, NOW, encodeEvents(0, Long.MAX_VALUE)), events, NOW + 1);
        PartitionReader avroReader =
                new SourceOperator(SourceJobs.createAppendTimeJob(schema), sink).startReader(0, 0, 0);
        avroReader.readBatches(createBatch(0, NOW, List.of(new byte[] {2, 14})), events, NOW + 1);

        assertThat(sink.getClasses()).containsExactly("on_time", "on_time", "on_time");
        assertThat(sink.results).extracting(Result::effectiveTime).containsOnly(NOW);
        assertThat(List.of(jsonReader.getWatermark(), avroReader.getWatermark()))
                .containsOnly(NOW + 1);
    }

    @Test
    void hintsAtTheUnitOfExtremeTimes() {
        PartitionReader reader =
                readEvents(NOW / 1000, NOW * 1000, NOW * 1_000_000, 0, -1, Long.MIN_VALUE, Long.MAX_VALUE);

        assertThat(sink.getClasses())
                .containsExactly("expired", "future", "future", "expired", "expired", "expired", "future");
        assertThat(sink.results.get(0).detail()).contains("like seconds");
        assertThat(sink.results.get(1).detail()).contains("like microseconds");
        assertThat(sink.results.get(2).detail()).contains("like nanoseconds");
        assertThat(sink.results.get(3).detail()).contains("mode: backfill");
        assertThat(sink.results).extracting(Result::id).containsOnly("1");
        assertThat(reader.getWatermark()).isEqualTo(WATERMARK);
    }

    @Test
    void expiryWithoutDeduplicationIgnoresTheWindowSizes() {
        source = new SourceOperator(SourceJobs.createJob(null, JobSpec.Mode.LIVE, false), sink);
        readEvents(WATERMARK - JobSpec.MAX_DURATION_MS, WATERMARK - JobSpec.MAX_DURATION_MS - 1);

        assertThat(sink.getClasses()).containsExactly("late", "expired");
        assertThat(sink.results.get(1).id()).isNull();
    }

    @Test
    void reportsEachMalformedRecordAndKeepsTheOthers() {
        String valid = new String(encodeEvent(1, NOW), ISO_8859_1);
        List<byte[]> values = Arrays.stream(new String[] {
                    valid.substring(0, 18),
                    valid,
                    valid.replace("7", "\"\u00ff\""),
                    null,
                    "",
                    valid.replace("\"id\"", "\"other\""),
                    valid + valid,
                    valid
                })
                .map(text -> text == null ? null : text.getBytes(ISO_8859_1))
                .toList();
        source.startReader(0, 0, 0).readBatches(createBatch(0, NOW, values), List.of(), NOW);

        assertThat(sink.results)
                .containsExactly(
                        new Result(0, "malformed", WATERMARK, "1", "truncated JSON: expected a closing quote"),
                        new Result(1, "on_time", NOW, "1", ""),
                        new Result(2, "malformed", WATERMARK, "1", "field card: invalid UTF-8"),
                        new Result(3, "malformed", WATERMARK, null, "value is null"),
                        new Result(4, "malformed", WATERMARK, null, "value is empty"),
                        new Result(5, "malformed", WATERMARK, null, "field id: missing"),
                        new Result(6, "malformed", WATERMARK, "1", "trailing bytes after the JSON object"),
                        new Result(7, "on_time", NOW, "1", ""));
        assertThat(source.getCounts().sumCountsBelow(Watermarks.MAX).malformed())
                .isEqualTo(6);
    }

    @Test
    void followsTheClockWithOnlyMalformedRecords() {
        PartitionReader reader = source.startReader(0, 0, 0);
        for (int index = 0; index < 100; index++) {
            long timeMs = NOW + 50L * index;
            reader.readBatches(createBatch(index, timeMs, List.of(new byte[1])), List.of(), timeMs);
            assertThat(reader.getWatermark()).isEqualTo(timeMs - DISORDER_MS);
        }
    }

    @Test
    void futureRecordInABacklogMakesNothingLate() {
        PartitionReader reader = source.startReader(0, 0, 0);
        for (int index = 0; index <= 100; index++) {
            long timeMs = NOW - 1000 + 10L * index;
            reader.readBatches(createBatch(index, timeMs, encodeEvents(timeMs)), List.of(), timeMs);
        }
        reader.readBatches(
                createBatch(101, NOW + 1000, encodeEvents(NOW + 10, NOW + 86_400_000)), List.of(), NOW + 1000);
        reader.readBatches(createBatch(103, NOW + 1001, encodeEvents(NOW + 20)), List.of(), NOW + 1001);

        assertThat(sink.getClasses()).endsWith("on_time", "future", "on_time");
    }

    @Test
    void backfillAcceptsAnyOrderAndFinishes() {
        source = new SourceOperator(SourceJobs.createJob(null, JobSpec.Mode.BACKFILL, true), sink);
        PartitionReader reader = source.startReader(0, 0, 5);
        reader.readBatches(createBatch(0, NOW, encodeEvents(1000, 86_400_000, 1001)), List.of(), NOW);
        assertThat(Watermarks.toReported(reader.getWatermark())).isEqualTo(Watermarks.MIN);
        reader.readBatches(createBatch(3, NOW, encodeEvents(Long.MAX_VALUE, -1, 2000)), List.of(), NOW);

        assertThat(sink.getClasses()).containsExactly("on_time", "on_time", "on_time", "future", "on_time");
        assertThat(Watermarks.toReported(sink.results.get(3).effectiveTime())).isEqualTo(Watermarks.MIN);
        assertThat(reader.getWatermark()).isEqualTo(Watermarks.MAX);
        SourceCheckpoint checkpoint = reader.takeCheckpoint(Watermarks.MAX);
        assertThat(source.restoreReader(checkpoint, 0).getWatermark()).isEqualTo(Watermarks.MAX);
        assertThat(source.startReader(1, 3, 3).getWatermark()).isEqualTo(Watermarks.MAX);
    }

    @Test
    void startsInsideABatchAndRefusesAGap() {
        PartitionReader reader = source.startReader(0, 2, 0);
        reader.readBatches(createBatch(0, NOW, encodeEvents(NOW, NOW, NOW)), List.of(), NOW);

        assertThat(sink.results).extracting(Result::offset).containsExactly(2L);
        assertThatThrownBy(() -> reader.readBatches(createBatch(4, NOW, encodeEvents(NOW)), List.of(), NOW))
                .hasMessageContaining("nextOffset=3");
    }

    @Test
    void limitsEpochsByBytesAndSkipsIdleTime() {
        PartitionReader reader = source.startReader(0, 0, 0);
        int recordBytes = encodeEvent(1, NOW).length + 16;
        for (int index = 0; index < 1000; index++) {
            long[] times = new long[100];
            Arrays.fill(times, NOW + index);
            reader.readBatches(createBatch(100L * index, NOW + index, encodeEvents(times)), List.of(), NOW + index);
        }
        reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), NOW + 3_600_000);

        InputHistogram histogram = source.getHistogram();
        assertThat(histogram.findLimit(10_500L * recordBytes).time()).isEqualTo(NOW + 100);
        histogram.advanceJobPosition(CanonicalPosition.atTime(NOW + 500));
        assertThat(histogram.getTotalBytes()).isBetween(49_000L * recordBytes, 51_000L * recordBytes);
        assertThat(histogram.findLimit(1).time()).isEqualTo(NOW + 510);
        histogram.advanceJobPosition(CanonicalPosition.atTime(NOW + 950));
        assertThat(histogram.findLimit(10_000L * recordBytes).time()).isEqualTo(Watermarks.MAX);
        assertThat(reader.takeCheckpoint(NOW + 500).offset()).isBetween(35_000L, 50_000L);
        assertThat(reader.takeCheckpoint(reader.getWatermark()).offset()).isEqualTo(100_000);
    }

    @Test
    void refusesUnknownCheckpointVersion() {
        assertThatThrownBy(() -> source.restoreReader(new SourceCheckpoint(0, 0, new byte[] {10}), 0))
                .hasMessageContaining("version=10");
    }
}
