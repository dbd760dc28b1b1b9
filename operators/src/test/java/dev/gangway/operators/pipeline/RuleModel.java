package dev.gangway.operators.pipeline;

import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.job.WindowRules.Function;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random rules over the fields of {@link Event#formatJson}, and their documented results, computed naively. */
final class RuleModel {
    private static final int SCALE = 2;
    private static final List<Function> FUNCTIONS = List.of(Function.values());
    private static final Expression DECLINED = ExpressionParser.parseCondition("payment.declined");

    private RuleModel() {}

    /** Each {@code where} selects the declined events, and each {@code having} the rows whose first count exceeds 1. */
    static JobSpec.Window addRules(JobSpec.Window window, Random random) {
        boolean hasEventRows = window.emit() == JobSpec.Emit.ON_EVENT;
        List<WindowRules.Aggregate> aggregates = new ArrayList<>();
        for (int count = random.nextInt(6); count > 0; count--) {
            Function function = FUNCTIONS.get(random.nextInt(FUNCTIONS.size()));
            if (function.readsLatestEvent() && !hasEventRows) {
                continue;
            }
            aggregates.add(new WindowRules.Aggregate(
                    "a" + count,
                    function,
                    function == Function.COUNT || function == Function.TIME_SINCE_PREVIOUS
                            ? null
                            : function.readsNumber() ? "payment.amount" : "payment.shop",
                    function.readsNumber() ? SCALE : null,
                    random.nextInt(3) == 0 ? DECLINED : null,
                    null,
                    hasEventRows && random.nextInt(3) == 0));
        }
        return window.replaceRules(new WindowRules(
                random.nextInt(4) == 0 ? List.of("region") : List.of(),
                random.nextInt(4) == 0 ? DECLINED : null,
                aggregates,
                random.nextInt(4) == 0
                        ? ExpressionParser.parseCondition(window.countFields().get(0) + " > 1")
                        : null,
                hasEventRows && random.nextInt(3) == 0 ? List.of("id") : List.of()));
    }

    /** The longest key leaves no space for a second part. */
    static boolean lacksKey(JobSpec.Window window, Event event) {
        return satisfiesFilter(window.rules().where(), event)
                && !window.rules().extraKeyFields().isEmpty()
                && event.key().length() == JobSpec.MAX_KEY_BYTES;
    }

    static boolean hasInvalidValue(JobSpec.Window window, Event event) {
        return event.hasInvalidAmount()
                && !lacksKey(window, event)
                && satisfiesFilter(window.rules().where(), event)
                && window.rules().aggregates().stream()
                        .anyMatch(aggregate ->
                                aggregate.function().readsNumber() && satisfiesFilter(aggregate.where(), event));
    }

    /** Each row as its record key, and its value from {@code window_end} on. */
    static List<String> listRows(JobSpec.Window window, List<Event> canonicalCopies, long historyStart) {
        WindowRules rules = window.rules();
        List<String> rows = new ArrayList<>();
        canonicalCopies.stream()
                .filter(copy -> satisfiesFilter(rules.where(), copy) && !lacksKey(window, copy))
                .collect(Collectors.groupingBy(copy -> rules.extraKeyFields().isEmpty()
                        ? copy.key()
                        : "[\"" + copy.key() + "\",\"" + copy.getRegion() + "\"]"))
                .forEach((key, copies) -> ContractModel.findWindowEnds(window, copies).stream()
                        .filter(windowEnd -> windowEnd - window.findLargestSizeMs() >= historyStart)
                        .forEach(windowEnd -> addRows(window, key, copies, windowEnd, rows)));
        return rows;
    }

    private static void addRows(
            JobSpec.Window window, String key, List<Event> copies, long windowEnd, List<String> rows) {
        List<List<Event>> windows = window.sizesMs().stream()
                .map(sizeMs -> copies.stream()
                        .filter(copy -> ContractModel.isCounted(copy, windowEnd, sizeMs))
                        .toList())
                .toList();
        if (window.rules().having() != null && windows.get(0).size() <= 1) {
            return;
        }
        StringBuilder row = new StringBuilder(key + " \"window_end\":" + windowEnd);
        for (int index = 0; index < windows.size(); index++) {
            row.append(",\"count_" + index + "\":" + windows.get(index).size());
        }
        for (WindowRules.Aggregate aggregate : window.rules().aggregates()) {
            for (int index = 0; index < windows.size(); index++) {
                row.append(",\"" + aggregate.name() + "_" + index + "\":"
                        + computeResult(aggregate, windows.get(index), windowEnd, window.slideMs()));
            }
        }
        if (window.rules().includedFields().isEmpty()) {
            rows.add(row + "}");
            return;
        }
        copies.stream()
                .filter(copy -> ContractModel.isCounted(copy, windowEnd, window.findLargestSizeMs())
                        && copy.effectiveTime() >= windowEnd - window.slideMs())
                .forEach(copy -> rows.add(row + ",\"id\":\"" + copy.id() + "\"}"));
    }

    private static Object computeResult(
            WindowRules.Aggregate aggregate, List<Event> window, long windowEnd, long slideMs) {
        List<Event> events = window.stream()
                .filter(event -> !aggregate.excludesCurrent() || event.effectiveTime() < windowEnd - slideMs)
                .filter(event -> satisfiesFilter(aggregate.where(), event))
                .toList();
        Stream<BigDecimal> amounts = events.stream().map(Event::getAmount).filter(Objects::nonNull);
        return switch (aggregate.function()) {
            case COUNT -> events.size();
            case SUM -> amounts.reduce(BigDecimal.valueOf(0, SCALE), BigDecimal::add);
            case MIN -> amounts.min(BigDecimal::compareTo).orElse(null);
            case MAX -> amounts.max(BigDecimal::compareTo).orElse(null);
            case COUNT_DISTINCT ->
                events.stream()
                        .map(Event::getShop)
                        .filter(Objects::nonNull)
                        .distinct()
                        .count();
            case AVG, STDDEV -> computeMoment(amounts.toList(), aggregate.function() == Function.STDDEV);
            case PREVIOUS ->
                events.stream()
                        .filter(event -> event.getShop() != null)
                        .max(Comparator.comparingLong((Event event) -> Math.floorDiv(event.eventTime(), slideMs))
                                .thenComparing(event -> String.valueOf(event.getShop())))
                        .map(event -> "\"" + event.getShop() + "\"")
                        .orElse(null);
            case TIME_SINCE_PREVIOUS ->
                events.stream()
                        .map(event -> windowEnd - slideMs - Math.floorDiv(event.eventTime(), slideMs) * slideMs)
                        .min(Long::compare)
                        .orElse(null);
        };
    }

    private static BigDecimal computeMoment(List<BigDecimal> amounts, boolean isDeviation) {
        if (amounts.size() < (isDeviation ? 2 : 1)) {
            return null;
        }
        MathContext precision = new MathContext(70);
        BigDecimal result = amounts.stream()
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .divide(BigDecimal.valueOf(amounts.size()), precision);
        if (isDeviation) {
            BigDecimal mean = result;
            result = amounts.stream()
                    .map(amount -> amount.subtract(mean).pow(2))
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .divide(BigDecimal.valueOf(amounts.size() - 1), precision)
                    .sqrt(new MathContext(40));
        }
        return result.setScale(SCALE + 4, RoundingMode.HALF_UP);
    }

    private static boolean satisfiesFilter(Expression where, Event event) {
        return where == null || event.isDeclined();
    }
}
