package dev.gangway.protocol.job;

import java.nio.file.Path;

/** A job file that cannot be used. The message is complete, and names the file, the line and the field. */
public final class JobFileException extends Exception {
    private static final long serialVersionUID = 1L;

    JobFileException(Path file, String problem) {
        super(file + ": " + problem);
    }

    JobFileException(Path file, int line, String problem) {
        this(file, "line " + line + ": " + problem);
    }
}
