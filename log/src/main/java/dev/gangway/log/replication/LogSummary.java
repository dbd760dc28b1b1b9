package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.TermHistory;
import java.util.Comparator;

/**
 * The extent of one replica's log.
 *
 * @param neededPosition the first position that the state at the end of the log refers to
 * @param commitPosition the replica knows that the entries up to here are committed
 */
public record LogSummary(
        long startPosition, long neededPosition, long commitPosition, long endPosition, TermHistory terms) {
    /** Orders logs so that the greatest one of a quorum holds every committed entry. */
    static final Comparator<LogSummary> BY_COMPLETENESS = Comparator.<LogSummary>comparingLong(
                    summary -> summary.terms.findLastTerm())
            .thenComparingLong(LogSummary::endPosition)
            .thenComparing(summary -> summary.startPosition <= summary.neededPosition);

    static LogSummary summarizeStore(ShardStore store) {
        return new LogSummary(
                store.getLog().getStartPosition(),
                store.getState().getLogStart().dataPosition(),
                store.getCommitPosition(),
                store.getLog().getEndPosition(),
                store.getState().getTerms());
    }

    /** The position at which this log must be cut so that {@code source} can continue it; 0 to remove everything. */
    long findRetainedEnd(LogSummary source) {
        long commonEnd = terms.findCommonEnd(endPosition, source.terms, source.endPosition);
        boolean missesOldSegments = startPosition > Math.max(source.startPosition, source.neededPosition);
        return commonEnd < source.startPosition || commonEnd <= startPosition || missesOldSegments ? 0 : commonEnd;
    }
}
