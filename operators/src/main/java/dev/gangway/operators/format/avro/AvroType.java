package dev.gangway.operators.format.avro;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.bytes.Utf8;
import dev.gangway.operators.format.value.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/** An Avro schema compiled for validating and skipping binary datums without allocation. */
public final class AvroType {
    private static final int MAX_DEPTH = 200;

    private final Schema.Type type;

    /** The size of a fixed, or the symbol count of an enum. */
    private final int size;

    /** The fields of a record, the branches of a union, or the element of an array or map. */
    private AvroType[] children = new AvroType[0];

    /** Whether every datum has zero bytes, so that no input limits how often it can repeat. */
    private boolean empty;

    private AvroType(Schema schema) {
        type = schema.getType();
        size = switch (type) {
            case FIXED -> schema.getFixedSize();
            case ENUM -> schema.getEnumSymbols().size();
            default -> 0;
        };
    }

    /** Compiles the types of one schema. They share their records, so the memory is linear in the schema's size. */
    public static final class Compiler {
        private record CompiledRecord(Schema schema, AvroType type) {}

        private final Map<String, CompiledRecord> recordsByName = new HashMap<>();

        /** The aliases of {@link AvroMatcher#FORMER} can give two records one name. Within each type, the first one applies. */
        private boolean hasNameCollision;

        public AvroType compileSchema(Schema schema) {
            AvroType compiled = compileType(schema);
            if (!hasNameCollision) {
                return compiled;
            }
            recordsByName.clear();
            return compileType(schema);
        }

        @SuppressWarnings("ReferenceEquality") // All references to one definition are one instance.
        private AvroType compileType(Schema schema) {
            AvroType compiled = new AvroType(schema);
            if (compiled.type == Schema.Type.RECORD) {
                CompiledRecord earlier =
                        recordsByName.putIfAbsent(schema.getFullName(), new CompiledRecord(schema, compiled));
                if (earlier != null) {
                    hasNameCollision |= earlier.schema != schema;
                    return earlier.type;
                }
            }
            List<Schema> children =
                    switch (compiled.type) {
                        case RECORD ->
                            schema.getFields().stream()
                                    .map(Schema.Field::schema)
                                    .toList();
                        case UNION -> schema.getTypes();
                        case ARRAY -> List.of(schema.getElementType());
                        case MAP -> List.of(schema.getValueType());
                        default -> List.of();
                    };
            compiled.children = new AvroType[children.size()];
            for (int index = 0; index < children.size(); index++) {
                compiled.children[index] = compileType(children.get(index));
            }
            compiled.empty = switch (compiled.type) {
                case NULL -> true;
                case FIXED -> compiled.size == 0;
                case RECORD -> List.of(compiled.children).stream().allMatch(child -> child.empty);
                default -> false;
            };
            return compiled;
        }
    }

    /** The key of each symbol of an enum, in order; empty for any other type. */
    public static List<Key> createSymbolKeys(Schema schema) {
        List<String> symbols = schema.getType() == Schema.Type.ENUM ? schema.getEnumSymbols() : List.of();
        return symbols.stream().map(symbol -> new Key().setString(symbol)).toList();
    }

    public Schema.Type getType() {
        return type;
    }

    /** For a union, reads the branch index and returns that branch; otherwise returns this type. */
    public AvroType readBranch(ByteReader input) {
        return type == Schema.Type.UNION ? children[readIndex(input, children.length, "union branch")] : this;
    }

    /** Reads an int, a long or the index of an enum symbol. */
    public long readInteger(ByteReader input) {
        if (type == Schema.Type.ENUM) {
            return readIndex(input, size, "enum symbol");
        }
        long value = input.readZigzag();
        if (type == Schema.Type.INT && value != (int) value) {
            throw new MalformedDataException("int exceeds 32 bits");
        }
        return value;
    }

    /** Skips a string, bytes or fixed, and returns the offset of its content, which ends at the input's position. */
    public int skipContent(ByteReader input) {
        if (type == Schema.Type.STRING) {
            return skipString(input);
        }
        return input.skipBytes(type == Schema.Type.FIXED ? size : input.readZigzag());
    }

    public void skipDatum(ByteReader input, int depth) {
        switch (type) {
            case NULL -> {}
            case BOOLEAN -> {
                if ((input.readByte() & ~1) != 0) {
                    throw new MalformedDataException("boolean is neither 0 nor 1");
                }
            }
            case INT, LONG, ENUM -> readInteger(input);
            case FLOAT -> input.skipBytes(Float.BYTES);
            case DOUBLE -> input.skipBytes(Double.BYTES);
            case STRING, BYTES, FIXED -> skipContent(input);
            case UNION -> readBranch(input).skipDatum(input, depth);
            case RECORD -> skipFields(input, depth + 1);
            case ARRAY, MAP -> skipBlocks(input, depth);
        }
    }

    static void checkDepth(int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedDataException("records are nested more than " + MAX_DEPTH + " deep");
        }
    }

    private void skipFields(ByteReader input, int depth) {
        checkDepth(depth);
        for (int index = 0; index < children.length && !empty; index++) {
            children[index].skipDatum(input, depth);
        }
    }

    private void skipBlocks(ByteReader input, int depth) {
        AvroType element = children[0];
        for (long count = input.readZigzag(); count != 0; count = input.readZigzag()) {
            if (count < 0) {
                count = -count;
                input.readZigzag(); // the size of the block in bytes
            }
            for (; count != 0 && (type == Schema.Type.MAP || !element.empty); count--) {
                if (type == Schema.Type.MAP) {
                    skipString(input);
                }
                element.skipDatum(input, depth);
            }
        }
    }

    private static int skipString(ByteReader input) {
        int start = input.skipPrefixedBytes();
        Utf8.validateText(input.getArray(), start, input.getPosition() - start);
        return start;
    }

    static int readIndex(ByteReader input, int count, String description) {
        long index = input.readZigzag();
        if (index < 0 || index >= count) {
            throw new MalformedDataException(description + " index is out of range");
        }
        return (int) index;
    }
}
