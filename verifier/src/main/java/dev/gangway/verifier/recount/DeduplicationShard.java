package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowRange;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Finds the canonical copies among a share of the ids, in canonical order, and checks the received unique rows.
 *
 * <p>A late copy that is not canonical has no exception row, so an unreported record that was slow enough to be late
 * is ambiguous. If its id is retained, it is dropped either way. Otherwise it is on time, unless the output shows that
 * another copy won. In that case it is decided again at its latest possible effective time, where its id must be
 * retained.
 */
final class DeduplicationShard {
    /** A copy that is assumed to be on time and canonical, although it may have been late until {@code latestTimeMs}. */
    private record AssumedDuplicate(long valueHash, long latestTimeMs) {}

    /** By id hash, in the order of the decisions. Empty if unique rows show the canonical copies. */
    private final Long2ObjectLinkedOpenHashMap<AssumedDuplicate> assumedCopies = new Long2ObjectLinkedOpenHashMap<>();

    private final TimeQueue candidates = new TimeQueue();
    private final long[] expectedRow = new long[RowMatcher.COUNTS];
    private final Job job;
    private final KeyShare share;
    private final long retentionMs;
    private final int candidateLength;
    private final IdTable ids;
    private final RowMatcher matcher;
    private final List<Exchange.Outbox> windowOutboxes;
    private final int[] stageStarts;
    private final ExceptionIndex exceptions;
    private final Violations violations;
    private int[] starts = new int[0];
    private long pendingCount;
    private long canonicalCount;

    @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from being optimized away.
    private long prefetchedBits;

    DeduplicationShard(Job job, KeyShare share, Exchanges exchanges, ExceptionIndex exceptions, Violations violations) {
        this.job = job;
        this.share = share;
        this.exceptions = exceptions;
        this.violations = violations;
        retentionMs = job.buildRetention().findSmallestMs();
        candidateLength = exchanges.candidates().getEntryLength();
        stageStarts = IntStream.range(0, job.windows().size())
                .map(stage -> RuleInput.findStart(job, stage))
                .toArray();
        ids = new IdTable(job.buildRetention(), job.history().liveFromMs());
        String uniqueTopic = Objects.requireNonNullElse(job.getUniqueTopic(), "");
        matcher = job.hasTimeField(uniqueTopic)
                ? new RowMatcher(uniqueTopic, expectedRow.length, violations)
                : new UntimedRowMatcher(uniqueTopic, violations);
        windowOutboxes =
                exchanges.canonicalCopies().stream().map(Exchange::createOutbox).toList();
    }

    RowMatcher getMatcher() {
        return matcher;
    }

    long getPendingCount() {
        return pendingCount;
    }

    long getCanonicalCount() {
        return canonicalCount;
    }

    long peekTimeMs() {
        return candidates.peekTimeMs();
    }

    void addCandidate(long[] entries, int start) {
        LongArrayList list = candidates.getOrCreateList(entries[start + Candidates.TIME]);
        list.addElements(list.size(), entries, start, candidateLength);
        pendingCount++;
    }

    void decideCandidatesBefore(long horizonMs) {
        while (candidates.peekTimeMs() < horizonMs) {
            matcher.matchReceivedThrough(candidates.peekTimeMs());
            while (!assumedCopies.isEmpty()
                    && assumedCopies.get(assumedCopies.firstLongKey()).latestTimeMs() < candidates.peekTimeMs()) {
                assumedCopies.removeFirst();
            }
            LongArrayList list = candidates.removeEarliestList();
            long[] entries = list.elements();
            int count = list.size() / candidateLength;
            starts = IntArrays.grow(starts, count);
            long bits = 0;
            for (int index = 0; index < count; index++) {
                int start = index * candidateLength;
                starts[index] = start;
                bits |= ids.prefetchEntry(entries[start + Candidates.ID_HIGH], entries[start + Candidates.ID_LOW]);
            }
            prefetchedBits = bits;
            IntArrays.quickSort(
                    starts,
                    0,
                    count,
                    (first, second) ->
                            Long.compare(entries[first + Candidates.RANK], entries[second + Candidates.RANK]));
            for (int index = 0; index < count; index++) {
                decideCandidate(entries, starts[index]);
            }
            pendingCount -= count;
        }
        matcher.matchReceivedThrough(horizonMs);
    }

    private void decideCandidate(long[] entries, int start) {
        long timeMs = entries[start + Candidates.TIME];
        long idHigh = entries[start + Candidates.ID_HIGH];
        long idLow = entries[start + Candidates.ID_LOW];
        long location = entries[start + Candidates.RANK] & Locations.MASK;
        long status = entries[start + Candidates.RANK] & ~Locations.MASK;
        boolean isAmbiguous = entries[start + Candidates.LATEST_TIME] > timeMs;
        if (job.deduplicate() == null) {
            expectRows(entries, start);
        } else if (ids.isRetained(idHigh, idLow, timeMs)) {
            if (status == Candidates.STATUS_REPORTED_LATE) {
                reportRecord(Violation.WRONG_EXCEPTION, location, "is reported late, but is not the canonical copy");
            } else if (status == Candidates.STATUS_UNREPORTED && conflictsWithAssumedCopy(entries, start)) {
                reportRecord(Violation.AMBIGUOUS_COPY, location, "is canonical if an earlier, differing copy was late");
            }
        } else if (status != Candidates.STATUS_UNREPORTED_LATE
                && !(isAmbiguous && hasLostToOtherCopy(entries, start))) {
            ids.putCanonical(idHigh, idLow, timeMs);
            if (isAmbiguous && !hasUniqueRows(timeMs)) {
                assumedCopies.putAndMoveToLast(
                        idHigh,
                        new AssumedDuplicate(
                                entries[start + Candidates.VALUE_HASH], entries[start + Candidates.LATEST_TIME]));
            }
            expectRows(entries, start);
        } else if (isAmbiguous) {
            // Steps of at most the retention cannot skip the period in which the canonical copy is retained.
            entries[start + Candidates.TIME] = Math.min(entries[start + Candidates.LATEST_TIME], timeMs + retentionMs);
            entries[start + Candidates.RANK] = Candidates.STATUS_UNREPORTED_LATE | location;
            addCandidate(entries, start);
        } else {
            reportRecord(Violation.DROPPED_RECORD, location, "is neither emitted, nor reported late, nor a copy");
        }
    }

