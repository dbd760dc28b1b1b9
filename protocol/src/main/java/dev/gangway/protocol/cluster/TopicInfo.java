package dev.gangway.protocol.cluster;

import java.util.List;

/**
 * A topic. An input topic has its own shards; the output topics of a job share shards, and so do its changelogs.
 *
 * @param id never reused
 * @param retentionBytes for the whole topic, or {@link #UNLIMITED}
 * @param partitionRetentionBytes for each partition, as Kafka's {@code retention.bytes}, or {@link #UNLIMITED}
 */
public record TopicInfo(
        int id,
        String name,
        TopicKind kind,
        int partitionCount,
        List<Integer> shardIds,
        long retentionMs,
        long retentionBytes,
        long partitionRetentionBytes) {
    public static final long UNLIMITED = -1;

    /** Has no limit for a single partition. */
    public TopicInfo(
            int id,
            String name,
            TopicKind kind,
            int partitionCount,
            List<Integer> shardIds,
            long retentionMs,
            long retentionBytes) {
        this(id, name, kind, partitionCount, shardIds, retentionMs, retentionBytes, UNLIMITED);
    }

    public boolean hasPartition(int partition) {
        return partition >= 0 && partition < partitionCount;
    }

    /** Each shard holds one contiguous range of partitions. */
    public int findShardId(int partition) {
        return shardIds.get((int) ((long) partition * shardIds.size() / partitionCount));
    }
}
