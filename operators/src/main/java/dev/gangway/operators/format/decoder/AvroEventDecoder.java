package dev.gangway.operators.format.decoder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.gangway.operators.format.avro.AvroType;
import dev.gangway.operators.format.avro.AvroValueReader;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.KeyText;
import dev.gangway.operators.format.value.MissingKeyCause;
import dev.gangway.operators.format.value.TimeParser;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.runtime.memory.LargeStack;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Decodes raw Avro binary datums of a record schema that {@code JobSpecValidator} has accepted. */
final class AvroEventDecoder implements EventDecoder {
    /**
     * One field of a record, in schema order.
     *
     * @param name its path
     * @param usage null if the job does not read the field
     * @param plainLong whether the field is required and a long, without a union
     * @param plainUuid whether the field is required and a fixed of 16 bytes, without a union
     * @param onlyKey the key that receives the value, if that is the field's only use
     * @param defaultDatum what replaces the field if the value ends before it; null if it may not
     * @param logicalType decides which spellings are one key; empty if each is its own
     * @param valueReader null unless the usage has a value
     * @param children the fields of a record, if the job reads any of them
     */
    private record Step(
            String name,
            AvroType type,
            @Nullable EventField usage,
            long timeUnitsPerMs,
            List<Key> enumSymbols,
            boolean plainLong,
            boolean plainUuid,
            @Nullable Key onlyKey,
            byte @Nullable [] defaultDatum,
            String logicalType,
            @Nullable AvroValueReader valueReader,
            List<Step> children) {}

    private final DecodedEvent event;
    private final AvroType.Compiler typeCompiler = new AvroType.Compiler();
    private final Step[] steps;
    private final ByteReader input = new ByteReader();
    private final TimeParser timeParser = new TimeParser();
    private boolean idReadable;

    /** The first field of the current value that is required and null. */
    private @Nullable String nullField;

    /** {@code schemaText} is the job's schema or a former one, which may lack some of {@code usages}. They are bound to {@code event}. */
    AvroEventDecoder(String schemaText, DecodedEvent event, List<EventField> usages) {
        this.event = event;
        Schema schema = AvroSchemas.parseSchema(schemaText);
        int requiredFieldCount = AvroSchemas.countRequiredFields(schema);
        steps = schema.getFields().stream()
                .map(field -> compileStep("", field, usages, field.pos() >= requiredFieldCount))
                .toArray(Step[]::new);
        usages.stream()
                .filter(usage -> AvroSchemas.findFieldType(schema, usage.name()) == null)
                .forEach(usage -> usage.markKeysMissing(MissingKeyCause.ABSENT));
    }

    private Step compileStep(String prefix, Schema.Field field, List<EventField> usages, boolean optional) {
        String path = prefix + field.name();
        List<EventField> nestedUsages = usages.stream()
                .filter(candidate -> candidate.name().startsWith(path + "."))
                .toList();
        Schema valueSchema = AvroSchemas.removeNullBranch(field.schema());
        EventField usage = usages.stream()
                .filter(candidate -> candidate.name().equals(path))
                .findFirst()
                .orElse(null);
        boolean readsValue = usage != null && usage.value() != null;
        boolean plain = !optional && !readsValue;
        boolean required =
                (usage != null && usage.isRequired()) || nestedUsages.stream().anyMatch(EventField::isRequired);
        return new Step(
                path,
                typeCompiler.compileSchema(field.schema()),
                usage,
                AvroSchemas.findTimeUnitsPerMs(valueSchema).orElse(1),
                AvroType.createSymbolKeys(valueSchema),
                plain && field.schema().getType() == Schema.Type.LONG,
                plain
                        && field.schema().getType() == Schema.Type.FIXED
                        && field.schema().getFixedSize() == KeyText.UUID_BYTES,
                usage != null && usage.keys().length == 1 && !usage.eventTime() ? usage.keys()[0] : null,
                optional && !required ? AvroSchemas.encodeDefault(field) : null,
                Objects.requireNonNullElse(valueSchema.getProp("logicalType"), ""),
                readsValue ? new AvroValueReader(valueSchema) : null,
                nestedUsages.isEmpty()
                        ? List.of()
                        : valueSchema.getFields().stream()
                                .map(child -> compileStep(path + ".", child, nestedUsages, false))
                                .toList());
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        try {
            readFields(value, offset, length);
        } catch (StackOverflowError e) {
            LargeStack.runTask(() -> readFields(value, offset, length));
        }
        return event;
    }

