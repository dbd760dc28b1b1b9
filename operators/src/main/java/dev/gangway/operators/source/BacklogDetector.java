package dev.gangway.operators.source;

import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.protocol.job.Watermarks;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a producer that is sending a backlog when a reader starts in the middle of a partition. Only a reader that has seen
 * a backlog begin holds the watermark for it, so this reader finds all of that producer's batches late.
 */
final class BacklogDetector {
    /** Fewer late batches may be resent copies. A backlog that outlasts the read-back has many more. */
    private static final int MIN_LATE_BATCH_COUNT = 8;

    private static final int MAX_PRODUCER_COUNT = 4096;
    private static final int NO_BACKLOG = -1;

    private final Map<Long, Integer> lateBatchCountsByProducerId = new HashMap<>();

    /** Returns whether {@code batch}, which was classified against {@code watermark}, shows such a backlog. */
    boolean observeBatch(BatchSummary batch, long watermark) {
        if (batch.getNewestTimeMs() == Watermarks.MIN) {
            return false;
        }
        if (lateBatchCountsByProducerId.size() == MAX_PRODUCER_COUNT) {
            lateBatchCountsByProducerId.clear();
        }
        int count = lateBatchCountsByProducerId.getOrDefault(batch.getProducerId(), 0);
        boolean continuesBacklog =
                count != NO_BACKLOG && batch.getBaseSequence() != 0 && batch.getNewestTimeMs() < watermark;
        lateBatchCountsByProducerId.put(batch.getProducerId(), continuesBacklog ? count + 1 : NO_BACKLOG);
        return continuesBacklog && count + 1 >= MIN_LATE_BATCH_COUNT;
    }
}
