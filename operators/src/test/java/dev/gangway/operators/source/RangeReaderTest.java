package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backfill of 40 times the budget, in which a share of the records is up to the whole duration too old. */
class RangeReaderTest {
    private static final long APPEND_TIME_MS = 1_800_000_000_000L;
    private static final int BATCH_COUNT = 1000;
    private static final int BATCH_RECORDS = 100;
    private static final int RECORD_COUNT = BATCH_COUNT * BATCH_RECORDS;
    private static final int BUDGET_RECORDS = RECORD_COUNT / 40;

    @ParameterizedTest
    @CsvSource({"0, 1.2", "0.1, 4.5", "1, 40"})
    void pushesEachRecordOnceWithinTheBudget(double oldShare, double maxRereadFactor) {
        Random random = new Random(1);
        List<ByteBuf> log = IntStream.range(0, BATCH_COUNT)
                .mapToObj(index -> createBatch((long) index * BATCH_RECORDS, oldShare, random))
                .toList();
        long budgetBytes = BUDGET_RECORDS * (16L + InputBatches.encodeEvent(RECORD_COUNT, RECORD_COUNT).length);
        CollectingSink sink = new CollectingSink();
        SourceOperator source =
                new SourceOperator(SourceJobs.createJob(null, JobSpec.Mode.BACKFILL, true), sink, budgetBytes);
        PartitionReader reader = source.startReader(0, 0, RECORD_COUNT);
        log.forEach(batch -> reader.readBatches(batch, List.of(), APPEND_TIME_MS));

        long rereadCount = 0;
        for (long watermark = Watermarks.MIN; watermark < Watermarks.MAX; ) {
            CanonicalPosition due = source.getHistogram().findLimit(budgetBytes / 2);
            int earlierCount = sink.results.size();
            long pinnedOffset = reader.takeCheckpoint(watermark).offset();
            for (RangeReader next; (next = reader.findRangeReader(due, Watermarks.MAX)) != null; rereadCount++) {
                assertThat(next.getNextOffset()).isGreaterThanOrEqualTo(pinnedOffset);
                next.readBatches(log.get((int) next.getNextOffset() / BATCH_RECORDS), List.of(), APPEND_TIME_MS);
            }
            long previousWatermark = watermark;
            assertThat(sink.results.subList(earlierCount, sink.results.size()))
                    .allMatch(result -> result.effectiveTime() >= previousWatermark);
            assertThat(sink.results.stream().filter(result -> result.effectiveTime() >= previousWatermark))
                    .hasSizeLessThan(3 * BUDGET_RECORDS);
            watermark = Math.min(due.time(), reader.getWatermark());
            source.getHistogram().advanceJobPosition(CanonicalPosition.atTime(watermark));
        }

        assertThat(sink.results.stream()
                        .mapToLong(CollectingSink.Result::offset)
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.range(0, RECORD_COUNT).toArray());
        assertThat((double) rereadCount / BATCH_COUNT).isLessThan(maxRereadFactor);
    }

    private static ByteBuf createBatch(long baseOffset, double oldShare, Random random) {
        List<byte[]> values = LongStream.range(baseOffset, baseOffset + BATCH_RECORDS)
                .mapToObj(offset -> InputBatches.encodeEvent(
                        offset, offset - (random.nextDouble() < oldShare ? random.nextInt(RECORD_COUNT) : 0)))
                .toList();
        return InputBatches.createBatch(baseOffset, APPEND_TIME_MS, values);
    }
}
