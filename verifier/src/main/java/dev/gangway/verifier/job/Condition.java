package dev.gangway.verifier.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.verifier.format.Scalars;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** A SQL condition, evaluated on {@link Scalars} with exact decimals. Null stands for unknown. Thread-safe. */
public final class Condition {
    public static final Condition ALWAYS = new Condition("TRUE", new Literal("true"), List.of());

    /** A truth value is the string {@code true} or {@code false}, like a boolean field. */
    private interface Term {
        Result evaluateTerm(Function<String, @Nullable Object> fields);
    }

    /** A value, and whether it may depend on a field that is not null and does not fit its operator. */
    public record Result(@Nullable Object value, boolean hasUnusableValue) {
        public boolean isSatisfied() {
            return "true".equals(value);
        }
    }

    private record Literal(Object value) implements Term {
        @Override
        public Result evaluateTerm(Function<String, @Nullable Object> fields) {
            return new Result(value, false);
        }
    }

    private final String sql;
    private final Term root;
    private final List<String> fieldNames;

    private Condition(String sql, Term root, List<String> fieldNames) {
        this.sql = sql;
        this.root = root;
        this.fieldNames = fieldNames;
    }

    /** Returns {@link #ALWAYS} for null. */
    public static Condition parseSql(@Nullable String sql) {
        if (sql == null) {
            return ALWAYS;
        }
        try {
            List<String> fieldNames = new ArrayList<>();
            return new Condition(
                    sql, compileTruth(new CCJSqlParser(new StringProvider(sql)).Expression(), fieldNames), fieldNames);
        } catch (ParseException e) {
            throw new IllegalArgumentException("the job file has an invalid condition: " + sql, e);
        }
    }

    public List<String> getFieldNames() {
        return fieldNames;
    }

    public boolean isSatisfied(Function<String, @Nullable Object> fields) {
        return evaluateCondition(fields).isSatisfied();
    }

    public Result evaluateCondition(Function<String, @Nullable Object> fields) {
        return root.evaluateTerm(fields);
    }

    @Override
    public String toString() {
        return sql;
    }

    private static Term compileTruth(Object node, List<String> names) {
        return applyOperator("=", compileTerm(node, names), new Literal("true"));
    }

    private static Term compileTerm(Object node, List<String> names) {
        if (node instanceof ParenthesedExpressionList<?> list) {
            return compileTerm(list.get(0), names);
        } else if (node instanceof Column column) {
            String name = column.getFullyQualifiedName().replace("`", "");
            names.add(name);
            return fields -> new Result(fields.apply(name), false);
        } else if (node instanceof NotExpression not) {
            return negateTerm(true, compileTruth(not.getExpression(), names));
        } else if (node instanceof IsNullExpression test) {
            Term operand = compileTerm(test.getLeftExpression(), names);
            return negateTerm(test.isNot() || test.isUseNotNull(), fields -> {
                Result result = operand.evaluateTerm(fields);
                return new Result(String.valueOf(result.value == null), result.hasUnusableValue);
            });
        } else if (node instanceof InExpression in) {
            Term operand = compileTerm(in.getLeftExpression(), names);
            Term result = new Literal("false");
            for (Object element : (List<?>) in.getRightExpression()) {
                result = applyOperator("OR", result, applyOperator("=", operand, compileTerm(element, names)));
            }
            return negateTerm(in.isNot(), result);
        } else if (node instanceof Between range) {
            Term operand = compileTerm(range.getLeftExpression(), names);
            return negateTerm(
                    range.isNot(),
                    applyOperator(
                            "AND",
                            applyOperator(">=", operand, compileTerm(range.getBetweenExpressionStart(), names)),
                            applyOperator("<=", operand, compileTerm(range.getBetweenExpressionEnd(), names))));
        } else if (node instanceof SignedExpression signed) {
            return applyOperator(
                    String.valueOf(signed.getSign()),
                    new Literal(BigDecimal.ZERO),
                    compileTerm(signed.getExpression(), names));
        } else if (node instanceof BinaryExpression binary) {
            String operator = binary.getStringExpression().replace("&&", "AND");
            boolean isLogical = operator.equals("AND") || operator.equals("OR");
            Object left = binary.getLeftExpression();
            Object right = binary.getRightExpression();
            return isLogical
                    ? applyOperator(operator, compileTruth(left, names), compileTruth(right, names))
                    : applyOperator(operator, compileTerm(left, names), compileTerm(right, names));
        }
        return new Literal(readLiteral(node));
    }

    private static Object readLiteral(Object node) {
        if (node instanceof LongValue || node instanceof DoubleValue) {
            return new BigDecimal(node.toString());
        } else if (node instanceof StringValue string) {
            return string.getValue().replace("''", "'");
        } else if (node instanceof BooleanValue flag) {
            return String.valueOf(flag.getValue());
        }
        throw new IllegalArgumentException("a condition of the job file has the unsupported part " + node);
    }

    private static Term negateTerm(boolean negates, Term term) {
        return negates ? applyOperator("=", term, new Literal("false")) : term;
    }

    private static Term applyOperator(String operator, Term left, Term right) {
        boolean isLogical = operator.equals("AND") || operator.equals("OR");
        Result decisive = new Result(String.valueOf(operator.equals("OR")), false);
        boolean testsBoolean = List.of("=", "<>", "!=").contains(operator)
                && Stream.of(left, right).anyMatch(term -> term instanceof Literal literal && isBoolean(literal.value));
        return fields -> {
            Result first = left.evaluateTerm(fields);
            Result second = right.evaluateTerm(fields);
            if (isLogical && (first.equals(decisive) || second.equals(decisive))) {
                return decisive;
            }
            Object value = computeResult(operator, first.value, second.value);
            boolean isUnusable = first.value != null
                    && second.value != null
                    && (value == null || (testsBoolean && !(isBoolean(first.value) && isBoolean(second.value))));
            return new Result(value, isUnusable || first.hasUnusableValue || second.hasUnusableValue);
        };
    }

    private static boolean isBoolean(Object value) {
        return value.equals("true") || value.equals("false");
    }

    private static @Nullable Object computeResult(String operator, @Nullable Object left, @Nullable Object right) {
        if (operator.equals("AND") || operator.equals("OR")) {
            String decisive = String.valueOf(operator.equals("OR"));
            if (decisive.equals(left) || decisive.equals(right)) {
                return decisive;
            }
            return left == null ? null : right;
        }
        boolean isArithmetic = "+-*".contains(operator);
        if (!isArithmetic && left instanceof String first && right instanceof String second) {
            return testOrder(operator, Arrays.compareUnsigned(first.getBytes(UTF_8), second.getBytes(UTF_8)));
        }
        BigDecimal first = Scalars.readNumber(left);
        BigDecimal second = Scalars.readNumber(right);
        if (first == null || second == null) {
            return null;
        }
        return switch (operator) {
            case "+" -> first.add(second);
            case "-" -> first.subtract(second);
            case "*" -> first.multiply(second);
            default -> testOrder(operator, first.compareTo(second));
        };
    }

    private static String testOrder(String operator, int order) {
        return String.valueOf(
                switch (operator) {
                    case "=" -> order == 0;
                    case "<>", "!=" -> order != 0;
                    case "<" -> order < 0;
                    case "<=" -> order <= 0;
                    case ">" -> order > 0;
                    case ">=" -> order >= 0;
                    default ->
                        throw new IllegalArgumentException("a condition has the unsupported operator " + operator);
                });
    }
}
