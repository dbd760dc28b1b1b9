package dev.gangway.verifier.recount;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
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
    private static final ObjectReader JSON_READER = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build()
            .reader();

    public LogRecord(
            String topic,
            int partition,
            long offset,
            long timestampMs,
            byte @Nullable [] key,
            byte @Nullable [] value) {
        this(topic, partition, offset, timestampMs, key, value, false);
    }

    /** Returns a missing node unless {@code bytes} are one JSON value. A decimal keeps its scale. */
    static JsonNode parseJson(byte @Nullable [] bytes) {
        try {
            return bytes == null ? MissingNode.getInstance() : JSON_READER.readTree(bytes);
        } catch (IOException e) {
            return MissingNode.getInstance();
        }
    }

    long packLocation() {
        return Locations.packLocation(partition, offset);
    }

    String describeLocation() {
        return Locations.describeLocation(packLocation());
    }
}
