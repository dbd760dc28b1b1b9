package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Job;
import java.util.List;

/**
 * Every exchange of a recount. The lists have one element per window stage.
 *
 * @param candidates input records, by id; layout in {@link Candidates}
 * @param uniqueRows received unique rows, by id; layout in {@link RowMatcher}
 * @param canonicalCopies by window key; layout in {@link WindowShard}
 * @param countRows received count rows, by window key; layout in {@link RowMatcher}
 * @param corrections received corrections, by window key; layout in {@link CorrectionMatcher}
 * @param lookups received lookup answers, like {@code countRows}
 */
record Exchanges(
        Exchange candidates,
        Exchange uniqueRows,
        List<Exchange> canonicalCopies,
        List<Exchange> countRows,
        List<Exchange> corrections,
        List<Exchange> lookups) {
    static Exchanges createExchanges(Job job, int shardCount) {
        return new Exchanges(
                new Exchange(shardCount, RuleInput.findStart(job, job.windows().size())),
                new Exchange(shardCount, RowMatcher.COUNTS),
                job.windows().stream()
                        .map(window -> new Exchange(shardCount, WindowShard.COPY_RULES + RuleInput.countLongs(window)))
                        .toList(),
                createRowExchanges(job, shardCount),
                job.windows().stream()
                        .map(window -> new Exchange(shardCount, CorrectionMatcher.countLongs(window)))
                        .toList(),
                createRowExchanges(job, shardCount));
    }

    private static List<Exchange> createRowExchanges(Job job, int shardCount) {
        return job.windows().stream()
                .map(window -> new Exchange(
                        shardCount, RowMatcher.COUNTS + window.sizesMs().size() + RuleTable.countRowLongs(window)))
                .toList();
    }
}
