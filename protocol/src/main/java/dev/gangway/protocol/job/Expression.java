package dev.gangway.protocol.job;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The syntax tree of a condition or a value, with SQL's three-valued logic. A job stores the tree and not the text, so that no
 * later parser can change its meaning.
 *
 * @param text the path of a field, or the value of a literal; otherwise empty
 */
@JsonFormat(shape = JsonFormat.Shape.OBJECT) // Jackson cannot read a recursive type in the array shape.
public record Expression(Kind kind, String text, List<Expression> operands) {
    /** The text of a number, in a literal or in an event. It has at most {@link #MAX_NUMBER_LENGTH} characters. */
    public static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]{1,3})?");

    public static final int MAX_NUMBER_LENGTH = 100;

    /** The other operators of SQL are rewritten to these. */
    public enum Kind {
        FIELD(""),
        NUMBER(""),
        STRING(""),
        ADD(" + "),
        SUBTRACT(" - "),
        MULTIPLY(" * "),
        EQUAL(" = "),
        LESS(" < "),
        IS_NULL(""),
        NOT(""),
        AND(" AND "),
        OR(" OR "),
        /** Exact, also for integers. */
        DIVIDE(" / "),
        REMAINDER(" % "),
        /** A value, a pattern, and optionally an escape character. */
        LIKE(""),
        /** This and the following are functions with the name of their kind. */
        SUBSTRING(", "),
        FLOOR(", "),
        ROUND(", "),
        ABS(", "),
        NULLIF(", "),
        HOUR(", "),
        DAY(", "),
        MONTH(", ");

        private final String separator;

        Kind(String separator) {
            this.separator = separator;
        }

        public boolean readsTime() {
            return this == HOUR || this == DAY || this == MONTH;
        }

        boolean isFunction() {
            return separator.equals(", ");
        }
    }

    public static Expression createLeaf(Kind kind, String text) {
        return new Expression(kind, text, List.of());
    }

    public static Expression createOperation(Kind kind, Expression... operands) {
        return new Expression(kind, "", List.of(operands));
    }

    public static boolean isNumber(String text) {
        return text.length() <= MAX_NUMBER_LENGTH && NUMBER.matcher(text).matches();
    }

    /** The fields that {@code expression} reads, with repetitions. */
    public static Stream<String> streamFields(@Nullable Expression expression) {
        if (expression == null) {
            return Stream.of();
        }
        return expression.kind == Kind.FIELD
                ? Stream.of(expression.text)
                : expression.operands.stream().flatMap(Expression::streamFields);
    }

    /** Whether a value is a string whatever the input is. */
    public boolean yieldsText() {
        return kind == Kind.STRING || kind == Kind.SUBSTRING;
    }

    /** SQL that parses to this tree. */
    public String formatSql() {
        return switch (kind) {
            case FIELD -> "`" + text.replace(".", "`.`") + "`";
            case NUMBER -> text;
            case STRING -> "'" + text.replace("'", "''") + "'";
            case IS_NULL -> "(" + operands.get(0).formatSql() + " IS NULL)";
            case NOT -> "(NOT " + operands.get(0).formatSql() + ")";
            case LIKE ->
                "(" + operands.get(0).formatSql() + " LIKE "
                        + operands.stream().skip(1).map(Expression::formatSql).collect(Collectors.joining(" ESCAPE "))
                        + ")";
            default ->
                operands.stream()
                        .map(Expression::formatSql)
                        .collect(Collectors.joining(kind.separator, kind.isFunction() ? kind + "(" : "(", ")"));
        };
    }
}
