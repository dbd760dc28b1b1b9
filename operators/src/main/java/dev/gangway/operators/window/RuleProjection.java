package dev.gangway.operators.window;

import static dev.gangway.operators.window.EventValue.NO_KEY;

import dev.gangway.operators.event.EventProblems;
import dev.gangway.operators.event.EventProjection;
import dev.gangway.operators.expression.Condition;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.ExceptionRows;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.MissingKeyCause;
import dev.gangway.operators.format.value.RuleFields;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.OperandTypes;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the filters of a stage with {@link WindowRules} to an event, and encodes its key or its {@link TupleLayout tuple}. */
final class RuleProjection implements EventProjection {
    /** {@code value} is null for a function without a field. */
    private record AggregateInput(
            RowLayout.Result type, @Nullable EventValue value, Condition filter) {}

    private final RuleFields fields;
    private final Condition filter;
    private final String keyNames;
    private final EventValue[] keyParts;
    private final int[] includedIndexes;
    private final AggregateInput[] keyInputs;
    private final AggregateInput[] numberInputs;
    private final HavingCheck havingCheck;
    private final @Nullable ResultCheck resultCheck;
    private final boolean writesTuples;
    private final boolean writesVersionMark;
    private final ByteWriter compositeContent = new ByteWriter(32);
    private final Key compositeKey = new Key();
    private final Key numberKey = new Key();

    /** Applies to each event the rules of its append time. */
    static EventProjection createProjection(JobSpec job, JobSpec.Window window) {
        DecodingRules rules = job.source().decoding().rules();
        RuleProjection current = new RuleProjection(job, window, true);
        if (rules.hasVersion8Rules(Watermarks.MIN)) {
            return current;
        }
        RuleProjection former = new RuleProjection(job, window, false);
        return (event, record, problems) -> (rules.hasVersion8Rules(event.getAppendTimeMs()) ? current : former)
                .projectEvent(event, record, problems);
    }

    private RuleProjection(JobSpec job, JobSpec.Window window, boolean hasVersion8Rules) {
        fields = RuleFields.collectFields(job);
        OperandTypes types =
                hasVersion8Rules ? OperandTypes.describeFields(job, fields.valuePaths()) : OperandTypes.NONE;
        WindowRules rules = window.rules();
        filter = new Condition(rules.where(), fields.valuePaths(), types);
        keyNames = window.describeKey();
        keyParts = window.listKeyFields().stream()
                .map(name -> new EventValue(
                        Objects.requireNonNullElse(
                                rules.findKeyExpression(name), Expression.createLeaf(Expression.Kind.FIELD, name)),
                        "key " + name,
                        fields,
                        types))
                .toArray(EventValue[]::new);
        includedIndexes = rules.includedFields().stream()
                .mapToInt(fields.valuePaths()::indexOf)
                .toArray();
        writesTuples = new TupleLayout(rules).hasTuples();
        writesVersionMark = hasVersion8Rules && includedIndexes.length > 0;

        RowLayout layout = RowLayout.createLayout(job, window);
        havingCheck = new HavingCheck(
                job,
                window,
                layout,
                hasVersion8Rules ? layout.havingTypes() : OperandTypes.NONE,
                includedIndexes,
                HavingCheck.createResults(layout, hasVersion8Rules),
                (definition, test) -> definition.selectsEvents());
        resultCheck = hasVersion8Rules ? new ResultCheck(job, window, layout, types, includedIndexes) : null;
        List<AggregateInput> keys = new ArrayList<>();
        List<AggregateInput> numbers = new ArrayList<>();
        for (int index = 0; index < rules.aggregates().size(); index++) {
            WindowRules.Aggregate aggregate = rules.aggregates().get(index);

            Expression value = aggregate.findValue();
            (TupleLayout.hasKeyValue(aggregate.function()) ? keys : numbers)
                    .add(new AggregateInput(
                            layout.getResult(window, index),
                            value == null
                                    ? null
                                    : new EventValue(value, "aggregate " + aggregate.name(), fields, types),
                            new Condition(aggregate.where(), fields.valuePaths(), types)));
        }
        keyInputs = keys.toArray(AggregateInput[]::new);
        numberInputs = numbers.toArray(AggregateInput[]::new);
    }

