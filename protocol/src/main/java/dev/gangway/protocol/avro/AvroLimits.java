package dev.gangway.protocol.avro;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaParseException;
import org.apache.avro.util.internal.Accessor;
import org.jspecify.annotations.Nullable;

/** Bounds the recursion over Avro schemas and their defaults, which the Avro library does not. */
public final class AvroLimits {
    /** Each record, union, array and map is one level. */
    private static final int MAX_DEPTH = 500;

    /** The longest schema of a job or topic, 256 KiB, cannot spell out more values in a default. */
    private static final int MAX_DEFAULT_VALUE_COUNT = 128 << 10;

    private int valueCount;

    private AvroLimits() {}

    /** Throws {@link SchemaParseException} if types are nested too deeply, also through references by name. */
    public static Schema parseSchema(Schema.Parser parser, String text) {
        Schema schema;
        try {
            schema = parser.parse(AvroNames.unwrapReferences(text));
        } catch (StackOverflowError e) {
            // The parser follows forward references recursively, before their depth can be measured.
            throw createDepthFailure();
        }
        measureHeight(schema, 0, new IdentityHashMap<>());
        return schema;
    }

    /** False if the default expands without end, or beyond the limits: a record's omitted fields have their own defaults. */
    public static boolean hasBoundedDefault(Schema.Field field) {
        JsonNode value = Accessor.defaultValue(field);
        return value == null || value.isNull() || new AvroLimits().isBounded(field.schema(), value, 0);
    }

    /** Any field of {@code schema}, nested ones included, whose default is not bounded. */
    public static Schema.@Nullable Field findUnboundedDefault(Schema schema) {
        IdentityHashMap<Schema, Integer> heightsByType = new IdentityHashMap<>();
        measureHeight(schema, 0, heightsByType);
        return heightsByType.keySet().stream()
                .filter(type -> type.getType() == Schema.Type.RECORD)
                .sorted(Comparator.comparing(Schema::getFullName))
                .flatMap(record -> record.getFields().stream())
                .filter(field -> !hasBoundedDefault(field))
                .findFirst()
                .orElse(null);
    }

    /** A type that refers to one that encloses it adds no level. */
    private static int measureHeight(Schema schema, int depth, IdentityHashMap<Schema, Integer> heightsByType) {
        Integer knownHeight = heightsByType.putIfAbsent(schema, 0);
        int height = knownHeight == null ? 0 : knownHeight;
        if (depth + height > MAX_DEPTH) {
            throw createDepthFailure();
        }
        if (knownHeight == null) {
            for (Schema child : listChildren(schema)) {
                height = Math.max(height, 1 + measureHeight(child, depth + 1, heightsByType));
            }
            heightsByType.put(schema, height);
        }
        return height;
    }

    private static SchemaParseException createDepthFailure() {
        return new SchemaParseException("types are nested more than " + MAX_DEPTH + " levels deep");
    }

    private static List<Schema> listChildren(Schema schema) {
        return switch (schema.getType()) {
            case RECORD -> schema.getFields().stream().map(Schema.Field::schema).toList();
            case UNION -> schema.getTypes();
            case ARRAY -> List.of(schema.getElementType());
            case MAP -> List.of(schema.getValueType());
            default -> List.of();
        };
    }

    /** Follows the expansion in Avro's {@code ResolvingGrammarGenerator.encode}. */
    private boolean isBounded(Schema schema, JsonNode value, int depth) {
        if (depth > MAX_DEPTH || ++valueCount > MAX_DEFAULT_VALUE_COUNT) {
            return false;
        }
        return switch (schema.getType()) {
            case RECORD -> isBoundedRecord(schema, value, depth + 1);
            case UNION -> isBoundedUnion(schema, value, depth + 1);
            case ARRAY -> areBounded(schema.getElementType(), value, depth + 1);
            case MAP -> areBounded(schema.getValueType(), value, depth + 1);
            default -> true;
        };
    }

    private boolean isBoundedRecord(Schema record, JsonNode value, int depth) {
        for (Schema.Field field : record.getFields()) {
            JsonNode fieldValue = value.has(field.name()) ? value.get(field.name()) : Accessor.defaultValue(field);
            if (fieldValue != null && !isBounded(field.schema(), fieldValue, depth)) {
                return false;
            }
        }
        return true;
    }

    /** Avro takes the first branch that is a record, array or map, whatever {@code value} is, unless an earlier one fits. */
    private boolean isBoundedUnion(Schema union, JsonNode value, int depth) {
        for (Schema branch : union.getTypes()) {
            if (!listChildren(branch).isEmpty()) {
                return isBounded(branch, value, depth);
            } else if (branch.isValidDefault(value)) {
                break;
            }
        }
        return true;
    }

    private boolean areBounded(Schema elementType, JsonNode elements, int depth) {
        for (JsonNode element : elements) {
            if (!isBounded(elementType, element, depth)) {
                return false;
            }
        }
        return true;
    }
}
