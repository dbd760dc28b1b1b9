package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.verifier.format.Ratio;
import dev.gangway.verifier.format.Scalars;
import dev.gangway.verifier.job.FieldTypes;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowFormat;
import dev.gangway.verifier.job.Rules;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The aggregates of one window stage for a share of its keys: for each key, aggregate and size, the multiset of values. */
final class RuleTable {
    /** The digits of a root after the decimal point. */
    private static final int ROOT_SCALE = 60;

    /** The values in one window. */
    private static final class Multiset {
        final TreeMap<Long, Integer> counts = new TreeMap<>();
        /** Only for an operation on the latest event. */
        final TreeMap<Long, LongArrayList> valuesBySlideEnd = new TreeMap<>();

        long size;
        BigInteger sum = BigInteger.ZERO;
        BigInteger squareSum = BigInteger.ZERO;
    }

    private record Change(long key, int index, long value, long slideEnd, int delta) {}

    /** The values of the current slide, for the aggregates that exclude it from its rows. */
    private final List<Change> deferredChanges = new ArrayList<>();

    /** Indexed like {@link RowFormat#aggregateNames}; null if empty. */
    private final Long2ObjectOpenHashMap<@Nullable Multiset[]> windowsByKey = new Long2ObjectOpenHashMap<>();

    private final Rules rules;
    private final RowFormat format;
    private final ValueTable valueTable;
    private final List<String> havingFields;
    private final FieldTypes rowTypes;
    private final int sizeCount;

    RuleTable(Job job, Job.Window window, ValueTable valueTable) {
        this.valueTable = valueTable;
        rules = window.rules();
        havingFields = rules.listHavingFields();
        format = RowFormat.createFormat(job.source().schema(), window);
        rowTypes = FieldTypes.describeRow(job.source(), window);
        sizeCount = window.sizesMs().size();
    }

    /** The number of longs after the counts of a row: the aggregates and, if there are included fields, their hash. */
    static int countRowLongs(Job.Window window) {
        Rules rules = window.rules();
        return rules.aggregates().size() * window.sizesMs().size()
                + (rules.includedFields().isEmpty() ? 0 : 1);
    }

    /** A result as a row's long: its unscaled value if that fits and has {@code scale}, and otherwise a hash. */
    static long encodeResult(@Nullable Object result, int scale) {
        if (result instanceof BigDecimal number
                && number.scale() == scale
                && number.unscaledValue().bitLength() < Long.SIZE) {
            return number.unscaledValue().longValue();
        }
        return result == null ? RuleInput.NO_VALUE : Scalars.hashScalar(result);
    }

    /**
     * Adds a copy's {@link RuleInput} longs, from {@code start}, to a window, or removes them if {@code delta} is -1. {@code sizeIndex} is in
     * file order.
     */
    void addValues(long key, int sizeIndex, long[] values, int start, int delta) {
        for (int aggregate = 0; aggregate < rules.aggregates().size(); aggregate++) {
            Change change = new Change(
                    key,
                    aggregate * sizeCount + sizeIndex,
                    values[start + RuleInput.VALUES + aggregate],
                    values[start + RuleInput.SLIDE_END],
                    delta);
            if (delta > 0 && rules.aggregates().get(aggregate).excludesCurrent()) {
                deferredChanges.add(change);
            } else {
                applyChange(change);
            }
        }
    }

    /** Call it after the rows of each window end. */
    void finishSlide() {
        deferredChanges.forEach(this::applyChange);
        deferredChanges.clear();
    }

    private void applyChange(Change change) {
        if (change.value == RuleInput.NO_VALUE) {
            return;
        }
        @Nullable
        Multiset[] windows = windowsByKey.computeIfAbsent(
                change.key, unused -> new Multiset[format.aggregateNames().size()]);
        Multiset window = Objects.requireNonNullElseGet(windows[change.index], Multiset::new);
        window.size += change.delta;
        switch (rules.aggregates().get(change.index / sizeCount).operation()) {
            case MIN, MAX, COUNT_DISTINCT ->
                window.counts.merge(
                        change.value, change.delta, (count, added) -> count + added == 0 ? null : count + added);
            case PREVIOUS, TIME_SINCE_PREVIOUS ->
                window.valuesBySlideEnd.compute(change.slideEnd, (unused, old) -> {
                    LongArrayList values = Objects.requireNonNullElseGet(old, LongArrayList::new);
                    if (change.delta > 0) {
                        values.add(change.value);
                    } else {
                        values.rem(change.value);
                    }
                    return values.isEmpty() ? null : values;
                });
            default -> {
                BigInteger addend = BigInteger.valueOf(change.value * change.delta);
                window.sum = window.sum.add(addend);
                window.squareSum = window.squareSum.add(addend.multiply(BigInteger.valueOf(change.value)));
            }
        }
        windows[change.index] = window.size == 0 ? null : window;
        if (Arrays.stream(windows).allMatch(Objects::isNull)) {
            windowsByKey.remove(change.key);
        }
    }

