package dev.gangway.verifier.recount;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The verdict of a recount.
 *
 * @param recordCounts records read, by topic, the input included
 * @param exceptionCounts exception rows, by reason
 * @param lateShare late canonical copies divided by input records
 * @param uncorrectedCount late canonical copies beyond {@code corrections.max_lateness}; null if no corrections were compared
 * @param confirmedAcknowledgedCount acknowledged records whose offset and value were found in the log
 * @param plainDifferences by count topic: how late records change its rows
 * @param offsetGaps the location of the first record after each accepted loss
 */
public record RecountResult(
        List<Mismatch> mismatches,
        Map<String, Long> recordCounts,
        Map<String, Long> exceptionCounts,
        long canonicalCount,
        double lateShare,
        @Nullable Long uncorrectedCount,
        long confirmedAcknowledgedCount,
        long comparedLookupCount,
        Map<String, PlainDifference> plainDifferences,
        List<String> offsetGaps,
        @JsonIgnore List<LateRecord> lateRecords) {
    /** The rows whose counts differ from the plain recount, and the rows of the plain recount that were not emitted. */
    public record PlainDifference(long changedRowCount, long missingRowCount) {
        PlainDifference addDifference(PlainDifference other) {
            return new PlainDifference(
                    changedRowCount + other.changedRowCount, missingRowCount + other.missingRowCount);
        }
    }

    public record Mismatch(Violation kind, String topic, long count, List<String> examples) {}

    /** Whether the rows are those that the input and the reported watermarks determine, late records included. */
    public boolean isExact() {
        return mismatches.isEmpty();
    }

    /** Whether the output is wrong whatever the facts that the recount lacks. */
    public boolean provesMismatch() {
        List<Violation> kinds = mismatches.stream().map(Mismatch::kind).toList();
        return kinds.stream()
                .filter(kind -> !kind.isMissingFact())
                .filter(kind -> !(kind.dependsOnSchema() && kinds.contains(Violation.UNVERIFIABLE_SCHEMA)))
                .filter(kind -> !(kind.dependsOnCanonicalCopy() && kinds.contains(Violation.UNFINISHED_JOB)))
                .anyMatch(kind -> !(kind.dependsOnCanonicalCopy() && kinds.contains(Violation.AMBIGUOUS_COPY)));
    }

    public RecountResult addMissingFact(Violation kind, String topic, String cause) {
        Mismatch added = new Mismatch(kind, topic, 1, List.of(cause));
        return new RecountResult(
                Stream.concat(Stream.of(added), mismatches.stream()).toList(),
                recordCounts,
                exceptionCounts,
                canonicalCount,
                lateShare,
                uncorrectedCount,
                confirmedAcknowledgedCount,
                comparedLookupCount,
                plainDifferences,
                offsetGaps,
                lateRecords);
    }

    /** Returns one line per kind and topic, each followed by its examples. */
    public String describeMismatches() {
        return mismatches.stream()
                .map(mismatch -> String.format(
                        "%s in %s: %,d%n    %s%n",
                        mismatch.kind(),
                        mismatch.topic(),
                        mismatch.count(),
                        String.join(System.lineSeparator() + "    ", mismatch.examples())))
                .collect(Collectors.joining());
    }
}
