package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.verifier.recount.LogRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which jobs get a successor, and its names and slots. */
class SuccessorTest {
    private static final JobSpec SPEC = RecoveryFixture.createSpec(JOB, List.of());

    private final RecoveryFixture fixture = new RecoveryFixture(3, 1, 4);

    @Test
    void namesAvoidExistingOnesAndDoNotGrow() {
        String topic = "u".repeat(249);
        fixture.createTopic(topic + ".successor-1");
        fixture.submitJob(SPEC.replaceNames(JOB, name -> name.equals("job-unique") ? topic : name));

        Succession first = loseInput().successions().get(0);
        Succession second = loseInput().successions().get(0);

        assertThat(first.topics()).containsEntry(topic, topic + ".successor-2");
        assertThat(second.successor()).isEqualTo("job.successor-2");
        assertThat(second.topics())
                .containsEntry(topic + ".successor-2", topic + ".successor-3")
                .containsEntry("job-exceptions.successor-1", "job-exceptions.successor-2");
        assertThat(fixture.readRefusal((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, JOB))))
                .contains("job job.successor-1 continues");
    }

    /** Follows docs/job-changes.md#successors with a job file that has no {@code exceptions} section. */
    @Test
    void jobFileWithTheNewNamesUpdatesTheSuccessor(@TempDir Path directory) throws Exception {
        String template = """
                name: %s
                parallelism: 1
                source: {topic: events, format: json}
                deduplicate: {key: event_id, retention: 2s, output: %s}
                """;
        Path file = directory.resolve("job.yaml");
        fixture.submitJob(JobFileParser.parseJobFile(Files.writeString(file, template.formatted(JOB, "unique"))));
        Succession succession = loseInput().successions().get(0);
        Files.writeString(
                file,
                template.formatted(succession.successor(), succession.topics().get("unique")));
        JobSpec update = JobFileParser.parseJobFile(file);

        assertThat(new CountingFixture(fixture).updateJob(update).name()).isEqualTo(succession.successor());
        assertThat(fixture.readRefusal((service, id) ->
                        service.updateJob(new AdminRequest.UpdateJob(id, update, List.of("exceptions.output")))))
                .contains("exceptions.output, which is job-exceptions.successor-1, cannot be updated");
    }

    /** Each job needs all slots of one of the two workers. */
    @Test
    void successorKeepsThePositionInTheSlotOrder() {
        fixture.createTopic("other");
        JobSpec spec = new JobSpec(JOB, 2, 2, 4, SPEC.source(), SPEC.deduplicate(), List.of(), SPEC.exceptionsTopic());
        fixture.submitJob(spec);
        List<String> directories =
                List.of("shards/" + fixture.cluster.getTopic(TOPIC).shardIds().get(0));
        fixture.submitJob(spec.replaceNames("later", name -> name.equals(TOPIC) ? "other" : "later-" + name));
        loseShards(directories);

        fixture.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        fixture.runForSeconds(5);
        fixture.cluster.getWorkers().get(0).restartProcess();
        fixture.awaitJobProgress();

        assertThat(fixture.getCurrentJob(JOB).name()).isEqualTo("job.successor-1");
        assertThat(fixture.getJob("later").state()).isEqualTo(JobState.WAITING_FOR_SLOTS);
    }

    /** The second segment is missing on every replica. */
    @ParameterizedTest
    @CsvSource({"INPUT, false, false", "INPUT, true, true", "OUTPUT, false, true"})
    void lossOfAnOldSegmentEndsTheJobsThatNeedIt(TopicKind kind, boolean suspends, boolean hasSuccessor) {
        fixture.submitJob(SPEC);
        if (suspends) {
            fixture.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
        }
        fixture.produceRecords(TOPIC, 12);
        fixture.runForSeconds(1);
        loseSecondSegment(kind);

        assertThat(fixture.acceptDataLoss().successions()).hasSize(hasSuccessor ? 1 : 0);

        fixture.waitUntil(status -> status.shards().stream().allMatch(shard -> shard.waitsFor() == Wait.NONE));
        String name = fixture.getCurrentJob(JOB).name();
        fixture.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, name)));
        fixture.awaitJobProgress();
        if (kind == TopicKind.OUTPUT) {
            long rowCount = IntStream.range(0, SPEC.maxParallelism())
                    .mapToLong(partition -> fixture.findEndOffset("job-unique", partition))
                    .sum();
            assertThat(new CountingFixture(fixture).readRows("job-unique.successor-1"))
                    .hasSize((int) rowCount);
        } else {
            assertThat(fixture.getJob(name).coverage().isEmpty()).isNotEqualTo(hasSuccessor);
        }
    }

    @Test
    void overlapAfterALostOutputSegmentHasNoRowWhoseInputIsDeleted() {
        fixture.submitJob(SPEC);
        fixture.callAdmin(
                (service, id) -> service.alterTopic(new AdminRequest.AlterTopic(id, TOPIC, 2_000L, null, null)));
        fixture.produceRecords(TOPIC, 20);
        fixture.runForSeconds(1);
        List<LogRecord> oldRows = readRecords("job-unique");
        loseSecondSegment(TopicKind.OUTPUT);

        long overlapFromMs = fixture.acceptDataLoss().successions().get(0).overlapFromMs();

        fixture.waitUntil(status -> status.shards().stream().allMatch(shard -> shard.waitsFor() == Wait.NONE));
        fixture.awaitJobProgress();
        assertThat(oldRows).anyMatch(row -> row.timestampMs() < overlapFromMs);
        assertThat(readRecords("job-unique.successor-1"))
                .hasSameSizeAs(oldRows.stream()
                        .filter(row -> row.timestampMs() >= overlapFromMs)
                        .toList());
    }

    /** The first successor starts at the job's last watermark, which follows its last sample. */
    @Test
    void laterLossDoesNotMoveTheOverlapBackToAPredecessorsEnd() {
        fixture.submitJob(SPEC);
        fixture.callAdmin(
                (service, id) -> service.alterTopic(new AdminRequest.AlterTopic(id, TOPIC, 2_000L, null, null)));
        fixture.produceRecords(TOPIC, 20);
        fixture.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
        loseSecondSegment(TopicKind.OUTPUT);
        fixture.acceptDataLoss();
        fixture.waitUntil(status -> status.shards().stream().allMatch(shard -> shard.waitsFor() == Wait.NONE));
        String name = fixture.getCurrentJob(JOB).name();
        fixture.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, name)));
        fixture.awaitJobProgress();
        long intactWatermark = fixture.getJob(name).committedWatermark();
        fixture.produceRecords(TOPIC, 12);

        assertThat(intactWatermark).isGreaterThan(fixture.getJob(JOB).committedWatermark());
        assertThat(loseInput().successions().get(0).overlapFromMs()).isGreaterThanOrEqualTo(intactWatermark);
    }

    /** The workers and the log continue without the coordinators, so the fence reaches neither. */
    @ParameterizedTest(name = "isCutOff={0}")
    @ValueSource(booleans = {false, true})
    void oldTopicHasNoRowAfterTheOverlap(boolean isCutOff) {
        fixture.submitJob(SPEC);
        fixture.produceRecords(TOPIC, 12);
        fixture.runForSeconds(1);
        loseSecondSegment(TopicKind.OUTPUT);
        ModelProducer producer = fixture.startProducer(TOPIC, fixture.history);
        fixture.awaitJobProgress();
        if (isCutOff) {
            fixture.simulator
                    .getNetwork()
                    .partitionHosts(
                            Stream.concat(fixture.cluster.getWorkers().stream(), fixture.cluster.getLogNodes().stream())
                                    .toList());
        }

        long overlapUntilMs = fixture.acceptDataLoss().successions().get(0).overlapUntilMs();
        fixture.runForSeconds(10);
        fixture.simulator.getNetwork().healAllLinks();
        fixture.finishProducer(producer);
        fixture.awaitJobProgress();

        long lastRowMs = findLastTimestampMs("job-unique");
        assertThat(lastRowMs).as("last row of the old topic").isLessThanOrEqualTo(overlapUntilMs);
        assertThat(fixture.getJob(JOB).successor().overlapUntilMs())
                .isBetween(lastRowMs, fixture.simulator.getCurrentTimeMs());
        // The partition has cost the shard's leader the epoch of the approval.
        fixture.waitUntil(status -> status.shards().stream().allMatch(shard -> shard.waitsFor() == Wait.NONE));
    }

    private long findLastTimestampMs(String topic) {
        return IntStream.range(0, SPEC.maxParallelism())
                .mapToObj(partition ->
                        fixture.readPartition(topic, partition, fixture.findEndOffset(topic, partition) - 1))
                .flatMap(records -> StreamSupport.stream(records.spliterator(), false))
                .mapToLong(record -> record.timestamp())
                .max()
                .orElseThrow();
    }

    private List<LogRecord> readRecords(String topic) {
        History history = new History();
        ModelConsumers consumers = new ModelConsumers(fixture.cluster, history, topic::equals);
        consumers.finishReading();
        fixture.simulator.runUntil(consumers::isFinished, Duration.ofSeconds(30));
        return history.listRecords(topic);
    }

    private void loseSecondSegment(TopicKind kind) {
        String directory = fixture.listShardDirectories(kind).get(0) + "/";
        for (SimulatedHost host : fixture.cluster.getLogNodes()) {
            host.killProcess();
            String path = host.getDisk().listFiles().stream()
                    .filter(file -> file.startsWith(directory) && file.endsWith("/log"))
                    .sorted()
                    .skip(1)
                    .findFirst()
                    .orElseThrow();
            host.getDisk().deletePath(path.replaceFirst("/log$", ""));
            host.restartProcess();
        }
        fixture.waitUntil(
                status -> status.shards().stream().anyMatch(shard -> shard.waitsFor() == Wait.SEALED_SEGMENTS));
    }

    /** The job reads back about 70 s. */
    @ParameterizedTest
    @CsvSource({"1000, true", "100000, false"})
    void storedJobEndsOnlyIfItsRowsMayDependOnAFormerLoss(long lossAgeMs, boolean hasSuccessor) {
        fixture.submitJob(SPEC);
        fixture.produceRecords(TOPIC, 2);

        FormerRules.addFormerLoss(
                fixture.cluster.getConsensus(), JOB, fixture.simulator.getCurrentTimeMs() - lossAgeMs);
        fixture.produceRecords(TOPIC, 4);
        fixture.awaitJobProgress();

        assertThat(fixture.getJob(JOB).successor() != null).isEqualTo(hasSuccessor);
        new OutputCheck(SPEC, fixture.readSplicedTopics()).checkRecount();
    }

    private DataLossReport loseInput() {
        return loseShards(
                List.of("shards/" + fixture.cluster.getTopic(TOPIC).shardIds().get(0)));
    }

    private DataLossReport loseShards(List<String> directories) {
        fixture.awaitJobProgress();
        Runnable restore = fixture.saveDirectories(directories);
        fixture.runForSeconds(2);
        restore.run();
        fixture.runForSeconds(5);
        return fixture.acceptDataLoss();
    }
}
