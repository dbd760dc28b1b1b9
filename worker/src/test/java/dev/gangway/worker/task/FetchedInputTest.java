package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.source.PartitionReader;
import dev.gangway.operators.source.SourceOperator;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FetchedInputTest {
    private static final long START_TIME_MS = 1_700_000_000_000L;
    private static final long BATCH_INTERVAL_MS = 100;
    private static final List<Integer> BATCH_COUNTS = List.of(40, 0, 7, 0);
    private static final JobSpec JOB = new JobSpec(
            "job",
            1,
            1,
            1,
            new SourceBuilder("events", JobSpec.Format.JSON)
                    .setEventTimeField("time")
                    .setMaxOutOfOrdernessMs(50)
                    .setFailoverTimeoutMs(45_000)
                    .buildSource(),
            new JobSpec.Deduplicate("id", 60_000, null),
            List.of(),
            "exceptions");

    private record Result(List<String> records, List<Long> readerPositions, int sliceCount, List<Long> clocksMs) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 150, 1_000})
    void slicesGiveTheRecordsAndWatermarksOfAWholeResponse(int sliceBytes) {
        Result whole = decodeResponse(1 << 20);
        Result sliced = decodeResponse(sliceBytes);

        assertThat(whole.sliceCount()).isEqualTo(1);
        assertThat(whole.records()).hasSize(47);
        assertThat(sliced.sliceCount()).isGreaterThan(3);
        assertThat(sliced.records())
                .as("the records of each partition, in their order")
                .containsExactlyInAnyOrderElementsOf(whole.records())
                .containsSubsequence(whole.records().subList(0, 40))
                .containsSubsequence(whole.records().subList(40, 47));
        assertThat(sliced.readerPositions()).isEqualTo(whole.readerPositions());
    }

    @Test
    void decodesThePartitionWithTheLowestClockFirst() {
        // Each slice is one batch. After 14 of the 47, both partitions have reached their seventh.
        assertThat(decodeResponse(1).clocksMs().get(13)).isGreaterThanOrEqualTo(START_TIME_MS + 6 * BATCH_INTERVAL_MS);
    }

    private static Result decodeResponse(int sliceBytes) {
        List<String> records = new ArrayList<>();
        SourceOperator operator = new SourceOperator(
                JOB,
                JobPlan.compileJob(JOB)
                        .createSourceEdges((stageId, keyGroup, record, offset, length) ->
                                records.add(HexFormat.of().formatHex(record, offset, offset + length))));
        ByteBuf payload = Unpooled.buffer();
        List<PartitionReader> readers = new ArrayList<>();
        List<LogResponse.InputPartition> descriptions = new ArrayList<>();
        for (int index = 0; index < BATCH_COUNTS.size(); index++) {
            readers.add(operator.startReader(index, 0, 0));
            descriptions.add(writePartition(payload, index));
        }
        FetchedInput input = new FetchedInput(
                new LogResponse.Input(1, List.of(), descriptions, LogPosition.NONE), payload, List.copyOf(readers));
        payload.release();
        int sliceCount = 1;
        List<Long> clocksMs = new ArrayList<>();
        while (!input.decodeSlice(sliceBytes)) {
            clocksMs.add(Math.min(readers.get(0).getClockMs(), readers.get(2).getClockMs()));
            sliceCount++;
        }
        input.release();
        assertThat(payload.refCnt()).isZero();

        List<Long> positions = new ArrayList<>();
        for (PartitionReader reader : readers) {
            positions.addAll(List.of(reader.getNextOffset(), reader.getClockMs(), reader.getWatermark()));
        }
        return new Result(records, positions, sliceCount, clocksMs);
    }

    /** Every third record is late, so its effective time shows the watermark at its position. */
    private static LogResponse.InputPartition writePartition(ByteBuf payload, int partitionIndex) {
        int start = payload.writerIndex();
        int batchCount = BATCH_COUNTS.get(partitionIndex);
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            long appendTimeMs = START_TIME_MS + batchIndex * BATCH_INTERVAL_MS;
            long eventTimeMs = appendTimeMs - (batchIndex % 3 == 2 ? 5_000 : 0);
            byte[] value =
                    ("{\"id\": " + batchIndex + ", \"time\": " + eventTimeMs + "}").getBytes(StandardCharsets.UTF_8);
            int batchStart = payload.writerIndex();
            RecordBatchWriter writer = new RecordBatchWriter();
            writer.start(
                    (partition, batch, offset, length) -> payload.writeBytes(batch, offset, length), 0, appendTimeMs);
            writer.appendRow(null, value, 0, value.length);
            writer.finishBatch();
            payload.setLong(batchStart + RecordBatches.BASE_OFFSET_OFFSET, batchIndex);
        }
        LogEvent outage = new LogEvent(LogEvent.Kind.OUTAGE, START_TIME_MS + 2_000, START_TIME_MS + 1_900, -1);
        return new LogResponse.InputPartition(
                partitionIndex, payload.writerIndex() - start, START_TIME_MS + 10_000, batchCount, List.of(outage));
    }
}
