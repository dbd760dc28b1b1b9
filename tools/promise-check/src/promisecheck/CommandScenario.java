package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import promisecheck.Cluster.Result;

/** Checks the exit codes and the JSON of the commands, on a healthy cluster and with dead and paused nodes. */
final class CommandScenario implements Scenario {
    private static final int SLOTS_PER_WORKER = 4;

    private Cluster cluster;
    private Report report;

    @Override
    public void runChecks(Path directory, int basePort, Random random, Report report) throws Exception {
        this.report = report;
        try (Cluster startedCluster = new Cluster(directory, basePort, Cluster.Shape.SMALL, SLOTS_PER_WORKER)) {
            cluster = startedCluster;
            cluster.startNodes();
            checkUsageErrors();
            checkJobLifecycle();
            checkSlotLoss();
            checkNodeStatus();
        }
    }

    private String writeJobFile(String name, int parallelism, String outputTopic) throws IOException {
        return Files.writeString(cluster.directory.resolve(name + ".yaml"), """
                        name: %s
                        parallelism: %d
                        source: {topic: logins, format: json, event_time: at}
                        windows: [{key: user, sizes: [2s], slide: 1s, emit: every_window, output: %s}]
                        exceptions: {output: %s-exceptions}
                        """.formatted(
                                name, parallelism, outputTopic, outputTopic))
                .toString();
    }

    private Result expectExitCode(int expectedCode, String... arguments) {
        Result result = cluster.runCommand(arguments);
        report.checkPromise(
                "exit codes",
                result.exitCode() == expectedCode,
                () -> List.of(arguments) + " expected " + expectedCode + ", got " + result);
        return result;
    }

    private void expectJob(String name, String state, int taskCount) {
        JsonNode job = cluster.getJobStatus(name);
        report.checkPromise(
                "job status has the documented fields, state and task count",
                Stream.of("reason", "attempt", "committed_epoch", "committed_watermark")
                                .allMatch(job::has)
                        && hasState(job, state, taskCount),
                () -> "expected " + state + " with " + taskCount + " tasks, got " + job);
    }

    private static boolean hasState(JsonNode job, String state, int taskCount) {
        return job.required("state").asText().equals(state)
                && job.required("running_tasks").asInt() == taskCount;
    }

    private void awaitJob(String state, int taskCount) throws Exception {
        Cluster.waitUntil(
                "the job is " + state + " with " + taskCount + " tasks",
                60_000,
                () -> hasState(cluster.getJobStatus("first"), state, taskCount));
    }

    private void checkUsageErrors() throws IOException {
        expectExitCode(0, "topic", "create", "logins", "--partitions", "4");
        expectExitCode(2, "topic", "create", "other", "--partitions", "0");
        expectExitCode(1, "job", "status", "unknown", "--json");
        expectExitCode(1, "job", "cancel", "unknown");
        expectExitCode(2, "job", "status", "--unknown-option");
        expectExitCode(
                2, "job", "submit", cluster.directory.resolve("missing.yaml").toString());
        expectExitCode(2, "job", "submit", writeJobFile("invalid", 0, "counts"));

        String topics = cluster.requireSuccess("topic", "list", "--json").stdout();
        Result refusal = expectExitCode(3, "job", "submit", writeJobFile("large", 7, "counts"));
        Report.printLine("the refusal took %d ms", refusal.durationMs());
        report.checkPromise(
                "a refusal takes under 2 s, names needed and free slots, and leaves nothing behind",
                refusal.durationMs() < 2_000
                        && refusal.stderr().contains("14")
                        && refusal.stderr().contains("12")
                        && cluster.requireSuccess("topic", "list", "--json")
                                .stdout()
                                .equals(topics),
                refusal::toString);
        expectExitCode(1, "job", "status", "large", "--json");

        Path input = Files.writeString(cluster.directory.resolve("logins.csv"), "user,at\nann,1500\nann,500\n");
        Result run = cluster.runGangway("job", "run", writeJobFile("local", 1, "counts"), "--input", input.toString());
        List<String> expectedRows = Stream.of("1000,\"count_2s\":1}", "2000,\"count_2s\":2}", "3000,\"count_2s\":1}")
                .map(suffix -> "{\"topic\":\"counts\",\"user\":\"ann\",\"window_end\":" + suffix)
                .toList();
        report.checkPromise(
                "job run prints flat rows",
                run.exitCode() == 0 && run.stdout().lines().toList().equals(expectedRows),
                run::toString);
    }

