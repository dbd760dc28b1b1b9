package dev.gangway.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.protocol.job.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Expression} compiled for one thread. Evaluating it allocates nothing unless a number exceeds 64 bits, or a value is unusable.
 *
 * <p>Two strings compare as text. If either operand is a number, both are read as numbers. A comparison is unknown if
 * that fails or an operand is null, and an unknown condition is not satisfied.
 */
public final class Condition {
    /** With this order, AND is the minimum, OR the maximum, and NOT the negation. */
    private static final int FALSE = -1;

    private static final int UNKNOWN = 0;
    private static final int TRUE = 1;

    private static final FieldValue TRUE_VALUE = createString("true");
    private static final FieldValue FALSE_VALUE = createString("false");

    /** A field that has a value, but not one of {@code expectedType}. */
    public record UnusableValue(String field, String expectedType) {}

    private interface Predicate {
        int evaluateTruth(FieldValue[] fields);
    }

    private interface Operand {
        FieldValue evaluateValue(FieldValue[] fields);
    }

    private final List<String> fieldNames;
    private final List<UnusableValue> unusableValues = new ArrayList<>();
    private final @Nullable Predicate root;

    /** Every input satisfies a null {@code expression}. {@code fieldNames} names the arguments of {@link #isSatisfied}. */
    public Condition(@Nullable Expression expression, List<String> fieldNames) {
        this.fieldNames = fieldNames;
        root = expression == null ? null : compilePredicate(expression);
    }

    public boolean isSatisfied(FieldValue[] fields) {
        if (root == null) {
            return true;
        }
        unusableValues.clear();
        return root.evaluateTruth(fields) == TRUE;
    }

    /** The values on which the last result of {@link #isSatisfied} may depend. The next call overwrites the list. */
    public List<UnusableValue> getUnusableValues() {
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
            default -> throw new IllegalArgumentException("kind=" + node.kind() + " is not a condition");
        };
    }

    /** One operand with {@code decisiveTruth} decides the result. If it could use its values, no other value matters. */
    private Predicate compileJunction(Expression node, int decisiveTruth) {
        Predicate[] operands =
                node.operands().stream().map(this::compilePredicate).toArray(Predicate[]::new);
        return fields -> {
            int result = -decisiveTruth;
            int initialCount = unusableValues.size();
            for (Predicate operand : operands) {
                int previousCount = unusableValues.size();
                int truth = operand.evaluateTruth(fields);
                if (truth == decisiveTruth && unusableValues.size() == previousCount) {
                    while (unusableValues.size() > initialCount) {
                        unusableValues.remove(unusableValues.size() - 1);
                    }
                    return truth;
                }
                result = truth == -decisiveTruth || result == decisiveTruth ? result : truth;
            }
            return result;
        };
    }

    private Predicate compileComparison(Expression node) {
        Operand left = compileOperand(node.operands().get(0));
        Operand right = compileOperand(node.operands().get(1));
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
            } else if (first.parseNumber() && second.parseNumber()) {
                order = first.compareNumbers(second);
            } else {
                addUnusableValues(node, first, second);
                return UNKNOWN;
            }
            return Integer.signum(order) == expectedOrder ? TRUE : FALSE;
        };
    }

    /** The syntax tree has {@code TRUE} and {@code FALSE} as strings. */
    private static boolean isBooleanLiteral(Expression node) {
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

    /** Records the fields to which {@code operation} does not apply. A null operand explains the result by itself. */
    private void addUnusableValues(Expression operation, FieldValue first, FieldValue second) {
        if (first.getType() == FieldValue.Type.NULL || second.getType() == FieldValue.Type.NULL) {
            return;
        }
        boolean isComparison = operation.kind() == Expression.Kind.EQUAL || operation.kind() == Expression.Kind.LESS;
        for (int index = 0; index < 2; index++) {
            Expression operand = operation.operands().get(index);
            Expression other = operation.operands().get(1 - index);
            if (operand.kind() != Expression.Kind.FIELD) {
                continue;
            }
            if (isComparison && other.kind() == Expression.Kind.STRING) {
                unusableValues.add(
                        new UnusableValue(operand.text(), isBooleanLiteral(other) ? "true or false" : "a string"));
            } else if (!(index == 0 ? first : second).parseNumber()) {
                unusableValues.add(new UnusableValue(operand.text(), "a number"));
            }
        }
    }

    private Operand compileOperand(Expression node) {
        FieldValue result = new FieldValue();
        byte[] text = node.text().getBytes(UTF_8);
        switch (node.kind()) {
            case FIELD -> {
                int index = fieldNames.indexOf(node.text());
                return fields -> fields[index];
            }
            case NUMBER -> result.setNumberText(text, 0, text.length);
            case STRING -> result.setString(text, 0, text.length);
            default -> {
                return compileArithmetic(node, result);
            }
        }
        return fields -> result;
    }

    private Operand compileArithmetic(Expression node, FieldValue result) {
        Operand left = compileOperand(node.operands().get(0));
        Operand right = compileOperand(node.operands().get(1));
        Expression.Kind kind = node.kind();
        return fields -> {
            FieldValue first = left.evaluateValue(fields);
            FieldValue second = right.evaluateValue(fields);
            if (!first.parseNumber() || !second.parseNumber()) {
                addUnusableValues(node, first, second);
                return result.setType(FieldValue.Type.NULL);
            }
            return kind == Expression.Kind.MULTIPLY
                    ? result.setProduct(first, second)
                    : result.setSum(first, kind == Expression.Kind.ADD ? 1 : -1, second);
        };
    }
}
