package dev.gangway.operators.window;

import dev.gangway.operators.expression.Condition;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.encoder.RowEncoder;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.OperandTypes;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.List;
import java.util.stream.Stream;

/** A stage's {@code having}, on the results and the included fields of a row. */
final class RowCondition {
    /** For a row without an event of its own, or whose tuple lacks the {@link TupleLayout#VERSION_MARK}. */
    private final Condition untypedCondition;

    private final Condition condition;
    private final int numberBytes;
    private final FieldValue[] arguments;
    /** The results that it reads. */
    private final int[] resultIndexes;

    private final boolean readsIncludedFields;
    private final ByteReader includedFields = new ByteReader();

    RowCondition(WindowRules rules, RowLayout layout) {
        List<String> names = listArgumentNames(rules, layout);
        untypedCondition = new Condition(rules.having(), names, OperandTypes.NONE);
        condition = new Condition(rules.having(), names, layout.havingTypes());
        numberBytes = new TupleLayout(rules).getNumberBytes();
        arguments = names.stream().map(name -> new FieldValue()).toArray(FieldValue[]::new);
        resultIndexes = Expression.streamFields(rules.having())
                .distinct()
                .mapToInt(names::indexOf)
                .filter(index -> index < layout.results().size())
                .toArray();
        readsIncludedFields = rules.selectsEvents();
    }

    /** The results, and then the included fields. */
    static List<String> listArgumentNames(WindowRules rules, RowLayout layout) {
        return Stream.concat(layout.results().stream().map(RowLayout.Result::name), rules.includedFields().stream())
                .toList();
    }

    /** It does not advance {@code included}. */
    boolean isSatisfied(RowResults results, ByteReader included, RowEncoder encoder) {
        for (int index : resultIndexes) {
            results.copyResult(index, arguments[index]);
        }
        if (!readsIncludedFields) {
            return untypedCondition.isSatisfied(arguments);
        }
        includedFields.wrapArray(included.getArray(), included.getPosition(), included.getRemaining());
        encoder.readIncludedFields(includedFields, arguments, results.lowWords.length);
        return (includedFields.getRemaining() > numberBytes ? condition : untypedCondition).isSatisfied(arguments);
    }
}
