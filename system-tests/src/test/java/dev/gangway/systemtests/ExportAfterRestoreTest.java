package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** After the restore of a cold copy, new records have offsets that an export has already passed. */
class ExportAfterRestoreTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --log-nodes=1 --coordinators=1");

    private static final String TOPIC = "events";

    private int sentCount;

    @Test
    void reportsReusedOffsetsAndSkipsNoNewRecord(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            Path kafkaConfig = broker.writeClientConfig("secret");
            Path dataDirectory = CLUSTER.getDirectory().resolve("data");
            Path copyDirectory = directory.resolve("cold-copy");
            CLUSTER.getClients().createTopic(TOPIC, 2);
            try (Command export = startExport("", kafkaConfig)) {
                sendRecords(10, 10);
                CLUSTER.stopCluster();
                TestCluster.copyDirectory(dataDirectory, copyDirectory);
                CLUSTER.startCluster("");
                sendRecords(10, 10);
                assertExportedRecords(broker, export);

                export.sendSignal("STOP");
                CLUSTER.stopCluster();
                TestCluster.deleteDirectory(dataDirectory);
                TestCluster.copyDirectory(copyDirectory, dataDirectory);
                CLUSTER.startCluster("");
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

    private static Command startExport(String options, Path kafkaConfig) throws IOException {
        return CLUSTER.startCommand("bridge export" + options, TOPIC, TOPIC, "--kafka-config=" + kafkaConfig);
    }

    private void sendRecords(int... countsByPartition) throws InterruptedException {
        try (EventProducer producer = new EventProducer(CLUSTER.getClients(), TOPIC)) {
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

    private void assertExportedRecords(KafkaBroker broker, Command export) {
        Waiting.waitUntil(() -> export.requireRunning().readStderr(), text -> text.contains("copying"));
        assertThat(Waiting.waitUntil(
                        () -> broker.getClients().readTopics(List.of(TOPIC), "read_committed"),
                        records -> records.size() >= sentCount))
                .extracting(record -> (int) record.value()[0])
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, sentCount).boxed().toList());
    }
}
