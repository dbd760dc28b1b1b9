package dev.gangway.protocol.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.gangway.protocol.avro.AvroNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a window stage's rows, in order: the key's, {@code window_end}, the results, and the included ones. It is
 * the one definition of their names and types.
 *
 * @param results the counts and then each aggregate, with one element for each window size
 * @param havingTypes those of the results, and of the included fields by their paths
 */
public record RowLayout(
        List<InputField> keyFields, List<Result> results, List<InputField> includedFields, OperandTypes havingTypes) {
    public static final String WINDOW_END = "window_end";

    /** How many more decimal places than its values an average or a standard deviation has. */
    public static final int EXTRA_SCALE = 4;

    /** See {@link Result#isWide}. */
    private static final int WIDE_PRECISION = 38;

    private static final int VALUE_PRECISION = 19;

    /** For rows that no {@code having} selects. */
    public RowLayout(List<InputField> keyFields, List<Result> results, List<InputField> includedFields) {
        this(keyFields, results, includedFields, OperandTypes.NONE);
    }

    /** A copy of an input field, or a computed key. {@code schema} has no null branch, and is null for a field of JSON. */
    public record InputField(String name, @Nullable Schema schema) {}

    /** {@code scale} is that of the aggregated values. */
    public record Result(String name, WindowRules.Function function, int scale, boolean isText) {
        @JsonIgnore
        public boolean isNullable() {
            return function != WindowRules.Function.COUNT
                    && function != WindowRules.Function.COUNT_DISTINCT
                    && function != WindowRules.Function.SUM;
        }

        /** Whether it has 128 bits, and not 64. */
        @JsonIgnore
        public boolean isWide() {
            return function == WindowRules.Function.SUM || function.readsMoments();
        }

        /** Whether its Avro type is a decimal, and not a long or a string. */
        @JsonIgnore
        public boolean isDecimal() {
            return isWide() || scale > 0;
        }

        @JsonIgnore
        public int getRowScale() {
            return function.readsMoments() ? scale + EXTRA_SCALE : scale;
        }
    }

    /** Requires that the input's schema has every field of {@code window}. */
    public static RowLayout createLayout(JobSpec job, JobSpec.Window window) {
        String schemaText = job.source().schema();
        Schema input = schemaText == null || job.source().format() == JobSpec.Format.JSON
                ? null
                : AvroSchemas.parseSchema(schemaText);
        OperandTypes included =
                OperandTypes.describeFields(job, input, window.rules().includedFields());
        Set<String> uuidNames = new HashSet<>(included.uuidNames());
        Set<String> uuidPartNames = new HashSet<>();
        List<Result> results = new ArrayList<>();
        window.countFields().forEach(name -> results.add(new Result(name, WindowRules.Function.COUNT, 0, false)));
        for (WindowRules.Aggregate aggregate : window.rules().aggregates()) {
            Schema type = input == null || aggregate.field() == null ? null : requireField(input, aggregate.field());
            int scale = findScale(type, aggregate);
            boolean isText = aggregate.function() == WindowRules.Function.PREVIOUS
                    && aggregate.scale() == null
                    && (type == null || !AvroSchemas.isNumeric(type));
            Expression value = aggregate.findValue();
            boolean isUuidText = isText
                    && value != null
                    && OperandTypes.describeFields(
                                    job, input, Expression.streamFields(value).toList())
                            .readsUuid(value);
            for (String countField : window.countFields()) {
                String name = buildResultName(aggregate, countField);
                results.add(new Result(name, aggregate.function(), scale, isText));
                if (isUuidText) {
                    (aggregate.field() == null ? uuidPartNames : uuidNames).add(name);
                }
            }
        }
        return new RowLayout(
                window.listKeyFields().stream()
                        .map(name -> describeKeyPart(input, name, window.rules().findKeyExpression(name)))
                        .toList(),
                results,
                window.rules().includedFields().stream()
                        .map(path -> copyField(input, path))
                        .toList(),
                new OperandTypes(
                        uuidNames,
                        uuidPartNames,
                        results.stream()
                                .filter(Result::isText)
                                .map(Result::name)
                                .collect(Collectors.toSet()),
                        included.unitlessNames()));
    }

    /** The field of {@code aggregate} for the size of {@code countField}. */
    public static String buildResultName(WindowRules.Aggregate aggregate, String countField) {
        return aggregate.name() + countField.substring(countField.indexOf('_'));
    }

    private static InputField describeKeyPart(@Nullable Schema input, String name, @Nullable Expression value) {
        return value == null
                ? copyField(input, name)
                : new InputField(name, Schema.create(value.yieldsText() ? Schema.Type.STRING : Schema.Type.LONG));
    }

    private static int findScale(@Nullable Schema type, WindowRules.Aggregate aggregate) {
        if (aggregate.scale() != null) {
            return aggregate.scale();
        }
        return type != null
                        && aggregate.function() != WindowRules.Function.COUNT_DISTINCT
                        && type.getLogicalType() instanceof LogicalTypes.Decimal decimal
                ? decimal.getScale()
                : 0;
    }

    /** An Avro name has no dots. */
    private static InputField copyField(@Nullable Schema input, String path) {
        return input == null
                ? new InputField(path, null)
                : new InputField(path.replace('.', '_'), requireField(input, path));
    }

    private static Schema requireField(Schema input, String path) {
        return requireNonNull(AvroSchemas.findFieldType(input, path), path);
    }

    /** The first result of the aggregate with the index {@code aggregateIndex} in {@code window}. */
    public Result getResult(JobSpec.Window window, int aggregateIndex) {
        return results.get((1 + aggregateIndex) * window.sizesMs().size());
    }

    public List<String> listNames() {
        return Stream.of(
                        keyFields.stream().map(InputField::name),
                        Stream.of(WINDOW_END),
                        results.stream().map(Result::name),
                        includedFields.stream().map(InputField::name))
                .flatMap(names -> names)
                .toList();
    }

    /** Requires Avro input. */
    public Schema buildAvroSchema() {
        return buildAvroSchema(false);
    }

    /** Defaults of -1 or null for the results keep the rows of different window sizes compatible in a schema registry. */
    public Schema buildAvroSchema(boolean withDefaults) {
        List<Schema.Field> fields = new ArrayList<>();
        keyFields.forEach(field -> fields.add(new Schema.Field(field.name, requireNonNull(field.schema))));
        fields.add(new Schema.Field(WINDOW_END, Schema.create(Schema.Type.LONG)));
        for (Result result : results) {
            int precision = result.isWide() ? WIDE_PRECISION : VALUE_PRECISION;
            Schema type = result.isDecimal()
                    ? LogicalTypes.decimal(precision, result.getRowScale())
                            .addToSchema(Schema.create(Schema.Type.BYTES))
                    : Schema.create(result.isText ? Schema.Type.STRING : Schema.Type.LONG);
            Object defaultValue =
                    result.isNullable() ? Schema.Field.NULL_DEFAULT_VALUE : result.isDecimal() ? new byte[] {-1} : -1L;
            fields.add(new Schema.Field(
                    result.name,
                    result.isNullable() ? addNullBranch(type) : type,
                    null,
                    withDefaults ? defaultValue : null));
        }
        includedFields.forEach(
                field -> fields.add(new Schema.Field(field.name, addNullBranch(requireNonNull(field.schema)))));
        return Schema.createRecord("WindowCounts", null, selectNamespace(), false, fields);
    }

    /** Inside a namespace, a schema cannot refer to a type that has none. */
    private @Nullable String selectNamespace() {
        List<String> names = Stream.concat(keyFields.stream(), includedFields.stream())
                .map(field -> requireNonNull(field.schema))
                .filter(type -> AvroNames.isNamed(type) && type.getNamespace() == null)
                .map(Schema::getName)
                .toList();
        return Set.copyOf(names).size() < names.size() ? null : "dev.gangway";
    }

    private static Schema addNullBranch(Schema type) {
        return Schema.createUnion(Schema.create(Schema.Type.NULL), type);
    }
}
