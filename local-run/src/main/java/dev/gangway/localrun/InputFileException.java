package dev.gangway.localrun;

/** An input file that cannot be read as a whole. The message names the line and the cause. */
public final class InputFileException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** Of several errors, the one with the lowest line is reported. */
    final long line;

    InputFileException(long line, String message) {
        super(message);
        this.line = line;
    }

    static InputFileException createForLine(long line, String cause) {
        return new InputFileException(line, "line " + line + ": " + cause);
    }

    static InputFileException describeDamagedGzip() {
        return new InputFileException(Long.MAX_VALUE, "the gzip data is damaged or truncated");
    }
}
