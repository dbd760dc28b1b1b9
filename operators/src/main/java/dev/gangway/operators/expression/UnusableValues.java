package dev.gangway.operators.expression;

import dev.gangway.protocol.job.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Why an evaluation could not use values that are not null. No cause contains a value. */
public final class UnusableValues {
    /** {@code cause} continues a sentence about the expression, as in "expected a number". */
    public record UnusableValue(String field, String cause) {}

    private final List<UnusableValue> values = new ArrayList<>();

    public int getCount() {
        return values.size();
    }

    public UnusableValue getValue(int index) {
        return values.get(index);
    }

    void addValue(Expression operand, String cause) {
        values.add(new UnusableValue(describeFields(operand), cause));
    }

    /** Keeps the first {@code count} values. */
    void truncateValues(int count) {
        while (values.size() > count) {
            values.remove(values.size() - 1);
        }
    }

    /** The fields that {@code expression} reads, or its text if there is none. */
    public static String describeFields(Expression expression) {
        String fields = Expression.streamFields(expression).distinct().collect(Collectors.joining(", "));
        return fields.isEmpty() ? expression.formatSql() : fields;
    }
}
