package dev.gangway.operators.window;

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
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Applies the filters of a stage with {@link WindowRules} to an event, and encodes its key or its {@link TupleLayout tuple}. */
final class RuleProjection implements EventProjection {
    private static final Key NO_KEY = new Key().setMissing(MissingKeyCause.ABSENT);

    /** {@code fieldIndex} is an index of the event's rule keys for a distinct count, and otherwise of its values. */
    private record AggregateInput(
            WindowRules.Function function, String field, int fieldIndex, int scale, Condition filter) {}

    private final RuleFields fields;
    private final Condition filter;
    private final int[] keyIndexes;
    private final int[] includedIndexes;
    private final AggregateInput[] distinctInputs;
    private final AggregateInput[] numberInputs;
    private final boolean writesTuples;
    private final ByteWriter compositeContent = new ByteWriter(32);
    private final Key compositeKey = new Key();

    RuleProjection(JobSpec job, JobSpec.Window window) {
        fields = RuleFields.collectFields(job);
        WindowRules rules = window.rules();
        filter = new Condition(rules.where(), fields.valuePaths());
        keyIndexes = window.listKeyFields().stream()
                .mapToInt(fields.keyPaths()::indexOf)
                .toArray();
        includedIndexes = rules.includedFields().stream()
                .mapToInt(fields.valuePaths()::indexOf)
                .toArray();
        writesTuples = new TupleLayout(rules).hasTuples();

        RowLayout layout = RowLayout.createLayout(job, window);
        List<AggregateInput> distincts = new ArrayList<>();
        List<AggregateInput> numbers = new ArrayList<>();
        for (int index = 0; index < rules.aggregates().size(); index++) {
            WindowRules.Aggregate aggregate = rules.aggregates().get(index);
            boolean isDistinct = aggregate.function() == WindowRules.Function.COUNT_DISTINCT;
            String field = Objects.requireNonNullElse(aggregate.field(), "");
            (isDistinct ? distincts : numbers)
                    .add(new AggregateInput(
                            aggregate.function(),
                            field,
                            (isDistinct ? fields.keyPaths() : fields.valuePaths()).indexOf(field),
                            layout.getScale(window, index),
                            new Condition(aggregate.where(), fields.valuePaths())));
        }
        distinctInputs = distincts.toArray(AggregateInput[]::new);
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
        for (AggregateInput input : distinctInputs) {
            Key value = applyFilter(input.filter, values, problems) ? event.getRuleKey(input.fieldIndex) : NO_KEY;
            if (value.isMissing() && !value.getMissingCause().isNull()) {
                problems.addProblem(
                        ExceptionRows.Reason.INVALID_VALUE,
                        input.field,
                        value.getMissingCause().getDetail());
            }
            (value.isMissing() ? NO_KEY : value).writeEncoding(record);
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
        for (AggregateInput input : numberInputs) {
            long number = applyFilter(input.filter, values, problems)
                    ? readNumber(input, values, problems)
                    : FieldValue.NO_NUMBER;
            if (number == FieldValue.NO_NUMBER) {
                record.writeLong(TupleLayout.isAddend(input.function) ? 0 : FieldValue.NO_NUMBER);
            } else {
                record.writeLong(input.function == WindowRules.Function.MIN ? -number : number);
            }
        }
        Key.putTupleHeader(record.getArray(), start, record.getLength() - start);
    }

    private static boolean applyFilter(Condition condition, FieldValue[] values, EventProblems problems) {
        boolean satisfied = condition.isSatisfied(values);
        List<Condition.UnusableValue> unusableValues = condition.getUnusableValues();
        for (int index = 0; index < unusableValues.size(); index++) {
            Condition.UnusableValue value = unusableValues.get(index);
            problems.addProblem(
                    ExceptionRows.Reason.INVALID_VALUE, value.field(), "a condition expected " + value.expectedType());
        }
        return satisfied;
    }

    private Key selectKey(DecodedEvent event, EventProblems problems) {
        boolean complete = true;
        for (int index : keyIndexes) {
            if (event.getRuleKey(index).isMissing()) {
                problems.addMissingKey(fields.keyPaths().get(index), event.getRuleKey(index));
                complete = false;
            }
        }
        if (!complete || keyIndexes.length == 1) {
            return complete ? event.getRuleKey(keyIndexes[0]) : NO_KEY;
        }
        compositeContent.clear();
        for (int index : keyIndexes) {
            event.getRuleKey(index).writeEncoding(compositeContent);
        }
        if (compositeContent.getLength() <= Key.MAX_CONTENT_BYTES) {
            return compositeKey.setBytes(compositeContent.getArray(), 0, compositeContent.getLength());
        }
        compositeKey.setMissing(MissingKeyCause.TOO_LONG);
        problems.addMissingKey(
                Arrays.stream(keyIndexes).mapToObj(fields.keyPaths()::get).collect(Collectors.joining(", ")),
                compositeKey);
        return NO_KEY;
    }

    private static long readNumber(AggregateInput input, FieldValue[] values, EventProblems problems) {
        if (input.function == WindowRules.Function.COUNT) {
            return 1;
        }
        FieldValue value = values[input.fieldIndex];
        long number = value.parseNumber() ? value.toUnscaled(input.scale) : FieldValue.NO_NUMBER;
        if (number == FieldValue.NO_NUMBER && value.getType() != FieldValue.Type.NULL) {
            problems.addProblem(ExceptionRows.Reason.INVALID_VALUE, input.field, describeProblem(value, input.scale));
        }
        return number;
    }

    private static String describeProblem(FieldValue value, int scale) {
        if (!value.parseNumber()) {
            return "expected a number";
        }
        return value.toBigDecimal().stripTrailingZeros().scale() > scale
                ? "the number has more decimal places than scale=" + scale
                : "the number exceeds 64 bits at scale=" + scale;
    }
}
