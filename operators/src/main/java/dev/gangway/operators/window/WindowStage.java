package dev.gangway.operators.window;

import dev.gangway.operators.output.RangeCutter;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;

/** Aggregates the events of each key in sliding windows. Its state is deferred. */
public final class WindowStage implements Stage {
    private final JobSpec job;
    private final JobSpec.Window window;

    public WindowStage(JobSpec job, JobSpec.Window window) {
        this.job = job;
        this.window = window;
    }

    @Override
    public int getStageId() {
        return window.stageId();
    }

    @Override
    public RangeCutter getRowCutter() {
        return RowCutter.COUNTS;
    }

    @Override
    public DeferredState createState(int keyGroup, long historyStart, MemoryAccount parentMemory) {
        return new WindowKeyGroup(job, window, keyGroup, historyStart, parentMemory);
    }

    @Override
    public StageOperator createOperator(OperatorContext context) {
        return new WindowOperator(window);
    }
}
