package dev.gangway.cli.run;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.operators.format.CountRowEncoder;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.io.LineNumberReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Turns CSV rows into JSON objects. The header is the first line that, with one of the usual delimiters, has a column
 * for every field that the job reads. Column names are compared without case, spaces, hyphens and underscores.
 *
 * <p>An invalid row ends the run: in CSV it usually shows a number or date format that affects other rows too.
 */
final class CsvInput {
    private static final String DELIMITERS = ",;\t|";
    private static final int MAX_HEADER_LINE = 50;
    private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,17}");

    /** How a spreadsheet saves a long number, after it has dropped most digits. */
    private static final Pattern ROUNDED_NUMBER = Pattern.compile("-?[0-9]([.,][0-9]+)?E\\+[0-9]+");

    /** How databases, data frames and spreadsheets export an absent value. As a key it would merge unrelated rows. */
    private static final Set<String> ABSENT_KEYS = Set.of("NULL", "null", "\\N", "NaN", "nan", "#N/A", "<NA>");

    private static final Pattern SERIAL_DATE = Pattern.compile("[0-9]{5}[.,][0-9]+");

    private final Map<String, KeySpellings> spellingsByKeyField = new HashMap<>();

    /** The Avro fields that cannot be absent, and whose empty cell is therefore an empty string. */
    private final Set<String> stringFields = new HashSet<>();

    private final @Nullable String timeField;
    private final Set<String> requiredFields = new LinkedHashSet<>();
    private final Set<String> requiredColumns = new LinkedHashSet<>();

    /** Whether dots in a column's name separate nested fields. JSON jobs also read such a name at the top level. */
    private final boolean nestsColumns;

    private final List<String> knownFields = new ArrayList<>();

    private record Header(int line, CSVFormat format, List<String> cells, List<String> fields) {}

    CsvInput(JobSpec job) {
        JobSpec.Deduplicate deduplicate = job.deduplicate();
        if (deduplicate != null) {
            requiredFields.add(deduplicate.keyField());
        }
        job.windows().forEach(window -> requiredFields.addAll(window.listKeyFields()));
        requiredFields.forEach(field -> spellingsByKeyField.put(field, new KeySpellings(field)));
        timeField = job.source().eventTimeField();
        if (timeField != null) {
            requiredFields.add(timeField);
        }
        requiredColumns.addAll(job.listInputFields());
        knownFields.addAll(requiredColumns);
        nestsColumns = job.source().schema() != null;
        String schema = job.source().schema();
        if (schema != null) {
            for (Schema.Field field : AvroSchemas.parseSchema(schema).getFields()) {
                knownFields.add(field.name());
                if (field.schema().getType() == Schema.Type.STRING
                        && !field.hasDefaultValue()
                        && !requiredFields.contains(field.name())) {
                    stringFields.add(field.name());
                }
                if (AvroSchemas.removeNullBranch(field.schema()).getType() == Schema.Type.LONG) {
                    // The conversion gives every spelling the same value.
                    spellingsByKeyField.remove(field.name());
                }
            }
        }
    }

    /** {@code firstLine} is the line that {@code reader} has just read. */
    void readRows(String firstLine, LineNumberReader reader, RowSink sink) throws IOException {
        Header header = findHeader(firstLine, reader);
        long line = header.line + 1L;
        try (CSVParser parser = header.format.parse(reader)) {
            for (CSVRecord record : parser) {
                // The parser has removed the spaces around a cell, but not those inside its quotes.
                List<String> cells = record.toList();
                if (!cells.stream().map(String::strip).toList().equals(header.cells)
                        && !cells.stream().allMatch(String::isBlank)) {
                    convertRow(line, cells, header.fields, sink);
                }
                line = header.line + parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException error) {
            if (error.getCause() instanceof CSVException) {
                throw new InputFileException(
                        "line " + line + ": invalid CSV: a quote is not closed, or text follows it");
            }
            throw error.getCause();
        }
    }

    private Header findHeader(String firstLine, LineNumberReader reader) throws IOException {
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
        throw new InputFileException("line " + nearest.line + ": expected a JSON object or a CSV header; there is no"
                + " column named " + String.join(" or ", findMissingFields(nearest)));
    }

    private Header parseHeader(String text, int line, char delimiter) throws IOException {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
        List<String> cells;
        try (CSVParser parser = CSVParser.parse(text, format)) {
            cells = parser.stream()
                    .flatMap(CSVRecord::stream)
                    .map(String::strip)
                    .toList();
        } catch (UncheckedIOException error) {
            // The quotes do not fit this delimiter.
            cells = List.of();
        }
        return new Header(
                line, format, cells, cells.stream().map(this::findFieldName).toList());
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
                throw new InputFileException("line " + header.line + ": two columns are named " + field);
            }
        }
    }

    /** An empty cell is a missing field, and a column without a name is ignored. */
    private void convertRow(long line, List<String> cells, List<String> fields, RowSink sink) throws IOException {
        ObjectNode row = JsonNodeFactory.instance.objectNode();
        for (int index = 0; index < cells.size(); index++) {
            String cell = cells.get(index);
            if (cell.isEmpty() && !(index < fields.size() && stringFields.contains(fields.get(index)))) {
                continue;
            }
            if (index >= fields.size()) {
                throw new InputFileException("line " + line + ": the row has " + cells.size()
                        + " cells, but the header has " + fields.size());
            }
            String field = fields.get(index);
            if (requiredFields.contains(field) && ROUNDED_NUMBER.matcher(cell).matches()) {
                throw new InputFileException("line " + line + ": field " + field
                        + ": the number is in scientific notation; export all digits");
            }
            if (requiredFields.contains(field) && ABSENT_KEYS.contains(cell)) {
                continue;
            }
            if (field.equals(timeField)) {
                cell = cell.strip();
                if (SERIAL_DATE.matcher(cell).matches()) {
                    throw new InputFileException(
                            "line " + line + ": field " + field
                                    + ": the number looks like a spreadsheet's serial date; export it as ISO 8601 with an offset");
                }
            }
            KeySpellings spellings = spellingsByKeyField.get(field);
            if (spellings != null) {
                spellings.checkCell(cell, line);
            }
            ObjectNode parent = row;
            String[] names = nestsColumns ? field.split("\\.", -1) : new String[] {field};
            for (int depth = 0; depth < names.length - 1; depth++) {
                parent = parent.get(names[depth]) instanceof ObjectNode child ? child : parent.putObject(names[depth]);
            }
            if (INTEGER.matcher(cell).matches() && CountRowEncoder.isSafeInteger(Long.parseLong(cell))) {
                parent.put(names[names.length - 1], Long.parseLong(cell));
            } else {
                parent.put(names[names.length - 1], cell);
            }
        }
        row.remove("");
        sink.acceptRow(line, row.toString());
        sink.requireValidRows();
    }
}
