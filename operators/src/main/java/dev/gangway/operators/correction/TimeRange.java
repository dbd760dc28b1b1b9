package dev.gangway.operators.correction;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The effective times from {@code fromTime} up to, but not including, {@code toTime}. */
record TimeRange(long fromTime, long toTime) {
    /** Returns the union as disjoint ranges that are not empty, in increasing order. */
    static List<TimeRange> mergeRanges(List<TimeRange> ranges) {
        List<TimeRange> merged = new ArrayList<>();
        for (TimeRange range : ranges.stream()
                .sorted(Comparator.comparingLong(TimeRange::fromTime))
                .toList()) {
            TimeRange last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
            if (last != null && range.fromTime <= last.toTime) {
                merged.set(merged.size() - 1, new TimeRange(last.fromTime, Math.max(last.toTime, range.toTime)));
            } else if (range.fromTime < range.toTime) {
                merged.add(range);
            }
        }
        return merged;
    }

    static long sumDurationsMs(List<TimeRange> ranges) {
        return ranges.stream().mapToLong(range -> range.toTime - range.fromTime).sum();
    }
}
