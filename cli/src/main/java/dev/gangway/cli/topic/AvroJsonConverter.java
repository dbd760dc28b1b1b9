package dev.gangway.cli.topic;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.operators.format.TimeParser;
import dev.gangway.protocol.job.AvroSchemas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Avro binary datums and plain JSON. Avro's own JSON encoding is unsuitable for typing by hand: it
 * wraps union values in objects and writes bytes as control characters. Here a union value is bare, 16 fixed bytes are
 * a UUID, other bytes are hexadecimal, and a timestamp may be ISO 8601.
 *
 * <p>An invalid value causes an {@link IllegalArgumentException} that names the field and never the value.
 */
final class AvroJsonConverter {
    private static final int UUID_BYTES = 16;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private final Schema schema;
    private final GenericDatumWriter<Object> writer;
    private final GenericDatumReader<Object> reader;

    AvroJsonConverter(Schema schema) {
        this.schema = schema;
        writer = new GenericDatumWriter<>(schema);
        reader = new GenericDatumReader<>(schema);
    }

    byte[] encodeAvro(JsonNode json) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        writer.write(
                convertToDatum(json, schema, schema.getName()),
                EncoderFactory.get().directBinaryEncoder(bytes, null));
        return bytes.toByteArray();
    }

    JsonNode decodeAvro(byte[] value) {
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
        try {
            Object datum = reader.read(null, decoder);
            if (decoder.isEnd()) {
                return convertToJson(datum);
            }
        } catch (IOException | AvroRuntimeException | IndexOutOfBoundsException | UnsupportedOperationException error) {
            throw new IllegalArgumentException("the value does not match schema " + schema.getName(), error);
        }
        throw new IllegalArgumentException("the value has trailing bytes");
    }

    private static @Nullable Object convertToDatum(JsonNode json, Schema schema, String field) {
        return switch (schema.getType()) {
            case RECORD -> convertRecord(requireType(json, json.isObject(), schema, field), schema, field);
            case UNION -> convertUnion(json, schema, field);
            case ARRAY -> {
                List<@Nullable Object> elements = new ArrayList<>();
                requireType(json, json.isArray(), schema, field)
                        .forEach(element -> elements.add(convertToDatum(element, schema.getElementType(), field)));
                yield elements;
            }
            case MAP -> {
                Map<String, @Nullable Object> entries = new LinkedHashMap<>();
                requireType(json, json.isObject(), schema, field)
                        .forEachEntry(
                                (key, value) -> entries.put(key, convertToDatum(value, schema.getValueType(), field)));
                yield entries;
            }
            case NULL -> {
                requireType(json, json.isNull() || json.isMissingNode(), schema, field);
                yield null;
            }
            case BOOLEAN ->
                Boolean.valueOf(requireType(json, json.asText().matches("(?i)true|false"), schema, field)
                        .asText());
            default -> {
                String text = requireType(json, json.isTextual() || json.isNumber(), schema, field)
                        .asText();
                try {
                    yield parseScalar(text, schema);
                } catch (IllegalArgumentException | DateTimeException | ArithmeticException error) {
                    throw createTypeError(json, schema, field);
                }
            }
        };
    }

    private static GenericRecord convertRecord(JsonNode json, Schema schema, String parentField) {
        GenericRecord record = new GenericData.Record(schema);
        for (Schema.Field field : schema.getFields()) {
            JsonNode value = json.path(field.name());
            record.put(
                    field.pos(),
                    value.isMissingNode() && field.hasDefaultValue()
                            ? GenericData.get().getDefaultValue(field)
                            : convertToDatum(value, field.schema(), parentField + "." + field.name()));
        }
        return record;
    }

    /** Takes the first branch that accepts the value, preferring numeric branches for numbers and others for text. */
    private static @Nullable Object convertUnion(JsonNode json, Schema schema, String field) {
        List<Schema> branches = new ArrayList<>(schema.getTypes());
        branches.sort(Comparator.comparing(branch -> isNumeric(branch) != json.isNumber()));
        IllegalArgumentException error = createTypeError(json, schema, field);
        for (Schema branch : branches) {
            try {
                return convertToDatum(json, branch, field);
            } catch (IllegalArgumentException branchError) {
                error.addSuppressed(branchError);
            }
        }
        throw error;
    }

    private static boolean isNumeric(Schema schema) {
        return switch (schema.getType()) {
            case INT, LONG, FLOAT, DOUBLE -> true;
            default -> false;
        };
    }

    private static Object parseScalar(String text, Schema schema) {
        return switch (schema.getType()) {
            case INT -> Integer.valueOf(new BigDecimal(text).intValueExact());
            case LONG ->
                Long.valueOf(text.contains(":") ? parseTimestamp(text, schema) : new BigDecimal(text).longValueExact());
            case FLOAT -> Float.valueOf(text);
            case DOUBLE -> Double.valueOf(text);
            case BYTES -> ByteBuffer.wrap(HexFormat.of().parseHex(text));
            case FIXED ->
                requireValid(new GenericData.Fixed(schema, HexFormat.of().parseHex(text.replace("-", ""))), schema);
            case ENUM -> requireValid(new GenericData.EnumSymbol(schema, text), schema);
            default -> text;
        };
    }

    private static long parseTimestamp(String text, Schema schema) {
        long unitsPerMs = AvroSchemas.findTimeUnitsPerMs(schema).orElse(1);
        Instant time = TimeParser.parseIsoTime(text);
        return Math.multiplyExact(time.toEpochMilli(), unitsPerMs)
                + time.get(ChronoField.NANO_OF_SECOND) % 1_000_000 * unitsPerMs / 1_000_000;
    }

    private static Object requireValid(Object datum, Schema schema) {
        if (!GenericData.get().validate(schema, datum)) {
            throw new IllegalArgumentException("invalid " + schema.getName());
        }
        return datum;
    }

    private static JsonNode requireType(JsonNode json, boolean matches, Schema schema, String field) {
        if (!matches) {
            throw createTypeError(json, schema, field);
        }
        return json;
    }

    private static IllegalArgumentException createTypeError(JsonNode json, Schema schema, String field) {
        String expected = schema.getType() != Schema.Type.FIXED
                ? schema.getName()
                : schema.getFixedSize() == UUID_BYTES ? "UUID" : 2 * schema.getFixedSize() + " hexadecimal digits";
        return new IllegalArgumentException(
                "field " + field + (json.isMissingNode() ? " is missing" : " is invalid") + "; expected " + expected);
    }

    private static JsonNode convertToJson(@Nullable Object datum) {
        if (datum instanceof GenericRecord record) {
            ObjectNode object = NODES.objectNode();
            record.getSchema()
                    .getFields()
                    .forEach(field -> object.set(field.name(), convertToJson(record.get(field.pos()))));
            return object;
        } else if (datum instanceof Map<?, ?> entries) {
            ObjectNode object = NODES.objectNode();
            entries.forEach((key, value) -> object.set(key.toString(), convertToJson(value)));
            return object;
        } else if (datum instanceof List<?> elements) {
            ArrayNode array = NODES.arrayNode();
            elements.forEach(element -> array.add(convertToJson(element)));
            return array;
        } else if (datum instanceof GenericFixed fixed) {
            return NODES.textNode(formatFixed(fixed.bytes()));
        } else if (datum instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.get(bytes);
            return NODES.textNode(HexFormat.of().formatHex(bytes));
        } else if (datum == null) {
            return NODES.nullNode();
        }
        return datum instanceof Number || datum instanceof Boolean
                ? NODES.pojoNode(datum)
                : NODES.textNode(datum.toString());
    }

    private static String formatFixed(byte[] bytes) {
        if (bytes.length != UUID_BYTES) {
            return HexFormat.of().formatHex(bytes);
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new UUID(buffer.getLong(), buffer.getLong()).toString();
    }
}
