package dev.gangway.protocol.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.util.internal.Accessor;

/** Builds the schemas that read a single field, whatever other required fields a writer lacks. */
public final class AvroProjections {
    private AvroProjections() {}

    /** {@code record} with only the fields on {@code path}, which it must have. Dots separate the names of nested fields. */
    public static Schema projectSchema(Schema record, String path) {
        return projectType(record, List.of(path.split("\\.", -1)));
    }

    private static Schema projectType(Schema type, List<String> names) {
        if (names.isEmpty() || type.getType() == Schema.Type.NULL) {
            return type;
        } else if (type.isUnion()) {
            return Schema.createUnion(type.getTypes().stream()
                    .map(branch -> projectType(branch, names))
                    .toList());
        }
        Schema.Field field = type.getField(names.get(0));
        List<String> nestedNames = names.subList(1, names.size());
        Schema.Field projectedField = Accessor.createField(
                field.name(),
                projectType(field.schema(), nestedNames),
                null,
                field.hasDefaultValue() ? projectDefault(Accessor.defaultValue(field), nestedNames) : null,
                /* validate= */ false,
                field.order());
        field.aliases().forEach(projectedField::addAlias);
        // A record may occur several times on the path, so each projection has its own name.
        Schema projection = Schema.createRecord(
                type.getName() + "_projection_" + names.size(),
                null,
                type.getNamespace(),
                false,
                List.of(projectedField));
        projection.addAlias(type.getName());
        type.getAliases().forEach(projection::addAlias);
        return projection;
    }

    private static JsonNode projectDefault(JsonNode value, List<String> names) {
        if (names.isEmpty() || !(value instanceof ObjectNode record)) {
            return value;
        }
        String name = names.get(0);
        ObjectNode projection = record.objectNode();
        if (record.has(name)) {
            projection.set(name, projectDefault(record.get(name), names.subList(1, names.size())));
        }
        return projection;
    }
}
