package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createAggregates;
import static dev.gangway.simulation.MemoryLimitFixture.createJob;
import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.job.WindowRules.Function;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job runs while its spilled window state is far below the memory limit. */
class WindowMemoryLimitTest {
    private static final long HOUR_SECONDS = 3_600;
    private static final long DAY_SECONDS = 24 * HOUR_SECONDS;

    /** The correction of a {@code max} replays the key's whole window, which exceeds the limit. */
    @Test
    void lateEventOfABusyKeyIsCorrected() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 1 << 20);
        List<WindowRules.Aggregate> aggregates = createAggregates(Function.MAX, 6);
        WindowRules rules = new WindowRules(
                List.of(), null, aggregates, ExpressionParser.parseCondition("count_86400s > 29900"), List.of());
        fixture.counting.submitJob(
                createJob(1, null, createWindow(1, aggregates, DAY_SECONDS).replaceRules(rules)));
        fixture.importEvents(30_000, 1_000, index -> formatFields(7, index));
        fixture.assertJobCatchesUp("before the late event");

        fixture.importLateEvent(formatFields(7, 0), 10_000);

        for (int round = 0; round < 3; round++) {
            fixture.assertJobCatchesUp("after the late event");
        }
        assertThat(fixture.counting.readRows("job-corrections")).isNotEmpty();
    }

    /** The pairs of one key take 1.6 MB, and each of the two windows of its replay has them again. */
    @Test
    void lateEventOfAKeyWithMostOfTheTotalsIsCorrected() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 4 << 20);
        fixture.counting.submitJob(
                createJob(1, null, createWindow(1, createAggregates(Function.COUNT_DISTINCT, 4), DAY_SECONDS)));
        fixture.importEvents(10_000, 1_000, index -> formatFields(7, index));
        fixture.assertJobCatchesUp("before the late event");

        fixture.importLateEvent(formatFields(7, 0), 10_000);

        KnownIssue.expectFailure("replay-copies-key-totals", "after the late event: worker-0: state of", () -> {
            for (int round = 0; round < 3; round++) {
                fixture.assertJobCatchesUp("after the late event");
            }
        });
    }

    /** Each size of each key group reads ahead as soon as the snapshot is loaded, before the first commit. */
    @Test
    void stageWithEightSizesIsRestoredFromSnapshots() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 3 << 20);
        long[] sizeSeconds =
                LongStream.rangeClosed(1, 8).map(index -> index * 600).toArray();
        fixture.counting.submitJob(createJob(8, null, createWindow(1, createAggregates(Function.SUM, 3), sizeSeconds)));
        fixture.importEvents(80_000, 80, index -> formatFields(index % 100, index));
        fixture.assertJobCatchesUp("before the restart");

        fixture.base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);

        fixture.assertJobCatchesUp("after the restart");
    }

    /** All key groups reach the snapshot age at one watermark. */
    @Test
    void snapshotsOfAllKeyGroupsFit() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 16 << 20);
        fixture.counting.submitJob(createJob(16, null, createWindow(1, List.of(), 360)));
        String prefix = "x".repeat(200);
        fixture.importEvents(32_000, 1, index -> "\"key\":\"" + prefix + index + "\"");
        fixture.assertJobCatchesUp("before the snapshots");

        for (int round = 0; round < 3; round++) {
            fixture.advanceEventTime(25_000);
            fixture.assertJobCatchesUp("without new keys");
        }
    }

    /** Each key has enough events for snapshots to be written. The totals take over half of the limit, and the snapshots as much again. */
    @Test
    void worthwhileSnapshotsOfAllKeyGroupsFit() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 3 << 20);
        fixture.counting.submitJob(createJob(16, null, createWindow(1, List.of(), HOUR_SECONDS)));
        String prefix = "x".repeat(200);
        fixture.importEvents(70_000, 20, index -> "\"key\":\"" + prefix + index % 7_000 + "\"");
        fixture.assertJobCatchesUp("before the snapshots");

        for (int round = 0; round < 3; round++) {
            long startMs = fixture.getEventTimeMs();
            fixture.advanceEventTime(250_000);
            fixture.assertJobCatchesUp("without new keys");
            fixture.base.runForSeconds(3);
            fixture.assertJobCatchesUp("after the snapshots");
            assertThat(fixture.listKeyGroupsWithManifestAfter(startMs))
                    .as("key groups with a snapshot in round=%d", round)
                    .hasSize(16);
        }
    }

    /** The pairs of key and value take 1.5 MB in memory. A snapshot repeats the key of 200 bytes in each. */
    @Test
    void snapshotOfADistinctCountWithLongKeysFits() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 6 << 20);
        fixture.counting.submitJob(
                createJob(1, null, createWindow(1, createAggregates(Function.COUNT_DISTINCT, 1), DAY_SECONDS)));
        String prefix = "x".repeat(200);
        fixture.importEvents(40_000, 2_000, index -> "\"key\":\"" + prefix + index % 100 + "\",\"value\":" + index);

        fixture.assertJobCatchesUp("with 40,000 pairs");
    }

    /** No commit frees the entries that the expiry has read back. */
    @Test
    void windowExpiresWhileTheCoordinatorsArePaused() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 2 << 20);
        fixture.counting.submitJob(
                createJob(2, null, createWindow(1, createAggregates(Function.SUM, 6), HOUR_SECONDS)));
        fixture.importEvents(60_000, 50, index -> formatFields(index % 100, index));
        fixture.assertJobCatchesUp("before the expiry");

        // Without latency, the whole window is read back within one epoch.
        fixture.base.simulator.getNetwork().setLatency(Duration.ofMillis(3), Duration.ofMillis(3));
        fixture.advanceEventTime(2 * HOUR_SECONDS * 1_000);
        fixture.base.cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        fixture.base.runForSeconds(4);
        fixture.base.cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);

        fixture.assertJobCatchesUp("after the pause");
    }

    /** The least memory is that of one slide, 10,000 entries of 34 bytes. Five such slides expire at once. */
    @Test
    void fiveSizesWithALongSlideFitIntoFourTimesTheLeastMemory() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 3 << 19);
        long[] sizeSeconds =
                LongStream.of(1, 2, 3, 4, 6).map(hours -> hours * HOUR_SECONDS).toArray();
        fixture.counting.submitJob(
                createJob(1, null, createWindow(HOUR_SECONDS, createAggregates(Function.SUM, 3), sizeSeconds)));

        for (int hour = 0; hour < 8; hour++) {
            fixture.importEvents(10_000, 360, index -> formatFields(index % 100, index));
            fixture.assertJobCatchesUp("with five sizes");
        }
    }

    /** One response for each key group would exceed the memory. */
    @ParameterizedTest
    @ValueSource(longs = {240, DAY_SECONDS})
    void unspilledEntriesAreRestoredOnASmallerWorker(long sizeSeconds) throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 64 << 20);
        fixture.counting.submitJob(
                createJob(16, null, createWindow(1, createAggregates(Function.SUM, 10), sizeSeconds)));
        fixture.importEvents(80_000, 2, index -> formatFields(index % 500, index));
        fixture.assertJobCatchesUp("on the larger worker");

        fixture.base.cluster.setMemoryLimit(2 << 20);

        fixture.assertJobCatchesUp("on the smaller worker");
    }

    /** The keys and entries take under 30 KB, which is less than the input buffers or 256 key groups do. */
    @ParameterizedTest(name = "keyGroupCount={0}")
    @ValueSource(ints = {1, 256})
    void smallWindowRunsInTwiceItsLeastMemory(int keyGroupCount) throws Exception {
        JobSpec job = createJob(keyGroupCount, null, createWindow(1, List.of(), 3_600));
        MemoryLimitFixture fixture =
                new MemoryLimitFixture(1, 2 * MemoryLimitFixture.estimateMinMemoryBytes(job, 1_000));
        fixture.counting.submitJob(job);
        fixture.importEvents(8_000, 1_000, index -> formatFields(index % 1_000, index));

        fixture.assertJobCatchesUp("with twice the least memory");
    }

    /** An open bug. The keys' totals take 3 MB, and their rows of one window end, which are collected, 13 MB. */
    @Test
    void rowsOfOneWindowEndMayExceedTheMemory() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(1, 8 << 20);
        List<WindowRules.Aggregate> aggregates = IntStream.range(0, 10)
                .mapToObj(index -> new WindowRules.Aggregate("x".repeat(50) + index, Function.SUM, "value", null, null))
                .toList();
        JobSpec.Window window = createWindow(60, aggregates, 60, 120, 180, 240, 300, 360);
        fixture.counting.submitJob(
                createJob(1, null, window.replaceRules(window.rules().replaceHaving(null))));
        fixture.advanceEventTime(60_000 - fixture.getEventTimeMs() % 60_000);
        fixture.importEvents(3_000, 1, index -> formatFields(index, index));
        fixture.advanceEventTime(60_000);

        KnownIssue.expectFailure(
                "A36",
                "the rows of keyGroup=0 for one time exceed",
                () -> fixture.assertJobCatchesUp("with wide rows"));
    }

    private static String formatFields(int key, int index) {
        return "\"key\":" + key + ",\"value\":" + (1_000_000_000L + index * 7_919L % 1_000_003);
    }
}
