package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.TaskGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the replicas and standby copies that share a zone. A cluster that sets no zone has no warning. */
public final class ZoneWarnings {
    private ZoneWarnings() {}

    public static List<String> listWarnings(Metadata metadata, Membership membership) {
        List<String> warnings = new ArrayList<>();
        List<LogNodeRecord> nodes = metadata.getLogNodes().stream()
                .filter(node -> node.mode() != NodeMode.REMOVED)
                .toList();
        List<String> idsWithoutZone = nodes.stream()
                .filter(node -> node.zone() == null)
                .map(LogNodeRecord::id)
                .toList();
        if (idsWithoutZone.size() < nodes.size()) {
            if (!idsWithoutZone.isEmpty()) {
                warnings.add("some log nodes set a zone, but not " + String.join(", ", idsWithoutZone));
            }
            long shardCount = metadata.getShards().stream()
                    .filter(shard -> ReplicaSpread.measureSpread(metadata, shard.replicas())
                                    .zoneCount()
                            < ShardPlacer.REPLICA_COUNT)
                    .count();
            if (shardCount > 0) {
                warnings.add(shardCount + " of " + metadata.getShards().size()
                        + " shards would be unavailable after the loss of one zone; their replicas spread once log"
                        + " nodes run in " + ShardPlacer.REPLICA_COUNT + " zones");
            }
        }
        for (Job job : metadata.getJobs()) {
            TaskGroup group = job.findActiveGroup();
            if (group != null && hasStandbyInOwnerZone(group, membership)) {
                warnings.add("job " + job.spec().name()
                        + " has standby copies in their owners' zone, because its tasks run in one zone");
            }
        }
        return warnings;
    }

    private static boolean hasStandbyInOwnerZone(TaskGroup group, Membership membership) {
        return group.stages().stream()
                .anyMatch(stage -> IntStream.range(0, stage.standbys().size()).anyMatch(keyGroup -> {
                    int standby = stage.standbys().get(keyGroup);
                    String zone = standby < 0 ? null : findZone(group, standby, membership);
                    return zone != null
                            && zone.equals(findZone(group, stage.owners().get(keyGroup), membership));
                }));
    }

    private static @Nullable String findZone(TaskGroup group, int memberIndex, Membership membership) {
        WorkerSession worker =
                membership.findLiveWorker(group.members().get(memberIndex).workerId());
        return worker == null ? null : worker.getRegistration().zone();
    }
}
