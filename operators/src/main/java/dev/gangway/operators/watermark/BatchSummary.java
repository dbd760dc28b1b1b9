package dev.gangway.operators.watermark;

import dev.gangway.protocol.job.Watermarks;

/** What the watermark needs to know about one record batch. Mutable and reused. */
public final class BatchSummary {
    long producerId;
    long appendTimeMs;
    boolean firstOfProducer;
    boolean allPartitions;

    /** The range of {@code min(event time, append time)}; empty if no record has a valid event time. */
    long oldestTimeMs;

    long newestTimeMs;

    /**
     * Begins a batch.
     *
     * @param firstOfProducer whether it is the producer's first batch in the partition
     * @param allPartitions whether it has {@code RecordBatches.ALL_PARTITIONS_FLAG}
     */
    public void reset(long producerId, long appendTimeMs, boolean firstOfProducer, boolean allPartitions) {
        this.producerId = producerId;
        this.appendTimeMs = appendTimeMs;
        this.firstOfProducer = firstOfProducer;
        this.allPartitions = allPartitions;
        oldestTimeMs = appendTimeMs;
        newestTimeMs = Watermarks.MIN;
    }

    public void addEventTime(long eventTimeMs) {
        oldestTimeMs = Math.min(oldestTimeMs, eventTimeMs);
        newestTimeMs = Math.max(newestTimeMs, Math.min(eventTimeMs, appendTimeMs));
    }
}
