package dev.gangway.verifier;

import com.fasterxml.jackson.core.JacksonException;
import dev.gangway.verifier.load.LoadCommand;
import dev.gangway.verifier.verify.VerifyCommand;
import java.nio.file.NoSuchFileException;
import org.apache.kafka.common.config.ConfigException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Entry point of {@code load} and {@code verify}. Exit codes: 0 success, 1 failure or mismatch, 2 bad usage. */
@Command(
        name = "gangway",
        subcommands = {LoadCommand.class, VerifyCommand.class},
        scope = ScopeType.INHERIT,
        showDefaultValues = true,
        sortOptions = false,
        usageHelpWidth = 120)
public final class VerifierMain {
    @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Prints this help.")
    boolean isHelpRequested;

    public static void main(String[] arguments) {
        // Kafka clients log their whole configuration, and one warning per batch during a failover.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return new CommandLine(new VerifierMain())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .setExecutionExceptionHandler((failure, commandLine, parseResult) -> {
                    boolean isUsageError = failure instanceof IllegalArgumentException
                            || failure instanceof ConfigException
                            || failure instanceof JacksonException
                            || failure instanceof NoSuchFileException;
                    commandLine.getErr().println("error: " + describeFailure(failure));
                    return isUsageError ? ExitCode.USAGE : ExitCode.SOFTWARE;
                });
    }

    private static String describeFailure(Throwable failure) {
        if (failure instanceof NoSuchFileException) {
            return "file " + failure.getMessage() + " does not exist";
        }
        String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
        return failure.getCause() == null ? message : message + ": " + describeFailure(failure.getCause());
    }
}