    @Override
    public void projectEvent(DecodedEvent event, ByteWriter record, EventProblems problems) {
        FieldValue[] values = event.getValues();
        Key key = applyFilter(filter, values, problems) ? selectKey(event, problems) : NO_KEY;
        if (!writesTuples || key.isMissing()) {
            key.writeEncoding(record);
            return;
        }
        int start = record.reserveBytes(Key.TUPLE_HEADER_BYTES);
        key.writeEncoding(record);
        for (AggregateInput input : keyInputs) {
            Key value = applyFilter(input.filter, values, problems) ? readKeyValue(input, event, problems) : NO_KEY;
            value.writeEncoding(record);
        }
        for (int index : includedIndexes) {
            if (!values[index].canWriteEncoding()) {
                problems.addProblem(
                        ExceptionRows.Reason.INVALID_VALUE,
                        fields.valuePaths().get(index),
                        "expected a scalar of at most " + Key.MAX_CONTENT_BYTES + " bytes");
            }
            values[index].writeEncoding(record);
        }
        if (writesVersionMark) {
            record.writeByte(TupleLayout.VERSION_MARK);
        }
        havingCheck.reportProblems(event, problems);
        if (resultCheck != null) {
            resultCheck.reportProblems(event, problems);
        }
        for (AggregateInput input : numberInputs) {
            long number = applyFilter(input.filter, values, problems)
                    ? readNumber(input, event, problems)
                    : FieldValue.NO_NUMBER;
            if (number == FieldValue.NO_NUMBER) {
                record.writeLong(TupleLayout.isAddend(input.type.function()) ? 0 : FieldValue.NO_NUMBER);
            } else {
                record.writeLong(input.type.function() == WindowRules.Function.MIN ? -number : number);
            }
        }
        Key.putTupleHeader(record.getArray(), start, record.getLength() - start);
    }

    private static boolean applyFilter(Condition condition, FieldValue[] values, EventProblems problems) {
        boolean satisfied = condition.isSatisfied(values);
        EventValue.reportValues(
                condition.getUnusableValues(), ExceptionRows.Reason.INVALID_VALUE, "a condition", problems);
        return satisfied;
    }

    private Key selectKey(DecodedEvent event, EventProblems problems) {
        if (keyParts.length == 1) {
            return keyParts[0].readKey(event, ExceptionRows.Reason.MISSING_KEY, problems);
        }
        boolean complete = true;
        compositeContent.clear();
        for (EventValue part : keyParts) {
            Key key = part.readKey(event, ExceptionRows.Reason.MISSING_KEY, problems);
            complete &= !key.isMissing();
            key.writeEncoding(compositeContent);
        }
        if (!complete) {
            return NO_KEY;
        } else if (compositeContent.getLength() <= Key.MAX_CONTENT_BYTES) {
            return compositeKey.setBytes(compositeContent.getArray(), 0, compositeContent.getLength());
        }
        compositeKey.setMissing(MissingKeyCause.TOO_LONG);
        problems.addMissingKey(keyNames, compositeKey);
        return NO_KEY;
    }

    private Key readKeyValue(AggregateInput input, DecodedEvent event, EventProblems problems) {
        if (input.value != null
                && (input.type.isText() || input.type.function() == WindowRules.Function.COUNT_DISTINCT)) {
            return input.value.readKey(event, ExceptionRows.Reason.INVALID_VALUE, problems);
        }
        long number = readNumber(input, event, problems);
        return number == FieldValue.NO_NUMBER ? NO_KEY : numberKey.setLong(number);
    }

    private static long readNumber(AggregateInput input, DecodedEvent event, EventProblems problems) {
        return input.value == null ? 1 : input.value.readNumber(event, input.type.scale(), problems);
    }
}
