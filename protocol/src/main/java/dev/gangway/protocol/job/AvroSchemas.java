package dev.gangway.protocol.job;

import java.util.List;
import java.util.OptionalLong;
import org.apache.avro.Schema;

/** The rules for Avro input schemas that job validation and the formats share. */
public final class AvroSchemas {
    public static final int MAX_SCHEMA_LENGTH = 256 << 10;

    private AvroSchemas() {}

    /** Throws {@link org.apache.avro.AvroRuntimeException} if {@code text} is not a valid schema. */
    public static Schema parseSchema(String text) {
        // Raw datums are decoded with their writer's schema, so defaults are never used.
        return new Schema.Parser().setValidateDefaults(false).parse(text);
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
}
