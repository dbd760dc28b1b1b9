package dev.gangway.simulation.client;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.simulation.cluster.SimulatedSchemaRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.avro.Schema;

/** Converts the datums of an {@link EventSource} to those of producers that use several versions of its schema. */
public interface AvroVersions {
    /** The registry never has it. */
    int MISSING_ID = 9_999;

    byte[] convertDatum(int eventNumber, byte[] datum);

    /** {@code schema} with a further {@code long} field that has a default. */
    static String addField(String schema, boolean first) {
        Schema record = AvroSchemas.parseSchema(schema);
        List<Schema.Field> fields = new ArrayList<>();
        record.getFields().forEach(field -> fields.add(new Schema.Field(field, field.schema())));
        fields.add(first ? 0 : fields.size(), new Schema.Field("terminal", Schema.create(Schema.Type.LONG), null, 0));
        return AvroSchemas.replaceFields(record, fields).toString();
    }

    /** Half of the raw datums have the appended field, once the topic has it. */
    static AvroVersions createRaw(BooleanSupplier topicHasField) {
        return (eventNumber, datum) ->
                topicHasField.getAsBoolean() && eventNumber % 2 == 0 ? addValue(datum, false) : datum;
    }

    /** The second and the third version first occur during the faults. */
    static AvroVersions createPrefixed(SimulatedSchemaRegistry registry, String schema) {
        int originalId = registry.addSchema(schema);
        int prependedId = registry.addSchema(addField(schema, true));
        int appendedId = registry.addSchema(addField(schema, false));
        return (eventNumber, datum) -> {
            if (eventNumber % 1_500 == 777) {
                return SchemaPrefix.addPrefix(MISSING_ID, datum);
            } else if (eventNumber > 300 && eventNumber % 3 == 1) {
                return SchemaPrefix.addPrefix(prependedId, addValue(datum, true));
            } else if (eventNumber > 1_000 && eventNumber % 3 == 2) {
                return SchemaPrefix.addPrefix(appendedId, addValue(datum, false));
            }
            return SchemaPrefix.addPrefix(originalId, datum);
        };
    }

    private static byte[] addValue(byte[] datum, boolean first) {
        byte[] value = {14};
        return ByteBuffer.allocate(datum.length + value.length)
                .put(first ? value : datum)
                .put(first ? datum : value)
                .array();
    }
}
