package dev.gangway.verifier.job;

import dev.gangway.verifier.format.Decoders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** What a window stage does beyond counting every event by one key field. {@code computedKeys} has the parts of the key that are expressions. */
public record Rules(
        List<String> extraKeyFields,
        SqlExpression where,
        List<Aggregate> aggregates,
        SqlExpression having,
        List<String> includedFields,
        Map<String, SqlExpression> computedKeys) {
    public static final Rules NONE =
            new Rules(List.of(), SqlExpression.ALWAYS, List.of(), SqlExpression.ALWAYS, List.of(), Map.of());

    public enum Operation {
        COUNT,
        SUM,
        MIN,
        MAX,
        COUNT_DISTINCT,
        AVG,
        STDDEV,
        PREVIOUS,
        TIME_SINCE_PREVIOUS
    }

    /**
     * {@code value} is null for an operation without a field.
     *
     * @param scale that of its values, or null if it reads keys or nothing
     */
    public record Aggregate(
            String name,
            Operation operation,
            @Nullable SqlExpression value,
            @Nullable Integer scale,
            SqlExpression where,
            boolean excludesCurrent) {
        /** Applies the defaults. {@code scale} and {@code excludesCurrent} are those of the job file. */
        public Aggregate applyDefaults(@Nullable Schema inputSchema) {
            String field = findField();
            Schema type = inputSchema == null || field == null ? null : Decoders.findFieldType(inputSchema, field);
            Integer typeScale = null;
            if (type != null && type.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
                typeScale = decimal.getScale();
            } else if (operation != Operation.PREVIOUS
                    || (type != null
                            && List.of(Schema.Type.INT, Schema.Type.LONG).contains(type.getType()))) {
                typeScale = 0;
            }
            return new Aggregate(
                    name,
                    operation,
                    value,
                    scale != null || operation == Operation.COUNT_DISTINCT ? scale : typeScale,
                    where,
                    excludesCurrent || operation == Operation.PREVIOUS || operation == Operation.TIME_SINCE_PREVIOUS);
        }

        /** Returns null unless it aggregates a field without an expression. */
        public @Nullable String findField() {
            return value == null ? null : value.findField();
        }

        /** Whether the value of one event can be its result, in the same unit. */
        public boolean yieldsValue() {
            return List.of(Operation.MIN, Operation.MAX, Operation.AVG, Operation.PREVIOUS)
                    .contains(operation);
        }

        public boolean isText() {
            return operation == Operation.PREVIOUS && scale == null;
        }

        public int getRowScale() {
            return scale == null ? 0 : operation == Operation.AVG || operation == Operation.STDDEV ? scale + 4 : scale;
        }
    }

    /** Has only the parts of the key. */
    Rules retainKey() {
        return new Rules(
                extraKeyFields, SqlExpression.ALWAYS, List.of(), SqlExpression.ALWAYS, List.of(), computedKeys);
    }

    /** The included fields that {@code having} reads. With any, a correction has the included fields. */
    public List<String> listHavingFields() {
        return includedFields.stream().filter(having.getFieldNames()::contains).toList();
    }

    /** The input fields that an aggregate reads as keys. */
    public List<String> listDistinctFields() {
        return aggregates.stream()
                .filter(aggregate -> aggregate.scale == null)
                .flatMap(aggregate -> Stream.ofNullable(aggregate.findField()))
                .toList();
    }

    /** The input fields whose values the stage reads. */
    public List<String> listValueFields() {
        List<String> fields = new ArrayList<>(where.getFieldNames());
        for (Aggregate aggregate : aggregates) {
            fields.addAll(aggregate.where.getFieldNames());
            if (aggregate.value != null) {
                fields.addAll(aggregate.value.getFieldNames());
            }
        }
        computedKeys.values().forEach(key -> fields.addAll(key.getFieldNames()));
        fields.addAll(includedFields);
        return fields;
    }
}