    private boolean conflictsWithAssumedCopy(long[] entries, int start) {
        AssumedDuplicate assumed = assumedCopies.get(entries[start + Candidates.ID_HIGH]);
        return assumed != null
                && assumed.valueHash() != entries[start + Candidates.VALUE_HASH]
                && assumed.latestTimeMs() >= entries[start + Candidates.TIME];
    }

    private boolean hasUniqueRows(long timeMs) {
        return job.getUniqueTopic() != null && timeMs >= job.source().startFromMs();
    }

    /** A unique row without an event time does not show which copy it is. */
    private boolean hasLostToOtherCopy(long[] entries, int start) {
        long eventTimeMs = entries[start + Candidates.EVENT_TIME];
        return exceptions.hasLateCopy(
                        entries[start + Candidates.ID_HIGH], eventTimeMs, entries[start + Candidates.LATEST_TIME])
                || (hasUniqueRows(eventTimeMs)
                        && job.source().eventTimeField() != null
                        && !matcher.hasUnmatchedReceivedRow(entries[start + Candidates.VALUE_HASH], eventTimeMs));
    }

    private void expectRows(long[] entries, int start) {
        boolean isEmitted = entries[start + Candidates.TIME] >= job.source().startFromMs();
        long location = entries[start + Candidates.RANK] & Locations.MASK;
        canonicalCount += isEmitted ? 1 : 0;
        if (isEmitted && job.getUniqueTopic() != null) {
            expectedRow[RowMatcher.LOCATION] = location;
            expectedRow[RowMatcher.KEY] = entries[start + Candidates.VALUE_HASH];
            expectedRow[RowMatcher.TIME] = entries[start + Candidates.EVENT_TIME];
            matcher.addExpectedRow(expectedRow);
        }
        boolean hasProblems = false;
        for (int stage = 0; stage < windowOutboxes.size(); stage++) {
            Exchange.Outbox outbox = windowOutboxes.get(stage);
            long key = entries[start + Candidates.WINDOW_KEYS + stage];
            hasProblems |= findProblems(entries, start, stage) != 0;
            if (key == Candidates.MISSING_KEY || !share.containsKey(key)) {
                continue;
            }
            System.arraycopy(
                    entries,
                    start + stageStarts[stage],
                    outbox.entry,
                    WindowShard.COPY_RULES,
                    outbox.entry.length - WindowShard.COPY_RULES);
            outbox.entry[WindowShard.COPY_KEY] = key;
            outbox.entry[WindowShard.COPY_EVENT_TIME] = entries[start + Candidates.EVENT_TIME];
            outbox.entry[WindowShard.COPY_EFFECTIVE_TIME] = entries[start + Candidates.TIME];
            outbox.sendEntry(key);
        }
        if (isEmitted && hasProblems) {
            exceptions.getFieldProblems().forEach((reason, problemMatcher) -> {
                List<String> fields = IntStream.range(0, stageStarts.length)
                        .filter(this::reportsAllProblems)
                        .mapToObj(stage -> RuleInput.listFields(
                                job.windows().get(stage), findProblems(entries, start, stage), reason))
                        .flatMap(List::stream)
                        .toList();
                if (!fields.isEmpty()) {
                    problemMatcher.addExpectedRow(
                            location,
                            entries[start + Candidates.ID_HIGH],
                            entries[start + Candidates.TIME],
                            job.deduplicate() != null
                                    && entries[start + Candidates.LATEST_TIME] > entries[start + Candidates.TIME],
                            fields);
                }
            });
        }
    }

    /** A definition reports them only between the switches of its updates, which its range does not show. */
    private boolean reportsAllProblems(int stage) {
        return job.windows().get(stage).range().equals(RowRange.ALL);
    }

    /** The bit mask of {@link RuleInput#PROBLEMS}. A stage without rules has none in the candidate, and can only lack its key. */
    private long findProblems(long[] entries, int start, int stage) {
        int end = stage + 1 < stageStarts.length ? stageStarts[stage + 1] : candidateLength;
        if (end > stageStarts[stage]) {
            return entries[start + stageStarts[stage] + RuleInput.PROBLEMS];
        }
        return entries[start + Candidates.WINDOW_KEYS + stage] == Candidates.MISSING_KEY ? 1 : 0;
    }

    private void reportRecord(Violation kind, long location, String problem) {
        violations.addViolation(kind, job.source().topic(), () -> Locations.describeLocation(location) + " " + problem);
    }
}
