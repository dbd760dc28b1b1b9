package dev.gangway.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;

/** The process's stdout. It also accepts bytes, which saves a command with much output two conversions. */
public final class StandardOutput extends PrintWriter {
    private final ErrorRecorder stream;

    /** {@link PrintWriter} keeps no exception. */
    private static final class ErrorRecorder extends ProxyOutputStream {
        private volatile @Nullable IOException lastError;

        ErrorRecorder(OutputStream stream) {
            super(stream);
        }

        @Override
        protected void handleIOException(IOException error) throws IOException {
            lastError = error;
            throw error;
        }
    }

    public StandardOutput() {
        this(new ErrorRecorder(new FileOutputStream(FileDescriptor.out)));
    }

    private StandardOutput(ErrorRecorder stream) {
        super(stream, true, UTF_8);
        this.stream = stream;
    }

    /** Flushes, and reports a failed write. A reader that leaves early, such as {@code head}, is no failure. */
    public int finishCommand(int exitCode) {
        flush();
        IOException error = stream.lastError;
        return exitCode != 0 || error == null || "Broken pipe".equals(error.getMessage())
                ? exitCode
                : ErrorReporter.reportError(createFailure(error));
    }

    private static CommandException createFailure(IOException error) {
        return CommandException.createFailure("cannot write to stdout: " + error.getMessage());
    }

    /** Writes and flushes whole lines of UTF-8. Throws {@link CommandException} if {@code output} is closed or full. */
    public static void writeLines(PrintWriter output, ByteWriter lines) {
        try {
            if (output instanceof StandardOutput stdout) {
                stdout.flush();
                stdout.stream.write(lines.getArray(), 0, lines.getLength());
            } else {
                output.print(new String(lines.getArray(), 0, lines.getLength(), UTF_8));
            }
        } catch (IOException error) {
            throw createFailure(error);
        }
        if (output.checkError()) {
            throw CommandException.createFailure("cannot write to stdout");
        }
    }
}
