package dev.gangway.cli.run;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.deduplicate.DeduplicateKeyGroup;
import dev.gangway.operators.deduplicate.DeduplicateOperator;
import dev.gangway.operators.deduplicate.EventRouter;
import dev.gangway.operators.exception.ExceptionKeyGroup;
import dev.gangway.operators.source.EventSink;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowInput;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The keyed stages of a job in one thread, with one key group each. They hold all input for a single epoch. */
final class LocalStages implements RecordRouter {
    private static final int KEY_GROUP = 0;
    private static final int MAX_EMIT_WORK = 1 << 16;

    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final JobSpec job;
    private final EventRouter eventRouter;
    private final @Nullable DeduplicateKeyGroup deduplicateGroup;
    private final List<WindowInput> windowInputs;
    private final ExceptionKeyGroup exceptions = new ExceptionKeyGroup(KEY_GROUP, memory);

    LocalStages(JobSpec fileJob) {
        // In these stages the format only selects the encoding of count rows.
        job = createLocalJob(fileJob, JobSpec.Format.JSON);
        eventRouter = new EventRouter(job, this);
        deduplicateGroup = job.deduplicate() == null ? null : new DeduplicateKeyGroup(job, KEY_GROUP, memory);
        windowInputs = job.windows().stream()
                .map(window -> new WindowInput(window, KEY_GROUP, memory))
                .toList();
    }

    /** {@code job} as a backfill with one key group. */
    static JobSpec createLocalJob(JobSpec job, JobSpec.Format format) {
        JobSpec.Source source = job.source();
        JobSpec.Source localSource = new JobSpec.Source(
                source.topic(),
                format,
                source.schema(),
                source.eventTimeField(),
                source.maxOutOfOrdernessMs(),
                source.maxClockSkewMs(),
                source.producerTimeoutMs(),
                source.failoverTimeoutMs(),
                JobSpec.Mode.BACKFILL,
                JobSpec.Source.EARLIEST);
        return new JobSpec(job.name(), 1, 1, 1, localSource, job.deduplicate(), job.windows(), job.exceptionsTopic());
    }

    EventSink getEventSink() {
        return eventRouter;
    }

    @Override
    public void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        switch (stageId) {
            case EXCEPTIONS_STAGE_ID -> exceptions.acceptRecord(record, offset, length);
            case JobSpec.DEDUPLICATE_STAGE_ID ->
                Objects.requireNonNull(deduplicateGroup).acceptRecord(record, offset, length);
            // A job file numbers its window stages from 1.
            default -> windowInputs.get(stageId - 1).acceptRecord(record, offset, length);
        }
    }

    /** Closes every window, and prints the rows one topic after another. */
    void writeRows(RowPrinter printer) {
        eventRouter.flushCounts();
        if (deduplicateGroup != null) {
            DeduplicateOperator operator = new DeduplicateOperator(job, this, true);
            operator.advanceWatermark(
                    deduplicateGroup,
                    Watermarks.MAX,
                    printer.createUniqueSink(),
                    (partition, batch, offset, length) -> {},
                    exceptions);
            operator.flushCounts();
        }
        for (int index = 0; index < windowInputs.size(); index++) {
            JobSpec.Window window = job.windows().get(index);
            WindowKeyGroup group = new WindowKeyGroup(job, window, KEY_GROUP, Watermarks.MIN, memory);
            windowInputs
                    .get(index)
                    .advanceWatermark(
                            Watermarks.MAX,
                            (partition, batch, offset, length) -> group.applyChangelog(batch, offset, length));
            boolean complete;
            do {
                complete = group.emitRows(Watermarks.MAX, MAX_EMIT_WORK, printer.createCountSink(window));
            } while (!complete);
        }
        exceptions.advanceWatermark(Watermarks.MAX, printer.createExceptionSink());
    }
}
