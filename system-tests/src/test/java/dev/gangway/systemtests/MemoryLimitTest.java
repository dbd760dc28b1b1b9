package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MemoryLimitTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(
            "--workers=1 --slots=8 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50 --worker-heap=96m");

    @Test
    void stateAboveTheLimitFailsTheJobWhichResumesWithMoreMemory() throws Exception {
        TestJob job = cluster.createJob("oversized", 2)
                .setField("/windows/0/sizes", "[10s, 10m]")
                .submitJob();
        Path stopFile = cluster.getDirectory().resolve("stop-load");
        try (Command load = cluster.startCommand(
                "load --rate=50000 --producers=1 --duration=5m --warm-up=0s",
                "--topic=" + job.getTopic(INPUT),
                "--stop-file=" + stopFile)) {
            JsonNode status = job.waitForState("FAILED", 0);
            assertThat(status.path("reason").asText()).contains("memory limit", "worker-0", "resume");
            Files.createFile(stopFile);
            load.waitForResult().requireExitCode(0);
            assertThat(job.getStatus().path("attempt")).isEqualTo(status.path("attempt"));
        }

        cluster.stopCluster();
        cluster.startCluster("--worker-heap=1g");
        job.resumeJob();
        job.waitForCommit();
        assertThat(cluster.runSuccessfully("verify", job.writeFile())).contains("verdict: EXACT");
    }
}
