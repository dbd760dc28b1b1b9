package dev.gangway.cli.topic;

import dev.gangway.cli.command.Table;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.ByteSize;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The readable form of topics. */
final class TopicText {
    private TopicText() {}

    static String formatList(List<TopicStatus> topics) {
        Table table = new Table("NAME", "KIND", "PARTITIONS", "RETENTION", "WRITER", "PINNED BY");
        for (TopicStatus topic : topics) {
            table.addRow(
                    topic.name(),
                    formatKind(topic),
                    topic.partitionCount(),
                    formatRetention(topic),
                    topic.writer(),
                    String.join(",", topic.pinnedBy()));
        }
        return table.toString();
    }

    static String formatDetails(TopicStatus topic) {
        Table shards = new Table("SHARD", "LEADER", "AVAILABLE", "REPLICAS", "HEALTHY", "SIZE", "DETAIL");
        for (ShardStatus shard : topic.shards()) {
            shards.addRow(
                    shard.id(),
                    shard.leader(),
                    shard.available() ? "yes" : "no",
                    String.join(",", shard.replicas()),
                    shard.healthyReplicas().size() + "/" + shard.replicas().size(),
                    ByteSize.formatBytes(shard.sizeBytes()),
                    shard.detail());
        }
        return formatList(List.of(topic)) + "\n\n" + shards;
    }

    private static String formatKind(TopicStatus topic) {
        return topic.kind().name().toLowerCase(Locale.ROOT);
    }

    private static String formatRetention(TopicStatus topic) {
        String time = Duration.ofMillis(topic.retentionMs())
                .toString()
                .substring("PT".length())
                .toLowerCase(Locale.ROOT);
        return time
                + formatLimit(topic.retentionBytes(), "")
                + formatLimit(topic.partitionRetentionBytes(), " per partition");
    }

    private static String formatLimit(long bytes, String suffix) {
        return bytes == TopicInfo.UNLIMITED ? "" : " or " + ByteSize.formatBytes(bytes) + suffix;
    }
}
