package dev.gangway.cli.command;

import static dev.gangway.commandsupport.CommandException.EXIT_FAILURE;
import static dev.gangway.commandsupport.CommandException.EXIT_REFUSED_FOR_SLOTS;
import static dev.gangway.commandsupport.CommandException.EXIT_USAGE;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.job.JobFileException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into a message and an exit code. Only an exception that indicates a bug gets a stack trace. */
public final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        PrintWriter stderr = command.getErr();
        stderr.println("gangway: " + error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, stderr);
        if (command.getSubcommands().isEmpty()) {
            stderr.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
        } else {
            command.usage(stderr);
        }
        return EXIT_USAGE;
    }

    @Override
    public int handleExecutionException(Exception error, CommandLine command, ParseResult parseResult) {
        return reportError(error, command.getErr());
    }

    /** Prints to stderr, and returns the exit code. */
    public static int reportError(Throwable error) {
        return reportError(error, new PrintWriter(System.err, true, StandardCharsets.UTF_8));
    }

    private static int reportError(Throwable error, PrintWriter stderr) {
        if (error instanceof UncheckedIOException && error.getCause() != null) {
            return reportError(error.getCause(), stderr);
        }
        if (error instanceof NoSuchFileException) {
            stderr.println("gangway: " + error.getMessage() + ": no such file");
            return EXIT_USAGE;
        }
        if (error instanceof AccessDeniedException) {
            stderr.println("gangway: " + error.getMessage() + ": permission denied");
        } else if (error instanceof CommandException
                || error instanceof AdminException
                || error instanceof JobFileException
                || error instanceof IOException) {
            stderr.println("gangway: " + error.getMessage());
        } else {
            error.printStackTrace(stderr);
        }
        return findExitCode(error);
    }

    private static int findExitCode(Throwable error) {
        if (error instanceof CommandException commandError) {
            return commandError.getExitCode();
        }
        if (error instanceof AdminException adminError) {
            return switch (adminError.getError().kind()) {
                case INVALID, CONFLICT -> EXIT_USAGE;
                case REFUSED_FOR_SLOTS -> EXIT_REFUSED_FOR_SLOTS;
                default -> EXIT_FAILURE;
            };
        }
        return error instanceof JobFileException ? EXIT_USAGE : EXIT_FAILURE;
    }
}
