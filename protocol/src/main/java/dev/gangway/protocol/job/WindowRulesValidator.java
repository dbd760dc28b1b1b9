package dev.gangway.protocol.job;

import static dev.gangway.protocol.job.JobSpecValidator.checkRange;
import static dev.gangway.protocol.job.JobSpecValidator.checkRule;
import static dev.gangway.protocol.job.JobSpecValidator.requireValue;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.avro.Schema;

/** Checks the {@link WindowRules} of one window stage. Field types are checked only if the input has a schema. */
final class WindowRulesValidator {

    private static final int MAX_AGGREGATE_COUNT = 16;
    private static final int MAX_INCLUDED_FIELD_COUNT = 8;
    private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,63}");

    private final JobSpecValidator jobValidator;

    WindowRulesValidator(JobSpecValidator jobValidator) {
        this.jobValidator = jobValidator;
    }

    /** The sizes of {@code window} are valid. */
    void checkRules(String path, JobSpec job, JobSpec.Window window) {
        WindowRules rules = window.rules();
        checkSize(path + ".key", rules.extraKeyFields(), JobSpec.MAX_KEY_FIELD_COUNT - 1, JobSpec.MAX_KEY_FIELD_COUNT);
        for (WindowRules.ComputedKey key : rules.computedKeys()) {
            checkName(path + ".key", requireValue(key, path + ".key").name());
            checkRule(
                    window.listKeyFields().contains(key.name()),
                    path + ".key",
                    "'" + key.name() + "' is no part of the key");
            createInputValidator(path + ".key").checkKey(key.value());
        }
        window.streamPlainKeyFields().forEach(field -> jobValidator.checkKeyField(path + ".key", field));
        createInputValidator(path + ".where").checkCondition(rules.where());

        checkSize(path + ".aggregates", rules.aggregates(), MAX_AGGREGATE_COUNT, MAX_AGGREGATE_COUNT);
        for (int index = 0; index < rules.aggregates().size(); index++) {
            String aggregatePath = path + ".aggregates[" + index + "]";
            WindowRules.Aggregate aggregate = requireValue(rules.aggregates().get(index), aggregatePath);
            checkAggregate(aggregatePath, aggregate);
            // A longer slide would silently leave out the other events of that slide.
            checkRule(
                    !aggregate.excludesCurrent() || (window.emit() == JobSpec.Emit.ON_EVENT && window.slideMs() == 1),
                    aggregatePath,
                    "reads the events before a row's own, which requires slide: 1ms and emit: on_event");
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
        String havingPath = path + ".having";
        ExpressionValidator havingValidator = new ExpressionValidator(havingPath, field -> {
            if (rules.includedFields().contains(field)) {
                return jobValidator.findFieldSchema(havingPath, field);
            }
            checkRule(
                    resultNames.contains(field),
                    havingPath,
                    "the row has no count or aggregate '" + field + "'; "
                            + NameSuggestions.suggestName(field, resultNames)
                            + " (a field of the event must be listed in include)");
            if (layout.results().get(resultNames.indexOf(field)).isText()) {
                return ExpressionValidator.TEXT_RESULT_TYPE;
            }
            // The counts precede the aggregates, and each has one result for every size.
            int index = resultNames.indexOf(field) / window.countFields().size() - 1;
            WindowRules.Aggregate aggregate =
                    index < 0 ? null : rules.aggregates().get(index);
            Schema type = aggregate == null
                            || aggregate.function() == WindowRules.Function.COUNT_DISTINCT
                            || aggregate.field() == null
                    ? null
                    : jobValidator.findFieldSchema(havingPath, aggregate.field());
            // An aggregate of a time has its unit.
            return type != null && AvroUnits.findTimeResolution(type) != null ? type : ExpressionValidator.NUMBER_TYPE;
        });
        havingValidator.checkCondition(rules.having());
        if (!rules.selectsEvents()) {
            havingValidator.checkUuidLiterals(rules.having(), layout.havingTypes());
        }
        havingValidator.checkDivisors(
                rules.having(), window.countFields().get(window.sizesMs().indexOf(window.findLargestSizeMs())));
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
        checkName(path + ".name", aggregate.name());
        WindowRules.Function function = requireValue(aggregate.function(), path + ".function");
        createInputValidator(path + ".where").checkCondition(aggregate.where());
        if (aggregate.scale() != null) {
            checkRule(
                    function.readsNumber() || function == WindowRules.Function.PREVIOUS,
                    path + ".scale",
                    "only sum, min, max, avg, stddev and previous have a scale");
            checkRange(path + ".scale", aggregate.scale(), 0, WindowRules.MAX_SCALE);
        }
        if (function == WindowRules.Function.COUNT || function == WindowRules.Function.TIME_SINCE_PREVIOUS) {
            checkRule(
                    aggregate.findValue() == null,
                    path + ".field",
                    function.name().toLowerCase(Locale.ROOT) + " takes no field; use where: FIELD IS NOT NULL");
            return;
        }
        boolean readsNumber = function.readsNumber() || aggregate.scale() != null;
        if (aggregate.expression() != null) {
            checkRule(aggregate.field() == null, path + ".field", "expected either a field or an expression");
            if (readsNumber) {
                createInputValidator(path + ".field").checkValue(aggregate.expression());
                checkRule(
                        aggregate.scale() != null,
                        path + ".scale",
                        "missing; name the expression's number of decimal places");
            } else {
                createInputValidator(path + ".field").checkKey(aggregate.expression());
            }
            return;
        }
        String field = requireValue(aggregate.field(), path + ".field");
        Schema type = jobValidator.findFieldSchema(path + ".field", field);
        if (!readsNumber
                && (function == WindowRules.Function.COUNT_DISTINCT || type == null || !AvroSchemas.isNumeric(type))) {
            jobValidator.checkKeyField(path + ".field", field);
            return;
        }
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
                type == null || ExpressionValidator.isScalar(type),
                path,
                "expected a field with one scalar type, but '" + field + "' has the type " + type);
    }

    private static void checkName(String path, String name) {
        checkRule(
                NAME.matcher(requireValue(name, path)).matches(),
                path,
                "expected a name of up to 64 letters, digits and '_', not beginning with a digit");
    }

    private ExpressionValidator createInputValidator(String path) {
        return new ExpressionValidator(path, field -> jobValidator.findFieldSchema(path, field));
    }
}
