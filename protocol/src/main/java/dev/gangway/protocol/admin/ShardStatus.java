package dev.gangway.protocol.admin;

import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard of the log.
 *
 * @param available whether the leader serves
 * @param healthyReplicas the replicas that are alive and caught up
 * @param waitsFor whether its leader waits for replicas or for lost data
 * @param detail what the shard waits for, or a replica's error
 */
public record ShardStatus(
        int id,
        TopicKind kind,
        String leader,
        long leaderEpoch,
        boolean available,
        List<String> replicas,
        List<String> healthyReplicas,
        long sizeBytes,
        RecoveryReport.Wait waitsFor,
        @Nullable String detail) {}
