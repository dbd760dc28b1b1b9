package dev.gangway.protocol.job;

import java.util.List;
import org.apache.avro.Schema;

/** The rules for Avro input schemas that job validation and the formats share. */
public final class AvroSchemas {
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
}
