package dev.gangway.worker.log;

import dev.gangway.operators.output.BatchRange;
import dev.gangway.protocol.log.OutputPosition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Divides one writer's changelog steps into ranges of one batch. Each but the last raises the position's count by one. */
final class StepParts {
    /** Null unless it has an unsent part. */
    private @Nullable BatchRange step;

    private int nextIndex;
    private OutputPosition nextStart = OutputPosition.MIN;

    /** The start of the last step that has begun after abandoned parts. Every later step begins with a count of 0. */
    private OutputPosition restartPosition = OutputPosition.MIN;

    private OutputPosition acceptedEnd = OutputPosition.MIN;

    /** Begins with the first part, after whichever parts of {@code newStep} precede {@code logPosition}. */
    void startStep(BatchRange newStep, OutputPosition logPosition) {
        step = newStep;
        nextIndex = 0;
        nextStart = newStep.start().max(logPosition);
        restartPosition = nextStart.rowCount() > 0 ? nextStart : restartPosition;
    }

    /** Continues {@code interruptedStep} after its last accepted part. */
    void resumeStep(BatchRange interruptedStep) {
        step = interruptedStep;
        nextIndex = acceptedEnd.rowCount()
                - (restartPosition.time() == acceptedEnd.time() ? restartPosition.rowCount() : 0);
        nextStart = acceptedEnd;
    }

    void discardStep() {
        step = null;
    }

    boolean hasNextPart() {
        return step != null;
    }

    BatchRange takeNextPart() {
        BatchRange current = Objects.requireNonNull(step);
        OutputPosition start = nextStart;
        byte[] batch = current.batches().get(nextIndex++);
        step = nextIndex < current.batches().size() ? current : null;
        nextStart = step == null ? current.end() : new OutputPosition(start.time(), start.rowCount() + 1);
        return new BatchRange(start, nextStart, List.of(batch));
    }

    void markAccepted(OutputPosition end) {
        acceptedEnd = acceptedEnd.max(end);
    }

    /** Whether {@code position} is within a step, at the end of this writer's last accepted part. */
    boolean isAcceptedEnd(OutputPosition position) {
        return position.rowCount() > 0 && position.equals(acceptedEnd);
    }
}
