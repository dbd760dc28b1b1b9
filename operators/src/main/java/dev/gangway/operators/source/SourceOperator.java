package dev.gangway.operators.source;

import dev.gangway.operators.StartCheck;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.format.decoder.WriterSchemas;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.WriterSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The source stage of one member: creates the partition readers, which share its decoder, buffers, counters and
 * memory budget.
 *
 * <p>Thread ownership: the member's data loop only.
 */
public final class SourceOperator {
    private static final long MAX_SAMPLE_BYTES = 16 << 10;
    private static final long MAX_RANGE_BYTES = 256 << 10;

    final EventSink sink;
    final RecordFilter filter;
    final InputBatch inputBatch = new InputBatch();
    final BatchReader batchReader;
    final @Nullable WriterSchemas schemas;
    final UpdatedDuration outOfOrderness;

    private final JobSpec.Source source;
    private long budgetBytes;
    private final InputHistogram histogram;

    /** The records that range readers have pushed ahead of their limit. */
    private final InputHistogram outliers;

    private final RecordClassifier classifier;
    private final StartCheck startCheck = new StartCheck();

    /** A source that defers no record. */
    public SourceOperator(JobSpec job, EventSink sink) {
        this(job, sink, Long.MAX_VALUE);
    }

    /**
     * @param budgetBytes bounds the pushed input at or above the job's watermark: scans push about this much, and so do
     *     range readers, and half as much again in outliers. Only one batch can exceed it
     */
    public SourceOperator(JobSpec job, EventSink sink, long budgetBytes) {
        this.sink = sink;
        this.budgetBytes = budgetBytes;
        source = job.source();
        outOfOrderness = source.buildOutOfOrderness();
        long sampleBytes = Math.max(1, Math.min(MAX_SAMPLE_BYTES, budgetBytes / 256));
        histogram = new InputHistogram(sampleBytes, budgetBytes);
        outliers = new InputHistogram(sampleBytes, budgetBytes);
        filter = new RecordFilter(job, histogram, outliers);
        SchemaRegistry registry = source.decoding().registry();
        schemas = registry == null ? null : new WriterSchemas();
        classifier = new RecordClassifier(job, filter, sink, schemas);
        batchReader = new BatchReader(classifier, schemas);
        addWriterSchemas(registry == null ? List.of() : registry.writerSchemas());
    }

    /** Lets a cursor continue after an {@link UnknownSchemasException}. */
    public void addWriterSchemas(List<WriterSchema> entries) {
        if (schemas != null) {
            schemas.addEntries(entries);
        }
    }

    /** {@code endOffset} matters in backfill mode only. */
    public PartitionReader startReader(int partition, long startOffset, long endOffset) {
        long effectiveEndOffset = source.mode() == JobSpec.Mode.BACKFILL ? endOffset : Long.MAX_VALUE;
        return createUncheckedReader(
                new PartitionState(source, partition, startOffset, effectiveEndOffset, Watermarks.MIN));
    }

    /** Starts at {@code startOffset}, and takes from {@code checkpoint} only what applies to all input. */
    public PartitionReader restartReader(SourceCheckpoint checkpoint, long startOffset) {
        return createUncheckedReader(PartitionState.restartState(source, checkpoint, startOffset));
    }

    /**
     * The reader drops the records with an effective time below {@code committedWatermark}, and does not count them.
     */
    public PartitionReader restoreReader(SourceCheckpoint checkpoint, long committedWatermark) {
        PartitionState state = restoreState(checkpoint, committedWatermark);
        // An earlier version does not store the progress of the check.
        return checkpoint.state()[0] < PartitionWatermark.RESETS_STATE_VERSION
                ? createUncheckedReader(state)
                : new PartitionReader(this, state);
    }

    private PartitionReader createUncheckedReader(PartitionState state) {
        boolean lacksEntries = state.nextOffset > 0 || startCheck.getEventsFromMs() > startCheck.getReadFromMs();
        if (lacksEntries && state.committedWatermark < startCheck.getUntilMs()) {
            state.watermark.beginCheck(startCheck.getReadFromMs(), startCheck.getEventsFromMs());
        }
        return new PartitionReader(this, state);
    }

    PartitionState restoreState(SourceCheckpoint checkpoint, long committedWatermark) {
        return PartitionState.restoreState(source, checkpoint, committedWatermark);
    }

    /** The caller advances its job watermark. */
    public InputHistogram getHistogram() {
        return histogram;
    }

    /** Applies to the input that is pushed from now on. */
    public void setBudgetBytes(long byteCount) {
        budgetBytes = byteCount;
        histogram.setMaxStepBytes(byteCount);
        outliers.setMaxStepBytes(byteCount);
    }

    boolean isOverBudget() {
        return histogram.getTotalBytes() >= budgetBytes;
    }

    boolean hasOutlierBudget() {
        outliers.advanceJobPosition(histogram.getJobPosition());
        return outliers.getTotalBytes() < budgetBytes / 2;
    }

    /** The position up to which the scanned input fits the budget. */
    CanonicalPosition findBudgetLimit() {
        return histogram.findLimit(budgetBytes);
    }

    /** A range that straddles a limit is read twice, so it is small next to the budget. */
    long computeRangeBytes() {
        return Math.min(MAX_RANGE_BYTES, budgetBytes / 64);
    }

    /** Of the pushed records. Deduplication counts the late ones, if the job has it. */
    public StepCounts getCounts() {
        return classifier.getCounts();
    }

    public StartCheck getStartCheck() {
        return startCheck;
    }
}
