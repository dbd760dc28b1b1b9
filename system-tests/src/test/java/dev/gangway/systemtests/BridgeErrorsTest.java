package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each bridge either copies a record in time, or ends with the cause. */
class BridgeErrorsTest extends KafkaBrokerFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=8 --log-nodes=1 --coordinators=1");

    @Test
    void restartedImportDetectsATruncatedPartition() throws Exception {
        createKafkaTopic(new NewTopic("truncated", Map.of(0, List.of(0))));
        produceValues(kafka, "truncated", 1);
        long keptBytes = Files.size(broker.getSegmentFile("truncated"));
        produceValues(kafka, "truncated", 1, 1);
        CLUSTER.getClients().createTopic("truncated", 1);
        try (Command bridge = startBridge("import", "truncated", "truncated")) {
            Waiting.waitUntil(() -> countValues(bridge, CLUSTER.getClients(), "truncated"), count -> count == 3);
        }
        broker.killProcess();
        try (FileChannel segment = FileChannel.open(broker.getSegmentFile("truncated"), StandardOpenOption.WRITE)) {
            segment.truncate(keptBytes);
        }
        broker.startProcess();
        produceValues(kafka, "truncated", 1, 1, 1, 1);

        assertThat(waitForFailure("import", "truncated", "truncated")).contains("has lost records at offset=1 ");
    }

    @Test
    void progressWaitsForARecordThatAFollowerHasNotReplicated() throws Exception {
        CLUSTER.getClients().createTopic("replicated", 1);
        try (Command follower = broker.startSecondBroker();
                Admin admin = kafka.createAdmin();
                var producer = kafka.createProducer(Map.of("acks", "1", "enable.idempotence", false));
                var consumer = CLUSTER.getClients().createConsumer(Map.of("auto.offset.reset", "earliest"))) {
            Waiting.waitUntil(() -> admin.describeCluster().nodes().get(), nodes -> nodes.size() == 2);
            createKafkaTopic(new NewTopic("replicated", Map.of(0, List.of(0, 1))));
            producer.partitionsFor("replicated");
            consumer.assign(List.of(new TopicPartition("replicated", 0)));
            try (Command bridge = startBridge("import --retry-timeout=1s", "replicated", "replicated")) {
                List<ConsumerRecord<byte[], byte[]>> copied = new ArrayList<>();
                Waiting.waitUntil(
                        () -> consumer.poll(Duration.ofMillis(100)).records("replicated"),
                        records -> records.iterator().hasNext()
                                && readProgressMs(records.iterator().next()) > 0);

                follower.sendSignal("KILL");
                producer.send(new ProducerRecord<>("replicated", new byte[1])).get();
                long appendedMs = System.currentTimeMillis();
                Waiting.waitUntil(
                        () -> {
                            bridge.requireRunning();
                            consumer.poll(Duration.ofMillis(100)).forEach(copied::add);
                            return copied.stream().anyMatch(record -> record.value() != null);
                        },
                        Boolean::booleanValue);

                // One millisecond covers the rounding between the clocks.
                assertThat(copied.stream()
                                .takeWhile(record -> record.value() == null)
                                .map(BridgeErrorsTest::readProgressMs))
                        .allMatch(progressMs -> progressMs <= appendedMs + 1);
            }
        }
    }

    @Test
    void exportsRowsWhoseWindowEndsTomorrow() throws Exception {
        String counts = runBackfill("future", System.currentTimeMillis());

        try (Command bridge = startBridge("export", counts, "future")) {
            Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains("copying"));
            Waiting.waitUntil(() -> countValues(bridge, kafka, "future"), count -> count > 0);
        }

        assertThat(kafka.readTopics(List.of("future"), "read_committed"))
                .extracting(LogRecord::timestampMs)
                .anyMatch(timestampMs -> timestampMs
                        > System.currentTimeMillis() + Duration.ofHours(2).toMillis());
    }

    @Test
    void exportRefusesRowsThatKafkaWouldDeleteAtOnce() throws Exception {
        String counts = runBackfill(
                "old", System.currentTimeMillis() - Duration.ofDays(30).toMillis());

        assertThat(waitForFailure("export", counts, "old")).contains("would delete it at once", "retention.ms=");
    }

    @Test
    void exportsExceptionsThatPrecedeTheFirstWatermark() throws Exception {
        TestJob job = CLUSTER.createJob("untimed", 1).setField("/source/mode", "backfill");
        produceValues(CLUSTER.getClients(), job.getTopic(TestJob.INPUT), 1);
        job.submitJob();
        long startMs = System.currentTimeMillis();

        try (Command bridge = startBridge("export", job.getTopic(TestJob.EXCEPTIONS), "untimed")) {
            Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains("copying"));
            Waiting.waitUntil(() -> countValues(bridge, kafka, "untimed"), count -> count > 0);
        }

        assertThat(kafka.readTopics(List.of("untimed"), "read_committed"))
                .allMatch(record -> record.timestampMs() >= startMs);
    }

    @Test
    void exportEndsAtAnOversizedRecordThatSmallOnesFollow() throws Exception {
        createKafkaTopic(
                new NewTopic("oversized", Map.of(0, List.of(0))).configs(Map.of("max.message.bytes", "100000")));
        CLUSTER.getClients().createTopic("oversized", 1);
        produceValues(CLUSTER.getClients(), "oversized", 200_000, 1, 1);

        assertThat(waitForFailure("export", "oversized", "oversized")).contains("larger than the max message size");
    }

    @Test
    void exportRestartsAfterItsSourceWasCreatedAgainWithFewerPartitions() throws Exception {
        createKafkaTopic(new NewTopic("shrunk", 2, (short) 1));
        exportLastPartition("export", 2, 1);
        CLUSTER.runSuccessfully("topic delete", "shrunk");
        exportLastPartition("export --accept-data-loss", 1, 2);

        try (Command bridge = startBridge("export", "shrunk", "shrunk")) {
            assertThat(Waiting.waitUntil(
                            bridge::readStderr, text -> text.contains("copying") || text.contains("gangway: ")))
                    .contains("copying");
        }
    }

    /** Creates the topic {@code shrunk} with one record in its last partition, and exports that. */
    private static void exportLastPartition(String direction, int partitionCount, long expectedCount) throws Exception {
        CLUSTER.getClients().createTopic("shrunk", partitionCount);
        try (var producer = CLUSTER.getClients().createProducer(Map.of());
                Command bridge = startBridge(direction, "shrunk", "shrunk")) {
            producer.send(new ProducerRecord<>("shrunk", partitionCount - 1, null, new byte[1]))
                    .get();
            Waiting.waitUntil(() -> countValues(bridge, kafka, "shrunk"), count -> count == expectedCount);
        }
    }

    @Test
    void runningExportNamesTheSuccessorOfItsSource() throws Exception {
        CLUSTER.getClients().createTopic("ended.successor-2", 1);
        CLUSTER.getClients().createTopic("ended.successor-1", 1);
        try (Command bridge = startBridge("export", "ended.successor-2", "ended")) {
            Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains("copying"));

            CLUSTER.getClients().createTopic("ended.successor-3", 1);

            assertThat(Waiting.waitUntil(bridge::readStderr, text -> text.contains("has the successor")))
                    .contains("has the successor topic=ended.successor-3")
                    .doesNotContain("successor-1");
        }
    }

    @Test
    void bridgeWaitsForTheCoordinators() throws Exception {
        CLUSTER.getClients().createTopic("waiting", 1);
        CLUSTER.killNode("coordinator-0");

        try (Command bridge = startBridge("export", "waiting", "waiting")) {
            Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains("retrying"));
            CLUSTER.startNode("coordinator-0");
            Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains("copying"));
        }
    }

    /** Counts one event in windows of a day, and returns the topic of the rows. */
    private static String runBackfill(String name, long eventTimeMs) throws Exception {
        TestJob job = CLUSTER.createJob(name, 1)
                .setField("/source/mode", "backfill")
                .setField("/windows/0/sizes", List.of("1d"))
                .setField("/windows/0/slide", "6h")
                .setField("/windows/0/emit", "every_window");
        try (var producer = CLUSTER.getClients().createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(job.getTopic(TestJob.INPUT), new Event(1, 1, eventTimeMs).encodeAvro()))
                    .get();
        }
        job.submitJob();
        Waiting.waitUntil(
                () -> CLUSTER.getClients().sumEndOffsets(job.getTopic(TestJob.CARD_COUNTS)), count -> count == 4);
        return job.getTopic(TestJob.CARD_COUNTS);
    }

    private static void createKafkaTopic(NewTopic topic) throws Exception {
        try (Admin admin = kafka.createAdmin()) {
            admin.createTopics(List.of(topic)).all().get();
        }
    }

    private static void produceValues(KafkaClients clients, String topic, int... valueSizes) throws Exception {
        try (var producer = clients.createProducer(Map.of())) {
            for (int size : valueSizes) {
                producer.send(new ProducerRecord<>(topic, new byte[size])).get();
            }
        }
    }

    private static long countValues(Command bridge, KafkaClients clients, String topic) throws IOException {
        bridge.requireRunning();
        return clients.readTopics(List.of(topic), "read_committed").stream()
                .filter(record -> record.value() != null)
                .count();
    }

    private static long readProgressMs(ConsumerRecord<byte[], byte[]> record) {
        return Long.parseLong(
                new String(record.headers().lastHeader(ProgressHeader.NAME).value(), StandardCharsets.US_ASCII));
    }

    private static Command startBridge(String direction, String source, String target) throws IOException {
        return CLUSTER.startCommand("bridge " + direction, source, target, "--kafka-config=" + kafkaConfig);
    }

    /** Returns the error output of a bridge that must exit with 1. */
    private static String waitForFailure(String direction, String source, String target) throws IOException {
        try (Command bridge = startBridge(direction, source, target)) {
            Waiting.waitUntil(bridge::readStderr, text -> text.contains("gangway: "));
            return bridge.waitForResult().requireExitCode(1).stderr();
        }
    }
}
