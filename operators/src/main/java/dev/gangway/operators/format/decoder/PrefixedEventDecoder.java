package dev.gangway.operators.format.decoder;

import static java.util.Objects.requireNonNull;

import dev.gangway.operators.format.avro.AvroMatcher;
import dev.gangway.operators.format.avro.AvroTranscoder;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaPrefix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Decodes values with a {@link SchemaPrefix}: converts each to a datum of the job's schema, and decodes that. */
final class PrefixedEventDecoder implements EventDecoder {
    private final EventDecoder datumDecoder;
    private final Schema reader;
    private final List<String> requiredFields;
    private final WriterSchemas schemas;
    private final boolean usesFormerRules;
    private final Map<Integer, AvroTranscoder> transcodersById = new HashMap<>();
    private final ByteWriter datum = new ByteWriter(256);
    private @Nullable AvroTranscoder lastTranscoder;
    private int lastId = SchemaPrefix.NO_ID;

    PrefixedEventDecoder(
            JobSpec job, String schemaText, DecodedEvent event, List<EventField> usages, WriterSchemas schemas) {
        this.schemas = schemas;
        usesFormerRules = job.source().decoding().rules().awaitsUpgrade();
        datumDecoder = new AvroEventDecoder(schemaText, event, usages);
        reader = AvroSchemas.parseSchema(schemaText);
        requiredFields = Stream.concat(
                        usages.stream().filter(EventField::eventTime),
                        usages.stream().filter(EventField::id))
                .map(EventField::name)
                .toList();
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        datum.clear();
        try {
            selectTranscoder(SchemaPrefix.readId(value, offset, length))
                    .convertDatum(value, offset + SchemaPrefix.BYTES, length - SchemaPrefix.BYTES, datum);
        } catch (MalformedDataException e) {
            readPartialDatum();
            throw e;
        }
        return datumDecoder.decodeValue(datum.getArray(), 0, datum.getLength());
    }

    /** The converted fields may include the id. */
    private void readPartialDatum() {
        try {
            datumDecoder.decodeValue(datum.getArray(), 0, datum.getLength());
        } catch (MalformedDataException expected) {
            // The caller reports the failure of the conversion.
        }
    }

    private AvroTranscoder selectTranscoder(int id) {
        if (id == SchemaPrefix.NO_ID) {
            throw new MalformedDataException("value does not begin with a zero byte and a schema id");
        }
        String schema = schemas.getSchema(id);
        if (id != lastId) {
            lastTranscoder = transcodersById.get(id);
            if (lastTranscoder == null) {
                lastTranscoder = createTranscoder(AvroSchemas.parseWriterSchema(schema));
                transcodersById.put(id, lastTranscoder);
            }
            lastId = id;
        }
        return requireNonNull(lastTranscoder);
    }

    private AvroTranscoder createTranscoder(Schema writer) {
        if (usesFormerRules) {
            try {
                return new AvroTranscoder(
                        Schema.applyAliases(writer, reader), reader, requiredFields, AvroMatcher.FORMER);
            } catch (AvroRuntimeException expected) {
                // Release 0.4.0 halted at this schema, so no row depends on its rules.
            }
        }
        return new AvroTranscoder(writer, reader, requiredFields, AvroMatcher.CURRENT);
    }

    @Override
    public @Nullable Key getReadableId() {
        return datumDecoder.getReadableId();
    }
}
