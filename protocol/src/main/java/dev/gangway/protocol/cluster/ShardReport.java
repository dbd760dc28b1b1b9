package dev.gangway.protocol.cluster;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its shard.
 *
 * @param leaderEpoch the newest leader epoch that the replica has accepted
 * @param stalledMs how long the replica's oldest unfinished write, replication or election has waited, or its followers
 *     have left it without a majority; 0 if none
 * @param fence the number of the newest fence that a majority has synced; reported by the leader
 * @param endWatermark no partition of a job shard is written beyond this barrier; reported by the leader
 * @param deletedThroughMs the largest timestamp of the records that retention has deleted; 0 if the replica has not loaded
 *     its files. Release 0.6.0 reports it only while it leads
 * @param detail for {@code cluster status}: what the replica waits for, or its error
 * @param deletedThroughMsByTopicId {@code deletedThroughMs} of each topic that has had a batch, since a job's outputs share their
 *     shards. Null for any other shard, and before cluster version 8
 * @param handoverCost reported by the leader of a shard that a job uses, from cluster version 8 on
 */
public record ShardReport(
        int shardId,
        long leaderEpoch,
        State state,
        long stalledMs,
        long fence,
        long endWatermark,
        long deletedThroughMs,
        long sizeBytes,
        ReplicaProgress progress,
        RecoveryReport recovery,
        @Nullable String detail,
        @Since(VersionRange.VERSION_8) @Nullable Map<Integer, Long> deletedThroughMsByTopicId,
        @Since(VersionRange.VERSION_8) @Nullable HandoverCost handoverCost) {
    /** Begins the detail of a replica that needs batches refused because of its heap. */
    public static final String LACK_OF_MEMORY_PREFIX = "the heap is too small for more ";

    public enum State {
        /** May have lost data; does not vote or serve. */
        RECOVERING,
        /** Healthy and not the serving leader. */
        FOLLOWING,
        /** Healthy, elected and serving. */
        LEADING,
        /** Its disk returns errors. */
        FAILED
    }
}
