package dev.gangway.protocol.job;

import dev.gangway.protocol.job.YamlField.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the {@link WindowRules} of one entry of a job file's {@code windows}. */
final class WindowRulesParser {
    /** Any other text is the name of a field, which may have spaces and hyphens. */
    private static final Pattern OPERATOR = Pattern.compile("[+*/%(`]|(^|\\s)-");

    private static final Pattern ALIAS = Pattern.compile("(?is)(.*\\S)\\s+AS\\s+(\\S+)");

    /** The names of a key's parts, and the expressions of those that have one. */
    record KeyParts(List<String> names, List<WindowRules.ComputedKey> computedKeys) {}

    private enum Flag {
        FALSE,
        TRUE
    }

    private WindowRulesParser() {}

    static KeyParts readKey(YamlField field) {
        KeyParts key = new KeyParts(new ArrayList<>(), new ArrayList<>());
        for (String text : field.readTexts()) {
            Matcher alias = ALIAS.matcher(text);
            boolean hasAlias =
                    isExpression(text) && alias.matches() && !alias.group(2).endsWith("`");
            Expression value = parseValue(field, hasAlias ? alias.group(1) : text);
            if (hasAlias == (value.kind() == Expression.Kind.FIELD)) {
                throw field.createFailure(
                        hasAlias
                                ? "only an expression has a name after AS"
                                : "an expression needs a name for the rows, as in: " + text + " AS name");
            } else if (hasAlias) {
                key.computedKeys.add(new WindowRules.ComputedKey(alias.group(2), value));
            }
            key.names.add(hasAlias ? alias.group(2) : value.text());
        }
        return key;
    }

    static WindowRules readRules(Section stage, KeyParts key) {
        return new WindowRules(
                List.copyOf(key.names.subList(1, key.names.size())),
                readCondition(stage, "where"),
                stage.findField("aggregates").map(YamlField::readList).orElse(List.of()).stream()
                        .map(WindowRulesParser::readAggregate)
                        .toList(),
                readCondition(stage, "having"),
                stage.findField("include").map(YamlField::readTexts).orElse(List.of()),
                List.copyOf(key.computedKeys));
    }

    private static WindowRules.Aggregate readAggregate(YamlField field) {
        Section aggregate = field.readSection("name", "function", "field", "scale", "where", "exclude_current");
        Optional<Expression> value = aggregate.findField("field").map(text -> parseValue(text, text.readText()));
        return new WindowRules.Aggregate(
                aggregate.requireField("name").readText(),
                aggregate.requireField("function").readEnum(WindowRules.Function.class),
                value.filter(node -> node.kind() == Expression.Kind.FIELD)
                        .map(Expression::text)
                        .orElse(null),
                aggregate.findField("scale").map(YamlField::readInteger).orElse(null),
                readCondition(aggregate, "where"),
                value.filter(node -> node.kind() != Expression.Kind.FIELD).orElse(null),
                aggregate.readEnum("exclude_current", Flag.FALSE) == Flag.TRUE);
    }

    private static @Nullable Expression readCondition(Section section, String name) {
        return section.findField(name)
                .map(field -> parseText(field, field.readText(), ExpressionParser::parseCondition))
                .orElse(null);
    }

    private static boolean isExpression(String text) {
        return OPERATOR.matcher(text).find();
    }

    private static Expression parseValue(YamlField field, String text) {
        return isExpression(text)
                ? parseText(field, text, ExpressionParser::parseValue)
                : Expression.createLeaf(Expression.Kind.FIELD, text);
    }

    private static Expression parseText(YamlField field, String text, Function<String, Expression> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw field.createFailure(String.valueOf(e.getMessage()));
        }
    }
}
