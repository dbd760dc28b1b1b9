package dev.gangway.protocol.cluster;

import java.util.List;

/**
 * A topic. An input topic has its own shards; the output topics of a job share shards, and so do its changelogs.
 *
 * @param id never reused
 * @param retentionBytes for the whole topic, or {@link #DISK_SHARE}
 */
public record TopicInfo(
        int id,
        String name,
        TopicKind kind,
        int partitionCount,
        List<Integer> shardIds,
        long retentionMs,
        long retentionBytes) {
    /** Limits the topic only by its kind's share of the disk. */
    public static final long DISK_SHARE = -1;

    public boolean hasPartition(int partition) {
        return partition >= 0 && partition < partitionCount;
    }

    /** Each shard holds one contiguous range of partitions. */
    public int findShardId(int partition) {
        return shardIds.get((int) ((long) partition * shardIds.size() / partitionCount));
    }
}
