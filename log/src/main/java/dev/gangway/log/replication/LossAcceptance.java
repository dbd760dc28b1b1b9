package dev.gangway.log.replication;

import dev.gangway.log.partition.LogStart;
import dev.gangway.log.partition.PartitionBounds;
import dev.gangway.log.partition.SegmentIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.EntryType;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the wait for committed entries that no replica has, with the operator's approval. */
final class LossAcceptance {
    private static final Logger LOGGER = LoggerFactory.getLogger(LossAcceptance.class);

    private LossAcceptance() {}

    /**
     * Takes one step towards a log start after the lost entry, because readers would otherwise skip it unawares. The approval covers only
     * entries from before the leader's term, in the segments up to {@code acceptedEndPosition}.
     */
    static void trimLostEntries(Leader leader, SegmentRepair.Failure failure, long acceptedEndPosition) {
        ShardStore store = leader.getStore();
        if (store.getState().getTerms().findTermAt(failure.position()) == leader.getTerm()
                || store.getState().getLogStart().indexPosition()
                        != store.getIndex().getLogStart().indexPosition()) {
            return;
        }
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int index = findLastLostSegment(segments, failure.end()) + 1;
        if (failure.position() >= acceptedEndPosition
                || index > findLastLostSegment(segments, acceptedEndPosition) + 1) {
            return;
        }
        if (index < segments.size()) {
            SegmentIndex first = segments.get(index);
            LOGGER.warn(
                    "Accepting the loss at position={} of shardId={}: the log now starts at position={}",
                    failure.position(),
                    leader.getShard().id(),
                    first.getBasePosition());
            PartitionBounds bounds = store.getState().getLogStart().bounds().copyBounds();
            PartitionBounds lostBounds = segments.get(index - 1).getEndBounds();
            IntStream.range(0, lostBounds.getOrdinalCount()).forEach(ordinal -> bounds.raiseTo(ordinal, lostBounds));
            ByteBuf entry = leader.allocateEntry(EntryType.TRIM, 256);
            new LogStart(first.getBasePosition(), first.getDataPosition(), bounds).writeTo(entry);
            leader.appendEntry(entry);
            return;
        }
        if (store.getIndex().getOpenSegment().getBasePosition()
                        == store.getLog().findSegmentBase(store.getLog().getEndPosition())
                && store.getIndex().getOpenSegment().getFirstBatchClockMs() != Long.MAX_VALUE) {
            leader.rollSegment();
        }
    }

    /** The index of the last segment that the trim of a loss up to {@code endPosition} drops. */
    static int findLastLostSegment(List<SegmentIndex> segments, long endPosition) {
        int index = 0;
        while (index + 1 < segments.size() && segments.get(index + 1).getDataPosition() < endPosition) {
            index++;
        }
        return index;
    }
}
