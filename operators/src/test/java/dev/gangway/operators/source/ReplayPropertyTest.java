package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.CollectingSink.Result;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;

/** The results of a partition do not depend on how it is cut into reads, on where a reader is restored, or on which records are deferred. */
class ReplayPropertyTest {
    private static final int PRODUCER_COUNT = 3;

    /** A batch, a log event or, with neither, a tick of the clock. */
    private record Entry(
            long timeMs,
            long endOffset,
            @Nullable ByteBuf batch,
            @Nullable LogEvent event) {}

    @Property(tries = 80, seed = "1")
    void resultsAreIndependentOfCutsAndRestores(@ForAll long seed, @ForAll JobSpec.Mode mode) {
        Random random = new Random(seed);
        List<Entry> log = generateLog(random);
        long endOffset = log.get(log.size() - 1).endOffset;
        JobSpec job = SourceJobs.createJob(null, mode, true);
        CollectingSink expected = new CollectingSink();
        PartitionReader reference = new SourceOperator(job, expected).startReader(0, 0, endOffset);
        readEntries(reference, log, log.size());

        CollectingSink actual = new CollectingSink();
        long budgetBytes = random.nextInt(4) == 0 ? Long.MAX_VALUE : 1L << (8 + random.nextInt(9));
        SourceOperator source = new SourceOperator(job, actual, budgetBytes);
        PartitionReader reader = source.startReader(0, 0, endOffset);
        long jobWatermark = Watermarks.MIN;
        SourceCheckpoint checkpoint = reader.takeCheckpoint(jobWatermark);
        for (int entryCount = 0; entryCount < log.size(); ) {
            entryCount = Math.min(log.size(), entryCount + 1 + random.nextInt(random.nextBoolean() ? 2 : 20));
            long earlierWatermark = reader.getWatermark();
            int earlierResultCount = actual.results.size();
            readEntries(reader, log, entryCount);
            RangeReader rangeReader = findRangeReader(reader, random.nextInt(100));
            if (rangeReader != null) {
                readEntries(rangeReader, log, random.nextBoolean() ? entryCount : random.nextInt(entryCount) + 1);
            }
            assertThat(reader.getWatermark()).isGreaterThanOrEqualTo(earlierWatermark);
            assertThat(actual.results.subList(earlierResultCount, actual.results.size()))
                    .allMatch(result -> result.effectiveTime() >= earlierWatermark);

            jobWatermark = Math.max(jobWatermark, reader.getWatermark() - random.nextInt(300));
            source.getHistogram().advanceJobPosition(CanonicalPosition.atTime(jobWatermark));
            if (random.nextInt(3) == 0) {
                checkpoint = reader.takeCheckpoint(jobWatermark);
            }
            if (random.nextInt(10) == 0 && entryCount < log.size()) {
                long committedWatermark = jobWatermark;
                actual.results.removeIf(result -> result.effectiveTime() >= committedWatermark);
                source = new SourceOperator(job, actual, budgetBytes);
                reader = source.restoreReader(checkpoint, committedWatermark);
            }
        }

        // The final watermark of a live partition leaves records in the log, which this limit releases.
        for (RangeReader next; (next = reader.findRangeReader(CanonicalPosition.MAX, Watermarks.MAX)) != null; ) {
            readEntries(next, log, log.size());
        }

        actual.results.sort(Comparator.comparingLong(Result::offset));
        assertThat(actual.results).hasSize((int) endOffset).isEqualTo(expected.results);
        assertThat(reader.getWatermark()).isEqualTo(reference.getWatermark());
    }

    private static @Nullable RangeReader findRangeReader(PartitionReader reader, long readAheadMs) {
        long scanWatermark = reader.getScanWatermark();
        return reader.findRangeReader(CanonicalPosition.atTime(reader.getWatermark() + readAheadMs), scanWatermark);
    }

    /** Answers a fetch from the reader's position, as a log that has {@code entryCount} entries does. */
    private static void readEntries(PartitionCursor reader, List<Entry> log, int entryCount) {
        ByteBuf batches = Unpooled.buffer();
        List<LogEvent> events = new ArrayList<>();
        for (Entry entry : log.subList(0, entryCount)) {
            if (entry.batch != null && entry.endOffset > reader.getNextOffset()) {
                batches.writeBytes(entry.batch.duplicate());
            } else if (entry.event != null && entry.timeMs > reader.getClockMs()) {
                events.add(entry.event);
            }
        }
        long clockMs = log.get(entryCount - 1).timeMs;
        long readClockMs = log.subList(entryCount, log.size()).stream()
                .map(Entry::batch)
                .filter(Objects::nonNull)
                .mapToLong(batch -> Math.min(clockMs, batch.getLong(RecordBatches.BASE_TIMESTAMP_OFFSET)))
                .findFirst()
                .orElse(clockMs);
        reader.readSlice(batches, events, clockMs, readClockMs, Long.MAX_VALUE);
    }

