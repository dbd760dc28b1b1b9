package dev.gangway.protocol.job;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a window stage does beyond counting every event by one key field.
 *
 * @param extraKeyFields the fields of a composite key after the first
 * @param where the events that the stage receives; null for all
 * @param having the rows that it emits; null for all
 * @param includedFields if there are any, the stage emits one row for each event, with these fields of it
 */
public record WindowRules(
        List<String> extraKeyFields,
        @Nullable Expression where,
        List<Aggregate> aggregates,
        @Nullable Expression having,
        List<String> includedFields) {
    public static final WindowRules NONE = new WindowRules(List.of(), null, List.of(), null, List.of());

    /** A long has 18 decimal digits. */
    public static final int MAX_SCALE = 18;

    public enum Function {
        COUNT,
        SUM,
        MIN,
        MAX,
        COUNT_DISTINCT;

        public boolean readsNumber() {
            return this == SUM || this == MIN || this == MAX;
        }
    }

    /**
     * One output field for each window size.
     *
     * @param field null for {@link Function#COUNT}
     * @param scale the number of decimal places; null for that of the field's Avro decimal type, or else 0
     * @param where the events of the stage that it reads; null for all
     */
    public record Aggregate(
            String name,
            Function function,
            @Nullable String field,
            @Nullable Integer scale,
            @Nullable Expression where) {}

    public WindowRules replaceHaving(@Nullable Expression newHaving) {
        return new WindowRules(extraKeyFields, where, aggregates, newHaving, includedFields);
    }

    /** The input fields whose values are read as keys, apart from the stage's own key. */
    public Stream<String> streamDistinctFields() {
        return aggregates.stream()
                .filter(aggregate -> aggregate.function == Function.COUNT_DISTINCT)
                .map(aggregate -> Objects.requireNonNull(aggregate.field));
    }

    /** The input fields that a condition, a numeric aggregate or a row reads, with repetitions. */
    public Stream<String> streamValueFields() {
        return Stream.of(
                        Expression.streamFields(where),
                        aggregates.stream().flatMap(aggregate -> Expression.streamFields(aggregate.where)),
                        aggregates.stream()
                                .filter(aggregate -> aggregate.function.readsNumber())
                                .map(aggregate -> Objects.requireNonNull(aggregate.field)),
                        includedFields.stream())
                .flatMap(fields -> fields);
    }
}
