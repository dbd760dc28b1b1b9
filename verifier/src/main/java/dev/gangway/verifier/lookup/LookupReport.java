package dev.gangway.verifier.lookup;

/**
 * What a {@link LookupSampler} has seen. The recount judges the answers.
 *
 * @param errorCount the error replies; a server that is down gives none
 * @param regressionCount the answers with a lower {@code window_end} than the key's previous one on the same connection
 * @param longestErrorMs the longest time from a key's error to its next answer
 */
public record LookupReport(long answerCount, long errorCount, long regressionCount, long longestErrorMs) {
    public String formatText() {
        return String.format(
                "lookups: %,d answers, %,d errors, at most %,d ms from an error to an answer, %,d with a decreasing window_end%n",
                answerCount, errorCount, longestErrorMs, regressionCount);
    }
}
