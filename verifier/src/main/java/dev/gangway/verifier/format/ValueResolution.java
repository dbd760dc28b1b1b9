package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a generic Avro value by the rules of docs/schema-registry.md. Avro's own resolution would accept another unit, a
 * record of another name in a union, and a default for the id or the event time.
 */
final class ValueResolution {
    private static final List<String> NUMBER_TYPES = List.of("int", "long", "float", "double");
    private static final Set<String> TEXT_TYPES = Set.of("string", "bytes");
    private static final Set<String> NAMED_TYPES = Set.of("record", "enum", "fixed");
    private static final Set<String> FINE_TIMESTAMPS = Set.of("timestamp-micros", "timestamp-nanos");

    private ValueResolution() {}

    /** No default may replace one of {@code requiredPaths}; "" is the value itself. Throws if the value does not resolve. */
    static @Nullable Object resolveValue(
            @Nullable Object value, Schema writerType, Schema readerType, List<String> requiredPaths)
            throws IOException {
        Schema writer = writerType.isUnion()
                ? writerType.getTypes().get(GenericData.get().resolveUnion(writerType, value))
                : writerType;
        boolean comparesNames = Stream.of(writerType, readerType)
                .anyMatch(type -> listBranches(type)
                                .filter(branch -> !branch.isNullable())
                                .count()
                        > 1);
        boolean isRequired = requiredPaths.contains("");
        Schema reader = listBranches(readerType)
                .filter(branch -> branch.getFullName().equals(writer.getFullName())
                        || isReadable(writer, branch, comparesNames, isRequired))
                .min(Comparator.comparing(
                                (Schema branch) -> !branch.getFullName().equals(writer.getFullName()))
                        .thenComparing(branch -> !branch.getName().equals(writer.getName())))
                .filter(branch -> isReadable(writer, branch, comparesNames, isRequired))
                .orElseThrow(() -> new IOException("the writer's " + writer.getName() + " does not resolve"));
        return value == null ? null : convertValue(value, writer, reader, requiredPaths);
    }

    private static Object convertValue(Object value, Schema writer, Schema reader, List<String> requiredPaths)
            throws IOException {
        return switch (reader.getType()) {
            case RECORD -> convertRecord((GenericRecord) value, reader, requiredPaths);
            case ENUM -> {
                String symbol = reader.hasEnumSymbol(value.toString())
                        ? value.toString()
                        : requiredPaths.isEmpty() ? reader.getEnumDefault() : null;
                if (symbol == null) {
                    throw new IOException("the reader's enum lacks the symbol");
                }
                yield new GenericData.EnumSymbol(reader, symbol);
            }
            case ARRAY -> {
                List<@Nullable Object> elements = new ArrayList<>();
                for (Object element : (Iterable<?>) value) {
                    elements.add(resolveValue(element, writer.getElementType(), reader.getElementType(), List.of()));
                }
                yield elements;
            }
            case MAP -> {
                Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
                for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
                    entries.put(
                            entry.getKey(),
                            resolveValue(entry.getValue(), writer.getValueType(), reader.getValueType(), List.of()));
                }
                yield entries;
            }
            case FIXED -> new GenericData.Fixed(reader, ((GenericFixed) value).bytes());
            case LONG -> ((Number) value).longValue();
            case FLOAT -> ((Number) value).floatValue();
            case DOUBLE -> ((Number) value).doubleValue();
            case STRING -> value instanceof ByteBuffer bytes ? new Utf8(copyBytes(bytes)) : value;
            case BYTES -> value instanceof CharSequence text ? UTF_8.encode(text.toString()) : value;
            default -> value;
        };
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        return bytes;
    }

    private static GenericRecord convertRecord(GenericRecord value, Schema reader, List<String> requiredPaths)
            throws IOException {
        GenericRecord result = new GenericData.Record(reader);
        for (Schema.Field field : reader.getFields()) {
            List<String> fieldPaths = requiredPaths.stream()
                    .map(path -> path.split("\\.", 2))
                    .filter(names -> names[0].equals(field.name()))
                    .map(names -> names.length == 1 ? "" : names[1])
                    .toList();
            Schema.Field written = Stream.concat(Stream.of(field.name()), field.aliases().stream())
                    .filter(value::hasField)
                    .findFirst()
                    .map(value.getSchema()::getField)
                    .orElse(null);
            if (written != null) {
                result.put(
                        field.pos(),
                        resolveValue(value.get(written.pos()), written.schema(), field.schema(), fieldPaths));
            } else if (!fieldPaths.isEmpty()
                    || !(field.hasDefaultValue() || field.schema().isNullable())) {
                throw new IOException("the writer's schema lacks the field " + field.name());
            } else if (field.hasDefaultValue()) {
                result.put(field.pos(), GenericData.get().getDefaultValue(field));
            }
        }
        return result;
    }

    private static Stream<Schema> listBranches(Schema type) {
        return type.isUnion() ? type.getTypes().stream() : Stream.of(type);
    }

    private static boolean isReadable(Schema writer, Schema reader, boolean comparesNames, boolean isRequired) {
        String writerType = writer.getType().getName();
        String readerType = reader.getType().getName();
        boolean hasReadableType = NUMBER_TYPES.contains(writerType)
                ? NUMBER_TYPES.indexOf(writerType) <= NUMBER_TYPES.indexOf(readerType)
                : writerType.equals(readerType) || TEXT_TYPES.containsAll(List.of(writerType, readerType));
        return hasReadableType
                && (writer.getType() != Schema.Type.FIXED || writer.getFixedSize() == reader.getFixedSize())
                && (!comparesNames
                        || !NAMED_TYPES.contains(writerType)
                        || Stream.concat(Stream.of(reader.getName()), reader.getAliases().stream())
                                .anyMatch(name -> ("." + name).endsWith("." + writer.getName())))
                && hasReadableUnit(writer, reader, isRequired);
    }

    private static boolean hasReadableUnit(Schema writer, Schema reader, boolean isRequired) {
        String writerUnit = findUnit(writer);
        String readerUnit = findUnit(reader);
        boolean hasPlainNumber = isPlainNumber(writer) || (isPlainNumber(reader) && !isRequired);
        return requireNonNullElse(writer.getObjectProp("scale"), 0)
                        .equals(requireNonNullElse(reader.getObjectProp("scale"), 0))
                && (writerUnit.equals(readerUnit)
                        || (hasPlainNumber && Stream.of(writerUnit, readerUnit).noneMatch(FINE_TIMESTAMPS::contains)));
    }

    private static boolean isPlainNumber(Schema type) {
        return NUMBER_TYPES.contains(type.getType().getName()) && type.getProp("logicalType") == null;
    }

    private static String findUnit(Schema type) {
        String logicalType = requireNonNullElse(type.getProp("logicalType"), "");
        return logicalType.matches("date|.*decimal|(time|timestamp|local-timestamp)-(millis|micros|nanos)")
                ? logicalType
                : "timestamp-millis";
    }
}