    /** Input of releases 0.2.0, 0.3.0 and this one, in turn: producers that lag, pause and close, with faults, and with malformed, future and expired records. */
    private static List<Entry> generateLog(Random random) {
        List<Entry> log = new ArrayList<>();
        long[] lagsMs = new long[PRODUCER_COUNT];
        long[] pauseEndsMs = new long[PRODUCER_COUNT];
        long clockMs = 1_800_000_000_000L;
        long readClockMs = clockMs;
        long offset = 0;
        int upgradeIndex = random.nextInt(3) * 600;
        while (log.size() < 2500) {
            boolean upgraded = log.size() >= upgradeIndex;
            long sinceMs = clockMs;
            int producer = random.nextInt(PRODUCER_COUNT);
            int action = random.nextInt(1000);
            clockMs += random.nextInt(8);
            if (log.size() == upgradeIndex || (upgraded && (action < 3 || (action >= 8 && action < 14)))) {
                clockMs += 1 + random.nextInt(random.nextBoolean() ? 10 : 2000);
                long report = generateReport(random).encodeReport();
                log.add(new Entry(clockMs, offset, null, new LogEvent(LogEvent.Kind.FAULTS, clockMs, sinceMs, report)));
            } else if (action < 3) {
                clockMs += 1 + random.nextInt(random.nextBoolean() ? 10 : 4000);
                log.add(new Entry(clockMs, offset, null, new LogEvent(LogEvent.Kind.OUTAGE, clockMs, sinceMs, -1)));
            } else if (action < 5) {
                clockMs++;
                log.add(new Entry(
                        clockMs,
                        offset,
                        null,
                        new LogEvent(LogEvent.Kind.PRODUCER_CLOSED, clockMs, clockMs, producer)));
            } else if (action < 8) {
                pauseEndsMs[producer] = clockMs + random.nextInt(3000);
                lagsMs[producer] = random.nextBoolean() ? 0 : pauseEndsMs[producer] - clockMs;
            } else if (action < 30) {
                clockMs += 1 + random.nextInt(60);
                LogEvent.Kind kind =
                        random.nextBoolean() ? LogEvent.Kind.PRODUCER_PAUSED : LogEvent.Kind.PRODUCER_RESUMED;
                log.add(new Entry(clockMs, offset, null, new LogEvent(kind, clockMs, sinceMs, producer)));
            } else if (action < 100 || clockMs < pauseEndsMs[producer]) {
                clockMs += action == 30 && random.nextInt(4) == 0 ? 50_000 : 0;
                log.add(new Entry(clockMs, offset, null, null));
            } else {
                lagsMs[producer] = Math.max(0, lagsMs[producer] - random.nextInt(60));
                List<byte[]> values = generateValues(random, offset, clockMs - lagsMs[producer]);
                ByteBuf batch = InputBatches.createBatch(offset, clockMs, producer, Compression.NONE, values);
                batch.setInt(RecordBatches.BASE_SEQUENCE_OFFSET, producer == 0 ? random.nextInt(20) : -1);
                if (producer != 1 && random.nextInt(10) > 0) {
                    InputBatches.addFlags(
                            batch,
                            upgraded ? RecordBatches.CONTINUOUS_PRODUCER_FLAG : InputBatches.SPARSE_PRODUCER_FLAG);
                }
                InputBatches.addFlags(batch, upgraded ? RecordBatches.FAULT_REPORTS_FLAG : 0);
                boolean hasReadClock = log.size() >= upgradeIndex + 300;
                readClockMs = Math.max(readClockMs, clockMs - (hasReadClock ? random.nextInt(40) : 0));
                InputBatches.addFlags(batch, hasReadClock ? RecordBatches.READ_CLOCK_FLAG : 0);
                InputBatches.addFlags(
                        batch, log.size() >= upgradeIndex + 600 ? RecordBatches.IGNORES_FUTURE_TIMES_FLAG : 0);
                batch.setLong(RecordBatches.BASE_TIMESTAMP_OFFSET, readClockMs);
                offset += values.size();
                log.add(new Entry(clockMs, offset, batch, null));
            }
        }
        return log;
    }

    private static FaultReport generateReport(Random random) {
        Set<Fault> ongoing = EnumSet.allOf(Fault.class);
        ongoing.removeIf(fault -> random.nextInt(12) > 0);
        Set<Fault> occurred = EnumSet.allOf(Fault.class);
        occurred.removeIf(fault -> random.nextInt(12) > 0);
        return new FaultReport(
                ongoing,
                occurred,
                random.nextInt(4) == 0,
                random.nextInt(500),
                random.nextInt(46_000),
                random.nextInt(4) == 0,
                random.nextBoolean());
    }

    private static List<byte[]> generateValues(Random random, long baseOffset, long timeMs) {
        List<byte[]> values = new ArrayList<>();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            long id = baseOffset + values.size();
            values.add(
                    switch (random.nextInt(400)) {
                        case 0, 1, 2, 3 -> new byte[1];
                        case 4, 5, 6, 7 -> InputBatches.encodeEvent(id, random.nextLong());
                        case 8 -> InputBatches.encodeEvent(id, timeMs + random.nextInt(1000));
                        default -> InputBatches.encodeEvent(id, timeMs - random.nextInt(70));
                    });
        }
        return values;
    }
}
