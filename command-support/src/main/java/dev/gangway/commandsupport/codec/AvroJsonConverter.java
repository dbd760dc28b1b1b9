package dev.gangway.commandsupport.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.protocol.job.AvroSchemas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Avro binary datums and plain JSON. Avro's own JSON encoding is unsuitable for typing by hand: it
 * wraps union values in objects and writes bytes as control characters. Here a union value is bare, 16 fixed bytes are
 * a UUID, other bytes are hexadecimal, a decimal is a number, and a time may be ISO 8601.
 *
 * <p>An invalid value causes an {@link IllegalArgumentException} that names the field and never the value.
 */
final class AvroJsonConverter {

    private static final int MAX_IGNORED_FIELDS = 10;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private final Set<String> ignoredFields = new TreeSet<>();
    private final Schema schema;
    private final GenericDatumWriter<Object> writer;
    private final IdentityHashMap<Schema, GenericDatumReader<Object>> scalarReaders = new IdentityHashMap<>();
    private final int requiredFieldCount;

    AvroJsonConverter(Schema schema) {
        this.schema = schema;
        writer = new GenericDatumWriter<>(schema);
        requiredFieldCount = schema.getType() == Schema.Type.RECORD ? AvroSchemas.countRequiredFields(schema) : 0;
    }

    Set<String> getIgnoredFields() {
        return ignoredFields;
    }

    byte[] encodeAvro(JsonNode json) throws IOException {
        json.fieldNames().forEachRemaining(name -> {
            if (schema.getType() == Schema.Type.RECORD
                    && schema.getField(name) == null
                    && ignoredFields.size() < MAX_IGNORED_FIELDS) {
                ignoredFields.add(name);
            }
        });
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        writer.write(
                schema.getType() == Schema.Type.RECORD
                        ? convertRecord(json, schema, schema.getName())
                        : convertToDatum(json, schema, schema.getName()),
                EncoderFactory.get().directBinaryEncoder(bytes, null));
        return bytes.toByteArray();
    }

    JsonNode decodeAvro(byte[] value) {
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
        try {
            JsonNode json = schema.getType() == Schema.Type.RECORD
                    ? readRecord(decoder, schema, requiredFieldCount)
                    : readDatum(decoder, schema);
            if (decoder.isEnd()) {
                return json;
            }
        } catch (IOException | RuntimeException | StackOverflowError error) {
            throw new IllegalArgumentException("the value does not match schema " + schema.getName(), error);
        }
        throw new IllegalArgumentException("the value has trailing bytes");
    }

