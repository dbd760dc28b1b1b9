package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Finds the header of a CSV file: the first line that, with one of the usual delimiters, has a column for every field
 * that the job reads. Column names are compared without case, spaces, hyphens and underscores.
 */
final class CsvHeaderFinder {
    private static final String DELIMITERS = ",;\t|";
    private static final int MAX_HEADER_LINE = 50;

    /** {@code fields} has the job's spelling of each of the {@code cells}. */
    record Header(long line, char delimiter, List<String> cells, List<String> fields) {}

    private final List<String> requiredColumns;
    private final List<String> knownFields;

    CsvHeaderFinder(JobSpec job) {
        requiredColumns = job.listInputFields();
        knownFields = new ArrayList<>(requiredColumns);
        String schema = job.source().schema();
        if (schema != null) {
            AvroSchemas.parseSchema(schema).getFields().forEach(field -> knownFields.add(field.name()));
        }
    }

    /** {@code firstLine} is the line that {@code reader} has just read. */
    Header findHeader(String firstLine, ChunkReader reader) throws IOException {
        List<Header> candidates = new ArrayList<>();
        String line = firstLine;
        do {
            for (int index = 0; index < DELIMITERS.length(); index++) {
                Header header = parseHeader(line, reader.getLineNumber(), DELIMITERS.charAt(index));
                if (findMissingFields(header).isEmpty()) {
                    requireDistinctFields(header);
                    return header;
                }
                candidates.add(header);
            }
            line = reader.readLine();
        } while (line != null && reader.getLineNumber() <= MAX_HEADER_LINE);
        Header nearest = Collections.min(
                candidates,
                Comparator.comparingInt(header -> findMissingFields(header).size()));
        throw InputFileException.createForLine(
                nearest.line,
                "expected a JSON object or a CSV header; there is no column named "
                        + String.join(" or ", findMissingFields(nearest)));
    }

    private Header parseHeader(String text, long line, char delimiter) {
        byte[] bytes = text.getBytes(UTF_8);
        CsvTokenizer tokenizer = new CsvTokenizer(delimiter);
        tokenizer.wrapText(bytes, bytes.length, line);
        List<String> cells;
        try {
            tokenizer.readRow();
            cells = tokenizer.listCells().stream().map(String::strip).toList();
        } catch (InputFileException error) {
            // The quotes do not fit this delimiter.
            cells = List.of();
        }
        return new Header(
                line, delimiter, cells, cells.stream().map(this::findFieldName).toList());
    }

    private String findFieldName(String column) {
        if (knownFields.contains(column)) {
            return column;
        }
        return knownFields.stream()
                .filter(field -> normalizeName(field).equals(normalizeName(column)))
                .findFirst()
                .orElse(column);
    }

    private static String normalizeName(String name) {
        return name.replaceAll("[\\h_-]", "").toLowerCase(Locale.ROOT);
    }

    private List<String> findMissingFields(Header header) {
        return requiredColumns.stream()
                .filter(field -> !header.fields.contains(field))
                .toList();
    }

    private static void requireDistinctFields(Header header) {
        for (String field : header.fields) {
            if (!field.isEmpty() && header.fields.indexOf(field) != header.fields.lastIndexOf(field)) {
                throw InputFileException.createForLine(header.line, "two columns are named " + field);
            }
        }
    }
}
