package dev.gangway.verifier.job;

import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.RecordDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The documented fields of a window stage's rows.
 *
 * @param aggregateNames for each aggregate, one name for each size
 * @param schema null for JSON
 */
public record RowFormat(
        List<String> keyNames,
        List<String> countNames,
        List<String> aggregateNames,
        List<String> includedNames,
        @Nullable Schema schema) {
    private static final String WINDOW_END_FIELD = "window_end";
    private static final Schema LONG = Schema.create(Schema.Type.LONG);
    private static final Schema STRING = Schema.create(Schema.Type.STRING);

    public static RowFormat createFormat(@Nullable Schema inputSchema, Job.Window window) {
        Rules rules = window.rules();
        List<String> aggregateNames = new ArrayList<>();
        List<Schema.Field> aggregateFields = new ArrayList<>();
        for (Rules.Aggregate aggregate : rules.aggregates()) {
            for (String countField : window.countFields()) {
                String name = countField.replaceFirst("count", aggregate.name());
                aggregateNames.add(name);
                aggregateFields.add(new Schema.Field(name, createType(aggregate)));
            }
        }
        if (inputSchema == null) {
            return new RowFormat(
                    window.listKeyFields(), window.countFields(), aggregateNames, rules.includedFields(), null);
        }
        List<Schema.Field> keyFields = window.listKeyFields().stream()
                .map(name -> createField(
                        name,
                        findKeyType(inputSchema, name, rules.computedKeys().get(name))))
                .toList();
        List<Schema.Field> includedFields = rules.includedFields().stream()
                .map(path -> createField(path, allowNull(Decoders.findFieldType(inputSchema, path))))
                .toList();
        List<Schema.Field> fields = new ArrayList<>(keyFields);
        fields.add(new Schema.Field(WINDOW_END_FIELD, LONG));
        window.countFields().forEach(name -> fields.add(new Schema.Field(name, LONG)));
        fields.addAll(aggregateFields);
        fields.addAll(includedFields);
        return new RowFormat(
                keyFields.stream().map(Schema.Field::name).toList(),
                window.countFields(),
                aggregateNames,
                includedFields.stream().map(Schema.Field::name).toList(),
                Schema.createRecord("CountRow", null, null, false, fields));
    }

    /** The numbers are {@code window_end} and then the counts. */
    public RecordDecoder createDecoder() {
        return Decoders.createDecoder(
                schema,
                keyNames,
                Stream.concat(Stream.of(WINDOW_END_FIELD), countNames.stream()).toList(),
                Stream.concat(aggregateNames.stream(), includedNames.stream()).toList());
    }

    private static Schema.Field createField(String path, Schema type) {
        return new Schema.Field(path.replace('.', '_'), type);
    }

    private static Schema findKeyType(Schema input, String name, @Nullable SqlExpression value) {
        return value == null ? Decoders.findFieldType(input, name) : value.yieldsText() ? STRING : LONG;
    }

    private static Schema createType(Rules.Aggregate aggregate) {
        Schema decimal =
                LogicalTypes.decimal(38, aggregate.getRowScale()).addToSchema(Schema.create(Schema.Type.BYTES));
        return switch (aggregate.operation()) {
            case COUNT, COUNT_DISTINCT -> LONG;
            case SUM -> decimal;
            default -> allowNull(aggregate.isText() ? STRING : aggregate.getRowScale() == 0 ? LONG : decimal);
        };
    }

    private static Schema allowNull(Schema type) {
        return Schema.createUnion(Schema.create(Schema.Type.NULL), type);
    }
}
