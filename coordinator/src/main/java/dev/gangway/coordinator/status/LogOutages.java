package dev.gangway.coordinator.status;

import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.job.JobSpec;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says why shards do not serve. */
final class LogOutages {
    private final Membership membership;
    private final ShardHealth health;

    LogOutages(Membership membership) {
        this.membership = membership;
        health = new ShardHealth(membership);
    }

    /** Null if all of {@code shards} serve, or if their leaders have yet to register with a new coordinator. */
    @Nullable
    String describeOutage(Collection<ShardInfo> shards) {
        List<ShardInfo> unavailable =
                shards.stream().filter(this::isUnavailable).toList();
        if (shards.stream().anyMatch(this::needsApproval)) {
            return "the log waits for lost data; see the warnings of the cluster's status";
        } else if (unavailable.isEmpty()) {
            return null;
        }
        List<String> downIds = unavailable.stream()
                .flatMap(shard -> shard.replicas().stream())
                .filter(nodeId -> membership.findLiveLogNode(nodeId) == null && !membership.isAwaited(nodeId))
                .distinct()
                .sorted()
                .toList();
        if (downIds.isEmpty()) {
            return "shards of the log are unavailable, because no leader serves them";
        }
        return "shards of the log are unavailable, because " + String.join(", ", downIds)
                + (downIds.size() == 1 ? " is down" : " are down");
    }

    /** Names the first replica of {@code shards} that lacks memory; null if none does. */
    @Nullable
    String describeLackOfMemory(Collection<ShardInfo> shards) {
        for (ShardInfo shard : shards) {
            for (String nodeId : shard.listReplicaNodes()) {
                ShardReport report = health.findReport(shard, nodeId);
                String detail = report == null ? null : report.detail();
                if (detail != null && detail.startsWith(ShardReport.LACK_OF_MEMORY_PREFIX)) {
                    return "on log node " + nodeId + ", " + detail;
                }
            }
        }
        return null;
    }

    /** Null unless a shard of the job's input refuses producers, because no majority of its replicas has disk space. */
    @Nullable
    String describeRefusedProducers(Metadata metadata, Job job) {
        Topic input = metadata.findTopic(job.definition().inputTopicId());
        if (input == null || job.spec().source().mode() == JobSpec.Mode.BACKFILL) {
            return null;
        }
        for (int shardId : input.info().shardIds()) {
            ShardInfo shard = metadata.findShard(shardId);
            if (shard != null
                    && health.lacksSpace(
                            shard,
                            disk -> disk.refusedTopicIds().contains(input.info().id()))) {
                return "the log has no disk space for producers of "
                        + input.info().name()
                        + "; lower a retention, delete a topic, or resume or cancel a job that pins input";
            }
        }
        return null;
    }

    boolean hasOutage(ShardInfo shard) {
        return isUnavailable(shard) || needsApproval(shard);
    }

    private boolean isUnavailable(ShardInfo shard) {
        return !membership.isAwaited(shard.leader()) && !health.isAvailable(shard);
    }

    private boolean needsApproval(ShardInfo shard) {
        return health.getRecoveryReport(shard).waitsFor().needsApproval();
    }
}
