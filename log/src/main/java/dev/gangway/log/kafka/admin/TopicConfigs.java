package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.produce.BatchValidator;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/** The retention of a topic as Kafka configuration entries. A negative value selects the default. */
record TopicConfigs(long retentionMs, long retentionBytes) {
    /** Stands for Kafka's {@code retention.ms=-1}, with no overflow in time arithmetic. */
    private static final long UNLIMITED_RETENTION_MS = TimeUnit.DAYS.toMillis(100 * 365);

    private static final Map<String, String> FIXED_VALUES = createFixedValues();

    /** Throws an {@link ApiException} for an entry that Gangway cannot honor, instead of ignoring it. */
    static TopicConfigs parseConfigs(Iterable<CreatableTopicConfig> entries) {
        long retentionMs = -1;
        long retentionBytes = -1;
        for (CreatableTopicConfig entry : entries) {
            switch (entry.name()) {
                case TopicConfig.RETENTION_MS_CONFIG -> {
                    long value = parseLimit(entry);
                    retentionMs = value == -1 ? UNLIMITED_RETENTION_MS : Math.min(value, UNLIMITED_RETENTION_MS);
                }
                case TopicConfig.RETENTION_BYTES_CONFIG -> retentionBytes = parseLimit(entry);
                case TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG -> checkMajoritySuffices(entry);
                default -> checkFixedValue(entry);
            }
        }
        return new TopicConfigs(retentionMs, retentionBytes);
    }

    /** The entries of a topic that would be created with this retention. */
    Map<String, String> describeConfigs() {
        return describeConfigs(new TopicInfo(
                0,
                "",
                TopicKind.INPUT,
                1,
                List.of(0),
                retentionMs < 0 ? TopicInfo.DEFAULT_RETENTION_MS : retentionMs,
                retentionBytes));
    }

    static Map<String, String> describeConfigs(TopicInfo topic) {
        long retentionMs = topic.retentionMs() >= UNLIMITED_RETENTION_MS ? -1 : topic.retentionMs();
        Map<String, String> values = new LinkedHashMap<>(FIXED_VALUES);
        values.put(TopicConfig.RETENTION_MS_CONFIG, Long.toString(retentionMs));
        // A limit for the whole topic also bounds each partition.
        long partitionBytes = topic.partitionRetentionBytes() == TopicInfo.UNLIMITED
                ? topic.retentionBytes()
                : topic.partitionRetentionBytes();
        values.put(TopicConfig.RETENTION_BYTES_CONFIG, Long.toString(partitionBytes));
        return values;
    }

    static boolean isFixed(String name) {
        return FIXED_VALUES.containsKey(name);
    }

    static ConfigSource getSource(String name, String value) {
        boolean isDefault = isFixed(name) || (name.equals(TopicConfig.RETENTION_BYTES_CONFIG) && value.equals("-1"));
        return isDefault ? ConfigSource.DEFAULT_CONFIG : ConfigSource.TOPIC_CONFIG;
    }

    static ConfigType getType(String name) {
        return switch (name) {
            case TopicConfig.CLEANUP_POLICY_CONFIG -> ConfigType.LIST;
            case TopicConfig.MAX_MESSAGE_BYTES_CONFIG -> ConfigType.INT;
            default -> isFixed(name) ? ConfigType.STRING : ConfigType.LONG;
        };
    }

    private static long parseLimit(CreatableTopicConfig entry) {
        String text = String.valueOf(entry.value()).strip();
        try {
            long value = Long.parseLong(text);
            if (value > 0 || value == -1) {
                return value;
            }
        } catch (NumberFormatException e) {
            throw createError(entry, "must be an integer");
        }
        throw createError(entry, "must be positive or -1");
    }

    private static void checkMajoritySuffices(CreatableTopicConfig entry) {
        if (parseLimit(entry) > 2) {
            throw createError(entry, "must be at most 2, because a majority of 3 replicas acknowledges a record");
        }
    }

    private static void checkFixedValue(CreatableTopicConfig entry) {
        String fixedValue = FIXED_VALUES.get(entry.name());
        if (fixedValue == null) {
            throw createError(entry, "is not supported; only retention.ms and retention.bytes can be set");
        }
        if (!fixedValue.equals(entry.value())) {
            throw createError(entry, "is always " + fixedValue);
        }
    }

    private static ApiException createError(CreatableTopicConfig entry, String problem) {
        return Errors.INVALID_CONFIG.exception(entry.name() + " " + problem);
    }

    private static Map<String, String> createFixedValues() {
        Map<String, String> values = new LinkedHashMap<>();
        values.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
        values.put(TopicConfig.COMPRESSION_TYPE_CONFIG, "producer");
        values.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(BatchValidator.MAX_BATCH_BYTES));
        values.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "LogAppendTime");
        return values;
    }
}
