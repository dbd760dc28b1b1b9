package dev.gangway.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.awaitility.Awaitility;

/** A child process whose output goes to temporary files. Closing it kills its process tree. */
public final class Command implements AutoCloseable {
    public static final Path HOME_DIRECTORY = Path.of("..").toAbsolutePath().normalize();

    /** A busy host can make the load itself send records late. */
    public static final String PASSING_VERDICT_PATTERN = "verdict: (EXACT|LATE_EXPLAINED)";
    /** On few cores, the optimizing compilers of short-lived JVMs cost more than they gain. */
    public static final String JVM_OPTION = "-XX:TieredStopAtLevel=1";

    /** Further variables of each process. A test class that adds some removes them again. */
    public static final Map<String, String> ENVIRONMENT = new ConcurrentHashMap<>();

    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final List<String> arguments;
    private final Path stdoutFile = Files.createTempFile("gangway-test-", ".stdout");
    private final Path stderrFile = Files.createTempFile("gangway-test-", ".stderr");
    private final Process process;

    public record Result(List<String> arguments, int exitCode, String stdout, String stderr) {
        public Result requireExitCode(int expectedExitCode) {
            assertThat(exitCode)
                    .as("%s printed:%n%s%s", arguments, stdout, stderr)
                    .isEqualTo(expectedExitCode);
            return this;
        }

        public JsonNode parseJson() throws IOException {
            return new ObjectMapper().readTree(requireExitCode(0).stdout);
        }
    }

    public Command(List<String> arguments) throws IOException {
        this.arguments = arguments;
        ProcessBuilder builder = new ProcessBuilder(arguments)
                .directory(HOME_DIRECTORY.toFile())
                .redirectOutput(stdoutFile.toFile())
                .redirectError(stderrFile.toFile());
        builder.environment().put("GANGWAY_JAVA_OPTIONS", JVM_OPTION);
        builder.environment().putAll(ENVIRONMENT);
        process = builder.start();
        process.getOutputStream().close();
    }

    public static Result runProgram(String... arguments) throws IOException {
        try (Command command = new Command(List.of(arguments))) {
            return command.waitForResult();
        }
    }

    /** Starts {@code bin/gangway} with the words of {@code command}, followed by {@code arguments}. */
    public static Command startGangway(String command, Stream<?> arguments) throws IOException {
        return new Command(Stream.of(Stream.of("bin/gangway"), Stream.of(command.split(" ")), arguments)
                .flatMap(words -> words.map(String::valueOf))
                .toList());
    }

    public static Result runGangway(String command, Object... arguments) throws IOException {
        try (Command started = startGangway(command, Stream.of(arguments))) {
            return started.waitForResult();
        }
    }

    public Result waitForResult() throws IOException {
        Awaitility.await(arguments.toString())
                .pollInterval(Duration.ofMillis(10))
                .atMost(TIMEOUT)
                .until(() -> !process.isAlive());
        return new Result(arguments, process.exitValue(), readStdout(), Files.readString(stderrFile));
    }

    /** Fails with the process's error output if it has exited. */
    public Command requireRunning() throws IOException {
        assertThat(process.isAlive())
                .as("%s is running; it printed:%n%s", arguments, Files.readString(stderrFile))
                .isTrue();
        return this;
    }

    public String readStdout() throws IOException {
        return Files.readString(stdoutFile);
    }

    public String readStderr() throws IOException {
        return Files.readString(stderrFile);
    }

    public void sendSignal(String signal) throws IOException {
        runProgram("sh", "-c", "kill -" + signal + " " + process.pid()).requireExitCode(0);
    }

    @Override
    public void close() throws IOException {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
        Files.delete(stdoutFile);
        Files.delete(stderrFile);
    }
}
