package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.NextRelease;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two real builds run one cluster under load. */
class RollingUpgradeTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=2 --slots=8 --log-nodes=3 --coordinators=3");

    private NextRelease next;

    @Test
    void nodesCanGoBackUntilTheUpgradeIsFinal(@TempDir Path directory) throws Exception {
        next = new NextRelease(directory);
        CLUSTER.getClients().createTopic("unused", 1);
        TestJob job = CLUSTER.createJob("upgraded", 2).submitJob();
        TestJob updated = CLUSTER.createJob("updated", 1)
                .setField("/corrections/max_lateness", "1s")
                .submitJob();
        try (EventProducer producer =
                new EventProducer(CLUSTER.getClients(), job.getTopic(TestJob.INPUT)).startTraffic(200)) {
            interruptRestartAtLogNode();
            next.runCommand(CLUSTER, "cluster restart").requireExitCode(0);
            assertThat(CLUSTER.queryJson("cluster status").path("nodes").toString())
                    .doesNotContain("DRAINED");
            CLUSTER.startCluster("");
            job.waitForCommit();
            assertThat(CLUSTER.queryJson("cluster status").path("warnings").toString())
                    .contains("from cluster version 8 to 9 is not final");
            assertRefusal("topic delete unused", "needs cluster version=9");
            updated.sendEvents(new Event(1, 1, System.currentTimeMillis()));
            updated.waitForCommit();
            updated.getWindows().remove(1);
            CLUSTER.runSuccessfully("job update", updated.writeFile());
            updated.waitForCommit(System.currentTimeMillis() + 2_000);
            assertThat(updated.getStatus().path("state").asText()).isEqualTo("RUNNING");
            assertThat(CLUSTER.readLogs().values())
                    .anyMatch(log -> log.contains("'former stages' of job updated waits"));

            // The former build reads what the next one has stored and sends.
            for (String nodeId : new String[] {"coordinator-1", "log-1", "worker-1"}) {
                CLUSTER.killNode(nodeId);
                CLUSTER.startNode(nodeId);
            }
            job.waitForCommit();
            assertRefusal("cluster finalize-upgrade", "[coordinator-1, log-1, worker-1] run a release");
            upgradeNode("worker-1");
            upgradeNode("log-1");
            CLUSTER.killNode("coordinator-1");
            assertRefusal("cluster finalize-upgrade", "[coordinator-1] do not answer");
            upgradeNode("coordinator-1");

            assertThat(CLUSTER.queryJson("cluster finalize-upgrade")
                            .path("cluster_version")
                            .asInt())
                    .isEqualTo(9);
            CLUSTER.runSuccessfully("topic delete unused");
            assertFormerBuildIsRefused();
            job.waitForCommit();
        }
        job.waitForCommit();
        job.verifyCommittedOutput();
    }

    /** Leaves what a {@code cluster restart} does that ends between the stop and the start of a node. */
    private static void interruptRestartAtLogNode() throws IOException {
        Files.createFile(CLUSTER.getDirectory().resolve("log-0.restarting"));
        CLUSTER.runSuccessfully("node drain log-0");
        CLUSTER.killNode("log-0");
    }

    private void assertFormerBuildIsRefused() throws IOException {
        CLUSTER.killNode("worker-1");
        CLUSTER.startNode("worker-1");
        Waiting.waitUntil(
                () -> CLUSTER.queryJson("cluster status").path("warnings").toString(),
                warnings -> warnings.contains("supports the cluster versions 7 to 8, but the cluster has version=9"));
        upgradeNode("worker-1");

        CLUSTER.killNode("coordinator-1");
        CLUSTER.runCommand("cluster start-node", "coordinator-1");
        Waiting.waitUntil(
                () -> CLUSTER.readLogs().getOrDefault("coordinator-1", ""),
                log -> log.contains("this coordinator cannot run"));
        Waiting.waitUntil(
                () -> CLUSTER.queryJson("cluster status").path("nodes").get(1).path("pid"), pid -> pid.isNull());
        next.runCommand(CLUSTER, "cluster start-node coordinator-1").requireExitCode(0);
        CLUSTER.startCluster("");
    }

    private void upgradeNode(String nodeId) throws IOException {
        if (!CLUSTER.isKilled(nodeId)) {
            CLUSTER.killNode(nodeId);
        }
        next.runCommand(CLUSTER, "cluster start-node " + nodeId).requireExitCode(0);
        CLUSTER.startNode(nodeId);
    }

    private static void assertRefusal(String command, String message) throws IOException {
        assertThat(CLUSTER.runCommand(command).requireExitCode(2).stderr()).contains(message);
    }
}
