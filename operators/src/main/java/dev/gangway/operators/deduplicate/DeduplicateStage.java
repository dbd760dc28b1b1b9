package dev.gangway.operators.deduplicate;

import dev.gangway.operators.output.RangeCutter;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowEdges;
import dev.gangway.protocol.job.JobSpec;
import java.util.function.Function;

/** Passes on the canonical copy of each event, and writes its value as a unique row. */
public final class DeduplicateStage implements Stage {
    private final JobSpec.Deduplicate spec;
    private final Function<OperatorContext, WindowEdges> edgeFactory;

    /** {@code edgeFactory} creates the receiver of an operator's canonical copies. */
    public DeduplicateStage(JobSpec.Deduplicate spec, Function<OperatorContext, WindowEdges> edgeFactory) {
        this.spec = spec;
        this.edgeFactory = edgeFactory;
    }

    @Override
    public int getStageId() {
        return JobSpec.DEDUPLICATE_STAGE_ID;
    }

    @Override
    public RangeCutter getRowCutter() {
        return RowCutter.EVENTS;
    }

    @Override
    public DeduplicateKeyGroup createState(int keyGroup, long historyStart, MemoryAccount parentMemory) {
        return new DeduplicateKeyGroup(spec.retentionMs(), parentMemory);
    }

    @Override
    public StageOperator createOperator(OperatorContext context) {
        return new DeduplicateOperator(
                spec.outputTopic() != null, edgeFactory.apply(context), context.counts(), context.startCheck());
    }
}
