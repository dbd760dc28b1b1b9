package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.MetadataConfirmation;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Records how far each shard has committed, so that replicas that have all lost data cannot elect a leader. It reads the
 * heartbeats of log nodes and workers, and nothing waits for its command, which also samples the watermark of each running job.
 */
public final class PositionRecorder {
    /** With a heartbeat interval and a Raft round, a position is recorded within one second. */
    private static final long INTERVAL_MS = 500;

    private final MetadataStore store;
    private final MetadataConfirmation confirmation;

    /** By shard id, since the last command. A report counts also if its node has been lost since. */
    private final Map<Integer, LogPosition> reportedPositions = new TreeMap<>();

    private boolean hasServingLeader;

    public PositionRecorder(MetadataStore store, MetadataConfirmation confirmation) {
        this.confirmation = confirmation;
        this.store = store;
    }

    public void start(LeaderClock clock, Membership membership) {
        clock.schedulePeriodicTask(INTERVAL_MS, () -> {
            if (!store.isBacklogged()) {
                List<Change> changes = takePositionChanges();
                membership
                        .estimateLogTimeMs()
                        .ifPresent(timeMs -> store.getProposed().getJobs().stream()
                                .filter(job -> store.getProposed().findActiveCopy(job) != null)
                                .forEach(job -> changes.add(new Change.SampleWatermark(job.id(), timeMs))));
                store.proposeChanges(changes);
            }
        });
    }

    public void handleHeartbeat(LogSession session) {
        for (ShardReport report : session.getHeartbeat().shards()) {
            ShardInfo shard = store.getProposed().findShard(report.shardId());
            if (shard != null && shard.replicas().contains(session.getNodeId())) {
                // A stale node can lead running peers that have not registered, and that have newer metadata.
                hasServingLeader |=
                        report.state() == ShardReport.State.LEADING && confirmation.isShardConfirmed(shard.id());
                addPosition(shard.id(), report.recovery().committed());
            }
        }
    }

    /** An attempt that has ended may have read entries whose loss has been accepted since. */
    public void handleProgress(NodeMessage.MemberProgress member) {
        if (!member.seenPositions().isEmpty()
                && store.getProposed().getCopiesAndBootstraps().stream()
                        .anyMatch(job -> job.attempt().number() == member.attempt())) {
            member.seenPositions().forEach(seen -> addPosition(seen.shardId(), seen.position()));
        }
    }

    /** Must precede the appointment of a node that has restarted, so that its election knows every reported position. */
    public void handleRegistration(LogSession session) {
        List<NodeMessage.ShardPosition> positions = session.getRegistration().committedPositions();
        if (positions != null) {
            positions.forEach(committed -> addPosition(committed.shardId(), committed.position()));
        }
        store.proposeChanges(takePositionChanges());
    }

    private void addPosition(int shardId, LogPosition position) {
        reportedPositions.merge(shardId, position, BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    private List<Change> takePositionChanges() {
        List<RecordedPosition> advanced = store.getProposed().listAdvancedPositions(reportedPositions);
        reportedPositions.clear();
        List<Change> changes = new ArrayList<>();
        if (!advanced.isEmpty()) {
            changes.add(new Change.PutShardPositions(advanced));
            if (hasServingLeader) {
                changes.add(new Change.RecordServing());
            }
        }
        hasServingLeader = false;
        return changes;
    }
}
