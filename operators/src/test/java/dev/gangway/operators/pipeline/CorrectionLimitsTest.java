package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.window.Increments;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What corrections read, keep in memory and write. */
class CorrectionLimitsTest {
    private static final long MAX_BYTES = 256 << 10;

    private final RecordedTopic changelog = new RecordedTopic();
    private final ChangelogWriter entries = new ChangelogWriter();

    CorrectionLimitsTest() {
        entries.start(changelog, 0);
    }

    @Test
    void readsNothingWithoutLateEntries() {
        for (long time = 0; time < 100_000; time++) {
            addEntry("key", time, 0);
        }
        assertThat(correctEntries(createJob(1)).readCount).isZero();
    }

    @Test
    void readsOnlyTheWindowsOfTheLateEvent() {
        for (long time = 0; time < 100_000; time += 100) {
            addEntry("key", time, time == 90_000 ? 250 : 0);
        }
        CorrectorDriver driver = correctEntries(createJob(1));

        assertThat(driver.minReadTime).isEqualTo(89_751 - 10_000);
        assertThat(driver.corrections)
                .extracting(CorrectorDriver.Correction::value)
                .containsExactly(
                        formatValue(false, 89_751, 101),
                        formatValue(false, 89_801, 101),
                        formatValue(false, 89_901, 101),
                        formatValue(true, 90_001, 100));
    }

    private static String formatValue(boolean deleted, long windowEnd, int count) {
        return "{\"topic\":\"counts1\",\"deleted\":%s,\"key\":\"key\",\"window_end\":%d,\"count_0\":%d}"
                .formatted(deleted, windowEnd, count);
    }

    /** The range that a round reads has over 3 MB of the key's entries. */
    @Test
    void hotKeyWithALateProducerHasBoundedMemoryAndOneCorrectionForEachRowAndRound() {
        for (long time = 0; time < 62_000; time++) {
            for (int index = 0; index < 10; index++) {
                addEntry("key", time, time >= 60_000 && index % 2 == 0 ? 50_000 : 0);
            }
        }
        CorrectorDriver driver = correctEntries(createJob(100));

        assertThat(driver.peakBytes).isLessThan(8 * MAX_BYTES);
        assertThat(driver.corrections).hasSize(2 * (10_000 + 1_000 - 100) / 100);
    }

    /** Each late event changes 40 s of rows, during which 40 s of entries leave each size. The window has 2 MB of them. */
    @Test
    void replayOfABusyKeyStaysWithinTheBudget() {
        for (long time = 0; time < 200_000; time++) {
            addEntry("busy-key", time, time == 190_000 ? 40_000 : 0);
        }
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1_000, 60_000L, 150_000L);
        CorrectorDriver driver = correctEntries(Jobs.createJob(1, Jobs.NO_DEDUPLICATION, window));

