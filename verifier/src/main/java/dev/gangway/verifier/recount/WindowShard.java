package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Job;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Comparator;
import java.util.stream.Stream;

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

    /** The non-zero counts of one size, and the keys to decrement at each window end. */
    private record SizeCounts(long sizeMs, Long2IntOpenHashMap counts, TimeQueue removals) {}

    /** Pairs of key and event time, at the first window end that can count them. */
    private final TimeQueue additions = new TimeQueue();

    private final LongOpenHashSet triggeredKeys = new LongOpenHashSet();
    private final SizeCounts[] sizes;
    private final SizeCounts largestSize;
    private final Job.Window window;
    private final KeyOrderChecker orderChecker;
    private final RowMatcher matcher;
    private final long[] expectedRow;
    private long lastWindowEnd;

    WindowShard(Job.Window window, int maxKeyCount, Violations violations) {
        this.window = window;
        sizes = window.sizesMs().stream()
                .map(sizeMs -> new SizeCounts(sizeMs, new Long2IntOpenHashMap(), new TimeQueue()))
                .toArray(SizeCounts[]::new);
        largestSize = Stream.of(sizes)
                .max(Comparator.comparingLong(SizeCounts::sizeMs))
                .orElseThrow();
        expectedRow = new long[RowMatcher.COUNTS + sizes.length];
        expectedRow[RowMatcher.LOCATION] = Locations.NONE;
        orderChecker = new KeyOrderChecker(window.outputTopic(), maxKeyCount, violations);
        matcher = new RowMatcher(window.outputTopic(), expectedRow.length, violations);
    }

    RowMatcher getMatcher() {
        return matcher;
    }

    void addCanonicalCopy(long[] entries, int start) {
        LongArrayList list = additions.getOrCreateList(findNextWindowEnd(entries[start + COPY_EFFECTIVE_TIME]));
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
        boolean hasOpenWindows =
                window.emitsEveryWindow() && !largestSize.counts().isEmpty();
        return hasOpenWindows ? lastWindowEnd + window.slideMs() : additions.peekTimeMs();
    }

    /** Requires every canonical copy with an effective time below {@code horizonMs}. */
    void computeRowsThrough(long horizonMs) {
        for (long windowEnd = peekWindowEnd(); windowEnd <= horizonMs; windowEnd = peekWindowEnd()) {
            lastWindowEnd = windowEnd;
            for (SizeCounts size : sizes) {
                removeExpiredCopies(size, windowEnd);
            }
            triggeredKeys.clear();
            if (additions.peekTimeMs() == windowEnd) {
                addCopies(additions.removeEarliestList(), windowEnd);
            }
            (window.emitsEveryWindow() ? largestSize.counts().keySet() : triggeredKeys).forEach(this::expectRow);
        }
    }

    private static void removeExpiredCopies(SizeCounts size, long windowEnd) {
        while (size.removals().peekTimeMs() <= windowEnd) {
            LongArrayList keys = size.removals().removeEarliestList();
            for (int index = 0; index < keys.size(); index++) {
                if (size.counts().addTo(keys.getLong(index), -1) == 1) {
                    size.counts().remove(keys.getLong(index));
                }
            }
        }
    }

    private void addCopies(LongArrayList copies, long windowEnd) {
        for (int index = 0; index < copies.size(); index += 2) {
            long key = copies.getLong(index);
            long eventTimeMs = copies.getLong(index + 1);
            for (SizeCounts size : sizes) {
                if (eventTimeMs >= windowEnd - size.sizeMs()) {
                    size.counts().addTo(key, 1);
                    size.removals()
                            .getOrCreateList(findNextWindowEnd(eventTimeMs + size.sizeMs()))
                            .add(key);
                }
            }
            if (eventTimeMs >= windowEnd - largestSize.sizeMs()) {
                triggeredKeys.add(key);
            }
        }
    }

    private void expectRow(long key) {
        expectedRow[RowMatcher.KEY] = key;
        expectedRow[RowMatcher.TIME] = lastWindowEnd;
        for (int index = 0; index < sizes.length; index++) {
            expectedRow[RowMatcher.COUNTS + index] = sizes[index].counts().get(key);
        }
        matcher.addExpectedRow(expectedRow);
    }

    private long findNextWindowEnd(long timeMs) {
        return timeMs - Math.floorMod(timeMs, window.slideMs()) + window.slideMs();
    }
}
