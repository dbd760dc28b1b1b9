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
 * @param computedKeys the parts of the key that are no input fields
 */
public record WindowRules(
        List<String> extraKeyFields,
        @Nullable Expression where,
        List<Aggregate> aggregates,
        @Nullable Expression having,
        List<String> includedFields,
        List<ComputedKey> computedKeys) {
    public static final WindowRules NONE = new WindowRules(List.of(), null, List.of(), null, List.of());

    /** A long has 18 decimal digits. */
    public static final int MAX_SCALE = 18;

    public WindowRules {
        // A request of an earlier client omits the field.
        computedKeys = Objects.requireNonNullElse(computedKeys, List.of());
    }

    /** The rules of a stage whose key has only input fields. */
    public WindowRules(
            List<String> extraKeyFields,
            @Nullable Expression where,
            List<Aggregate> aggregates,
            @Nullable Expression having,
            List<String> includedFields) {
        this(extraKeyFields, where, aggregates, having, includedFields, List.of());
    }

    /** {@code name} is one of the stage's key fields. */
    public record ComputedKey(String name, Expression value) {}

    public enum Function {
        COUNT,
        SUM,
        MIN,
        MAX,
        COUNT_DISTINCT,
        AVG,
        /** Of a sample, as in SQL. */
        STDDEV,
        /** The value of the latest event. It is a number or else text, as {@link RowLayout} decides. */
        PREVIOUS,
        TIME_SINCE_PREVIOUS;

        public boolean readsNumber() {
            return this == SUM || this == MIN || this == MAX || readsMoments();
        }

        public boolean readsMoments() {
            return this == AVG || this == STDDEV;
        }

        /** Whether its result has the type and the unit of its values. */
        public boolean preservesValue() {
            return this == MIN || this == MAX || this == AVG || this == PREVIOUS;
        }

        public boolean readsLatestEvent() {
            return this == PREVIOUS || this == TIME_SINCE_PREVIOUS;
        }
    }

    /**
     * One output field for each window size.
     *
     * @param field null for a function without one, or with an {@code expression}
     * @param scale the number of decimal places; null for that of the field's Avro decimal type, or else 0
     * @param where the events of the stage that it reads; null for all
     * @param excludesCurrent whether a row's result leaves out the events that take effect in the row's own slide
     */
    public record Aggregate(
            String name,
            Function function,
            @Nullable String field,
            @Nullable Integer scale,
            @Nullable Expression where,
            @Nullable Expression expression,
            Boolean excludesCurrent) {
        public Aggregate {
            // A request of an earlier client omits the field.
            excludesCurrent = Objects.requireNonNullElse(excludesCurrent, false)
                    || (function != null && function.readsLatestEvent());
        }

        /** An aggregate of one input field, or of none. */
        public Aggregate(
                String name,
                Function function,
                @Nullable String field,
                @Nullable Integer scale,
                @Nullable Expression where) {
            this(name, function, field, scale, where, null, false);
        }

        /** What it aggregates: the field or the expression, or null. */
        public @Nullable Expression findValue() {
            return field == null ? expression : Expression.createLeaf(Expression.Kind.FIELD, field);
        }
    }

    /** Whether {@code having} reads an included field, so that it selects among the events of one key and window end. */
    public boolean selectsEvents() {
        return Expression.streamFields(having).anyMatch(includedFields::contains);
    }

    public WindowRules removeIncludedFields() {
        return new WindowRules(extraKeyFields, where, aggregates, having, List.of(), computedKeys);
    }

    /** The expression of the key's part {@code name}, or null if that is an input field. */
    public @Nullable Expression findKeyExpression(String name) {
        return computedKeys.stream()
                .filter(key -> key.name.equals(name))
                .map(ComputedKey::value)
                .findFirst()
                .orElse(null);
    }

    public WindowRules replaceHaving(@Nullable Expression newHaving) {
        return new WindowRules(extraKeyFields, where, aggregates, newHaving, includedFields, computedKeys);
    }

    /** The input fields whose values are read as keys, apart from the stage's own key. */
    public Stream<String> streamDistinctFields() {
        return aggregates.stream()
                .filter(aggregate ->
                        aggregate.function == Function.COUNT_DISTINCT || aggregate.function == Function.PREVIOUS)
                .flatMap(aggregate -> Stream.ofNullable(aggregate.field));
    }

    /** The input fields that an expression, a numeric aggregate or a row reads, with repetitions. */
    public Stream<String> streamValueFields() {
        return Stream.of(
                        Expression.streamFields(where),
                        computedKeys.stream().flatMap(key -> Expression.streamFields(key.value)),
                        aggregates.stream().flatMap(aggregate -> Expression.streamFields(aggregate.where)),
                        aggregates.stream()
                                .flatMap(aggregate -> Expression.streamFields(
                                        aggregate.function == Function.COUNT_DISTINCT
                                                ? aggregate.expression
                                                : aggregate.findValue())),
                        includedFields.stream())
                .flatMap(fields -> fields);
    }
}
