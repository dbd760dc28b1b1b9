package dev.gangway.protocol.job;

import static dev.gangway.protocol.job.JobSpecValidator.checkRule;
import static dev.gangway.protocol.job.JobSpecValidator.requireValue;

import dev.gangway.protocol.job.Expression.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Checks the structure and the types of the expressions at one path of a job file. */
final class ExpressionValidator {
    static final Schema NUMBER_TYPE = Schema.create(Schema.Type.LONG);

    /** Of a result that is text. Nothing could report one that is no number, so it is never read as one. */
    static final Schema TEXT_RESULT_TYPE = Schema.createEnum("Text", null, null, List.of());

    private static final Schema STRING_TYPE = Schema.create(Schema.Type.STRING);
    private static final Pattern OTHER_UUID_SPELLING =
            Pattern.compile("(?=.*[A-F{:])(urn:uuid:)?[-%_{}\\p{XDigit}]+|\\p{XDigit}{32}");
    private static final int MAX_DEPTH = 32;
    private static final int MAX_PATTERN_LENGTH = 256;
    private static final int MAX_POSITION = 1 << 20;
    private static final Set<Kind> CONDITION_KINDS =
            Set.of(Kind.EQUAL, Kind.LESS, Kind.LIKE, Kind.IS_NULL, Kind.NOT, Kind.AND, Kind.OR);

    private final String path;
    private final Function<String, @Nullable Schema> fieldTypes;

    /** {@code fieldTypes} returns null if the type is unknown, and throws if there is no such field. */
    ExpressionValidator(String path, Function<String, @Nullable Schema> fieldTypes) {
        this.path = path;
        this.fieldTypes = fieldTypes;
    }

    void checkCondition(@Nullable Expression condition) {
        if (condition != null) {
            checkNode(condition, true, 0);
        }
    }

    void checkValue(Expression value) {
        checkNode(value, false, 0);
        checkRule(Expression.streamFields(value).findAny().isPresent(), path, "the expression reads no field");
    }

    void checkKey(Expression value) {
        checkValue(value);
        checkRule(!hasQuotient(value), path, "expected an integer or a string, but a / b is exact; write FLOOR(a / b)");
    }

    /**
     * A row is no input record, so no exception could report its division by zero. {@code positiveField} is at least 1 in every row.
     * Requires a valid {@code node}.
     */
    void checkDivisors(@Nullable Expression node, String positiveField) {
        if (node == null) {
            return;
        }
        node.operands().forEach(operand -> checkDivisors(operand, positiveField));
        if (node.kind() == Kind.DIVIDE || node.kind() == Kind.REMAINDER) {
            Expression divisor = node.operands().get(1);
            checkRule(
                    divisor.kind() == Kind.NUMBER
                            || (divisor.kind() == Kind.NULLIF
                                    && isZero(divisor.operands().get(1)))
                            || divisor.equals(Expression.createLeaf(Kind.FIELD, positiveField)),
                    path,
                    "the divisor may be 0; write NULLIF(" + divisor.formatSql().replace("`", "")
                            + ", 0), with which such a row does not satisfy the comparison");
        }
    }

    /** A previous {@code uuid} has its canonical spelling, and only a row with an event of its own converts a literal to that. */
    void checkUuidLiterals(@Nullable Expression node, OperandTypes types) {
        if (node == null) {
            return;
        }
        node.operands().forEach(operand -> checkUuidLiterals(operand, types));
        if (node.operands().stream().anyMatch(types::readsUuid)) {
            for (Expression operand : node.operands()) {
                checkRule(
                        operand.kind() != Kind.STRING
                                || !OTHER_UUID_SPELLING.matcher(operand.text()).matches(),
                        path,
                        "write '" + operand.text() + "' in lower case with hyphens, as a previous uuid is");
            }
        }
    }

