package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.recount.RecountResult.PlainDifference;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Compares the rows of one window stage, for a share of its keys, with the plain recount, which counts by event time.
 *
 * <p>The plain recount also counts a late copy at the window ends after its event time, up to its effective time. So
 * exactly the key's rows at those window ends differ, and a row that the copy would have caused there is missing. The
 * class retains the keys of the rows that a late copy can still reach, in 8 bytes per row.
 */
final class PlainComparison {
    private record Rows(long windowEnd, LongArrayList keys) {}

    /** In increasing window order. */
    private final Deque<Rows> history = new ArrayDeque<>();
    /** For each key with new late copies: pairs of the first and the last window end that lack one. */
    private final Long2ObjectOpenHashMap<LongArrayList> rangesByKey = new Long2ObjectOpenHashMap<>();
    /** Hashes of key and window end. */
    private final LongSet changedRows = new LongOpenHashSet();

    private final LongSet missingRows = new LongOpenHashSet();
    private final Job.Window window;
    private final long largestSizeMs;
    private final long historyMs;
    private final long startFromMs;
    private long minRangeStart = Long.MAX_VALUE;

    /** A copy that is more than {@code historyMs} late is compared only with the rows of that period. */
    PlainComparison(Job.Window window, long historyMs, long startFromMs) {
        this.startFromMs = startFromMs;
        this.window = window;
        this.historyMs = historyMs;
        largestSizeMs = window.findLargestSizeMs();
    }

    void addRow(long key, long windowEnd) {
        if (history.isEmpty() || history.getLast().windowEnd() != windowEnd) {
            if (!history.isEmpty()) {
                history.getLast().keys().trim();
            }
            history.add(new Rows(windowEnd, new LongArrayList()));
        }
        history.getLast().keys().add(key);
    }

    void addLateCopy(long key, long eventTimeMs, long effectiveTimeMs) {
        long firstEnd = window.findNextWindowEnd(Math.max(eventTimeMs, startFromMs));
        long lastEnd = Math.min(Math.min(effectiveTimeMs, window.range().throughMs()), eventTimeMs + largestSizeMs);
        if (firstEnd > lastEnd) {
            return;
        }
        LongArrayList ranges = rangesByKey.computeIfAbsent(key, unused -> new LongArrayList());
        ranges.add(firstEnd);
        ranges.add(lastEnd);
        minRangeStart = Math.min(minRangeStart, firstEnd);
        long lastCausedEnd = window.emitsEveryWindow() ? lastEnd : window.findNextWindowEnd(eventTimeMs);
        for (long end = firstEnd; end <= lastCausedEnd; end += window.slideMs()) {
            missingRows.add(Hashes.hashPair(key, end));
        }
    }

    /** Requires every row through {@code horizonMs}, which is at least the effective time of every added copy. */
    void compareRowsThrough(long horizonMs) {
        for (Rows rows : history) {
            for (int index = 0;
                    rows.windowEnd() >= minRangeStart && index < rows.keys().size();
                    index++) {
                compareRow(rows.keys().getLong(index), rows.windowEnd());
            }
        }
        rangesByKey.clear();
        minRangeStart = Long.MAX_VALUE;
        while (!history.isEmpty() && history.getFirst().windowEnd() < horizonMs - historyMs) {
            history.removeFirst();
        }
    }

    private void compareRow(long key, long windowEnd) {
        LongArrayList ranges = rangesByKey.get(key);
        for (int index = 0; ranges != null && index < ranges.size(); index += 2) {
            if (windowEnd >= ranges.getLong(index) && windowEnd <= ranges.getLong(index + 1)) {
                changedRows.add(Hashes.hashPair(key, windowEnd));
                missingRows.remove(Hashes.hashPair(key, windowEnd));
                return;
            }
        }
    }

    PlainDifference getDifference() {
        return new PlainDifference(changedRows.size(), missingRows.size());
    }
}
