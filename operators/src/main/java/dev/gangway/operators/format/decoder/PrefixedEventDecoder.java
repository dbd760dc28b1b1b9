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
    /** Far below the depth at which a transcoder and a decoder fail. */
    private static final int MAX_DIRECT_DEPTH = 4;

    /** With {@code isDirect}, the transcoder would only copy a valid datum, so it is needed only to describe a failure. */
    private record Writer(AvroTranscoder transcoder, boolean isDirect) {}

    private final EventDecoder datumDecoder;
    private final Schema reader;
    private final List<String> requiredFields;
    private final WriterSchemas schemas;
    private final boolean usesFormerRules;
    private final Map<Integer, Writer> writersById = new HashMap<>();
    private final ByteWriter datum = new ByteWriter(256);
    private @Nullable Writer lastWriter;
    private int lastId = SchemaPrefix.NO_ID;

    PrefixedEventDecoder(
            JobSpec job, String schemaText, DecodedEvent event, List<EventField> usages, WriterSchemas schemas) {
        this.schemas = schemas;
        usesFormerRules = job.source().decoding().rules().awaitsUpgrade();
        datumDecoder = new AvroEventDecoder(schemaText, event, usages, false);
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
            Writer writer = selectWriter(SchemaPrefix.readId(value, offset, length));
            DecodedEvent event = writer.isDirect
                    ? tryDecodeDatum(value, offset + SchemaPrefix.BYTES, length - SchemaPrefix.BYTES)
                    : null;
            if (event != null) {
                return event;
            }
            writer.transcoder.convertDatum(value, offset + SchemaPrefix.BYTES, length - SchemaPrefix.BYTES, datum);
        } catch (MalformedDataException e) {
            // The converted fields may include the id.
            tryDecodeDatum(datum.getArray(), 0, datum.getLength());
            throw e;
        }
        return datumDecoder.decodeValue(datum.getArray(), 0, datum.getLength());
    }

    /** Returns null for a malformed datum. */
    private @Nullable DecodedEvent tryDecodeDatum(byte[] array, int offset, int length) {
        try {
            return datumDecoder.decodeValue(array, offset, length);
        } catch (MalformedDataException e) {
            return null;
        }
    }

    private Writer selectWriter(int id) {
        if (id == SchemaPrefix.NO_ID) {
            throw new MalformedDataException("value does not begin with a zero byte and a schema id");
        }
        String schema = schemas.getSchema(id);
        if (id != lastId) {
            lastWriter = writersById.computeIfAbsent(id, unused -> createWriter(AvroSchemas.parseWriterSchema(schema)));
            lastId = id;
        }
        return requireNonNull(lastWriter);
    }

    private Writer createWriter(Schema writer) {
        return new Writer(createTranscoder(writer), !usesFormerRules && isShallow(reader, 0) && writer.equals(reader));
    }

    /** Whether no datum reaches a transcoder's limits on depth, or on the number of elements without bytes. */
    private static boolean isShallow(Schema schema, int depth) {
        return switch (schema.getType()) {
            case RECORD ->
                depth < MAX_DIRECT_DEPTH
                        && schema.getFields().stream().allMatch(field -> isShallow(field.schema(), depth + 1));
            case UNION -> schema.getTypes().stream().allMatch(branch -> isShallow(branch, depth));
            case ARRAY -> schema.getElementType().getType() == Schema.Type.STRING;
            case MAP -> schema.getValueType().getType() == Schema.Type.STRING;
            default -> true;
        };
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
