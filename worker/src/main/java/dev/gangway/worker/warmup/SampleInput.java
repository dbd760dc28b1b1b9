package dev.gangway.worker.warmup;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.encoder.SampleEventEncoder;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Generates input partitions as they are read. The compiler omits branches that it has not seen and discards the code
 * when one is taken, so the input has what real traffic has: idle periods, bursts, hot keys, copies and late events.
 */
final class SampleInput {
    /** How far a partition's clock advances with each read. */
    static final long CLOCK_STEP_MS = 10;

    private static final int PRODUCER_COUNT = 3;
    private static final int MAX_BATCH_RECORDS = 16;
    private static final int BURST_FACTOR = 12;

    /** A cycle starts idle and ends with a burst. */
    private static final long CYCLE_MS = 2_000;

    private static final long IDLE_MS = 200;
    private static final long BURST_MS = 30;
    private static final int MAX_KEY_BITS = 26;
    private static final int EVENTS_PER_COPY = 100;
    private static final int EVENTS_PER_LATE_EVENT = 500;
    private static final long LATE_DELAY_MS = 3 * SampleJobs.MAX_OUT_OF_ORDERNESS_MS;

    private final RandomGenerator random;
    private final SampleEventEncoder encoder;
    private final RecordBatchWriter writer = new RecordBatchWriter();
    private final long startMs;
    private final int[][] sequences = new int[SampleJobs.PARTITION_COUNT][PRODUCER_COUNT];
    private long eventCount;

    SampleInput(JobSpec spec, RandomGenerator random, long startMs) {
        this.random = random;
        this.startMs = startMs;
        encoder = new SampleEventEncoder(spec);
    }

    /** Appends the batches that follow {@code position} to {@code payload}. */
    LogResponse.InputPartition readPartition(LogRequest.InputPosition position, ByteBuf payload) {
        long clockMs = Math.max(startMs, position.clockMs()) + CLOCK_STEP_MS;
        long phaseMs = (clockMs - startMs) % CYCLE_MS;
        int maxRecordCount = MAX_BATCH_RECORDS * (phaseMs >= CYCLE_MS - BURST_MS ? BURST_FACTOR : 1);
        int startIndex = payload.writerIndex();
        long offset = position.offset();
        for (int producerId = 0; producerId < PRODUCER_COUNT && phaseMs >= IDLE_MS; producerId++) {
            int recordCount = random.nextInt(maxRecordCount);
            if (recordCount > 0) {
                int[] partitionSequences = sequences[position.partition()];
                int index = payload.writerIndex();
                writeBatch(payload, recordCount, clockMs);
                payload.setLong(index + RecordBatches.BASE_OFFSET_OFFSET, offset)
                        .setShort(
                                index + RecordBatches.ATTRIBUTES_OFFSET,
                                RecordBatches.FAULT_REPORTS_FLAG
                                        | RecordBatches.READ_CLOCK_FLAG
                                        | RecordBatches.IGNORES_FUTURE_TIMES_FLAG
                                        | (producerId == 0 ? 0 : RecordBatches.ALL_PARTITIONS_FLAG))
                        .setLong(index + RecordBatches.PRODUCER_ID_OFFSET, producerId)
                        .setInt(index + RecordBatches.BASE_SEQUENCE_OFFSET, partitionSequences[producerId]);
                partitionSequences[producerId] += recordCount;
                offset += recordCount;
            }
        }
        return new LogResponse.InputPartition(
                position.partition(), payload.writerIndex() - startIndex, clockMs, offset, List.of());
    }

    private void writeBatch(ByteBuf payload, int recordCount, long clockMs) {
        writer.start((partition, batch, offset, length) -> payload.writeBytes(batch, offset, length), 0, clockMs);
        for (int index = 0; index < recordCount; index++) {
            writer.appendRow(null, encodeEvent(clockMs));
        }
        writer.finishBatch();
    }

    private ByteWriter encodeEvent(long clockMs) {
        eventCount++;
        long id = random.nextInt(EVENTS_PER_COPY) == 0 ? eventCount - (1L << random.nextInt(12)) : eventCount;
        long key = random.nextLong(2L << random.nextInt(MAX_KEY_BITS));
        long delayMs = random.nextInt(EVENTS_PER_LATE_EVENT) == 0 ? LATE_DELAY_MS : random.nextLong(2 * CLOCK_STEP_MS);
        return encoder.encodeEvent(id, key, clockMs - delayMs);
    }
}
