package dev.gangway.worker.task;

import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers the coordinator's requests for a member's part of an epoch, and frees what each commit has passed. */
final class EpochReporter {
    /** Dropping an older answer only delays the release of memory until the next commit. */
    private static final int MAX_REPORT_COUNT = 64;

    private final TaskContext context;
    private final SourceTask source;
    private final PlanTasks stages;
    private final BarrierStopwatch stopwatch;
    /** The answers that may yet be committed, oldest first. */
    private final ArrayDeque<NodeMessage.EpochPrepared> reports = new ArrayDeque<>();

    /** A source that comes from an overlap began before the committed checkpoints, and the input before those is not pinned. */
    private final Map<Integer, Long> minOffsetsByPartition = new HashMap<>();

    private boolean jobBacklog;
    private long preparedWatermark;
    private long committedWatermark;

    /** The progress within steps, which no watermark shows, and its value at the previous answer. */
    private long acknowledgementCount;

    private long reportedPartCount;

    EpochReporter(
            TaskContext context,
            SourceTask source,
            PlanTasks stages,
            BarrierStopwatch stopwatch,
            List<SourceCheckpoint> minCheckpoints) {
        minCheckpoints.forEach(checkpoint -> minOffsetsByPartition.put(checkpoint.partition(), checkpoint.offset()));
        this.context = context;
        this.source = source;
        this.stages = stages;
        this.stopwatch = stopwatch;
        committedWatermark = context.getDeployment().base().watermark();
        preparedWatermark = committedWatermark;
    }

    NodeMessage.EpochPrepared prepareEpoch(CoordinatorMessage.PrepareEpoch request) {
        applyCommit(request);
        source.setMinBarrierIntervalMs(request.minBarrierIntervalMs());
        source.setJobIdle(request.idle());
        jobBacklog = request.backlog();
        preparedWatermark = Math.max(preparedWatermark, request.watermark());
        long durableWatermark = findDurableWatermark();
        RecordCounts counts = source.getOperator().getCounts().sumCountsBelow(preparedWatermark);

        long partCount = acknowledgementCount + context.getAppender().getAcceptedPartCount();
        NodeMessage.EpochPrepared report = new NodeMessage.EpochPrepared(
                request.attempt(),
                context.getMemberIndex(),
                request.epoch(),
                preparedWatermark,
                durableWatermark,
                partCount > reportedPartCount || (!stages.isRestoring() && source.awaitsInput(durableWatermark)),
                source.isIdle(),
                source.hasBacklog(),
                takeCheckpoints(request.epoch()),
                stages.listEmitPositions(preparedWatermark),
                counts.addCounts(stages.getCounts().sumCountsBelow(preparedWatermark)),
                source.listAbsentFields(),
                source.getDeletedThroughMs(),
                source.getOperator().getStartCheck().isAmbiguous()
                        || stages.getStartCheck().isAmbiguous(),
                stopwatch.takeSlowestTrace(),
                context.getAppender().listChangelogPositions());
        // A new leader continues from the last commit. Its predecessor's later epochs would hide the commits that
        // follow.
        while (!reports.isEmpty() && reports.getLast().epoch() > report.epoch()) {
            reports.removeLast();
        }
        if (reports.size() == MAX_REPORT_COUNT) {
            reports.remove();
        }
        reports.add(report);
        reportedPartCount = partCount;
        return report;
    }

    private List<SourceCheckpoint> takeCheckpoints(long epoch) {
        List<SourceCheckpoint> checkpoints = source.takeCheckpoints(preparedWatermark, epoch);
        checkpoints.removeIf(
                checkpoint -> checkpoint.offset() < minOffsetsByPartition.getOrDefault(checkpoint.partition(), 0L));
        return checkpoints;
    }

    /** Whether any member had a backlog in the previous epoch. */
    boolean hasJobBacklog() {
        return jobBacklog;
    }

    void countAcknowledgement() {
        acknowledgementCount++;
    }

    /** The member permits a commit at this watermark. */
    long findDurableWatermark() {
        long time = stages.findDurableTime();
        return Math.max(preparedWatermark, Watermarks.roundDownToStep(time));
    }

    long getCommittedWatermark() {
        return committedWatermark;
    }

    private void applyCommit(CoordinatorMessage.PrepareEpoch request) {
        committedWatermark = Math.max(committedWatermark, request.committedWatermark());
        if (request.committedEpoch() > 0) {
            source.markCommitted(committedWatermark);
        }
        while (!reports.isEmpty() && reports.element().epoch() <= request.committedEpoch()) {
            NodeMessage.EpochPrepared report = reports.remove();
            // A new leader may reuse the epoch number of an answer that its predecessor did not commit.
            if (report.epoch() == request.committedEpoch() && report.watermark() == committedWatermark) {

                stages.markCommitted(committedWatermark, report.emitPositions());
            }
        }
    }
}
