package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bridges and the permanent loss of a node on either side. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BridgeNodeLossTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --log-nodes=1 --coordinators=1");

    @Test
    void positionHasTheReplicasOfTheTargetAndItsLossIsReported(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990);
                Command secondBroker = broker.startSecondBroker();
                Admin admin = broker.getClients().createAdmin()) {
            waitForBrokers(admin, 2);
            secondBroker.requireRunning();
            admin.createTopics(List.of(new NewTopic("rows", 1, (short) 2).configs(Map.of("min.insync.replicas", "2"))))
                    .all()
                    .get();
            CLUSTER.getClients().createTopic("rows", 1);
            String positionTopic = "gangway-export.rows.rows";
            try (Command export = startBridge("export", "rows", broker)) {
                waitForMessage(export, "copying");

                assertThat(admin.describeTopics(List.of(positionTopic))
                                .allTopicNames()
                                .get()
                                .get(positionTopic)
                                .partitions()
                                .get(0)
                                .replicas())
                        .hasSize(2);
                var resource = new ConfigResource(ConfigResource.Type.TOPIC, positionTopic);
                assertThat(admin.describeConfigs(List.of(resource))
                                .all()
                                .get()
                                .get(resource)
                                .get("min.insync.replicas")
                                .value())
                        .isEqualTo("2");

                admin.deleteTopics(List.of(positionTopic)).all().get();
                admin.fenceProducers(List.of(positionTopic)).all().get();
                try (EventProducer producer = new EventProducer(CLUSTER.getClients(), "rows")) {
                    producer.sendValue(0, new byte[1]);
                }
                assertThat(export.waitForResult().requireExitCode(1).stderr())
                        .contains("has lost the export's position");
            }
        }
    }

    /** Kafka loses the end of the position topic, and later all of it. The target keeps its records. */
    @Test
    void exportThatStartsAfterPositionLossRepeatsNoRecord(@TempDir Path directory) throws Exception {
        String positionTopic = "gangway-export.copied.copied";
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            CLUSTER.getClients().createTopic("copied", 1);
            long initialBytes = exportRecord("copied", broker);

            for (long sizeBytes : new long[] {initialBytes, 0}) {
                truncateTopic(broker, positionTopic, sizeBytes);
                try (Command export = startBridge("export", "copied", broker)) {
                    assertThat(waitForSessionStart(export)).contains("has lost the export's position");
                    export.waitForResult().requireExitCode(1);
                }
                assertThat(countRecords(broker, "copied")).isEqualTo(1);
            }

            try (Command export = startBridge("export --accept-data-loss --from=latest", "copied", broker)) {
                waitForMessage(export, "copying");
            }
            try (Command export = startBridge("export", "copied", broker)) {
                waitForMessage(export, "copying");
            }
            assertThat(countRecords(broker, "copied")).isEqualTo(1);

            try (Admin admin = broker.getClients().createAdmin()) {
                admin.deleteTopics(List.of(positionTopic)).all().get();
            }
            try (Command export = startBridge("export", "copied", broker)) {
                assertThat(waitForSessionStart(export)).contains("has lost the export's position");
                export.waitForResult().requireExitCode(1);
            }
            try (Command export = startBridge("export --accept-data-loss", "copied", broker)) {
                waitForMessage(export, "copying");
                Waiting.waitUntil(() -> countRecords(broker, "copied"), count -> count == 2);
            }
        }
    }

    /** Aborted records and those of another writer follow the copied one. The export was killed right after its commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportReportsTheLossOfItsLastPosition(boolean isTotalLoss, @TempDir Path directory) throws Exception {
        String topic = isTotalLoss ? "total-loss" : "recent";
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            CLUSTER.getClients().createTopic(topic, 1);
            long initialBytes = exportRecord(topic, broker);
            try (var producer = broker.getClients().createProducer(Map.of("transactional.id", "other"))) {
                producer.initTransactions();
                producer.beginTransaction();
                for (int index = 0; index < 20_000; index++) {
                    var unused = producer.send(new ProducerRecord<>(topic, new byte[1]));
                }
                producer.flush();
                producer.abortTransaction();
                producer.beginTransaction();
                var unused = producer.send(new ProducerRecord<>(topic, new byte[1]));
                producer.commitTransaction();
            }
            Waiting.waitUntil(() -> countRecords(broker, topic), count -> count == 2);
            truncateTopic(broker, "gangway-export." + topic + "." + topic, isTotalLoss ? 0 : initialBytes);

            try (Command export = startBridge("export", topic, broker)) {
                assertThat(waitForSessionStart(export)).contains("has lost the export's position");
                export.waitForResult().requireExitCode(1);
            }
            assertThat(countRecords(broker, topic)).isEqualTo(2);
        }
    }

    @Test
    void exportFindsItsLastRowBehindManyRecordsOfAnotherWriter(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            CLUSTER.getClients().createTopic("shared", 1);
            long initialBytes = exportRecord("shared", broker);
            try (var producer = broker.getClients().createProducer(Map.of())) {
                for (int index = 0; index < 50_000; index++) {
                    var unused = producer.send(new ProducerRecord<>("shared", new byte[1]));
                }
            }

            for (long sizeBytes : new long[] {initialBytes, 0}) {
                truncateTopic(broker, "gangway-export.shared.shared", sizeBytes);
                try (Command export = startBridge("export", "shared", broker)) {
                    assertThat(waitForSessionStart(export)).contains("has lost the export's position");
                    export.waitForResult().requireExitCode(1);
                }
            }
        }
    }

    /** Returns the size of the position topic before the record. */
    private static long exportRecord(String topic, KafkaBroker broker) throws Exception {
        String positionTopic = "gangway-export." + topic + "." + topic;
        try (Command export = startBridge("export", topic, broker)) {
            waitForMessage(export, "copying");
            // The session's marker and the initial position.
            Waiting.waitUntil(() -> countRecords(broker, positionTopic), count -> count >= 2);
            long initialBytes = Files.size(broker.getSegmentFile(positionTopic));
            try (EventProducer producer = new EventProducer(CLUSTER.getClients(), topic)) {
                producer.sendValue(0, new byte[1]);
            }
            Waiting.waitUntil(() -> countRecords(broker, topic), count -> count == 1);
            return initialBytes;
        }
    }

    private static void truncateTopic(KafkaBroker broker, String topic, long sizeBytes) throws IOException {
        broker.killProcess();
        try (FileChannel segment = FileChannel.open(broker.getSegmentFile(topic), StandardOpenOption.WRITE)) {
            segment.truncate(sizeBytes);
        }
        broker.startProcess();
    }

    private static int countRecords(KafkaBroker broker, String topic) {
        return broker.getClients().readTopics(List.of(topic), "read_committed").size();
    }

    /** Returns the standard error, once the export copies or has reported a loss. */
    private static String waitForSessionStart(Command export) {
        return Waiting.waitUntil(
                export::readStderr, text -> text.contains("copying") || text.contains("--accept-data-loss"));
    }

    /** Runs last, since it leaves the cluster with two dead log nodes. */
    @Test
    @Order(Order.DEFAULT + 1)
    void importContinuesWithoutTheLogNodesOfItsStart(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990);
                Command bridge = startBridge("import", "events", broker)) {
            waitForMessage(bridge, "has no topic");
            try (Command second = startLogNode(1, directory);
                    Command third = startLogNode(2, directory)) {
                try (Admin admin = CLUSTER.getClients().createAdmin()) {
                    waitForBrokers(admin, 3);
                }
                second.requireRunning();
                third.requireRunning();
                CLUSTER.runSuccessfully("topic create", "events", "--partitions=1");
                CLUSTER.runSuccessfully("node drain", "log-0");
                CLUSTER.killNode("log-0");
                broker.getClients().createTopic("events", 1);

                waitForMessage(bridge, "copying");
                CLUSTER.startNode("log-0");
            }
        }
    }

    private static Command startLogNode(int index, Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("log-" + index + ".yaml"), """
                id: log-%1$d
                role: log
                address: 127.0.0.1:%2$d
                data_dir: log-%1$d
                disk_limit: 1GiB
                coordinators: {coordinator-0: '%3$s'}
                """.formatted(
                        index,
                        TestPorts.getBasePort() + 980 + 2 * index,
                        CLUSTER.queryJson("cluster status").path("connect").asText()));
        return new Command(List.of(
                "env",
                "GANGWAY_JAVA_OPTIONS=-Xmx384m " + Command.JVM_OPTION,
                Command.HOME_DIRECTORY.resolve("bin/gangway").toString(),
                "node",
                "run",
                "--config=" + file));
    }

    private static Command startBridge(String direction, String topic, KafkaBroker broker) throws IOException {
        return CLUSTER.startCommand(
                "bridge " + direction, topic, topic, "--kafka-config=" + broker.writeClientConfig("secret"));
    }

    private static void waitForBrokers(Admin admin, int brokerCount) {
        Waiting.waitUntil(
                () -> admin.describeCluster()
                        .nodes()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join(),
                nodes -> nodes.size() == brokerCount);
    }

    private static void waitForMessage(Command bridge, String message) {
        Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains(message));
    }
}
