package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.KnownIssue;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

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

    /** Kafka has what the loss of the position's only replica leaves: a copied record, and an empty position topic. */
    @Test
    void exportThatStartsAfterPositionLossRepeatsNoRecord(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            for (var clients : List.of(CLUSTER.getClients(), broker.getClients())) {
                clients.createTopic("copied", 1);
                try (EventProducer producer = new EventProducer(clients, "copied")) {
                    producer.sendValue(0, new byte[1]);
                }
            }
            broker.getClients().createTopic("gangway-export.copied.copied", 1);

            try (Command export = startBridge("export", "copied", broker)) {
                Waiting.waitUntil(
                        export::readStderr,
                        text -> text.contains("--accept-data-loss")
                                || broker.getClients()
                                                .readTopics(List.of("copied"), "read_committed")
                                                .size()
                                        > 1);
                KnownIssue.expectFailure(
                        "export-position-loss",
                        "Expected size: 1 but was: 2",
                        () -> assertThat(broker.getClients().readTopics(List.of("copied"), "read_committed"))
                                .hasSize(1));
            }
        }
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