    private void checkJobLifecycle() throws Exception {
        expectExitCode(0, "job", "submit", writeJobFile("first", 2, "counts"));
        expectJob("first", "RUNNING", 4);
        expectExitCode(2, "job", "submit", writeJobFile("first", 2, "other-counts"));
        expectExitCode(2, "job", "submit", writeJobFile("second", 2, "counts"));
        expectExitCode(3, "job", "submit", writeJobFile("second", 5, "other-counts"));
        Result connected = cluster.runGangway(
                "job",
                "status",
                "--connect",
                cluster.getStatus().required("connect").asText(),
                "first",
                "--json");
        report.checkPromise("exit codes", connected.exitCode() == 0, connected::toString);

        expectExitCode(0, "job", "suspend", "first");
        expectJob("first", "SUSPENDED", 0);
        expectExitCode(0, "job", "resume", "first");
        awaitJob("RUNNING", 4);
        expectExitCode(0, "job", "update", writeJobFile("first", 3, "counts"));
        awaitJob("RUNNING", 6);
        expectExitCode(0, "job", "cancel", "first");
        expectJob("first", "CANCELED", 0);
        expectExitCode(0, "topic", "describe", "counts");
        // The canceled job's rows stay in its output topic, so that topic is still in use.
        expectExitCode(2, "job", "submit", writeJobFile("first", 6, "counts"));
        expectExitCode(0, "job", "submit", writeJobFile("first", 6, "new-counts"));
        expectJob("first", "RUNNING", 12);
    }

    private void checkSlotLoss() throws Exception {
        List<JsonNode> workers = Cluster.listNodes(cluster.getStatus(), "worker");
        cluster.sendSignal("KILL", workers.subList(0, 1));
        awaitJob("RUNNING", 8);
        cluster.sendSignal("KILL", workers.subList(1, 2));
        awaitJob("WAITING_FOR_SLOTS", 0);
        expectExitCode(3, "job", "submit", writeJobFile("second", 1, "other-counts"));
        startNodes(workers.subList(0, 2));
        awaitJob("RUNNING", 12);
    }

    private void startNodes(List<JsonNode> nodes) {
        nodes.forEach(node ->
                expectExitCode(0, "cluster", "start-node", node.required("id").asText()));
    }

    private void expectStatus(String situation, List<JsonNode> deadNodes, int leaderCount) {
        Result result = expectExitCode(0, "cluster", "status", "--json");
        Report.printLine("cluster status took %d ms with %s", result.durationMs(), situation);
        List<JsonNode> nodes =
                result.parseJson().required("nodes").valueStream().toList();
        List<JsonNode> deadIds = deadNodes.stream().map(node -> node.get("id")).toList();
        report.checkPromise(
                "cluster status lists every node, a null pid for the dead, and the active coordinator",
                nodes.size() == 6 + Cluster.Shape.SMALL.workerCount()
                        && result.parseJson()
                                        .required("bootstrap_servers")
                                        .asText()
                                        .split(",")
                                        .length
                                == 3
                        && nodes.stream()
                                        .filter(node -> node.required("leader").asBoolean())
                                        .count()
                                == leaderCount
                        && nodes.stream()
                                .allMatch(node -> node.required("data_dir").isTextual()
                                        && node.required("pid").isNull() == deadIds.contains(node.get("id"))),
                () -> situation + ": " + result);
    }

    private List<JsonNode> listCoordinators(boolean isLeader) throws Exception {
        Cluster.waitUntil(
                "a coordinator is active",
                30_000,
                () -> cluster.getStatus().path("available").asBoolean());
        return Cluster.listNodes(cluster.getStatus(), "coordinator").stream()
                .filter(node -> node.required("leader").asBoolean() == isLeader)
                .toList();
    }

    private void checkNodeStatus() throws Exception {
        expectStatus("a healthy cluster", List.of(), 1);
        List<JsonNode> leader = listCoordinators(true);
        cluster.sendSignal("STOP", leader);
        Thread.sleep(3_000);
        expectStatus("a paused leader", List.of(), 1);
        expectJob("first", "RUNNING", 12);
        cluster.sendSignal("KILL", leader);
        expectStatus("a dead coordinator", leader, 1);
        cluster.runProcess(List.of("find", leader.get(0).required("data_dir").asText(), "-mindepth", "1", "-delete"));
        startNodes(leader);

        List<JsonNode> followers = listCoordinators(false);
        cluster.sendSignal("KILL", followers);
        Thread.sleep(3_000);
        expectStatus("two dead coordinators", followers, 0);
        startNodes(followers);
        listCoordinators(true);
        awaitJob("RUNNING", 12);

        List<JsonNode> nodes =
                cluster.getStatus().required("nodes").valueStream().toList();
        cluster.sendSignal("STOP", nodes);
        expectStatus("every node paused", List.of(), 0);
        expectExitCode(0, "cluster", "stop");
        report.checkPromise(
                "cluster stop ends paused nodes",
                nodes.stream()
                        .allMatch(node -> ProcessHandle.of(node.get("pid").asLong())
                                .flatMap(process -> process.info().command())
                                .isEmpty()),
                nodes::toString);
        expectStatus("a stopped cluster", nodes, 0);
        expectExitCode(1, "job", "status", "first", "--json");
        expectExitCode(0, "cluster", "start");
        awaitJob("RUNNING", 12);
    }
}
