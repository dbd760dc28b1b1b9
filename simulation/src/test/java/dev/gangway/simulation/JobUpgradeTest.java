package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.CountingFixture.WINDOW_MS;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored job of an earlier release continues exactly, is repaired, or gets a successor. */
class JobUpgradeTest {
    private static final JobSpec.Window CARDS = createWindow("card", "cards");
    private static final long DAY_MS = 86_400_000;

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    private static JobSpec createJob(@Nullable String schema, JobSpec.Window... windows) {
        return CountingFixture.createJob("job", schema, JobSpec.Mode.LIVE, EARLIEST, windows);
    }

    private void redefineJob(UnaryOperator<JobDefinition> change) {
        FormerRules.redefineJob(base.cluster.getConsensus(), "job", change);
    }

    /** Makes it a job of release 0.2.0 that has had today's rules for values since {@code currentFromMs}. */
    private void markAsLegacy(long currentFromMs) {
        DecodingRules rules = new DecodingRules(currentFromMs, Watermarks.MIN, Watermarks.MIN, 0, null);
        redefineJob(old -> old.replaceStages(
                old.spec().replaceDecoding(new Decoding(true, List.of(), null, UpdateHistory.EMPTY, false, rules)),
                stage -> stage));
        base.runForSeconds(5);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'long'                                                   |                 | RUNNING",
                "'string'                                                 |                 | RUNNING",
                "{'type':'string','logicalType':'uuid'}                   | uuid or decimal | CANCELED",
                "{'type':'bytes','logicalType':'decimal','precision':9}   | uuid or decimal | CANCELED"
            })
    void legacyAvroJobEndsOnlyIfItsKeysAreNormalizedToday(
            String cardType, @Nullable String expectedReason, JobState expectedState) {
        String schema = "{'type':'record','name':'Event','fields':[{'name':'id','type':'long'},"
                + "{'name':'card','type':" + cardType + "},{'name':'time','type':'long'}]}";
        fixture.submitJob(createJob(schema.replace('\'', '"'), CARDS));
        long upgradeMs = fixture.getTimeMs();
        base.runForSeconds(5);

        markAsLegacy(upgradeMs);

        assertThat(base.getJob("job").state()).isEqualTo(expectedState);
        assertThat(base.getJob("job").reason()).contains(expectedReason == null ? "" : expectedReason);
    }

    /** Release 0.5.0 stored a job without corrections. Each event is late, so it has a row and several corrections. */
    @Test
    void correctionsThatAnUpgradeAddsExpireWithRowsOfALimitedSize() {
        fixture.submitJob(createJob(null, CARDS));
        for (String topic : List.of("job-unique", "job-exceptions", "cards")) {
            base.callAdmin(
                    (service, id) -> service.alterTopic(new AdminRequest.AlterTopic(id, topic, null, 32L << 10, null)));
        }
        int formerTopicId = base.cluster.getTopic("job-corrections").id();
        FormerRules.removeCorrections(base.cluster.getConsensus(), "job");
        base.runForSeconds(5);
        base.cluster.refreshTopology();
        assertThat(base.cluster.getTopic("job-corrections").id()).isNotEqualTo(formerTopicId);

        int eventCount = sendLateEvents();

        List<String> rows = readRetainedValues("cards");
        List<String> corrections = readRetainedValues("job-corrections");
        assertThat(rows).hasSizeLessThan(eventCount / 4);
        assertThat(corrections).hasSizeLessThan(4 * rows.size());
        // A late event's own row is never right, so its round deletes it.
        List<String> deletions = corrections.stream()
                .filter(correction -> correction.contains("\"deleted\":true"))
                .map(JobUpgradeTest::findRowIdentity)
                .toList();
        assertThat(rows).map(JobUpgradeTest::findRowIdentity).isNotEmpty().isSubsetOf(deletions);
    }

    /** The rows of {@code merchants} exceed only the smaller limit. */
    @ParameterizedTest(name = "merchantsLimitKib={0}")
    @ValueSource(longs = {32, 1_024})
    void correctionsExpireWithTheRowsOfTheirOwnTopic(long merchantsLimitKib) throws Exception {
        fixture.submitJob(createJob(null, CARDS, createWindow("merchant", "merchants")));
        for (String topic : List.of("job-unique", "job-exceptions", "cards", "merchants")) {
            long limitBytes = (topic.equals("merchants") ? merchantsLimitKib : 32) << 10;
            base.callAdmin((service, id) ->
                    service.alterTopic(new AdminRequest.AlterTopic(id, topic, null, limitBytes, null)));
        }
        int eventCount = sendLateEvents();

        int rowCount = readRetainedValues("cards").size();
        long correctionCount = readRetainedValues("job-corrections").stream()
                .filter(correction -> correction.contains("\"card\":"))
                .count();
        assertThat(rowCount).isBetween(1, eventCount / 4);
        KnownIssue.expectFailureIf(
                merchantsLimitKib > 32,
                "corrections-size",
                "retained corrections of cards",
                () -> assertThat(correctionCount)
                        .as("retained corrections of cards")
                        .isLessThan(4L * rowCount));
    }

    /** Returns the number of events, once retention has applied to their rows. */
    private int sendLateEvents() {
        int[] eventCount = {0};
        fixture.startSending(() -> fixture.sendEvent(eventCount[0]++ % 10, fixture.getTimeMs() - 1_500));
        base.runForSeconds(40);
        fixture.stopSending("job");
        base.runForSeconds(10);
        return eventCount[0];
    }

    private static String findRowIdentity(String row) {
        return row.replaceAll(".*(\"card\":.*\"window_end\":[0-9]+).*", "$1");
    }

    /** The model consumers accept no deletion by size. */
    private List<String> readRetainedValues(String topicName) {
        TopicInfo topic = base.cluster.getTopic(topicName);
        List<String> values = new ArrayList<>();
        for (int partition = 0; partition < topic.partitionCount(); partition++) {
            PartitionService log = base.cluster
                    .getLogEndpoint(base.cluster.getShard(topic, partition).leader())
                    .service();
            PartitionService.OffsetRange range = log.getOffsetRange(topic.id(), partition);
            for (long offset = range.startOffset(); offset < range.endOffset(); ) {
                for (var record : base.readPartition(topicName, partition, offset)) {
                    values.add(UTF_8.decode(record.value()).toString());
                    offset = record.offset() + 1;
                }
            }
        }
        return values;
    }

    @Test
    void successorContinuesTheRowsOfALegacyJsonJob() {
        fixture.submitJob(createJob(null, CARDS));
        fixture.startTraffic();
        base.runForSeconds(8);

        markAsLegacy(0);
        fixture.stopSending("job.successor-1");

        assertThat(base.getJob("job").reason()).contains("integer keys in JSON rows");
        long fromMs = requireNonNull(base.getJob("job").successor()).overlapFromMs();
        fixture.assertRows("cards.successor-1", "card", fromMs);
        assertThat(fixture.readRows("cards"))
                .containsAll(fixture.recountRows("card", EARLIEST).stream()
                        .filter(row -> CountingFixture.findFirstRowTime(List.of(row)) < fromMs)
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"false, RUNNING", "true, CANCELED"})
    void legacyJobEndsIfItsReplayNeedsTheFormerValidation(boolean awaitsUpgrade, JobState expectedState) {
        fixture.submitJob(createJob(null));
        fixture.startTraffic();
        base.runForSeconds(5);

        markAsLegacy(awaitsUpgrade ? DecodingRules.PENDING : 0);

        assertThat(base.getJob("job").state()).isEqualTo(expectedState);
    }

    @Test
    void continuationThatStartsLongAfterItsBackfillsRowsIsRepaired() {
        continueBackfill(CARDS);
        postponeContinuation();
        fixture.startTraffic();
        base.runForSeconds(10);
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", EARLIEST);
        assertThat(fixture.readRows("job-unique")).hasSameSizeAs(fixture.readRows("cards"));
        assertThat(base.getJob("job").timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);
    }

    @Test
    void continuationWhoseInputIsDeletedKeepsItsStateAndIsDelayed() {
        continueBackfill(CARDS);
        base.callAdmin((service, requestId) ->
                service.alterTopic(new AdminRequest.AlterTopic(requestId, RecoveryFixture.TOPIC, 2_000L, null, null)));
        base.runForSeconds(20);
        long liveFromMs = postponeContinuation();
        base.runForSeconds(10);

        assertThat(base.getJob("job").history().liveFromMs()).isEqualTo(liveFromMs);
        assertThat(base.getJob("job").timeliness().state()).isEqualTo(Timeliness.State.DELAYED);
    }

    @Test
    void continuationIsDelayedUntilTheLastWindowOfItsBackfillEnds() {
        continueBackfill(new JobSpec.Window(
                0, "card", List.of(DAY_MS), List.of("count_1d"), DAY_MS / 2, JobSpec.Emit.EVERY_WINDOW, "cards"));
        long attempt = base.getJob("job").attempt();
        base.runForSeconds(5);

        assertThat(base.getJob("job").attempt()).isEqualTo(attempt);
        assertThat(base.getJob("job").timeliness().state()).isEqualTo(Timeliness.State.DELAYED);
        assertThat(base.getJob("job").timeliness().cause()).contains("where the rows of its backfill end");

        fixture.submitJob(ChainedJobsTest.createReader("cards", "window_end", "card"));
        base.runForSeconds(5);
        assertThat(base.getJob("reader").timeliness().state()).isEqualTo(Timeliness.State.DELAYED);
        assertThat(base.getJob("reader").timeliness().cause())
                .contains("depends on job job, which writes no row before");
    }

    @ParameterizedTest(name = "coarseSizeMs={0}")
    @ValueSource(longs = {2_000, DAY_MS})
    void fineStageOfAContinuationDoesNotWaitForACoarseOne(long coarseSizeMs) throws Exception {
        continueBackfill(
                CARDS,
                new JobSpec.Window(
                        0,
                        "card",
                        List.of(coarseSizeMs),
                        List.of("count_" + coarseSizeMs / 1_000 + "s"),
                        coarseSizeMs / 2,
                        JobSpec.Emit.EVERY_WINDOW,
                        "coarse"));
        int rowCount = fixture.readRows("cards").size();
        fixture.startTraffic();
        base.runForSeconds(5);

        KnownIssue.expectFailureIf(
                coarseSizeMs == DAY_MS,
                "continuation-delay",
                "rows of the fine stage",
                () -> assertThat(fixture.readRows("cards"))
                        .as("rows of the fine stage")
                        .hasSizeGreaterThan(rowCount));
    }

    @Test
    void jobBeforeItsStartHasNoDeadline() {
        fixture.submitJob(
                CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, fixture.getTimeMs() + DAY_MS, CARDS));
        base.runForSeconds(5);

        assertThat(base.getJob("job").timeliness().state()).isEqualTo(Timeliness.State.NO_DEADLINE);
    }

    @Test
    void silentStageOfAContinuationGetsItsRows() {
        continueBackfill(CARDS);
        long liveFromMs = requireNonNull(base.getJob("job").history().liveFromMs());
        redefineJob(old ->
                old.replaceStages(stage -> stage.stageId() == 1 ? stage.replaceHistory(Watermarks.MAX, false) : stage));
        fixture.startTraffic();
        base.runForSeconds(15);
        fixture.stopSending("job");

        List<String> expectedRows = fixture.recountRows("card", liveFromMs + WINDOW_MS);
        assertThat(fixture.readRows("cards"))
                .doesNotHaveDuplicates()
                .containsAll(expectedRows)
                .isSubsetOf(fixture.recountRows("card", EARLIEST));
    }

    private void continueBackfill(JobSpec.Window... windows) {
        IntStream.range(0, 10).forEach(card -> fixture.sendEvent(card, fixture.getTimeMs() - card));
        base.runForSeconds(1);
        JobSpec job = createJob(null, windows);
        fixture.submitJob(job.replaceSource(job.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
        fixture.updateJob(job);
        base.runForSeconds(2);
    }

    /** Stores what release 0.5.0 did for a row position that was a day ahead, and returns that position. */
    private long postponeContinuation() {
        long liveFromMs = Watermarks.roundUpToStep(fixture.getTimeMs() + DAY_MS);
        redefineJob(old -> {
            Decoding decoding = old.spec().source().decoding();
            UpdateHistory updates = new UpdateHistory(
                            List.of(), List.of(), liveFromMs, decoding.updates().backfillEndMs())
                    .suspendExpiry(3_000, fixture.getTimeMs(), 400);
            return old.replaceStages(old.spec().replaceDecoding(decoding.replaceUpdates(updates)), stage -> stage)
                    .restartAt(liveFromMs, old.mapChangelogIds());
        });
        return liveFromMs;
    }
}
