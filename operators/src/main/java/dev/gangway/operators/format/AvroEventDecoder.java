package dev.gangway.operators.format;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Decodes raw Avro binary datums of a record schema that {@code JobSpecValidator} has accepted. */
final class AvroEventDecoder implements EventDecoder {
    /**
     * One field of the record, in schema order.
     *
     * @param usage null if the job does not read the field
     * @param plainLong whether the type is a long, without a union
     * @param plainUuid whether the type is a fixed of 16 bytes, without a union
     * @param onlyKey the key that receives the value, if that is the field's only use
     */
    private record Step(
            String name,
            AvroType type,
            @Nullable EventField usage,
            long timeUnitsPerMs,
            List<Key> enumSymbols,
            boolean plainLong,
            boolean plainUuid,
            @Nullable Key onlyKey) {}

    private final DecodedEvent event;
    private final Step[] steps;
    private final ByteReader input = new ByteReader();
    private final TimeParser timeParser = new TimeParser();
    private boolean idReadable;

    AvroEventDecoder(JobSpec job) {
        event = new DecodedEvent(job.windows().size());
        List<EventField> usages = EventField.bindFields(job, event);
        steps = AvroSchemas.parseSchema(Objects.requireNonNull(job.source().schema())).getFields().stream()
                .map(field -> compileStep(field, usages))
                .toArray(Step[]::new);
    }

    private static Step compileStep(Schema.Field field, List<EventField> usages) {
        Schema valueSchema = AvroSchemas.removeNullBranch(field.schema());
        EventField usage = usages.stream()
                .filter(candidate -> candidate.name().equals(field.name()))
                .findFirst()
                .orElse(null);
        return new Step(
                field.name(),
                AvroType.compileSchema(field.schema()),
                usage,
                AvroSchemas.findTimeUnitsPerMs(valueSchema).orElse(1),
                AvroType.createSymbolKeys(valueSchema),
                field.schema().getType() == Schema.Type.LONG,
                field.schema().getType() == Schema.Type.FIXED && field.schema().getFixedSize() == KeyText.UUID_BYTES,
                usage != null && usage.keys().length == 1 && !usage.eventTime() ? usage.keys()[0] : null);
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        input.wrapArray(value, offset, length);
        idReadable = false;
        String nullField = null;
        for (Step step : steps) {
            try {
                EventField usage = step.usage;
                Key onlyKey = step.onlyKey;
                if (step.plainLong) {
                    long zigzag = input.readVarint();
                    if (usage != null) {
                        if (onlyKey != null) {
                            onlyKey.setZigzag(zigzag);
                        } else {
                            assignInteger(step, usage, Bytes.decodeZigzag(zigzag));
                        }
                        idReadable |= usage.id();
                    }
                } else if (step.plainUuid && usage != null && onlyKey != null) {
                    int start = input.skipBytes(KeyText.UUID_BYTES);
                    onlyKey.setUuid(Bytes.getLong(value, start), Bytes.getLong(value, start + Long.BYTES));
                    idReadable |= usage.id();
                } else if (usage == null) {
                    step.type.skipDatum(input, 0);
                } else if (readField(step, usage)) {
                    idReadable |= usage.id();
                } else if (!usage.isRequired()) {
                    usage.markKeysMissing(MissingKeyCause.NULL);
                } else if (nullField == null) {
                    // Decoding continues, since the id may be a later field.
                    nullField = step.name;
                }
            } catch (MalformedDataException e) {
                throw EventField.describeFailure(step.name, e);
            }
        }
        if (nullField != null) {
            throw EventField.describeFailure(nullField, new MalformedDataException(MissingKeyCause.NULL.getDetail()));
        }
        if (input.getRemaining() > 0) {
            throw new MalformedDataException(input.getRemaining() + " trailing bytes after field "
                    + steps[steps.length - 1].name
                    + "; expected one raw Avro datum without a container or a registry prefix");
        }
        return event;
    }

    /** Returns false for null. */
    private boolean readField(Step step, EventField usage) {
        AvroType branch = step.type.readBranch(input);
        switch (branch.getType()) {
            case NULL -> {
                return false;
            }
            case INT, LONG -> assignInteger(step, usage, branch.readInteger(input));
            case ENUM -> {
                Key symbol = step.enumSymbols.get((int) branch.readInteger(input));
                for (Key key : usage.keys()) {
                    key.setEncoded(symbol.getBytes(), 0);
                }
            }
            default -> readContent(step, branch, usage);
        }
        return true;
    }

    private void assignInteger(Step step, EventField usage, long value) {

        for (Key key : usage.keys()) {
            key.setLong(value);
        }
        if (usage.eventTime()) {
            event.setEventTimeMs(step.timeUnitsPerMs == 1 ? value : Math.floorDiv(value, step.timeUnitsPerMs));
        }
    }

    private void assignContent(Key key, AvroType branch, int start, int length) {
        if (branch.getType() == Schema.Type.STRING) {
            key.setString(input.getArray(), start, length);
        } else {
            key.setBytes(input.getArray(), start, length);
        }
    }

    private void readContent(Step step, AvroType branch, EventField usage) {
        int start = branch.skipContent(input);
        int length = input.getPosition() - start;
        if (length > Key.MAX_CONTENT_BYTES) {
            usage.markKeysMissing(MissingKeyCause.TOO_LONG);
        } else if (step.onlyKey != null) {
            assignContent(step.onlyKey, branch, start, length);
        } else {
            for (Key key : usage.keys()) {
                assignContent(key, branch, start, length);
            }
        }
        if (usage.eventTime()) {
            event.setEventTimeMs(timeParser.parseTime(input.getArray(), start, length));
        }
    }

    @Override
    public @Nullable Key getReadableId() {
        return idReadable ? event.getId() : null;
    }
}
