package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.ClientPrograms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Consumer groups and jobs while log nodes stop. */
class LogFailoverTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=1 --slots=8 --log-nodes=3 --coordinators=1 --epoch-interval-ms=50");

    /** Each node fails in turn, so each shard and each group loses its leader. */
    @Test
    void groupConsumersNeitherSkipNorRepeatARow() throws Exception {
        TestJob job = cluster.createJob("failover", 6).submitJob();
        String topic = job.getTopic(UNIQUE);
        ClientPrograms.requireProgram("kcat");
        List<String> received = new ArrayList<>();
        try (var consumer = cluster.getClients()
                        .createConsumer(Map.of(
                                "group.id", "java", "auto.offset.reset", "earliest", "auto.commit.interval.ms", 500));
                Command kcat = new Command(List.of(
                        "kcat",
                        // librdkafka counts a restarted node as down until it needs that node again. Without -E, kcat
                        // therefore exits at the third failure unless a leader has moved back by then.
                        "-E",
                        "-b",
                        cluster.getClients().bootstrapServers(),
                        "-G",
                        "kcat",
                        "-u",
                        "-f",
                        "%p:%o\\n",
                        "-X",
                        "auto.offset.reset=earliest",
                        topic))) {
            consumer.subscribe(List.of(topic));
            Runnable receiveCommittedRows = () -> {
                long rowCount = cluster.getClients().sumEndOffsets(topic);
                Awaitility.await()
                        .pollInSameThread()
                        .pollInterval(Duration.ofMillis(1))
                        .atMost(Waiting.TIMEOUT)
                        .until(() -> {
                            consumer.poll(Duration.ofMillis(100))
                                    .forEach(record -> received.add(record.partition() + ":" + record.offset()));
                            return received.size() >= rowCount;
                        });
                Waiting.waitUntil(
                        () -> kcat.requireRunning().readStdout().lines().count(), lineCount -> lineCount >= rowCount);
            };
            try (EventProducer producer = job.createProducer()) {
                producer.startTraffic(400);
                job.waitForCommit();
                receiveCommittedRows.run();
                for (String nodeId : List.of("log-0", "log-1", "log-2")) {
                    cluster.killNode(nodeId);
                    job.waitForCommit();
                    receiveCommittedRows.run();
                    cluster.startNode(nodeId);
                    waitForAllReplicas();
                }
            }
            job.verifyOutput();
            receiveCommittedRows.run();

            List<String> expected = job.readTopic(UNIQUE).stream()
                    .map(record -> record.partition() + ":" + record.offset())
                    .sorted()
                    .toList();
            assertThat(received.stream().sorted().toList()).isEqualTo(expected);
            assertThat(kcat.readStdout().lines().sorted().toList()).isEqualTo(expected);
        }
        assertThat(job.getStatus().path("attempt").asInt()).isEqualTo(1);
    }

    @Test
    void drainedLogNodeLeadsNoShard() throws Exception {
        TestJob job = cluster.createJob("drained", 6).submitJob();
        try (EventProducer producer = job.createProducer()) {
            producer.startTraffic(400);
            cluster.runSuccessfully("node drain log-1");
            assertThat(cluster.queryJson("cluster status").path("shards").findValuesAsText("leader"))
                    .isNotEmpty()
                    .doesNotContain("log-1");
            cluster.killNode("log-1");
            job.waitForCommit();
        }
        job.verifyOutput();
        cluster.startNode("log-1");
        cluster.runSuccessfully("node undrain log-1");
        waitForAllReplicas();
    }

    private static void waitForAllReplicas() {
        Waiting.waitUntil(
                () -> cluster.queryJson("cluster status"),
                status -> status.path("under_replicated_shard_count").asInt(-1) == 0);
    }
}
