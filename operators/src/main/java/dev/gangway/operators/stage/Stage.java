package dev.gangway.operators.stage;

import dev.gangway.operators.output.RangeCutter;
import dev.gangway.operators.state.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * A keyed stage of a job. It knows no other stage and no executor. An executor drives each of its key groups with four
 * operations:
 *
 * <ol>
 *   <li>Accept records, in any order: {@link KeyGroupProcessor#acceptRecord}.
 *   <li>Advance to a watermark: {@link KeyGroupProcessor#advanceWatermark}, and then {@link DeferredState#emitRows} if
 *       the state is deferred.
 *   <li>Undo to a committed watermark: {@link KeyGroupState#undoToWatermark}.
 *   <li>Replay the changelog: {@link KeyGroupState#applyChangelog}.
 * </ol>
 *
 * The rows of each step, and the state after it, must depend only on the set of accepted records.
 */
public interface Stage {
    int getStageId();

    /** Cuts the ranges of the stage's output topic. */
    RangeCutter getRowCutter();

    /**
     * Returns the empty state of a key group, or null if the stage has neither state nor a changelog.
     *
     * @param historyStart the lowest event time from which the stage receives all events
     */
    @Nullable
    KeyGroupState createState(int keyGroup, long historyStart, MemoryAccount parentMemory);

    StageOperator createOperator(OperatorContext context);
}
