package dev.gangway.verifier.format;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** Converts values with a schema id to raw datums of the reader's schema, with Avro's own schema resolution. */
final class SchemaResolver {
    private static final int PREFIX_BYTES = 5;

    private final RegistrySchemas registry;
    private final Schema reader;
    private final List<String> requiredFields;
    private final GenericDatumWriter<Object> datumWriter;

    /** One for each branch of a union, which a topic with several types of event has as its schema. */
    private final Map<Integer, List<Optional<GenericDatumReader<Object>>>> readersById = new HashMap<>();

    SchemaResolver(RegistrySchemas registry, Schema reader, List<String> requiredFields) {
        this.registry = registry;
        this.reader = reader;
        this.requiredFields = requiredFields;
        datumWriter = new GenericDatumWriter<>(reader);
    }

    /** Throws {@link IOException} or {@link org.apache.avro.AvroRuntimeException} for a malformed value. */
    byte[] resolveValue(byte[] value) throws IOException {
        if (value.length < PREFIX_BYTES || value[0] != 0 || value[1] < 0) {
            throw new IOException("the value has no schema id");
        }
        int id = ByteBuffer.wrap(value).getInt(1);
        Schema writer = registry.findSchema(id).orElseThrow(() -> new IOException("the schema id is missing"));
        List<Optional<GenericDatumReader<Object>>> readers = readersById.computeIfAbsent(
                id,
                unused -> listBranches(writer).stream().map(this::createReader).toList());
        BinaryDecoder decoder = openDatum(value);
        int branch = writer.isUnion() ? decoder.readIndex() : 0;
        if (branch < 0 || branch >= readers.size() || readers.get(branch).isEmpty()) {
            throw new IOException("the writer's schema is incompatible");
        }
        GenericDatumReader<Object> datumReader = readers.get(branch).orElseThrow();
        // Skipping allocates nothing for an invalid length.

        GenericDatumReader.skip(datumReader.getSchema(), decoder);
        if (!decoder.isEnd()) {
            throw new IOException("the value has trailing bytes");
        }
        decoder = openDatum(value);
        if (writer.isUnion()) {
            decoder.readIndex();
        }
        ByteArrayOutputStream datum = new ByteArrayOutputStream();
        datumWriter.write(datumReader.read(null, decoder), EncoderFactory.get().directBinaryEncoder(datum, null));
        return datum.toByteArray();
    }

    private Optional<GenericDatumReader<Object>> createReader(Schema writer) {
        return Optional.of(writer)
                .filter(this::isCompatible)
                .map(unused -> new GenericDatumReader<>(writer, reader, new GenericData().setFastReaderEnabled(false)));
    }

    private static List<Schema> listBranches(Schema schema) {
        return schema.isUnion() ? schema.getTypes() : List.of(schema);
    }

    private static BinaryDecoder openDatum(byte[] value) {
        return DecoderFactory.get().binaryDecoder(value, PREFIX_BYTES, value.length - PREFIX_BYTES, null);
    }

    /** Avro itself would accept a default for the id or the time, and another unit of time. */
    private boolean isCompatible(Schema writer) {
        Schema renamed = Schema.applyAliases(writer, reader);
        return renamed.getType() == Schema.Type.RECORD
                && requiredFields.stream().allMatch(path -> renamed.getField(path.split("\\.", 2)[0]) != null)
                && reader.getFields().stream().allMatch(field -> {
                    Schema.Field written = renamed.getField(field.name());
                    return written == null || listUnits(written.schema()).equals(listUnits(field.schema()));
                });
    }

    private static List<LogicalType> listUnits(Schema schema) {
        return listBranches(schema).stream()
                .map(Schema::getLogicalType)
                .filter(type ->
                        type instanceof LogicalTypes.TimestampMicros || type instanceof LogicalTypes.TimestampNanos)
                .toList();
    }
}
