package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static dev.gangway.simulation.CountingFixture.findFirstRowTime;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.scenario.Experiments;
import dev.gangway.testsupport.KnownIssue;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update drops no row of a stage that lags or is being bootstrapped, and switches all partitions at one watermark. */
class PendingRowsTest {
    private static final JobSpec.Window CARDS = createWindow("card", "cards");
    private static final JobSpec.Window MERCHANTS = createWindow("merchant", "merchants");
    private static final JobSpec.Window SHORT_CARDS = createCards(1);

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    private static JobSpec.Window createCards(int sizeSeconds) {
        return createWindow("card", sizeSeconds, "cards");
    }

    private static JobSpec createJob(JobSpec.Window... windows) {
        return CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, EARLIEST, windows);
    }

    private void startJob(JobSpec.Window... windows) {
        fixture.submitJob(createJob(windows));
        fixture.startTraffic();
        base.runForSeconds(6);
    }

    private void throttleStage(int stageId, long workPerSecond) {
        base.cluster.setSlowKeyGroup(new Experiments.SlowKeyGroup(stageId, 0, workPerSecond));
    }

    private void suspendJob() {
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
    }

    private void resumeJob() {
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
    }

    private void setInputRetention(long retentionMs) {
        base.callAdmin((service, requestId) -> service.alterTopic(
                new AdminRequest.AlterTopic(requestId, RecoveryFixture.TOPIC, retentionMs, null, null)));
    }

    private static long parseWindowEnd(String row) {
        return findFirstRowTime(List.of(row)) + 1;
    }

    /** Each event has one row, and the rows with {@code count_4s} are right and follow all others. */
    private void assertCardsSwitchTogether() {
        List<String> rows = fixture.readRows("cards");
        List<String> lastRows =
                rows.stream().filter(row -> row.contains("count_4s")).toList();
        assertThat(lastRows).isNotEmpty().isEqualTo(fixture.recountRows("card", findFirstRowTime(lastRows)));
        assertThat(rows).hasSameSizeAs(fixture.recountRows("card", EARLIEST));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedStageThatLagsWritesItsRowsUpToTheSwitch(boolean isSuspended) {
        throttleStage(1, 4);
        startJob(CARDS, MERCHANTS);
        long updateMs = fixture.getTimeMs();
        assertThat(base.getJob("job").committedWatermark()).isLessThan(updateMs - 3_000);
        if (isSuspended) {
            suspendJob();
        }
        fixture.updateJob(createJob(MERCHANTS));
        resumeJob();
        fixture.stopSending("job");

        assertThat(fixture.readRows("cards"))
                .containsAll(fixture.recountRows("card", EARLIEST).stream()
                        .filter(row -> parseWindowEnd(row) < updateMs - 1_000)
                        .toList());
    }

    /** The second update changes a duration, adds a stage, or does both. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void secondUpdateKeepsTheBootstrapAfterItsInputIsDeleted(int changeMask) {
        throttleStage(3, 10);
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(12);
        fixture.updateJob(createJob(CARDS, MERCHANTS));
        base.runForSeconds(2);
        suspendJob();
        assertThat(base.getJob("job").coverage()).isNotEmpty();
        setInputRetention(2_000);
        base.runForSeconds(15);

        JobSpec update = (changeMask & 1) == 0
                ? createJob(CARDS, MERCHANTS)
                : createJob(CARDS, MERCHANTS, createWindow("card", "added"));
        fixture.updateJob(update.replaceSource(
                update.source().replaceTiming((changeMask & 2) == 0 ? 300 : 400, JobSpec.Mode.LIVE)));
        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(1);
        resumeJob();
        base.runForSeconds(8);
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", EARLIEST);
        if ((changeMask & 1) != 0) {
            fixture.assertRows("added", "card", findFirstRowTime(fixture.readRows("added")));
        }
    }

    @Test
    void updateOfASuspendedJobPinsTheInputOfItsAddedStage() {
        startJob(SHORT_CARDS);
        suspendJob();
        fixture.updateJob(createJob(CARDS));
        setInputRetention(2_000);
        base.runForSeconds(15);
        resumeJob();
        fixture.stopSending("job");
        assertCardsSwitchTogether();
    }

    @Test
    void resizeDuringABootstrapSwitchesAtOneWatermarkAndStallsNoOtherStage() {
        throttleStage(3, 20);
        startJob(SHORT_CARDS, MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(12);
        fixture.updateJob(createJob(createCards(2), MERCHANTS));
        base.runForSeconds(1);

        assertThat(fixture.updateJob(createJob(CARDS, MERCHANTS)).coverage())
                .anyMatch(limit -> limit.detail().contains("by its former definition"));
        base.runForSeconds(2);
        assertThat(base.getJob("job").copies().get(0).emittedWatermark()).isGreaterThan(fixture.getTimeMs() - 1_000);
        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(3);
        fixture.stopSending("job");

        assertCardsSwitchTogether();
    }

    /** The fence finds rows 6 s beyond the commit, and the bootstrap is less than 1 s behind that commit. */
    @Test
    void resizeDuringABootstrapCompletesIfRowsAreFarAheadOfTheCommit() {
        startJob(SHORT_CARDS, MERCHANTS);
        fixture.updateJob(createJob(createCards(2), MERCHANTS));
        while (base.getJob("job").coverage().stream()
                .anyMatch(limit -> limit.detail().contains("the start of"))) {
            base.simulator.runFor(Duration.ofMillis(1));
        }
        base.cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        base.runForSeconds(6);
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);
        suspendJob();
        assertThat(base.getJob("job").coverage()).isNotEmpty();

        fixture.updateJob(createJob(CARDS, MERCHANTS));

        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(3);
        resumeJob();
        fixture.stopSending("job");
        assertCardsSwitchTogether();
    }

    /** Without a coordinator the job writes rows beyond its commit, in one partition, before it fails. */
    @Test
    void updateOfAFailedJobSwitchesAtOneWatermark() {
        JobSpec.Window[] windows = IntStream.of(1, 4)
                .mapToObj(seconds -> new JobSpec.Window(
                        0,
                        "card",
                        List.of(seconds * 1_000L),
                        List.of("count_" + seconds + "s"),
                        100,
                        JobSpec.Emit.EVERY_WINDOW,
                        "cards"))
                .toArray(JobSpec.Window[]::new);
        fixture.submitJob(createJob(windows[0]));
        IntStream.range(1, 10).forEach(card -> fixture.sendEvent(card, fixture.getTimeMs()));
        fixture.startSending(() -> fixture.sendEvent(0, fixture.getTimeMs()));
        base.runForSeconds(2);
        base.cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        base.simulator.runFor(Duration.ofMillis(700));
        base.cluster.setMemoryLimit(1);
        base.cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);
        fixture.waitForJob("job", status -> status.state() == JobState.FAILED);

        fixture.updateJob(createJob(windows[1]));
        base.runForSeconds(1);
        base.cluster.raiseMemoryLimit();
        base.runForSeconds(1);
        resumeJob();
        fixture.stopSending("job");

        List<String> rows = fixture.readRows("cards");
        long switchMs = findFirstRowTime(
                rows.stream().filter(row -> row.contains("count_4s")).toList());
        assertThat(rows).noneMatch(row -> row.contains("count_1s") && parseWindowEnd(row) > switchMs);
    }

    /** The bootstrap stays slower than its input, so it never catches up with the job. */
    @Test
    void removalOfABootstrapThatIsSlowerThanItsInputStallsNoOtherStage() {
        throttleStage(2, 4);
        startJob(MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        base.runForSeconds(6);
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob(MERCHANTS));
        long returnMs = fixture.getTimeMs();

        for (int second = 0; second < 60; second++) {
            base.runForSeconds(1);
            assertThat(base.getJob("job").copies().get(0).emittedWatermark())
                    .isGreaterThan(fixture.getTimeMs() - 2_000);
        }
        assertThat(base.getJob("job").coverage()).isEmpty();
        fixture.stopSending("job");

        fixture.assertRows("merchants", "merchant", EARLIEST);
        assertThat(assertContiguousRows("cards")).isBetween(updateMs - 1_000, returnMs);
    }

    /** Asserts that {@code topic} has the cards' row of each event between its first and last row. Returns the last time. */
    private long assertContiguousRows(String topic) {
        List<String> rows = fixture.readRows(topic);
        long lastRowMs =
                rows.stream().mapToLong(PendingRowsTest::parseWindowEnd).max().orElseThrow();
        assertThat(rows)
                .as("rows of %s", topic)
                .isEqualTo(fixture.recountRows("card", findFirstRowTime(rows)).stream()
                        .filter(row -> parseWindowEnd(row) <= lastRowMs)
                        .toList());
        return lastRowMs;
    }

    /** One key group of the bootstrap lags when large keys exceed the memory limit. The other stage has no key in those events. */
    private void failBootstrapOfCards() {
        base.cluster.setMemoryLimit(256 << 10);
        throttleStage(2, 1);
        base.runForSeconds(3);
        startJob(MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        base.runForSeconds(6);
        for (int index = 1; index <= 4_000; index++) {
            String event = "{\"id\":%d,\"card\":\"%0250d\",\"time\":%d}".formatted(-index, index, fixture.getTimeMs());
            fixture.appendValue(0, event.getBytes(US_ASCII));
            base.simulator.runFor(Duration.ofMillis(1));
        }
        assertThat(base.getJob("job").reason()).contains("the added stages have failed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeOfAStageWhoseBootstrapHasFailedMixesNoDefinitions(boolean removesFirst) {
        failBootstrapOfCards();
        if (removesFirst) {
            fixture.updateJob(createJob(MERCHANTS));
        }
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob(MERCHANTS, SHORT_CARDS));
        base.runForSeconds(1);
        base.cluster.setMemoryLimit(64 << 20);
        base.cluster.removeSlowKeyGroup();
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(3);
        fixture.stopSending("job");

        long switchMs = base.getJob("job").history().rowsAfterMs().get("cards");
        List<String> rows = fixture.readRows("cards");
        assertThat(switchMs).isBetween(updateMs - 1_000, updateMs);
        assertThat(rows).allMatch(row -> row.contains("count_1s") == parseWindowEnd(row) > switchMs);
        assertThat(rows)
                .filteredOn(row -> row.contains("count_1s") && row.length() < 250)
                .isEqualTo(fixture.recountRows("card", 1, switchMs));
        if (!removesFirst) {
            assertThat(rows).filteredOn(row -> row.length() > 250).hasSize(4_000);
        }
    }

    @Test
    void stageThatIsRemovedWhileItsBootstrapHasFailedGetsItsOtherRowsWhenAddedAgain() throws Exception {
        failBootstrapOfCards();
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(3);
        assertThat(base.getJob("job").coverage()).isEmpty();
        fixture.stopSending("job");

        fixture.assertRows("merchants", "merchant", EARLIEST);
        List<String> earlierRows = fixture.readRows("cards");
        Map<Integer, Long> lastRowTimesByPartition = fixture.readRecords("cards").stream()
                .collect(Collectors.toMap(LogRecord::partition, LogRecord::timestampMs, Math::max));
        long endMs = Collections.max(lastRowTimesByPartition.values());
        KnownIssue.expectFailure(
                "failed-fill-removal",
                "last rows",
                () -> assertThat(lastRowTimesByPartition.values())
                        .as("last rows")
                        .hasSize(4)
                        .allMatch(timeMs -> timeMs > endMs - 2_000));

        base.cluster.setMemoryLimit(64 << 20);
        base.cluster.removeSlowKeyGroup();
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        fixture.stopSending("job");

        List<String> rows = fixture.readRows("cards");
        assertThat(rows).hasSizeGreaterThan(earlierRows.size()).containsAll(earlierRows);
        assertThat(rows).filteredOn(row -> row.length() > 250).hasSize(4_000).doesNotHaveDuplicates();
        List<String> shortRows = rows.stream().filter(row -> row.length() < 250).toList();
        assertThat(shortRows).isEqualTo(fixture.recountRows("card", findFirstRowTime(shortRows)));
    }

    /** The second update comes before the bootstrap has any row. With recurring ids, that bootstrap must then read all input. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stageThatIsRemovedDuringItsReadBackWritesItsRowsUpToTheSwitch(boolean hasRecurringId) {
        startJob(CARDS, MERCHANTS);
        if (hasRecurringId) {
            CountingFixture.Event event = fixture.sendEvent(10, fixture.getTimeMs());
            base.simulator.runFor(Duration.ofMillis(700));
            fixture.sendCopy(
                    new CountingFixture.Event(event.id(), event.card(), event.merchant(), fixture.getTimeMs()));
            base.runForSeconds(1);
        }
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(5);
        fixture.updateJob(createJob(CARDS, MERCHANTS));
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(5);
        fixture.stopSending("job");

        assertThat(assertContiguousRows("cards")).isGreaterThan(updateMs - 1_000);
        fixture.assertRows("merchants", "merchant", EARLIEST);
        assertThat(base.getJob("job").coverage()).isEmpty();
    }

    /** The update that adds the stage may also remove the one that is being bootstrapped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stageThatIsRemovedWhileItWaitsForAnotherBootstrapWritesItsRowsUpToTheSwitch(boolean removesBoth) {
        JobSpec.Window added = createWindow("card", "added");
        throttleStage(2, 4);
        startJob(MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        base.runForSeconds(6);
        long additionMs = fixture.getTimeMs();
        fixture.updateJob(removesBoth ? createJob(MERCHANTS, added) : createJob(MERCHANTS, CARDS, added));
        base.runForSeconds(3);
        long removalMs = fixture.getTimeMs();
        fixture.updateJob(removesBoth ? createJob(MERCHANTS) : createJob(MERCHANTS, CARDS));
        long returnMs = fixture.getTimeMs();
        base.runForSeconds(3);

        assertThat(fixture.readRows("added")).as("rows of added").isNotEmpty();
        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(3);
        fixture.stopSending("job");
        assertThat(findFirstRowTime(fixture.readRows("added"))).isLessThan(additionMs);
        assertThat(assertContiguousRows("added")).isBetween(removalMs - 1_000, returnMs);
        assertThat(assertContiguousRows("cards")).isGreaterThan(removesBoth ? additionMs - 1_000 : returnMs + 5_000);
        fixture.assertRows("merchants", "merchant", EARLIEST);
        assertThat(base.getJob("job").coverage()).isEmpty();
    }

    /** One key group of the first size lags when the job loses its state, in its own stage or in a bootstrap. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resizeAfterARebuildSwitchesAtOneWatermark(boolean isBootstrapping) {
        throttleStage(isBootstrapping ? 3 : 1, 4);
        startJob(SHORT_CARDS, MERCHANTS);
        if (isBootstrapping) {
            fixture.updateJob(createJob(createCards(2), MERCHANTS));
            base.runForSeconds(6);
        }
        suspendJob();
        fixture.loseChangelogs("merchants");
        fixture.updateJob(createJob(CARDS, MERCHANTS));
        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(1);
        resumeJob();
        base.runForSeconds(3);
        fixture.stopSending("job");

        assertCardsSwitchTogether();
    }

    @Test
    void secondRemovalDuringABootstrapKeepsTheRowsUpToItsOwnTime() {
        throttleStage(2, 4);
        startJob(MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS, CARDS, createWindow("card", "added")));
        base.runForSeconds(6);
        fixture.updateJob(createJob(MERCHANTS, createWindow("card", "added")));
        base.runForSeconds(4);
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob(MERCHANTS));
        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(5);
        fixture.stopSending("job");

        assertThat(assertContiguousRows("added")).isGreaterThan(updateMs - 1_000);
        assertContiguousRows("cards");
    }

    @Test
    void stageThatSharesTheBootstrapOfARemovedOneHasAllRows() {
        throttleStage(2, 4);
        startJob(MERCHANTS);
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob(MERCHANTS, CARDS, createWindow("card", "added")));
        base.runForSeconds(6);
        fixture.updateJob(createJob(MERCHANTS, createWindow("card", "added")));
        base.runForSeconds(40);
        fixture.stopSending("job");

        assertThat(findFirstRowTime(fixture.readRows("added"))).isLessThan(updateMs);
        fixture.assertRows("added", "card", findFirstRowTime(fixture.readRows("added")));
        assertContiguousRows("cards");
    }

    @Test
    void stageThatIsAddedAgainHasItsRowsUpToTheCommittedWatermark() {
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(3);
        suspendJob();
        assertCardsHaveRowsThrough(
                fixture.updateJob(createJob(CARDS, MERCHANTS)).committedWatermark());
    }

    @Test
    void stageThatIsAddedAgainBeforeItsRemovalEndsCorrectsItsEarlierRows() {
        throttleStage(2, 4);
        startJob(MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        base.runForSeconds(2);
        long eventTimeMs = fixture.getTimeMs() - 700;
        fixture.updateJob(createJob(MERCHANTS));
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        fixture.sendEvent(99, eventTimeMs);
        fixture.stopSending("job");
        base.runForSeconds(3);

        assertThat(fixture.readRows("job-corrections"))
                .contains("{\"topic\":\"cards\",\"deleted\":false,\"card\":99,\"window_end\":" + (eventTimeMs + 1)
                        + ",\"count_4s\":1}");
    }

    private void assertCardsHaveRowsThrough(long watermark) {
        List<String> expectedRows = fixture.recountRows("card", EARLIEST).stream()
                .filter(row -> parseWindowEnd(row) <= watermark)
                .toList();

        assertThat(expectedRows).isNotEmpty();
        assertThat(fixture.readRows("cards")).containsAll(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void jobThatIsCanceledDuringABootstrapHasItsRowsUpToTheCommittedWatermark(int replicaCount) {
        throttleStage(3, 4);
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(12);
        fixture.updateJob(createJob(CARDS, MERCHANTS).replaceReplicas(replicaCount));
        base.runForSeconds(3);
        long formerWatermark = base.getJob("job").committedWatermark();

        JobStatus status =
                base.callAdmin((service, requestId) -> service.cancelJob(new AdminRequest.ChangeJob(requestId, "job")));

        assertThat(status.committedWatermark()).isGreaterThanOrEqualTo(formerWatermark);
        assertCardsHaveRowsThrough(status.committedWatermark());
        assertThat(status.coverage())
                .singleElement()
                .matches(limit -> limit.detail().contains("may lack rows after"));
    }

    /** The update also removes a stage that the job itself computes. */
    @Test
    void jobLeavesADrainedWorkerWhileARemovedStageIsBootstrapped() {
        throttleStage(3, 4);
        startJob(MERCHANTS, createWindow("card", "removed"));
        fixture.updateJob(createJob(MERCHANTS, createWindow("card", "removed"), CARDS));
        base.runForSeconds(9);
        long updateMs = fixture.getTimeMs();
        String workerId = fixture.updateJob(createJob(MERCHANTS)).workers().get(0);
        base.callAdmin((service, requestId) -> service.drainNode(new AdminRequest.ChangeNode(requestId, workerId)));
        base.runForSeconds(3);

        assertThat(base.getJob("job").workers()).doesNotContain(workerId);
        assertThat(base.getJob("job").coverage())
                .anyMatch(limit -> limit.detail().contains("by its former definition"));
        fixture.stopSending("job");
        fixture.assertRows("merchants", "merchant", EARLIEST);
        assertThat(assertContiguousRows("cards")).isGreaterThan(updateMs - 1_000);
        assertThat(assertContiguousRows("removed")).isGreaterThan(updateMs - 1_000);
    }

    @Test
    void topicOfARemovedStageHasNoReaderUntilItsBootstrapEnds() {
        throttleStage(2, 4);
        startJob(MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        base.runForSeconds(6);
        fixture.updateJob(createJob(MERCHANTS));

        JobSpec reader = ChainedJobsTest.createReader("cards", "window_end", "card");
        assertThat(base.readRefusal(
                        (service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, reader))))
                .contains("still computing cards");
    }

    /** Three keys leave a partition of the reader's input idle. */
    @Test
    void slowBootstrapDelaysNoReaderOfAnotherOutput() {
        throttleStage(2, 4);
        startJob(MERCHANTS);
        fixture.submitJob(ChainedJobsTest.createReader("merchants", "window_end", "merchant"));
        fixture.updateJob(createJob(MERCHANTS, CARDS));
        base.runForSeconds(10);

        assertThat(base.getJob("job").committedWatermark()).isLessThan(fixture.getTimeMs() - 5_000);
        assertThat(base.getJob("reader").committedWatermark()).isGreaterThan(fixture.getTimeMs() - 2_000);
        fixture.stopSending("reader");
        assertThat(fixture.readRows("chained")).hasSameSizeAs(fixture.recountRows("merchant", EARLIEST));
        assertThat(fixture.readRows("reader-exceptions")).isEmpty();
    }

    /** The stage is absent for longer than the read-back of the rebuild. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stageThatIsAddedAgainAroundARebuildHasNoGap(boolean isAddedFirst) {
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createJob(MERCHANTS));
        base.runForSeconds(80);
        suspendJob();
        if (isAddedFirst) {
            fixture.updateJob(createJob(CARDS, MERCHANTS));
        }
        fixture.loseChangelogs("merchants");
        fixture.updateJob(createJob(CARDS, MERCHANTS));
        resumeJob();
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", EARLIEST);
        fixture.assertRows("merchants", "merchant", EARLIEST);
    }

    @Test
    void backfillDoesNotContinueWhileItsInputIsBeingBootstrapped() {
        startJob(CARDS, MERCHANTS);
        JobSpec reader = ChainedJobsTest.createReader("cards", "window_end", "card");
        fixture.submitJob(reader.replaceSource(
                reader.source().replaceTiming(reader.source().maxOutOfOrdernessMs(), JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("reader", status -> status.state() == JobState.FINISHED);
        fixture.updateJob(createJob(MERCHANTS));
        suspendJob();
        fixture.updateJob(createJob(CARDS, MERCHANTS));

        assertThat(base.readRefusal(
                        (service, requestId) -> service.updateJob(new AdminRequest.UpdateJob(requestId, reader))))
                .contains("still computing cards");
    }
}
