package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.recount.KeyRecount.Duplicates;
import dev.gangway.verifier.recount.KeyRecount.RowId;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLongPair;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Computes the expected corrections of one window stage for a share of its keys, and checks the received ones.
 *
 * <p>Let R(T) be the rows if every late copy within {@code max_lateness} and with an effective time below T had been on
 * time. The first rows are R of no copy, and the plain recount is R of all. The round at T, a multiple of the interval, must
 * have exactly one correction for each row in which R(T) differs from R(T - interval). So rows plus corrections equal the plain
 * recount, and no correction is unnecessary or repeated.
 *
 * <p>It retains the key and the rule values of each copy that a late one can share a window with.
 */
final class CorrectionRecount {
    /** Key and rule values of the copies whose event time and effective time are both in the slide before {@code windowEnd}. */
    private record Slide(long windowEnd, long[] entries) {}

    /** In increasing window order. */
    private final Deque<Slide> history = new ArrayDeque<>();

    /** The other copies. */
    private final Long2ObjectOpenHashMap<List<Duplicates>> lateCopiesByKey = new Long2ObjectOpenHashMap<>();

    /** By round and key, the window ends that its late copies can change. */
    private final NavigableMap<Long, Long2ObjectOpenHashMap<LongLongPair>> pendingRounds = new TreeMap<>();

    /** The partition and the round of each key's last received correction. */
    private final Long2ObjectOpenHashMap<LongLongPair> lastPositionsByKey = new Long2ObjectOpenHashMap<>();

    private final Job job;
    private final Job.Window window;
    private final Corrections corrections;
    private final CorrectionMatcher matcher;
    private final ValueTable valueTable;
    private final Violations violations;
    private final long intervalMs;
    private final long startFromMs;
    private final long throughMs;
    private final int ruleLength;
    private final boolean mayBeLate;

    /** Rows up to {@code startFromMs} have no corrections. */
    CorrectionRecount(
            Job job,
            Job.Window window,
            Corrections corrections,
            long startFromMs,
            ValueTable valueTable,
            Violations violations) {
        this.valueTable = valueTable;
        this.job = job;
        this.window = window;
        this.corrections = corrections;
        this.startFromMs = startFromMs;
        this.violations = violations;
        intervalMs = Corrections.computeIntervalMs(window);
        throughMs = corrections.findLastRoundMs(window);
        ruleLength = RuleInput.countLongs(window);
        mayBeLate = !job.source().isBackfill()
                && (job.source().eventTimeField() != null || job.history().liveFromMs() != Long.MIN_VALUE);
        matcher = new CorrectionMatcher(corrections.outputTopic(), window, violations);
    }

    RowMatcher getMatcher() {
        return matcher;
    }

    /** Takes a canonical copy in the layout of {@link WindowShard}. */
    void addLateCopy(long[] entries, int start) {
        long key = entries[start + WindowShard.COPY_KEY];
        long eventTimeMs = entries[start + WindowShard.COPY_EVENT_TIME];
        long effectiveTimeMs = entries[start + WindowShard.COPY_EFFECTIVE_TIME];
        long plainEnd = window.findNextWindowEnd(eventTimeMs);
        long lateEnd = window.findNextWindowEnd(effectiveTimeMs);
        if (plainEnd == lateEnd) {
            return;
        }
        long roundMs = corrections.coversCopy(eventTimeMs, effectiveTimeMs) && effectiveTimeMs < corrections.findEndMs()
                ? effectiveTimeMs - Math.floorMod(effectiveTimeMs, intervalMs) + intervalMs
                : Long.MAX_VALUE;
        long[] values = Arrays.copyOfRange(
                entries, start + WindowShard.COPY_RULES, start + WindowShard.COPY_RULES + ruleLength);
        lateCopiesByKey
                .computeIfAbsent(key, unused -> new ArrayList<>())
                .add(new Duplicates(plainEnd, lateEnd, roundMs, 1, values));
        if (roundMs < Long.MAX_VALUE && roundMs <= throughMs) {
            pendingRounds
                    .computeIfAbsent(roundMs, unused -> new Long2ObjectOpenHashMap<>())
                    .merge(
                            key,
                            LongLongPair.of(plainEnd, Math.min(lateEnd, eventTimeMs + window.findLargestSizeMs())),
                            (first, second) -> LongLongPair.of(
                                    Math.min(first.leftLong(), second.leftLong()),
                                    Math.max(first.rightLong(), second.rightLong())));
        }
    }

    /** {@code copies} has key, event time and rule values of all copies whose effective time is in the slide before {@code windowEnd}. */
    void addSlide(long windowEnd, LongArrayList copies) {
        if (!mayBeLate || copies.isEmpty()) {
            return;
        }
        LongArrayList entries = new LongArrayList(copies.size() / (2 + ruleLength) * (1 + ruleLength));
        for (int index = 0; index < copies.size(); index += 2 + ruleLength) {
            if (copies.getLong(index + 1) >= windowEnd - window.slideMs()) {
                entries.add(copies.getLong(index));
                entries.addElements(entries.size(), copies.elements(), index + 2, ruleLength);
            }
        }
        entries.trim();
        history.add(new Slide(windowEnd, entries.elements()));
    }

