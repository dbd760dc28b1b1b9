package dev.gangway.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.EpochTimes;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Fraction;
import dev.gangway.operators.format.value.TimeParser;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.OperandTypes;
import java.time.LocalDate;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * An {@link Expression} with a value, compiled for one thread. The result is null if an operand is null or unusable. Evaluating it
 * allocates nothing unless a number exceeds 64 bits, or a value is unusable.
 */
public final class ValueExpression {
    private static final int HOUR_MS = 3_600_000;
    private static final int DAY_HOURS = 24;
    private static final String OTHER_UNIT_CAUSE =
            "expected epoch milliseconds, but the number looks like seconds, microseconds or a date such as yyyyMMddHHmmss";

    interface Operand {
        /** The next call overwrites the result. */
        FieldValue evaluateValue(FieldValue[] fields);
    }

    private interface Arithmetic {
        /** A function of one number gets it twice. */
        void computeResult(Fraction result, Fraction first, Fraction second);
    }

    private final List<String> fieldNames;
    private final OperandTypes types;
    private final UnusableValues unusableValues;
    private final Operand root;

    /** {@code fieldNames} names the arguments of {@link #evaluateValue}. */
    public ValueExpression(Expression expression, List<String> fieldNames, OperandTypes types) {
        this(expression, fieldNames, types, new UnusableValues());
    }

    ValueExpression(Expression expression, List<String> fieldNames, OperandTypes types, UnusableValues unusableValues) {
        this.types = types;
        this.fieldNames = fieldNames;
        this.unusableValues = unusableValues;
        root = compileOperand(expression);
    }

    /** The next call overwrites the result, and {@link #getUnusableValues}. */
    public FieldValue evaluateValue(FieldValue[] fields) {
        unusableValues.truncateValues(0);
        return root.evaluateValue(fields);
    }

    public UnusableValues getUnusableValues() {
        return unusableValues;
    }

    /** Adds to the unusable values, without clearing them. */
    Operand getOperand() {
        return root;
    }

    private Operand compileOperand(Expression node) {
        byte[] text = node.text().getBytes(UTF_8);
        return switch (node.kind()) {
            case FIELD -> {
                int index = fieldNames.indexOf(node.text());
                Operand field = fields -> fields[index];
                yield types.readsUuid(node) ? compileUuid(field) : field;
            }
            case NUMBER -> compileLiteral(new FieldValue().setNumberText(text, 0, text.length));
            case STRING -> compileLiteral(new FieldValue().setString(text, 0, text.length));
            case ADD -> compileArithmetic(node, (result, first, second) -> result.setSum(first, 1, second));
            case SUBTRACT -> compileArithmetic(node, (result, first, second) -> result.setSum(first, -1, second));
            case MULTIPLY -> compileArithmetic(node, Fraction::setProduct);
            case DIVIDE -> compileArithmetic(node, Fraction::setQuotient);
            case REMAINDER -> compileArithmetic(node, Fraction::setRemainder);
            case ABS -> compileArithmetic(node, (result, first, second) -> result.setMagnitude(first));
            case FLOOR -> compileArithmetic(node, (result, first, second) -> result.setFloor(first));
            case ROUND -> {
                int scale = readInteger(node, 1, 0);
                yield compileArithmetic(node, (result, first, second) -> result.setRounded(first, scale));
            }
            case NULLIF -> compileNullIf(node);
            case HOUR -> compileTime(node.operands().get(0), hours -> Math.floorMod(hours, DAY_HOURS));
            case DAY ->
                compileTime(node.operands().get(0), hours -> findDate(hours).getDayOfMonth());
            case MONTH ->
                compileTime(node.operands().get(0), hours -> findDate(hours).getMonthValue());
            case SUBSTRING -> compileSubstring(node);
            default -> throw new IllegalArgumentException("kind=" + node.kind() + " is not a value");
        };
    }

    static Operand compileUuid(Operand operand) {
        TextConversions conversions = new TextConversions();
        return fields -> conversions.normalizeUuid(operand.evaluateValue(fields));
    }

    static Operand compileLowerCase(Operand operand) {
        TextConversions conversions = new TextConversions();
        return fields -> conversions.convertToLowerCase(operand.evaluateValue(fields));
    }

    private static Operand compileLiteral(FieldValue value) {
        return fields -> value;
    }

    private static int readInteger(Expression call, int index, int defaultValue) {
        return index < call.operands().size()
                ? Integer.parseInt(call.operands().get(index).text())
                : defaultValue;
    }

