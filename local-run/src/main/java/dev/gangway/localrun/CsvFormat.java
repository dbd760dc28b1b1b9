package dev.gangway.localrun;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;

/** The rows after a CSV header, and what the job expects of each column. */
final class CsvFormat implements InputFormat {
    /**
     * @param isIdentifier whether it is a key, a distinct value or the event time
     * @param isExact whether it is one of those, or a condition reads its every character
     * @param keepsEmptyCell whether it is an Avro string that cannot be absent
     * @param hasSpellings whether it is a key whose text is compared, so that 1001 and 1001.0 would differ
     * @param isNumber whether the schema or a rule reads it as a number
     * @param isUntyped whether the job has no schema
     */
    record Column(
            String field,
            boolean isIdentifier,
            boolean isExact,
            boolean isTime,
            boolean keepsEmptyCell,
            boolean hasSpellings,
            boolean isNumber,
            boolean isUntyped,
            boolean isAvroString,
            boolean isFloatingPoint,
            ColumnUses uses) {}

    private final CsvHeaderFinder.Header header;
    private final List<Column> columns;
    private final KeySpellings spellings;
    private final List<ColumnNotations> parserNotations = new ArrayList<>();

    /** Whether dots in a column's name separate nested fields. JSON jobs also read such a name at the top level. */
    private final boolean nestsColumns;

    CsvFormat(JobSpec job, CsvHeaderFinder.Header header, RunResources resources) {
        this.header = header;
        columns = header.fields().stream()
                .map(field -> describeColumn(job, field))
                .toList();
        spellings = new KeySpellings(header.fields(), resources);
        nestsColumns = job.source().schema() != null;
    }

    private static Column describeColumn(JobSpec job, String name) {

        boolean isKey = job.listIdFields().contains(name)
                || job.windows().stream()
                        .anyMatch(window -> window.streamPlainKeyFields().anyMatch(name::equals));
        boolean isTime = name.equals(job.source().eventTimeField());
        String schemaText = job.source().schema();
        Schema schema = schemaText == null ? null : AvroSchemas.parseSchema(schemaText);
        Schema.Field field = schema == null ? null : schema.getField(name);
        ColumnUses uses = new ColumnUses(job, name);
        boolean isIdentifier = isKey || uses.hasUse(ColumnUses.Use.DISTINCT);
        boolean isText = isIdentifier || uses.hasUse(ColumnUses.Use.SPELLING);
        Schema type = schema == null ? null : AvroSchemas.findFieldType(schema, name);
        boolean isNumericType = type != null && AvroSchemas.isNumeric(type);
        return new Column(
                name,
                isIdentifier || isTime,
                isText || isTime,
                isTime,
                field != null
                        && field.schema().getType() == Schema.Type.STRING
                        && !field.hasDefaultValue()
                        && !isKey
                        && !isTime,
                // The conversion to a number gives every spelling the same value.
                isText && !isNumericType,
                !isTime
                        && (isNumericType
                                || uses.hasUse(ColumnUses.Use.NUMBER)
                                || uses.hasUse(ColumnUses.Use.ORDERED)
                                || uses.hasUse(ColumnUses.Use.AGGREGATED)),
                schema == null,
                type != null && type.getType() == Schema.Type.STRING,
                type != null && (type.getType() == Schema.Type.FLOAT || type.getType() == Schema.Type.DOUBLE),
                uses);
    }

    @Override
    public int findLastRowEnd(byte[] text, int end) {
        return CsvTokenizer.findLastRowEnd(text, end, header.delimiter());
    }

    @Override
    public Parser createParser(LocalSource source) {
        ColumnNotations notations = new ColumnNotations(columns);
        parserNotations.add(notations);
        return new CsvRowParser(
                header,
                columns,
                new CellObjectWriter(header.fields(), nestsColumns),
                spellings.createRecorder(),
                notations,
                source);
    }

    @Override
    public void requireConsistentRows(long lastLine) {
        spellings.requireOneSpelling(lastLine);
        if (lastLine == Long.MAX_VALUE) {
            ColumnNotations notations = new ColumnNotations(columns);
            parserNotations.forEach(notations::addNotations);
            notations.requireUnambiguousPoints(header.delimiter());
            notations.requireUnambiguousWords();
        }
    }

    @Override
    public void close() {
        spellings.close();
    }
}
