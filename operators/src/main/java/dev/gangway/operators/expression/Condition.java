package dev.gangway.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.expression.ValueExpression.Operand;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.OperandTypes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Expression} with a truth value, compiled for one thread.
 *
 * <p>Two strings compare as text. If either operand is a number, both are read as numbers. A comparison is unknown if
 * that fails or an operand is null, and an unknown condition is not satisfied. The {@link OperandTypes} add two rules: beside a
 * {@code uuid}, the spelling of neither operand matters; and a field can always be compared with a previous value that is text.
 */
public final class Condition {
    /** With this order, AND is the minimum, OR the maximum, and NOT the negation. */
    private static final int FALSE = -1;

    private static final int UNKNOWN = 0;
    private static final int TRUE = 1;

    private static final FieldValue TRUE_VALUE = createString("true");
    private static final FieldValue FALSE_VALUE = createString("false");

    private interface Predicate {
        int evaluateTruth(FieldValue[] fields);
    }

    private final List<String> fieldNames;
    private final OperandTypes types;
    private final UnusableValues unusableValues = new UnusableValues();
    private final @Nullable Predicate root;

    /** Every input satisfies a null {@code expression}. {@code fieldNames} names the arguments of {@link #isSatisfied}. */
    public Condition(@Nullable Expression expression, List<String> fieldNames, OperandTypes types) {
        this.types = types;
        this.fieldNames = fieldNames;
        root = expression == null ? null : compilePredicate(expression);
    }

    public boolean isSatisfied(FieldValue[] fields) {
        if (root == null) {
            return true;
        }
        unusableValues.truncateValues(0);
        return root.evaluateTruth(fields) == TRUE;
    }

    /** The values on which the last result of {@link #isSatisfied} may depend. The next call overwrites them. */
    public UnusableValues getUnusableValues() {
        return unusableValues;
    }

    private Predicate compilePredicate(Expression node) {
        Expression first = node.operands().get(0);
        return switch (node.kind()) {
            case AND -> compileJunction(node, FALSE);
            case OR -> compileJunction(node, TRUE);
            case NOT -> {
                Predicate operand = compilePredicate(first);
                yield fields -> -operand.evaluateTruth(fields);
            }
            case IS_NULL -> {
                Operand operand = compileOperand(first);
                yield fields -> operand.evaluateValue(fields).getType() == FieldValue.Type.NULL ? TRUE : FALSE;
            }
            case EQUAL, LESS -> compileComparison(node);
            case LIKE -> compileLike(node.operands());
            default -> throw new IllegalArgumentException("kind=" + node.kind() + " is not a condition");
        };
    }

    /** One operand with {@code decisiveTruth} decides the result. If it could use its values, no other value matters. */
    private Predicate compileJunction(Expression node, int decisiveTruth) {
        Predicate[] operands =
                node.operands().stream().map(this::compilePredicate).toArray(Predicate[]::new);
        return fields -> {
            int result = -decisiveTruth;
            int initialCount = unusableValues.getCount();
            for (Predicate operand : operands) {
                int previousCount = unusableValues.getCount();
                int truth = operand.evaluateTruth(fields);
                if (truth == decisiveTruth && unusableValues.getCount() == previousCount) {
                    unusableValues.truncateValues(initialCount);
                    return truth;
                }
                result = truth == -decisiveTruth || result == decisiveTruth ? result : truth;
            }
            return result;
        };
    }

