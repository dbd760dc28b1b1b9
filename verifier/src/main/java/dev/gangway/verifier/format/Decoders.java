package dev.gangway.verifier.format;

import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Creates decoders for events and count rows. A null {@code inputSchema} selects JSON. */
public final class Decoders {
    /** The number index of {@code event_time} in an event, and of {@code window_end} in a count row. */
    public static final int TIME_INDEX = 0;

    private static final String WINDOW_END_FIELD = "window_end";

    private Decoders() {}

    public static RecordDecoder createEventDecoder(
            @Nullable Schema inputSchema, List<String> keyFields, @Nullable String eventTimeField) {
        List<String> timeFields = eventTimeField == null ? List.of() : List.of(eventTimeField);
        return inputSchema == null
                ? new JsonDecoder(keyFields, timeFields)
                : new AvroDecoder(inputSchema, keyFields, timeFields);
    }

    /** The numbers are {@code window_end} and then the counts. */
    public static RecordDecoder createCountDecoder(
            @Nullable Schema inputSchema, String keyField, List<String> countFields) {
        List<String> numberFields = new ArrayList<>(List.of(WINDOW_END_FIELD));
        numberFields.addAll(countFields);
        if (inputSchema == null) {
            return new JsonDecoder(List.of(keyField), numberFields);
        }
        List<Schema.Field> fields = new ArrayList<>();
        fields.add(new Schema.Field(keyField, findKeySchema(inputSchema, keyField)));
        numberFields.forEach(name -> fields.add(new Schema.Field(name, Schema.create(Schema.Type.LONG))));
        return new AvroDecoder(
                Schema.createRecord("CountRow", null, null, false, fields), List.of(keyField), numberFields);
    }

    public static boolean isBinaryKey(@Nullable Schema inputSchema, String keyField) {
        if (inputSchema == null) {
            return false;
        }
        Schema.Type type = findKeySchema(inputSchema, keyField).getType();
        return type == Schema.Type.FIXED || type == Schema.Type.BYTES;
    }

    /** Returns the field's type, without the null branch of a union. */
    private static Schema findKeySchema(Schema inputSchema, String keyField) {
        Schema.Field field = inputSchema.getField(keyField);
        if (field == null) {
            throw new IllegalArgumentException("the schema has no field '" + keyField + "'");
        }
        List<Schema> branches = field.schema().isUnion() ? field.schema().getTypes() : List.of(field.schema());
        return branches.stream()
                .filter(branch -> !branch.isNullable())
                .findFirst()
                .orElseThrow();
    }
}
