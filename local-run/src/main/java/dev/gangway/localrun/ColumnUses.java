package dev.gangway.localrun;

import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.Expression.Kind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.OperandTypes;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How the rules of a job read one field. CSV has no types, so that decides what its cells mean. */
final class ColumnUses {
    enum Use {
        /** By any condition or numeric aggregate. */
        VALUE,
        /** In arithmetic, or in a comparison with a number. */
        NUMBER,
        /** By a sum, minimum or maximum. */
        AGGREGATED,
        /** In a comparison with another field. */
        PAIRED,
        /** In a comparison other than an equality, with another field or a string. */
        ORDERED,
        BOOLEAN,
        /** In a comparison with a string. */
        TEXT,
        /** By a distinct count or as a previous value, so every character matters. */
        DISTINCT,
        /** As text by {@code SUBSTRING}, by {@code LIKE} or beside a computed text, so every character matters too. */
        SPELLING,
        /** In an equality with a {@code SUBSTRING}. */
        EQUATED_WITH_SUBSTRING,
        /** In a comparison other than an equality with a previous value that is text. */
        ORDERED_BY_TEXT_RESULT
    }

    /**
     * A comparison of the field with a string, or with the field named {@code operand}.
     *
     * @param expectedSign the sign of the field minus the operand that satisfies it
     */
    record Comparison(String operand, boolean isField, int expectedSign) {
        boolean isOrdered() {
            return expectedSign != 0;
        }

        boolean isSatisfiedBy(int order) {
            return Integer.signum(order) == expectedSign;
        }
    }

    private final String field;
    private final Set<Use> uses = EnumSet.noneOf(Use.class);
    private final Set<String> comparedStrings = new HashSet<>();
    private final Set<Comparison> comparisons = new LinkedHashSet<>();

    ColumnUses(JobSpec job, String field) {
        this.field = field;
        for (JobSpec.Window window : job.windows()) {
            WindowRules rules = window.rules();
            if (rules != null) {
                addRules(rules, RowLayout.createLayout(job, window).havingTypes());
            }
        }
    }

    boolean hasUse(Use use) {
        return uses.contains(use);
    }

    boolean isComparedWith(String text) {
        return comparedStrings.contains(text);
    }

    boolean isEquatedWith(String text) {
        return comparisons.contains(new Comparison(text, false, 0));
    }

    Set<Comparison> getComparisons() {
        return comparisons;
    }

    private void addRules(WindowRules rules, OperandTypes havingTypes) {
        addExpression(rules.where(), OperandTypes.NONE);
        rules.computedKeys().forEach(key -> addExpression(key.value(), OperandTypes.NONE));
        if (rules.includedFields().contains(field)) {
            addExpression(rules.having(), havingTypes);
        }
        for (WindowRules.Aggregate aggregate : rules.aggregates()) {
            addExpression(aggregate.where(), OperandTypes.NONE);
            addExpression(aggregate.expression(), OperandTypes.NONE);
            if (field.equals(aggregate.field())) {
                uses.addAll(
                        aggregate.function().readsNumber() || aggregate.scale() != null
                                ? Set.of(Use.VALUE, Use.AGGREGATED)
                                : Set.of(Use.DISTINCT));
            }
        }
    }

    private void addExpression(@Nullable Expression node, OperandTypes types) {
        for (int index = 0; node != null && index < node.operands().size(); index++) {
            Expression operand = node.operands().get(index);
            if (operand.kind() != Kind.FIELD) {
                addExpression(operand, types);
            } else if (operand.text().equals(field)) {
                uses.add(Use.VALUE);
                if (node.kind() == Kind.EQUAL || node.kind() == Kind.LESS) {
                    addComparison(
                            node.kind() == Kind.EQUAL ? 0 : 2 * index - 1,
                            node.operands().get(1 - index),
                            types);
                } else if (node.kind() == Kind.SUBSTRING || node.kind() == Kind.LIKE) {
                    uses.add(Use.SPELLING);
                } else if (node.kind() != Kind.IS_NULL && !node.kind().readsTime()) {
                    uses.add(Use.NUMBER);
                }
            }
        }
    }

    /** The syntax tree has {@code TRUE} and {@code FALSE} as strings. */
    private void addComparison(int expectedSign, Expression other, OperandTypes types) {
        if (other.kind() == Kind.FIELD && types.readsTextResult(other)) {
            uses.add(expectedSign == 0 ? Use.SPELLING : Use.ORDERED_BY_TEXT_RESULT);
            return;
        }
        if (other.kind() == Kind.FIELD || other.kind() == Kind.STRING) {
            comparisons.add(new Comparison(other.text(), other.kind() == Kind.FIELD, expectedSign));
            if (expectedSign != 0) {
                uses.add(Use.ORDERED);
            }
        }
        switch (other.kind()) {
            case FIELD -> uses.add(Use.PAIRED);
            case STRING -> {
                comparedStrings.add(other.text());
                uses.add(other.text().equals("true") || other.text().equals("false") ? Use.BOOLEAN : Use.TEXT);
            }
            case SUBSTRING ->
                uses.addAll(
                        expectedSign == 0
                                ? Set.of(Use.TEXT, Use.SPELLING, Use.EQUATED_WITH_SUBSTRING)
                                : Set.of(Use.TEXT));
            default -> uses.add(Use.NUMBER);
        }
    }
}
