package dev.gangway.protocol.job;

import static dev.gangway.protocol.job.JobSpecValidator.checkRange;
import static dev.gangway.protocol.job.JobSpecValidator.checkRule;
import static dev.gangway.protocol.job.JobSpecValidator.requireValue;
import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.job.Expression.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Checks the {@link WindowRules} of one window stage. Field types are checked only if the input has a schema. */
final class WindowRulesValidator {
    private static final int MAX_KEY_FIELD_COUNT = 8;
    private static final int MAX_AGGREGATE_COUNT = 16;
    private static final int MAX_INCLUDED_FIELD_COUNT = 8;
    private static final int MAX_EXPRESSION_DEPTH = 32;
    private static final Pattern AGGREGATE_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,63}");
    private static final Set<Kind> CONDITION_KINDS =
            Set.of(Kind.EQUAL, Kind.LESS, Kind.IS_NULL, Kind.NOT, Kind.AND, Kind.OR);
    private static final Schema NUMBER_TYPE = Schema.create(Schema.Type.LONG);

    /** Returns the type of a field, or null if it is unknown. Throws if there is no such field. */
    private interface FieldTypes {
        @Nullable
        Schema findType(String path, String field);
    }

    private final JobSpecValidator jobValidator;

    WindowRulesValidator(JobSpecValidator jobValidator) {
        this.jobValidator = jobValidator;
    }

    /** The key field and the sizes of {@code window} are valid. */
    void checkRules(String path, JobSpec job, JobSpec.Window window) {
        WindowRules rules = window.rules();
        checkSize(path + ".key", rules.extraKeyFields(), MAX_KEY_FIELD_COUNT - 1, MAX_KEY_FIELD_COUNT);
        rules.extraKeyFields().forEach(field -> jobValidator.checkKeyField(path + ".key", field));
        checkCondition(path + ".where", rules.where(), jobValidator::findFieldSchema);

        checkSize(path + ".aggregates", rules.aggregates(), MAX_AGGREGATE_COUNT, MAX_AGGREGATE_COUNT);
        for (int index = 0; index < rules.aggregates().size(); index++) {
            String aggregatePath = path + ".aggregates[" + index + "]";
            checkAggregate(aggregatePath, requireValue(rules.aggregates().get(index), aggregatePath));
        }

        checkSize(path + ".include", rules.includedFields(), MAX_INCLUDED_FIELD_COUNT, MAX_INCLUDED_FIELD_COUNT);
        rules.includedFields().forEach(field -> checkScalar(path + ".include", field));
        checkRule(
                rules.includedFields().isEmpty() || window.emit() == JobSpec.Emit.ON_EVENT,
                path + ".include",
                "requires emit: on_event, since no event causes a row of every_window");

        RowLayout layout = RowLayout.createLayout(job, window);
        checkLayout(path, layout);
        List<String> resultNames =
                layout.results().stream().map(RowLayout.Result::name).toList();
        checkCondition(path + ".having", rules.having(), (havingPath, field) -> {
            checkRule(
                    resultNames.contains(field),
                    havingPath,
                    "the row has no count or aggregate '" + field + "'; "
                            + NameSuggestions.suggestName(field, resultNames));
            // The counts precede the aggregates, and each has one result for every size.
            int index = resultNames.indexOf(field) / window.countFields().size() - 1;
            WindowRules.Aggregate aggregate =
                    index < 0 ? null : rules.aggregates().get(index);
            Schema type = aggregate == null || !aggregate.function().readsNumber()
                    ? null
                    : jobValidator.findFieldSchema(havingPath, requireNonNull(aggregate.field()));
            // An aggregate of a time has its unit.
            return type != null && AvroUnits.findTimeResolution(type) != null ? type : NUMBER_TYPE;
        });
    }

    private static void checkSize(String path, List<?> list, int maxSize, int reportedMaxSize) {
        checkRule(requireValue(list, path).size() <= maxSize, path, "expected at most " + reportedMaxSize + " entries");
    }

    private static void checkLayout(String path, RowLayout layout) {
        List<String> names = layout.listNames();
        int includedStart = names.size() - layout.includedFields().size();
        for (int index = 0; index < names.size(); index++) {
            int firstIndex = names.indexOf(names.get(index));
            String field = index >= includedStart
                    ? ".include"
                    : firstIndex < layout.keyFields().size() ? ".key" : ".aggregates";
            checkRule(
                    firstIndex == index,
                    path + field,
                    "'" + names.get(index) + "' is the name of another field of the count rows");
        }
        for (RowLayout.Result result : layout.results()) {
            checkRule(
                    result.scale() <= WindowRules.MAX_SCALE,
                    path + ".aggregates",
                    result.name() + " has scale=" + result.scale() + "; set a scale of at most "
                            + WindowRules.MAX_SCALE);
        }
    }

    private void checkAggregate(String path, WindowRules.Aggregate aggregate) {
        checkRule(
                AGGREGATE_NAME
                        .matcher(requireValue(aggregate.name(), path + ".name"))
                        .matches(),
                path + ".name",
                "expected up to 64 letters, digits and '_', not beginning with a digit");
        WindowRules.Function function = requireValue(aggregate.function(), path + ".function");
        checkCondition(path + ".where", aggregate.where(), jobValidator::findFieldSchema);
        if (aggregate.scale() != null) {
            checkRule(function.readsNumber(), path + ".scale", "only sum, min and max have a scale");
            checkRange(path + ".scale", aggregate.scale(), 0, WindowRules.MAX_SCALE);
        }
        if (function == WindowRules.Function.COUNT) {
            checkRule(aggregate.field() == null, path + ".field", "count takes no field; use where: FIELD IS NOT NULL");
            return;
        }
        String field = requireValue(aggregate.field(), path + ".field");
        if (function == WindowRules.Function.COUNT_DISTINCT) {
            jobValidator.checkKeyField(path + ".field", field);
            return;
        }
        Schema type = jobValidator.findFieldSchema(path + ".field", field);
        checkRule(
                type == null || AvroSchemas.isNumeric(type) || type.getType() == Schema.Type.STRING,
                path + ".field",
                "expected a number or a string, but '" + field + "' has the type " + type);
        checkRule(
                type == null
                        || aggregate.scale() != null
                        || (type.getType() != Schema.Type.FLOAT && type.getType() != Schema.Type.DOUBLE),
                path + ".scale",
                "missing; '" + field + "' is a floating-point number, so name its number of decimal places");
    }

    private void checkScalar(String path, String field) {
        Schema type = jobValidator.findFieldSchema(path, field);
        checkRule(
                type == null || isScalar(type),
                path,
                "expected a field with one scalar type, but '" + field + "' has the type " + type);
    }

    private static void checkCondition(String path, @Nullable Expression condition, FieldTypes fields) {
        if (condition != null) {
            checkNode(path, condition, true, 0, fields);
        }
    }

    /** Returns the type of a value, or null for a condition, a string literal or a field of unknown type. */
    private static @Nullable Schema checkNode(
            String path, Expression node, boolean isCondition, int depth, FieldTypes fields) {
        checkRule(depth <= MAX_EXPRESSION_DEPTH, path, "the condition is nested too deeply");
        Kind kind = requireValue(requireValue(node, path).kind(), path);
        String text = requireValue(node.text(), path);
        List<Expression> operands = requireValue(node.operands(), path);
        boolean hasValidOperandCount =
                switch (kind) {
                    case FIELD, NUMBER, STRING -> operands.isEmpty();
                    case IS_NULL, NOT -> operands.size() == 1;
                    case AND, OR -> !operands.isEmpty();
                    default -> operands.size() == 2;
                };
        checkRule(
                hasValidOperandCount && CONDITION_KINDS.contains(kind) == isCondition,
                path,
                "kind=" + kind + " with " + operands.size() + " operands is not valid here");
        boolean joinsConditions = kind == Kind.NOT || kind == Kind.AND || kind == Kind.OR;
        List<@Nullable Schema> types = new ArrayList<>();
        operands.forEach(operand -> types.add(checkNode(path, operand, joinsConditions, depth + 1, fields)));
        if (kind == Kind.ADD || kind == Kind.SUBTRACT || kind == Kind.EQUAL || kind == Kind.LESS) {
            checkTimeResolutions(path, types.get(0), types.get(1));
        }
        switch (kind) {
            case FIELD -> {
                Schema type = fields.findType(path, text);
                checkRule(type == null || isScalar(type), path, "'" + text + "' has no scalar type, but " + type);
                return type;
            }
            case NUMBER -> checkRule(Expression.isNumber(text), path, "'" + text + "' has too many digits");
            case ADD, SUBTRACT, MULTIPLY -> {
                checkComparable(path, operands.get(0), types.get(0), NUMBER_TYPE);
                checkComparable(path, operands.get(1), types.get(1), NUMBER_TYPE);
                // A product has no unit, since it is how a condition converts one.
                for (Schema type : types) {
                    if (kind != Kind.MULTIPLY && type != null && AvroUnits.findTimeResolution(type) != null) {
                        return type;
                    }
                }
            }
            case EQUAL, LESS -> {
                checkComparable(path, operands.get(0), types.get(0), types.get(1));
                checkComparable(path, operands.get(1), types.get(1), types.get(0));
            }
            default -> {}
        }
        return isCondition || kind == Kind.STRING ? null : NUMBER_TYPE;
    }

    /** A condition reads a time as the number that the record contains. */
    private static void checkTimeResolutions(String path, @Nullable Schema left, @Nullable Schema right) {
        String leftResolution = left == null ? null : AvroUnits.findTimeResolution(left);
        String rightResolution = right == null ? null : AvroUnits.findTimeResolution(right);
        checkRule(
                leftResolution == null || rightResolution == null || leftResolution.equals(rightResolution),
                path,
                "one operand is a time in " + leftResolution + ", and the other in " + rightResolution
                        + "; multiply the coarser one to convert it");
    }

    /** Refuses a comparison that no event can satisfy. */
    private static void checkComparable(
            String path, Expression operand, @Nullable Schema type, @Nullable Schema other) {
        String text = operand.text();
        if (type != null && !AvroSchemas.isNumeric(type)) {
            boolean isBinary = type.getType() == Schema.Type.BYTES || type.getType() == Schema.Type.FIXED;
            checkRule(!isBinary, path, "'" + text + "' has the type " + type + ", which allows only IS NULL");
            checkRule(
                    other == null || !AvroSchemas.isNumeric(other) || type.getType() == Schema.Type.STRING,
                    path,
                    "expected a number, but '" + text + "' has the type " + type);
        } else if (operand.kind() == Kind.STRING && other != null) {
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

    private static boolean isScalar(Schema type) {
        return switch (type.getType()) {
            case RECORD, ARRAY, MAP, UNION, NULL -> false;
            default -> true;
        };
    }
}
