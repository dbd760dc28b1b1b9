package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of docs/operations.md for backups, copies and more coordinators. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackupTest {
    private static final int EVENT_COUNT = 500;

    /** With one worker, the original uses no port from here on. */
    private static final int COPY_PORT_OFFSET = 500;

    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=1 --slots=8 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50");

    @Test
    @Order(1)
    void metadataBackupReplacesTheLostCoordinatorDisk(@TempDir Path directory) throws Exception {
        TestJob job = cluster.createJob("restored", 2).submitJob();
        TestJob laterJob;
        try (EventProducer producer = job.createProducer()) {
            producer.sendNewEvents(EVENT_COUNT);
            job.waitForCommit();
            Path backupFile = directory.resolve("metadata.backup");
            cluster.runSuccessfully("cluster backup", backupFile);
            producer.sendNewEvents(EVENT_COUNT);
            job.waitForCommit();
            laterJob = cluster.createJob("later", 2);
            sendEvents(laterJob);

            cluster.killNode("coordinator-0");
            TestCluster.deleteDirectory(cluster.getDirectory().resolve("data/coordinator-0"));
            cluster.runSuccessfully("cluster restore", backupFile);
            cluster.startNode("coordinator-0");
            Waiting.waitUntil(
                    () -> cluster.runSuccessfully("cluster status"), text -> text.contains("--accept-data-loss"));
            cluster.runSuccessfully("cluster force-recovery --accept-data-loss");
            producer.sendNewEvents(EVENT_COUNT);
        }

        assertThat(job.verifyOutput().canonicalCount()).isEqualTo(3 * EVENT_COUNT);
        assertThat(laterJob.readTopic(INPUT)).hasSize(EVENT_COUNT);
    }

    @Test
    @Order(2)
    void coldCopyRunsBesideTheOriginalWhichGrowsToThreeCoordinators(@TempDir Path directory) throws Exception {
        TestJob job = cluster.createJob("copied", 2).submitJob();
        sendEvents(job);
        cluster.runSuccessfully("cluster backup", getSingleCoordinatorBackup());
        cluster.stopCluster();
        Path copy = directory.resolve("copy");
        Command.runProgram("cp", "-a", cluster.getDirectory().toString(), copy.toString())
                .requireExitCode(0);
        cluster.startCluster("--coordinators=3");
        try {
            JsonNode copyStatus = Command.runGangway(
                            "cluster start --json",
                            "--dir=" + copy,
                            "--base-port=" + (TestPorts.getBasePort() + COPY_PORT_OFFSET))
                    .parseJson();
            KafkaClients copyClients =
                    new KafkaClients(copyStatus.path("bootstrap_servers").asText());
            try (EventProducer producer = new EventProducer(copyClients, job.getTopic(INPUT))) {
                producer.sendNewEvents(EVENT_COUNT);
            }
            assertThat(copyClients.sumEndOffsets(job.getTopic(INPUT))).isEqualTo(2 * EVENT_COUNT);
            long timeMs = System.currentTimeMillis();
            Waiting.waitUntil(
                    () -> readCommittedWatermark(copy, job), committedWatermark -> committedWatermark > timeMs);
        } finally {
            Command.runGangway("cluster stop", "--dir=" + copy).requireExitCode(0);
        }

        cluster.killNode("coordinator-0");
        assertThat(job.readTopic(INPUT)).hasSize(EVENT_COUNT);
        assertThat(job.verifyOutput().canonicalCount()).isEqualTo(EVENT_COUNT);
    }

    @Test
    @Order(3)
    void backupOfOneCoordinatorIsRestoredOnThree() throws Exception {
        List<String> nodeIds = List.of("coordinator-0", "coordinator-1", "coordinator-2");
        cluster.startCluster("");
        TestJob job = cluster.createJob("grown", 2).submitJob();
        sendEvents(job);
        for (String nodeId : nodeIds) {
            cluster.killNode(nodeId);
            TestCluster.deleteDirectory(cluster.getDirectory().resolve("data/" + nodeId));
        }

        cluster.runSuccessfully("cluster restore", getSingleCoordinatorBackup());
        for (String nodeId : nodeIds) {
            cluster.startNode(nodeId);
        }
        Waiting.waitUntil(
                () -> cluster.runCommand("cluster status").stdout(),
                text -> text.contains("cluster accept-coordinators"));
        cluster.runSuccessfully("cluster accept-coordinators");
        Waiting.waitUntil(
                () -> cluster.runCommand("cluster status").stdout(), text -> text.contains("older than the log"));
        cluster.runSuccessfully("cluster force-recovery --accept-data-loss");

        assertThat(job.verifyOutput().canonicalCount()).isEqualTo(EVENT_COUNT);
    }

    private static Path getSingleCoordinatorBackup() {
        return cluster.getDirectory().resolve("single-coordinator.backup");
    }

    private static long readCommittedWatermark(Path clusterDirectory, TestJob job) throws IOException {
        return Command.runGangway("job status --json", job.getName(), "--dir=" + clusterDirectory)
                .parseJson()
                .path("committed_watermark")
                .asLong();
    }

    private static void sendEvents(TestJob job) throws Exception {
        try (EventProducer producer = job.createProducer()) {
            producer.sendNewEvents(EVENT_COUNT);
        }
    }
}
