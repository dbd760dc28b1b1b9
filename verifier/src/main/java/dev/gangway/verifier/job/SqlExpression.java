package dev.gangway.verifier.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.verifier.format.Ratio;
import dev.gangway.verifier.format.Scalars;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.ExtractExpression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** A SQL condition or value, evaluated exactly on {@link Scalars}. Null stands for unknown. Thread-safe. */
public final class SqlExpression {
    public static final SqlExpression ALWAYS = new SqlExpression("TRUE", new Literal("true"), List.of());

    private static final List<String> EQUALITY_OPERATORS = List.of("=", "<>", "!=");

    /** An operand that is less than every string. */
    private static final Object LEAST_TEXT = new Object();

    private record Fields(Function<String, @Nullable Object> values, FieldTypes types) {}

    /** A truth value is the string {@code true} or {@code false}, like a boolean field. */
    private interface Term {
        Result evaluateTerm(Fields fields);

        /** Whether it is one of {@code names}, or a part of its text. */
        default boolean isTextOf(Set<String> names) {
            return false;
        }

        /** The fields of a value. */
        default Stream<String> streamNames() {
            return Stream.of();
        }
    }

    /**
     * A value, and whether it may depend on a field that is not null and does not fit its operator.
     *
     * @param readsUnusableValue whether there is such a field, even if another operand has decided the value
     */
    public record Result(@Nullable Object value, boolean hasUnusableValue, boolean readsUnusableValue) {
        Result(@Nullable Object value, boolean hasUnusableValue) {
            this(value, hasUnusableValue, hasUnusableValue);
        }

        public boolean isSatisfied() {
            return "true".equals(value);
        }
    }

    private record Literal(Object value) implements Term {
        @Override
        public Result evaluateTerm(Fields fields) {
            return new Result(value, false);
        }
    }

    private record Field(String name) implements Term {
        @Override
        public Result evaluateTerm(Fields fields) {
            Object value = fields.values.apply(name);
            return new Result(isTextOf(fields.types.uuidNames()) ? Scalars.normalizeUuid(value) : value, false);
        }

        @Override
        public boolean isTextOf(Set<String> names) {
            return names.contains(name);
        }

        @Override
        public Stream<String> streamNames() {
            return Stream.of(name);
        }
    }

    private record Call(String name, List<Term> arguments) implements Term {
        @Override
        public Result evaluateTerm(Fields fields) {
            List<Result> results = arguments.stream()
                    .map(argument -> argument.evaluateTerm(fields))
                    .toList();
            List<Object> values = results.stream()
                    .flatMap(result -> Stream.ofNullable(result.value))
                    .toList();
            boolean hasUnusableValue = results.stream().anyMatch(Result::hasUnusableValue);
            if (name.equals("NULLIF")) {
                Ratio first = Ratio.readRatio(results.get(0).value);
                return new Result(
                        "true".equals(computeResult("=", first, results.get(1).value)) ? null : first,
                        hasUnusableValue || values.stream().anyMatch(value -> Ratio.readRatio(value) == null));
            } else if (values.size() < results.size()) {
                return new Result(null, hasUnusableValue);
            }
            Object value = SqlFunctions.applyFunction(
                    name,
                    values,
                    arguments.get(0).isTextOf(fields.types.uuidNames()),
                    () -> streamNames().findAny().isPresent()
                            && streamNames().allMatch(fields.types.unitlessNames()::contains));
            return new Result(value, hasUnusableValue || value == null);
        }

        @Override
        public boolean isTextOf(Set<String> names) {
            return name.startsWith("SUBSTR") && arguments.get(0).isTextOf(names);
        }

        @Override
        public Stream<String> streamNames() {
            return arguments.stream().flatMap(Term::streamNames);
        }
    }

    private final String sql;
    private final Term root;
    private final List<String> fieldNames;

    private SqlExpression(String sql, Term root, List<String> fieldNames) {
        this.sql = sql;
        this.root = root;
        this.fieldNames = fieldNames;
    }

    /** Returns {@link #ALWAYS} for null. */
    public static SqlExpression parseCondition(@Nullable String sql) {
        List<String> fieldNames = new ArrayList<>();
        return sql == null ? ALWAYS : new SqlExpression(sql, compileTruth(parseNode(sql), fieldNames), fieldNames);
    }

    /** Parses the text of a key or of an aggregate's field. Without an operator, all of it is the name of a field. */
    public static SqlExpression parseValue(String sql) {
        List<String> fieldNames = new ArrayList<>();
        boolean hasOperator = sql.matches("(?s)(-|.*\\s-|.*[+*/%(`]).*");
        return new SqlExpression(
                sql, hasOperator ? compileTerm(parseNode(sql), fieldNames) : compileField(sql, fieldNames), fieldNames);
    }

    private static Object parseNode(String sql) {
        try {
            return new CCJSqlParser(new StringProvider(sql)).Expression();
        } catch (ParseException e) {
            throw new IllegalArgumentException("the job file has an invalid expression: " + sql, e);
        }
    }

    /** Returns the field's name if this is nothing but a field, and otherwise null. */
    public @Nullable String findField() {
        return root instanceof Field field ? field.name : null;
    }

    /** Whether a value that is more than a field is a string, and not a number. */
    public boolean yieldsText() {
        return root instanceof Call call && call.name.startsWith("SUBSTR");
    }

