package dev.gangway.bridge;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.NotEnoughReplicasException;

/**
 * Checks that no leader of the source refuses producers for too few in-sync replicas. Without {@code DescribeConfigs}, an
 * incomplete ISR counts as sufficient only once a partition with an ISR of that size has accepted a record.
 */
final class InSyncReplicas {
    private static final long CONFIG_INTERVAL_MS = 1_000;

    private final Endpoint source;

    /** The other fields are valid only for these ISRs, since a broker's metadata may lag behind a leader's. */
    private List<TopicPartitionInfo> partitions = List.of();

    private Map<Integer, Long> initialEndOffsets = Map.of();
    private OptionalInt configuredMinimum = OptionalInt.empty();
    private long nextConfigMs;

    InSyncReplicas(Endpoint source) {
        this.source = source;
    }

    /** {@code endOffsets} must have been read after {@code topic}, and be replicated. */
    void checkSource(TopicDescription topic, Map<Integer, Long> endOffsets, long nowMs) {
        if (!topic.partitions().equals(partitions)) {
            partitions = topic.partitions();
            initialEndOffsets = endOffsets;
            nextConfigMs = nowMs;
        }
        if (partitions.stream().noneMatch(InSyncReplicas::isIncomplete)) {
            return;
        }
        if (nowMs >= nextConfigMs) {
            configuredMinimum = fetchMinimum(source, topic.name());
            nextConfigMs = configuredMinimum.isPresent() ? nowMs + CONFIG_INTERVAL_MS : Long.MAX_VALUE;
        }
        if (configuredMinimum.isPresent()) {
            requireMinimum(topic, configuredMinimum.getAsInt(), "");
        } else {
            requireMinimum(
                    topic,
                    findSmallestAcceptingIsr(endOffsets),
                    ", as far as the import knows without the permission DescribeConfigs");
        }
    }

    private int findSmallestAcceptingIsr(Map<Integer, Long> endOffsets) {
        return partitions.stream()
                .filter(InSyncReplicas::isIncomplete)
                .filter(info -> endOffsets.getOrDefault(info.partition(), 0L)
                        > initialEndOffsets.getOrDefault(info.partition(), 0L))
                .mapToInt(info -> info.isr().size())
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** Empty if Kafka does not tell the {@code min.insync.replicas} of {@code topic}. */
    static OptionalInt fetchMinimum(Endpoint cluster, String topic) {
        ConfigEntry entry = cluster.describeConfig(topic).get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
        return entry != null && entry.value().matches("\\d{1,9}")
                ? OptionalInt.of(Integer.parseInt(entry.value()))
                : OptionalInt.empty();
    }

    /** Kafka lowers {@code minimum} to a partition's replica count. {@code detail} ends the error message. */
    static void requireMinimum(TopicDescription topic, int minimum, String detail) {
        for (TopicPartitionInfo info : topic.partitions()) {
            if (isIncomplete(info) && info.isr().size() < minimum) {
                throw new NotEnoughReplicasException("partition=" + info.partition() + " of topic=" + topic.name()
                        + " has " + info.isr().size() + " of " + info.replicas().size()
                        + " replicas in sync, which is below min.insync.replicas" + detail);
            }
        }
    }

    private static boolean isIncomplete(TopicPartitionInfo info) {
        return info.isr().size() < info.replicas().size();
    }
}
