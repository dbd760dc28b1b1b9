package dev.gangway.commandsupport;

/** Ends a command with a message for the user and no stack trace. */
public final class CommandException extends RuntimeException {
    public static final int EXIT_FAILURE = 1;
    public static final int EXIT_USAGE = 2;
    public static final int EXIT_REFUSED_FOR_SLOTS = 3;

    private static final long serialVersionUID = 1L;

    private final int exitCode;

    private CommandException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public static CommandException createFailure(String message) {
        return new CommandException(EXIT_FAILURE, message);
    }

    public static CommandException createUsageError(String message) {
        return new CommandException(EXIT_USAGE, message);
    }

    public int getExitCode() {
        return exitCode;
    }
}
