package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A cold copy is restored with and without {@code cluster restore}, and parts of the history that it replaces return. */
class ForkedHistoryTest {
    private static final int EVENT_COUNT = 200;
    private static final TopicPartition PARTITION = new TopicPartition("kept", 0);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=8 --log-nodes=3 --coordinators=1");

    @TempDir
    Path directory;

    private long nextEventId;

    @Test
    void abandonedNodeAndBackupChangeNothing() throws Exception {
        TestJob job = CLUSTER.createJob("forked", 2).submitJob();
        CLUSTER.getClients().createTopic(PARTITION.topic(), 1);
        sendEvents(job.getTopic(TestJob.INPUT));
        sendEvents(PARTITION.topic());
        assertThat(CLUSTER.runCommand("cluster restore").requireExitCode(1).stderr())
                .contains("cluster stop");
        saveDirectories("cold-copy");
        CLUSTER.startCluster("");
        sendEvents(PARTITION.topic());
        try (Admin admin = CLUSTER.getClients().createAdmin()) {
            admin.alterConsumerGroupOffsets("group", Map.of(PARTITION, new OffsetAndMetadata(2 * EVENT_COUNT)))
                    .all()
                    .get();
        }
        CLUSTER.runSuccessfully("cluster backup", directory.resolve("abandoned.backup"));
        CLUSTER.runSuccessfully("topic delete", PARTITION.topic());
        saveDirectories("abandoned");

        replaceDirectory("cold-copy", "");
        CLUSTER.startCluster("");
        startAbandonedNode();
        assertThat(waitForStatus("has forked")).contains("log nodes [log-2]");
        assertThat(CLUSTER.runCommand("cluster force-recovery --accept-data-loss")
                        .stderr())
                .contains("--keep-history");
        keepHistory("the coordinators' own");
        waitForStatus("node log-2 on host");
        sendEvents(job.getTopic(TestJob.INPUT));
        assertThat(job.verifyOutput().canonicalCount()).isEqualTo(2 * EVENT_COUNT);
        assertThat(CLUSTER.getClients().readTopics(List.of(PARTITION.topic()))).hasSize(EVENT_COUNT);

        CLUSTER.stopCluster();
        replaceDirectory("cold-copy", "");
        String clusterId = restoreEachNode();
        CLUSTER.startCluster("");
        assertThat(CLUSTER.queryJson("cluster status").path("cluster_id").asText())
                .isEqualTo(clusterId);
        startAbandonedNode();
        assertThat(waitForStatus("node log-2 on host")).doesNotContain("--accept-data-loss");
        sendEvents(PARTITION.topic());
        sendEvents(PARTITION.topic());

        restoreAbandonedBackup();
        waitForStatus("node log-0 on host");
        restoreAbandonedBackup("--cluster-id=" + clusterId);
        Waiting.waitUntil(() -> waitForStatus("has forked"), text -> text.contains("[log-0, log-1]"));
        assertThat(keepHistory("log-0", "--missing-nodes=log-2")).contains("all consumer offsets");
        try (Admin admin = CLUSTER.getClients().createAdmin()) {
            assertThat(admin.listConsumerGroupOffsets("group")
                            .partitionsToOffsetAndMetadata()
                            .get()
                            .get(PARTITION)
                            .offset())
                    .isZero();
        }
        assertThat(CLUSTER.getClients().readTopics(List.of(PARTITION.topic()))).hasSize(3 * EVENT_COUNT);
        assertThat(job.verifyOutput().canonicalCount()).isEqualTo(EVENT_COUNT);
    }

    private void saveDirectories(String name) throws IOException {
        CLUSTER.stopCluster();
        TestCluster.copyDirectory(CLUSTER.getDirectory().resolve("data"), directory.resolve(name));
    }

    /** An empty {@code nodeId} replaces the directories of all nodes. */
    private void replaceDirectory(String name, String nodeId) throws IOException {
        Path dataDirectory = CLUSTER.getDirectory().resolve("data").resolve(nodeId);
        TestCluster.deleteDirectory(dataDirectory);
        TestCluster.copyDirectory(directory.resolve(name).resolve(nodeId), dataDirectory);
    }

    /** The procedure for real hosts. Returns the new cluster id. */
    private static String restoreEachNode() throws IOException {
        List<String> arguments = new ArrayList<>(List.of("--json"));
        String clusterId = "";
        for (String nodeId : List.of("log-1", "coordinator-0", "log-0", "log-2")) {
            Path nodeFile = CLUSTER.getDirectory().resolve("config/" + nodeId + ".yaml");
            JsonNode result = Command.runGangway("cluster restore --config=" + nodeFile, arguments.toArray())
                    .parseJson();
            clusterId = result.path("cluster_id").asText();
            arguments = List.of("--json", "--cluster-id=" + clusterId);
        }
        return clusterId;
    }

    private void startAbandonedNode() throws IOException {
        CLUSTER.killNode("log-2");
        replaceDirectory("abandoned", "log-2");
        CLUSTER.startNode("log-2");
    }

    private void restoreAbandonedBackup(Object... options) throws IOException {
        CLUSTER.killNode("coordinator-0");
        TestCluster.deleteDirectory(CLUSTER.getDirectory().resolve("data/coordinator-0"));
        CLUSTER.runSuccessfully("cluster restore " + directory.resolve("abandoned.backup"), options);
        CLUSTER.startNode("coordinator-0");
    }

    /** Keeps the history in whose description the status has {@code text}, and returns the report. */
    private static String keepHistory(String text, Object... options) throws IOException {
        Matcher matcher =
                Pattern.compile("history (\\p{XDigit}{16}) \\([^)]*" + text).matcher(waitForStatus("has forked"));
        assertThat(matcher.find()).isTrue();
        return CLUSTER.runSuccessfully(
                "cluster force-recovery --accept-data-loss --keep-history=" + matcher.group(1), options);
    }

    private static String waitForStatus(String text) {
        return Waiting.waitUntil(() -> CLUSTER.runCommand("cluster status").stdout(), status -> status.contains(text));
    }

    private void sendEvents(String topic) throws Exception {
        try (EventProducer producer = new EventProducer(CLUSTER.getClients(), topic)) {
            for (int index = 0; index < EVENT_COUNT; index++) {
                producer.sendEvent(new Event(nextEventId++, index, System.currentTimeMillis()));
            }
        }
    }
}
