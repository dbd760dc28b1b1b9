package dev.gangway.verifier.recount;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The verdict of a recount.
 *
 * @param recordCounts records read, by topic, the input included
 * @param exceptionCounts exception rows, by reason
 * @param lateShare late canonical copies divided by input records
 * @param confirmedAcknowledgedCount acknowledged records whose offset and value were found in the log
 */
public record RecountResult(
        List<Mismatch> mismatches,
        Map<String, Long> recordCounts,
        Map<String, Long> exceptionCounts,
        long canonicalCount,
        double lateShare,
        long confirmedAcknowledgedCount) {
    public record Mismatch(Violation kind, String topic, long count, List<String> examples) {}

    public boolean isExact() {
        return mismatches.isEmpty();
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
