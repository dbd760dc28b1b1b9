package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.log.storage.TermHistory;
import dev.gangway.protocol.log.LogPosition;
import java.util.Comparator;

/**
 * The tail of one replica's log. Gaps before it hold only committed entries, so they do not affect an election.
 *
 * @param streamPosition a log that ends here or later continues at its end. Any other continues at {@code tailPosition}
 * @param tailPosition the base of the newest segment whose first entry is committed
 * @param commitPosition the replica knows that the entries up to here are committed
 * @param hasInvalidSuffix the files continue after {@code endPosition}, behind an entry that no replica has
 * @param hasServed whether an elected leader wrote one of the entries, so that a majority once had some
 */
public record LogSummary(
        long streamPosition,
        long tailPosition,
        long commitPosition,
        long endPosition,
        TermHistory terms,
        boolean hasInvalidSuffix,
        boolean hasServed) {
    /** Orders logs so that the greatest one of a quorum holds every committed entry. */
    static final Comparator<LogSummary> BY_COMPLETENESS = Comparator.comparing(LogSummary::toEndPosition);

    /** A gap costs a copy of its whole segments, so a log that lacks less than this part of one has none. */
    private static final int STREAMED_SEGMENT_DIVISOR = 4;

    static LogSummary summarizeStore(ShardStore store) {
        ShardLog log = store.getLog();
        long tailPosition = store.findTailPosition();
        long streamPosition = tailPosition;
        if (log.containsPosition(tailPosition - 1) && !log.wasDamaged(tailPosition - 1)) {
            streamPosition -= (tailPosition - log.findSegmentBase(tailPosition - 1)) / STREAMED_SEGMENT_DIVISOR;
        }
        return new LogSummary(
                streamPosition,
                tailPosition,
                store.getCommitPosition(),
                log.getEndPosition(),
                store.getState().getTerms(),
                store.hasInvalidSuffix(),
                store.getState().getClockMs() != 0);
    }

    LogPosition toEndPosition() {
        return new LogPosition(terms.findLastTerm(), endPosition);
    }

    /** The position at which this log must be cut so that {@code source} can continue it; 0 to remove everything. */
    long findRetainedEnd(LogSummary source) {
        return terms.findCommonEnd(endPosition, source.terms, source.endPosition);
    }

    boolean needsTruncation(LogSummary source) {
        return hasInvalidSuffix || findRetainedEnd(source) < endPosition;
    }

    /** The position of the first entry that a prefix of this log, which ends at {@code prefixEnd}, copies next. */
    long findResumePosition(long prefixEnd) {
        return prefixEnd >= streamPosition ? prefixEnd : tailPosition;
    }
}
