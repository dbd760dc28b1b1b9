package dev.gangway.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A local cluster that the tests of one class share, driven through {@code bin/gangway}. After each test, its jobs are
 * canceled and its killed nodes are restarted.
 */
public final class TestCluster implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
    private static final int REPORTED_LOG_LINES = 30;

    private final String options;
    private final List<TestJob> jobs = new ArrayList<>();
    private final Map<String, Long> pids = new HashMap<>();
    private final Set<String> killedNodeIds = new TreeSet<>();
    private Path directory;
    private KafkaClients clients;

    /** {@code options} are those of {@code cluster start}. */
    public TestCluster(String options) {
        this.options = options;
    }

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        directory = Files.createTempDirectory("gangway-test-");
        startCluster(options + " --base-port=" + TestPorts.getBasePort() + " --data-loops=1 --jvm-option="
                + Command.JVM_OPTION);
        clients = new KafkaClients(
                Files.readString(directory.resolve("bootstrap-servers")).strip());
        // KafkaClients has no certificate.
        if (!options.contains("--tls")) {
            clients.warmUpProducePath();
        }
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        List<String> crashedNodeIds = pids.keySet().stream()
                .filter(nodeId -> !killedNodeIds.contains(nodeId)
                        && ProcessHandle.of(pids.get(nodeId)).isEmpty())
                .toList();
        if (context.getExecutionException().isPresent() || !crashedNodeIds.isEmpty()) {
            readLogs().forEach((name, log) -> {
                List<String> lines = log.lines().toList();
                lines.stream()
                        .skip(Math.max(0, lines.size() - REPORTED_LOG_LINES))
                        .forEach(line -> System.err.println(name + ": " + line));
            });
            stopCluster();
            startCluster("");
        }
        for (TestJob job : jobs) {
            runCommand("job cancel", job.getName());
        }
        jobs.clear();
        if (!killedNodeIds.isEmpty()) {
            startCluster("");
        }
        assertThat(crashedNodeIds).as("nodes that exited by themselves").isEmpty();
    }

    /** Saves {@link #afterEach} the commands for jobs that are known to be refused or canceled. */
    public void forgetJobs() {
        jobs.clear();
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        if (Files.exists(directory.resolve("cluster.json"))) {
            stopCluster();
        }
        deleteDirectory(directory);
    }

    public Path getDirectory() {
        return directory;
    }

    /** Replaces the data directories of the stopped cluster with an archive in the test resources. */
    public void replaceData(String fixtureName) throws IOException {
        deleteDirectory(getDirectory().resolve("data"));
        Command.runProgram(
                        "tar",
                        "-xzf",
                        "system-tests/src/test/resources/" + fixtureName,
                        "--no-same-owner",
                        "-C",
                        getDirectory().toString())
                .requireExitCode(0);
    }

    public KafkaClients getClients() {
        return clients;
    }

    /** Starts the nodes that are not running. */
    public void startCluster(String changedOptions) throws IOException {
        for (JsonNode node : queryJson("cluster start " + changedOptions).path("nodes")) {
            pids.put(node.path("id").asText(), node.path("pid").asLong());
        }
        killedNodeIds.clear();
    }

    public void stopCluster() throws IOException {
        runSuccessfully("cluster stop");
    }

    public void startNode(String nodeId) throws IOException {
        pids.put(nodeId, queryJson("cluster start-node", nodeId).path("pid").asLong());
        killedNodeIds.remove(nodeId);
    }

    public void killNode(String nodeId) {
        killedNodeIds.add(nodeId);
        assertThat(ProcessHandle.of(pids.get(nodeId)).orElseThrow().destroyForcibly())
                .isTrue();
    }

    public boolean isKilled(String nodeId) {
        return killedNodeIds.contains(nodeId);
    }

    public void sendSignal(String signal, String nodeId) throws IOException {
        Command.runProgram("sh", "-c", "kill -" + signal + " " + pids.get(nodeId))
                .requireExitCode(0);
    }

    /** Creates the input topic of a variant of the example job, but does not submit the job. */
    public TestJob createJob(String name, int partitionCount) throws Exception {
        TestJob job = defineJob(name);
        clients.createTopic(job.getTopic(TestJob.INPUT), partitionCount);
        return job;
    }

    public TestJob defineJob(String name) throws IOException {
        TestJob job = new TestJob(this, name);
        jobs.add(job);
        return job;
    }

    public Command startCommand(String command, Object... arguments) throws IOException {
        return Command.startGangway(command, Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory)));
    }

    public Command.Result runCommand(String command, Object... arguments) throws IOException {
        try (Command started = startCommand(command, arguments)) {
            return started.waitForResult();
        }
    }

    public String runSuccessfully(String command, Object... arguments) throws IOException {
        return runCommand(command, arguments).requireExitCode(0).stdout();
    }

    public JsonNode queryJson(String command, Object... arguments) throws IOException {
        return runCommand(command.strip() + " --json", arguments).parseJson();
    }

    /** The output of each node, by node id. */
    public Map<String, String> readLogs() throws IOException {
        Map<String, String> logs = new TreeMap<>();
        for (String nodeId : pids.keySet()) {
            logs.put(nodeId, Files.readString(directory.resolve("logs/" + nodeId + ".log")));
        }
        return logs;
    }

    public static void deleteDirectory(Path directory) throws IOException {
        Command.runProgram("rm", "-r", directory.toString()).requireExitCode(0);
    }

    public static void copyDirectory(Path source, Path target) throws IOException {
        Command.runProgram("cp", "-a", source.toString(), target.toString()).requireExitCode(0);
    }
}