    /** Returns the type of a value, or null for a condition, a string literal or a field of unknown type. */
    private @Nullable Schema checkNode(Expression node, boolean isCondition, int depth) {
        checkRule(depth <= MAX_DEPTH, path, "the expression is nested too deeply");
        Kind kind = requireValue(requireValue(node, path).kind(), path);
        String text = requireValue(node.text(), path);
        List<Expression> operands = requireValue(node.operands(), path);
        checkRule(
                hasValidOperandCount(kind, operands.size()) && CONDITION_KINDS.contains(kind) == isCondition,
                path,
                kind + " with " + operands.size() + " operands is not valid here");
        boolean joinsConditions = kind == Kind.NOT || kind == Kind.AND || kind == Kind.OR;
        List<@Nullable Schema> types = new ArrayList<>();
        operands.forEach(operand -> types.add(checkNode(operand, joinsConditions, depth + 1)));
        if (kind == Kind.ADD || kind == Kind.SUBTRACT || kind == Kind.EQUAL || kind == Kind.LESS) {
            checkTimeResolutions(types.get(0), types.get(1));
        }
        switch (kind) {
            case FIELD -> {
                Schema type = fieldTypes.apply(text);
                checkRule(type == null || isScalar(type), path, "'" + text + "' has no scalar type, but " + type);
                return type;
            }
            case NUMBER -> checkRule(Expression.isNumber(text), path, "'" + text + "' has too many digits");
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, FLOOR, ROUND, ABS, NULLIF -> {
                return checkArithmetic(node, types);
            }
            case EQUAL, LESS -> {
                checkComparable(operands.get(0), types.get(0), types.get(1));
                checkComparable(operands.get(1), types.get(1), types.get(0));
            }
            case HOUR, DAY, MONTH -> checkTime(kind, operands.get(0), types.get(0));
            case LIKE -> {
                checkComparable(operands.get(0), types.get(0), null);
                checkPattern(operands.subList(1, operands.size()));
            }
            case SUBSTRING -> {
                checkComparable(operands.get(0), types.get(0), null);
                for (Expression position : operands.subList(1, operands.size())) {
                    checkInteger(position, "the start and the length of SUBSTRING", 1, MAX_POSITION);
                }
                return STRING_TYPE;
            }
            default -> {}
        }
        return isCondition || kind == Kind.STRING ? null : NUMBER_TYPE;
    }

    private static boolean hasValidOperandCount(Kind kind, int count) {
        return switch (kind) {
            case FIELD, NUMBER, STRING -> count == 0;
            case IS_NULL, NOT, FLOOR, ABS, HOUR, DAY, MONTH -> count == 1;
            case ROUND -> count == 1 || count == 2;
            case LIKE, SUBSTRING -> count == 2 || count == 3;
            case AND, OR -> count > 0;
            default -> count == 2;
        };
    }

    private Schema checkArithmetic(Expression node, List<@Nullable Schema> types) {
        Kind kind = node.kind();
        List<Expression> operands = node.operands();
        for (int index = 0; index < operands.size(); index++) {
            checkComparable(operands.get(index), types.get(index), NUMBER_TYPE);
        }
        if (kind == Kind.ROUND && operands.size() > 1) {
            checkInteger(operands.get(1), "the decimal places of ROUND", 0, WindowRules.MAX_SCALE);
        }
        boolean divides = kind == Kind.DIVIDE || kind == Kind.REMAINDER;
        checkRule(!divides || !isZero(operands.get(1)), path, "division by zero");
        // Where integers divide to an integer, as in PostgreSQL, this has another result.
        checkRule(
                kind != Kind.REMAINDER || !hasQuotient(operands.get(0)),
                path,
                "a / b keeps its fraction; write FLOOR(a / b) % c");
        // A product or a quotient has no unit, since it is how an expression converts one.
        for (Schema type : types) {
            if (kind != Kind.MULTIPLY && !divides && type != null && AvroUnits.findTimeResolution(type) != null) {
                return type;
            }
        }
        return NUMBER_TYPE;
    }

    private static boolean isZero(Expression node) {
        return node.kind() == Kind.NUMBER && new BigDecimal(node.text()).signum() == 0;
    }

    /** Whether a quotient reaches the value without being rounded to an integer. */
    private static boolean hasQuotient(Expression node) {
        return switch (node.kind()) {
            case DIVIDE -> true;
            case FLOOR, HOUR, DAY, MONTH, SUBSTRING -> false;
            case ROUND ->
                node.operands().size() > 1
                        && !isZero(node.operands().get(1))
                        && hasQuotient(node.operands().get(0));
            default -> node.operands().stream().anyMatch(ExpressionValidator::hasQuotient);
        };
    }