    /** Whether it is one of {@code names}, or a part of its text. */
    boolean isTextOf(Set<String> names) {
        return root.isTextOf(names);
    }

    public List<String> getFieldNames() {
        return fieldNames;
    }

    public Result evaluateExpression(Function<String, @Nullable Object> fields, FieldTypes types) {
        return root.evaluateTerm(new Fields(fields, types));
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
            return compileField(column.getFullyQualifiedName().replace("`", ""), names);
        } else if (node instanceof net.sf.jsqlparser.expression.Function call) {
            List<?> arguments = Objects.requireNonNullElse(call.getNamedParameters(), call.getParameters());
            return compileCall(call.getName(), arguments.stream(), names);
        } else if (node instanceof ExtractExpression extract) {
            return compileCall(extract.getName(), Stream.of(extract.getExpression()), names);
        } else if (node instanceof LikeExpression like) {
            Stream<?> arguments = Stream.of(like.getLeftExpression(), like.getRightExpression(), like.getEscape());
            return negateTerm(
                    like.isNot(), compileCall(like.getLikeKeyWord().name(), arguments.filter(Objects::nonNull), names));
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
            return compileCall(
                    String.valueOf(signed.getSign()), Stream.of(new LongValue(0), signed.getExpression()), names);
        } else if (node instanceof BinaryExpression binary) {
            String operator = binary.getStringExpression().replace("&&", "AND");
            boolean isLogical = operator.equals("AND") || operator.equals("OR");
            Object left = binary.getLeftExpression();
            Object right = binary.getRightExpression();
            if ("+-*/%".contains(operator)) {
                return compileCall(operator, Stream.of(left, right), names);
            }
            return isLogical
                    ? applyOperator(operator, compileTruth(left, names), compileTruth(right, names))
                    : applyOperator(operator, compileTerm(left, names), compileTerm(right, names));
        }
        return new Literal(readLiteral(node));
    }

    private static Term compileField(String name, List<String> names) {
        names.add(name);
        return new Field(name);
    }

    private static Term compileCall(String name, Stream<?> arguments, List<String> names) {
        return new Call(
                name.toUpperCase(Locale.ROOT),
                arguments.map(argument -> compileTerm(argument, names)).toList());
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
        String decisive = String.valueOf(operator.equals("OR"));
        boolean testsBoolean = EQUALITY_OPERATORS.contains(operator)
                && Stream.of(left, right).anyMatch(term -> term instanceof Literal literal && isBoolean(literal.value));
        return fields -> {
            Result first = left.evaluateTerm(fields);
            Result second = right.evaluateTerm(fields);
            boolean readsUnusableValue = first.readsUnusableValue || second.readsUnusableValue;
            if (isLogical
                    && Stream.of(first, second)
                            .anyMatch(result -> decisive.equals(result.value) && !result.hasUnusableValue)) {
                return new Result(decisive, false, readsUnusableValue);
            }
            Object value = computeResult(
                    operator,
                    convertOperand(operator, left, first.value, right, second.value, fields.types),
                    convertOperand(operator, right, second.value, left, first.value, fields.types));
            boolean isUnusable = first.value != null
                    && second.value != null
                    && (value == null || (testsBoolean && !(isBoolean(first.value) && isBoolean(second.value))));
            return new Result(
                    value,
                    isUnusable || first.hasUnusableValue || second.hasUnusableValue,
                    isUnusable || readsUnusableValue);
        };
    }

    /** Returns what stands for the {@code value} of {@code term} in a comparison with {@code other}. */
    private static @Nullable Object convertOperand(
            String operator,
            Term term,
            @Nullable Object value,
            Term other,
            @Nullable Object otherValue,
            FieldTypes types) {
        Object converted = value;
        if (term instanceof Field
                && value instanceof BigDecimal number
                && other.isTextOf(types.textResultNames())
                && otherValue instanceof String text) {
            String digits = SqlFunctions.readText(number);
            boolean isKey = digits != null && other instanceof Field && EQUALITY_OPERATORS.contains(operator);
            if (digits == null && Scalars.readNumber(text) == null) {
                return LEAST_TEXT;
            }
            converted = isKey || Scalars.readNumber(text) == null ? digits : number;
        }
        boolean isUuid = term.isTextOf(types.uuidNames());
        boolean isBesideUuid = other.isTextOf(types.uuidNames());
        if ((isUuid && term instanceof Call)
                || (isBesideUuid && other instanceof Call)
                || term.isTextOf(types.uuidPartNames())
                || other.isTextOf(types.uuidPartNames())) {
            return converted instanceof String text ? SqlFunctions.convertToLowerCase(text) : converted;
        }
        return isBesideUuid ? Scalars.normalizeUuid(converted) : converted;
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
        if (LEAST_TEXT.equals(left) || LEAST_TEXT.equals(right)) {
            return testOrder(operator, LEAST_TEXT.equals(left) ? -1 : 1);
        }
        if (left instanceof String first && right instanceof String second) {
            return testOrder(operator, Arrays.compareUnsigned(first.getBytes(UTF_8), second.getBytes(UTF_8)));
        }
        Ratio first = Ratio.readRatio(left);
        Ratio second = Ratio.readRatio(right);
        return first == null || second == null
                ? null
                : testOrder(operator, first.subtractRatio(second).getSign());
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
