package dev.gangway.operators.format.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Encodes synthetic events that a job's decoder accepts. Equal arguments give equal bytes. */
public final class SampleEventEncoder {
    /** Bounds the work for a schema with a huge {@code fixed}, or with records that nest without end. */
    private static final int MAX_DATUM_COUNT = 256;

    private static final int MAX_FIXED_BYTES = JobSpec.MAX_KEY_BYTES;
    private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final List<EventField> fields;
    private final List<byte[]> jsonPrefixes;
    private final List<AvroField> avroFields;
    private final ByteWriter value = new ByteWriter(256);
    private int datumCount;

    /** {@code usage} is null if the job does not read the field, and {@code children} is empty if it reads none of those. */
    private record AvroField(
            Schema schema, @Nullable EventField usage, long timeUnitsPerMs, List<AvroField> children) {}

    public SampleEventEncoder(JobSpec job) {
        fields = EventField.bindFields(job, new DecodedEvent(job));
        jsonPrefixes = fields.stream()
                .map(field -> '"' + new String(JsonStringEncoder.getInstance().quoteAsString(field.name())) + "\":")
                .map(prefix -> prefix.getBytes(UTF_8))
                .toList();
        avroFields = job.source().format() == JobSpec.Format.JSON
                ? List.of()
                : AvroSchemas.parseSchema(Objects.requireNonNull(job.source().schema())).getFields().stream()
                        .map(field -> bindAvroField("", field))
                        .toList();
    }

    /**
     * The result is valid until the next call.
     *
     * @param id determines the deduplication key
     * @param key determines the window keys
     * @throws IllegalArgumentException if the schema's smallest datum is too large for a sample
     */
    public ByteWriter encodeEvent(long id, long key, long eventTimeMs) {
        value.clear();
        if (avroFields.isEmpty()) {
            writeJsonObject(id * ID_MULTIPLIER, key, eventTimeMs);
        } else {
            datumCount = 0;
            writeAvroRecord(avroFields, id * ID_MULTIPLIER, key, eventTimeMs);
        }
        return value;
    }

    private AvroField bindAvroField(String prefix, Schema.Field field) {
        String path = prefix + field.name();
        boolean hasNestedUsage = fields.stream().anyMatch(usage -> usage.name().startsWith(path + "."));
        return new AvroField(
                field.schema(),
                fields.stream()
                        .filter(usage -> usage.name().equals(path))
                        .findFirst()
                        .orElse(null),
                AvroSchemas.findTimeUnitsPerMs(AvroSchemas.removeNullBranch(field.schema()))
                        .orElse(1),
                hasNestedUsage
                        ? AvroSchemas.removeNullBranch(field.schema()).getFields().stream()
                                .map(child -> bindAvroField(path + ".", child))
                                .toList()
                        : List.of());
    }

    /** JSON declares no types, so these are the usual ones: a UUID as the id, and integers otherwise. */
    private void writeJsonObject(long id, long key, long eventTimeMs) {
        for (int index = 0; index < fields.size(); index++) {
            EventField field = fields.get(index);
            value.writeByte(index == 0 ? '{' : ',');
            value.writeBytes(jsonPrefixes.get(index));
            if (field.id() && !field.eventTime()) {
                value.writeBytes(('"' + formatUuid(id) + '"').getBytes(UTF_8));
            } else {
                value.writeDecimal(field.eventTime() ? eventTimeMs : key);
            }
        }
        value.writeByte('}');
    }

    private void writeAvroRecord(List<AvroField> recordFields, long id, long key, long eventTimeMs) {
        for (AvroField field : recordFields) {
            EventField usage = field.usage();
            Schema schema = writeBranchIndex(
                    field.schema(), usage == null && field.children().isEmpty());
            if (!field.children().isEmpty()) {
                writeAvroRecord(field.children(), id, key, eventTimeMs);
            } else if (usage == null || !usage.eventTime()) {
                writeDatum(schema, usage != null && usage.id() ? id : key);
            } else if (schema.getType() == Schema.Type.STRING) {
                writeString(Instant.ofEpochMilli(eventTimeMs).toString());
            } else {
                value.writeZigzag(eventTimeMs * field.timeUnitsPerMs());
            }
        }
    }

    /** Returns the chosen branch of a union, or else {@code schema}. */
    private Schema writeBranchIndex(Schema schema, boolean prefersNull) {
        if (!schema.isUnion()) {
            return schema;
        }
        List<Schema> branches = schema.getTypes();
        int index = branches.size() - 1;
        while (index > 0 && (branches.get(index).getType() == Schema.Type.NULL) != prefersNull) {
            index--;
        }
        value.writeZigzag(index);
        return branches.get(index);
    }

    private void writeDatum(Schema schema, long number) {
        if (++datumCount > MAX_DATUM_COUNT) {
            throw new IllegalArgumentException("an event of the schema has more than " + MAX_DATUM_COUNT + " values");
        }
        switch (schema.getType()) {
            case NULL -> {}
            case BOOLEAN, ARRAY, MAP -> value.writeByte(0);
            case INT -> value.writeZigzag(number % Integer.MAX_VALUE);
            case LONG -> value.writeZigzag(number);
            case ENUM ->
                value.writeZigzag(Math.floorMod(number, schema.getEnumSymbols().size()));
            case FLOAT -> writeFixed(Float.BYTES, number);
            case DOUBLE -> writeFixed(Double.BYTES, number);
            case FIXED -> writeFixed(schema.getFixedSize(), number);
            case STRING, BYTES -> writeString(number == (int) number ? "key-" + number : formatUuid(number));
            case UNION -> writeDatum(writeBranchIndex(schema, true), number);
            case RECORD -> schema.getFields().forEach(field -> writeDatum(field.schema(), number));
        }
    }

    private void writeFixed(int byteCount, long number) {
        if (byteCount > MAX_FIXED_BYTES) {
            throw new IllegalArgumentException("a fixed of size=" + byteCount + " exceeds " + MAX_FIXED_BYTES);
        }
        int end = value.getLength() + byteCount;
        while (value.getLength() < end) {
            value.writeLong(number);
        }
        value.truncate(end);
    }

    private void writeString(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        value.writeZigzag(bytes.length);
        value.writeBytes(bytes);
    }

    private static String formatUuid(long number) {
        return new UUID(number, ~number).toString();
    }
}
