package dev.gangway.log.partition;

import dev.gangway.protocol.log.LogEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What readers see of an entry.
 *
 * @param needsCommit false if the effect holds even if the entry is lost, so that readers need not wait for a quorum
 * @param batches the batches that the entry decides
 * @param newSegment the empty index of the segment that the entry starts, if it does
 */
record EntryEffect(
        long endPosition,
        boolean needsCommit,
        long clockMs,
        long attempt,
        long committedEpoch,
        LogStart logStart,
        List<StoredBatch> batches,
        List<LogEvent> events,
        @Nullable SegmentIndex newSegment) {}