    private void checkInteger(Expression node, String subject, int min, int max) {
        int value =
                node.kind() == Kind.NUMBER && node.text().matches("[0-9]{1,9}") ? Integer.parseInt(node.text()) : -1;
        checkRule(
                value >= min && value <= max,
                path,
                "expected an integer from " + min + " to " + max + " as " + subject);
    }

    private void checkTime(Kind function, Expression operand, @Nullable Schema type) {
        checkComparable(operand, type, operand.yieldsText() ? null : NUMBER_TYPE);
        String resolution = type == null ? null : AvroUnits.findTimeResolution(type);
        checkRule(
                resolution == null || resolution.equals("millis"),
                path,
                function + " reads milliseconds, but its operand is a time in " + resolution
                        + "; convert it, as in micros / 1000");
    }

    /** {@code literals} has the pattern, and optionally the escape character. */
    private void checkPattern(List<Expression> literals) {
        String pattern = literals.get(0).text();
        checkRule(
                literals.stream().allMatch(literal -> literal.kind() == Kind.STRING)
                        && pattern.length() <= MAX_PATTERN_LENGTH,
                path,
                "expected a 'string' of up to " + MAX_PATTERN_LENGTH + " characters after LIKE");
        if (literals.size() > 1) {
            String escape = literals.get(1).text();
            checkRule(escape.length() == 1, path, "expected one character after ESCAPE");
            checkRule(
                    pattern.replaceAll("(?s)" + Pattern.quote(escape) + ".", "").indexOf(escape) < 0,
                    path,
                    "the pattern ends with its escape character");
        }
    }

    /** An expression reads a time as the number that the record contains. */
    private void checkTimeResolutions(@Nullable Schema left, @Nullable Schema right) {
        String leftResolution = left == null ? null : AvroUnits.findTimeResolution(left);
        String rightResolution = right == null ? null : AvroUnits.findTimeResolution(right);
        checkRule(
                leftResolution == null || rightResolution == null || leftResolution.equals(rightResolution),
                path,
                "one operand is a time in " + leftResolution + ", and the other in " + rightResolution
                        + "; multiply the coarser one to convert it");
    }

    /** Refuses a comparison that no event can satisfy. */
    private void checkComparable(Expression operand, @Nullable Schema type, @Nullable Schema other) {
        String text = operand.text();
        if (TEXT_RESULT_TYPE.equals(type)) {
            checkRule(
                    other == null || !AvroSchemas.isNumeric(other),
                    path,
                    "'" + text + "' is text; for a number, set the aggregate's scale");
        } else if (type != null && !AvroSchemas.isNumeric(type)) {
            boolean isBinary = type.getType() == Schema.Type.BYTES || type.getType() == Schema.Type.FIXED;
            checkRule(!isBinary, path, "'" + text + "' has the type " + type + ", which allows only IS NULL");
            checkRule(
                    other == null || !AvroSchemas.isNumeric(other) || type.getType() == Schema.Type.STRING,
                    path,
                    "expected a number, but '" + text + "' has the type " + type);
        } else if (operand.kind() == Kind.STRING && other != null && !TEXT_RESULT_TYPE.equals(other)) {
            checkRule(
                    !AvroSchemas.isNumeric(other) || Expression.isNumber(text),
                    path,
                    "expected a number; found '" + text + "'");
            List<String> symbols =
                    switch (other.getType()) {
                        case ENUM -> other.getEnumSymbols();
                        case BOOLEAN -> List.of("true", "false");
                        default -> List.of(text);
                    };
            checkRule(
                    symbols.contains(text),
                    path,
                    "the field never has the value '" + text + "'; " + NameSuggestions.suggestName(text, symbols));
        }
    }

    static boolean isScalar(Schema type) {
        return switch (type.getType()) {
            case RECORD, ARRAY, MAP, UNION, NULL -> false;
            default -> true;
        };
    }
}
