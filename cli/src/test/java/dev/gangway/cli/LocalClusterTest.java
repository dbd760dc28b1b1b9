package dev.gangway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.cli.demo.ExampleJob;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against real node processes. */
class LocalClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String EVENT = """
            {"event_id": "00000000-0000-0000-0000-00000000000%d", "card_id": 7, "merchant_id": 8, \
            "amount_cents": 100, "event_time": %d}
            """;

    @TempDir
    Path directory;

    @BeforeAll
    static void setHomeDirectory() {
        System.setProperty("gangway.home", Path.of("..").toAbsolutePath().toString());
    }

    @AfterEach
    void stopCluster() {
        runCommand("cluster", "stop");
    }

    @Test
    void clusterRunsAJobThroughNodeAndClusterRestarts() throws Exception {
        int basePort = TestPorts.getBasePort();
        runSuccessfully(
                "cluster",
                "start",
                "--workers=1",
                "--slots=4",
                "--log-nodes=1",
                "--coordinators=1",
                "--base-port=" + basePort,
                "--worker-heap=256m",
                "--log-heap=256m",
                "--jvm-option=-XX:TieredStopAtLevel=1");
        JsonNode status = runForJson("cluster", "status");
        assertThat(status.path("nodes").findValuesAsText("role")).containsExactly("coordinator", "log", "worker");
        assertThat(status.path("nodes").findValuesAsText("leader")).containsExactly("true", "false", "false");
        assertThat(runCommand("cluster", "start", "--slots=5").exitCode()).isEqualTo(2);

        checkAdmission();
        checkProduceAndConsume();
        checkWorkerRestart();

        Process pause =
                new ProcessBuilder("sh", "-c", "kill -STOP " + findNode("log-0").path("pid")).start();
        assertThat(pause.waitFor()).isZero();
        assertThat(runForJson("cluster", "stop").path("stopped_node_count").asInt())
                .isEqualTo(3);
        assertThat(runForJson("cluster", "status").findValues("pid")).hasSize(3).allMatch(JsonNode::isNull);
        Path staleLibrary = Files.createFile(directory.resolve("a cluster/tmp/log-0/libcodec.so"));
        runSuccessfully("cluster", "start");
        assertThat(staleLibrary).doesNotExist();
        waitUntilJobRuns();
        assertThat(consumeTopic("unique-authorizations")).hasSize(2);
    }

    private void checkAdmission() throws IOException {
        runSuccessfully("topic", "create", ExampleJob.INPUT_TOPIC, "--partitions=2");
        CommandResult refusal = runCommand(
                "job", "submit", ExampleJob.writeJobFile(directory, 2).toString());
        assertThat(refusal.exitCode()).isEqualTo(3);
        assertThat(runCommand("job", "status", ExampleJob.NAME).exitCode()).isEqualTo(1);
        assertThat(runForJson("topic", "list")).hasSize(1);
        String jobFile = ExampleJob.writeJobFile(directory, 1).toString();
        assertThat(runForJson("job", "submit", jobFile).path("running_tasks").asInt())
                .isEqualTo(4);
        assertThat(runCommand("job", "submit", jobFile).exitCode()).isEqualTo(2);
    }

    private void checkProduceAndConsume() throws IOException {
        long timeMs = System.currentTimeMillis();
        String events = EVENT.formatted(1, timeMs) + EVENT.formatted(2, timeMs) + EVENT.formatted(1, timeMs);
        Path inputFile = Files.writeString(directory.resolve("events.jsonl"), events + "{}");
        CommandResult rejection = runCommand("topic", "produce", ExampleJob.INPUT_TOPIC, "--input=" + inputFile);
        assertThat(rejection.stderr()).contains("line 4", "event_id");
        Files.writeString(inputFile, "\uFEFF" + events.replace("\n", "\r\n\r\n"));
        runSuccessfully("topic", "produce", ExampleJob.INPUT_TOPIC, "--input=" + inputFile);
        assertThat(consumeTopic(ExampleJob.INPUT_TOPIC)).hasSize(3);
        Awaitility.await()
                .atMost(TIMEOUT)
                .until(() -> consumeTopic("unique-authorizations").size() == 2);
    }

    private void checkWorkerRestart() throws IOException {
        JsonNode worker = findNode("worker-0");
        ProcessHandle.of(worker.path("pid").asLong()).orElseThrow().destroyForcibly();
        Awaitility.await()
                .atMost(TIMEOUT)
                .until(() -> findNode("worker-0").path("pid").isNull());
        FileUtils.deleteFully(Path.of(worker.path("data_dir").asText()));
        JsonNode pid = runForJson("cluster", "start-node", "worker-0").path("pid");
        assertThat(findNode("worker-0").path("pid")).isEqualTo(pid);
        waitUntilJobRuns();
    }

    private void waitUntilJobRuns() {
        Awaitility.await()
                .atMost(TIMEOUT)
                .until(() -> runForJson("job", "status", ExampleJob.NAME)
                        .path("state")
                        .asText()
                        .equals("RUNNING"));
    }

    private List<String> consumeTopic(String topic) {
        return runSuccessfully("topic", "consume", topic).lines().toList();
    }

    private JsonNode findNode(String nodeId) throws IOException {
        return runForJson("cluster", "status")
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("id").asText().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private JsonNode runForJson(String... arguments) throws IOException {
        return new ObjectMapper().readTree(runSuccessfully(appendArgument(arguments, "--json")));
    }

    private String runSuccessfully(String... arguments) {
        CommandResult result = runCommand(arguments);
        assertThat(result.exitCode()).as(result.stderr()).isZero();
        return result.stdout();
    }

    private CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(appendArgument(arguments, "--dir=" + directory.resolve("a cluster")));
    }

    private static String[] appendArgument(String[] arguments, String argument) {
        List<String> extended = new ArrayList<>(List.of(arguments));
        extended.add(argument);
        return extended.toArray(String[]::new);
    }
}
