package dev.gangway.log.service;

import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.ShardReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reports that the coordinator has of this node's shards. A heartbeat repeats only those that have changed. */
final class ShardReports {
    private final Map<Integer, ShardReport> reportsByShardId = new TreeMap<>();
    private final Map<Integer, ShardReport> waitingReportsByShardId = new TreeMap<>();
    private long sizeBytes;

    /** Whether the coordinator is known to have received {@link #reportsByShardId}. */
    private boolean delivered;

    /** @param partial whether {@code reports} omits the unchanged ones */
    record Update(List<ShardReport> reports, boolean partial) {}

    /** {@code registered} is whether the coordinator has accepted the connection, and so handles this heartbeat. */
    Update createUpdate(ShardRegistry shards, boolean registered) {
        int previousCount = reportsByShardId.size();
        List<ShardReport> changed = updateReports(shards.pollChangedShards());
        boolean hasSameShards = previousCount == reportsByShardId.size()
                && previousCount == shards.getShards().size();
        boolean partial = delivered && registered && hasSameShards;
        delivered = registered;
        if (partial) {
            return new Update(changed, true);
        }
        reportsByShardId.clear();
        waitingReportsByShardId.clear();
        sizeBytes = 0;
        return new Update(updateReports(shards.getShards()), false);
    }

    private List<ShardReport> updateReports(Collection<Shard> shards) {
        List<ShardReport> changed = new ArrayList<>();
        for (Shard shard : shards) {
            ShardReport report = shard.getReplica().createReport(shard.findHandoverCost());
            ShardReport previous = reportsByShardId.get(report.shardId());
            if (report.equals(previous)) {
                continue;
            }
            changed.add(report);
            reportsByShardId.put(report.shardId(), report);
            sizeBytes += report.sizeBytes() - (previous == null ? 0 : previous.sizeBytes());
            if (isWaiting(report)) {
                waitingReportsByShardId.put(report.shardId(), report);
            } else {
                waitingReportsByShardId.remove(report.shardId());
            }
        }
        return changed;
    }

    static boolean isWaiting(ShardReport report) {
        return report.state() == ShardReport.State.RECOVERING
                || report.recovery().waitsFor() != RecoveryReport.Wait.NONE;
    }

    Collection<ShardReport> getReports() {
        return reportsByShardId.values();
    }

    Collection<ShardReport> getWaitingReports() {
        return waitingReportsByShardId.values();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    @Nullable
    ShardReport findReport(int shardId) {
        return reportsByShardId.get(shardId);
    }
}
