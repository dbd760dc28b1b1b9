package dev.gangway.verifier.format;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** Converts values with a schema id to raw datums of the reader's schema. Avro's library decodes and encodes them. */
final class SchemaResolver {
    private static final int PREFIX_BYTES = 5;

    private final RegistrySchemas registry;
    private final Schema reader;
    private final List<String> requiredFields;
    private final GenericDatumWriter<Object> datumWriter;
    private final Map<Integer, GenericDatumReader<Object>> readersById = new HashMap<>();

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
        // Skipping allocates nothing for an invalid length.
        BinaryDecoder decoder = openDatum(value);
        GenericDatumReader.skip(writer, decoder);
        if (!decoder.isEnd()) {
            throw new IOException("the value has trailing bytes");
        }
        Object written = readersById
                .computeIfAbsent(
                        id,
                        unused ->
                                new GenericDatumReader<>(writer, writer, new GenericData().setFastReaderEnabled(false)))
                .read(null, openDatum(value));
        ByteArrayOutputStream datum = new ByteArrayOutputStream();
        datumWriter.write(
                ValueResolution.resolveValue(written, writer, reader, requiredFields),
                EncoderFactory.get().directBinaryEncoder(datum, null));
        return datum.toByteArray();
    }

    private static BinaryDecoder openDatum(byte[] value) {
        return DecoderFactory.get().binaryDecoder(value, PREFIX_BYTES, value.length - PREFIX_BYTES, null);
    }
}
