package dev.gangway.commandsupport.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a line of JSON and a record value in a topic's format. An invalid value causes an {@link
 * IllegalArgumentException} whose message does not contain it.
 */
public final class ValueCodec {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);
    private final @Nullable AvroJsonConverter avro;
    private @Nullable PrefixedValues prefixedValues;

    /** Reads a number with a fraction as a BigDecimal, except negative zero, which only a double holds. */
    private static final class ExactNumberParser extends JsonParserDelegate {
        ExactNumberParser(JsonParser parser) {
            super(parser);
        }

        @Override
        public NumberTypeFP getNumberTypeFP() throws IOException {
            return getText().matches("-[0.]+([eE].*)?") ? NumberTypeFP.DOUBLE64 : NumberTypeFP.BIG_DECIMAL;
        }
    }

    /**
     * Also uses the schema registry of {@code topic}, if it has one.
     *
     * @param isWriterSchema whether the user has given {@code schema} for these values, so that it may become a new version
     */
    public ValueCodec(TopicSchema schema, String topic, boolean isWriterSchema) {
        this(schema);
        if (schema.registryUrl() != null && schema.schema() != null) {
            prefixedValues = new PrefixedValues(schema.registryUrl(), topic, schema.schema(), isWriterSchema);
        }
    }

    /** A codec of values without a schema id. */
    public ValueCodec(TopicSchema schema) {
        avro = schema.schema() == null ? null : new AvroJsonConverter(AvroSchemas.parseSchema(schema.schema()));
    }

    public byte[] encodeValue(String line) throws IOException {
        byte[] text = line.getBytes(UTF_8);
        JsonNode object = parseObject(text);
        if (prefixedValues != null) {
            return prefixedValues.encodeValue(object);
        }
        return avro == null ? text : avro.encodeAvro(object);
    }

    /** The names of the top-level fields that {@link #encodeValue} has left out, because the schema lacks them. */
    public Set<String> getIgnoredFields() {
        if (prefixedValues != null) {
            return prefixedValues.getIgnoredFields();
        }
        return avro == null ? Set.of() : avro.getIgnoredFields();
    }

    /** The value as one line of JSON. The numbers of a JSON value keep their text. */
    public String formatValue(byte @Nullable [] value) {
        JsonNode object = decodeValue(value);
        return avro != null || value == null ? object.toString() : compactText(value);
    }

    /** Copies each token as it is written: a tree would change -0.0, 1e3 and repeated names. */
    private String compactText(byte[] value) {
        StringWriter text = new StringWriter();
        try (JsonParser parser = MAPPER.createParser(value);
                JsonGenerator generator = MAPPER.createGenerator(text)) {
            while (parser.nextToken() != null) {
                if (parser.currentToken().isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
            }
        } catch (IOException error) {
            throw new IllegalArgumentException("the value is not valid JSON", error);
        }
        return text.toString();
    }

    public JsonNode decodeValue(byte @Nullable [] value) {
        if (value == null) {
            throw new IllegalArgumentException("the value is null");
        }
        if (prefixedValues != null) {
            return prefixedValues.decodeValue(value);
        }
        return avro == null ? parseObject(value) : avro.decodeAvro(value);
    }

    private static JsonNode parseObject(byte[] text) {
        JsonNode object = parseJson(text);
        if (!object.isObject()) {
            throw new IllegalArgumentException("the value is not a JSON object");
        }
        return object;
    }

    /** Returns a missing node for blank text. */
    static JsonNode parseJson(byte[] text) {
        try (JsonParser parser = new ExactNumberParser(MAPPER.createParser(text))) {
            JsonNode json = MAPPER.readTree(parser);
            return json == null ? MissingNode.getInstance() : json;
        } catch (IOException error) {
            throw new IllegalArgumentException("the value is not valid JSON", error);
        }
    }
}
