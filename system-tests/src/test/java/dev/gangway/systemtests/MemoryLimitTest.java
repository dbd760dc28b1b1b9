package dev.gangway.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class MemoryLimitTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(
            "--workers=1 --slots=8 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50 --worker-heap=96m");

    /** The window's keys alone take more than the 70% of the heap that state may use. Unlike ids, they cannot move to the log. */
    @Test
    void stateAboveTheLimitFailsTheJobWhichResumesWithMoreMemory() throws Exception {
        int idCount = 300_000;
        String idPrefix = "x".repeat(240);
        TestJob job = cluster.createJob("oversized", 2)
                .setField("/source/format", "json")
                .setField("/deduplicate/retention", "4m")
                .setField("/windows/0/key", "event_id");
        job.getWindows().remove(1);
        job.getWindows().get(0).withArrayProperty("sizes").removeAll().add("4m");
        job.submitJob();
        try (EventProducer producer = job.createProducer()) {
            for (int index = 0; index < idCount + 1000; index++) {
                String value = "{\"event_id\": \"" + idPrefix + index % idCount + "\", \"event_time\": "
                        + System.currentTimeMillis() + "}";
                producer.sendValue(index % 2, value.getBytes(UTF_8));
            }
        }
        JsonNode status = job.waitForState("FAILED", 0);
        assertThat(status.path("reason").asText()).contains("memory limit", "worker-0", "resume");
        assertThat(status.path("attempt").asInt()).isEqualTo(1);

        cluster.stopCluster();
        cluster.startCluster("--worker-heap=1g");
        job.resumeJob();
        assertThat(job.verifyOutput().canonicalCount()).isEqualTo(idCount);
    }

    @Test
    void jobRunBeyondItsHeapExitsWithAdvice(@TempDir Path directory) throws Exception {
        Path job = Files.writeString(
                directory.resolve("job.yaml"),
                "{name: job, source: {topic: input, format: json, event_time: time}, deduplicate: {key: id, retention: 1m, output: unique}}");
        Path input = Files.write(
                directory.resolve("input.jsonl"),
                IntStream.range(0, 1000)
                        .mapToObj(id -> "{\"id\":" + id + ",\"time\":0,\"padding\":\"" + "x".repeat(50_000) + "\"}")
                        .toList());
        Command.Result result = Command.runProgram(
                "env",
                "GANGWAY_JAVA_OPTIONS=-Xmx32m",
                "bin/gangway",
                "job",
                "run",
                job.toString(),
                "--input",
                input.toString());
        assertThat(result.requireExitCode(1).stderr()).contains("the heap is too small", "GANGWAY_JAVA_OPTIONS=-Xmx");
    }
}
