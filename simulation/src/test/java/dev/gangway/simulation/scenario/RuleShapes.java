package dev.gangway.simulation.scenario;

import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.job.WindowRules.Aggregate;
import dev.gangway.protocol.job.WindowRules.Function;
import java.util.List;
import java.util.stream.Stream;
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

    private static final List<Aggregate> MOMENT_AGGREGATES = List.of(
            new Aggregate("mean", Function.AVG, "payment.amount", 2, null),
            new Aggregate("spread", Function.STDDEV, "payment.amount", 2, DECLINED));
    private static final List<Aggregate> EARLIER_AGGREGATES = List.of(
            new Aggregate("mean", Function.AVG, "payment.amount", 2, null, null, true),
            new Aggregate("spread", Function.STDDEV, "payment.amount", 2, null, null, true),
            new Aggregate("high", Function.MAX, "payment.amount", 2, null, null, true),
            new Aggregate("shops", Function.COUNT_DISTINCT, "merchant_id", null, null, null, true),
            new Aggregate("spent", Function.SUM, "payment.amount", 2, null),
            new Aggregate("gap", Function.TIME_SINCE_PREVIOUS, null, null, DECLINED),
            new Aggregate("status", Function.PREVIOUS, "payment.status", null, null),
            new Aggregate("id", Function.PREVIOUS, "event_id", null, null),
            new Aggregate("amount", Function.PREVIOUS, "payment.amount", 2, null));

    private static final int VARIANT_COUNT = 7;

    private RuleShapes() {}

    /** {@code variant} selects the rules of the first stage, and the next stage has the next ones. An odd one gives a composite id. */
    static JobSpec addRules(JobSpec job, long variant) {
        JobSpec.Deduplicate ids = job.deduplicate();
        // The first part alone would make most events duplicates.
        return job.replaceStages(
                job.name(),
                ids == null || variant % 2 == 0
                        ? ids
                        : new JobSpec.Deduplicate(
                                "merchant_id", ids.retentionMs(), ids.outputTopic(), List.of(ids.keyField())),
                job.windows().stream()
                        .map(window -> addRules(window, variant + window.stageId()))
                        .toList());
    }

    /** The last two variants compare an event with earlier ones, which requires a row for each millisecond. */
    private static JobSpec.Window addRules(JobSpec.Window window, long number) {
        int variant = Math.floorMod(number, VARIANT_COUNT);
        if (variant < VARIANT_COUNT - 2) {
            return window.replaceRules(createRules(window, variant));
        }
        boolean selectsEvents = variant == VARIANT_COUNT - 1;
        List<Aggregate> aggregates = EARLIER_AGGREGATES;
        String having = "gap_SIZE IS NULL OR amount_SIZE >= mean_SIZE";
        if (selectsEvents) {
            // The corrections of a stage that has only sums start from its live totals.
            boolean hasOnlySums = number / VARIANT_COUNT % 3 == 0;
            aggregates = hasOnlySums ? aggregates.subList(0, 2) : aggregates;
            having = "payment.amount > mean_SIZE + spread_SIZE / 2"
                    + (hasOnlySums ? "" : " OR payment.status <> status_SIZE AND gap_SIZE < 50");
        }
        return new JobSpec.Window(
                window.stageId(),
                window.keyField(),
                window.sizesMs(),
                window.countFields(),
                1,
                JobSpec.Emit.ON_EVENT,
                window.outputTopic(),
                new WindowRules(
                        List.of(),
                        null,
                        aggregates,
                        parseHaving(window, having),
                        selectsEvents ? List.of("payment.amount", "payment.status") : List.of()));
    }

    /** {@code _SIZE} stands for the first size, which an update keeps. */
    private static Expression parseHaving(JobSpec.Window window, String text) {
        return ExpressionParser.parseCondition(
                text.replace("_SIZE", window.countFields().get(0).replace("count", "")));
    }

    private static WindowRules createRules(JobSpec.Window window, int variant) {
        Expression having = parseHaving(window, "count_SIZE NOT IN (2, 5)");

        List<String> includedFields =
                window.emit() == JobSpec.Emit.ON_EVENT ? List.of("event_id", "payment.amount") : List.of();
        return switch (variant) {
            case 0 ->
                new WindowRules(
                        List.of(),
                        null,
                        Stream.concat(NUMBER_AGGREGATES.stream(), MOMENT_AGGREGATES.stream())
                                .toList(),
                        null,
                        List.of());
            case 1 -> new WindowRules(List.of(), null, DISTINCT_AGGREGATES, having, List.of());
            case 2 ->
                new WindowRules(
                        List.of(),
                        null,
                        NUMBER_AGGREGATES,
                        window.slideMs() == 1 || includedFields.isEmpty()
                                ? null
                                : parseHaving(window, "payment.amount * count_SIZE >= spent_SIZE"),
                        includedFields);
            case 4 ->
                new WindowRules(
                        List.of("initial", "bucket"),
                        ExpressionParser.parseCondition("event_id NOT LIKE 'id-%7_' AND HOUR(event_time) < 24"),
                        COMPUTED_AGGREGATES,
                        parseHaving(window, "third_SIZE / NULLIF(count_SIZE - 2, 0) > -3.3"),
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
        return new Aggregate(name, function, null, scale, null, ExpressionParser.parseValue(value), false);
    }
}
