package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update is refused in its dry run too, or else its topic skips no row and the previous file undoes it. */
class DiscardedStateTest {
    /** What a stage of the fixture's jobs reads before its window, with some slack. */
    private static final long READ_BACK_SECONDS = 80;

    private CountingFixture fixture = new CountingFixture();
    private RecoveryFixture base = fixture.base;
    private final Random random = new Random();

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("gangway.discardSeedCount", 8));
    }

    /** The stage {@code cards} is absent if {@code sizeSeconds} is 0. */
    private static JobSpec createJob(long sizeSeconds) {
        JobSpec.Window merchants = CountingFixture.createWindow("merchant", "merchants");
        return sizeSeconds == 0
                ? CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, EARLIEST, merchants)
                : CountingFixture.createJob(
                        "job",
                        null,
                        JobSpec.Mode.LIVE,
                        EARLIEST,
                        merchants,
                        CountingFixture.createWindow("card", sizeSeconds, "cards"));
    }

    private void startBeforeFinalization() {
        fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
        base = fixture.base;
    }

    private void sendEvents(long durationSeconds) {
        for (long second = 0; second < durationSeconds; second++) {
            fixture.sendEvent(random.nextInt(3), fixture.getTimeMs());
            base.runForSeconds(1);
        }
    }

    /** Returns once retention has deleted input. */
    private void startJob(long sizeSeconds, long retentionSeconds) {
        setRetention(RecoveryFixture.TOPIC, retentionSeconds * 1_000);
        fixture.submitJob(createJob(sizeSeconds));
        sendEvents(retentionSeconds + 10);
    }

    /** The dry run and the update arrive together, and must have the same outcome. */
    private boolean tryUpdate(JobSpec spec) {
        AdminService service = base.cluster.chooseAdminEndpoint().service();
        CompletableFuture<?> plan = service.planUpdate(new AdminRequest.UpdateJob("plan", spec));
        CompletableFuture<?> update = service.updateJob(new AdminRequest.UpdateJob("update", spec));
        base.simulator.runUntil(() -> plan.isDone() && update.isDone(), Duration.ofSeconds(30));
        assertThat(plan.isCompletedExceptionally()).isEqualTo(update.isCompletedExceptionally());
        return !update.isCompletedExceptionally();
    }

    private String readRefusal(JobSpec spec) {
        return base.readRefusal((service, requestId) -> service.updateJob(new AdminRequest.UpdateJob(requestId, spec)));
    }

    /** The retention is drawn around what the two definitions need. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void acceptedUpdateAndItsUndoSkipNoRow(long seed) {
        random.setSeed(seed * 7_919);
        long oldSeconds = 5L + random.nextInt(40);
        long newSeconds = random.nextInt(3) == 0 ? 0 : oldSeconds + (random.nextBoolean() ? 20 : -4);
        long neededSeconds = READ_BACK_SECONDS + Math.max(oldSeconds, newSeconds);
        long retentionSeconds = neededSeconds + random.nextInt(-25, 25);
        startJob(oldSeconds, retentionSeconds);

        if (!tryUpdate(createJob(newSeconds))) {
            assertThat(retentionSeconds).isLessThan(neededSeconds);
        } else {
            sendEvents(2);
            // At the boundary the undo may fall within the check's margin, but it must still have its input.
            fixture.updateJobDiscardingState(createJob(oldSeconds));
        }
        sendEvents(5);
        fixture.stopSending("job");

        List<String> rows = fixture.readRows("cards");
        assertThat(rows).hasSameSizeAs(fixture.recountRows("card", oldSeconds, EARLIEST));
        assertThat(rows.stream().filter(row -> row.contains("count_" + oldSeconds + "s")))
                .isSubsetOf(fixture.recountRows("card", oldSeconds, EARLIEST));
        assertThat(base.getJob("job").coverage()).isEmpty();
    }

    @Test
    void consentDiscardsTheStateAndThePlanNamesTheGap() {
        startJob(600, 5);
        assertThat(readRefusal(createJob(601)))
                .contains("state of the window stage cards", "new output", "--discard-state");
        var request = new AdminRequest.UpdateJob("plan", createJob(601), List.of(), true);

        assertThat(base.callAdmin((service, requestId) -> service.planUpdate(request))
                        .changes())
                .singleElement()
                .asString()
                .contains("emits only the windows that end after", "discarded for good");
        fixture.updateJobDiscardingState(createJob(601));
        fixture.stopSending("job");
        assertThat(base.getJob("job").coverage()).isNotEmpty();
    }

    /** The stage {@code cards} is replaced, or added if {@code oldSeconds} is 0. */
    @ParameterizedTest
    @CsvSource({"0, true", "30, true", "0, false"})
    void readerLacksTheRowsThatItsWriterHasSkipped(long oldSeconds, boolean isFinalized) throws Exception {
        if (!isFinalized) {
            startBeforeFinalization();
        }
        startJob(oldSeconds, 5);
        fixture.updateJobDiscardingState(createJob(31));
        long firstRowMs = base.getJob("job").coverage().get(0).untilMs();
        fixture.submitJob(ChainedJobsTest.createReader("cards", "window_end", "card"));
        sendEvents(10);
        List<String> responses = new ArrayList<>();
        fixture.requestLookup("chained", 1, answer -> responses.add("answer"), error -> responses.add(error.message()));
        sendEvents(30);

        assertThat(responses).singleElement().asString().contains("missing input");
        KnownIssue.expectFailureIf(
                !isFinalized,
                "unfinalized-recovery",
                "coverage of the reader",
                () -> assertThat(base.getJob("reader").coverage())
                        .as("coverage of the reader")
                        .anySatisfy(limit -> {
                            assertThat(limit.detail()).contains("the writer of cards has not written all of its rows");
                            assertThat(limit.untilMs()).isGreaterThan(firstRowMs);
                        }));
        assertThat(base.getJob("job").coverage().stream().map(JobStatus.Coverage::untilMs))
                .isEqualTo(oldSeconds == 0 ? List.of() : List.of(firstRowMs - 1));
    }

    /** A later loss that is accepted first gives the writer a successor which starts after the removal. */
    @ParameterizedTest(name = "hasLaterLoss={0}")
    @ValueSource(booleans = {false, true})
    void readerOfARemovedTopicFollowsThatTopicsSuccessor(boolean hasLaterLoss) {
        fixture.submitJob(createJob(4));
        sendEvents(5);
        base.runForSeconds(2);
        Runnable restore = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
        sendEvents(3);
        fixture.updateJob(createJob(0));
        fixture.submitJob(ChainedJobsTest.createReader("cards", "window_end", "card"));
        base.runForSeconds(3);
        int oldRowCount = fixture.readRows("chained").size();
        if (hasLaterLoss) {
            sendEvents(8);
            Runnable restoreLater = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
            sendEvents(2);
            restoreLater.run();
            base.runForSeconds(5);
            assertThat(base.acceptDataLoss().successions()).hasSize(1);
            base.runForSeconds(3);
        }
        restore.run();
        base.runForSeconds(5);

        assertThat(base.acceptDataLoss().successions())
                .extracting(Succession::predecessor)
                .containsExactlyInAnyOrder(hasLaterLoss ? "job.successor-1" : "job", "reader");
        base.runForSeconds(15);
        assertThat(fixture.readRows("chained.successor-1"))
                .isNotEmpty()
                .hasSizeLessThan(oldRowCount)
                .hasSameSizeAs(fixture.readRows(hasLaterLoss ? "cards.successor-2" : "cards.successor-1"));
    }

    /** The job reads another's rows, and a later loss is accepted first. Its first input topic is deleted in between. */
    @Test
    void chainedJobAndItsReaderStartBeforeAnEarlierLoss() {
        LongFunction<JobSpec> createChainedJob = sizeSeconds -> createJob(sizeSeconds)
                .replaceSource(new SourceBuilder(createJob(0).source())
                        .setTopic("upstream-unique")
                        .buildSource());
        fixture.submitJob(CountingFixture.createJob("upstream", null, JobSpec.Mode.LIVE, EARLIEST));
        fixture.submitJob(createChainedJob.apply(4));
        sendEvents(5);
        base.runForSeconds(2);
        Runnable restore = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
        long lossMs = fixture.getTimeMs();
        sendEvents(3);
        fixture.updateJob(createChainedJob.apply(0));
        fixture.submitJob(ChainedJobsTest.createReader("cards", "window_end", "card"));
        sendEvents(11);
        Runnable restoreLater = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
        sendEvents(2);
        restoreLater.run();
        base.runForSeconds(5);
        assertThat(base.acceptDataLoss().successions()).hasSize(2);
        base.runForSeconds(3);
        base.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, "upstream-unique")));
        restore.run();
        base.runForSeconds(5);

        assertThat(base.acceptDataLoss().successions())
                .extracting(Succession::predecessor)
                .containsExactly("upstream.successor-1", "job.successor-1", "reader");
        assertThat(base.getJob("job.successor-1").successor().overlapFromMs()).isLessThanOrEqualTo(lossMs);
        base.runForSeconds(15);
        assertThat(fixture.readSplicedRows("merchants")).hasSize(5);
        assertThat(fixture.readRows("chained.successor-1"))
                .isNotEmpty()
                .hasSameSizeAs(fixture.readRows("cards.successor-2"));
    }

    /** The lost events are the oldest, so the removed topic has counted them. */
    @Test
    void readerOfABackfillsRemovedTopicFollowsThatTopicsSuccessor() {
        long firstMs = fixture.getTimeMs() - 1_000_000;
        IntStream.range(10, 3_000).forEach(index -> sendOldEvent(firstMs, index));
        base.runForSeconds(2);
        Runnable restore = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
        List<String> survivingRows = fixture.recountRows("card", EARLIEST);
        IntStream.range(0, 10).forEach(index -> sendOldEvent(firstMs, index));
        base.runForSeconds(1);
        fixture.submitJob(createBackfill(4));
        base.simulator.runUntil(
                () -> base.findEndOffset("cards", 0) + base.findEndOffset("cards", 1) > 0, Duration.ofSeconds(30));
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        fixture.updateJobDiscardingState(createBackfill(0));
        fixture.submitJob(ChainedJobsTest.createReader("cards", "window_end", "card"));
        base.runForSeconds(2);
        assertThat(fixture.readRows("chained")).isNotEmpty();
        restore.run();
        base.runForSeconds(5);

        assertThat(base.acceptDataLoss().successions())
                .extracting(Succession::predecessor)
                .containsExactly("job", "reader");
        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job.successor-1")));
        fixture.waitForJob("reader", status -> status.state() == JobState.FINISHED);
        long endMs = base.getJob("job").history().formerWindows().get(0).throughMs();
        List<String> rows = fixture.readRows("cards.successor-1");
        assertThat(rows)
                .isNotEmpty()
                .isEqualTo(survivingRows.stream()
                        .filter(row -> CountingFixture.findFirstRowTime(List.of(row)) < endMs)
                        .toList());
        assertThat(fixture.readRows("chained.successor-1")).hasSameSizeAs(rows);
        assertThat(fixture.readRows("merchants.successor-1")).hasSameSizeAs(survivingRows);
    }

    private void sendOldEvent(long firstMs, int index) {
        fixture.sendEvent(index % 3, firstMs + 200L * index);
        base.simulator.runFor(Duration.ofMillis(1));
    }

    private static JobSpec createBackfill(long sizeSeconds) {
        JobSpec live = createJob(sizeSeconds);
        return live.replaceSource(
                new SourceBuilder(live.source()).setMode(JobSpec.Mode.BACKFILL).buildSource());
    }

    @Test
    void newTopicGetsNoCorrectionOfADeletedOneWithItsName() {
        fixture.submitJob(createJob(4));
        sendEvents(5);
        long lateMs = fixture.getTimeMs() - 600;
        fixture.updateJob(createJob(0));
        base.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, "cards")));
        fixture.updateJob(CountingFixture.createJob(
                "job",
                null,
                JobSpec.Mode.LIVE,
                EARLIEST,
                CountingFixture.createWindow("merchant", "merchants"),
                CountingFixture.createWindow("id", "cards")));
        fixture.sendEvent(1, lateMs);
        sendEvents(3);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-corrections")).isNotEmpty().noneMatch(row -> row.contains("\"card\":"));
    }

    @Test
    void addedStageNeedsNoConsentAndThePlanNamesItsGap() {
        startJob(0, 5);

        assertThat(fixture.planUpdate(createJob(600)))
                .singleElement()
                .asString()
                .contains("emits only the windows that end after");
    }

    /** Retention deletes a part of the stage's read-back during the suspension. The job then catches up at once. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void undoInASuspendedJobSkipsOnlyTheRowsThatThePlanAndTheStatusName(long seed) {
        random.setSeed(seed * 7_919);
        long sizeSeconds = 10L + random.nextInt(20);
        startJob(sizeSeconds, READ_BACK_SECONDS + sizeSeconds + 10);
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        long suspensionMs = fixture.getTimeMs();
        fixture.updateJob(createJob(0));
        sendEvents(20 + seed % 8 * 15);

        String plan = fixture.planUpdate(createJob(sizeSeconds)).get(0);
        fixture.updateJob(createJob(sizeSeconds));
        sendEvents(2);
        List<JobStatus.Coverage> coverage = base.getJob("job").coverage();
        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job")));
        sendEvents(sizeSeconds + 5);
        fixture.stopSending("job");

        List<String> rows = fixture.readRows("cards");
        if (!plan.contains("end after about ")) {
            assertThat(rows).isEqualTo(fixture.recountRows("card", sizeSeconds, EARLIEST));
            return;
        }
        long plannedMs = readPlannedStartMs(plan);
        // The plan allows 5 s for further deletions.
        assertThat(plannedMs).isLessThanOrEqualTo(suspensionMs + sizeSeconds * 1_000 + 5_000);
        assertThat(rows)
                .containsAll(fixture.recountRows("card", sizeSeconds, plannedMs))
                .isSubsetOf(fixture.recountRows("card", sizeSeconds, EARLIEST));
        assertThat(coverage).singleElement().satisfies(limit -> {
            assertThat(limit.detail()).contains("cards gets its first row");
            assertThat(limit.untilMs())
                    .isBetween(plannedMs - 5_001, plannedMs + 1)
                    .isLessThanOrEqualTo(suspensionMs + sizeSeconds * 1_000);
        });
        List<String> expected =
                fixture.recountRows("card", sizeSeconds, coverage.get(0).untilMs());
        assertThat(rows).as("rows after the status").containsAll(expected);
    }

    /** Only the leader's report says how much input is deleted. Without it, the job would pass the switch before a bootstrap has found that. */
    @Test
    void undoWhileTheInputDoesNotReportSkipsOnlyTheRowsThatThePlanNames() {
        startJob(10, READ_BACK_SECONDS + 20);
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        long suspensionMs = fixture.getTimeMs();
        fixture.updateJob(createJob(0));
        sendEvents(125);
        base.getLogNode(0).pauseProcess();
        base.runForSeconds(4);
        base.simulator.scheduleAction(Duration.ofSeconds(1), base.getLogNode(0)::resumeProcess);

        String plan = fixture.planUpdate(createJob(10)).get(0);
        fixture.updateJob(createJob(10));
        sendEvents(3);
        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job")));
        sendEvents(15);
        fixture.stopSending("job");

        assertThat(readPlannedStartMs(plan)).isLessThanOrEqualTo(suspensionMs + 10_000);
        assertThat(fixture.readRows("cards")).containsAll(fixture.recountRows("card", 10, readPlannedStartMs(plan)));
    }

    private static long readPlannedStartMs(String plan) {
        return Instant.parse(plan.substring(plan.lastIndexOf(' ') + 1)).toEpochMilli();
    }

    /** The first window of the added stage ends 600 s ahead, but the input of its replacement is retained. */
    @Test
    void replacementDoesNotInheritTheGapOfALongerWindow() {
        startJob(0, READ_BACK_SECONDS + 20);
        fixture.updateJob(createJob(600));
        sendEvents(3);

        long updateMs = fixture.getTimeMs();
        fixture.updateJobDiscardingState(createJob(4));
        sendEvents(5);
        fixture.stopSending("job");

        assertThat(fixture.readRows("cards")).containsAll(fixture.recountRows("card", 4, updateMs));
    }

    /** The outputs of the writer share their shards. */
    @ParameterizedTest(name = "isFinalized={0}")
    @ValueSource(booleans = {false, true})
    void readerIsRefusedOnlyForDeletionsInItsOwnInput(boolean isFinalized) throws Exception {
        if (!isFinalized) {
            startBeforeFinalization();
        }
        fixture.submitJob(createJob(4));
        JobSpec reader = ChainedJobsTest.createReader("cards", "window_end", "card");
        JobSpec update = reader.replaceStages(
                "reader",
                null,
                List.of(CountingFixture.createWindow("card", 5, "chained").replaceStageId(1)));
        fixture.submitJob(reader);
        setRetention("merchants", 2_000);
        sendEvents(10);
        assertThat(fixture.planUpdate(update)).singleElement().asString().contains("computed from retained input");

        setRetention("cards", 2_000);
        sendEvents(10);
        assertThat(readRefusal(update)).contains("--discard-state");

        setRetention("cards", 86_400_000);
        KnownIssue.expectFailureIf(!isFinalized, "unfinalized-recovery", "update is accepted", () -> {
            assertThat(tryUpdate(update)).as("update is accepted").isFalse();
            assertThat(readRefusal(update)).contains("--discard-state");
        });
    }

    private void setRetention(String topic, long retentionMs) {
        base.callAdmin((service, requestId) ->
                service.alterTopic(new AdminRequest.AlterTopic(requestId, topic, retentionMs, null, null)));
    }

    /** The window exceeds the topic's retention, but the topic is younger. */
    @Test
    void updateWaitsForTheLogInsteadOfAssumingADeletion() {
        fixture.submitJob(createJob(200_000));
        sendEvents(2);
        SimulatedHost logNode = base.getLogNode(0);
        logNode.killProcess();
        base.runForSeconds(3);
        assertThat(readRefusal(createJob(200_001))).contains("has not reported which input");

        logNode.restartProcess();
        assertThat(fixture.planUpdate(createJob(200_001)))
                .singleElement()
                .asString()
                .contains("computed from retained input");
    }
}
