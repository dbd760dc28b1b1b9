package dev.gangway.testsupport;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Locates the external programs that tests start. A missing one skips its test, or fails it if {@value #REQUIRED_VARIABLE} is set, as
 * in {@code .ci/run}.
 */
public final class ClientPrograms {
    private static final String REQUIRED_VARIABLE = "GANGWAY_TEST_REQUIRE_CLIENTS";

    private ClientPrograms() {}

    /** Returns the path of the executable {@code name} on the PATH. */
    public static String requireProgram(String name) {
        return Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getenv("PATH"))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .map(Path::toString)
                .findFirst()
                .orElseGet(() -> reportMissingClient(name + " is not on the PATH"));
    }

    /** Returns the path of an interpreter that has the Python Kafka clients. */
    public static String requirePythonClients() {
        return requireVariable("GANGWAY_TEST_PYTHON");
    }

    /** Returns the directory that has redis-py, node-redis and {@code redis-cli}. */
    public static String requireRedisClients() {
        return requireVariable("GANGWAY_TEST_REDIS_CLIENTS");
    }

    private static String requireVariable(String name) {
        return findVariable(name).orElseGet(() -> reportMissingClient(name + " is not set"));
    }

    private static Optional<String> findVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
    }

    private static String reportMissingClient(String reason) {
        if (findVariable(REQUIRED_VARIABLE).isPresent()) {
            throw new AssertionError(reason + ", and " + REQUIRED_VARIABLE + " forbids skipping the test");
        }
        return abort(reason);
    }
}
