package dev.gangway.protocol.job;

import dev.gangway.protocol.avro.AvroLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** The rules for Avro input schemas that job validation and the formats share. */
public final class AvroSchemas {
    public static final int MAX_SCHEMA_LENGTH = 256 << 10;

    private AvroSchemas() {}

    /** Throws {@link org.apache.avro.AvroRuntimeException} if {@code text} is not a valid schema. */
    public static Schema parseSchema(String text) {
        // A field with an invalid default is required; see encodeDefault.
        return AvroLimits.parseSchema(new Schema.Parser().setValidateDefaults(false), text);
    }

    /** A registry accepts names that the specification does not. */
    public static Schema parseWriterSchema(String text) {
        return new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(text);
    }

    /** The only non-null branch of a union, or else {@code schema} itself. */
    public static Schema removeNullBranch(Schema schema) {
        if (!schema.isUnion()) {
            return schema;
        }
        List<Schema> branches = schema.getTypes().stream()
                .filter(branch -> branch.getType() != Schema.Type.NULL)
                .toList();
        return branches.size() == 1 ? branches.get(0) : schema;
    }

    /** The type of a field without its null branch, or null if there is none. Dots separate the names of nested records. */
    public static @Nullable Schema findFieldType(Schema record, String path) {
        Schema type = record;
        for (String name : path.split("\\.", -1)) {
            Schema.Field field = type.getType() == Schema.Type.RECORD ? type.getField(name) : null;
            if (field == null) {
                return null;
            }
            type = removeNullBranch(field.schema());
        }
        return type;
    }

    static boolean isKeyType(Schema schema) {
        return switch (schema.getType()) {
            case INT, LONG, STRING, BYTES, ENUM -> true;
            case FIXED -> schema.getFixedSize() <= JobSpec.MAX_KEY_BYTES;
            default -> false;
        };
    }

    /** How many units of an event time field make a millisecond; empty if {@code schema} cannot be an event time. */
    public static OptionalLong findTimeUnitsPerMs(Schema schema) {
        String logicalType = schema.getProp("logicalType");
        if (logicalType == null) {
            boolean valid = schema.getType() == Schema.Type.LONG || schema.getType() == Schema.Type.STRING;
            return valid ? OptionalLong.of(1) : OptionalLong.empty();
        }
        return switch (schema.getType().getName() + " " + logicalType) {
            case "long timestamp-millis" -> OptionalLong.of(1);
            case "long timestamp-micros" -> OptionalLong.of(1_000);
            case "long timestamp-nanos" -> OptionalLong.of(1_000_000);
            default -> OptionalLong.empty();
        };
    }

    /** The datum of a field that the writer did not have: its default, or else null. Null if the field is required. */
    public static byte @Nullable [] encodeDefault(Schema.Field field) {
        if (field.hasDefaultValue()
                ? !AvroLimits.hasBoundedDefault(field)
                : !field.schema().isNullable()) {
            return null;
        }
        try {
            Object value = getDefaultValue(field);
            ByteArrayOutputStream datum = new ByteArrayOutputStream();
            new GenericDatumWriter<>(field.schema())
                    .write(value, EncoderFactory.get().directBinaryEncoder(datum, null));
            return datum.toByteArray();
        } catch (IOException | RuntimeException e) {
            // The default does not have the field's type.
            return null;
        }
    }

    /** The value that {@link #encodeDefault} encodes. {@code field} must not be required. */
    public static @Nullable Object getDefaultValue(Schema.Field field) {
        return field.hasDefaultValue() && !JsonProperties.NULL_VALUE.equals(field.defaultVal())
                ? GenericData.get().getDefaultValue(field)
                : null;
    }

    /** A datum may end after this many fields, or after any later one: the rest are optional. */
    public static int countRequiredFields(Schema record) {
        int fieldCount = record.getFields().size();
        while (fieldCount > 1 && encodeDefault(record.getFields().get(fieldCount - 1)) != null) {
            fieldCount--;
        }
        return fieldCount;
    }

    /** Whether {@code longer} has the fields of {@code shorter}, and after them only optional ones. */
    public static boolean isExtension(Schema shorter, Schema longer) {
        if (shorter.getType() != Schema.Type.RECORD || longer.getType() != Schema.Type.RECORD) {
            return false;
        }
        int fieldCount = shorter.getFields().size();
        return countRequiredFields(longer) <= fieldCount
                && fieldCount <= longer.getFields().size()
                && shorter.getFields().stream().allMatch(field -> {
                    Schema.Field other = longer.getFields().get(field.pos());
                    return field.name().equals(other.name()) && hasSameEncoding(field.schema(), other.schema());
                });
    }

    /** Ignores the names of types, documentation and properties, except those that give a value its unit. */
    public static boolean hasSameEncoding(Schema first, Schema second) {
        return describeEncoding(first).equals(describeEncoding(second)) && AvroUnits.hasSameNestedUnits(first, second);
    }

    private static String describeEncoding(Schema schema) {
        return SchemaNormalization.toParsingForm(schema)
                .replaceAll("\"name\":\"[^\"]*\",(?=\"type\":\"(record|enum|fixed)\")", "");
    }

    /** {@code record} with the fields that {@code longer} has beyond its last one. */
    public static Schema appendFields(Schema record, Schema longer) {
        return replaceFields(
                record,
                Stream.concat(
                                record.getFields().stream(),
                                longer.getFields().stream()
                                        .skip(record.getFields().size()))
                        .map(field -> copyField(field, field.schema()))
                        .toList());
    }

    /** A copy with {@code type}, for another record. Like {@link #parseSchema}, it accepts an invalid default. */
    public static Schema.Field copyField(Schema.Field field, Schema type) {
        // The setting is thread-local.
        boolean validatesDefaults = Schema.getValidateDefaults();
        Schema.setValidateDefaults(false);
        try {
            return new Schema.Field(field, type);
        } finally {
            Schema.setValidateDefaults(validatesDefaults);
        }
    }

    /** {@code fields} must not belong to another record. */
    public static Schema replaceFields(Schema record, List<Schema.Field> fields) {
        return Schema.createRecord(record.getName(), record.getDoc(), record.getNamespace(), false, fields);
    }

    public static boolean isUuidText(Schema type) {
        return type.getType() == Schema.Type.STRING && "uuid".equals(type.getProp("logicalType"));
    }

    public static boolean isNumeric(Schema type) {
        return switch (type.getType()) {
            case INT, LONG, FLOAT, DOUBLE -> true;
            default -> type.getLogicalType() instanceof LogicalTypes.Decimal;
        };
    }
}
