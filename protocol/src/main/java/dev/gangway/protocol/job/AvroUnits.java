package dev.gangway.protocol.job;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Compares the logical types that decide what an Avro number means. Avro's own schema resolution ignores them. */
public final class AvroUnits {
    private static final String PLAIN = "";

    private AvroUnits() {}

    /** Whether the types are the same kind of time or the same decimal, or neither. A plain long counts as a {@code timestamp-millis}. */
    public static boolean hasSameUnit(Schema first, Schema second) {
        return describeUnit(first).equals(describeUnit(second)) && hasSameScaleAndResolution(first, second);
    }

    /** Compares only the scales, and the resolutions of the types that can be an event time. */
    public static boolean hasSameScaleAndResolution(Schema first, Schema second) {
        return AvroSchemas.findTimeUnitsPerMs(first).orElse(1)
                        == AvroSchemas.findTimeUnitsPerMs(second).orElse(1)
                && Objects.requireNonNullElse(first.getObjectProp("scale"), 0)
                        .equals(Objects.requireNonNullElse(second.getObjectProp("scale"), 0));
    }

    /** Compares the units at every depth of two schemas that have the same structure. */
    static boolean hasSameNestedUnits(Schema first, Schema second) {
        return hasSameNestedUnits(first, second, new HashSet<>());
    }

    private static boolean hasSameNestedUnits(Schema first, Schema second, Set<String> visitedRecords) {
        return switch (first.getType()) {
            case RECORD ->
                !visitedRecords.add(first.getFullName() + " " + second.getFullName())
                        || first.getFields().stream()
                                .allMatch(field -> hasSameNestedUnits(
                                        field.schema(),
                                        second.getFields().get(field.pos()).schema(),
                                        visitedRecords));
            case UNION ->
                IntStream.range(0, first.getTypes().size())
                        .allMatch(index -> hasSameNestedUnits(
                                first.getTypes().get(index), second.getTypes().get(index), visitedRecords));
            case ARRAY -> hasSameNestedUnits(first.getElementType(), second.getElementType(), visitedRecords);
            case MAP -> hasSameNestedUnits(first.getValueType(), second.getValueType(), visitedRecords);
            default -> hasSameUnit(first, second);
        };
    }

    /** What a date, a time or a timestamp counts, such as "days" or "micros"; null for any other type. */
    static @Nullable String findTimeResolution(Schema type) {
        String logicalType = Objects.requireNonNullElse(type.getProp("logicalType"), PLAIN);
        if (logicalType.matches("(time|timestamp|local-timestamp)-(millis|micros|nanos)")) {
            return logicalType.substring(logicalType.lastIndexOf('-') + 1);
        }
        return logicalType.equals("date") ? "days" : null;
    }

    private static String describeUnit(Schema type) {
        String logicalType = Objects.requireNonNullElse(type.getProp("logicalType"), PLAIN);
        boolean hasUnit = findTimeResolution(type) != null || logicalType.endsWith("decimal");
        return hasUnit && !logicalType.equals("timestamp-millis") ? logicalType : PLAIN;
    }
}
