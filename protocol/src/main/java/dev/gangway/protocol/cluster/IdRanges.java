package dev.gangway.protocol.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An immutable set of ids, whose size depends on the gaps between them and not on their number.
 *
 * @param ranges sorted, and neither overlapping nor adjacent
 */
public record IdRanges(List<Range> ranges) {
    public static final IdRanges EMPTY = new IdRanges(List.of());

    /** Includes both ends. */
    public record Range(int firstId, int lastId) {}

    public boolean containsId(int id) {
        return ranges.stream().anyMatch(range -> range.firstId <= id && id <= range.lastId);
    }

    public IdRanges addId(int id) {
        return addRanges(new IdRanges(List.of(new Range(id, id))));
    }

    public IdRanges removeId(int id) {
        List<Range> remaining = new ArrayList<>();
        for (Range range : ranges) {
            if (range.firstId < id) {
                remaining.add(new Range(range.firstId, Math.min(range.lastId, id - 1)));
            }
            if (range.lastId > id) {
                remaining.add(new Range(Math.max(range.firstId, id + 1), range.lastId));
            }
        }
        return new IdRanges(List.copyOf(remaining));
    }

    public IdRanges addRanges(IdRanges other) {
        List<Range> sorted = new ArrayList<>(ranges);
        sorted.addAll(other.ranges);
        sorted.sort(Comparator.comparingInt(Range::firstId));
        List<Range> merged = new ArrayList<>();
        for (Range range : sorted) {
            Range previous = merged.isEmpty() ? null : merged.get(merged.size() - 1);
            if (previous == null || previous.lastId < range.firstId - 1) {
                merged.add(range);
            } else {
                merged.set(merged.size() - 1, new Range(previous.firstId, Math.max(previous.lastId, range.lastId)));
            }
        }
        return new IdRanges(List.copyOf(merged));
    }
}
