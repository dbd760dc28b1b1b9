package dev.gangway.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.ByteWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;

/** The process's stdout. It also accepts bytes, which saves a command with much output two conversions. */
public final class StandardOutput extends PrintWriter {
    private final OutputStream stream = new FileOutputStream(FileDescriptor.out);

    public StandardOutput() {
        super(System.out, true, UTF_8);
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
            throw CommandException.createFailure("cannot write to stdout: " + error.getMessage());
        }
        if (output.checkError()) {
            throw CommandException.createFailure("cannot write to stdout");
        }
    }
}
