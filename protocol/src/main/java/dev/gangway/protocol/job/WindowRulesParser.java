package dev.gangway.protocol.job;

import dev.gangway.protocol.job.YamlField.Section;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the {@link WindowRules} of one entry of a job file's {@code windows}. */
final class WindowRulesParser {
    private WindowRulesParser() {}

    static WindowRules readRules(Section stage, List<String> extraKeyFields) {
        return new WindowRules(
                extraKeyFields,
                readCondition(stage, "where"),
                stage.findField("aggregates").map(YamlField::readList).orElse(List.of()).stream()
                        .map(WindowRulesParser::readAggregate)
                        .toList(),
                readCondition(stage, "having"),
                stage.findField("include").map(YamlField::readTexts).orElse(List.of()));
    }

    private static WindowRules.Aggregate readAggregate(YamlField field) {
        Section aggregate = field.readSection("name", "function", "field", "scale", "where");
        return new WindowRules.Aggregate(
                aggregate.requireField("name").readText(),
                aggregate.requireField("function").readEnum(WindowRules.Function.class),
                aggregate.findField("field").map(YamlField::readText).orElse(null),
                aggregate.findField("scale").map(YamlField::readInteger).orElse(null),
                readCondition(aggregate, "where"));
    }

    private static @Nullable Expression readCondition(Section section, String name) {
        YamlField field = section.findField(name).orElse(null);
        if (field == null) {
            return null;
        }
        String text = field.readText();
        try {
            return ExpressionParser.parseCondition(text);
        } catch (IllegalArgumentException e) {
            throw field.createFailure(String.valueOf(e.getMessage()));
        }
    }
}
