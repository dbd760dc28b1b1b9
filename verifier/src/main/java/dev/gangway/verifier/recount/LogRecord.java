package dev.gangway.verifier.recount;

import org.jspecify.annotations.Nullable;

/**
 * A record as a Kafka consumer receives it. In the input topic, {@code timestampMs} is the append time.
 *
 * @param isOnlyProgress whether it has a bridge's progress and no value, and so is not an event
 */
public record LogRecord(
        String topic,
        int partition,
        long offset,
        long timestampMs,
        byte @Nullable [] key,
        byte @Nullable [] value,
        boolean isOnlyProgress) {
    public LogRecord(
            String topic,
            int partition,
            long offset,
            long timestampMs,
            byte @Nullable [] key,
            byte @Nullable [] value) {
        this(topic, partition, offset, timestampMs, key, value, false);
    }

    long packLocation() {
        return Locations.packLocation(partition, offset);
    }

    String describeLocation() {
        return Locations.describeLocation(packLocation());
    }
}
