package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job with {@code replicas: 2} on three workers, each of which has the slots for two pipelines. */
class TwoCopiesTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster("--workers=3 --slots=8 --log-nodes=1 --coordinators=1");

    @Test
    void eitherCopyDeliversTheRowsWhileTheOtherHasNoWorker() throws Exception {
        TestJob job = cluster.createJob("copies", 2).setField("/replicas", 2).setField("/parallelism", 3);
        assertThat(cluster.runCommand("job submit", job.writeFile())
                        .requireExitCode(3)
                        .stderr())
                .contains("24 slots", "separate workers");
        job.setField("/parallelism", 1).submitJob();
        assertThat(cluster.runSuccessfully("job status", job.getName())).contains("COPY", "8 on 2 workers");

        try (EventProducer producer = job.createProducer()) {
            producer.startTraffic(1000);
            JsonNode status = job.waitForCommit();
            String firstId = status.at("/copies/0/workers/0").asText();
            String secondId = status.at("/copies/1/workers/0").asText();
            cluster.readLogs().keySet().stream()
                    .filter(nodeId -> nodeId.startsWith("worker") && !nodeId.equals(secondId))
                    .forEach(cluster::killNode);
            job.waitForState("RUNNING", 4);
            assertThat(job.waitForCommit().at("/copies/1/restart_count").asInt(-1))
                    .isZero();

            cluster.startNode(firstId);
            job.waitForState("RUNNING", 8);
            cluster.killNode(secondId);
            job.waitForState("RUNNING", 4);
            assertThat(job.waitForCommit().at("/copies/1/state").asText()).isEqualTo("WAITING_FOR_SLOTS");
        }
        job.verifyOutput();
    }
}
