package promisecheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** A local cluster, controlled only through {@code bin/gangway} and signals to its own pids. */
final class Cluster implements AutoCloseable {
    /** {@code launcher} is the {@code bin/gangway} that starts the cluster first. */
    record Shape(String launcher, int workerCount, int logNodeCount, String options) {
        static final Shape SMALL = new Shape(LAUNCHER, 3, 3, "--epoch-interval-ms 40 --worker-heap 1g --data-loops 1");

        /** Each loop has 10 MiB for state. */
        static Shape createWithSmallMemory(int workerCount) {
            return new Shape(LAUNCHER, workerCount, 3, "--worker-heap 128m --data-loops 8");
        }
    }

    static final String LAUNCHER = System.getProperty("gangway.launcher");

    /** A rolling restart takes longest. */
    private static final long COMMAND_TIMEOUT_S = 300;

    record Result(int exitCode, String stdout, String stderr, long durationMs) {
        JsonNode parseJson() {
            return Codec.parseJson(stdout.getBytes(UTF_8));
        }
    }

    final Path directory;
    final String firstLauncher;
    private final List<String> startArguments;
    private volatile String launcher;

    Cluster(Path directory, int basePort, Shape shape, int slotsPerWorker) {
        this.directory = directory;
        firstLauncher = shape.launcher();
        launcher = firstLauncher;
        startArguments = List.of(("cluster start --workers %d --slots %d --log-nodes %d --coordinators 3 --base-port %d"
                        + " --log-heap 512m %s")
                .formatted(shape.workerCount(), slotsPerWorker, shape.logNodeCount(), basePort, shape.options())
                .split(" "));
    }

    Result runProcess(List<String> command) {
        try {
            Path stdout = Files.createTempFile(directory, "stdout", null);
            Path stderr = Files.createTempFile(directory, "stderr", null);
            long startTime = System.currentTimeMillis();
            Process process = new ProcessBuilder(command)
                    .redirectOutput(stdout.toFile())
                    .redirectError(stderr.toFile())
                    .start();
            if (!process.waitFor(COMMAND_TIMEOUT_S, TimeUnit.SECONDS)) {
                process.destroyForcibly();
                throw new IllegalStateException(command + " did not exit in " + COMMAND_TIMEOUT_S + " s");
            }
            Result result = new Result(
                    process.exitValue(),
                    Files.readString(stdout),
                    Files.readString(stderr),
                    System.currentTimeMillis() - startTime);
            Files.delete(stdout);
            Files.delete(stderr);
            return result;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    Result runGangway(String... arguments) {
        List<String> command = new ArrayList<>(List.of(launcher));
        command.addAll(List.of(arguments));
        return runProcess(command);
    }

    /** Runs a command with {@code --dir}. */
    Result runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(2, List.of("--dir", directory.resolve("cluster").toString()));
        return runGangway(command.toArray(String[]::new));
    }

    Result requireSuccess(String... arguments) {
        Result result = runCommand(arguments);
        if (result.exitCode() != 0) {
            throw new IllegalStateException(List.of(arguments) + " failed: " + result);
        }
        return result;
    }

    /** Starts every node with this checkout's release, which may be an upgrade, or with the installed next one. */
    void restartNodes() {
        launcher = launcher.equals(firstLauncher) ? LAUNCHER : launcher;
        startNodes();
    }

    /** Commands, and the nodes that start from now on, use a build with one more cluster version. */
    void installNextRelease() {
        Path homeDirectory = directory.resolve("next-release");
        Path script = Path.of(LAUNCHER).getParent().resolveSibling("system-tests/create-next-release");
        Result result = runProcess(List.of(script.toString(), homeDirectory.toString()));
        if (result.exitCode() != 0) {
            throw new IllegalStateException(script + " failed: " + result);
        }
        launcher = homeDirectory.resolve("bin/gangway").toString();
    }

    void startNodes() {
        requireSuccess(startArguments.toArray(String[]::new));
    }

    JsonNode getStatus() {
        return requireSuccess("cluster", "status", "--json").parseJson();
    }

    /** Of the job's successor, if it has one. */
    JsonNode getJobStatus(String jobName) {
        JsonNode status = requireSuccess("job", "status", jobName, "--json").parseJson();
        return status.hasNonNull("successor")
                ? getJobStatus(status.get("successor").required("successor").asText())
                : status;
    }

    void awaitWatermark(String jobName, long time) throws Exception {
        waitUntil(
                "committed_watermark of " + jobName + " exceeds " + time,
                60_000,
                () -> getJobStatus(jobName).path("committed_watermark").asLong() > time);
    }

    static List<JsonNode> listNodes(JsonNode status, String role) {
        return status.required("nodes")
                .valueStream()
                .filter(node -> node.required("role").asText().equals(role))
                .toList();
    }

    void sendSignal(String signal, List<JsonNode> nodes) {
        List<String> command = new ArrayList<>(List.of("bash", "-c", "kill -" + signal + " \"$@\"", "kill"));
        nodes.forEach(node -> command.add(node.required("pid").asText()));
        Result result = runProcess(command);
        if (result.exitCode() != 0) {
            throw new IllegalStateException("a node has exited by itself: " + result);
        }
    }

    static void waitUntil(String description, long timeoutMs, Callable<Boolean> condition) throws Exception {
        long deadline = System.currentTimeMillis() + timeoutMs;
        while (!condition.call()) {
            if (System.currentTimeMillis() > deadline) {
                throw new IllegalStateException("timeout of " + timeoutMs + " ms while waiting until " + description);
            }
            Thread.sleep(300);
        }
    }

    @Override
    public void close() {
        runCommand("cluster", "stop");
    }
}
