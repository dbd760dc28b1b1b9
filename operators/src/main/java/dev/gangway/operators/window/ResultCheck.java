package dev.gangway.operators.window;

import dev.gangway.operators.event.EventProblems;
import dev.gangway.operators.expression.Condition;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.ExceptionRows.Reason;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.RuleFields;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.OperandTypes;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.List;

/**
 * Reports an event whose value {@code having} could not use as the result of an aggregate that {@link WindowRules.Function#preservesValue preserves} it, such
 * as seconds in {@code HOUR(max_1h)}. It evaluates the tests with the event's own values as those results.
 */
final class ResultCheck {
    /** {@code result} is the argument for all sizes of the aggregate. */
    private record Input(
            RowLayout.Result type, EventValue value, Condition filter, FieldValue result, ByteWriter text) {}

    private final List<Input> inputs = new ArrayList<>();
    private final HavingCheck check;
    private final EventProblems ignoredProblems = new EventProblems();

    /** {@code inputTypes} are those of the event's values, and {@code includedIndexes} as for a {@link HavingCheck}. */
    ResultCheck(JobSpec job, JobSpec.Window window, RowLayout layout, OperandTypes inputTypes, int[] includedIndexes) {
        RuleFields fields = RuleFields.collectFields(job);
        OperandTypes types = layout.havingTypes();
        List<FieldValue> results = new ArrayList<>(HavingCheck.createResults(layout, true));
        List<String> names = new ArrayList<>();
        for (int index = 0; index < window.rules().aggregates().size(); index++) {
            WindowRules.Aggregate aggregate = window.rules().aggregates().get(index);
            Expression value = aggregate.findValue();
            if (value != null && aggregate.function().preservesValue()) {
                Input input = new Input(
                        layout.getResult(window, index),
                        new EventValue(value, aggregate.name(), fields, inputTypes),
                        new Condition(aggregate.where(), fields.valuePaths(), inputTypes),
                        new FieldValue(),
                        new ByteWriter(0));
                inputs.add(input);
                List<String> resultNames = window.countFields().stream()
                        .map(countField -> RowLayout.buildResultName(aggregate, countField))
                        .toList();
                for (int size = 0; size < resultNames.size(); size++) {
                    results.set((1 + index) * resultNames.size() + size, input.result);
                }
                names.addAll(resultNames);
                types = types.addResults(resultNames, value, inputTypes);
            }
        }
        check = new HavingCheck(
                job,
                window,
                layout,
                types,
                includedIndexes,
                results,
                (rules, test) -> Expression.streamFields(test).anyMatch(names::contains) && convertsValue(test));
    }

    /** Only a time function, a {@code SUBSTRING} or a boolean test reads a result as another type than its own. */
    private static boolean convertsValue(Expression node) {
        return node.kind().readsTime()
                || node.kind() == Expression.Kind.SUBSTRING
                || Condition.isBooleanLiteral(node)
                || node.operands().stream().anyMatch(ResultCheck::convertsValue);
    }

    void reportProblems(DecodedEvent event, EventProblems problems) {
        if (check.hasTests()) {
            inputs.forEach(input -> readResult(input, event));
            ignoredProblems.clearDetails();
            check.reportProblems(event, problems);
        }
    }

    private void readResult(Input input, DecodedEvent event) {
        input.result.setType(FieldValue.Type.NULL);
        if (!input.filter.isSatisfied(event.getValues())) {
            return;
        }
        if (input.type.isText()) {
            Key key = input.value.readKey(event, Reason.INVALID_VALUE, ignoredProblems);
            if (!key.isMissing()) {
                input.text.clear();
                key.writeText(input.text);
                input.result.setString(input.text.getArray(), 0, input.text.getLength());
            }
            return;
        }
        long number = input.value.readNumber(event, input.type.scale(), ignoredProblems);
        if (number != FieldValue.NO_NUMBER) {
            input.result.setNumber(number, input.type.scale());
        }
    }
}
