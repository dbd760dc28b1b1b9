package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored form of {@link Metadata}. */
record Snapshot(
        @Nullable String clusterId,
        long lastCommandId,
        long topologyVersion,
        long lastAttempt,
        long lastJobId,
        int lastTopicId,
        int lastShardId,
        int lastBrokerId,
        List<WorkerRecord> workers,
        List<LogNodeRecord> logNodes,
        List<ShardInfo> shards,
        List<Topic> topics,
        List<Job> jobs,
        List<GroupOffsets> consumerGroups,
        Map<String, GroupMembership> groupMemberships,
        RequestRecords.Stored requests,
        List<ExclusionRecord> exclusions,
        LossRecords.@Nullable Stored lossRecords,
        IncidentHistory incidents,
        List<byte[]> commandFragments,
        boolean servesLookups,
        int clusterVersion,
        @Since(VersionRange.VERSION_8) @Nullable List<String> drainedCoordinatorIds,
        @Since(VersionRange.VERSION_8) @Nullable List<RemovedProcess> removedProcesses) {}