    /** Takes a correction in the layout of {@link CorrectionMatcher}, but with the row's key. */
    void addReceivedCorrection(long[] entries, int start) {
        long location = entries[start + RowMatcher.LOCATION];
        LongLongPair position = LongLongPair.of(Locations.getPartition(location), entries[start + RowMatcher.TIME]);
        LongLongPair last = lastPositionsByKey.put(entries[start + RowMatcher.KEY], position);
        if (last != null && (last.leftLong() != position.leftLong() || last.rightLong() > position.rightLong())) {
            violations.addViolation(
                    last.leftLong() != position.leftLong()
                            ? Violation.KEY_IN_SEVERAL_PARTITIONS
                            : Violation.WINDOW_OUT_OF_ORDER,
                    corrections.outputTopic(),
                    () -> Locations.describeLocation(location));
        }
        CorrectionMatcher.identifyCorrection(entries, start);
        matcher.addReceivedRow(entries, start);
    }

    /** Returns the time of the next round with late copies, or {@link TimeQueue#EMPTY}. */
    long peekRoundMs() {
        return pendingRounds.isEmpty() ? TimeQueue.EMPTY : pendingRounds.firstKey();
    }

    /** Requires every slide through {@code horizonMs}. */
    void computeRoundsThrough(long horizonMs) {
        Map<Long, Long2ObjectOpenHashMap<LongLongPair>> rounds = pendingRounds.headMap(horizonMs, true);
        Long2ObjectOpenHashMap<List<Duplicates>> copiesByKey = collectCopies(rounds);
        rounds.forEach((roundMs, ranges) ->
                ranges.forEach((key, range) -> compareRows(key, copiesByKey.get(key), roundMs, range)));
        rounds.clear();
        matcher.matchReceivedThrough(horizonMs);

        long oldestEnd =
                horizonMs - intervalMs - corrections.maxLateness().findLargestMs() - window.findLargestSizeMs();
        while (!history.isEmpty() && history.getFirst().windowEnd() < oldestEnd) {
            history.removeFirst();
        }
        lateCopiesByKey
                .values()
                .removeIf(copies -> copies.removeIf(copy -> copy.plainEnd() < oldestEnd) && copies.isEmpty());
    }

    /** One scan of the history serves all keys of {@code rounds}. */
    private Long2ObjectOpenHashMap<List<Duplicates>> collectCopies(
            Map<Long, Long2ObjectOpenHashMap<LongLongPair>> rounds) {
        Long2ObjectOpenHashMap<List<Duplicates>> copiesByKey = new Long2ObjectOpenHashMap<>();
        long firstEnd = Long.MAX_VALUE;
        for (Long2ObjectOpenHashMap<LongLongPair> ranges : rounds.values()) {
            for (var range : ranges.long2ObjectEntrySet()) {
                copiesByKey.computeIfAbsent(range.getLongKey(), key -> new ArrayList<>(lateCopiesByKey.get(key)));
                firstEnd = Math.min(firstEnd, range.getValue().leftLong() - window.findLargestSizeMs());
            }
        }
        for (Slide slide : history) {
            long[] entries = slide.entries();
            for (int index = 0; slide.windowEnd() > firstEnd && index < entries.length; index += 1 + ruleLength) {
                List<Duplicates> copies = copiesByKey.get(entries[index]);
                if (copies != null) {
                    addOnTimeCopy(
                            copies, slide.windowEnd(), Arrays.copyOfRange(entries, index + 1, index + 1 + ruleLength));
                }
            }
        }
        return copiesByKey;
    }

    /** Merges equal copies, so that a hot key has one element per slide. */
    private static void addOnTimeCopy(List<Duplicates> copies, long windowEnd, long[] values) {
        Duplicates last = copies.get(copies.size() - 1);
        int count = 1;
        if (values.length == 0 && last.plainEnd() == windowEnd && last.lateEnd() == windowEnd) {
            count += copies.remove(copies.size() - 1).count();
        }
        copies.add(new Duplicates(windowEnd, windowEnd, Long.MAX_VALUE, count, values));
    }

    private void compareRows(long key, List<Duplicates> copies, long roundMs, LongLongPair range) {
        long firstEnd = Math.max(range.leftLong(), window.findNextWindowEnd(Math.max(startFromMs, Recount.START_MS)));
        long lastEnd = Math.min(Math.min(range.rightLong(), window.range().throughMs()), corrections.findEndMs());
        Map<RowId, long[]> current =
                new KeyRecount(job, window, valueTable).computeRows(copies, roundMs - intervalMs, firstEnd, lastEnd);
        Map<RowId, long[]> corrected =
                new KeyRecount(job, window, valueTable).computeRows(copies, roundMs, firstEnd, lastEnd);
        TreeSet<RowId> ids = new TreeSet<>(RowId.ORDER);
        ids.addAll(current.keySet());
        ids.addAll(corrected.keySet());
        for (RowId id : ids) {
            long[] currentRow = current.get(id);
            long[] row = corrected.get(id);
            if (row != null && !Arrays.equals(row, currentRow)) {
                matcher.addExpectedCorrection(key, roundMs, id, false, row);
            } else if (row == null && currentRow != null) {
                matcher.addExpectedCorrection(key, roundMs, id, true, currentRow);
            }
        }
    }
}
