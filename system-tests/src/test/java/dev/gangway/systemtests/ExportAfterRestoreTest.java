package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.TestPorts;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After the restore of a cold copy, new records have offsets that an export has already passed. Without {@code cluster
 * restore}, as after the restore of machine snapshots, the cluster id and the topic ids do not change either.
 */
class ExportAfterRestoreTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --log-nodes=1 --coordinators=1");

    private static final String TOPIC = "events";

    private String sourceTopic = TOPIC;
    private int sentCount;

    @ParameterizedTest(name = "usesRestoreCommand={0}")
    @ValueSource(booleans = {false, true})
    void reportsReusedOffsetsAndSkipsNoNewRecord(boolean usesRestoreCommand, @TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            Path kafkaConfig = broker.writeClientConfig("secret");
            sourceTopic = "reused-offsets-" + usesRestoreCommand;
            CLUSTER.getClients().createTopic(sourceTopic, 2);
            try (Command export = startExport("", kafkaConfig)) {
                sendRecords(10, 10);
                takeColdCopy(directory);
                sendRecords(10, 10);
                assertExportedRecords(broker, export);

                export.sendSignal("STOP");
                restoreColdCopy(directory, usesRestoreCommand);
                sendRecords(20, 10);
                export.sendSignal("CONT");
                assertLossReport(export);
            }
            try (Command export = startExport("", kafkaConfig)) {
                assertLossReport(export);
            }
            try (Command export = startExport(" --accept-data-loss", kafkaConfig)) {
                assertExportedRecords(broker, export);
            }
            try (Command export = startExport("", kafkaConfig)) {
                sendRecords(1, 1);
                assertExportedRecords(broker, export);
            }
        }
    }

    @Test
    void repeatsNoRowThatTheRestoredJobWritesAfterTheApproval(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            Path kafkaConfig = broker.writeClientConfig("secret");
            TestJob job = CLUSTER.createJob("job", 1)
                    .setField("/max_parallelism", 2)
                    .setField("/source/reconnect_timeout", "2s")
                    .submitJob();
            sourceTopic = job.getTopic(TestJob.UNIQUE);
            job.waitForCommit();
            job.suspendJob();
            // One partition gets at least two rows, so its last copied offset is above its restored end.
            long timeMs = Event.getUpcomingTimeMs();
            job.sendEvents(new Event(1, 1, timeMs), new Event(2, 1, timeMs + 1), new Event(3, 1, timeMs + 2));
            takeColdCopy(directory);
            job.resumeJob();
            try (Command export = startExport("", kafkaConfig)) {
                waitForRecords(broker, export, 3);
            }
            restoreColdCopy(directory, false);
            try (Command export = startExport(" --accept-data-loss", kafkaConfig)) {
                Waiting.waitUntil(
                        () -> export.requireRunning().readStderr(), text -> text.contains("accepted data loss"));
                job.resumeJob();
                job.waitForCommit();
                Event last = new Event(4, 1, Event.getUpcomingTimeMs());
                job.sendEvents(last);
                assertThat(waitForRecords(broker, export, 4))
                        .hasSize(4)
                        .anyMatch(record -> Arrays.equals(record.value(), last.encodeAvro()));
            }
        }
    }

    @ParameterizedTest(name = "killedAtApproval={0}, usesRestoreCommand={1}")
    @CsvSource({"false, true", "true, false"})
    void reportsSecondRestoreAfterAcceptedLoss(
            boolean killedAtApproval, boolean usesRestoreCommand, @TempDir Path directory, @TempDir Path olderDirectory)
            throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            Path kafkaConfig = broker.writeClientConfig("secret");
            sourceTopic = "restored-twice-" + killedAtApproval;
            CLUSTER.getClients().createTopic(sourceTopic, 1);
            sendRecords(10);
            takeColdCopy(olderDirectory);
            sendRecords(10);
            takeColdCopy(directory);
            sendRecords(10);
            try (Command export = startExport("", kafkaConfig)) {
                assertExportedRecords(broker, export);
            }
            restoreColdCopy(directory, usesRestoreCommand);
            // The session's initial position, the accepted loss and the new fingerprint.
            int expectedCount = countPositionRecords(broker) + 3;
            try (Command export = startExport(" --accept-data-loss", kafkaConfig)) {
                Waiting.waitUntil(() -> countPositionRecords(broker), count -> count >= expectedCount);
                assertThat(export.requireRunning().readStderr()).contains("accepted data loss");
            }
            if (killedAtApproval) {
                revertPosition(broker, expectedCount - 2);
            }
            restoreColdCopy(olderDirectory, usesRestoreCommand);
            sendRecords(30);
            try (Command export = startExport("", kafkaConfig)) {
                assertLossReport(export);
            }
            try (Command export = startExport(" --accept-data-loss", kafkaConfig)) {
                assertExportedRecords(broker, export);
            }
        }
    }

    @ParameterizedTest(name = "fromLatest={0}, retentionDeletesRecords={1}, usesRestoreCommand={2}")
    @CsvSource({"true, false, false", "true, true, true", "false, true, false"})
    void reportsRestoreWithoutRetainedCopiedRecord(
            boolean fromLatest, boolean retentionDeletesRecords, boolean usesRestoreCommand, @TempDir Path directory)
            throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            Path kafkaConfig = broker.writeClientConfig("secret");
            sourceTopic = "latest-" + fromLatest + "-deleted-" + retentionDeletesRecords;
            CLUSTER.getClients().createTopic(sourceTopic, 1);
            takeColdCopy(directory);
            sendRecords(10);
            if (fromLatest) {
                sentCount = 0;
            } else {
                assertExportRun("", broker, kafkaConfig);
            }
            if (retentionDeletesRecords) {
                CLUSTER.runSuccessfully("topic alter", sourceTopic, "--retention=1s");
                Waiting.waitUntil(() -> CLUSTER.getClients().sumStartOffsets(sourceTopic), offset -> offset == 10);
            }
            assertExportRun(" --from=latest", broker, kafkaConfig);

            restoreColdCopy(directory, usesRestoreCommand);
            sendRecords(30);
            try (Command export = startExport("", kafkaConfig)) {
                assertLossReport(export);
            }
            assertExportRun(" --accept-data-loss", broker, kafkaConfig);
        }
    }

    /** An unclean election has removed the last position of task 0, and task 1 has written 25,000 rows behind that task's last row. */
    @Test
    void reportsALostPositionBehindTheRowsOfAnotherTask(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            Path kafkaConfig = broker.writeClientConfig("secret");
            sourceTopic = "shared-target";
            CLUSTER.getClients().createTopic(sourceTopic, 2);
            broker.getClients().createTopic(TOPIC, 1);
            String options = " --processes=2 --process-index=0";
            List<ConsumerRecord<byte[], byte[]>> earlyPositions;
            try (Command export = startExport(options, kafkaConfig)) {
                sendRecords(5, 5);
                waitForRecords(broker, export, sentCount);
                earlyPositions = readPositions(broker, "position.1-of-2", "read_uncommitted");
                earlyPositions.addAll(readPositions(broker, "position.0-of-2", "read_uncommitted"));
                sendRecords(5, 0);
                waitForRecords(broker, export, sentCount);
                sendRecords(0, 25_000);
                waitForRecords(broker, export, sentCount);
            }
            var lastPosition = readPositions(broker, "position.1-of-2", "read_uncommitted").stream()
                    .reduce((first, second) -> second);
            appendPositions(broker, earlyPositions);
            broker.killProcess();
            broker.startProcess();
            appendPositions(broker, lastPosition.stream().toList());

            try (Command export = startExport(options, kafkaConfig)) {
                assertThat(Waiting.waitUntil(
                                export::readStderr, text -> text.matches("(?s).*(0-of-2: copying|lost).*")))
                        .contains("would repeat records");
            }
        }
    }

    /** Leaves the position of an export that was killed after it had written the record with {@code recordIndex}. */
    private void revertPosition(KafkaBroker broker, int recordIndex) throws Exception {
        var records = Waiting.waitUntil(
                () -> readPositions(broker, "position", "read_committed"), list -> list.size() > recordIndex);
        appendPositions(broker, List.of(records.get(recordIndex)));
    }

    private List<ConsumerRecord<byte[], byte[]>> readPositions(
            KafkaBroker broker, String keyPrefix, String isolationLevel) {
        TopicPartition partition = new TopicPartition(getPositionTopic(), 0);
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        try (KafkaConsumer<byte[], byte[]> consumer =
                broker.getClients().createConsumer(Map.of("isolation.level", isolationLevel))) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        records.removeIf(record -> !new String(record.key(), StandardCharsets.US_ASCII).startsWith(keyPrefix));
        return records;
    }

    private static void appendPositions(KafkaBroker broker, List<ConsumerRecord<byte[], byte[]>> records)
            throws Exception {
        try (KafkaProducer<byte[], byte[]> producer = broker.getClients().createProducer(Map.of())) {
            for (var record : records) {
                producer.send(new ProducerRecord<>(record.topic(), 0, record.key(), record.value(), record.headers()))
                        .get();
            }
        }
    }

    private void assertExportRun(String options, KafkaBroker broker, Path kafkaConfig) throws Exception {
        try (Command export = startExport(options, kafkaConfig)) {
            assertExportedRecords(broker, export);
        }
    }

    private String getPositionTopic() {
        return "gangway-export." + sourceTopic + "." + TOPIC;
    }

    private int countPositionRecords(KafkaBroker broker) {
        return (int) broker.getClients().readTopics(List.of(getPositionTopic()), "read_committed").stream()
                .filter(record -> isPositionKey(record.key()))
                .count();
    }

    private static boolean isPositionKey(byte[] key) {
        return new String(key, StandardCharsets.US_ASCII).equals("position");
    }

    private static void takeColdCopy(Path directory) throws IOException {
        CLUSTER.stopCluster();
        TestCluster.copyDirectory(CLUSTER.getDirectory().resolve("data"), directory.resolve("cold-copy"));
        CLUSTER.startCluster("");
    }

    private static void restoreColdCopy(Path directory, boolean usesRestoreCommand) throws IOException {
        Path dataDirectory = CLUSTER.getDirectory().resolve("data");
        CLUSTER.stopCluster();
        TestCluster.deleteDirectory(dataDirectory);
        TestCluster.copyDirectory(directory.resolve("cold-copy"), dataDirectory);
        if (usesRestoreCommand) {
            CLUSTER.runSuccessfully("cluster restore");
        }
        CLUSTER.startCluster("");
    }

    private Command startExport(String options, Path kafkaConfig) throws IOException {
        return CLUSTER.startCommand("bridge export" + options, sourceTopic, TOPIC, "--kafka-config=" + kafkaConfig);
    }

    private void sendRecords(int... countsByPartition) throws InterruptedException {
        try (EventProducer producer = new EventProducer(CLUSTER.getClients(), sourceTopic)) {
            for (int partition = 0; partition < countsByPartition.length; partition++) {
                for (int index = 0; index < countsByPartition[partition]; index++) {
                    producer.sendValue(partition, new byte[] {(byte) sentCount++});
                }
            }
        }
    }

    private static void assertLossReport(Command export) throws IOException {
        assertThat(export.waitForResult().requireExitCode(1).stderr()).contains("has lost records", "cold copy");
    }

    private static List<LogRecord> waitForRecords(KafkaBroker broker, Command export, int recordCount) {
        Waiting.waitUntil(() -> export.requireRunning().readStderr(), text -> text.contains("copying"));
        return Waiting.waitUntil(
                () -> broker.getClients().readTopics(List.of(TOPIC), "read_committed"),
                records -> records.size() >= recordCount);
    }

    private void assertExportedRecords(KafkaBroker broker, Command export) {
        assertThat(waitForRecords(broker, export, sentCount))
                .extracting(record -> (int) record.value()[0])
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, sentCount).boxed().toList());
    }
}
