package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Records how far each shard has committed, so that replicas that have all lost data cannot elect a leader. It reads
 * heartbeats, and nothing waits for its command.
 */
public final class PositionRecorder {
    /** With a heartbeat interval and a Raft round, a position is recorded within one second. */
    private static final long INTERVAL_MS = 500;

    private final MetadataStore store;
    private final ShardHealth health;

    public PositionRecorder(MetadataStore store, Membership membership) {
        this.store = store;
        health = new ShardHealth(membership);
    }

    public void start(LeaderClock clock) {
        clock.schedulePeriodicTask(INTERVAL_MS, this::recordPositions);
    }

    private void recordPositions() {
        Metadata metadata = store.getProposed();
        List<RecordedPosition> advanced = new ArrayList<>();
        for (ShardInfo shard : metadata.getShards()) {
            RecordedPosition recorded = metadata.getLossRecords().getShardPosition(shard.id());
            shard.replicas().stream()
                    .map(nodeId -> health.findReport(shard, nodeId))
                    .filter(Objects::nonNull)
                    .map(report -> report.recovery().committed())
                    .max(Comparator.naturalOrder())
                    .filter(position -> position.compareTo(recorded.position()) > 0)
                    .ifPresent(position ->
                            advanced.add(new RecordedPosition(shard.id(), position, recorded.lossAcceptedEpoch())));
        }
        if (!advanced.isEmpty() && !store.isBacklogged()) {
            store.proposeChanges(List.of(new Change.PutShardPositions(advanced)));
        }
    }
}
