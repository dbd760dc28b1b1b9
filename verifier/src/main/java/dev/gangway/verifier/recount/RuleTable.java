package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Scalars;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowFormat;
import dev.gangway.verifier.job.Rules;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The aggregates of one window stage for a share of its keys: for each key, aggregate and size, the multiset of values. */
final class RuleTable {
    /** The values in one window, and their sum. */
    private static final class Multiset {
        final TreeMap<Long, Integer> counts = new TreeMap<>();
        BigInteger sum = BigInteger.ZERO;
    }

    /** Indexed like {@link RowFormat#aggregateNames}; null if empty. */
    private final Long2ObjectOpenHashMap<@Nullable Multiset[]> windowsByKey = new Long2ObjectOpenHashMap<>();

    private final Rules rules;
    private final RowFormat format;
    private final int sizeCount;

    RuleTable(Job job, Job.Window window) {
        rules = window.rules();
        format = RowFormat.createFormat(job.source().schema(), window);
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

    /** Adds a copy's values, from {@code start}, to a window, or removes them if {@code delta} is -1. {@code sizeIndex} is in file order. */
    void addValues(long key, int sizeIndex, long[] values, int start, int delta) {
        @Nullable
        Multiset[] windows = windowsByKey.computeIfAbsent(
                key, unused -> new Multiset[format.aggregateNames().size()]);
        for (int aggregate = 0; aggregate < rules.aggregates().size(); aggregate++) {
            long value = values[start + aggregate];
            int index = aggregate * sizeCount + sizeIndex;
            if (value != RuleInput.NO_VALUE) {
                Multiset window = Objects.requireNonNullElseGet(windows[index], Multiset::new);
                window.counts.merge(value, delta, (count, added) -> count + added == 0 ? null : count + added);
                window.sum = window.sum.add(BigInteger.valueOf(value * delta));
                windows[index] = window.counts.isEmpty() ? null : window;
            }
        }
        if (Arrays.stream(windows).allMatch(Objects::isNull)) {
            windowsByKey.remove(key);
        }
    }

    /** Adds the aggregates to {@code row}, which has the counts. Returns whether the row satisfies {@code having}. */
    boolean completeRow(long key, long[] row) {
        Map<String, @Nullable Object> results = new HashMap<>();
        for (int index = 0; index < sizeCount; index++) {
            results.put(format.countNames().get(index), BigDecimal.valueOf(row[RowMatcher.COUNTS + index]));
        }
        @Nullable Multiset[] windows = windowsByKey.get(key);
        for (int index = 0; index < format.aggregateNames().size(); index++) {
            Rules.Aggregate aggregate = rules.aggregates().get(index / sizeCount);
            BigDecimal result = computeResult(aggregate, windows == null ? null : windows[index]);
            results.put(format.aggregateNames().get(index), result);
            row[RowMatcher.COUNTS + sizeCount + index] = encodeResult(result, aggregate.scale());
        }
        return rules.having().isSatisfied(results::get);
    }

    private static @Nullable BigDecimal computeResult(Rules.Aggregate aggregate, @Nullable Multiset window) {
        int scale = aggregate.scale();
        return switch (aggregate.operation()) {
            case COUNT, SUM -> new BigDecimal(window == null ? BigInteger.ZERO : window.sum, scale);
            case COUNT_DISTINCT -> BigDecimal.valueOf(window == null ? 0 : window.counts.size());
            case MIN -> window == null ? null : BigDecimal.valueOf(window.counts.firstKey(), scale);
            case MAX -> window == null ? null : BigDecimal.valueOf(window.counts.lastKey(), scale);
        };
    }
}
