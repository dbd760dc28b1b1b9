package dev.gangway.operators.source;

import dev.gangway.operators.format.ExceptionRows.Reason;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;

/**
 * The source stage of one member: creates the partition readers, which share its decoder, buffers and counters.
 *
 * <p>Thread ownership: the member's data loop only.
 */
public final class SourceOperator {
    private final JobSpec.Source source;
    private final RecordClassifier classifier;
    private final BatchReader batchReader;

    public SourceOperator(JobSpec job, EventSink sink) {
        source = job.source();
        classifier = new RecordClassifier(job, sink);
        batchReader = new BatchReader(classifier);
    }

    /** {@code endOffset} matters in backfill mode only. */
    public PartitionReader startReader(int partition, long startOffset, long endOffset) {
        long effectiveEndOffset = source.mode() == JobSpec.Mode.BACKFILL ? endOffset : Long.MAX_VALUE;
        return new PartitionReader(
                batchReader, new PartitionState(source, partition, startOffset, effectiveEndOffset, Watermarks.MIN));
    }

    /**
     * The reader drops the records with an effective time below {@code committedWatermark}, and does not count them.
     */
    public PartitionReader restoreReader(SourceCheckpoint checkpoint, long committedWatermark) {
        return new PartitionReader(batchReader, PartitionState.restoreState(source, checkpoint, committedWatermark));
    }

    public long getOnTimeCount() {
        return classifier.getOnTimeCount();
    }

    /** Includes the late copies of earlier events, which deduplication drops without a report. */
    public long getLateCount() {
        return classifier.getLateCount();
    }

    public long getExpiredCount() {
        return classifier.getExceptionCount(Reason.EXPIRED);
    }

    public long getFutureCount() {
        return classifier.getExceptionCount(Reason.FUTURE);
    }

    public long getMalformedCount() {
        return classifier.getExceptionCount(Reason.MALFORMED);
    }
}
