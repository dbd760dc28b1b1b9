package dev.gangway.cli.run;

/** An input file that cannot be read as a whole. The message names the line and the cause. */
final class InputFileException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    InputFileException(String message) {
        super(message);
    }
}
