package dev.gangway.verifier.job;

import dev.gangway.verifier.format.Decoders;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What an expression knows about its names besides their values.
 *
 * @param uuidNames the Avro strings of the logical type {@code uuid}, and their previous values
 * @param uuidPartNames those of {@code uuidNames} that are the previous value of a {@code SUBSTRING}
 * @param textResultNames the previous values that have no scale
 * @param unitlessNames the input fields whose numbers may be times in any unit
 */
public record FieldTypes(
        Set<String> uuidNames, Set<String> uuidPartNames, Set<String> textResultNames, Set<String> unitlessNames) {
    /** For records that were appended before {@link JobHistory#version8FromMs}. */
    public static final FieldTypes NONE = new FieldTypes(Set.of(), Set.of(), Set.of(), Set.of());

    /** The types for every expression of {@code window} but its {@code having}. */
    public static FieldTypes describeInput(Job.Source source, Job.Window window) {
        return describeFields(source, window.rules().listValueFields());
    }

    public static FieldTypes describeRow(Job.Source source, Job.Window window) {
        FieldTypes types = describeFields(source, window.rules().includedFields());
        List<String> names = RowFormat.createFormat(source.schema(), window).aggregateNames();
        for (int index = 0; index < names.size(); index++) {
            Rules.Aggregate aggregate =
                    window.rules().aggregates().get(index / window.sizesMs().size());
            if (aggregate.isText()) {
                types.textResultNames.add(names.get(index));
                if (aggregate.value() != null && aggregate.value().isTextOf(describeInput(source, window).uuidNames)) {
                    types.uuidNames.add(names.get(index));
                    if (aggregate.findField() == null) {
                        types.uuidPartNames.add(names.get(index));
                    }
                }
            }
        }
        return types;
    }

    /** The types of a row whose results are the values of one event. They have a unit only if those do. */
    public static FieldTypes describeEventRow(Job.Source source, Job.Window window) {
        FieldTypes types = describeRow(source, window);
        Set<String> unitlessFields = describeInput(source, window).unitlessNames;
        List<String> names = RowFormat.createFormat(source.schema(), window).aggregateNames();
        for (int index = 0; index < names.size(); index++) {
            Rules.Aggregate aggregate =
                    window.rules().aggregates().get(index / window.sizesMs().size());
            if (aggregate.yieldsValue()
                    && aggregate.value() != null
                    && unitlessFields.containsAll(aggregate.value().getFieldNames())) {
                types.unitlessNames.add(names.get(index));
            }
        }
        return types;
    }

    private static FieldTypes describeFields(Job.Source source, List<String> fields) {
        FieldTypes types = new FieldTypes(new HashSet<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
        for (String field : fields) {
            String type = findType(source.schema(), field);
            if (type.equals("string:uuid")) {
                types.uuidNames.add(field);
            }
            if (!field.equals(source.eventTimeField())
                    && !type.matches(".*:(date|(time|timestamp|local-timestamp)-(milli|micro|nano)s)")) {
                types.unitlessNames.add(field);
            }
        }
        return types;
    }

    /** The Avro type and the logical type with a colon between them; empty without a schema. */
    private static String findType(@Nullable Schema schema, String field) {
        if (schema == null) {
            return "";
        }
        Schema type = Decoders.findFieldType(schema, field);
        return type.getType().getName() + ":" + type.getProp("logicalType");
    }
}
