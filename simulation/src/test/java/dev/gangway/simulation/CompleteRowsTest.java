package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.CountingFixture.createJob;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static dev.gangway.simulation.CountingFixture.findFirstRowTime;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.JobSpec.Mode;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.testsupport.KnownIssue;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job or a stage that starts late emits the rows of one that ran all along, or says which ones it cannot. */
class CompleteRowsTest {
    private static final JobSpec.Window CARDS = createWindow("card", "cards");
    private static final JobSpec.Window MERCHANTS = createWindow("merchant", "merchants");

    private CountingFixture fixture = new CountingFixture();
    private RecoveryFixture base = fixture.base;

    private static JobSpec createLiveJob(JobSpec.Window... windows) {
        return createJob("job", null, Mode.LIVE, EARLIEST, windows);
    }

    private void startJob(JobSpec.Window... windows) {
        fixture.submitJob(createLiveJob(windows));
        fixture.startTraffic();
        base.runForSeconds(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, -20})
    void latestCountsRetainedEventsAndDropsTheirCopies(int coordinatorClockErrorSeconds) {
        base.setCoordinatorClockError(coordinatorClockErrorSeconds);
        CountingFixture.Event last = fixture.sendEvent(7, fixture.getTimeMs());
        for (int index = 0; index < 3; index++) {
            base.simulator.runFor(Duration.ofMillis(10));
            last = fixture.sendEvent(7, fixture.getTimeMs());
        }
        base.simulator.runFor(Duration.ofMillis(20));
        fixture.submitJob(createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS));
        fixture.sendCopy(last);
        long timeMs = fixture.sendEvent(7, fixture.getTimeMs()).timeMs();
        fixture.stopSending("job");

