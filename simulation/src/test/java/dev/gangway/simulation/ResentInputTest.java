package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.SchemaBuilder;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application sends an event again after an accepted loss. The event's row was visible, but not yet committed. */
class ResentInputTest {
    private static final int LOST_PARTITION = 0;
    private static final int INTACT_PARTITION = 3;
    private static final JobSpec EVENT_TIME_JOB =
            CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST);
    private static final JobSpec.Deduplicate LONG_RETENTION = new JobSpec.Deduplicate("id", 60_000, "job-unique");
    private static final JobSpec.Deduplicate WITHOUT_UNIQUE_ROWS = new JobSpec.Deduplicate("id", 60_000, null);
    private static final JobSpec.Window CARD_WINDOW =
            CountingFixture.createWindow("card", 120, "cards").replaceStageId(1);
    private static final JobSpec COUNTING_JOB =
            EVENT_TIME_JOB.replaceStages("job", LONG_RETENTION, List.of(CARD_WINDOW));

    private final RecoveryFixture base = new RecoveryFixture(new Simulator(1), 3, "");
    private final CountingFixture fixture = new CountingFixture(base);

    @BeforeEach
    void createTopicWithTwoShards() {
        base.runForSeconds(3);
        base.callAdmin((service, requestId) -> service.createTopic(
                new AdminRequest.CreateTopic(requestId, RecoveryFixture.TOPIC, 4, null, null, null)));
        assertThat(findShardId(INTACT_PARTITION)).isNotEqualTo(findShardId(LOST_PARTITION));
    }

    @ParameterizedTest
    @ValueSource(ints = {LOST_PARTITION, INTACT_PARTITION})
    void eventIsExpired(int partition) {
        resendAfterLoss(EVENT_TIME_JOB, partition);

        assertThat(readUniqueRows(77)).hasSize(1);
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("expired", "accepted loss");
    }

    @ParameterizedTest
    @ValueSource(ints = {LOST_PARTITION, INTACT_PARTITION})
    void eventIsCountedOnceAfterTheLossOfBothShardsAndARestart(int partition) {
        byte[] value = loseEvent(COUNTING_JOB, TopicKind.INPUT);
        acceptLoss();
        fixture.stopSending("job");
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);

        fixture.appendValue(partition, value);

        assertEventHasOneRow();
    }

    /** The second shard loses its end after it has received the copy, and one command accepts both losses. */
    @Test
    void copyThatPrecedesTheLossOfItsOwnShardIsExpired() {
        byte[] value = loseEvent(COUNTING_JOB);
        base.runForSeconds(5);
        fixture.appendValue(INTACT_PARTITION, value);
        base.runForSeconds(1);
        Runnable restore = base.saveDirectories(List.of("shards/" + findShardId(INTACT_PARTITION)));
        fixture.appendValue(INTACT_PARTITION, encodeEvent(78, fixture.getTimeMs()));
        base.runForSeconds(3);
        restore.run();
        acceptLoss();

        assertThat(base.getStatus().lastDataLoss().losses()).hasSize(2);
        assertEventHasOneRow();
    }

    private void assertEventHasOneRow() {
        fixture.stopSending("job");
        assertThat(readUniqueRows(77)).hasSize(1);
        assertThat(fixture.readRows("cards"))
                .filteredOn(row -> row.contains("\"card\":77"))
                .hasSize(1);
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("expired", "accepted loss");
    }

    @ParameterizedTest
    @ValueSource(ints = {LOST_PARTITION, INTACT_PARTITION})
    void lateEventFromAfterTheLossIsEmitted(int partition) {
        resendAfterLoss(EVENT_TIME_JOB, partition);
        base.runForSeconds(3);

        fixture.appendValue(partition, encodeEvent(78, fixture.getTimeMs() - 1_500));
        fixture.stopSending("job");

        assertThat(readUniqueRows(78)).hasSize(1);
        assertThat(fixture.readRows("job-exceptions")).hasSize(2).anyMatch(row -> row.contains("\"late\""));
    }

    /** If the backfill has ended before the lost event, that has no row, and is only late. */
    @ParameterizedTest
    @CsvSource({"0, true, expired", "3, true, expired", "0, false, late"})
    void backfillThatContinuesAfterTheLossEmitsEventOnce(int partition, boolean readsLostEvent, String reason) {
        JobSpec live = EVENT_TIME_JOB.replaceStages("job", LONG_RETENTION, List.of());
        JobSpec backfill = live.replaceSource(live.source().replaceTiming(300, JobSpec.Mode.BACKFILL));
        byte[] value = encodeEvent(77, fixture.getTimeMs() - 1_000);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        Runnable restore = saveShards();
        if (!readsLostEvent) {
            fixture.submitJob(backfill);
        }
        fixture.appendValue(LOST_PARTITION, value);
        base.runForSeconds(2);
        if (readsLostEvent) {
            fixture.submitJob(backfill);
        }
        fixture.waitForJob("job", job -> job.state() == JobState.FINISHED);
        restore.run();
        acceptLoss();

        fixture.updateJob(live);
        fixture.appendValue(partition, value);
        fixture.stopSending("job");

        assertThat(readUniqueRows(77)).hasSize(1);
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("\"" + reason + "\"");
    }

    @Test
    void copyWithANewEventTimeIsDropped() {
        loseEvent(COUNTING_JOB);
        acceptLoss();

        fixture.appendValue(LOST_PARTITION, encodeEvent(77, fixture.getTimeMs()));
        fixture.stopSending("job");

        assertThat(readUniqueRows(77)).hasSize(1);
        assertThat(countAnotherEvent()).hasSize(2).last().asString().endsWith(":2}");
    }

    /** One late event is lost, and one remains in the input. */
    @Test
    void rebuiltJobCountsAndReportsLateEventsOnce() {
        fixture.submitJob(COUNTING_JOB);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(5);
        Runnable restore = saveShards(TopicKind.CHANGELOG);
        for (int partition : List.of(LOST_PARTITION, INTACT_PARTITION)) {
            fixture.appendValue(
                    partition,
                    CountingFixture.encodeEvent(
                            new CountingFixture.Event(-1 - partition, 77, 0, fixture.getTimeMs() - 3_000)));
        }
        fixture.stopSending("job");
        restore.run();
        acceptLoss();

        assertThat(countAnotherEvent()).last().asString().endsWith(":3}");
        assertThat(fixture.readRows("job-exceptions")).hasSize(2).allMatch(row -> row.contains("\"late\""));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedStageCountsTheLostEventLikeTheOtherStages(boolean hasEventTime) {
        JobSpec job = hasEventTime ? COUNTING_JOB : createJobWithoutEventTime(LONG_RETENTION);
        byte[] value = loseEvent(job);
        acceptLoss();
        fixture.stopSending("job");
        addCardStage(job);

        fixture.appendValue(LOST_PARTITION, value);
        fixture.stopSending("job");

        List<String> rows = countAnotherEvent();
        assertThat(rows).hasSize(2).last().asString().endsWith(":2}");
        assertThat(fixture.readRows("added")).containsExactly(rows.get(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upgradedJobRestoresAnEventWithinMaxClockSkewOfTheUpgrade(boolean hasEventTime) {
        JobSpec job = COUNTING_JOB.replaceSource(new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.JSON)
                .setEventTimeField(hasEventTime ? "time" : null)
                .setMaxOutOfOrdernessMs(hasEventTime ? 300 : 0)
                .setMaxClockSkewMs(60_000)
                .setFailoverTimeoutMs(5_000)
                .buildSource());
        fixture.submitJob(job);
        base.runForSeconds(1);
        base.cluster.getConsensus().injectCommand(FormerRules::encodeCommand);
        loseEventOfSubmittedJob(job);
        acceptLoss();

        fixture.appendValue(LOST_PARTITION, encodeEvent(77, fixture.getTimeMs()));
        fixture.stopSending("job");

        assertThat(readUniqueRows(77)).hasSize(1);
        assertThat(countAnotherEvent()).hasSize(2).last().asString().endsWith(":2}");
    }

    @Test
    void addedStageOfAChainedJobCountsTheLostEvent() {
        fixture.submitJob(CountingFixture.createJob("writer", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST));
        fixture.stopSending("writer");
        Runnable restore = base.saveShards(TopicKind.OUTPUT);
        JobSpec job = COUNTING_JOB.replaceSource(
                ChainedJobsTest.createReader("writer-unique", "time", "card").source());
        fixture.submitJob(job);
        countAnotherEvent();
        restore.run();
        acceptLoss();
        fixture.stopSending("job");

        addCardStage(job);

        List<String> rows = countAnotherEvent();
        assertThat(rows).hasSize(2).last().asString().endsWith(":2}");
        assertThat(fixture.readRows("added")).containsExactly(rows.get(1));
    }

    /** A lost batch holds the job's watermark. Without that hold, an old event would be late in the fill, which would retain its id longer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedStageHasTheEffectiveTimesOfItsJobAfterTheLoss(boolean hasBatchBeforeGap) {
        JobSpec.Window window =
                CountingFixture.createWindow("card", 30, "cards").replaceStageId(1);
        JobSpec job = EVENT_TIME_JOB.replaceStages("job", LONG_RETENTION, List.of(window));
        fixture.submitJob(job);
        if (hasBatchBeforeGap) {
            fixture.appendValue(LOST_PARTITION, encodeEvent(78, fixture.getTimeMs()));
        }
        fixture.stopSending("job");
        Runnable restore = saveShards();
        for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
            Header[] headers = {
                new RecordHeader(
                        ProgressHeader.NAME, Long.toString(fixture.getTimeMs()).getBytes(UTF_8))
            };
            fixture.appendRecords(LOST_PARTITION, new SimpleRecord(0, (byte[]) null, null, headers));
            fixture.appendValue(INTACT_PARTITION, encodeEvent(100 + batchIndex, fixture.getTimeMs()));
            base.runForSeconds(1);
        }
        restore.run();
        acceptLoss();
        base.runForSeconds(40);
        assertThat(base.getJob("job").committedWatermark()).isLessThan(fixture.getTimeMs() - 40_000);
        fixture.appendValue(LOST_PARTITION, encodeEvent(77, fixture.getTimeMs() - 30_000));
        base.runForSeconds(35);
        fixture.appendValue(LOST_PARTITION, encodeEvent(77, fixture.getTimeMs()));
        fixture.stopSending("job");

        addCardStage(COUNTING_JOB);

        List<String> rows = countAnotherEvent();
        assertThat(rows).hasSize(3).last().asString().endsWith(":3}");
        assertThat(fixture.readRows("added")).containsExactly(rows.get(2));
    }

    private void addCardStage(JobSpec job) {
        JobSpec.Window added =
                CountingFixture.createWindow("card", 120, "added").replaceStageId(2);
        fixture.updateJob(job.replaceStages("job", LONG_RETENTION, List.of(CARD_WINDOW, added)));
        fixture.stopSending("job");
    }

    @Test
    void eventIsNotEmittedAgainIfItsRowIsLostToo() throws Exception {
        resendAfterLoss(EVENT_TIME_JOB, LOST_PARTITION, TopicKind.INPUT, TopicKind.OUTPUT, TopicKind.CHANGELOG);

        List<String> rows = readUniqueRows(77);
        KnownIssue.expectFailure(
                "repeat-of-uncommitted-row",
                "but was: 1 ",
                () -> assertThat(rows).hasSize(0));
    }

    @Test
    void stageThatIsAddedAfterTheRetentionOmitsTheExpiredEvent() {
        JobSpec.Window merchants =
                CountingFixture.createWindow("merchant", "merchants").replaceStageId(1);
        resendAfterLoss(EVENT_TIME_JOB.replaceStages("job", WITHOUT_UNIQUE_ROWS, List.of(merchants)), LOST_PARTITION);
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("accepted loss");
        base.simulator.runFor(Duration.ofMillis(LONG_RETENTION.retentionMs()));
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(3);

        fixture.updateJob(EVENT_TIME_JOB.replaceStages("job", WITHOUT_UNIQUE_ROWS, List.of(CARD_WINDOW)));

        assertThat(countAnotherEvent()).singleElement().asString().endsWith(":1}");
    }

    @ParameterizedTest
    @CsvSource({"0, INPUT", "3, INPUT", "0, CHANGELOG"})
    void jobWithoutEventTimeEmitsAndCountsEventOnce(int partition, TopicKind lostKind) {
        resendAfterLoss(createJobWithoutEventTime(LONG_RETENTION), partition, lostKind);

        assertThat(readUniqueRows(77)).hasSize(1);
        assertThat(countAnotherEvent()).hasSize(2).last().asString().endsWith(":2}");
        assertThat(fixture.readRows("job-unique")).doesNotHaveDuplicates();
        assertThat(fixture.readRows("job-exceptions")).isEmpty();
    }

    /** Each key group needs several responses for its unique rows. Half of them are also in the input, and none has a card. */
    @Test
    void rebuiltJobWithoutEventTimeRegainsTheIdsOfLostInput() {
        fixture.submitJob(createJobWithoutEventTime(LONG_RETENTION));
        fixture.stopSending("job");
        Runnable restore = saveShards(TopicKind.CHANGELOG);
        sendLargeEvents();
        restore.run();
        acceptLoss();

        sendLargeEvents();

        assertThat(fixture.readRows("job-unique")).hasSize(600).doesNotHaveDuplicates();
        assertThat(fixture.readRows("job-exceptions")).hasSize(600).allMatch(row -> row.contains("missing_key"));
        assertThat(base.getJob("job").totals().duplicate()).isEqualTo(600);
    }

    private void sendLargeEvents() {
        for (int id = 0; id < 600; id++) {
            fixture.appendValue(
                    id % 4,
                    "{\"id\":%d,\"note\":\"%s\"}"
                            .formatted(id, "x".repeat(2_000))
                            .getBytes(UTF_8));
            base.simulator.runFor(Duration.ofMillis(2));
        }
        fixture.stopSending("job");
    }

    @Test
    void uniqueRowIsRestoredWithItsWriterSchema() {
        String schema = SchemaBuilder.record("Event")
                .fields()
                .requiredLong("id")
                .endRecord()
                .toString();
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.AVRO)
                .setSchema(schema)
                .setEventTimeField(null)
                .setMaxOutOfOrdernessMs(0)
                .buildSource();
        fixture.submitJob(new JobSpec("job", 2, 1, 4, source, LONG_RETENTION, List.of(), "job-exceptions")
                .replaceRegistry(new SchemaRegistry("http://registry")));
        fixture.stopSending("job");
        Runnable restore = saveShards(TopicKind.CHANGELOG);
        byte[] value = SchemaPrefix.addPrefix(base.cluster.schemaRegistry.addSchema(schema), new byte[] {2});
        fixture.appendValue(LOST_PARTITION, value);
        fixture.stopSending("job");
        restore.run();
        acceptLoss();

        fixture.appendValue(LOST_PARTITION, value);
        fixture.stopSending("job");

        assertThat(fixture.readValues("job-unique")).containsExactly(value);
    }

    @Test
    void jobWithoutEventTimeAndUniqueRowsCountsEventOnce() throws Exception {
        resendAfterLoss(createJobWithoutEventTime(WITHOUT_UNIQUE_ROWS), LOST_PARTITION);

        List<String> rows = countAnotherEvent();
        KnownIssue.expectFailure(
                "repeat-without-event-time",
                "but was: 3",
                () -> assertThat(rows).hasSize(2));
    }

    private static JobSpec createJobWithoutEventTime(JobSpec.Deduplicate deduplicate) {
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.JSON)
                .setEventTimeField(null)
                .setMaxOutOfOrdernessMs(0)
                .setFailoverTimeoutMs(5_000)
                .buildSource();
        return new JobSpec("job", 2, 1, 4, source, deduplicate, List.of(CARD_WINDOW), "job-exceptions");
    }

    /** Sends a new event with the card of the resent one, and returns the count rows of that card. */
    private List<String> countAnotherEvent() {
        fixture.sendEvent(77, fixture.getTimeMs());
        fixture.stopSending("job");
        return fixture.readRows("cards").stream()
                .filter(row -> row.contains("\"card\":77"))
                .toList();
    }

    private void resendAfterLoss(JobSpec job, int resendPartition, TopicKind... lostKinds) {
        byte[] value = loseEvent(job, lostKinds);
        acceptLoss();
        fixture.appendValue(resendPartition, value);
        fixture.stopSending("job");
    }

    /** The shard of {@link #LOST_PARTITION} and all shards of {@code lostKinds} lose their ends. Returns the lost event. */
    private byte[] loseEvent(JobSpec job, TopicKind... lostKinds) {
        fixture.submitJob(job);
        return loseEventOfSubmittedJob(job, lostKinds);
    }

    private byte[] loseEventOfSubmittedJob(JobSpec job, TopicKind... lostKinds) {
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.stopSending("job");
        Runnable restore = saveShards(lostKinds);
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.stopSending("job");

        String rowTopic =
                job.windows().isEmpty() ? "job-unique" : job.windows().get(0).outputTopic();
        long rowCount = countRows(rowTopic);
        byte[] value = encodeEvent(77, fixture.getTimeMs());
        fixture.appendValue(LOST_PARTITION, value);
        base.simulator.runFor(Duration.ofMillis(job.source().maxOutOfOrdernessMs() * 2 / 3));
        base.cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        base.simulator.runUntil(() -> countRows(rowTopic) > rowCount, Duration.ofSeconds(5));
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        restore.run();
        base.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        return value;
    }

    private static byte[] encodeEvent(int card, long timeMs) {
        return CountingFixture.encodeEvent(new CountingFixture.Event(-card, card, 0, timeMs));
    }

    private Runnable saveShards(TopicKind... lostKinds) {
        List<String> directories = new ArrayList<>(List.of("shards/" + findShardId(LOST_PARTITION)));
        for (TopicKind kind : lostKinds) {
            directories.addAll(base.listShardDirectories(kind));
        }
        return base.saveDirectories(directories);
    }

    private void acceptLoss() {
        base.runForSeconds(5);
        base.acceptDataLoss();
        base.awaitReplication();
    }

    private int findShardId(int partition) {
        return base.cluster.getTopic(RecoveryFixture.TOPIC).findShardId(partition);
    }

    private List<String> readUniqueRows(int card) {
        return fixture.readRows("job-unique").stream()
                .filter(row -> row.contains("\"card\":" + card))
                .toList();
    }

    private long countRows(String topic) {
        return IntStream.range(0, base.cluster.getTopic(topic).partitionCount())
                .mapToLong(partition -> base.findEndOffset(topic, partition))
                .sum();
    }
}
