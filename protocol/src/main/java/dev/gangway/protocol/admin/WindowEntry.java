package dev.gangway.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A window stage as an entry of a job file's {@code windows}, with the same names and syntax. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record WindowEntry(
        List<String> key,
        List<String> sizes,
        String slide,
        String emit,
        @Nullable String where,
        @Nullable List<Aggregate> aggregates,
        @Nullable String having,
        @Nullable List<String> include,
        String output) {

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Aggregate(
            String name,
            String function,
            @Nullable String field,
            @Nullable Integer scale,
            @Nullable String where,
            @Nullable Boolean excludeCurrent) {}

    public static WindowEntry createEntry(JobSpec.Window window) {
        WindowRules rules = window.rules();
        return new WindowEntry(
                window.listKeyFields().stream()
                        .map(name -> formatKeyPart(name, rules.findKeyExpression(name)))
                        .toList(),
                window.countFields().stream()
                        .map(name -> name.substring(name.indexOf('_') + 1))
                        .toList(),
                window.slideMs() + "ms",
                window.emit().name().toLowerCase(Locale.ROOT),
                formatCondition(rules.where()),
                rules.aggregates().isEmpty()
                        ? null
                        : rules.aggregates().stream()
                                .map(WindowEntry::createAggregate)
                                .toList(),
                formatCondition(rules.having()),
                rules.includedFields().isEmpty() ? null : rules.includedFields(),
                window.outputTopic());
    }

    private static Aggregate createAggregate(WindowRules.Aggregate aggregate) {
        Expression value = aggregate.findValue();
        return new Aggregate(
                aggregate.name(),
                aggregate.function().name().toLowerCase(Locale.ROOT),
                value == null ? null : formatValue(value),
                aggregate.scale(),
                formatCondition(aggregate.where()),
                (aggregate.excludesCurrent() && !aggregate.function().readsLatestEvent()) ? true : null);
    }

    private static String formatKeyPart(String name, @Nullable Expression value) {
        return value == null
                ? formatValue(Expression.createLeaf(Expression.Kind.FIELD, name))
                : formatValue(value) + " AS " + name;
    }

    /** A text without an operator, a parenthesis or a backtick is the name of a field. */
    private static String formatValue(Expression value) {
        if (value.kind() == Expression.Kind.FIELD) {
            return value.text().matches("[\\w.]+") ? value.text() : value.formatSql();
        }
        return value.operands().isEmpty() ? "(" + value.formatSql() + ")" : value.formatSql();
    }

    private static @Nullable String formatCondition(@Nullable Expression condition) {
        return condition == null ? null : condition.formatSql();
    }
}
