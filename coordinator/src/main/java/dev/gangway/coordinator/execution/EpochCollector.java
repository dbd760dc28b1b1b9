package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.NodeMessage.EpochPrepared;
import dev.gangway.protocol.control.NodeMessage.ShardPosition;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects the members' answers to one {@code PrepareEpoch}. */
final class EpochCollector {
    private final long epoch;
    private final long watermark;
    private final int memberCount;
    private final Map<Integer, EpochPrepared> reportsByMember = new TreeMap<>();

    EpochCollector(long epoch, long watermark, int memberCount) {
        this.epoch = epoch;
        this.watermark = watermark;
        this.memberCount = memberCount;
    }

    long getEpoch() {
        return epoch;
    }

    /** The requested watermark. */
    long getWatermark() {
        return watermark;
    }

    /** Returns whether {@code report} is the last missing one. A repeated one, or one of another epoch, has no effect. */
    boolean addReport(EpochPrepared report) {
        return report.epoch() == epoch
                && reportsByMember.putIfAbsent(report.memberIndex(), report) == null
                && isComplete();
    }

    boolean isComplete() {
        return reportsByMember.size() == memberCount;
    }

    Collection<EpochPrepared> getReports() {
        return reportsByMember.values();
    }

    /** The highest watermark that the next epoch can have. */
    long findDurableWatermark() {
        return getReports().stream()
                .mapToLong(EpochPrepared::durableWatermark)
                .min()
                .orElseThrow();
    }

    /** Whether no member can advance the durable watermark before the input's watermark advances. */
    boolean awaitsInput() {
        long durableWatermark = findDurableWatermark();
        return getReports().stream()
                .anyMatch(report -> report.awaitsInput() && report.durableWatermark() == durableWatermark);
    }

    boolean hasBacklog() {
        return getReports().stream().anyMatch(EpochPrepared::backlog);
    }

    boolean hasAmbiguousStart() {
        return getReports().stream().anyMatch(EpochPrepared::ambiguousStart);
    }

    /** Whether no member has rows pending. */
    boolean isIdle() {
        return getReports().stream()
                .allMatch(report -> report.idle() && report.emitPositions().isEmpty());
    }

    /** Raises the recorded positions to those that the commit needs, so that the loss of its state cannot go unnoticed. */
    Change.PutShardPositions buildPositions(Metadata metadata) {
        Map<Integer, LogPosition> positionsByShardId = new TreeMap<>();
        for (EpochPrepared report : getReports()) {
            for (ShardPosition seen : report.changelogPositions()) {
                positionsByShardId.merge(
                        seen.shardId(), seen.position(), BinaryOperator.maxBy(Comparator.naturalOrder()));
            }
        }
        return new Change.PutShardPositions(metadata.listAdvancedPositions(positionsByShardId));
    }

    /** Returns null if a member has answered for another watermark, or a job's first commit would lack a partition. */
    Change.@Nullable CommitEpoch buildCommit(Job job, long timeMs) {
        List<SourceCheckpoint> checkpoints = new ArrayList<>();
        List<EmitPosition> emitPositions = new ArrayList<>();
        RecordCounts counts = RecordCounts.ZERO;
        List<String> absentFields =
                new ArrayList<>(getReports().iterator().next().absentFields());
        long inputDeletedThroughMs = Watermarks.MIN;
        for (EpochPrepared report : getReports()) {
            if (report.watermark() != watermark) {
                return null;
            }
            checkpoints.addAll(report.checkpoints());
            emitPositions.addAll(report.emitPositions());
            counts = counts.addCounts(report.counts());
            absentFields.retainAll(report.absentFields());
            inputDeletedThroughMs = Math.max(inputDeletedThroughMs, report.inputDeletedThroughMs());
        }
        if (job.findCommittedEpoch().epoch() == 0
                && checkpoints.stream()
                                .map(SourceCheckpoint::partition)
                                .distinct()
                                .count()
                        < job.definition().inputPartitionCount()) {
            return null;
        }
        return new Change.CommitEpoch(
                job.id(),
                job.attempt().number(),
                epoch,
                watermark,
                checkpoints,
                emitPositions,
                counts,
                absentFields,
                inputDeletedThroughMs,
                timeMs);
    }
}
