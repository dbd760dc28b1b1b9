package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage.EpochPrepared;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the members' reports of the epochs of one attempt that have not been proposed for commit. */
final class EpochCollector {
    private static final class OpenEpoch {
        final BitSet reportedMembers = new BitSet();
        final List<SourceCheckpoint> checkpoints = new ArrayList<>();
        final List<EmitPosition> emitPositions = new ArrayList<>();
        final long watermark;

        OpenEpoch(long watermark) {
            this.watermark = watermark;
        }
    }

    private final Job job;
    private final int memberCount;
    private final NavigableMap<Long, OpenEpoch> openEpochs = new TreeMap<>();
    private final BitSet checkpointedPartitions = new BitSet();
    private long proposedEpoch;
    private long proposedWatermark;
    private long completeEpoch;

    EpochCollector(Job job, int memberCount) {
        this.job = job;
        this.memberCount = memberCount;
        proposedEpoch = job.committed().epoch();
        proposedWatermark = job.committed().watermark();
        completeEpoch = proposedEpoch;
        job.committed().checkpoints().forEach(checkpoint -> checkpointedPartitions.set(checkpoint.partition()));
    }

    /** The newest epoch that every member has reported. */
    long getCompleteEpoch() {
        return completeEpoch;
    }

    boolean hasCommit() {
        return completeEpoch > proposedEpoch;
    }

    /** Whether the member has reported an epoch after the complete one. */
    boolean isAhead(int memberIndex) {
        return openEpochs.tailMap(completeEpoch, false).values().stream()
                .anyMatch(epoch -> epoch.reportedMembers.get(memberIndex));
    }

    /** Adds a report; a repeated one has no effect. Returns the invariant that it violates, or null. */
    @Nullable
    String addReport(EpochPrepared report) {
        if (report.epoch() <= completeEpoch) {
            return null;
        }
        if (report.epoch() > proposedEpoch + CoordinatorMessage.CloseEpoch.MAX_UNCOMMITTED_EPOCHS) {
            return "epoch=" + report.epoch() + " was never closed";
        }
        OpenEpoch epoch = openEpochs.computeIfAbsent(report.epoch(), number -> new OpenEpoch(report.watermark()));
        if (epoch.reportedMembers.get(report.memberIndex())) {
            return null;
        }
        if (report.watermark() != epoch.watermark || report.watermark() < proposedWatermark) {
            return "epoch=" + report.epoch() + " has watermark=" + report.watermark() + ", but other members reported "
                    + epoch.watermark + " and the last commit has " + proposedWatermark;
        }
        int partitionCount = job.definition().inputPartitionCount();
        for (SourceCheckpoint checkpoint : report.checkpoints()) {
            if (checkpoint.partition() < 0 || checkpoint.partition() >= partitionCount) {
                return "a checkpoint has partition=" + checkpoint.partition() + " of " + partitionCount;
            }
        }
        epoch.checkpoints.addAll(report.checkpoints());
        epoch.emitPositions.addAll(report.emitPositions());
        epoch.reportedMembers.set(report.memberIndex());
        return epoch.reportedMembers.cardinality() == memberCount ? completeEpoch(report.epoch()) : null;
    }

    /** Returns the commit of the complete epoch, with the newest checkpoints of the epochs that it skips. */
    Change.CommitEpoch takeCommit(long timeMs) {
        Map<Long, OpenEpoch> taken = openEpochs.headMap(completeEpoch, true);
        Map<Integer, SourceCheckpoint> checkpoints = new TreeMap<>();
        for (OpenEpoch epoch : taken.values()) {
            epoch.checkpoints.forEach(checkpoint -> checkpoints.put(checkpoint.partition(), checkpoint));
        }
        OpenEpoch newest = requireNonNull(taken.get(completeEpoch));
        taken.clear();
        proposedEpoch = completeEpoch;
        proposedWatermark = newest.watermark;
        return new Change.CommitEpoch(
                job.id(),
                job.attempt().number(),
                completeEpoch,
                newest.watermark,
                List.copyOf(checkpoints.values()),
                List.copyOf(newest.emitPositions),
                timeMs);
    }

    private @Nullable String completeEpoch(long number) {
        for (OpenEpoch epoch : openEpochs.headMap(number, true).values()) {
            epoch.checkpoints.forEach(checkpoint -> checkpointedPartitions.set(checkpoint.partition()));
        }
        int partition = checkpointedPartitions.nextClearBit(0);
        if (partition < job.definition().inputPartitionCount()) {
            return "epoch=" + number + " has no checkpoint of partition=" + partition;
        }
        completeEpoch = number;
        return null;
    }
}
