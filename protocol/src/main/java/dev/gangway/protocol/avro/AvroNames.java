package dev.gangway.protocol.avro;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.SchemaParseException;

/** The rules for the names of Avro's records, enums and fixed types. */
public final class AvroNames {
    private static final Set<String> TYPE_KEYWORDS = Set.of(
            "null", "boolean", "int", "long", "float", "double", "bytes", "string", "record", "error", "enum", "array",
            "map", "fixed");

    /** Accepts the texts that Avro's parser does. */
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private AvroNames() {}

    public static boolean isNamed(Schema type) {
        return switch (type.getType()) {
            case RECORD, ENUM, FIXED -> true;
            default -> false;
        };
    }

    /** Whether the unqualified name of {@code writer} is that of {@code reader} or of one of its aliases. Both are named. */
    public static boolean hasMatchingName(Schema writer, Schema reader) {
        return writer.getName().equals(reader.getName())
                || reader.getAliases().stream()
                        .anyMatch(alias -> writer.getName().equals(alias.substring(alias.lastIndexOf('.') + 1)));
    }

    /** Replaces each <code>{"type": "Name"}</code> by {@code "Name"}. Registries accept that form, and Avro 1.12 does not. */
    static String unwrapReferences(String schemaText) {
        try {
            JsonNode schema = MAPPER.readTree(schemaText);
            JsonNode unwrapped = unwrapType(schema.deepCopy());
            return unwrapped.equals(schema) ? schemaText : unwrapped.toString();
        } catch (JsonProcessingException e) {
            throw new SchemaParseException(e);
        }
    }

    private static JsonNode unwrapType(JsonNode type) {
        if (type instanceof ArrayNode branches) {
            for (int index = 0; index < branches.size(); index++) {
                branches.set(index, unwrapType(branches.get(index)));
            }
        } else if (type.path("type").isTextual()) {
            switch (type.get("type").textValue()) {
                case "record", "error" -> type.path("fields").forEach(field -> unwrapMember(field, "type"));
                case "array" -> unwrapMember(type, "items");
                case "map" -> unwrapMember(type, "values");
                default -> {
                    return TYPE_KEYWORDS.contains(type.get("type").textValue()) ? type : type.get("type");
                }
            }
        }
        return type;
    }

    private static void unwrapMember(JsonNode parent, String name) {
        if (parent instanceof ObjectNode object && object.has(name)) {
            object.set(name, unwrapType(object.get(name)));
        }
    }
}
