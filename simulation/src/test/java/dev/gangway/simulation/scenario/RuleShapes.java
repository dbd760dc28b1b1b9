package dev.gangway.simulation.scenario;

import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.job.WindowRules.Aggregate;
import dev.gangway.protocol.job.WindowRules.Function;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds rules to the window stages of a generated job. They read the optional field {@code payment}. */
final class RuleShapes {
    private static final Expression DECLINED = ExpressionParser.parseCondition("payment.status = 'declined'");
    private static final List<Aggregate> NUMBER_AGGREGATES = List.of(
            new Aggregate("spent", Function.SUM, "payment.amount", 2, null),
            new Aggregate("low", Function.MIN, "payment.amount", 2, DECLINED),
            new Aggregate("high", Function.MAX, "payment.amount", 2, null),
            new Aggregate("first", Function.MIN, "event_time", null, null),
            new Aggregate("declines", Function.COUNT, null, null, DECLINED));
    private static final List<Aggregate> DISTINCT_AGGREGATES = List.of(
            new Aggregate("cards", Function.COUNT_DISTINCT, "card_id", null, null),
            new Aggregate("spent", Function.SUM, "payment.amount", 2, null),
            new Aggregate("shops", Function.COUNT_DISTINCT, "merchant_id", null, DECLINED));
    /** Merchant 0 gives a division by zero, and most others a number with too many decimal places. */
    private static final List<Aggregate> COMPUTED_AGGREGATES = List.of(
            createComputed("share", Function.SUM, "payment.amount / merchant_id", 3),
            createComputed("third", Function.MAX, "ROUND(ABS(payment.amount) / 3, 1)", 1),
            createComputed("prefixes", Function.COUNT_DISTINCT, "SUBSTRING(payment.amount, 1, 2)", null));

    private static final int VARIANT_COUNT = 5;

    private RuleShapes() {}

    /** {@code variant} selects the rules of the first stage, and the next stage has the next ones. */
    static JobSpec addRules(JobSpec job, long variant) {
        return job.replaceStages(
                job.name(),
                job.deduplicate(),
                job.windows().stream()
                        .map(window -> window.replaceRules(createRules(window, variant + window.stageId())))
                        .toList());
    }

    private static WindowRules createRules(JobSpec.Window window, long variant) {
        Expression having = ExpressionParser.parseCondition(window.countFields().get(0) + " NOT IN (2, 5)");
        String suffix = window.countFields().get(0).replace("count", "");
        List<String> includedFields =
                window.emit() == JobSpec.Emit.ON_EVENT ? List.of("event_id", "payment.amount") : List.of();
        return switch (Math.floorMod(variant, VARIANT_COUNT)) {
            case 0 -> new WindowRules(List.of(), null, NUMBER_AGGREGATES, null, List.of());
            case 1 -> new WindowRules(List.of(), null, DISTINCT_AGGREGATES, having, List.of());
            case 2 -> new WindowRules(List.of(), null, NUMBER_AGGREGATES, null, includedFields);
            case 4 ->
                new WindowRules(
                        List.of("initial", "bucket"),
                        ExpressionParser.parseCondition("event_id NOT LIKE 'id-%7_' AND HOUR(event_time) < 24"),
                        COMPUTED_AGGREGATES,
                        ExpressionParser.parseCondition(
                                "third_SIZE / NULLIF(count_SIZE - 2, 0) > -3.3".replace("_SIZE", suffix)),
                        List.of(),
                        List.of(
                                new WindowRules.ComputedKey(
                                        "initial", ExpressionParser.parseValue("SUBSTRING(payment.status, 1, 1)")),
                                new WindowRules.ComputedKey(
                                        "bucket", ExpressionParser.parseValue("FLOOR(payment.amount / 4) % 2"))));
            default ->
                new WindowRules(
                        List.of("payment.status"),
                        ExpressionParser.parseCondition("payment.amount > 1.5"),
                        List.of(),
                        having,
                        List.of());
        };
    }

    private static Aggregate createComputed(String name, Function function, String value, @Nullable Integer scale) {
        return new Aggregate(name, function, null, scale, null, ExpressionParser.parseValue(value));
    }
}
