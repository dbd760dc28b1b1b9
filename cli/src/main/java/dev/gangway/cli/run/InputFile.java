package dev.gangway.cli.run;

import dev.gangway.cli.command.TextInput;
import dev.gangway.protocol.job.JobSpec;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.LineNumberReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipException;

/** Reads the input of {@code job run}: JSON Lines if the first text begins with a brace, and CSV otherwise. */
final class InputFile {
    private InputFile() {}

    static void readRows(Path file, JobSpec job, RowSink sink) throws IOException {
        if (Files.isDirectory(file)) {
            throw new InputFileException("expected a file; found a directory");
        }
        try (InputStream input = Files.newInputStream(file);
                LineNumberReader reader = TextInput.openReader(input, file.toString())) {
            try {
                readLines(reader, job, sink);
            } catch (CharacterCodingException error) {
                throw new InputFileException(
                        "invalid UTF-8 in or after line " + (reader.getLineNumber() + 1) + "; save the file as UTF-8");
            }
        } catch (ZipException | EOFException error) {
            throw new InputFileException("the gzip data is damaged or truncated");
        }
    }

    private static void readLines(LineNumberReader reader, JobSpec job, RowSink sink) throws IOException {
        String line = reader.readLine();
        while (line != null && line.isBlank()) {
            line = reader.readLine();
        }
        if (line == null) {
            return;
        }
        if (line.strip().matches("\\[(\\s*\\{.*)?|\\{")) {
            throw new InputFileException("line " + reader.getLineNumber()
                    + ": expected one JSON object on each line; convert an array or indented JSON with jq -c");
        }
        if (!line.strip().startsWith("{")) {
            new CsvInput(job).readRows(line, reader, sink);
            return;
        }
        for (; line != null; line = reader.readLine()) {
            if (!line.isBlank()) {
                sink.acceptRow(reader.getLineNumber(), line.strip());
            }
        }
    }
}