    /** Adds the aggregates to {@code row}, which has the counts. Returns all results by name, before any rounding. */
    Map<String, @Nullable Object> completeRow(long key, long windowEnd, long[] row) {
        Map<String, @Nullable Object> results = new HashMap<>();
        for (int index = 0; index < sizeCount; index++) {
            results.put(format.countNames().get(index), BigDecimal.valueOf(row[RowMatcher.COUNTS + index]));
        }
        @Nullable Multiset[] windows = windowsByKey.get(key);
        for (int index = 0; index < format.aggregateNames().size(); index++) {
            Rules.Aggregate aggregate = rules.aggregates().get(index / sizeCount);
            Object result = computeResult(aggregate, windows == null ? null : windows[index], windowEnd);
            results.put(format.aggregateNames().get(index), result);
            int scale = aggregate.getRowScale();
            row[RowMatcher.COUNTS + sizeCount + index] = encodeResult(
                    result instanceof Ratio ratio ? ratio.roundTo(scale, RoundingMode.HALF_UP) : result, scale);
        }
        return results;
    }

    /** {@code havingHash} is the {@link RuleInput#HAVING_HASH} of the row's event, if {@code having} reads its fields. */
    boolean satisfiesHaving(Map<String, @Nullable Object> results, long havingHash) {
        List<@Nullable Object> values = havingFields.isEmpty() ? List.of(false) : valueTable.getValues(havingHash);
        return rules.having()
                .evaluateExpression(
                        name -> havingFields.contains(name)
                                ? values.get(havingFields.indexOf(name))
                                : results.get(name),
                        Boolean.TRUE.equals(values.get(havingFields.size())) ? rowTypes : FieldTypes.NONE)
                .isSatisfied();
    }

    private @Nullable Object computeResult(Rules.Aggregate aggregate, @Nullable Multiset window, long windowEnd) {
        int scale = Objects.requireNonNullElse(aggregate.scale(), 0);
        if (window == null) {
            return List.of(Rules.Operation.COUNT, Rules.Operation.SUM, Rules.Operation.COUNT_DISTINCT)
                            .contains(aggregate.operation())
                    ? BigDecimal.valueOf(0, scale)
                    : null;
        }
        return switch (aggregate.operation()) {
            case COUNT, SUM -> new BigDecimal(window.sum, scale);
            case COUNT_DISTINCT -> BigDecimal.valueOf(window.counts.size());
            case MIN -> BigDecimal.valueOf(window.counts.firstKey(), scale);
            case MAX -> BigDecimal.valueOf(window.counts.lastKey(), scale);
            case AVG -> new Ratio(new BigDecimal(window.sum, scale), BigDecimal.valueOf(window.size));
            case STDDEV -> window.size < 2 ? null : computeDeviation(window, scale);
            case TIME_SINCE_PREVIOUS -> BigDecimal.valueOf(windowEnd - window.valuesBySlideEnd.lastKey());
            case PREVIOUS -> {
                LongArrayList values = window.valuesBySlideEnd.lastEntry().getValue();
                yield aggregate.isText()
                        ? values.longStream()
                                .mapToObj(hash -> String.valueOf(
                                        valueTable.getValues(hash).get(0)))
                                .max(Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned))
                                .orElseThrow()
                        : BigDecimal.valueOf(values.longStream().max().orElseThrow(), scale);
            }
        };
    }

    /** The variance is {@code spread / pairCount}. Its root is exact if it is rational. */
    private static Ratio computeDeviation(Multiset window, int scale) {
        BigInteger pairCount = BigInteger.valueOf(window.size).multiply(BigInteger.valueOf(window.size - 1));
        BigInteger spread =
                window.squareSum.multiply(BigInteger.valueOf(window.size)).subtract(window.sum.pow(2));
        BigInteger root = spread.multiply(pairCount)
                .multiply(BigInteger.TEN.pow(2 * ROOT_SCALE))
                .sqrt();
        return new Ratio(new BigDecimal(root, ROOT_SCALE + scale), new BigDecimal(pairCount));
    }
}
