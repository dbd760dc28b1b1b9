package dev.gangway.operators.format.avro;

import dev.gangway.protocol.avro.AvroNames;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.AvroUnits;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decides which types and fields of a writer's schema correspond to those of a reader's.
 *
 * <p>Unlike the specification, it compares the names of types only where a union has several non-null branches, and it
 * rejects a time or a decimal of another unit.
 */
public enum AvroMatcher {
    CURRENT,

    /** For the input that release 0.4.0 may have read. The writer's schema must have the reader's aliases applied. */
    FORMER;

    static boolean hasAlternatives(Schema union) {
        return union.getTypes().stream().filter(type -> !type.isNullable()).count() > 1;
    }

    /** The former rules test the required fields only with {@link #hasField}. */
    List<String> selectGuardedPaths(List<String> requiredFields) {
        return this == CURRENT ? requiredFields : List.of();
    }

    /** The field of the record {@code writer} with the name of {@code field}, or else with one of its aliases. */
    Schema.@Nullable Field findField(Schema writer, Schema.Field field) {
        return Stream.concat(Stream.of(field.name()), this == CURRENT ? field.aliases().stream() : Stream.empty())
                .map(writer::getField)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Whether any branch of {@code writer} has the field at {@code path} of the record {@code reader}. */
    boolean hasField(Schema writer, Schema reader, String path) {
        if (writer.isUnion()) {
            return writer.getTypes().stream().anyMatch(branch -> hasField(branch, reader, path));
        }
        String[] names = path.split("\\.", 2);
        Schema.Field field = reader.getField(names[0]);
        Schema.Field written = writer.getType() == Schema.Type.RECORD ? findField(writer, field) : null;
        return written != null
                && (names.length == 1
                        || hasField(written.schema(), AvroSchemas.removeNullBranch(field.schema()), names[1]));
    }

    /**
     * Whether {@code reader} can read values of {@code writer}. Neither is a union.
     *
     * @param isAlternative whether either is one of a union's several non-null branches
     * @param isRequired whether the value is the id or the event time
     */
    boolean isReadable(Schema writer, Schema reader, boolean isAlternative, boolean isRequired) {
        Schema.Type type = writer.getType();
        boolean promoted =
                switch (reader.getType()) {
                    case LONG -> type == Schema.Type.INT;
                    case FLOAT -> type == Schema.Type.INT || type == Schema.Type.LONG;
                    case DOUBLE -> type == Schema.Type.INT || type == Schema.Type.LONG || type == Schema.Type.FLOAT;
                    case STRING -> type == Schema.Type.BYTES;
                    case BYTES -> type == Schema.Type.STRING;
                    default -> false;
                };
        return (promoted || type == reader.getType())
                && (type != Schema.Type.FIXED || writer.getFixedSize() == reader.getFixedSize())
                && (this == FORMER
                        || !isAlternative
                        || !AvroNames.isNamed(writer)
                        || AvroNames.hasMatchingName(writer, reader))
                && hasMatchingUnit(writer, reader, isRequired);
    }

    /** A job may read a date or a time of day as a plain number, unless it is the event time. */
    private boolean hasMatchingUnit(Schema writer, Schema reader, boolean isRequired) {
        boolean readsPlainNumber = !isRequired && isNumber(reader) && reader.getProp("logicalType") == null;
        boolean writesPlainNumber = isNumber(writer) && writer.getProp("logicalType") == null;
        return (this == FORMER || readsPlainNumber || writesPlainNumber)
                ? AvroUnits.hasSameScaleAndResolution(writer, reader)
                : AvroUnits.hasSameUnit(writer, reader);
    }

    private static boolean isNumber(Schema type) {
        return switch (type.getType()) {
            case INT, LONG, FLOAT, DOUBLE -> true;
            default -> false;
        };
    }

    /**
     * The branch of the union {@code reader} with the writer's full name, or else with its unqualified name, or else the
     * first one that can read the value; -1 if there is none.
     */
    int findBranchIndex(Schema writer, Schema reader, boolean isAlternative, boolean isRequired) {
        List<Schema> branches = reader.getTypes();
        Integer namedIndex = reader.getIndexNamed(writer.getFullName());
        boolean comparesNames = isAlternative || hasAlternatives(reader);
        return namedIndex != null
                ? namedIndex
                : IntStream.range(0, branches.size())
                        .filter(index -> isReadable(writer, branches.get(index), comparesNames, isRequired))
                        .boxed()
                        .min(Comparator.comparing(
                                index -> !branches.get(index).getName().equals(writer.getName())))
                        .orElse(-1);
    }
}
