package dev.gangway.operators.window;

import dev.gangway.operators.event.EventProblems;
import dev.gangway.operators.expression.Condition;
import dev.gangway.operators.format.encoder.ExceptionRows;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.OperandTypes;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports the included fields of an event that {@code having} cannot use. Only the source knows an event's offset, and it does not
 * know the results. So it evaluates each test by itself, with a substitute for every result.
 */
final class HavingCheck {
    private final JobSpec.Window window;
    private final List<FormerWindow> formerWindows;
    /** For the definitions whose {@code having} has tests to evaluate. */
    private final IdentityHashMap<WindowRules, List<Condition>> testsByRules = new IdentityHashMap<>();

    private final int[] includedIndexes;
    /** The results, and then the included fields. */
    private final FieldValue[] arguments;

    /**
     * @param includedIndexes the index of each included field among an event's values
     * @param results what stands for each result
     * @param testFilter selects the tests to evaluate
     */
    HavingCheck(
            JobSpec job,
            JobSpec.Window window,
            RowLayout layout,
            OperandTypes types,
            int[] includedIndexes,
            List<FieldValue> results,
            BiPredicate<WindowRules, Expression> testFilter) {
        this.window = window;
        this.includedIndexes = includedIndexes;
        formerWindows = job.listFormerWindows(window.stageId());
        List<String> names = RowCondition.listArgumentNames(window.rules(), layout);
        Stream.concat(formerWindows.stream().map(FormerWindow::window), Stream.of(window))
                .map(JobSpec.Window::rules)
                .forEach(rules -> testsByRules.put(
                        rules,
                        streamTests(rules.having())
                                .filter(test -> testFilter.test(rules, test))
                                .map(test -> new Condition(test, names, types))
                                .toList()));
        testsByRules.values().removeIf(List::isEmpty);
        arguments = results.toArray(new FieldValue[names.size()]);
    }

    /** 1 for each result. With {@code hasVersion8Rules} a text is null, since every included field can be compared with it. */
    static List<FieldValue> createResults(RowLayout layout, boolean hasVersion8Rules) {
        return layout.results().stream()
                .map(result -> !result.isText()
                        ? new FieldValue().setNumber(1, 0)
                        : hasVersion8Rules ? new FieldValue() : new FieldValue().setString(new byte[] {'1'}, 0, 1))
                .toList();
    }

    boolean hasTests() {
        return !testsByRules.isEmpty();
    }

    private static Stream<Expression> streamTests(@Nullable Expression node) {
        return node != null
                        && List.of(Expression.Kind.AND, Expression.Kind.OR, Expression.Kind.NOT)
                                .contains(node.kind())
                ? node.operands().stream().flatMap(HavingCheck::streamTests)
                : Stream.ofNullable(node);
    }

    void reportProblems(DecodedEvent event, EventProblems problems) {
        if (!hasTests()) {
            return;
        }
        for (int index = 0; index < includedIndexes.length; index++) {
            arguments[arguments.length - includedIndexes.length + index] = event.getValues()[includedIndexes[index]];
        }
        long effectiveTime = Math.max(event.getEventTimeMs(), event.getWatermark());
        for (Condition test : testsByRules.getOrDefault(
                FormerWindow.findRules(formerWindows, window, effectiveTime + 1), List.of())) {
            test.isSatisfied(arguments);
            EventValue.reportValues(
                    test.getUnusableValues(), ExceptionRows.Reason.INVALID_VALUE, "a condition", problems);
        }
    }
}
