package dev.gangway.protocol.admin;

import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One topic.
 *
 * @param retentionBytes for the whole topic; -1 for no limit
 * @param partitionRetentionBytes for each partition, as Kafka's {@code retention.bytes}; -1 for no limit
 * @param writer the job that writes or wrote an output topic
 * @param pinnedBy the jobs whose unprocessed input retention must keep
 * @param shards the output topics of one job share their shards
 */
public record TopicStatus(
        String name,
        TopicKind kind,
        int partitionCount,
        long retentionMs,
        long retentionBytes,
        long partitionRetentionBytes,
        @Nullable String writer,
        List<String> pinnedBy,
        List<ShardStatus> shards) {}
