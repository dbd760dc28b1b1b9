package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Job;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Computes the expected rows of one window stage for a share of its keys, and checks the received ones.
 *
 * <p>A canonical copy counts in a contiguous range of window ends: from the first one after its effective time to the
 * last one that is at most its event time plus the size. It is added at the start of that range and removed after it.
 */
final class WindowShard {
    static final int COPY_KEY = 0;
    static final int COPY_EVENT_TIME = 1;
    static final int COPY_EFFECTIVE_TIME = 2;
    static final int COPY_LENGTH = 3;

    /** Bounds the memory of the comparison with the plain recount for a job whose records do not expire. */
    private static final long MAX_COMPARED_LATENESS_MS = 300_000;

    /** The keys to decrement at each window end, and the position of the count in a row. */
    private record Size(long sizeMs, int rowIndex, TimeQueue removals) {}

    /** Pairs of key and event time, at the first window end that can count them. */
    private final TimeQueue additions = new TimeQueue();

    /** Largest first. */
    private final Size[] sizes;

    private final CountTable counts;
    private final Job.Window window;
    private final KeyOrderChecker orderChecker;
    private final RowMatcher matcher;
    private final PlainComparison plainComparison;
    private final long[] expectedRow;
    private final long startFromMs;
    private long lastWindowEnd;

    @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from being optimized away.
    private long prefetchedBits;

    WindowShard(Job job, Job.Window window, int maxKeyCount, Violations violations) {
        plainComparison = new PlainComparison(
                window,
                job.source().isBackfill()
                        ? 0
                        : job.deduplicate() != null ? job.findRetentionMs() : MAX_COMPARED_LATENESS_MS,
                job.source().startFromMs());
        startFromMs = job.source().startFromMs();
        this.window = window;
        sizes = IntStream.range(0, window.sizesMs().size())
                .mapToObj(index -> new Size(window.sizesMs().get(index), RowMatcher.COUNTS + index, new TimeQueue()))
                .sorted(Comparator.comparingLong(Size::sizeMs).reversed())
                .toArray(Size[]::new);
        counts = new CountTable(sizes.length);
        expectedRow = new long[RowMatcher.COUNTS + sizes.length];
        expectedRow[RowMatcher.LOCATION] = Locations.NONE;
        orderChecker = new KeyOrderChecker(window.outputTopic(), maxKeyCount, violations);
        matcher = new RowMatcher(window.outputTopic(), expectedRow.length, violations);
    }

    RowMatcher getMatcher() {
        return matcher;
    }

    String getTopic() {
        return window.outputTopic();
    }

    RecountResult.PlainDifference getPlainDifference() {
        return plainComparison.getDifference();
    }

    void addCanonicalCopy(long[] entries, int start) {
        if (entries[start + COPY_EFFECTIVE_TIME] > entries[start + COPY_EVENT_TIME]) {
            plainComparison.addLateCopy(
                    entries[start + COPY_KEY], entries[start + COPY_EVENT_TIME], entries[start + COPY_EFFECTIVE_TIME]);
        }
        LongArrayList list = additions.getOrCreateList(window.findNextWindowEnd(entries[start + COPY_EFFECTIVE_TIME]));
        list.add(entries[start + COPY_KEY]);
        list.add(entries[start + COPY_EVENT_TIME]);
    }

    void addReceivedRow(long[] entries, int start) {
        if (orderChecker.checkRow(entries, start)) {
            matcher.addReceivedRow(entries, start);
        }
    }

    /** Returns the next window end that may have a row, or {@link TimeQueue#EMPTY}. */
    long peekWindowEnd() {
        boolean hasOpenWindows = window.emitsEveryWindow() && !counts.isEmpty();
        return hasOpenWindows ? lastWindowEnd + window.slideMs() : additions.peekTimeMs();
    }

    /** Requires every canonical copy with an effective time below {@code horizonMs}. */
    void computeRowsThrough(long horizonMs) {
        for (long windowEnd = peekWindowEnd(); windowEnd <= horizonMs; windowEnd = peekWindowEnd()) {
            lastWindowEnd = windowEnd;
            matcher.matchReceivedThrough(windowEnd);
            for (int sizeIndex = sizes.length - 1; sizeIndex >= 0; sizeIndex--) {
                removeExpiredCopies(sizeIndex, windowEnd);
            }
            LongSet triggeredKeys = additions.peekTimeMs() == windowEnd
                    ? addCopies(additions.removeEarliestList(), windowEnd)
                    : LongSet.of();
            if (window.emitsEveryWindow()) {
                counts.forEachKey(this::expectRow);
            } else {
                triggeredKeys.forEach(this::expectRow);
            }
        }
        matcher.matchReceivedThrough(horizonMs);
        plainComparison.compareRowsThrough(horizonMs);
    }

    private void removeExpiredCopies(int sizeIndex, long windowEnd) {
        TimeQueue removals = sizes[sizeIndex].removals();
        while (removals.peekTimeMs() <= windowEnd) {
            LongArrayList keys = removals.removeEarliestList();
            prefetchCounts(keys, 1);
            for (int index = 0; index < keys.size(); index++) {
                counts.addToCount(keys.getLong(index), sizeIndex, -1);
            }
        }
    }

    /** Returns the keys of the copies that the largest size counts. */
    private LongSet addCopies(LongArrayList copies, long windowEnd) {
        prefetchCounts(copies, 2);
        LongSet triggeredKeys = new LongOpenHashSet(copies.size() / 2);
        for (int index = 0; index < copies.size(); index += 2) {
            long key = copies.getLong(index);
            long eventTimeMs = copies.getLong(index + 1);
            for (int sizeIndex = 0; sizeIndex < sizes.length; sizeIndex++) {
                Size size = sizes[sizeIndex];
                if (eventTimeMs >= windowEnd - size.sizeMs()) {
                    counts.addToCount(key, sizeIndex, 1);
                    size.removals()
                            .getOrCreateList(window.findNextWindowEnd(eventTimeMs + size.sizeMs()))
                            .add(key);
                }
            }
            if (eventTimeMs >= windowEnd - sizes[0].sizeMs()) {
                triggeredKeys.add(key);
            }
        }
        return triggeredKeys;
    }

    private void prefetchCounts(LongArrayList keys, int stride) {
        long bits = 0;
        for (int index = 0; index < keys.size(); index += stride) {
            bits |= counts.prefetchEntry(keys.getLong(index));
        }
        prefetchedBits = bits;
    }

    private void expectRow(long key) {
        if (lastWindowEnd <= startFromMs) {
            return;
        }
        expectedRow[RowMatcher.KEY] = key;
        expectedRow[RowMatcher.TIME] = lastWindowEnd;
        for (int sizeIndex = 0; sizeIndex < sizes.length; sizeIndex++) {
            expectedRow[sizes[sizeIndex].rowIndex()] = counts.getCount(key, sizeIndex);
        }
        matcher.addExpectedRow(expectedRow);
        plainComparison.addRow(key, lastWindowEnd);
    }
}
