package dev.gangway.protocol.cluster;

import dev.gangway.runtime.Permissions;
import java.util.List;

/**
 * A topic. An input topic has its own shards; the output topics of a job share shards, and so do its changelogs.
 *
 * @param id never reused
 * @param retentionBytes for the whole topic, or {@link #UNLIMITED}
 * @param partitionRetentionBytes for each partition, as Kafka's {@code retention.bytes}, or {@link #UNLIMITED}
 * @param rowTopics the topics whose rows it corrects; empty unless it is a corrections topic
 */
public record TopicInfo(
        int id,
        String name,
        TopicKind kind,
        int partitionCount,
        List<Integer> shardIds,
        long retentionMs,
        long retentionBytes,
        long partitionRetentionBytes,
        List<String> rowTopics) {
    public static final long UNLIMITED = -1;

    /** Each partition of a changelog has two further ones in its shard, for state that exceeds memory. */
    public static final int CHUNK_LANE = 1;

    public static final int MANIFEST_LANE = 2;

    public static final long DEFAULT_RETENTION_MS = 24 * 60 * 60 * 1000L;

    /** Has no limit for a single partition, and no corrections. */
    public TopicInfo(
            int id,
            String name,
            TopicKind kind,
            int partitionCount,
            List<Integer> shardIds,
            long retentionMs,
            long retentionBytes) {
        this(id, name, kind, partitionCount, shardIds, retentionMs, retentionBytes, UNLIMITED, List.of());
    }

    public TopicInfo replaceRowTopics(List<String> newRowTopics) {
        return new TopicInfo(
                id,
                name,
                kind,
                partitionCount,
                shardIds,
                retentionMs,
                retentionBytes,
                partitionRetentionBytes,
                newRowTopics);
    }

    public boolean hasCorrections() {
        return !rowTopics.isEmpty();
    }

    /** Corrections contain rows, so exactly those may read them who may read every topic of those rows. */
    public boolean permitsReading(Permissions permissions) {
        return hasCorrections() ? rowTopics.stream().allMatch(permissions::canConsume) : permissions.canConsume(name);
    }

    public boolean hasPartition(int partition) {
        return partition >= 0 && partition < partitionCount;
    }

    /** Each shard holds one contiguous range of partitions. */
    public int findShardId(int partition) {
        return shardIds.get((int) ((long) partition * shardIds.size() / partitionCount));
    }

    public int findLanePartition(int partition, int lane) {
        return lane * partitionCount + partition;
    }

    /** Whether the shard holds {@code partition}, which in a changelog may be a {@link #findLanePartition lane}. */
    public boolean isInShard(int partition, int shardId) {
        int laneCount = kind == TopicKind.CHANGELOG ? MANIFEST_LANE + 1 : 1;
        return partition >= 0
                && partition < laneCount * partitionCount
                && findShardId(partition % partitionCount) == shardId;
    }
}
