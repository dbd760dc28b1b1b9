package dev.gangway.cli.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a line of JSON and a record value in a topic's format. An invalid value causes an {@link
 * IllegalArgumentException} whose message does not contain it.
 */
public final class ValueCodec {
    private final ObjectMapper mapper = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private final @Nullable AvroJsonConverter avro;

    public ValueCodec(TopicSchema schema) {
        avro = schema.schema() == null ? null : new AvroJsonConverter(AvroSchemas.parseSchema(schema.schema()));
    }

    public byte[] encodeValue(String line) throws IOException {
        byte[] text = line.getBytes(UTF_8);
        JsonNode object = parseObject(text);
        return avro == null ? text : avro.encodeAvro(object);
    }

    public JsonNode decodeValue(byte @Nullable [] value) {
        if (value == null) {
            throw new IllegalArgumentException("the value is null");
        }
        return avro == null ? parseObject(value) : avro.decodeAvro(value);
    }

    private JsonNode parseObject(byte[] text) {
        try {
            JsonNode object = mapper.readTree(text);
            if (object.isObject()) {
                return object;
            }
        } catch (IOException error) {
            throw new IllegalArgumentException("the value is not valid JSON", error);
        }
        throw new IllegalArgumentException("the value is not a JSON object");
    }
}
