package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.job.Job;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** The longs of the stage's {@link RuleInput}. */
    static final int COPY_RULES = 3;

    /** Bounds the memory of the comparison with the plain recount for a job whose records do not expire. */
    private static final long MAX_COMPARED_LATENESS_MS = 300_000;

    /** The additions to undo at each window end, and the position of the count in a row. */
    private record Size(long sizeMs, int rowIndex, TimeQueue removals) {}

    /** Records of key, event time and the longs of {@link RuleInput}, at the first window end that can count them. */
    private final TimeQueue additions = new TimeQueue();

    /** The lookup answers that wait for the counts of their window end, in the layout of {@link RowMatcher}. */
    private final TimeQueue lookups = new TimeQueue();

    private final Violations violations;
    private long comparedLookupCount;

    /** Largest first. */
    private final Size[] sizes;

    private final CountTable counts;
    private final Job.Window window;
    private final KeyOrderChecker orderChecker;
    private final RowMatcher matcher;
    private final PlainComparison plainComparison;
    private final @Nullable CorrectionRecount corrections;
    private final long[] expectedRow;
    private final long startFromMs;

    private final @Nullable RuleTable ruleTable;

    /** The number of longs of {@link RuleInput}. */
    private final int ruleLength;

    private long lastWindowEnd;

    @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from being optimized away.
    private long prefetchedBits;

    WindowShard(Job job, Job.Window window, int maxKeyCount, ValueTable valueTable, Violations violations) {

        startFromMs = Math.max(job.source().startFromMs(), window.range().afterMs());
        plainComparison = new PlainComparison(
                window,
                job.source().isBackfill()
                        ? 0
                        : job.deduplicate() != null ? job.findRetentionMs() : MAX_COMPARED_LATENESS_MS,
                startFromMs);
        this.window = window;
        this.violations = violations;
        corrections = job.corrections() == null
                ? null
                : new CorrectionRecount(job, window, job.corrections(), startFromMs, valueTable, violations);
        sizes = IntStream.range(0, window.sizesMs().size())
                .mapToObj(index -> new Size(window.sizesMs().get(index), RowMatcher.COUNTS + index, new TimeQueue()))
                .sorted(Comparator.comparingLong(Size::sizeMs).reversed())
                .toArray(Size[]::new);
        counts = new CountTable(sizes.length);
        ruleTable = window.hasRules() ? new RuleTable(job, window, valueTable) : null;
        ruleLength = RuleInput.countLongs(window);
        expectedRow = new long[RowMatcher.COUNTS + sizes.length + RuleTable.countRowLongs(window)];
        expectedRow[RowMatcher.LOCATION] = Locations.NONE;
        orderChecker = new KeyOrderChecker(window.outputTopic(), maxKeyCount, window.includesFields(), violations);
        matcher = new RowMatcher(window.outputTopic(), expectedRow.length, window.includesFields(), violations);
    }

    Stream<RowMatcher> streamMatchers() {
        return corrections == null ? Stream.of(matcher) : Stream.of(matcher, corrections.getMatcher());
    }

    String getTopic() {
        return window.outputTopic();
    }

    RecountResult.PlainDifference getPlainDifference() {
        return plainComparison.getDifference();
    }

    void addCanonicalCopy(long[] entries, int start) {
        if (entries[start + COPY_EVENT_TIME] >= window.range().throughMs()) {
            return;
        }
        if (entries[start + COPY_EFFECTIVE_TIME] > entries[start + COPY_EVENT_TIME]) {
            plainComparison.addLateCopy(
                    entries[start + COPY_KEY], entries[start + COPY_EVENT_TIME], entries[start + COPY_EFFECTIVE_TIME]);
            if (corrections != null) {
                corrections.addLateCopy(entries, start);
            }
        }
        LongArrayList list = additions.getOrCreateList(window.findNextWindowEnd(entries[start + COPY_EFFECTIVE_TIME]));
        list.add(entries[start + COPY_KEY]);
        list.add(entries[start + COPY_EVENT_TIME]);
        list.addElements(list.size(), entries, start + COPY_RULES, ruleLength);
    }

    void addReceivedRow(long[] entries, int start) {
        if (orderChecker.checkRow(entries, start)) {
            identifyEventRow(entries, start);
            matcher.addReceivedRow(entries, start);
        }
    }

    void addLookupAnswer(long[] entries, int start) {
        LongArrayList list = lookups.getOrCreateList(entries[start + RowMatcher.TIME]);
        list.addElements(list.size(), entries, start, expectedRow.length);
    }

    long getComparedLookupCount() {
        return comparedLookupCount;
    }

    void addReceivedCorrection(long[] entries, int start) {
        Objects.requireNonNull(corrections).addReceivedCorrection(entries, start);
    }

    /** A key has several rows at one window end if they include fields, so their hash becomes part of the key. */
    private void identifyEventRow(long[] rows, int start) {
        if (window.includesFields()) {
            rows[start + RowMatcher.KEY] =
                    Hashes.hashPair(rows[start + RowMatcher.KEY], rows[start + expectedRow.length - 1]);
        }
    }

    /** Returns the time of the next row or correction, or {@link TimeQueue#EMPTY}. */
    long peekTimeMs() {
        return Math.min(peekWindowEnd(), corrections == null ? TimeQueue.EMPTY : corrections.peekRoundMs());
    }

    /** Returns the next window end that may have a row, or {@link TimeQueue#EMPTY}. */
    private long peekWindowEnd() {
        boolean hasOpenWindows = window.emitsEveryWindow() && !counts.isEmpty();
        return hasOpenWindows ? lastWindowEnd + window.slideMs() : additions.peekTimeMs();
    }

    /** Requires every canonical copy with an effective time below {@code horizonMs}. */
    void computeRowsThrough(long horizonMs) {
        for (long windowEnd = peekWindowEnd(); windowEnd <= horizonMs; windowEnd = peekWindowEnd()) {
            compareLookupsThrough(windowEnd - 1);
            lastWindowEnd = windowEnd;
            matcher.matchReceivedThrough(windowEnd);
            removeExpiredCopies(windowEnd);
            LongArrayList copies =
                    additions.peekTimeMs() == windowEnd ? additions.removeEarliestList() : new LongArrayList();
            LongSet triggeredKeys = addCopies(copies, windowEnd);
            if (corrections != null) {
                corrections.addSlide(windowEnd, copies);
            }
            if (window.emitsEveryWindow()) {
                counts.forEachKey(key -> expectRow(key, 0));
            } else if (window.includesFields()) {
                expectEventRows(copies);
            } else {
                triggeredKeys.forEach(key -> expectRow(key, 0));
            }
            if (ruleTable != null) {
                ruleTable.finishSlide();
            }
        }
        compareLookupsThrough(horizonMs);
        matcher.matchReceivedThrough(horizonMs);
        plainComparison.compareRowsThrough(horizonMs);
        if (corrections != null) {
            corrections.computeRoundsThrough(horizonMs);
        }
    }

    /** Requires that the counts have exactly the copies of the window ends up to {@code timeMs}, apart from expired ones. */
    private void compareLookupsThrough(long timeMs) {
        int resultsEnd = expectedRow.length - (window.includesFields() ? 1 : 0);
        while (lookups.peekTimeMs() <= timeMs) {
            long windowEnd = lookups.peekTimeMs();
            removeExpiredCopies(windowEnd);
            LongArrayList answers = lookups.removeEarliestList();
            for (int start = 0; start < answers.size(); start += expectedRow.length) {
                comparedLookupCount++;
                computeResults(answers.getLong(start + RowMatcher.KEY), windowEnd);
                long[] expected = Arrays.copyOfRange(expectedRow, RowMatcher.COUNTS, resultsEnd);
                long[] received = Arrays.copyOfRange(answers.elements(), start + RowMatcher.COUNTS, start + resultsEnd);
                long index = answers.getLong(start + RowMatcher.LOCATION);
                if (windowEnd % window.slideMs() != 0 || !Arrays.equals(expected, received)) {
                    violations.addViolation(
                            Violation.WRONG_LOOKUP,
                            window.outputTopic(),
                            () -> "answer " + index + " at window_end=" + windowEnd + " has "
                                    + Arrays.toString(received) + ", expected " + Arrays.toString(expected));
                }
            }
        }
    }

    private void removeExpiredCopies(long windowEnd) {
        for (int sizeIndex = sizes.length - 1; sizeIndex >= 0; sizeIndex--) {
            removeExpiredCopies(sizeIndex, windowEnd);
        }
    }

    private void removeExpiredCopies(int sizeIndex, long windowEnd) {
        TimeQueue removals = sizes[sizeIndex].removals();
        while (removals.peekTimeMs() <= windowEnd) {
            LongArrayList keys = removals.removeEarliestList();
            prefetchCounts(keys, 1 + ruleLength);
            for (int index = 0; index < keys.size(); index += 1 + ruleLength) {
                counts.addToCount(keys.getLong(index), sizeIndex, -1);
                addValues(keys.getLong(index), sizeIndex, keys, index + 1, -1);
            }
        }
    }

    /** Returns the keys of the copies that the largest size counts. */
    private LongSet addCopies(LongArrayList copies, long windowEnd) {
        prefetchCounts(copies, 2 + ruleLength);
        LongSet triggeredKeys = new LongOpenHashSet(copies.size() / 2);
        for (int index = 0; index < copies.size(); index += 2 + ruleLength) {
            long key = copies.getLong(index);
            long eventTimeMs = copies.getLong(index + 1);
            for (int sizeIndex = 0; sizeIndex < sizes.length; sizeIndex++) {
                Size size = sizes[sizeIndex];
                if (eventTimeMs >= windowEnd - size.sizeMs()) {
                    counts.addToCount(key, sizeIndex, 1);
                    addValues(key, sizeIndex, copies, index + 2, 1);
                    LongArrayList removals =
                            size.removals().getOrCreateList(window.findNextWindowEnd(eventTimeMs + size.sizeMs()));
                    removals.add(key);
                    if (ruleLength > 0) {
                        removals.addElements(removals.size(), copies.elements(), index + 2, ruleLength);
                    }
                }
            }
            if (eventTimeMs >= windowEnd - sizes[0].sizeMs()) {
                triggeredKeys.add(key);
            }
        }
        return triggeredKeys;
    }

    /** The longs of {@link RuleInput} are in {@code list} from {@code start}. */
    private void addValues(long key, int sizeIndex, LongArrayList list, int start, int delta) {
        if (ruleTable != null) {
            ruleTable.addValues(key, sizes[sizeIndex].rowIndex() - RowMatcher.COUNTS, list.elements(), start, delta);
        }
    }

    private void expectEventRows(LongArrayList copies) {
        for (int index = 0; index < copies.size(); index += 2 + ruleLength) {
            if (copies.getLong(index + 1) >= lastWindowEnd - sizes[0].sizeMs()) {
                expectedRow[expectedRow.length - 1] = copies.getLong(index + 2 + RuleInput.INCLUDED_HASH);
                expectRow(copies.getLong(index), copies.getLong(index + 2 + RuleInput.HAVING_HASH));
            }
        }
    }

    private void prefetchCounts(LongArrayList keys, int stride) {
        long bits = 0;
        for (int index = 0; index < keys.size(); index += stride) {
            bits |= counts.prefetchEntry(keys.getLong(index));
        }
        prefetchedBits = bits;
    }

    private void expectRow(long key, long havingHash) {
        if (lastWindowEnd <= startFromMs || !window.range().containsTime(lastWindowEnd)) {
            return;
        }
        expectedRow[RowMatcher.KEY] = key;
        expectedRow[RowMatcher.TIME] = lastWindowEnd;
        Map<String, @Nullable Object> results = computeResults(key, lastWindowEnd);
        if (ruleTable == null || ruleTable.satisfiesHaving(results, havingHash)) {
            identifyEventRow(expectedRow, 0);
            matcher.addExpectedRow(expectedRow);
        }
        plainComparison.addRow(key, lastWindowEnd);
    }

    /** Stores the key's counts and aggregates in {@link #expectedRow}. Returns those that {@code having} may read. */
    private Map<String, @Nullable Object> computeResults(long key, long windowEnd) {
        for (int sizeIndex = 0; sizeIndex < sizes.length; sizeIndex++) {
            expectedRow[sizes[sizeIndex].rowIndex()] = counts.getCount(key, sizeIndex);
        }
        return ruleTable == null ? Map.of() : ruleTable.completeRow(key, windowEnd, expectedRow);
    }
}
