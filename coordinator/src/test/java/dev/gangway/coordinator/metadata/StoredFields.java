package dev.gangway.coordinator.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Describes every field that the metadata can store, as trees in which nothing is null or empty. It uses only
 * reflection, so it also runs with the jars of a release, and then prints a fixture of {@link MetadataUpgradeTest}:
 *
 * <pre>java -cp 'CHECKOUT/cli/target/lib/*' StoredFields.java</pre>
 */
public final class StoredFields {
    /** Stands for any key of a map. */
    static final String MAP_KEY = "*";

    private static final List<String> CLASS_NAMES = List.of(
            "dev.gangway.coordinator.metadata.Command",
            "dev.gangway.coordinator.metadata.Snapshot",
            "dev.gangway.coordinator.metadata.JobBackup",
            "dev.gangway.protocol.cluster.MetadataExcerpt");

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private StoredFields() {}

    public static void main(String[] arguments) {
        System.out.println(describeRecords());
    }

    /** Has one tree for each stored class. The command has one change of each type. */
    static ObjectNode describeRecords() {
        ObjectNode records = NODES.objectNode();
        for (String name : CLASS_NAMES) {
            Class<?> type = Class.forName(ObjectMapper.class.getModule(), name);
            if (type != null) {
                records.set(name, describeType(MAPPER.constructType(type), new HashSet<>()));
            }
        }
        return records;
    }

    private static JsonNode describeType(JavaType type, Set<Class<?>> enclosingTypes) {
        Class<?> rawType = type.getRawClass();
        if (type.isMapLikeType()) {
            return NODES.objectNode().set(MAP_KEY, describeType(type.getContentType(), enclosingTypes));
        }
        if (type.isContainerType() && type.getContentType().getRawClass().isSealed()) {
            var elements = NODES.arrayNode();
            for (Class<?> subtype : type.getContentType().getRawClass().getPermittedSubclasses()) {
                elements.addObject()
                        .set(subtype.getSimpleName(), describeType(MAPPER.constructType(subtype), enclosingTypes));
            }
            return elements;
        }
        if (type.isContainerType()) {
            return NODES.arrayNode().add(describeType(type.getContentType(), enclosingTypes));
        }
        if (rawType.isRecord()) {
            return describeRecord(rawType, enclosingTypes);
        }
        if (rawType.isEnum()) {
            return NODES.textNode(Arrays.stream(rawType.getEnumConstants())
                    .map(constant -> ((Enum<?>) constant).name())
                    .collect(Collectors.joining(",")));
        }
        if (rawType == boolean.class || rawType == Boolean.class) {
            return NODES.booleanNode(true);
        }
        return rawType.isPrimitive() || Number.class.isAssignableFrom(rawType)
                ? NODES.numberNode(1)
                : NODES.textNode(rawType.getSimpleName());
    }

    private static JsonNode describeRecord(Class<?> type, Set<Class<?>> enclosingTypes) {
        if (!enclosingTypes.add(type)) {
            return NODES.nullNode();
        }
        ObjectNode record = NODES.objectNode();
        for (RecordComponent field : type.getRecordComponents()) {
            if (!isOptional(field)) {
                record.set(
                        getStoredName(field),
                        describeType(MAPPER.constructType(field.getGenericType()), enclosingTypes));
            }
        }
        enclosingTypes.remove(type);
        return record;
    }

    /** A field with {@code Since} may be absent. The jars of earlier releases lack that class. */
    private static boolean isOptional(RecordComponent field) {
        return Arrays.stream(field.getAccessor().getAnnotations())
                .anyMatch(annotation ->
                        annotation.annotationType().getSimpleName().equals("Since"));
    }

    private static String getStoredName(RecordComponent field) {
        JsonProperty property = field.getAccessor().getAnnotation(JsonProperty.class);
        return property == null ? field.getName() : property.value();
    }
}
