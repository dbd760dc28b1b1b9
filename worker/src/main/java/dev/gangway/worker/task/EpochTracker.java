package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.worker.log.EpochAppender;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows a member's epochs from the source barrier to the commit. An epoch is CLOSED when the job's watermark is
 * known, FINISHED when the operators have written it, REPORTED when the log has synced it, and removed once committed.
 */
final class EpochTracker {
    private final Deployment deployment;
    private final int memberIndex;
    private final EpochStopwatch stopwatch;
    private final ArrayDeque<List<SourceCheckpoint>> closedCheckpoints = new ArrayDeque<>();
    private final ArrayDeque<NodeMessage.EpochPrepared> finished = new ArrayDeque<>();
    private final ArrayDeque<NodeMessage.EpochPrepared> reported = new ArrayDeque<>();
    private long reportedEpoch;

    EpochTracker(Deployment deployment, int memberIndex, EpochStopwatch stopwatch) {
        this.stopwatch = stopwatch;
        this.deployment = deployment;
        this.memberIndex = memberIndex;
        reportedEpoch = deployment.base().epoch();
    }

    void closeEpoch(List<SourceCheckpoint> checkpoints) {
        closedCheckpoints.add(checkpoints);
    }

    void finishEpoch(Barrier barrier, List<EmitPosition> emitPositions) {
        stopwatch.finishStep(barrier.epoch(), EpochStep.WINDOWS);
        finished.add(new NodeMessage.EpochPrepared(
                deployment.attempt(),
                memberIndex,
                barrier.epoch(),
                barrier.watermark(),
                closedCheckpoints.remove(),
                emitPositions,
                stopwatch.getDurationsUs(barrier.epoch())));
    }

    /** Passes on the finished epochs that are durable, in order. */
    void reportEpochs(EpochAppender appender, Consumer<NodeMessage.AttemptReport> reports) {
        while (!finished.isEmpty() && appender.isDurable(finished.element().epoch())) {
            NodeMessage.EpochPrepared report = finished.remove();
            stopwatch.finishStep(report.epoch(), EpochStep.APPEND);
            reported.add(report);
            reportedEpoch = report.epoch();
            reports.accept(report);
        }
    }

    /** Returns the report of {@code epoch} if it was not yet known to be committed. */
    NodeMessage.@Nullable EpochPrepared commitEpoch(long epoch) {
        NodeMessage.EpochPrepared committed = null;
        while (!reported.isEmpty() && reported.element().epoch() <= epoch) {
            committed = reported.remove();
        }
        return committed;
    }

    long getReportedEpoch() {
        return reportedEpoch;
    }

    boolean isWaitingForLog() {
        return !finished.isEmpty();
    }
}
