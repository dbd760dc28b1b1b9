package dev.gangway.log.replication;

import dev.gangway.log.partition.PartitionTable;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.protocol.cluster.AcceptedLoss;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.log.LogPosition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether the most complete log of a {@link Quorum} may lack committed entries. */
final class LossCheck {
    static final String REMEDY = "restore the lost files, or run cluster force-recovery --accept-data-loss";

    private LossCheck() {}

    /**
     * Returns null unless a job has read records that {@code adoptedStore} lacks. Its offsets can be newer than the recorded
     * position, and it would skip the records that refill them.
     */
    static @Nullable RecoveryWait findLostInput(List<ReadOffset> readOffsets, ShardStore adoptedStore) {
        PartitionTable partitions = adoptedStore.getState().getPartitions();
        for (ReadOffset read : readOffsets) {
            long endOffset = partitions.getNextOffset(partitions.findOrdinal(read.topicId(), read.partition()));
            if (read.offset() > endOffset) {
                return new RecoveryWait(
                        Wait.RECORDED_POSITION,
                        0,
                        "partition=" + read.partition() + " ends at offset=" + endOffset + ", but job " + read.jobName()
                                + " has read up to offset=" + read.offset() + "; " + REMEDY);
            }
        }
        return null;
    }

    private static boolean isEndAccepted(RecordedPosition recorded, LogSummary bestLog) {
        AcceptedLoss accepted = recorded.acceptedLoss();
        return recorded.lossAcceptedEpoch()
                        > Replica.toLeaderEpoch(recorded.position().term())
                && (accepted == null
                        || (accepted.endPosition() != null
                                && bestLog.toEndPosition().compareTo(accepted.endPosition()) >= 0));
    }

    /** Returns null if the leader may continue from {@code bestLog}. */
    static @Nullable RecoveryWait findLoss(
            ShardInfo shard,
            RecordedPosition recorded,
            List<Quorum.Voter> voters,
            Map<String, LogSummary> logsByNodeId,
            LogSummary bestLog) {
        LogPosition recordedPosition = recorded.position();
        if (isEndAccepted(recorded, bestLog)) {
            return null;
        }
        boolean contradicted = bestLog.toEndPosition().compareTo(recordedPosition) < 0;
        long lostBytes = contradicted ? Math.max(0, recordedPosition.position() - bestLog.endPosition()) : 0;
        List<String> emptyNodeIds = voters.stream()
                .filter(voter -> !voter.healthy())
                .map(Quorum.Voter::nodeId)
                .filter(nodeId -> logsByNodeId.getOrDefault(nodeId, bestLog).endPosition() == 0)
                .filter(nodeId -> !shard.abandonedReplicas().contains(nodeId))
                .sorted()
                .toList();
        if (emptyNodeIds.size() >= shard.countMajority() && (bestLog.hasServed() || contradicted)) {
            return new RecoveryWait(
                    Wait.EMPTY_MAJORITY,
                    lostBytes,
                    "the replicas on " + String.join(", ", emptyNodeIds)
                            + " are empty, so committed entries may be lost; " + REMEDY);
        } else if (!contradicted) {
            return null;
        }
        String description = "the most complete log ends at position=" + bestLog.endPosition()
                + ", but the coordinators recorded position=" + recordedPosition.position() + " as committed; ";
        List<String> missingNodeIds = Quorum.findMissingReplicas(shard, voters);
        return missingNodeIds.isEmpty()
                ? new RecoveryWait(Wait.RECORDED_POSITION, lostBytes, description + REMEDY)
                : new RecoveryWait(Wait.REPLICAS, 0, description + "waiting for " + String.join(", ", missingNodeIds));
    }
}
