package dev.gangway.operators.format.decoder;

import dev.gangway.operators.format.avro.AvroKeyReader;
import dev.gangway.operators.format.avro.AvroType;
import dev.gangway.operators.format.avro.AvroValueReader;
import dev.gangway.operators.format.bytes.AsciiWords;
import dev.gangway.operators.format.bytes.Bits;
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
import java.util.ArrayList;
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
     * @param onlyKey the key that receives the value, if that is the field's only use
     * @param defaultDatum what replaces the field if the value ends before it; null if it may not
     * @param valueReader null unless the usage has a value
     * @param children the fields of a record, if the job reads any of them
     */
    private record Step(
            String name,
            AvroType type,
            @Nullable EventField usage,
            long timeUnitsPerMs,
            List<Key> enumSymbols,
            @Nullable Key onlyKey,
            byte @Nullable [] defaultDatum,
            AvroKeyReader keyReader,
            @Nullable AvroValueReader valueReader,
            List<Step> children) {}

    /**
     * A step that every datum has: one of the top level, or of a nested record that cannot be null.
     *
     * @param topName the field of the top level, which a failure names
     * @param kind one of the constants for plain steps, whose usual values {@link #readFields} decodes itself
     * @param branchByte the encoding of the union branch that is not null, or -1 without a union
     * @param terminatorMask the high bits of the bytes at which a varint may end without a check of its range
     * @param key the only key of the step, or an unused one
     */
    private record Operation(
            Step step,
            String topName,
            int depth,
            int kind,
            int branchByte,
            long terminatorMask,
            Key key,
            boolean isId) {}

    private static final int NOT_PLAIN = 0;
    private static final int UUID_KEY = 1;
    private static final int UNUSED_INTEGER = 2;
    private static final int INTEGER_KEY = 3;
    private static final int TIME_IN_MS = 4;
    private static final int OTHER_INTEGER = 5;
    private static final int UUID_TEXT_KEY = 6;

    private final DecodedEvent event;
    private final AvroType.Compiler typeCompiler = new AvroType.Compiler();
    private final Operation[] operations;
    private final ByteReader input = new ByteReader();
    private final TimeParser timeParser = new TimeParser();
    private boolean idReadable;

    /** The first field of the current value that is required and null. */
    private @Nullable String nullField;

    /** {@code schemaText} is the job's schema or a former one, which may lack some of {@code usages}. They are bound to {@code event}. With
     * {@code acceptsShortValues}, a value may end before the last fields that have defaults. */
    AvroEventDecoder(String schemaText, DecodedEvent event, List<EventField> usages, boolean acceptsShortValues) {
        this.event = event;
        Schema schema = AvroSchemas.parseSchema(schemaText);
        int requiredFieldCount = acceptsShortValues ? AvroSchemas.countRequiredFields(schema) : Integer.MAX_VALUE;
        List<Operation> operationList = new ArrayList<>();
        for (Schema.Field field : schema.getFields()) {
            Step step = compileStep("", field, usages, field.pos() >= requiredFieldCount);
            addOperations(step, field.schema(), step.name, 0, operationList);
        }
        operations = operationList.toArray(Operation[]::new);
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
        boolean required =
                (usage != null && usage.isRequired()) || nestedUsages.stream().anyMatch(EventField::isRequired);
        return new Step(
                path,
                typeCompiler.compileSchema(field.schema()),
                usage,
                AvroSchemas.findTimeUnitsPerMs(valueSchema).orElse(1),
                AvroType.createSymbolKeys(valueSchema),
                usage != null && usage.keys().length == 1 && !usage.eventTime() ? usage.keys()[0] : null,
                optional && !required ? AvroSchemas.encodeDefault(field) : null,
                new AvroKeyReader(valueSchema),
                readsValue ? new AvroValueReader(valueSchema) : null,
                nestedUsages.isEmpty()
                        ? List.of()
                        : valueSchema.getFields().stream()
                                .map(child -> compileStep(path + ".", child, nestedUsages, false))
                                .toList());
    }

    private static void addOperations(Step step, Schema schema, String topName, int depth, List<Operation> target) {
        if (step.usage == null && !step.children.isEmpty() && !schema.isUnion() && step.defaultDatum == null) {
            for (Schema.Field child : schema.getFields()) {
                addOperations(step.children.get(child.pos()), child.schema(), topName, depth + 1, target);
            }
            return;
        }
        Schema valueSchema = AvroSchemas.removeNullBranch(schema);
        target.add(new Operation(
                step,
                topName,
                depth,
                selectKind(step, valueSchema),
                schema.isUnion() ? 2 * schema.getTypes().indexOf(valueSchema) : -1,
                valueSchema.getType() == Schema.Type.INT ? AsciiWords.HIGH_BITS >>> Integer.SIZE : AsciiWords.HIGH_BITS,
                Objects.requireNonNullElseGet(step.onlyKey, Key::new),
                step.usage != null && step.usage.id()));
    }

    private static int selectKind(Step step, Schema valueSchema) {
        Schema.Type type = valueSchema.getType();
        EventField usage = step.usage;
        boolean isOnlyKey = step.onlyKey != null && step.valueReader == null;
        if (type == Schema.Type.STRING && isOnlyKey) {
            return UUID_TEXT_KEY;
        } else if (type != Schema.Type.INT && type != Schema.Type.LONG) {
            boolean isUuid = type == Schema.Type.FIXED && valueSchema.getFixedSize() == KeyText.UUID_BYTES;
            return isUuid && isOnlyKey ? UUID_KEY : NOT_PLAIN;
        } else if (usage == null || isOnlyKey) {
            return usage == null ? UNUSED_INTEGER : INTEGER_KEY;
        }
        boolean isOnlyTime = usage.eventTime() && usage.keys().length == 0 && step.valueReader == null;
        return isOnlyTime && step.timeUnitsPerMs == 1 ? TIME_IN_MS : OTHER_INTEGER;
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
        int position = offset;
        int limit = offset + length;
        // Before this offset, a union's branch and two words can be read.
        int plainLimit = Math.min(limit, value.length - 2 * Long.BYTES);
        idReadable = false;
        nullField = null;
        for (Operation operation : operations) {
            int kind = operation.kind;
            int start = operation.branchByte < 0 ? position : position + 1;
            if (kind == NOT_PLAIN
                    || position >= plainLimit
                    || (start > position && value[position] != operation.branchByte)) {
                position = readOperation(operation, value, position, limit);
                continue;
            }
            if (kind == UUID_TEXT_KEY) {
                int end = start + 1 + KeyText.UUID_TEXT_BYTES;
                boolean isUuid = end <= limit
                        && value[start] == 2 * KeyText.UUID_TEXT_BYTES
                        && KeyText.parseUuid(value, start + 1, operation.key);
                position = isUuid ? end : readOperation(operation, value, position, limit);
                idReadable |= isUuid && operation.isId;
                continue;
            }
            long word = Bytes.getLong(value, start);
            long terminators = ~word & operation.terminatorMask;
            int end = start + (kind == UUID_KEY ? KeyText.UUID_BYTES : Bits.countTrailingZeroBytes(terminators) + 1);
            if (end > limit || (kind != UUID_KEY && terminators == 0)) {
                position = readOperation(operation, value, position, limit);
                continue;
            }
            if (kind == UUID_KEY) {
                operation.key.setUuid(word, Bytes.getLong(value, start + Long.BYTES));
                if (operation.isId) {
                    event.setIdPosition(start);
                }
            } else if (kind == INTEGER_KEY) {
                operation.key.setZigzag(Bytes.decodeVarint(word, terminators));
            } else if (kind == TIME_IN_MS) {
                event.setEventTimeMs(Bytes.decodeZigzag(Bytes.decodeVarint(word, terminators)));
            } else if (kind == OTHER_INTEGER) {
                readInteger(
                        operation.step, Bytes.decodeZigzag(Bytes.decodeVarint(word, terminators)), value, start, end);
            }
            idReadable |= operation.isId;
            position = end;
        }
        if (nullField != null || position < limit) {
            throw describeInvalidDatum(limit - position);
        }
    }

    private void readInteger(Step step, long integer, byte[] value, int start, int end) {
        EventField usage = Objects.requireNonNull(step.usage);
        assignInteger(step, usage, integer);
        if (usage.value() != null) {
            usage.value().setNumber(integer, 0).setEncoding(value, start, end - start);
        }
    }

    /** Reads any value, valid or not, and returns the offset after it. */
    private int readOperation(Operation operation, byte[] value, int position, int limit) {
        input.wrapArray(value, position, limit - position);
        try {
            readStep(operation.step, operation.depth);
        } catch (MalformedDataException e) {
            throw EventField.describeFailure(operation.topName, e);
        }
        return limit - input.getRemaining();
    }

    private MalformedDataException describeInvalidDatum(int trailingBytes) {
        if (nullField != null) {
            return EventField.describeFailure(nullField, new MalformedDataException(MissingKeyCause.NULL.getDetail()));
        }
        return new MalformedDataException(
                trailingBytes + " trailing bytes after field " + operations[operations.length - 1].topName
                        + "; expected one raw Avro datum without a container or a registry prefix, and no field that the job's schema lacks");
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

    private void readContent(Step step, AvroType branch, EventField usage) {
        int start = branch.skipContent(input);
        int length = input.getPosition() - start;
        if (length > Key.MAX_CONTENT_BYTES) {
            usage.markKeysMissing(MissingKeyCause.TOO_LONG);
        } else if (step.onlyKey != null) {
            step.keyReader.readKey(input.getArray(), start, length, step.onlyKey);
        } else {
            for (Key key : usage.keys()) {
                step.keyReader.readKey(input.getArray(), start, length, key);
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
