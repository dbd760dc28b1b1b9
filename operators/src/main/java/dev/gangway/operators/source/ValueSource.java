package dev.gangway.operators.source;

import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;

/**
 * The source of a backfill job for values that come from no log. Its watermark never starts, so values may be in any
 * order, and none is late.
 */
public final class ValueSource {
    private final RecordClassifier classifier;
    private final PartitionState state;
    private final BatchSummary summary = new BatchSummary();

    public ValueSource(JobSpec job, long appendTimeMs, EventSink sink) {
        RecordFilter filter = new RecordFilter(job, new InputHistogram(1, 1), new InputHistogram(1, 1));
        classifier = new RecordClassifier(job, filter, sink, null);
        classifier.getCounts().setStartMs(Long.MAX_VALUE);
        state = new PartitionState(job.source(), 0, 0, Long.MAX_VALUE, Watermarks.MIN);
        classifier.startRun(state, 0, appendTimeMs);
    }

    /** Passes the value to the sink as an event or an exception of partition 0. */
    public void classifyValue(long offset, byte[] value, int start, int length) {
        classifier.classifyValue(state, offset, value, start, length, summary);
    }

    /** Reports a record that has no value to decode. */
    public void reportMalformed(long offset, String detail) {
        classifier.reportMalformed(state, offset, detail);
    }
}
