package dev.gangway.log.partition;

import dev.gangway.protocol.log.LogEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What readers see of an entry.
 *
 * @param batches the batches that the entry decides
 * @param newSegment the empty index of the segment that the entry starts, if it does
 */
record EntryEffect(
        long endPosition,
        long clockMs,
        long fence,
        LogStart logStart,
        List<StoredBatch> batches,
        List<LogEvent> events,
        @Nullable SegmentIndex newSegment) {
    int countItems() {
        return batches.size() + events.size();
    }
}
