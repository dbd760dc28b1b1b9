package dev.gangway.operators.watermark;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProducerGaps;
import dev.gangway.protocol.log.RecordBatches;

/** What the watermark needs to know about one record batch. Mutable and reused. */
public final class BatchSummary {
    long producerId;
    long appendTimeMs;
    int baseSequence;
    boolean allPartitions;
    boolean absentElsewhere;
    boolean sparse;

    /**
     * The oldest event time that was not late or at most {@link ProducerActivity#LONG_GAP_MS} old, or the append time.
     * A copy of an old event says nothing about delay.
     */
    long oldestRecentTimeMs;

    /** The newest {@code min(event time, append time)}, or {@link Watermarks#MIN} without a valid record. */
    long newestTimeMs;

    /**
     * Begins a batch.
     *
     * @param baseSequence 0 for a producer's first batch in the partition; negative if the producer is not idempotent,
     *     in which case {@code producerId} names its connection
     * @param attributes the batch's attributes, of which {@link RecordBatches#LEADER_FLAGS} are read
     */
    public void resetSummary(long producerId, long appendTimeMs, int baseSequence, int attributes) {
        this.producerId = producerId;
        this.appendTimeMs = appendTimeMs;
        this.baseSequence = baseSequence;
        allPartitions = (attributes & RecordBatches.ALL_PARTITIONS_FLAG) != 0;
        absentElsewhere = (attributes & RecordBatches.ABSENT_PRODUCER_FLAG) != 0;
        sparse = (attributes & RecordBatches.SPARSE_PRODUCER_FLAG) != 0;
        oldestRecentTimeMs = appendTimeMs;
        newestTimeMs = Watermarks.MIN;
    }

    public void addEventTime(long eventTimeMs, long watermark) {
        if (eventTimeMs >= Math.min(watermark, appendTimeMs - ProducerGaps.LONG_GAP_MS)) {
            oldestRecentTimeMs = Math.min(oldestRecentTimeMs, eventTimeMs);
        }
        newestTimeMs = Math.max(newestTimeMs, Math.min(eventTimeMs, appendTimeMs));
    }
}
