package dev.gangway.verifier.format;

import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Creates decoders for events and count rows. A null {@code inputSchema} selects JSON. */
public final class Decoders {
    /** The number index of {@code event_time} in an event, and of {@code window_end} in a count row. */
    public static final int TIME_INDEX = 0;

    private Decoders() {}

    public static RecordDecoder createEventDecoder(
            @Nullable Schema inputSchema, List<String> keyFields, @Nullable String eventTimeField) {
        List<String> timeFields = eventTimeField == null ? List.of() : List.of(eventTimeField);
        return createDecoder(inputSchema, keyFields, timeFields, List.of());
    }

    public static RecordDecoder createDecoder(
            @Nullable Schema schema, List<String> keyFields, List<String> numberFields, List<String> valueFields) {
        return schema == null
                ? new JsonDecoder(keyFields, numberFields, valueFields)
                : new AvroDecoder(schema, keyFields, numberFields, valueFields);
    }

    public static boolean isBinaryKey(@Nullable Schema inputSchema, String keyField) {
        if (inputSchema == null) {
            return false;
        }
        Schema.Type type = findFieldType(inputSchema, keyField).getType();
        return type == Schema.Type.FIXED || type == Schema.Type.BYTES;
    }

    /** Returns the field's type, without the null branch of a union. Dots separate the names of nested records. */
    public static Schema findFieldType(Schema record, String path) {
        String[] names = path.split("\\.", 2);
        Schema.Field field = record.getType() == Schema.Type.RECORD ? record.getField(names[0]) : null;
        if (field == null) {
            throw new IllegalArgumentException("the schema has no field '" + path + "'");
        }
        List<Schema> branches = field.schema().isUnion() ? field.schema().getTypes() : List.of(field.schema());
        Schema type = branches.stream()
                .filter(branch -> !branch.isNullable())
                .findFirst()
                .orElseThrow();
        return names.length == 1 ? type : findFieldType(type, names[1]);
    }
}