    private void readFields(byte[] value, int offset, int length) {
        input.wrapArray(value, offset, length);
        idReadable = false;
        nullField = null;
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
                } else {
                    readStep(step, 0);
                }
            } catch (MalformedDataException e) {
                throw EventField.describeFailure(step.name, e);
            }
        }
        if (nullField != null) {
            throw EventField.describeFailure(nullField, new MalformedDataException(MissingKeyCause.NULL.getDetail()));
        }
        if (input.getRemaining() > 0) {
            throw new MalformedDataException(
                    input.getRemaining() + " trailing bytes after field "
                            + steps[steps.length - 1].name
                            + "; expected one raw Avro datum without a container or a registry prefix, and no field that the job's schema lacks");
        }
    }

    /** Points {@link #input} at the field's default if the value has ended before the field. */
    private ByteReader selectInput(Step step) {
        return step.defaultDatum != null && input.getRemaining() == 0
                ? input.wrapArray(step.defaultDatum, 0, step.defaultDatum.length)
                : input;
    }

    private void readStep(Step step, int depth) {
        EventField usage = step.usage;
        if (usage != null) {
            if (readField(step, usage)) {
                idReadable |= usage.id();
            } else {
                markNull(step);
            }
        } else if (step.children.isEmpty()) {
            step.type.skipDatum(selectInput(step), depth);
        } else if (step.type.readBranch(selectInput(step)).getType() == Schema.Type.NULL) {
            markNull(step);
        } else {
            for (int index = 0; index < step.children.size(); index++) {
                readStep(step.children.get(index), depth + 1);
            }
        }
    }

    /** The fields of a null record are null. */
    private void markNull(Step step) {
        EventField usage = step.usage;
        if (usage == null) {
            step.children.forEach(this::markNull);
        } else if (!usage.isRequired()) {
            usage.markKeysMissing(MissingKeyCause.NULL);
        } else if (nullField == null) {
            // Decoding continues, since the id may be a later field.
            nullField = step.name;
        }
    }

    /** Returns false for null. */
    private boolean readField(Step step, EventField usage) {
        AvroType branch = step.type.readBranch(selectInput(step));
        int start = input.getPosition();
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
            case BOOLEAN, FLOAT, DOUBLE -> branch.skipDatum(input, 0);
            default -> readContent(step, branch, usage);
        }
        if (step.valueReader != null && usage.value() != null) {
            step.valueReader.readValue(input.getArray(), start, input.getPosition(), usage.value());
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

    private void assignContent(Step step, Key key, AvroType branch, int start, int length) {
        byte[] array = input.getArray();
        if (branch.getType() == Schema.Type.STRING) {
            key.setString(array, start, length);
            if (!key.isUuid() && step.logicalType.equals("uuid")) {
                KeyText.parseAnyUuid(new String(array, start, length, ISO_8859_1), key);
            }
            return;
        }
        if (branch.getType() == Schema.Type.BYTES && step.logicalType.equals("decimal")) {
            // A two's complement number may repeat its sign in leading bytes.
            for (; length > 1 && array[start] == array[start + 1] >> 7; length--) {
                start++;
            }
        }
        key.setBytes(array, start, length);
    }

    private void readContent(Step step, AvroType branch, EventField usage) {
        int start = branch.skipContent(input);
        int length = input.getPosition() - start;
        if (length > Key.MAX_CONTENT_BYTES) {
            usage.markKeysMissing(MissingKeyCause.TOO_LONG);
        } else if (step.onlyKey != null) {
            assignContent(step, step.onlyKey, branch, start, length);
        } else {
            for (Key key : usage.keys()) {
                assignContent(step, key, branch, start, length);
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
