package dev.gangway.operators.plan;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.StepCounts;
import dev.gangway.operators.event.EventRouter;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.KeyGroupProcessor;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.PendingRecords;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/** Executes one attempt of a plan in the caller's thread, with direct calls in place of the shuffle. */
public final class LocalExecutor {
    private static final int MAX_EMIT_WORK = 1 << 16;

    /** The state and the destinations of the stages. They outlive an attempt. */
    public interface Storage {
        /** Called once for each key group; see {@link Stage#createState}. */
        @Nullable
        KeyGroupState openState(Stage stage, int keyGroup);

        BatchSink getChangelog(Stage stage);

        BatchSink getRows(Stage stage);
    }

    /** The arrays are indexed by key group. */
    private record RunningStage(
            StageOperator operator,
            KeyGroupProcessor[] processors,
            @Nullable KeyGroupState[] states) {}

    private final JobPlan plan;
    private final Storage storage;
    private final RunningStage[] stagesById = new RunningStage[JobSpec.EXCEPTIONS_STAGE_ID + 1];
    private final long[] recordCountsByStageId = new long[stagesById.length];
    private final StepCounts counts = new StepCounts();
    private final EventRouter sourceEdges;

    public LocalExecutor(JobPlan plan, Storage storage, boolean combines, MemoryAccount memory) {
        this.plan = plan;
        this.storage = storage;
        OperatorContext context = new OperatorContext(this::routeRecord, counts, combines);
        sourceEdges = plan.createSourceEdges(context.router());
        for (Stage stage : plan.listStages()) {
            RunningStage running = new RunningStage(
                    stage.createOperator(context),
                    new KeyGroupProcessor[plan.getKeyGroupCount()],
                    new KeyGroupState[plan.getKeyGroupCount()]);
            PendingRecords input = running.operator.createInput(memory);
            for (int keyGroup = 0; keyGroup < plan.getKeyGroupCount(); keyGroup++) {
                KeyGroupState state = storage.openState(stage, keyGroup);
                running.states[keyGroup] = state;
                running.processors[keyGroup] = new KeyGroupProcessor(running.operator, input, keyGroup, state);
            }
            stagesById[stage.getStageId()] = running;
        }
    }

    /** The sink of the source's events. */
    public EventRouter getSourceEdges() {
        return sourceEdges;
    }

    /** Passes a barrier through all stages, and writes every row below {@code watermark}, one stage after another. */
    public void advanceWatermark(long watermark) {
        sourceEdges.flushRecords();
        plan.listStages().forEach(stage -> advanceStage(stage, watermark, true));
    }

    /**
     * Passes a barrier through one stage. The source's edges and the earlier stages must have passed it.
     *
     * @param emitsDeferredRows false leaves {@link DeferredState#emitRows} to the caller
     */
    public void advanceStage(Stage stage, long watermark, boolean emitsDeferredRows) {
        RunningStage running = stagesById[stage.getStageId()];
        BatchSink changelog = storage.getChangelog(stage);
        BatchSink rows = storage.getRows(stage);
        for (int keyGroup = 0; keyGroup < running.processors.length; keyGroup++) {
            if (running.states[keyGroup] instanceof DeferredState state) {
                BatchSink appliedChangelog = (partition, batch, offset, length) -> {
                    changelog.writeBatch(partition, batch, offset, length);
                    state.applyChangelog(batch, offset, length);
                };
                running.processors[keyGroup].advanceWatermark(watermark, appliedChangelog, rows);
                while (emitsDeferredRows && !state.emitRows(watermark, MAX_EMIT_WORK, rows)) {
                    // Each call does a bounded amount of work.
                }
            } else {
                running.processors[keyGroup].advanceWatermark(watermark, changelog, rows);
            }
        }
        running.operator.flushRecords();
    }

    public StageOperator getOperator(int stageId) {
        return stagesById[stageId].operator;
    }

    /** The number of records that edges have delivered to a stage. */
    public long getRecordCount(int stageId) {
        return recordCountsByStageId[stageId];
    }

    /** See {@link OperatorContext#counts}. */
    public StepCounts getCounts() {
        return counts;
    }

    private void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        recordCountsByStageId[stageId]++;
        stagesById[stageId].processors[keyGroup].acceptRecord(record, offset, length);
    }
}
