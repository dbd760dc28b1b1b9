package dev.gangway.worker.warmup;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.encoder.SampleEventEncoder;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Generates input partitions as they are read. The compiler omits branches that it has not seen and discards the code
 * when one is taken, so the input has what real traffic has: idle periods, bursts, hot keys, copies and late events.
 * A replay gets the same records, since the log keeps the changelog of the earlier attempt.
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

    private final long seed;
    private final SampleEventEncoder encoder;
    private final RecordBatchWriter writer = new RecordBatchWriter();
    private final long startMs;

    /** For each partition, the start of every step up to the first unread one. */
    private final List<List<StepStart>> startsByPartition = Stream.<List<StepStart>>generate(
                    () -> new ArrayList<>(List.of(new StepStart(0, new int[PRODUCER_COUNT]))))
            .limit(SampleJobs.PARTITION_COUNT)
            .toList();

    @SuppressWarnings("ArrayRecordComponent")
    private record StepStart(long offset, int[] sequences) {}

    SampleInput(JobSpec spec, long seed, long startMs) {
        this.seed = seed;
        this.startMs = startMs;
        encoder = new SampleEventEncoder(spec);
    }

    /** Appends the batches that follow {@code position} to {@code payload}. */
    LogResponse.InputPartition readPartition(LogRequest.InputPosition position, ByteBuf payload) {
        List<StepStart> starts = startsByPartition.get(position.partition());
        int lastStep = (int) ((Math.max(startMs, position.clockMs()) - startMs) / CLOCK_STEP_MS);
        int step = Math.min(lastStep, starts.size() - 1);
        while (starts.get(step).offset() > position.offset()) {
            step--;
        }
        int startIndex = payload.writerIndex();
        for (; step <= lastStep; step++) {
            StepStart next = writeStep(position, step, starts.get(step), payload);
            if (step == starts.size() - 1) {
                starts.add(next);
            }
        }
        return new LogResponse.InputPartition(
                position.partition(),
                payload.writerIndex() - startIndex,
                findClockMs(lastStep),
                starts.get(lastStep + 1).offset(),
                List.of());
    }

    private long findClockMs(int step) {
        return startMs + (step + 1) * CLOCK_STEP_MS;
    }

    /** Omits the batches before {@code position}, and returns the start of the next step. */
    private StepStart writeStep(LogRequest.InputPosition position, int step, StepStart start, ByteBuf payload) {
        RandomGenerator random =
                new SplittableRandom(seed + (long) step * SampleJobs.PARTITION_COUNT + position.partition());
        long clockMs = findClockMs(step);
        long phaseMs = (clockMs - startMs) % CYCLE_MS;
        int maxRecordCount = MAX_BATCH_RECORDS * (phaseMs >= CYCLE_MS - BURST_MS ? BURST_FACTOR : 1);
        int[] sequences = start.sequences().clone();
        long offset = start.offset();
        for (int producerId = 0; producerId < PRODUCER_COUNT && phaseMs >= IDLE_MS; producerId++) {
            int recordCount = random.nextInt(maxRecordCount);
            if (recordCount > 0) {
                int index = payload.writerIndex();
                writer.start((partition, batch, from, length) -> payload.writeBytes(batch, from, length), 0, clockMs);
                for (long next = offset; next < offset + recordCount; next++) {
                    long eventNumber = next * SampleJobs.PARTITION_COUNT + position.partition();
                    writer.appendRow(null, encodeEvent(random, eventNumber, clockMs));
                }
                writer.finishBatch();
                payload.setLong(index + RecordBatches.BASE_OFFSET_OFFSET, offset)
                        .setShort(
                                index + RecordBatches.ATTRIBUTES_OFFSET,
                                RecordBatches.FAULT_REPORTS_FLAG
                                        | RecordBatches.READ_CLOCK_FLAG
                                        | RecordBatches.IGNORES_FUTURE_TIMES_FLAG
                                        | (producerId == 0 ? 0 : RecordBatches.ALL_PARTITIONS_FLAG))
                        .setLong(index + RecordBatches.PRODUCER_ID_OFFSET, producerId)
                        .setInt(index + RecordBatches.BASE_SEQUENCE_OFFSET, sequences[producerId]);
                sequences[producerId] += recordCount;
                offset += recordCount;
                if (offset <= position.offset()) {
                    payload.writerIndex(index);
                }
            }
        }
        return new StepStart(offset, sequences);
    }

    private ByteWriter encodeEvent(RandomGenerator random, long eventNumber, long clockMs) {
        long id = random.nextInt(EVENTS_PER_COPY) == 0 ? eventNumber - (1L << random.nextInt(12)) : eventNumber;
        long key = random.nextLong(2L << random.nextInt(MAX_KEY_BITS));
        long delayMs = random.nextInt(EVENTS_PER_LATE_EVENT) == 0 ? LATE_DELAY_MS : random.nextLong(2 * CLOCK_STEP_MS);
        return encoder.encodeEvent(id, key, clockMs - delayMs);
    }
}
