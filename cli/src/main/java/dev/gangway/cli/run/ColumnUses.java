package dev.gangway.cli.run;

import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.Expression.Kind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How the rules of a job read one field. CSV has no types, so that decides what its cells mean. */
final class ColumnUses {
    enum Use {
        /** By any condition or numeric aggregate. */
        VALUE,
        /** In arithmetic, or in a comparison with a number. */
        NUMBER,
        /** In a comparison with another field. */
        PAIRED,
        /** In such a comparison other than an equality. */
        ORDERED,
        BOOLEAN,
        /** In a comparison with a string. */
        TEXT,
        DISTINCT
    }

    private final String field;
    private final Set<Use> uses = EnumSet.noneOf(Use.class);
    private final Set<String> comparedStrings = new HashSet<>();
    private final Set<String> pairedFields = new HashSet<>();

    ColumnUses(JobSpec job, String field) {
        this.field = field;
        for (JobSpec.Window window : job.windows()) {
            WindowRules rules = window.rules();
            if (rules != null) {
                addRules(rules);
            }
        }
    }

    boolean hasUse(Use use) {
        return uses.contains(use);
    }

    boolean isComparedWith(String text) {
        return comparedStrings.contains(text);
    }

    boolean isPairedWith(String otherField) {
        return pairedFields.contains(otherField);
    }

    private void addRules(WindowRules rules) {
        addExpression(rules.where());
        if (rules.includedFields().contains(field)) {
            addExpression(rules.having());
        }
        for (WindowRules.Aggregate aggregate : rules.aggregates()) {
            addExpression(aggregate.where());
            if (field.equals(aggregate.field())) {
                uses.add(aggregate.function() == WindowRules.Function.COUNT_DISTINCT ? Use.DISTINCT : Use.VALUE);
            }
        }
    }

    private void addExpression(@Nullable Expression node) {
        for (int index = 0; node != null && index < node.operands().size(); index++) {
            Expression operand = node.operands().get(index);
            if (operand.kind() != Kind.FIELD) {
                addExpression(operand);
            } else if (operand.text().equals(field)) {
                uses.add(Use.VALUE);
                if (node.kind() == Kind.EQUAL || node.kind() == Kind.LESS) {
                    addComparison(node.kind(), node.operands().get(1 - index));
                } else if (node.kind() != Kind.IS_NULL) {
                    uses.add(Use.NUMBER);
                }
            }
        }
    }

    /** The syntax tree has {@code TRUE} and {@code FALSE} as strings. */
    private void addComparison(Kind kind, Expression other) {
        switch (other.kind()) {
            case FIELD -> {
                pairedFields.add(other.text());
                uses.addAll(kind == Kind.LESS ? EnumSet.of(Use.PAIRED, Use.ORDERED) : EnumSet.of(Use.PAIRED));
            }
            case STRING -> {
                comparedStrings.add(other.text());
                uses.add(other.text().equals("true") || other.text().equals("false") ? Use.BOOLEAN : Use.TEXT);
            }
            default -> uses.add(Use.NUMBER);
        }
    }
}