        assertThat(driver.peakBytes).isLessThan(MAX_BYTES);
        assertThat(driver.corrections).hasSize(40);
    }

    @Test
    void roundWithManyLateKeysTakesSeveralRunsWithinTheBudget() {
        for (int key = 0; key < 5_000; key++) {
            addEntry("key" + key, 20_000, 15_000);
        }
        CorrectorDriver driver = correctEntries(createJob(1));

        assertThat(driver.peakBytes).isLessThan(MAX_BYTES);
        assertThat(driver.corrections)
                .extracting(CorrectorDriver.Correction::key)
                .hasSize(5_000)
                .doesNotHaveDuplicates();
    }

    @Test
    void correctsATumblingWindowWithoutWaitingForTheNextOne() {
        addEntry("key", 10_300, 400);

        assertThat(correctEntries(createJob(10_000)).corrections)
                .containsExactly(new CorrectorDriver.Correction(11_000, "key", formatValue(false, 10_000, 1)));
    }

    @Test
    void laggingRoundsShareTheirReads() {
        for (long time = 20_000; time < 40_000; time += 100) {
            addEntry("key", time, 500);
        }
        assertThat(correctEntries(createJob(1)).readCount).isEqualTo(2);
    }

    /** A run for each 32 rounds would read the whole window 7 times, and would never catch up if one took over 32 s. */
    @Test
    void longWindowIsReadOnceForAllLaggingRounds() {
        for (long time = 20_000; time < 220_000; time += 1_000) {
            addEntry("key", time, 500);
        }
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1, 30 * 86_400_000L);

        assertThat(correctEntries(Jobs.createJob(1, Jobs.NO_DEDUPLICATION, window)).readCount)
                .isEqualTo(2);
    }

    /** Each round's windows have 1,500 entries, of which 100 are new. The search for late keys reads those too. */
    @Test
    void steadilyLateProducerFetchesOnlyTheNewEntries() {
        for (long time = 0; time < 40_000; time += 10) {
            addEntry("key" + time % 700, time, time >= 20_000 && time % 100 == 0 ? 4_000 : 0);
        }
        CorrectorDriver driver = createDriver(createJob(1), 16 << 20);
        driver.correctThrough(21_000);
        long firstCount = driver.readEntryCount;
        for (long time = 22_000; time <= 40_000; time += 1_000) {
            driver.correctThrough(time);
        }
        assertThat(driver.readEntryCount - firstCount).isBetween(19 * 200L, 20 * 200L);
    }

    @Test
    void lateEventOfALongWindowReadsOnlyItsEdges() {
        long dayMs = 86_400_000;
        for (long time = 0; time <= 2 * dayMs; time += 10_000) {
            addEntry("key", time, time == 2 * dayMs ? 25_000 : 0);
        }
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1, dayMs);
        CorrectorDriver driver = createDriver(Jobs.createJob(1, Jobs.NO_DEDUPLICATION, window), 0);
        driver.correctThrough(2 * dayMs + 1_000);
        assertThat(driver.readEntryCount).isLessThan(12);
        assertThat(driver.corrections)
                .extracting(CorrectorDriver.Correction::value)
                .containsExactly(
                        formatValue(false, 2 * dayMs - 24_999, 8_641),
                        formatValue(false, 2 * dayMs - 19_999, 8_641),
                        formatValue(false, 2 * dayMs - 9_999, 8_641),
                        formatValue(true, 2 * dayMs + 1, 8_640));
    }

    @Test
    void writesJsonForAvroAndRenamesAKeyFieldThatACorrectionHasToo() {
        JobSpec avroJob = SourceJobs.createAvroJob("""
                {"type": "record", "name": "Event", "fields": [
                  {"name": "id", "type": "long"}, {"name": "topic", "type": "string"}, {"name": "time", "type": "long"}]}""");
        JobSpec.Window window =
                new JobSpec.Window(1, "topic", List.of(10L), List.of("count_10ms"), 1, JobSpec.Emit.ON_EVENT, "counts");
        addEntry("42", 500, 100);

        assertThat(correctEntries(avroJob.replaceStages("job", avroJob.deduplicate(), List.of(window))).corrections)
                .containsExactly(
                        new CorrectorDriver.Correction(
                                1_000,
                                "42",
                                "{\"topic\":\"counts\",\"deleted\":false,\"value_topic\":\"42\",\"window_end\":401,\"count_10ms\":1}"));
    }

    private static JobSpec createJob(long slideMs) {
        return Jobs.createJob(1, Jobs.NO_DEDUPLICATION, Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, slideMs, 10_000L));
    }

    private void addEntry(String keyText, long time, long latenessMs) {
        Key key = new Key().setString(keyText);
        long increment = latenessMs == 0 ? Increments.ONE_ON_TIME : Increments.encodeLate(latenessMs);
        entries.appendEntry(time, increment, key.getBytes(), 0, key.getLength());
    }

    private CorrectorDriver correctEntries(JobSpec job) {
        CorrectorDriver driver = createDriver(job, 0);
        driver.finishInput();
        return driver;
    }

    private CorrectorDriver createDriver(JobSpec job, long cacheLimitBytes) {
        entries.finishBatch();
        return new CorrectorDriver(
                job, job.windows().get(0), Watermarks.MIN, 0, changelog, MAX_BYTES, cacheLimitBytes, new Random(1));
    }
}
