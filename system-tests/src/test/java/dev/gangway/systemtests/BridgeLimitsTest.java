package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.Waiting;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Bridges under a quota of Kafka, and with a small heap. */
class BridgeLimitsTest extends KafkaBrokerFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1");

    /** One poll of 2,000 records would take 600 MB. */
    @Test
    void importCopiesACompressedBacklogThatExceedsItsHeap() throws Exception {
        int recordCount = 1_500;
        kafka.createTopic("compressed", 1);
        produceNumbers(kafka, "compressed", recordCount, 300_000, "zstd");
        CLUSTER.getClients().createTopic("compressed", 1);

        List<Integer> numbers = new ArrayList<>();
        try (Command bridge = new Command(List.of(
                        "env",
                        "GANGWAY_JAVA_OPTIONS=-Xmx384m",
                        Command.HOME_DIRECTORY.resolve("bin/gangway").toString(),
                        "bridge",
                        "import",
                        "--dir=" + CLUSTER.getDirectory(),
                        "--kafka-config=" + kafkaConfig,
                        "compressed",
                        "compressed"));
                var consumer = CLUSTER.getClients().createConsumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(new TopicPartition("compressed", 0)));
            Waiting.waitUntil(
                    () -> {
                        bridge.requireRunning();
                        for (int count = 0; count < 50 && numbers.size() < recordCount; count++) {
                            for (var record : consumer.poll(Duration.ofMillis(20))) {
                                if (record.value() != null) {
                                    numbers.add(ByteBuffer.wrap(record.value()).getInt());
                                }
                            }
                        }
                        return numbers.size();
                    },
                    count -> count >= recordCount);
            assertThat(bridge.readStderr()).doesNotContain("ERROR");
        }

        assertThat(numbers).isEqualTo(IntStream.range(0, recordCount).boxed().toList());
    }

    /** The quota is the user's, so it throttles the heartbeats too. The backlog takes about 15 s after Kafka's burst. */
    @Test
    void standbyLeavesAThrottledExportAlone() throws Exception {
        int recordCount = 3_000;
        kafka.createTopic("throttled", 4);
        CLUSTER.getClients().createTopic("throttled", 4);
        setProducerQuota(128.0 * 1024);
        try (Command active = startExport("throttled")) {
            waitForMessage(active, "copying");
            try (Command standby = startExport("throttled")) {
                waitForMessage(standby, "on standby");
                String activeLog = active.readStderr();
                String standbyLog = standby.readStderr();
                produceNumbers(CLUSTER.getClients(), "throttled", recordCount, 1_000, "none");

                Waiting.waitUntil(
                        () -> kafka.readTopics(List.of("throttled"), "read_committed")
                                .size(),
                        count -> count == recordCount);
                assertThat(active.readStderr()).isEqualTo(activeLog);
                assertThat(standby.readStderr()).isEqualTo(standbyLog);
            }
        } finally {
            setProducerQuota(Integer.MAX_VALUE);
        }
    }

    /** One unlimited poll would take 2 minutes. The quota has its own client id, so its usage throttles no other test. */
    @Test
    void throttledExportCommitsABacklogInParts(@TempDir Path directory) throws Exception {
        int recordCount = 8_000;
        kafka.createTopic("backlog", 4);
        CLUSTER.getClients().createTopic("backlog", 32);
        produceNumbers(CLUSTER.getClients(), "backlog", recordCount, 4_000, "none");
        Path config = Files.writeString(
                directory.resolve("kafka.properties"), Files.readString(kafkaConfig) + "client.id=backlog\n");
        var entity = Map.of(ClientQuotaEntity.USER, "test", ClientQuotaEntity.CLIENT_ID, "backlog");
        setProducerQuota(entity, 64.0 * 1024);
        try (Command export = CLUSTER.startCommand(
                "bridge export", "backlog", "backlog", "--threads=4", "--kafka-config=" + config)) {
            // Kafka's burst has about 170 records.
            assertThat(waitForCommittedNumbers("backlog", 200)).hasSizeLessThan(recordCount / 8);
            setProducerQuota(entity, Integer.MAX_VALUE);

            assertThat(waitForCommittedNumbers("backlog", recordCount))
                    .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
            assertThat(export.readStderr()).doesNotContain("Timeout");
        }
    }

    private static List<Integer> waitForCommittedNumbers(String topic, int minCount) {
        return Waiting.waitUntil(
                () -> kafka.readTopics(List.of(topic), "read_committed").stream()
                        .map(record -> ByteBuffer.wrap(record.value()).getInt())
                        .sorted()
                        .toList(),
                numbers -> numbers.size() >= minCount);
    }

    @Test
    void exportWarnsWhenItIsBehindByHalfTheRetention() throws Exception {
        kafka.createTopic("behind", 1);
        CLUSTER.runSuccessfully("topic create", "behind", "--partitions=1", "--retention=20s");
        setProducerQuota(16.0 * 1024);
        try (Command export = startExport("behind")) {
            waitForMessage(export, "copying");
            produceNumbers(CLUSTER.getClients(), "behind", 20_000, 1_000, "none");

            waitForMessage(export, "warning: retention may delete rows");
            assertThat(export.readStderr()).contains("ms behind, with retention.ms=20000");
        } finally {
            setProducerQuota(Integer.MAX_VALUE);
        }
    }

    private static void setProducerQuota(double bytesPerSecond) throws Exception {
        setProducerQuota(Map.of(ClientQuotaEntity.USER, "test"), bytesPerSecond);
    }

    private static void setProducerQuota(Map<String, String> entity, double bytesPerSecond) throws Exception {
        try (Admin admin = kafka.createAdmin()) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                            new ClientQuotaEntity(entity),
                            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond)))))
                    .all()
                    .get();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The tests count the records.
    private static void produceNumbers(
            KafkaClients clients, String topic, int recordCount, int valueBytes, String compression) {
        try (var producer = clients.createProducer(Map.of("compression.type", compression))) {
            for (int number = 0; number < recordCount; number++) {
                producer.send(new ProducerRecord<>(
                        topic, ByteBuffer.allocate(valueBytes).putInt(number).array()));
            }
        }
    }

    private static Command startExport(String topic) throws IOException {
        return CLUSTER.startCommand("bridge export", topic, topic, "--kafka-config=" + kafkaConfig);
    }

    private static void waitForMessage(Command bridge, String message) {
        Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains(message));
    }
}
