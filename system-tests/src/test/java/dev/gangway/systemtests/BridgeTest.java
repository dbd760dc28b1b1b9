package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.TestPorts;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** From a real Kafka broker through a job and back, while the bridges, a log node and the broker are killed. */
class BridgeTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=8 --log-nodes=3 --coordinators=1");

    private static final String SOURCE = "payments";
    private static final String TARGET = "results";
    private static final long HOUR_MS = 3_600_000;

    private final List<Command> bridges = new ArrayList<>();
    private Path kafkaConfig;

    @Test
    void copiesEachRecordOnceAndMakesNoneLate(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            kafkaConfig = broker.writeClientConfig("secret");
            KafkaClients kafka = broker.getClients();
            // Target partition 0 merges two source partitions, and partition 1 has a source that is mostly idle.
            TestJob job = CLUSTER.createJob("bridged", 2)
                    .setField("/source/mode", "bridged")
                    .setField("/source/max_out_of_orderness", "3s")
                    .submitJob();
            kafka.createTopic(SOURCE, 3);
            try (EventProducer producer = new EventProducer(kafka, SOURCE)) {
                for (int index = 1; index <= 30; index++) {
                    producer.sendEvent(new Event(-index, 1, System.currentTimeMillis() - HOUR_MS));
                }
                producer.sendValue(1, null);
            }
            try (var producer = kafka.createProducer(Map.of("transactional.id", "aborted"))) {
                producer.initTransactions();
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(SOURCE, 1, null, new byte[1]))
                        .get();
                producer.abortTransaction();
            }
            try (EventProducer producer = new EventProducer(kafka, SOURCE)) {
                producer.repeatTask(5, () -> {
                    long id = System.nanoTime() & Long.MAX_VALUE;
                    producer.sendValue(
                            (int) (id / 1000 % 2 * 2), new Event(id, id % 47, System.currentTimeMillis()).encodeAvro());
                });
                injectFaults(job, broker);
            }
            job.waitForCommit();

            assertImportEqualsSource(job, kafka);
            job.verifyCommittedOutput();
            assertThat(job.readJsonRows(TestJob.EXCEPTIONS))
                    .extracting(row -> row.path("detail").asText())
                    .containsExactly("value is null");
            Map<String, List<String>> rows = groupByKey(job.readTopic(TestJob.CARD_COUNTS));
            int rowCount = rows.values().stream().mapToInt(List::size).sum();
            assertThat(groupByKey(Waiting.waitUntil(
                            () -> kafka.readTopics(List.of(TARGET), "read_committed"),
                            records -> records.size() >= rowCount)))
                    .isEqualTo(rows);

            Command.Result refused = CLUSTER.runCommand(
                    "bridge import", "--kafka-config=" + broker.writeClientConfig("wrong"), SOURCE, "other");
            assertThat(refused.requireExitCode(1).stderr()).contains("Authentication failed");
            assertDeletedRecordsNeedApproval(job, kafka);
        } finally {
            for (Command bridge : bridges) {
                System.err.print(bridge.readStderr());
                bridge.close();
            }
        }
    }

    private void injectFaults(TestJob job, KafkaBroker broker) throws Exception {
        Command firstImport = startImport(job);
        Command firstExport = startExport(job);
        waitForExport(broker);
        Command secondImport = startImport(job);
        Command secondExport = startExport(job);

        // The second processes take over, and the first ones then resume with outdated positions.
        firstImport.sendSignal("STOP");
        firstExport.sendSignal("STOP");
        waitForMessage(secondImport, "copying");
        waitForMessage(secondExport, "copying");
        firstImport.sendSignal("CONT");
        firstExport.sendSignal("CONT");
        waitForMessage(firstImport, "retrying");
        waitForExport(broker);

        secondImport.requireRunning().sendSignal("KILL");
        secondExport.requireRunning().sendSignal("KILL");
        CLUSTER.killNode("log-0");
        waitForExport(broker);

        broker.killProcess();
        broker.startProcess();
        waitForExport(broker);
        firstImport.requireRunning();
        firstExport.requireRunning();
    }

    private static void assertImportEqualsSource(TestJob job, KafkaClients kafka) {
        List<LogRecord> source = kafka.readTopics(List.of(SOURCE), "read_committed");
        Map<String, Integer> sourcePartitions =
                source.stream().collect(Collectors.toMap(record -> formatBytes(record.value()), LogRecord::partition));
        var bySourcePartition = Collectors.groupingBy((String value) -> sourcePartitions.getOrDefault(value, -1));
        assertThat(job.readTopic(TestJob.INPUT).stream()
                        .filter(record -> !record.isOnlyProgress())
                        .map(record -> formatBytes(record.value()))
                        .collect(bySourcePartition))
                .isEqualTo(source.stream()
                        .map(record -> formatBytes(record.value()))
                        .collect(bySourcePartition));
    }

    private void assertDeletedRecordsNeedApproval(TestJob job, KafkaClients kafka) throws Exception {
        bridges.get(0).sendSignal("KILL");
        try (var producer = kafka.createProducer(Map.of());
                Admin admin = kafka.createAdmin()) {
            long offset = producer.send(new ProducerRecord<>(SOURCE, 0, null, new byte[1]))
                    .get()
                    .offset();
            admin.deleteRecords(Map.of(new TopicPartition(SOURCE, 0), RecordsToDelete.beforeOffset(offset + 1)))
                    .all()
                    .get();
        }
        assertThat(startImport(job).waitForResult().requireExitCode(1).stderr()).contains("has lost records");
        waitForMessage(
                startBridge("bridge import", SOURCE, job.getTopic(TestJob.INPUT), "--accept-data-loss"),
                "accepted data loss");
    }

    private Command startImport(TestJob job) throws IOException {
        return startBridge("bridge import", SOURCE, job.getTopic(TestJob.INPUT), "--retry-timeout=4s");
    }

    private Command startExport(TestJob job) throws IOException {
        return startBridge("bridge export", job.getTopic(TestJob.CARD_COUNTS), TARGET);
    }

    private Command startBridge(String command, Object... arguments) throws IOException {
        Command bridge = CLUSTER.startCommand(
                command,
                Stream.concat(Stream.of(arguments), Stream.of("--kafka-config=" + kafkaConfig))
                        .toArray());
        bridges.add(bridge);
        return bridge;
    }

    private static void waitForMessage(Command bridge, String message) {
        Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains(message));
    }

    /** Waits for the row of an event that has not been sent yet. */
    private static void waitForExport(KafkaBroker broker) {
        long nowMs = System.currentTimeMillis();
        try (var consumer = broker.getClients()
                .createConsumer(Map.of(
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest",
                        "allow.auto.create.topics",
                        false,
                        "max.poll.records",
                        100_000))) {
            Waiting.waitUntil(() -> consumer.partitionsFor(TARGET), partitions -> !partitions.isEmpty());
            consumer.assign(consumer.partitionsFor(TARGET).stream()
                    .map(info -> new TopicPartition(TARGET, info.partition()))
                    .toList());
            Waiting.waitUntil(
                    () -> consumer.poll(Duration.ofMillis(100)),
                    records -> StreamSupport.stream(records.spliterator(), false)
                            .anyMatch(record -> record.timestamp() > nowMs));
        }
    }

    private static Map<String, List<String>> groupByKey(List<LogRecord> records) {
        return records.stream()
                .collect(Collectors.groupingBy(
                        record -> formatBytes(record.key()),
                        Collectors.mapping(
                                record -> record.timestampMs() + " " + formatBytes(record.value()),
                                Collectors.toList())));
    }

    private static String formatBytes(byte[] bytes) {
        return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
    }
}
