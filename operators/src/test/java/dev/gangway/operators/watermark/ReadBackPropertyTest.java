package dev.gangway.operators.watermark;

import static dev.gangway.operators.watermark.ProducerHistory.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.source.WatermarkFactory;
import dev.gangway.operators.watermark.ProducerHistory.Entry;
import dev.gangway.operators.watermark.ProducerHistory.Phase;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.UpdatedDuration.FormerValue;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares readers that start in the middle of a {@link ProducerHistory} with one that has read all of it. */
class ReadBackPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("gangway.readBackSeeds", 16);
    private static final int READERS_PER_SEED = 3;
    private static final List<Phase> ALL_PHASES = List.of(Phase.values());

    /** @param passed whether the reader has passed its check within the watermark's history */
    private record Comparison(boolean passed, boolean differsAfterCheck, boolean differsAfterHistory) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerThatHasPassedItsCheckGivesTheSameEffectiveTimes(boolean hasFaults) {
        int passedCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            Random random = new Random(seed * 7919L);
            boolean isUpgraded = seed % 4 == 0;
            JobSpec.Source source = drawSource(random, isUpgraded ? START_MS + random.nextInt(60_000) : Watermarks.MIN);
            for (Comparison comparison : compareReaders(random, source, hasFaults)) {
                assertThat(comparison.differsAfterCheck()).as("seed=%d", seed).isFalse();
                passedCount += comparison.passed() ? 1 : 0;
            }
        }
        // Any other reader makes its job read all input.
        assertThat(passedCount).isGreaterThan(SEED_COUNT * READERS_PER_SEED * (hasFaults ? 6 : 8) / 10);
    }

    /** It also shows that the histories are hard enough. */
    @Test
    void readerWithTheRulesOfRelease060NeverPassesItsCheck() {
        int differingCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            Random random = new Random(seed * 7919L);
            for (Comparison comparison : compareReaders(random, drawSource(random, null), seed % 2 == 0)) {
                assertThat(comparison.passed()).isFalse();
                differingCount += comparison.differsAfterHistory() ? 1 : 0;
            }
        }
        assertThat(differingCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetsMakeNoRecordOfASteadyProducerLate(boolean hasFaults) {
        JobSpec.Source source = createSource(Watermarks.MIN).buildSource();
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            List<Entry> entries = ProducerHistory.generateEntries(
                    new Random(seed * 7919L), source, List.of(Phase.STEADY, Phase.SHORT_LINGER), hasFaults, 300_000);
            assertThat(countLateRecords(entries, new Reader(source)))
                    .as("seed=%d", seed)
                    .isLessThanOrEqualTo(countLateRecords(entries, new Reader(source, new LiveWatermark(source))));
        }
    }

    @Test
    void fewerRecordsAreLateThanWithTheRulesOfRelease060() {
        JobSpec.Source source = createSource(Watermarks.MIN).buildSource();
        long formerCount = 0;
        long count = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            List<Entry> entries =
                    ProducerHistory.generateEntries(new Random(seed * 7919L), source, ALL_PHASES, false, 600_000);
            formerCount +=
                    countLateRecords(entries, new Reader(createSource(null).buildSource()));
            count += countLateRecords(entries, new Reader(source));
        }
        assertThat(count).isLessThan(formerCount);
    }

    /** On an idle shard, the last deleted record is long before the deleted report. */
    @Test
    void readerThatLacksADeletedFaultReportHasItsHoldOrFailsItsCheck() {
        long reportMs = START_MS + 600_000;
        FaultReport report = new FaultReport(Set.of(), Set.of(Fault.RECONNECT), true, 0, 0);
        JobSpec.Source source = createSource(Watermarks.MIN).buildSource();
        Reader reference = new Reader(source);
        reference.readEntry(createBatch(START_MS, START_MS));
        reference.readEntry(new Entry(
                reportMs,
                0,
                0,
                0,
                0,
                new long[0],
                new LogEvent(LogEvent.Kind.FAULTS, reportMs, reportMs - 1, report.encodeReport())));
        Reader reader = new Reader(source);
        reader.watermark.beginCheck(START_MS + 1, reportMs + 1);

        Entry batch = createBatch(reportMs + 5_000, reportMs);
        assertThat(reader.readEntry(batch)).isGreaterThan(reference.readEntry(batch));
        assertThat(reader.watermark.getUncheckedFromMs()).isLessThan(reportMs);

        Entry laterBatch = createBatch(reportMs + 200_000, reportMs + 200_000);
        assertThat(reader.readEntry(laterBatch)).isEqualTo(reference.readEntry(laterBatch));
        assertThat(reader.watermark.getUncheckedFromMs()).isEqualTo(Long.MAX_VALUE);
    }

    /** A read-back begins after the deleted batch, or the job has a {@code Coverage} line. So no row depends on such a time. */
    @Test
    void bridgesDeletedProgressChangesOnlyEffectiveTimesBeforeTheDeletedBatch() {
        JobSpec.Source source =
                createSource(Watermarks.MIN).setMode(JobSpec.Mode.BRIDGED).buildSource();
        for (long eventTimeMs = START_MS - 5_000; eventTimeMs <= START_MS + 5_000; eventTimeMs += 10) {
            Reader reference = new Reader(source);
            reference.readEntry(createBatch(START_MS, START_MS));
            Entry batch = createBatch(START_MS + 600_000, eventTimeMs);
            long expectedMs = Math.max(eventTimeMs, reference.readEntry(batch));
            long effectiveTimeMs = Math.max(eventTimeMs, new Reader(source).readEntry(batch));

            assertThat(Math.max(effectiveTimeMs, START_MS)).isEqualTo(Math.max(expectedMs, START_MS));
        }
    }

    private static Entry createBatch(long appendTimeMs, long eventTimeMs) {
        return new Entry(
                appendTimeMs, appendTimeMs, 7, 0, RecordBatches.FAULT_REPORTS_FLAG, new long[] {eventTimeMs}, null);
    }

    private static long countLateRecords(List<Entry> entries, Reader reader) {
        long count = 0;
        for (Entry entry : entries) {
            long watermark = reader.readEntry(entry);
            for (long timeMs : entry.eventTimesMs()) {
                count += timeMs < watermark ? 1 : 0;
            }
        }
        return count;
    }

    private static SourceBuilder createSource(@Nullable Long version8FromMs) {
        return new SourceBuilder("input", JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setDecoding(Decoding.CURRENT.replaceRules(DecodingRules.CURRENT.replaceVersion8Start(version8FromMs)));
    }

    private static JobSpec.Source drawSource(Random random, @Nullable Long version8FromMs) {
        long[] disordersMs = {0, 50, 500, 500, 3_000};
        JobSpec.Source source = createSource(version8FromMs)
                .setMaxOutOfOrdernessMs(disordersMs[random.nextInt(disordersMs.length)])
                .setProducerTimeoutMs(new long[] {300, 2_000, 2_000, 2_000, 20_000, 110_000}[random.nextInt(6)])
                .setFailoverTimeoutMs(new long[] {1_000, 13_000, 75_000}[random.nextInt(3)])
                .buildSource();
        FormerValue former =
                new FormerValue(disordersMs[random.nextInt(disordersMs.length)], START_MS + random.nextInt(400_000));
        return source.replaceSchema(
                null,
                source.decoding().replaceUpdates(new UpdateHistory(List.of(former), List.of(), null, Watermarks.MIN)));
    }

    private static List<Comparison> compareReaders(Random random, JobSpec.Source source, boolean hasFaults) {
        long historyMs = source.computeWatermarkHistoryMs();
        List<Entry> entries =
                ProducerHistory.generateEntries(random, source, ALL_PHASES, hasFaults, 300_000 + 2 * historyMs);
        long[] expectedWatermarks =
                entries.stream().mapToLong(new Reader(source)::readEntry).toArray();
        return random.longs(READERS_PER_SEED, START_MS + 20_000, START_MS + 300_000)
                .mapToObj(readFromMs -> compareReader(random, source, entries, expectedWatermarks, readFromMs))
                .toList();
    }

    /** The reader also sees other clock values, and is restored from its checkpoints. Retention may have deleted all earlier entries. */
    private static Comparison compareReader(
            Random random, JobSpec.Source source, List<Entry> entries, long[] expectedWatermarks, long readFromMs) {
        long deadlineMs = readFromMs + source.computeWatermarkHistoryMs();
        boolean isDeleted = random.nextInt(3) == 0;
        Reader reader = new Reader(source);
        reader.watermark.beginCheck(readFromMs, readFromMs);
        boolean passed = false;
        boolean differsAfterCheck = false;
        boolean differsAfterHistory = false;
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            if (entry.timeMs() < readFromMs && (isDeleted || entry.event() == null)) {
                continue;
            }
            if (entry.event() == null && random.nextInt(20) == 0) {
                reader.watermark.advanceClocks(entry.timeMs(), entry.readClockMs() - random.nextInt(3));
                reader.restoreState(readFromMs);
            }
            long watermark = reader.readEntry(entry);
            boolean isChecked = reader.watermark.getUncheckedFromMs() == Long.MAX_VALUE;
            passed |= isChecked
                    && (entry.timeMs() <= deadlineMs || entries.get(index - 1).timeMs() <= deadlineMs);
            boolean differs = Math.max(deadlineMs, watermark) != Math.max(deadlineMs, expectedWatermarks[index]);
            differsAfterCheck |= differs && isChecked;
            differsAfterHistory |= differs
                    && entry.event() == null
                    && entry.eventTimesMs()[0] < Math.max(watermark, expectedWatermarks[index]);
        }
        return new Comparison(passed, differsAfterCheck, differsAfterHistory);
    }

    private static final class Reader {
        private final JobSpec.Source source;
        private final BatchSummary summary = new BatchSummary();
        PartitionWatermark watermark;

        Reader(JobSpec.Source source) {
            this(source, WatermarkFactory.createForSource(source));
        }

        Reader(JobSpec.Source source, PartitionWatermark watermark) {
            this.source = source;
            this.watermark = watermark;
        }

        /** Returns the watermark of a batch's records. */
        long readEntry(Entry entry) {
            if (entry.event() != null) {
                watermark.observeLogEvent(entry.event());
                return Watermarks.MIN;
            }
            watermark.advanceClocks(entry.timeMs(), entry.readClockMs());
            long batchWatermark = watermark.getWatermark();
            summary.resetSummary(entry.producerId(), entry.timeMs(), entry.baseSequence(), entry.flags());
            watermark.startBatch(summary, Watermarks.MIN);
            for (long timeMs : entry.eventTimesMs()) {
                summary.addEventTime(timeMs, batchWatermark);
            }
            watermark.observeBatch(summary);
            return batchWatermark;
        }

        void restoreState(long readFromMs) {
            ByteWriter output = new ByteWriter(128);
            watermark.writeState(output);
            int version = watermark.getStateVersion();
            watermark = WatermarkFactory.createForSource(source);
            ByteReader input = new ByteReader().wrapArray(output.getArray(), 0, output.getLength());
            watermark.readState(input, version);
            assertThat(input.getRemaining()).isZero();
            if (version < PartitionWatermark.RESETS_STATE_VERSION) {
                watermark.beginCheck(readFromMs, readFromMs);
            }
        }
    }
}
