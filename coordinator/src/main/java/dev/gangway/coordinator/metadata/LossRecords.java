package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of the {@link Metadata} that tells lost data or foreign data from data that was deleted or never existed. */
public final class LossRecords {
    private final Map<Integer, RecordedPosition> positionsByShardId = new TreeMap<>();
    private ClusterOrigin origin = ClusterOrigin.UNKNOWN;
    private MetadataHistory history = MetadataHistory.INITIAL;
    private ShardDeletions deletions = ShardDeletions.NONE;
    private @Nullable Rollback rollback;
    private @Nullable DataLossReport lastReport;
    private MetadataPosition servedPosition = MetadataPosition.INITIAL;

    /** The stored form. */
    record Stored(
            ClusterOrigin origin,
            MetadataHistory history,
            ShardDeletions deletions,
            List<RecordedPosition> shardPositions,
            @Nullable Rollback rollback,
            @Nullable DataLossReport lastReport,
            MetadataPosition servedPosition) {}

    void restoreFrom(Stored stored) {
        origin = stored.origin();
        history = stored.history();
        deletions = stored.deletions();
        stored.shardPositions().forEach(this::putShardPosition);
        rollback = stored.rollback();
        lastReport = stored.lastReport();
        servedPosition = stored.servedPosition();
    }

    Stored toStored() {
        return new Stored(origin, history, deletions, listShardPositions(), rollback, lastReport, servedPosition);
    }

    public ClusterOrigin getOrigin() {
        return origin;
    }

    public MetadataHistory getHistory() {
        return history;
    }

    public MetadataPosition getPosition() {
        return history.position();
    }

    public ShardDeletions getDeletions() {
        return deletions;
    }

    public RecordedPosition getShardPosition(int shardId) {
        return positionsByShardId.getOrDefault(shardId, RecordedPosition.createInitial(shardId));
    }

    public List<RecordedPosition> listShardPositions() {
        return List.copyOf(positionsByShardId.values());
    }

    /** Present until the operator accepts the loss. Meanwhile the coordinators decide and publish nothing. */
    public @Nullable Rollback getRollback() {
        return rollback;
    }

    public @Nullable DataLossReport getLastReport() {
        return lastReport;
    }

    /** The last position at which a shard was known to serve under this metadata. */
    public MetadataPosition getServedPosition() {
        return servedPosition;
    }

    void recordServing() {
        servedPosition = history.position();
    }

    void putShardPosition(RecordedPosition position) {
        positionsByShardId.put(position.shardId(), position);
    }

    void recordShardDeletion(int shardId) {
        deletions = deletions.addShard(shardId);
        positionsByShardId.remove(shardId);
    }

    void setOrigin(ClusterOrigin newOrigin) {
        origin = newOrigin;
    }

    void setHistory(MetadataHistory newHistory) {
        history = newHistory;
    }

    void setDeletions(ShardDeletions newDeletions) {
        deletions = newDeletions;
    }

    void setRollback(@Nullable Rollback newRollback) {
        rollback = newRollback;
    }

    void setLastReport(DataLossReport report) {
        lastReport = report;
    }
}
