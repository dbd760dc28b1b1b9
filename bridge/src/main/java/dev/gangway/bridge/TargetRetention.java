package dev.gangway.bridge;

import java.time.Instant;
import java.util.Map;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;

/** Keeps an export from writing records that Kafka would delete at once, because its retention follows their timestamps. */
final class TargetRetention {
    private static final long UNLIMITED = -1;

    private final Endpoint target;
    private final BridgeSettings settings;
    private volatile long retentionMs;

    TargetRetention(Endpoint target, BridgeSettings settings) {
        this.target = target;
        this.settings = settings;
        retentionMs = fetchRetentionMs();
    }

    void checkRecord(ConsumerRecord<?, ?> record) {
        if (!isExpired(record)) {
            return;
        }
        retentionMs = fetchRetentionMs();
        if (isExpired(record)) {
            Sessions.reportLoss(
                    settings,
                    "the record at partition=" + record.partition() + " offset=" + record.offset() + " has timestamp="
                            + Instant.ofEpochMilli(record.timestamp()) + ", so " + target
                            + " would delete it at once unless its retention.ms=" + retentionMs + " is raised");
            retentionMs = UNLIMITED;
        }
    }

    /** The log stores 0 for a row before the first watermark. Kafka's producer gives such a row the current time. */
    static boolean hasTimestamp(ConsumerRecord<?, ?> record) {
        return record.timestamp() > 0;
    }

    private boolean isExpired(ConsumerRecord<?, ?> record) {
        return retentionMs >= 0
                && hasTimestamp(record)
                && System.currentTimeMillis() - record.timestamp() > retentionMs;
    }

    /** A broker may omit any entry. An omitted policy or timestamp type is taken as Kafka's default. */
    private long fetchRetentionMs() {
        Map<String, ConfigEntry> config = target.describeConfig();
        if (!getValue(config, TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE)
                        .contains(TopicConfig.CLEANUP_POLICY_DELETE)
                || getValue(config, TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "")
                        .equals(TimestampType.LOG_APPEND_TIME.name)) {
            return UNLIMITED;
        }
        try {
            return Long.parseLong(getValue(config, TopicConfig.RETENTION_MS_CONFIG, ""));
        } catch (NumberFormatException error) {
            Sessions.printStatus("cannot check the retention.ms of " + target
                    + ": DescribeConfigs is refused, or has no such value");
            return UNLIMITED;
        }
    }

    private static String getValue(Map<String, ConfigEntry> config, String name, String defaultValue) {
        ConfigEntry entry = config.get(name);
        return entry == null ? defaultValue : entry.value().strip();
    }
}