    /** A null operand explains the result by itself, so the other one is not reported then. */
    private Operand compileArithmetic(Expression node, Arithmetic arithmetic) {
        Expression leftNode = node.operands().get(0);
        Expression rightNode = node.operands().get(node.operands().size() - 1);
        Operand left = compileOperand(leftNode);
        Operand right = node.operands().size() > 1 ? compileOperand(rightNode) : null;
        boolean divides = node.kind() == Expression.Kind.DIVIDE || node.kind() == Expression.Kind.REMAINDER;
        FieldValue result = new FieldValue();
        return fields -> {
            FieldValue first = left.evaluateValue(fields);
            FieldValue second = right == null ? first : right.evaluateValue(fields);
            if (first.parseNumber() && second.parseNumber()) {
                if (!divides || second.getNumber().getSign() != 0) {
                    arithmetic.computeResult(result.prepareNumber(), first.getNumber(), second.getNumber());
                    return result;
                }
                unusableValues.addValue(rightNode, "divides by zero");
            } else if (first.getType() != FieldValue.Type.NULL && second.getType() != FieldValue.Type.NULL) {
                requireNumber(leftNode, first);
                requireNumber(rightNode, second);
            }
            return result.setType(FieldValue.Type.NULL);
        };
    }

    /** Returns whether {@code value} is a number, and reports any other that is not null. */
    private boolean requireNumber(Expression node, FieldValue value) {
        if (!value.parseNumber() && value.getType() != FieldValue.Type.NULL) {
            unusableValues.addValue(node, "expected a number");
        }
        return value.parseNumber();
    }

    private Operand compileNullIf(Expression node) {
        Operand left = compileOperand(node.operands().get(0));
        Operand right = compileOperand(node.operands().get(1));
        FieldValue result = new FieldValue();
        Fraction zero = new Fraction();
        return fields -> {
            FieldValue first = left.evaluateValue(fields);
            FieldValue second = right.evaluateValue(fields);
            boolean hasSecond = requireNumber(node.operands().get(1), second);
            if (!requireNumber(node.operands().get(0), first)
                    || (hasSecond && first.getNumber().compareWith(second.getNumber()) == 0)) {
                return result.setType(FieldValue.Type.NULL);
            }
            result.prepareNumber().setSum(first.getNumber(), 1, zero);
            return result;
        };
    }

    private static LocalDate findDate(long epochHours) {
        return LocalDate.ofEpochDay(Math.floorDiv(epochHours, DAY_HOURS));
    }

    /** {@code extractor} gets the hours since the epoch. */
    private Operand compileTime(Expression node, LongToIntFunction extractor) {
        Operand operand = compileOperand(node);
        boolean lacksUnit = types.lacksTimeUnit(node);
        TimeParser parser = new TimeParser();
        FieldValue result = new FieldValue();
        return fields -> {
            FieldValue time = operand.evaluateValue(fields);
            long timeMs = FieldValue.NO_NUMBER;
            if (time.parseNumber()) {
                result.prepareNumber().setFloor(time.getNumber());
                timeMs = result.toUnscaled(0);
                if (lacksUnit && timeMs != FieldValue.NO_NUMBER && EpochTimes.hasOtherUnit(timeMs)) {
                    unusableValues.addValue(node, OTHER_UNIT_CAUSE);
                    return result.setType(FieldValue.Type.NULL);
                }
            } else if (time.getType() == FieldValue.Type.STRING) {
                timeMs = parseTime(parser, time);
            }
            if (timeMs != FieldValue.NO_NUMBER) {
                return result.setNumber(extractor.applyAsInt(Math.floorDiv(timeMs, HOUR_MS)), 0);
            } else if (time.getType() != FieldValue.Type.NULL) {
                unusableValues.addValue(node, "expected epoch milliseconds, or ISO 8601 with an offset");
            }
            return result.setType(FieldValue.Type.NULL);
        };
    }

    private static long parseTime(TimeParser parser, FieldValue text) {
        try {
            return parser.parseTime(text.getText(), text.getTextStart(), text.getTextEnd() - text.getTextStart());
        } catch (MalformedDataException e) {
            return FieldValue.NO_NUMBER;
        }
    }

    private Operand compileSubstring(Expression node) {
        Operand operand = compileText(
                node.operands().get(0), compileOperand(node.operands().get(0)), unusableValues);
        int skippedCount = readInteger(node, 1, 1) - 1;
        int length = readInteger(node, 2, Integer.MAX_VALUE);
        FieldValue result = new FieldValue();
        return fields -> {
            FieldValue text = operand.evaluateValue(fields);
            if (text.getType() == FieldValue.Type.NULL) {
                return text;
            }
            byte[] array = text.getText();
            int start = LikePattern.skipCharacters(array, text.getTextStart(), text.getTextEnd(), skippedCount);
            return result.setString(array, start, LikePattern.skipCharacters(array, start, text.getTextEnd(), length));
        };
    }

    /** Converts the value of {@code operand} to a string or null. An integer is its decimal digits, as in a key. */
    static Operand compileText(Expression node, Operand operand, UnusableValues unusableValues) {
        FieldValue nullValue = new FieldValue();
        TextConversions conversions = new TextConversions();
        return fields -> {
            FieldValue value = operand.evaluateValue(fields);
            if (value.getType() == FieldValue.Type.STRING || value.getType() == FieldValue.Type.NULL) {
                return value;
            }
            FieldValue digits = conversions.formatInteger(value);
            if (digits == null) {
                unusableValues.addValue(node, "expected a string or an integer");
                return nullValue;
            }
            return digits;
        };
    }
}