    private static @Nullable Object convertToDatum(JsonNode json, Schema schema, String field) {
        return switch (schema.getType()) {
            case RECORD -> {
                // Only the top-level record ignores unknown fields, so that a union finds the branch that keeps them
                // all.
                requireType(json, json.isObject(), schema, field).fieldNames().forEachRemaining(name -> {
                    if (schema.getField(name) == null) {
                        throw new IllegalArgumentException(
                                "field " + field + " has a member that " + schema.getName() + " lacks");
                    }
                });
                yield convertRecord(json, schema, field);
            }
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
                    yield AvroScalars.parseScalar(text, schema);
                } catch (IllegalArgumentException
                        | DateTimeException
                        | ArithmeticException
                        | AvroRuntimeException error) {
                    throw createTypeError(json, schema, field);
                }
            }
        };
    }

    private static GenericRecord convertRecord(JsonNode json, Schema schema, String parentField) {
        GenericRecord record = new GenericData.Record(schema);
        for (Schema.Field field : schema.getFields()) {
            record.put(field.pos(), convertField(json.path(field.name()), field, parentField));
        }
        return record;
    }

    private static @Nullable Object convertField(JsonNode value, Schema.Field field, String parentField) {
        return value.isMissingNode() && AvroSchemas.encodeDefault(field) != null
                ? AvroSchemas.getDefaultValue(field)
                : convertToDatum(value, field.schema(), parentField + "." + field.name());
    }

    /** The encoding of one field of a record. {@code value} is a missing node if the record lacks it. */
    static byte[] encodeField(JsonNode value, Schema.Field field) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            new GenericDatumWriter<>(field.schema())
                    .write(convertField(value, field, ""), EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }

    /** Branches from which the value reads back with the same JSON type and text come first. */
    private static int rankBranch(Schema branch, JsonNode json) {
        if (json.isNumber()) {
            boolean floating = branch.getType() == Schema.Type.FLOAT || branch.getType() == Schema.Type.DOUBLE;
            return !AvroScalars.isNumeric(branch)
                    ? 3
                    : floating == json.isIntegralNumber() ? 2 : branch.getType() == Schema.Type.FLOAT ? 1 : 0;
        }
        return switch (branch.getType()) {
            case ENUM, ARRAY, NULL -> 0;
            case STRING -> 1;
            case RECORD -> branch.getFields().size() == json.size() ? 0 : 2;
            case MAP -> 1;
            // A string is the form of bytes, and only an alternative form of a number.
            case BYTES, FIXED -> AvroScalars.isNumeric(branch) ? 4 : 3;
            default -> 4;
        };
    }

    /** Takes the first branch that holds the value, in the order of {@link #rankBranch}. */
    private static @Nullable Object convertUnion(JsonNode json, Schema schema, String field) {
        List<Schema> branches = new ArrayList<>(schema.getTypes());
        branches.sort(Comparator.comparingInt(branch -> rankBranch(branch, json)));
        if (json.isNumber() && branches.stream().anyMatch(AvroScalars::isNumeric)) {
            // A number that no numeric branch holds must not become bytes.
            branches.removeIf(branch -> !AvroScalars.isNumeric(branch) && branch.getType() != Schema.Type.STRING);
        }
        IllegalArgumentException error = createTypeError(json, schema, field);
        for (Schema branch : branches) {
            try {
                return convertToDatum(json, branch, field);
            } catch (IllegalArgumentException branchError) {
                error.addSuppressed(branchError);
            }
        }
        if (json.size() == 1
                && branches.stream().anyMatch(branch -> json.has(branch.getFullName()) || json.has(branch.getName()))) {
            throw new IllegalArgumentException(
                    "field " + field
                            + " is wrapped in the name of its type, as in Avro's JSON encoding; expected the bare"
                            + " value, such as \"a\" for {\"string\": \"a\"}",
                    error);
        }
        throw error;
    }

    private static JsonNode requireType(JsonNode json, boolean matches, Schema schema, String field) {
        if (!matches) {
            throw createTypeError(json, schema, field);
        }
        return json;
    }

    private static IllegalArgumentException createTypeError(JsonNode json, Schema schema, String field) {
        return new IllegalArgumentException("field " + field + (json.isMissingNode() ? " is missing" : " is invalid")
                + "; expected " + AvroScalars.describeType(schema));
    }

    /** The fields from {@code requiredFieldCount} on have their defaults if the value ends before them. */
    private JsonNode readRecord(BinaryDecoder decoder, Schema record, int requiredFieldCount) throws IOException {
        ObjectNode object = NODES.objectNode();
        for (Schema.Field field : record.getFields()) {
            BinaryDecoder source = field.pos() >= requiredFieldCount && decoder.isEnd()
                    ? DecoderFactory.get().binaryDecoder(Objects.requireNonNull(AvroSchemas.encodeDefault(field)), null)
                    : decoder;
            object.set(field.name(), readDatum(source, field.schema()));
        }
        return object;
    }

    private JsonNode readDatum(BinaryDecoder decoder, Schema type) throws IOException {
        return switch (type.getType()) {
            case RECORD -> readRecord(decoder, type, Integer.MAX_VALUE);
            case UNION -> readDatum(decoder, type.getTypes().get(decoder.readIndex()));
            case NULL -> NODES.nullNode();
            case STRING -> NODES.textNode(readString(decoder));
            case ARRAY -> {
                ArrayNode array = NODES.arrayNode();
                for (long count = decoder.readArrayStart();
                        count > 0;
                        count = count > 1 ? count - 1 : decoder.arrayNext()) {
                    array.add(readDatum(decoder, type.getElementType()));
                }
                yield array;
            }
            case MAP -> {
                ObjectNode object = NODES.objectNode();
                for (long count = decoder.readMapStart();
                        count > 0;
                        count = count > 1 ? count - 1 : decoder.mapNext()) {
                    object.set(readString(decoder), readDatum(decoder, type.getValueType()));
                }
                yield object;
            }
            default ->
                AvroScalars.formatScalar(
                        scalarReaders
                                .computeIfAbsent(type, key -> new GenericDatumReader<>(key))
                                .read(null, decoder),
                        type);
        };
    }

    /** Avro's own method would replace invalid UTF-8. */
    private static String readString(BinaryDecoder decoder) throws IOException {
        return StandardCharsets.UTF_8
                .newDecoder()
                .decode(decoder.readBytes(null))
                .toString();
    }
}
