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
        Condition where,
        List<Aggregate> aggregates,
        Condition having,
        List<String> includedFields,
        Map<String, Condition> computedKeys) {
    public static final Rules NONE =
            new Rules(List.of(), Condition.ALWAYS, List.of(), Condition.ALWAYS, List.of(), Map.of());

    public enum Operation {
        COUNT,
        SUM,
        MIN,
        MAX,
        COUNT_DISTINCT
    }

    /** {@code value} is null for a count. */
    public record Aggregate(
            String name, Operation operation, @Nullable Condition value, int scale, Condition where) {
        /** Returns null unless it aggregates a field without an expression. */
        public @Nullable String findField() {
            return value == null ? null : value.findField();
        }

        /** The scale of an aggregate whose job file names none. */
        public static int findDefaultScale(@Nullable Schema inputSchema, Operation operation, @Nullable String field) {
            return inputSchema != null
                            && field != null
                            && operation != Operation.COUNT_DISTINCT
                            && Decoders.findFieldType(inputSchema, field).getLogicalType()
                                    instanceof LogicalTypes.Decimal decimal
                    ? decimal.getScale()
                    : 0;
        }
    }

    public List<String> listDistinctFields() {
        return aggregates.stream()
                .filter(aggregate -> aggregate.operation == Operation.COUNT_DISTINCT)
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
