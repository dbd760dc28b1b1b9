package dev.gangway.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.FieldValue;
import dev.gangway.protocol.job.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Expression} compiled for one thread. Evaluating it allocates nothing unless a number exceeds 64 bits.
 *
 * <p>Two strings compare as text. If either operand is a number, both are read as numbers. A comparison is unknown if
 * that fails or an operand is null, and an unknown condition is not satisfied.
 */
public final class Condition {
    /** With this order, AND is the minimum, OR the maximum, and NOT the negation. */
    private static final int FALSE = -1;

    private static final int UNKNOWN = 0;
    private static final int TRUE = 1;

    private interface Predicate {
        int evaluateTruth(FieldValue[] fields);
    }

    private interface Operand {
        FieldValue evaluateValue(FieldValue[] fields);
    }

    private final List<String> fieldNames;
    private final @Nullable Predicate root;

    /** Every input satisfies a null {@code expression}. {@code fieldNames} names the arguments of {@link #isSatisfied}. */
    public Condition(@Nullable Expression expression, List<String> fieldNames) {
        this.fieldNames = fieldNames;
        root = expression == null ? null : compilePredicate(expression);
    }

    public boolean isSatisfied(FieldValue[] fields) {
        return root == null || root.evaluateTruth(fields) == TRUE;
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
            case EQUAL, LESS -> {
                Operand left = compileOperand(first);
                Operand right = compileOperand(node.operands().get(1));
                int expectedOrder = node.kind() == Expression.Kind.EQUAL ? 0 : -1;
                yield fields -> compareValues(left.evaluateValue(fields), right.evaluateValue(fields), expectedOrder);
            }
            default -> throw new IllegalArgumentException("kind=" + node.kind() + " is not a condition");
        };
    }

    /** One operand with {@code decisiveTruth} decides the result. */
    private Predicate compileJunction(Expression node, int decisiveTruth) {
        Predicate[] operands =
                node.operands().stream().map(this::compilePredicate).toArray(Predicate[]::new);
        return fields -> {
            int result = -decisiveTruth;
            for (int index = 0; index < operands.length && result != decisiveTruth; index++) {
                int truth = operands[index].evaluateTruth(fields);
                result = truth == -decisiveTruth ? result : truth;
            }
            return result;
        };
    }

    private static int compareValues(FieldValue left, FieldValue right, int expectedOrder) {
        int order;
        if (left.getType() == FieldValue.Type.STRING && right.getType() == FieldValue.Type.STRING) {
            order = left.compareStrings(right);
        } else if (left.parseNumber() && right.parseNumber()) {
            order = left.compareNumbers(right);
        } else {
            return UNKNOWN;
        }
        return Integer.signum(order) == expectedOrder ? TRUE : FALSE;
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
                return result.setType(FieldValue.Type.NULL);
            }
            return kind == Expression.Kind.MULTIPLY
                    ? result.setProduct(first, second)
                    : result.setSum(first, kind == Expression.Kind.ADD ? 1 : -1, second);
        };
    }
}