    private Predicate compileComparison(Expression node) {
        Operand left = compileComparedOperand(node, 0);
        Operand right = compileComparedOperand(node, 1);
        TextResultOrder leftOrder = compileTextResultOrder(node, 0);
        TextResultOrder rightOrder = compileTextResultOrder(node, 1);
        int expectedOrder = node.kind() == Expression.Kind.EQUAL ? 0 : -1;
        boolean testsBoolean = expectedOrder == 0 && node.operands().stream().anyMatch(Condition::isBooleanLiteral);
        return fields -> {
            FieldValue first = left.evaluateValue(fields);
            FieldValue second = right.evaluateValue(fields);
            int order;
            if (first.getType() == FieldValue.Type.STRING && second.getType() == FieldValue.Type.STRING) {
                order = first.compareStrings(second);
                if (testsBoolean && !(isBoolean(first) && isBoolean(second))) {
                    addUnusableValues(node, first, second);
                }
            } else if (leftOrder != null && leftOrder.appliesTo(first, second)) {
                order = leftOrder.compareValues(first, second);
            } else if (rightOrder != null && rightOrder.appliesTo(second, first)) {
                order = -rightOrder.compareValues(second, first);
            } else if (first.parseNumber() && second.parseNumber()) {
                order = first.getNumber().compareWith(second.getNumber());
            } else {
                addUnusableValues(node, first, second);
                return UNKNOWN;
            }
            return Integer.signum(order) == expectedOrder ? TRUE : FALSE;
        };
    }

    private Operand compileComparedOperand(Expression comparison, int index) {
        Operand operand = compileOperand(comparison.operands().get(index));
        List<Expression> uuids =
                comparison.operands().stream().filter(types::readsUuid).toList();
        if (uuids.stream().anyMatch(types::readsUuidPart)) {
            return ValueExpression.compileLowerCase(operand);
        }
        return uuids.isEmpty() || types.readsUuid(comparison.operands().get(index))
                ? operand
                : ValueExpression.compileUuid(operand);
    }

    /** Returns null unless the operand at {@code index} is a field, and the other one reads a previous value as text. */
    private @Nullable TextResultOrder compileTextResultOrder(Expression comparison, int index) {
        Expression other = comparison.operands().get(1 - index);
        return comparison.operands().get(index).kind() == Expression.Kind.FIELD && types.readsTextResult(other)
                ? new TextResultOrder(comparison.kind() == Expression.Kind.EQUAL && !other.yieldsText())
                : null;
    }

    /** The syntax tree has {@code TRUE} and {@code FALSE} as strings. */
    public static boolean isBooleanLiteral(Expression node) {
        return node.kind() == Expression.Kind.STRING
                && (node.text().equals("true") || node.text().equals("false"));
    }

    private static boolean isBoolean(FieldValue text) {
        return text.compareStrings(TRUE_VALUE) == 0 || text.compareStrings(FALSE_VALUE) == 0;
    }

    private static FieldValue createString(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return new FieldValue().setString(bytes, 0, bytes.length);
    }

    /** Records the operands to which {@code comparison} does not apply. A null operand explains the result by itself. */
    private void addUnusableValues(Expression comparison, FieldValue first, FieldValue second) {
        if (first.getType() == FieldValue.Type.NULL || second.getType() == FieldValue.Type.NULL) {
            return;
        }
        for (int index = 0; index < 2; index++) {
            Expression operand = comparison.operands().get(index);
            Expression other = comparison.operands().get(1 - index);
            if (other.kind() == Expression.Kind.STRING) {
                unusableValues.addValue(
                        operand, isBooleanLiteral(other) ? "expected true or false" : "expected a string");
            } else if (operand.kind() != Expression.Kind.STRING && !(index == 0 ? first : second).parseNumber()) {
                unusableValues.addValue(operand, "expected a number");
            }
        }
    }

    private Predicate compileLike(List<Expression> operands) {
        Operand value = ValueExpression.compileText(operands.get(0), compileOperand(operands.get(0)), unusableValues);
        boolean ignoresCase = types.readsUuid(operands.get(0));
        Operand operand = ignoresCase ? ValueExpression.compileLowerCase(value) : value;
        LikePattern pattern = new LikePattern(
                operands.get(1).text(), operands.size() > 2 ? operands.get(2).text() : "", ignoresCase);
        return fields -> {
            FieldValue text = operand.evaluateValue(fields);
            if (text.getType() == FieldValue.Type.NULL) {
                return UNKNOWN;
            }
            return pattern.matchesText(text.getText(), text.getTextStart(), text.getTextEnd()) ? TRUE : FALSE;
        };
    }

    private Operand compileOperand(Expression node) {
        return new ValueExpression(node, fieldNames, types, unusableValues).getOperand();
    }
}