        assertThat(fixture.readRows("cards"))
                .containsExactly("{\"card\":7,\"window_end\":" + (timeMs + 1) + ",\"count_4s\":5}");
        assertThat(fixture.readRows("job-unique")).hasSize(1);
    }

    @Test
    void latestIgnoresOneFastLogNodeWhileTheLogStarts() {
        CountingFixture replicated = new CountingFixture(3);
        RecoveryFixture recovery = replicated.base;
        recovery.runForSeconds(2);
        recovery.cluster.getLogNodes().forEach(host -> host.killProcess());
        recovery.getLogNode(0).setClockOffset(Duration.ofSeconds(20));
        recovery.getLogNode(0).restartProcess();
        recovery.getLogNode(1).restartProcess();
        recovery.runForSeconds(2);
        recovery.simulator.scheduleAction(
                Duration.ofSeconds(3), () -> recovery.getLogNode(2).restartProcess());
        replicated.submitJob(createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS));
        recovery.runForSeconds(5);
        replicated.sendEvent(7, replicated.getTimeMs());
        replicated.stopSending("job");

        assertThat(replicated.readRows("job-unique")).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"LIVE", "BACKFILL"})
    void startTimeGivesTheRowsOfTheLiveJob(Mode mode) {
        startJob(CARDS);
        base.runForSeconds(4);
        long startMs = fixture.getTimeMs() + 3;
        base.runForSeconds(3);
        fixture.stopSending("job");
        JobStatus status = fixture.submitJob(createJob("again", null, mode, startMs, createWindow("card", "again")));
        fixture.stopSending("again");

        assertThat(status.coverage()).isEmpty();
        fixture.assertRows("cards", "card", EARLIEST);
        fixture.assertRows("again", "card", startMs);
        assertThat(fixture.readRows("job-unique")).containsAll(fixture.readRows("again-unique"));
        assertThat(fixture.readRows("again-unique")).hasSameSizeAs(fixture.readRows("again"));
    }

    /** The events are a day older than their append times. */
    @Test
    void backfillFromATimeCountsEarlierEventsInAnyOrder() {
        long startMs = fixture.getTimeMs() - 86_400_000;
        for (int index = 0; index < 200; index++) {
            fixture.sendEvent(index % 3, startMs + (index * 73 % 200 - 100) * 50L);
        }
        base.runForSeconds(1);
        fixture.submitJob(createJob("job", null, Mode.BACKFILL, startMs, CARDS));
        fixture.waitForJob("job", job -> job.state() == JobState.FINISHED);
        fixture.assertRows("cards", "card", startMs);
    }

    /** A worker is killed this long after the update was sent; never, if the delay is negative. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 30, 100, 250, 600})
    void addedStageHasCompleteRowsAtOnce(int killDelayMs) {
        startJob(CARDS);
        JobSpec update = createLiveJob(CARDS, MERCHANTS);
        assertThat(fixture.planUpdate(update))
                .singleElement()
                .asString()
                .contains("add the window stage merchants", "retained input");
        long updateMs = fixture.getTimeMs();
        if (killDelayMs >= 0) {
            base.simulator.scheduleAction(
                    Duration.ofMillis(killDelayMs + 5),
                    () -> base.cluster.getWorkers().get(0).killProcess());
        }
        fixture.updateJob(update);
        base.runForSeconds(5);
        fixture.stopSending("job");

        long firstRowMs = findFirstRowTime(fixture.readRows("merchants"));
        assertThat(firstRowMs).isLessThanOrEqualTo(updateMs);
        fixture.assertRows("merchants", "merchant", firstRowMs);
        fixture.assertRows("cards", "card", EARLIEST);
        assertThat(base.getJob("job").coverage()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 8})
    void rollbackOfAMistypedOutputLeavesNoGapAndNoRepeat(int mistakeSeconds) {
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createLiveJob(createWindow("card", "crads"), MERCHANTS));
        base.runForSeconds(mistakeSeconds);
        assertThat(String.join("\n", fixture.planUpdate(createLiveJob(CARDS, MERCHANTS))))
                .contains("remove the window stage crads", "continues in its old topic");
        fixture.updateJob(createLiveJob(CARDS, MERCHANTS));
        base.runForSeconds(2);
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", EARLIEST);
        fixture.assertRows("merchants", "merchant", EARLIEST);
        assertThat(fixture.recountRows("card", EARLIEST)).containsAll(fixture.readRows("crads"));
    }

    /** A third of the events are late, so the reference is a job that has had the stage from the start. */
    @ParameterizedTest
    @EnumSource
    void lateEventsGiveTheRowsOfAStageThatRanAllAlong(JobSpec.Emit emit) {
        Function<String, JobSpec.Window> createStage = topic -> new JobSpec.Window(
                0, "merchant", List.of(1_000L, 4_000L), List.of("count_1s", "count_4s"), 250, emit, topic);
        fixture.submitJob(createJob("reference", null, Mode.LIVE, EARLIEST, createStage.apply("expected")));
        fixture.submitJob(createLiveJob(createStage.apply("restored")));
        Random random = new Random(1);
        fixture.startSending(() -> fixture.sendEvent(0, fixture.getTimeMs() - (random.nextInt(3) == 0 ? 1_500 : 0)));
        base.runForSeconds(6);
        fixture.updateJob(createLiveJob(createStage.apply("added")));
        base.runForSeconds(5);
        fixture.updateJob(createLiveJob(createStage.apply("added"), createStage.apply("restored")));
        base.runForSeconds(2);
        fixture.stopSending("job");
        base.runForSeconds(5);

        List<String> expected = fixture.readRows("expected");
        long firstRowMs = findFirstRowTime(fixture.readRows("added"));
        assertThat(fixture.readRows("job-exceptions")).isEqualTo(fixture.readRows("reference-exceptions"));
        assertThat(fixture.readRows("restored")).containsExactlyElementsOf(expected);
        assertThat(fixture.readRows("job-corrections"))
                .filteredOn(row -> row.contains("restored"))
                .map(row -> row.replace("restored", "expected"))
                .isNotEmpty()
                .isEqualTo(fixture.readRows("reference-corrections"));
        assertThat(fixture.readRows("added"))
                .containsExactlyElementsOf(expected.stream()
                        .filter(row -> findFirstRowTime(List.of(row)) >= firstRowMs)
                        .toList());
    }

    @Test
    void rollbackOfASuspendedJobLeavesNoGapAndNoRepeat() {
        startJob(CARDS);
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.updateJob(createLiveJob(createWindow("card", "crads")));
        base.runForSeconds(2);
        fixture.updateJob(createLiveJob(CARDS));
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.stopSending("job");
        fixture.assertRows("cards", "card", EARLIEST);
    }

    @Test
    void dryRunChangesNothingAndRefusesLikeTheUpdate() {
        startJob(CARDS);
        List<String> topics = base.listTopicNames();
        assertThat(fixture.planUpdate(createLiveJob(CARDS))).isEmpty();
        assertThat(fixture.planUpdate(createLiveJob(MERCHANTS))).hasSize(2);
        JobSpec invalid = createLiveJob(createWindow("merchant", "cards"));
        assertThat(base.readRefusal(
                        (service, requestId) -> service.planUpdate(new AdminRequest.UpdateJob(requestId, invalid))))
                .contains("windows[0].key")
                .isEqualTo(base.readRefusal(
                        (service, requestId) -> service.updateJob(new AdminRequest.UpdateJob(requestId, invalid))));
        base.runForSeconds(1);
        assertThat(base.listTopicNames()).isEqualTo(topics);
        assertThat(base.getJob("job").attempt()).isEqualTo(1);
    }

    /** The job's own state fits the limit, but not beside that of the bootstrap. */
    @Test
    void bootstrapThatExceedsTheMemoryLimitWaitsAndLeavesNoGap() {
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createLiveJob(CARDS));
        base.runForSeconds(6);
        base.cluster.setMemoryLimit(40 << 10);
        base.runForSeconds(3);

        fixture.updateJob(createLiveJob(CARDS, MERCHANTS));

        base.runForSeconds(5);
        JobStatus status = base.getJob("job");
        assertThat(status.state()).isEqualTo(JobState.RUNNING);
        assertThat(status.reason()).contains("the added stages have failed", "memory limit");
        assertThat(status.timeliness().cause()).contains("the added stages have failed");
        assertThat(status.copies().get(0).emittedWatermark()).isGreaterThan(fixture.getTimeMs() - 1_000);
        base.cluster.raiseMemoryLimit();
        fixture.stopSending("job");
        fixture.assertRows("merchants", "merchant", EARLIEST);
        fixture.assertRows("cards", "card", EARLIEST);
    }

    private void deleteOldInput() {
        base.callAdmin((service, requestId) ->
                service.alterTopic(new AdminRequest.AlterTopic(requestId, RecoveryFixture.TOPIC, 2_000L, null, null)));
        base.runForSeconds(15);
    }

    @Test
    void jobSaysUntilWhenDeletedInputLeavesItsRowsIncomplete() {
        fixture.startTraffic();
        deleteOldInput();
        JobStatus status = fixture.submitJob(createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS));
        assertThat(status.coverage())
                .singleElement()
                .satisfies(limit -> assertThat(limit.detail()).contains("may be incomplete"));
        long historyMs = createLiveJob(CARDS).source().computeWatermarkHistoryMs();
        base.simulator.runFor(Duration.ofMillis(10_000 + historyMs));
        fixture.stopSending("job");
        // This input has no hold, so the rows that lack only the watermark's history are exact too.
        assertThat(fixture.readRows("cards"))
                .containsAll(
                        fixture.recountRows("card", status.coverage().get(0).untilMs() - historyMs + 1));
        assertThat(status.coverage().get(0).untilMs()).isLessThan(fixture.getTimeMs() - 1_000);
    }

    @Test
    void addedStageWithoutRetainedInputSaysWhenItsFirstRowComes() {
        startJob(CARDS);
        deleteOldInput();
        JobStatus status = fixture.updateJob(createLiveJob(CARDS, MERCHANTS));
        assertThat(status.coverage())
                .singleElement()
                .satisfies(limit -> assertThat(limit.detail()).contains("merchants gets its first row"));
        base.runForSeconds(6);
        fixture.stopSending("job");
        fixture.assertRows("merchants", "merchant", status.coverage().get(0).untilMs() - 1);
    }

    @Test
    void rollbackWithoutRetainedInputReportsItsGap() {
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createLiveJob(MERCHANTS));
        deleteOldInput();
        JobStatus status = fixture.updateJob(createLiveJob(CARDS, MERCHANTS));
        base.runForSeconds(6);
        fixture.stopSending("job");
        List<String> rows = fixture.readRows("cards");
        assertThat(rows)
                .doesNotHaveDuplicates()
                .containsAll(
                        fixture.recountRows("card", status.coverage().get(0).untilMs() - 1));
        assertThat(fixture.recountRows("card", EARLIEST)).containsAll(rows);
    }

    /** Each of 20 ids recurs every 460 ms with a new event time, for longer than any read-back. */
    private void startRecurringIds() {
        int[] sendCount = {0};
        fixture.startSending(() -> {
            int id = sendCount[0]++ % 20;
            fixture.sendCopy(new CountingFixture.Event(id, id % 3, id % 3, fixture.getTimeMs()));
        });
    }

    private void assertRowsOfReference(String topic) {
        List<String> rows = fixture.readRows(topic);
        long firstRowMs = findFirstRowTime(rows);
        assertThat(rows)
                .as("rows of %s", topic)
                .containsExactlyElementsOf(fixture.readRows("cards").stream()
                        .filter(row -> findFirstRowTime(List.of(row)) >= firstRowMs)
                        .toList());
    }

    /** A job, a stage and a continued backfill start at random times, and a worker or a coordinator is killed meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void readersThatStartAmidRecurringIdsPickTheSameCanonicalCopies(int seed) {
        Random random = new Random(seed);
        fixture.submitJob(createLiveJob(CARDS));
        startRecurringIds();
        base.simulator.runFor(Duration.ofMillis(random.nextInt(78_000, 84_000)));
        JobSpec.Window window = createWindow("card", "other");
        if (seed % 2 == 0) {
            fixture.submitJob(createJob("other", null, Mode.LIVE, JobSpec.Source.LATEST, window));
        } else {
            fixture.submitJob(createJob("other", null, Mode.BACKFILL, EARLIEST, window));
            fixture.waitForJob("other", job -> job.state() == JobState.FINISHED);
            fixture.updateJob(createJob("other", null, Mode.LIVE, EARLIEST, window));
        }
        fixture.updateJob(createLiveJob(CARDS, createWindow("card", "added")));
        base.simulator.runFor(Duration.ofMillis(random.nextInt(200)));
        (seed > 2 ? base.cluster.getWorkers() : base.cluster.getCoordinators())
                .get(random.nextInt(2))
                .restartProcess();
        base.runForSeconds(10);
        fixture.stopSending("job");
        fixture.stopSending("other");

        assertRowsOfReference("added");
        assertRowsOfReference("other");
        assertThat(base.getJob("job").coverage()).isEmpty();
    }

    /** Which copies are canonical depends on the deleted first one, but any choice has one in each retention. */
    @Test
    void jobThatStartsAmidRecurringIdsReportsTheirDeletedCopiesAndDeduplicatesTheOthers() {
        startRecurringIds();
        deleteOldInput();
        fixture.submitJob(createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS));
        base.runForSeconds(20);

        assertThat(base.getJob("job").coverage())
                .anyMatch(limit -> limit.detail().contains("may differ from those of a job that ran all along"));
        List<Long> timesMs = fixture.readRecords("job-unique").stream()
                .filter(row -> new String(row.value(), US_ASCII).startsWith("{\"id\":0,"))
                .map(LogRecord::timestampMs)
                .toList();
        assertThat(timesMs).hasSizeGreaterThan(4);
        // The retention is 3 s, and the id recurs every 460 ms.
        IntStream.range(1, timesMs.size())
                .forEach(index ->
                        assertThat(timesMs.get(index) - timesMs.get(index - 1)).isBetween(3_001L, 3_460L));
    }

    @Test
    void jobThatStartsAmidRecurringIdsPicksTheSameCopiesAfterTheirDeletion() throws Exception {
        fixture.submitJob(createLiveJob(CARDS));
        startRecurringIds();
        deleteOldInput();
        fixture.submitJob(createJob("other", null, Mode.LIVE, JobSpec.Source.LATEST, createWindow("card", "other")));
        base.runForSeconds(20);
        fixture.stopSending("job");
        fixture.stopSending("other");

        KnownIssue.expectFailure("deleted-first-copies", "rows of other", () -> assertRowsOfReference("other"));
    }

    /** The rebuild's own read-back is retained and unambiguous. Before the finalization, only one without event times can be. */
    @ParameterizedTest(name = "isFinalized={0}, eventTimeField={1}")
    @CsvSource({"true, time", "true,", "false,"})
    void rebuildAndUpdateKeepTheLineThatRowsMayDiffer(boolean isFinalized, @Nullable String eventTimeField)
            throws Exception {
        if (!isFinalized) {
            fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
            base = fixture.base;
        }
        fixture.startSending(() -> fixture.sendCopy(new CountingFixture.Event(-1, 1, 1, fixture.getTimeMs())));
        deleteOldInput();
        JobSpec update = createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS, MERCHANTS);
        JobSpec.Source source = new SourceBuilder(update.source())
                .setEventTimeField(eventTimeField)
                .buildSource();
        fixture.submitJob(
                createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS).replaceSource(source));
        base.runForSeconds(5);
        fixture.stopSending("job");
        base.callAdmin((service, requestId) -> service.alterTopic(
                new AdminRequest.AlterTopic(requestId, RecoveryFixture.TOPIC, 86_400_000L, null, null)));
        for (int eventCount = 0; eventCount < 120; eventCount++) {
            fixture.sendEventToAllPartitions(fixture.getTimeMs());
            base.runForSeconds(1);
        }
        assertThat(base.getJob("job").coverage())
                .anyMatch(limit -> limit.detail().contains("may differ"));

        KnownIssue.expectFailureIf(
                !isFinalized,
                "unfinalized-recovery",
                "coverage after a rebuild",
                () -> assertRebuildsAndUpdateKeepTheLine(update.replaceSource(source)));
    }

    private void assertRebuildsAndUpdateKeepTheLine(JobSpec update) {
        for (int rebuildCount = 0; rebuildCount < 2; rebuildCount++) {
            fixture.loseChangelogs("cards");
            fixture.stopSending("job");
            assertThat(base.getJob("job").coverage())
                    .as("coverage after a rebuild")
                    .anyMatch(limit -> limit.detail().contains("may differ"));
        }
        fixture.updateJob(update);
        fixture.stopSending("job");
        assertThat(base.getJob("job").coverage())
                .anyMatch(limit -> limit.detail().contains("may differ"));
    }

    /** The copy makes the job read its input again, of which the topic retains less than one window. */
    @Test
    void jobWithAFutureStartKeepsItsReadBack() {
        fixture.startTraffic();
        deleteOldInput();
        long startMs = fixture.getTimeMs() + 12_000;
        fixture.submitJob(createJob("job", null, Mode.LIVE, startMs, CARDS));
        base.runForSeconds(11);
        CountingFixture.Event event = fixture.sendEvent(10, fixture.getTimeMs());
        base.simulator.runFor(Duration.ofMillis(700));
        fixture.sendCopy(new CountingFixture.Event(event.id(), event.card(), event.merchant(), fixture.getTimeMs()));
        base.runForSeconds(3);
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", startMs);
    }

    /** The job reads from its submission on. The added stage also counts an earlier event, whose copy follows the update. */
    @Test
    void longerStageThatIsAddedBeforeAFutureStartCountsNoCopy() {
        JobSpec.Window longCards = new JobSpec.Window(
                0, "card", List.of(100_000L), List.of("count_100s"), 1, JobSpec.Emit.ON_EVENT, "long-cards");
        CountingFixture.Event first = fixture.sendEvent(7, fixture.getTimeMs());
        base.simulator.runFor(Duration.ofMillis(100));
        // A job also reads the last batch before its read-back.
        IntStream.range(0, 2).forEach(partition -> fixture.appendValue(partition, new byte[0]));
        base.simulator.runFor(Duration.ofMillis(100));
        long startMs = fixture.getTimeMs() + 80_000;
        fixture.submitJob(createJob("job", null, Mode.LIVE, startMs, CARDS));
        fixture.updateJob(createJob("job", null, Mode.LIVE, startMs, CARDS, longCards));
        base.simulator.runFor(Duration.ofMillis(first.timeMs() + 2_800 - fixture.getTimeMs()));
        fixture.sendCopy(first);
        base.runForSeconds(80);
        long timeMs = fixture.sendEvent(7, fixture.getTimeMs()).timeMs();
        fixture.stopSending("job");

        assertThat(fixture.readRows("long-cards"))
                .containsExactly("{\"card\":7,\"window_end\":" + (timeMs + 1) + ",\"count_100s\":2}");
    }

    /** After a pause of the log, the producer sends its backlog in order, at 109% of the event rate. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readersThatStartInABacklogHoldTheWatermarkForIt(boolean hasCurrentEvents) {
        UnaryOperator<JobSpec> extendTimeout = job -> job.replaceSource(
                new SourceBuilder(job.source()).setFailoverTimeoutMs(15_000).buildSource());
        fixture.submitJob(extendTimeout.apply(createLiveJob(CARDS)));
        long[] nextTimeMs = {fixture.getTimeMs()};
        boolean[] paused = {false};
        int[] sendCount = {0};
        fixture.startSending(() -> {
            if (!paused[0]) {
                nextTimeMs[0] = Math.min(fixture.getTimeMs(), nextTimeMs[0] + 25);
                fixture.sendEventToAllPartitions(nextTimeMs[0]);
                if (hasCurrentEvents && sendCount[0]++ % 6 == 0) {
                    fixture.sendEventToAllPartitions(fixture.getTimeMs());
                }
            }
        });
        base.runForSeconds(3);
        paused[0] = true;
        base.getLogNode(0).pauseProcess();
        base.runForSeconds(10);
        base.getLogNode(0).resumeProcess();
        paused[0] = false;
        base.runForSeconds(95);
        assertThat(nextTimeMs[0]).isLessThan(fixture.getTimeMs() - 1_500);
        fixture.submitJob(extendTimeout.apply(
                createJob("other", null, Mode.LIVE, fixture.getTimeMs() - 3_000, createWindow("card", "other"))));
        fixture.updateJob(extendTimeout.apply(createLiveJob(CARDS, createWindow("card", "added"))));
        base.runForSeconds(3);
        fixture.stopSending("job");
        fixture.stopSending("other");

        assertThat(fixture.readRows("job-exceptions")).isEmpty();
        assertThat(fixture.readRows("other-exceptions")).isEmpty();
        assertRowsOfReference("added");
        assertRowsOfReference("other");
    }

    /** The bridge has stated its progress, and then writes nothing for longer than the read-back. */
    @Test
    void jobThatStartsDuringAnOutageOfTheBridgeWaitsForIt() {
        long progressMs = fixture.getTimeMs();
        Header[] headers = {
            new RecordHeader(ProgressHeader.NAME, Long.toString(progressMs).getBytes(US_ASCII))
        };
        for (int partition = 0; partition < 2; partition++) {
            fixture.appendRecords(partition, new SimpleRecord(0, (byte[]) null, null, headers));
        }
        base.runForSeconds(80);
        fixture.submitJob(createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS));
        base.runForSeconds(3);

        assertThat(base.getJob("job").committedWatermark()).isLessThanOrEqualTo(progressMs);
    }

    @Test
    void addedStageReportsMissingKeysWhileItIsBootstrapped() {
        startJob(CARDS);
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.updateJob(createLiveJob(CARDS, MERCHANTS));
        sendEventWithoutMerchant(-1);
        base.runForSeconds(3);
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.stopSending("job");

        assertOneMissingKeyRow();
    }

    @Test
    void stageThatIsAddedAgainReportsMissingKeysOnlyFromItsSwitch() throws Exception {
        startJob(CARDS, MERCHANTS);
        fixture.updateJob(createLiveJob(CARDS));
        sendEventWithoutMerchant(-1);
        base.runForSeconds(3);
        fixture.updateJob(createLiveJob(CARDS, MERCHANTS));
        base.runForSeconds(1);
        long switchMs = fixture.getTimeMs();
        sendEventWithoutMerchant(-2);
        fixture.stopSending("job");

        assertOneMissingKeyRow();
        assertThat(fixture.readRecords("job-exceptions")).allMatch(row -> row.timestampMs() >= switchMs - 1_000);
        fixture.assertRows("merchants", "merchant", EARLIEST);
        KnownIssue.expectFailure(
                "K16",
                "exceptions of both events",
                () -> assertThat(fixture.readRows("job-exceptions"))
                        .as("exceptions of both events")
                        .filteredOn(row -> row.contains("missing_key"))
                        .hasSize(2));
    }

    private void sendEventWithoutMerchant(int id) {
        fixture.appendValue(
                0, ("{\"id\":" + id + ",\"card\":1,\"time\":" + fixture.getTimeMs() + "}").getBytes(US_ASCII));
    }

    private void assertOneMissingKeyRow() {
        assertThat(fixture.readRows("job-exceptions").stream().filter(row -> row.contains("missing_key")))
                .as("missing_key rows")
                .hasSize(1);
    }

    @Test
    void latestStartsEarlierByTheOutOfOrdernessAboveTwoSeconds() throws Exception {
        fixture.sendEvent(7, fixture.getTimeMs());
        base.runForSeconds(1);
        long firstRowMs = fixture.sendEvent(7, fixture.getTimeMs()).timeMs();
        base.simulator.runFor(Duration.ofMillis(2_500));
        JobSpec job = createJob("job", null, Mode.LIVE, JobSpec.Source.LATEST, CARDS);
        fixture.submitJob(job.replaceSource(job.source().replaceTiming(5_000, Mode.LIVE)));
        fixture.sendEvent(7, fixture.getTimeMs());
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", firstRowMs);
        KnownIssue.expectFailure(
                "K43",
                "first row time",
                () -> assertThat(findFirstRowTime(fixture.readRows("cards")))
                        .as("first row time")
                        .isGreaterThanOrEqualTo(firstRowMs + 2_500));
    }
}
