package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.protocol.job.JobSpec.Source.LATEST;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.JobSpec.Mode;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.scenario.Experiments;
import dev.gangway.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases of read ranges that {@link RandomRangesTest} does not draw, or too rarely for a short run. */
@Execution(ExecutionMode.CONCURRENT)
class ReadRangeTest {
    private static final JobSpec.Window CARDS = createWindow("card", "cards");

    private CountingFixture fixture = new CountingFixture(new RecoveryFixture(1, 1, 16));
    private RecoveryFixture base = fixture.base;

    private static JobSpec createJob(Mode mode, JobSpec.Window... windows) {
        return CountingFixture.createJob("job", null, mode, EARLIEST, windows);
    }

    private static JobSpec replaceRetention(JobSpec spec, long retentionMs) {
        JobSpec.Deduplicate ids = spec.deduplicate().replaceRetention(retentionMs);
        return spec.replaceStages(spec.name(), ids, spec.windows())
                .replaceCorrections(Corrections.createDefault(spec.name(), ids));
    }

    private static JobSpec createReader(Mode mode, JobSpec.Window window) {
        JobSpec spec = CountingFixture.createJob("reader", null, mode, EARLIEST, window);
        return spec.replaceSource(
                new SourceBuilder(spec.source()).setTopic("job-unique").buildSource());
    }

    private void setInputRetention(long retentionMs) {
        base.callAdmin(
                (service, id) -> service.alterTopic(new AdminRequest.AlterTopic(id, TOPIC, retentionMs, null, null)));
    }

