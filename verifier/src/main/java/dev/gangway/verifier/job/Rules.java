package dev.gangway.verifier.job;

import dev.gangway.verifier.format.Decoders;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** What a window stage does beyond counting every event by one key field. */
public record Rules(
        List<String> extraKeyFields,
        Condition where,
        List<Aggregate> aggregates,
        Condition having,
        List<String> includedFields) {
    public static final Rules NONE = new Rules(List.of(), Condition.ALWAYS, List.of(), Condition.ALWAYS, List.of());

    public enum Operation {
        COUNT,
        SUM,
        MIN,
        MAX,
        COUNT_DISTINCT
    }

    /** {@code field} is empty for a count. */
    public record Aggregate(String name, Operation operation, String field, int scale, Condition where) {
        /** The scale of an aggregate whose job file names none. */
        public static int findDefaultScale(@Nullable Schema inputSchema, Operation operation, String field) {
            return inputSchema != null
                            && operation != Operation.COUNT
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
                .map(Aggregate::field)
                .toList();
    }

    /** The input fields whose values the stage reads. */
    public List<String> listValueFields() {
        List<String> fields = new ArrayList<>(where.getFieldNames());
        for (Aggregate aggregate : aggregates) {
            fields.addAll(aggregate.where.getFieldNames());
            if (aggregate.operation != Operation.COUNT) {
                fields.add(aggregate.field);
            }
        }
        fields.addAll(includedFields);
        return fields;
    }
}
