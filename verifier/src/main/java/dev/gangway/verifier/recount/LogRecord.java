package dev.gangway.verifier.recount;

import org.jspecify.annotations.Nullable;

/** A record as a Kafka consumer receives it. In the input topic, {@code timestampMs} is the append time. */
public record LogRecord(
        String topic, int partition, long offset, long timestampMs, byte @Nullable [] key, byte @Nullable [] value) {
    long packLocation() {
        return Locations.packLocation(partition, offset);
    }

    String describeLocation() {
        return Locations.describeLocation(packLocation());
    }
}
