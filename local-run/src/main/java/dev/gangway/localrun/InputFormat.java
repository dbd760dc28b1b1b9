package dev.gangway.localrun;

import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;

/** The format of the input of {@code job run}. */
interface InputFormat extends ChunkReader.RowBoundaries, AutoCloseable {
    /** Passes rows to a source. Used by one thread at a time. */
    interface Parser {
        /** {@code chunk} is valid UTF-8. */
        void parseRows(ChunkReader.Chunk chunk) throws IOException;
    }

    /** Selects JSON Lines if the first text begins with a brace, and otherwise reads a CSV header. */
    static InputFormat detectFormat(ChunkReader reader, JobSpec job, RunResources resources) throws IOException {
        String line = reader.readLine();
        while (line != null && line.isBlank()) {
            line = reader.readLine();
        }
        if (line == null) {
            return new JsonLinesFormat();
        }
        if (line.strip().matches("\\[(\\s*\\{.*)?|\\{")) {
            throw InputFileException.createForLine(
                    reader.getLineNumber(),
                    "expected one JSON object on each line; convert an array or indented JSON with jq -c");
        }
        if (!line.strip().startsWith("{")) {
            return new CsvFormat(job, new CsvHeaderFinder(job).findHeader(line, reader), resources);
        }
        reader.unreadLine();
        return new JsonLinesFormat();
    }

    Parser createParser(LocalSource source);

    /**
     * Throws {@link InputFileException} if a row up to {@code lastLine} contradicts an earlier one. With {@link
     * Long#MAX_VALUE}, all rows have been parsed, and it also throws if they are ambiguous.
     */
    default void requireConsistentRows(long lastLine) {}

    @Override
    default void close() {}
}
