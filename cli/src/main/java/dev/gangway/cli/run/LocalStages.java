package dev.gangway.cli.run;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.plan.LocalExecutor;
import dev.gangway.operators.source.EventSink;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/** The keyed stages of a job in one thread, with one key group each. They buffer all input for a single barrier. */
final class LocalStages implements LocalExecutor.Storage {
    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final RowPrinter printer;
    private final LocalExecutor executor;

    LocalStages(JobSpec fileJob, RowPrinter printer) {
        this.printer = printer;
        // In these stages the format only selects the encoding of count rows.
        JobPlan plan = JobPlan.compileJob(createLocalJob(fileJob, JobSpec.Format.JSON));
        executor = new LocalExecutor(plan, this, true, memory);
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
        return executor.getSourceEdges();
    }

    /** Closes every window, and prints the rows one topic after another. */
    void writeRows() {
        executor.advanceWatermark(Watermarks.MAX);
    }

    @Override
    public @Nullable KeyGroupState openState(Stage stage, int keyGroup) {
        return stage.createState(keyGroup, Watermarks.MIN, memory);
    }

    @Override
    public BatchSink getChangelog(Stage stage) {
        return (partition, batch, offset, length) -> {};
    }

    @Override
    public BatchSink getRows(Stage stage) {
        return printer.createStageSink(stage.getStageId());
    }
}