    private void suspendJob(String name) {
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, name)));
    }

    private JobStatus resumeJob(String name) {
        return base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, name)));
    }

    /** The shards of {@code kind} lose what they get during {@code action} and 3 s more. */
    private DataLossReport loseShardEnds(TopicKind kind, Runnable action) {
        Runnable restore = base.saveShards(kind);
        action.run();
        base.runForSeconds(3);
        restore.run();
        base.runForSeconds(5);
        return base.acceptDataLoss();
    }

    /** An answer, or the message of an error. */
    private String lookUpCard(String topic, int card) {
        List<String> replies = new ArrayList<>();
        fixture.requestLookup(
                topic, card, answer -> replies.add(new String(answer, UTF_8)), error -> replies.add(error.message()));
        base.runForSeconds(3);
        return replies.get(0);
    }

    @ParameterizedTest(name = "isRebuilt={0}")
    @ValueSource(booleans = {false, true})
    void lookupIsAnErrorUntilItsWindowNeedsNoDeletedInput(boolean isRebuilt) {
        JobSpec.Window window = createWindow("card", 40, "cards");
        JobSpec job = CountingFixture.createJob("job", null, Mode.LIVE, LATEST, window);
        setInputRetention(2_000);
        if (isRebuilt) {
            fixture.submitJob(job);
        }
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(20);
        if (isRebuilt) {
            assertThat(lookUpCard("cards", 1)).endsWith("\"count_40s\":1}");
            fixture.loseChangelogs("cards");
        } else {
            fixture.submitJob(job);
        }
        fixture.stopSending("job");

        assertThat(lookUpCard("cards", 1)).contains("missing input of its windows up to window_end");
        base.runForSeconds((int) ((base.getJob("job").coverage().get(0).untilMs() - fixture.getTimeMs()) / 1_000 + 8));
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(2);
        assertThat(lookUpCard("cards", 1)).endsWith("\"count_40s\":1}");
    }

    /** The second copy is a duplicate of the deleted first one, so the third is canonical. */
    @Test
    void deletionWithinTheSecondRetentionIsReported() {
        setInputRetention(260_000);
        CountingFixture.Event first = fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(240);
        fixture.sendCopy(new CountingFixture.Event(first.id(), 1, 1, fixture.getTimeMs()));
        base.runForSeconds(170);

        JobSpec job = replaceRetention(CountingFixture.createJob("job", null, Mode.LIVE, LATEST, CARDS), 250_000);

        assertThat(fixture.submitJob(job).coverage())
                .singleElement()
                .matches(limit -> limit.untilMs() > first.timeMs() + 500_000);
    }

    @Test
    void rebuildsKeepTheStartOfEachDefinitionAndTheIncompleteRows() {
        fixture.startTraffic();
        setInputRetention(2_000);
        base.runForSeconds(15);
        setInputRetention(86_400_000);
        long untilMs =
                fixture.submitJob(createJob(Mode.LIVE, CARDS)).coverage().get(0).untilMs();
        base.runForSeconds((int) ((untilMs - fixture.getTimeMs()) / 1_000 + 5));
        fixture.updateJob(createJob(Mode.LIVE, CARDS, createWindow("merchant", "merchants")));
        fixture.stopSending("job");
        Map<String, Long> rowsAfterMs = base.getJob("job").history().rowsAfterMs();

        fixture.loseChangelogs("cards");
        fixture.stopSending("job");
        assertThat(base.getJob("job").coverage())
                .anyMatch(limit -> limit.untilMs() == untilMs && limit.detail().contains("may be incomplete"));
        setInputRetention(2_000);
        base.runForSeconds(15);
        fixture.loseChangelogs("cards");
        fixture.stopSending("job");

        assertThat(base.getJob("job").history().rowsAfterMs())
                .containsOnlyKeys("merchants")
                .isEqualTo(rowsAfterMs);
    }

    @ParameterizedTest(name = "isSuspended={0}")
    @ValueSource(booleans = {false, true})
    void backfillTakesItsEndOffsetsWhenItsWritersSuccessorHasTheRows(boolean isSuspended) {
        fixture.submitJob(createJob(Mode.LIVE));
        fixture.startTraffic();
        base.runForSeconds(10);
        fixture.stopSending("job");
        if (isSuspended) {
            suspendJob("job");
        }
        JobSpec reader = createReader(Mode.BACKFILL, CARDS);
        loseShardEnds(TopicKind.INPUT, () -> {
            fixture.appendValue(0, "lost".getBytes(UTF_8));
            fixture.submitJob(reader);
            base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        });
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        if (isSuspended) {
            fixture.waitForJob("reader", status -> status.reason().contains("has the rows of its predecessor"));
            JobSpec other = reader.replaceNames(
                    "other", name -> name.equals("job-unique") ? name + ".successor-1" : "other-" + name);
            assertThat(base.readRefusal((service, id) -> service.submitJob(new AdminRequest.SubmitJob(id, other))))
                    .contains("is still writing the rows of its predecessor");
            suspendJob("reader.successor-1");
            assertThat(resumeJob("reader.successor-1").state()).isEqualTo(JobState.RECOVERING);
            resumeJob("job.successor-1");
        }
        fixture.waitForJob("reader", status -> status.state() == JobState.FINISHED);

        fixture.assertRows("cards.successor-1", "card", EARLIEST);
        assertThat(base.getCurrentJob("reader").coverage()).isEmpty();
    }

    /** One event of the backfill was later in the writer than the reader's {@code deduplicate.retention}. */
    @ParameterizedTest(name = "isFinalized={0}")
    @ValueSource(booleans = {false, true})
    void successorOfAContinuedReaderCountsItsBackfillOrSaysThatItCannot(boolean isFinalized) {
        if (!isFinalized) {
            fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
            base = fixture.base;
        }
        JobSpec.Window window = createWindow("card", 600, "cards");
        fixture.submitJob(replaceRetention(createJob(Mode.LIVE), 60_000));
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(20);
        fixture.sendEvent(1, fixture.getTimeMs() - 10_000);
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(5);
        fixture.submitJob(createReader(Mode.BACKFILL, window));
        fixture.waitForJob("reader", status -> status.state() == JobState.FINISHED);
        fixture.updateJob(createReader(Mode.LIVE, window));
        base.runForSeconds(30);
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(1);

        DataLossReport report = loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
        fixture.stopSending("reader");

        assertThat(report.jobs()).hasSize(isFinalized ? 0 : 2);
        assertThat(base.getCurrentJob("reader").coverage()).hasSameSizeAs(report.jobs());
        assertThat(lookUpCard("cards.successor-1", 1)).contains(isFinalized ? "\"count_600s\":4}" : "missing input");
    }

    /** The writer's successor is inexact at any start, since the input is retained for less than its read-back. */
    @Test
    void suspendedReaderGetsTheRowsThatItHasNotCounted() {
        setInputRetention(45_000);
        fixture.submitJob(createJob(Mode.LIVE));
        fixture.submitJob(createReader(Mode.LIVE, CARDS));
        fixture.startTraffic();
        base.runForSeconds(50);
        suspendJob("reader");
        base.runForSeconds(20);
        fixture.stopSending("job");

        DataLossReport report = loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
        resumeJob("reader.successor-1");
        fixture.stopSending("reader");

        assertThat(report.jobs())
                .map(DataLossReport.AffectedJob::name)
                .contains("job.successor-1", "reader.successor-1");
        assertThat(listSplicedRows("reader-unique"))
                .hasSize(fixture.getLastEvent().id() + 1)
                .doesNotHaveDuplicates();
        assertThat(listSplicedRows("job-unique")).isEqualTo(listSplicedRows("reader-unique"));
    }

    /** The writer's old topic has every row of the reader's windows, whatever the writer's own input retains. */
    @ParameterizedTest(name = "isInputDeleted={0}")
    @ValueSource(booleans = {false, true})
    void successorOfAReaderCountsTheRowsOfItsOldInputTopic(boolean isInputDeleted) throws Exception {
        setInputRetention(isInputDeleted ? 45_000 : 86_400_000);
        fixture.submitJob(createJob(Mode.LIVE));
        fixture.submitJob(createReader(Mode.LIVE, CARDS));
        fixture.startTraffic();
        base.runForSeconds(50);
        suspendJob("reader");
        base.runForSeconds(10);
        fixture.stopSending("job");

        loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
        resumeJob("reader.successor-1");
        fixture.stopSending("reader");

        List<String> rows = listSplicedRows("cards");
        List<String> expected = fixture.recountRows("card", EARLIEST);
        assertThat(rows).hasSameSizeAs(expected);
        KnownIssue.Check check =
                () -> assertThat(rows).as("counts of the reader").isEqualTo(expected);
        if (isInputDeleted) {
            KnownIssue.expectFailure("G26", "counts of the reader", check);
        } else {
            check.assertPromise();
        }
    }

    /** Retention deletes the beginning of the correction's read-back, and none of its window. */
    @ParameterizedTest(name = "isInputDeleted={0}")
    @ValueSource(booleans = {false, true})
    void successorCorrectsARowBeforeItsStart(boolean isInputDeleted) throws Exception {
        setInputRetention(isInputDeleted ? 60_000 : 86_400_000);
        fixture.submitJob(replaceRetention(createJob(Mode.LIVE, CARDS), 60_000));
        fixture.startTraffic();
        base.runForSeconds(70);
        fixture.stopSending("job");
        long eventTimeMs = fixture.getTimeMs() - 10_000;

        loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
        base.awaitReplication();
        fixture.sendEvent(77, eventTimeMs);
        base.runForSeconds(2);
        fixture.stopSending("job");

        assertThat(base.getJob("job").successor().overlapFromMs()).isGreaterThan(eventTimeMs + 1);
        List<String> corrections = fixture.readRows("job-corrections.successor-1");
        KnownIssue.Check check = () -> assertThat(corrections)
                .as("correction of the late event")
                .anyMatch(row -> row.endsWith("\"card\":77,\"window_end\":" + (eventTimeMs + 1) + ",\"count_4s\":1}"));
        if (isInputDeleted) {
            KnownIssue.expectFailure("G29", "correction of the late event", check);
        } else {
            check.assertPromise();
        }
    }

    private List<String> listSplicedRows(String topic) {
        return base.readSplicedTopics(name -> name.startsWith(topic)).listRecords(topic).stream()
                .map(row -> new String(row.value(), UTF_8))
                .sorted()
                .toList();
    }

    /** The reader counts the count rows of the last 100 s, whose timestamps are 1 ms after their times. */
    @Test
    void successorsOfAChainOfThreeJobsAreExact() {
        fixture.submitJob(createJob(Mode.LIVE));
        fixture.submitJob(createReader(Mode.LIVE, CARDS));
        JobSpec last =
                CountingFixture.createJob("last", null, Mode.LIVE, EARLIEST, createWindow("card", 100, "totals"));
        fixture.submitJob(last.replaceStages("last", null, last.windows())
                .replaceSource(new SourceBuilder(last.source())
                        .setTopic("cards")
                        .setEventTimeField("window_end")
                        .buildSource()));
        for (int eventCount = 0; eventCount < 40; eventCount++) {
            fixture.sendEvent(1, fixture.getTimeMs());
            base.runForSeconds(10);
        }

        DataLossReport report = loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
        fixture.stopSending("last");

        assertThat(report.jobs()).isEmpty();
        assertThat(report.successions()).hasSize(3).allMatch(succession -> succession.overlapFromMs() > Watermarks.MIN);
        String answer = lookUpCard("totals.successor-1", 1);
        long windowEnd = RangeModel.parseJson(answer.getBytes(UTF_8))
                .required("window_end")
                .asLong();
        assertThat(answer)
                .endsWith(":" + fixture.recountRows("card", windowEnd - 100_001).size() + "}");
        assertThat(base.getCurrentJob("last").coverage()).isEmpty();
    }

    @Test
    void successorOfAContinuedBackfillReportsItsExceptions() {
        fixture.appendValue(0, "malformed".getBytes(UTF_8));
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(1);
        fixture.submitJob(createJob(Mode.BACKFILL, CARDS));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
        List<String> exceptions = fixture.readRows("job-exceptions");

        DataLossReport report = loseShardEnds(TopicKind.INPUT, () -> {
            fixture.updateJob(createJob(Mode.LIVE, CARDS));
            fixture.appendValue(0, "lost".getBytes(UTF_8));
        });
        fixture.stopSending("job");

        assertThat(report.successions().get(0).overlapFromMs()).isEqualTo(Watermarks.MIN);
        assertThat(fixture.readRows("job-exceptions.successor-1")).hasSize(1).isEqualTo(exceptions);
    }

    @Test
    void successorCorrectsTheRowsOfAReleasedStage() {
        JobSpec job = replaceRetention(createJob(Mode.LIVE, CARDS), 25_000);
        fixture.submitJob(job);
        fixture.startTraffic();
        base.runForSeconds(20);
        long eventTimeMs = fixture.getTimeMs() - 1_000;
        fixture.updateJob(replaceRetention(createJob(Mode.LIVE, createWindow("card", 1, "cards")), 25_000));
        base.runForSeconds(20);
        fixture.stopSending("job");

        loseShardEnds(TopicKind.OUTPUT, () -> {
            fixture.sendEvent(77, eventTimeMs);
            base.waitUntil(status -> base.cluster.refreshTopology().topics().stream()
                    .noneMatch(topic -> topic.name().endsWith("changelog-1")));
        });
        fixture.stopSending("job");

        assertThat(base.getJob("job").successor().overlapFromMs()).isGreaterThan(eventTimeMs + 1);
        assertThat(fixture.readSplicedRows("job-corrections"))
                .contains("{\"topic\":\"cards\",\"deleted\":false,\"card\":77,\"window_end\":" + (eventTimeMs + 1)
                        + ",\"count_4s\":1}");
    }

    @Test
    void successorThatIsUpdatedBeforeItsResumeCorrectsOldRowsByTheirDefinition() {
        fixture.submitJob(replaceRetention(createJob(Mode.LIVE, CARDS), 60_000));
        long eventTimeMs = fixture.getTimeMs();
        fixture.startTraffic();
        base.runForSeconds(20);
        fixture.stopSending("job");
        suspendJob("job");
        loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
        WindowRules rules = new WindowRules(
                List.of(), null, List.of(), ExpressionParser.parseCondition("count_4s > 100"), List.of());

        fixture.updateJob(base.renameSpec(replaceRetention(createJob(Mode.LIVE, CARDS.replaceRules(rules)), 60_000)));
        resumeJob("job.successor-1");
        fixture.sendEvent(77, eventTimeMs);
        base.runForSeconds(2);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-corrections.successor-1"))
                .singleElement()
                .asString()
                .endsWith("\"card\":77,\"window_end\":" + (eventTimeMs + 1) + ",\"count_4s\":1}");
    }

    /** An id that recurs with new event times makes the successor read all retained input, without a check of its start. */
    @ParameterizedTest(name = "hasRecurringId={0}")
    @ValueSource(booleans = {false, true})
    void successorNamesTheRowsThatItCannotCorrect(boolean hasRecurringId) {
        setInputRetention(30_000);
        fixture.submitJob(replaceRetention(createJob(Mode.LIVE, createWindow("card", 600, "cards")), 60_000));
        fixture.startSending(() -> {
            CountingFixture.Event event = fixture.sendEvent(1, fixture.getTimeMs());
            if (hasRecurringId) {
                fixture.sendCopy(new CountingFixture.Event(-1, 2, 2, event.timeMs()));
            }
        });
        base.runForSeconds(50);
        fixture.stopSending("job");
        long eventTimeMs = fixture.getTimeMs() - 20_000;

        loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
        base.awaitReplication();
        fixture.sendEvent(1, eventTimeMs);
        base.runForSeconds(70);

        long startMs = base.getJob("job").successor().overlapFromMs();
        assertThat(startMs).isGreaterThan(eventTimeMs + 1_000);
        assertThat(fixture.readValues("job-corrections.successor-1"))
                .isNotEmpty()
                .allMatch(
                        row -> RangeModel.parseJson(row).required("window_end").asLong() > startMs);
        assertThat(base.getCurrentJob("job").coverage())
                .anyMatch(limit -> limit.untilMs() == startMs && limit.detail().contains("get no more corrections"));
    }

    /** With the shorter retention before the start, the second copy would be canonical, and the third a duplicate. */
    @ParameterizedTest(name = "isSuccessor={0}")
    @ValueSource(booleans = {false, true})
    void settingsOfAJobThatHasNotResumedApplyFromItsStartOn(boolean isSuccessor) {
        JobSpec.Window window = createWindow("card", 600, "cards");
        fixture.submitJob(replaceRetention(createJob(Mode.LIVE, window), 20_000));
        CountingFixture.Event first = fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(10);
        fixture.sendCopy(new CountingFixture.Event(first.id(), 1, 1, fixture.getTimeMs()));
        base.runForSeconds(20);
        suspendJob("job");
        fixture.sendEvent(2, fixture.getTimeMs());
        base.runForSeconds(1);
        JobSpec update = replaceRetention(createJob(Mode.LIVE, window), 2_000);
        if (isSuccessor) {
            loseShardEnds(TopicKind.INPUT, () -> fixture.appendValue(0, "lost".getBytes(UTF_8)));
            update = base.renameSpec(update);
        } else {
            fixture.loseChangelogs("cards");
        }

        fixture.updateJob(update);
        resumeJob(update.name());
        fixture.stopSending("job");

        assertThat(lookUpCard(update.windows().get(0).outputTopic(), 1)).endsWith("\"count_600s\":1}");
    }

    @Test
    void rebuiltBackfillKeepsTheDefinitionOfItsRows() {
        fixture.startTraffic();
        base.runForSeconds(30);
        fixture.submitJob(
                createJob(Mode.LIVE).replaceNames("other", name -> name.equals(TOPIC) ? name : "other-" + name));
        fixture.stopSending("other");
        base.cluster.setSlowKeyGroup(new Experiments.SlowKeyGroup(1, 0, 4));
        base.runForSeconds(2);
        fixture.submitJob(createJob(Mode.BACKFILL, CARDS));
        suspendJob("job");
        fixture.loseChangelogs("cards");
        List<String> rows = fixture.readRows("cards");

        fixture.updateJobDiscardingState(createJob(Mode.BACKFILL, createWindow("card", 1, "cards")));
        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(2);
        resumeJob("job");
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);

        assertThat(rows)
                .isNotEmpty()
                .hasSizeLessThan(fixture.recountRows("card", EARLIEST).size());
        long lastRowMs = rows.stream()
                .mapToLong(row -> CountingFixture.findFirstRowTime(List.of(row)))
                .max()
                .orElseThrow();
        assertThat(fixture.readRows("cards"))
                .filteredOn(row -> CountingFixture.findFirstRowTime(List.of(row)) <= lastRowMs)
                .isNotEmpty()
                .allMatch(row -> row.contains("count_4s"));
    }
}
