package dev.gangway.cli.bridge;

import java.time.Instant;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;

/** Keeps an export from writing records that Kafka would delete at once, because its retention follows their timestamps. */
final class TargetRetention {
    private static final long UNLIMITED = -1;

    private final Endpoint target;
    private final BridgeOptions options;
    private long retentionMs;

    TargetRetention(Endpoint target, BridgeOptions options) {
        this.target = target;
        this.options = options;
        retentionMs = fetchRetentionMs();
    }

    void checkRecord(ConsumerRecord<?, ?> record) {
        if (!isExpired(record)) {
            return;
        }
        retentionMs = fetchRetentionMs();
        if (isExpired(record)) {
            Sessions.reportLoss(
                    options,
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

    private long fetchRetentionMs() {
        Config config = target.describeConfig();
        if (config == null) {
            Sessions.printStatus("cannot check the retention.ms of " + target + " without DescribeConfigs");
            return UNLIMITED;
        }
        boolean deletesByTimestamp = config.get(TopicConfig.CLEANUP_POLICY_CONFIG)
                        .value()
                        .contains(TopicConfig.CLEANUP_POLICY_DELETE)
                && config.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG).value().equals(TimestampType.CREATE_TIME.name);
        return deletesByTimestamp
                ? Long.parseLong(config.get(TopicConfig.RETENTION_MS_CONFIG).value())
                : UNLIMITED;
    }
}
