package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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

    /** The shard of {@link #LOST_PARTITION} is lost in every case. */
    @ParameterizedTest
    @CsvSource({
        "true, true, 0, ''",
        "true, false, 3, ''",
        "true, true, 3, INPUT",
        "true, true, 0, INPUT OUTPUT CHANGELOG",
        "false, true, 3, CHANGELOG",
        "false, false, 0, ''"
    })
    void eventIsEmittedAndCountedOnce(boolean hasEventTime, boolean hasUniqueRows, int partition, String lostKinds) {
        JobSpec.Deduplicate deduplicate = hasUniqueRows ? LONG_RETENTION : WITHOUT_UNIQUE_ROWS;
        JobSpec job = hasEventTime
                ? COUNTING_JOB.replaceStages("job", deduplicate, COUNTING_JOB.windows())
                : createJobWithoutEventTime(deduplicate);
        byte[] value = loseEvent(
                job,
                Arrays.stream(TopicKind.values())
                        .filter(kind -> lostKinds.contains(kind.name()))
                        .toArray(TopicKind[]::new));
        acceptLoss();
        fixture.appendValue(partition, value);
        fixture.stopSending("job");
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        fixture.appendValue(partition, value);
        fixture.stopSending("job");

        assertThat(countAnotherEvent()).hasSize(2).last().asString().endsWith(":2}");
        base.checkSuccessors(job);
    }

    /** The second shard loses its end after it has received the copy, and one command accepts both losses. */
    @Test
    void copyThatPrecedesTheLossOfItsOwnShardIsCountedOnce() {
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
        assertThat(base.getStatus().lastDataLoss().successions()).hasSize(1);
        assertThat(countAnotherEvent()).hasSize(2).last().asString().endsWith(":2}");
        base.checkSuccessors(COUNTING_JOB);
    }

    /** The first successor has started after the entries that the second command gives up. */
    @ParameterizedTest
    @EnumSource(names = {"INPUT", "OUTPUT"})
    void earlierLossThatIsAcceptedLaterMovesTheStartBack(TopicKind kind) {
        fixture.submitJob(COUNTING_JOB);
        fixture.startTraffic();
        base.runForSeconds(3);
        Runnable restoreEarlier = kind == TopicKind.OUTPUT
                ? base.saveShards(kind)
                : base.saveDirectories(List.of("shards/" + findShardId(LOST_PARTITION)));
        base.runForSeconds(8);
        fixture.stopSending("job");
        Runnable restoreLater = base.saveDirectories(List.of("shards/" + findShardId(INTACT_PARTITION)));
        base.runForSeconds(2);
        restoreLater.run();
        acceptLoss();
        restoreEarlier.run();
        acceptLoss();
        fixture.stopSending("job");

        assertThat(base.getCurrentJob("job").name()).isEqualTo("job.successor-2");
        assertThat(base.getCurrentJob("job").startMs())
                .isLessThan(base.getJob("job").successor().overlapFromMs());
        base.checkSuccessors(COUNTING_JOB);
    }

    /** The successor reads back across the gap, as a rebuild and a new job do. */
    @Test
    void rebuiltSuccessorAndNewJobCountTheSurvivingInput() {
        byte[] value = loseEvent(COUNTING_JOB);
        acceptLoss();
        fixture.appendValue(LOST_PARTITION, value);
        fixture.stopSending("job");
        Runnable restore = base.saveShards(TopicKind.CHANGELOG);
        countAnotherEvent();
        restore.run();
        acceptLoss();
        fixture.submitJob(COUNTING_JOB.replaceNames(
                "new", topic -> topic.equals(RecoveryFixture.TOPIC) ? topic : "new-" + topic));

        assertThat(base.getStatus().lastDataLoss().successions()).isEmpty();
        assertThat(countAnotherEvent()).hasSize(3).last().asString().endsWith(":3}");
        fixture.stopSending("new");
        assertThat(fixture.readRows("new-cards")).isEqualTo(fixture.readSplicedRows("cards"));
        base.checkSuccessors(COUNTING_JOB);
    }

    /** The reader's windows are longer than the writer's overlap, so the writer's successor starts earlier. */
    @ParameterizedTest
    @EnumSource(names = {"INPUT", "OUTPUT"})
    void readerFollowsItsWriterWithCompleteWindows(TopicKind kind) {
        fixture.submitJob(CountingFixture.createJob("writer", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST));
        List<String> directories = base.listShardDirectories(kind);
        fixture.submitJob(COUNTING_JOB.replaceSource(
                ChainedJobsTest.createReader("writer-unique", "time", "card").source()));
        countAnotherEvent();
        base.runForSeconds(20);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        for (int card = 2; card < 20; card++) {
            fixture.sendEvent(card, fixture.getTimeMs());
        }
        fixture.stopSending("job");
        Runnable restore = base.saveDirectories(directories);
        countAnotherEvent();
        restore.run();
        acceptLoss();

        List<String> rows = countAnotherEvent();
        int eventCount = kind == TopicKind.INPUT ? 2 : 3;
        assertThat(rows).hasSize(eventCount).last().asString().endsWith(":" + eventCount + "}");
        assertThat(base.getCurrentJob("job").inputTopic()).isEqualTo("writer-unique.successor-1");
        assertThat(fixture.readRows("cards.successor-1")).doesNotContain(rows.get(0));
    }

    /**
     * Batches with a progress header have held the first job's watermark. Its successor and an added stage have that hold only
     * if such a batch survives. Without the hold an old event is late, which retains its id until its copy arrives.
     */
    @ParameterizedTest(name = "hasBatchBeforeGap={0}, holdSurvives={1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void addedStageHasTheEffectiveTimesOfItsJobAfterTheLoss(boolean hasBatchBeforeGap, boolean holdSurvives) {
        JobSpec.Window window =
                CountingFixture.createWindow("card", 30, "cards").replaceStageId(1);
        JobSpec job = EVENT_TIME_JOB.replaceStages("job", LONG_RETENTION, List.of(window));
        fixture.submitJob(job);
        if (hasBatchBeforeGap) {
            fixture.appendValue(LOST_PARTITION, encodeEvent(78, fixture.getTimeMs()));
        }
        fixture.stopSending("job");
        if (holdSurvives) {
            appendProgressHeader();
            base.runForSeconds(1);
        }
        Runnable restore = saveShards();
        for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
            appendProgressHeader();
            fixture.appendValue(INTACT_PARTITION, encodeEvent(100 + batchIndex, fixture.getTimeMs()));
            base.runForSeconds(1);
        }
        restore.run();
        acceptLoss();
        base.runForSeconds(40);
        long watermarkLagMs = fixture.getTimeMs() - base.getCurrentJob("job").committedWatermark();
        assertThat(watermarkLagMs).isBetween(holdSurvives ? 40_000L : 0L, holdSurvives ? 60_000L : 5_000L);
        fixture.appendValue(LOST_PARTITION, encodeEvent(77, fixture.getTimeMs() - 30_000));
        base.runForSeconds(35);
        fixture.appendValue(LOST_PARTITION, encodeEvent(77, fixture.getTimeMs()));
        fixture.stopSending("job");

        addCardStage(COUNTING_JOB);

        List<String> rows = countAnotherEvent();
        int eventCount = holdSurvives ? 3 : 2;
        assertThat(rows).hasSize(eventCount).last().asString().endsWith(":" + eventCount + "}");
        assertThat(fixture.readRows("added")).containsExactly(rows.get(eventCount - 1));
    }

    private void appendProgressHeader() {
        Header[] headers = {
            new RecordHeader(
                    ProgressHeader.NAME, Long.toString(fixture.getTimeMs()).getBytes(UTF_8))
        };
        fixture.appendRecords(LOST_PARTITION, new SimpleRecord(0, (byte[]) null, null, headers));
    }

    private void addCardStage(JobSpec job) {
        JobSpec.Window added =
                CountingFixture.createWindow("card", 120, "added").replaceStageId(2);
        fixture.updateJob(base.renameSpec(job.replaceStages("job", LONG_RETENTION, List.of(CARD_WINDOW, added))));
        fixture.stopSending("job");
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
        return fixture.readSplicedRows("cards").stream()
                .filter(row -> row.contains("\"card\":77"))
                .toList();
    }

    /** The shard of {@link #LOST_PARTITION} and all shards of {@code lostKinds} lose their ends. Returns the lost event. */
    private byte[] loseEvent(JobSpec job, TopicKind... lostKinds) {
        fixture.submitJob(job);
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

    private long countRows(String topic) {
        return IntStream.range(0, base.cluster.getTopic(topic).partitionCount())
                .mapToLong(partition -> base.findEndOffset(topic, partition))
                .sum();
    }
}
