package dev.gangway.cli.run;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.plan.LocalExecutor;
import dev.gangway.operators.source.EventSink;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The keyed stages of a job in one thread, with one key group each. They buffer all input for a single barrier. */
final class LocalStages implements LocalExecutor.Storage {
    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final RowPrinter printer;
    private final LocalExecutor executor;

    /** {@code job} comes from {@link #createLocalJob}. */
    LocalStages(JobSpec job, RowPrinter printer) {
        this.printer = printer;
        executor = new LocalExecutor(JobPlan.compileJob(job), this, true, memory);
    }

    /** {@code job} as a backfill with one key group. */
    static JobSpec createLocalJob(JobSpec job) {
        JobSpec.Source source = job.source();
        JobSpec.Source localSource = new JobSpec.Source(
                source.topic(),
                source.format(),
                source.schema() == null ? null : allowMissingKeys(job, source.schema()),
                source.eventTimeField(),
                source.maxOutOfOrdernessMs(),
                source.maxClockSkewMs(),
                source.producerTimeoutMs(),
                source.failoverTimeoutMs(),
                JobSpec.Mode.BACKFILL,
                JobSpec.Source.EARLIEST);
        return new JobSpec(job.name(), 1, 1, 1, localSource, job.deduplicate(), job.windows(), job.exceptionsTopic());
    }

    /** A row without a window's key concerns only that stage, although the job's schema cannot encode it. */
    private static String allowMissingKeys(JobSpec job, String schemaText) {
        Schema schema = AvroSchemas.parseSchema(schemaText);
        List<Schema.Field> fields = new ArrayList<>();
        for (Schema.Field field : schema.getFields()) {
            boolean isWindowKey = job.windows().stream()
                    .anyMatch(window -> window.listKeyFields().contains(field.name()));
            fields.add(new Schema.Field(
                    field,
                    isWindowKey && !field.schema().isUnion()
                            ? Schema.createUnion(field.schema(), Schema.create(Schema.Type.NULL))
                            : field.schema()));
        }
        return AvroSchemas.replaceFields(schema, fields).toString();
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
