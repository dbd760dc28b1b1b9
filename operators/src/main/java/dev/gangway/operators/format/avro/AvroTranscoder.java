package dev.gangway.operators.format.avro;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.runtime.memory.LargeStack;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.avro.Schema;

/**
 * Converts binary datums of a writer's schema to those of a reader's, by the schema resolution rules of the Avro
 * specification and without allocation. A mismatch fails only the datums that contain it.
 *
 * <p>{@link AvroMatcher} decides which types and fields correspond.
 */
public final class AvroTranscoder {
    /** Elements of zero bytes could otherwise repeat without limit. */
    private static final int MAX_ELEMENT_COUNT = 1 << 20;

    /** Defaults can make a datum larger than its input. */
    private static final int MAX_DATUM_BYTES = 16 << 20;

    private interface Conversion {
        void convert(int depth);
    }

    /**
     * Where a type occurs.
     *
     * @param requiredPaths the paths from the type to the fields that no default may replace; "" is the value itself
     * @param isAlternative whether the writer's type is one of a union's several non-null branches
     */
    private record Context(List<String> requiredPaths, boolean isAlternative) {
        static final Context OPTIONAL = new Context(List.of(), false);

        boolean isRequired() {
            return requiredPaths.contains("");
        }

        Context enterField(String name) {
            return new Context(
                    requiredPaths.stream()
                            .filter(path -> path.equals(name) || path.startsWith(name + "."))
                            .map(path -> path.equals(name) ? "" : path.substring(name.length() + 1))
                            .toList(),
                    false);
        }

        Context enterUnion(Schema writer) {
            return new Context(requiredPaths, AvroMatcher.hasAlternatives(writer));
        }
    }

    private record RecordKey(String writerName, String readerName, List<String> requiredPaths) {}

    private final AvroMatcher matcher;
    private final AvroType.Compiler typeCompiler = new AvroType.Compiler();
    private final ByteReader input = new ByteReader();
    private final Map<RecordKey, RecordConversion> recordsByKey = new HashMap<>();
    private final Conversion root;
    private ByteWriter output = new ByteWriter(0);
    private int elementCount;

    /** A default does not replace any of {@code requiredFields}: all events would have the same id or time. */
    public AvroTranscoder(Schema writer, Schema reader, List<String> requiredFields, AvroMatcher matcher) {
        this.matcher = matcher;
        root = compileRoot(writer, reader, requiredFields, false);
    }

    /** A topic with several types of event has a union as its schema. */
    private Conversion compileRoot(Schema writer, Schema reader, List<String> requiredFields, boolean isAlternative) {
        if (writer.isUnion()) {
            return compileWriterUnion(
                    writer, branch -> compileRoot(branch, reader, requiredFields, AvroMatcher.hasAlternatives(writer)));
        }
        return requiredFields.stream()
                .filter(path -> !matcher.hasField(writer, reader, path))
                .findFirst()
                .map(path -> createFailure("field " + path + ": the writer's schema lacks it"))
                .orElseGet(() -> compileConversion(
                        writer, reader, new Context(matcher.selectGuardedPaths(requiredFields), isAlternative)));
    }

    private Conversion compileWriterUnion(Schema writer, Function<Schema, Conversion> compileBranch) {
        Conversion[] branches = writer.getTypes().stream().map(compileBranch).toArray(Conversion[]::new);
        return depth -> branches[AvroType.readIndex(input, branches.length, "union branch")].convert(depth);
    }

    /** After a {@link MalformedDataException}, {@code target} has the part of the datum that precedes the failure. */
    public void convertDatum(byte[] value, int offset, int length, ByteWriter target) {
        int initialLength = target.getLength();
        try {
            convertRoot(value, offset, length, target);
        } catch (StackOverflowError e) {
            target.truncate(initialLength);
            LargeStack.runTask(() -> convertRoot(value, offset, length, target));
        }
    }

    private void convertRoot(byte[] value, int offset, int length, ByteWriter target) {
        if (output != target) {
            output = target;
        }
        elementCount = 0;
        input.wrapArray(value, offset, length);
        root.convert(0);
        if (input.getRemaining() > 0) {
            throw new MalformedDataException(input.getRemaining() + " trailing bytes after the datum");
        }
    }

    private static Conversion createFailure(String detail) {
        return depth -> {
            throw new MalformedDataException(detail);
        };
    }

    private Conversion compileConversion(Schema writer, Schema reader, Context context) {
        if (writer.isUnion()) {
            return compileWriterUnion(writer, branch -> compileConversion(branch, reader, context.enterUnion(writer)));
        } else if (reader.isUnion()) {
            return compileReaderUnion(writer, reader, context);
        } else if (!matcher.isReadable(writer, reader, context.isAlternative, context.isRequired())) {
            return createMismatch(writer, reader);
        }
        return switch (reader.getType()) {
            case RECORD -> compileRecord(writer, reader, context);
            case ENUM -> compileEnum(writer, reader, context.isRequired());
            case ARRAY ->
                compileBlocks(compileConversion(writer.getElementType(), reader.getElementType(), Context.OPTIONAL));
            case MAP -> {
                Conversion key = compileCopy(Schema.create(Schema.Type.STRING));
                Conversion value = compileConversion(writer.getValueType(), reader.getValueType(), Context.OPTIONAL);
                yield compileBlocks(depth -> {
                    key.convert(depth);
                    value.convert(depth);
                });
            }
            case FLOAT, DOUBLE ->
                writer.getType() == reader.getType() ? compileCopy(writer) : compileFloatingPoint(writer, reader);
            // An int has the encoding of a long, and a string that of bytes.
            default -> compileCopy(writer);
        };
    }

    private static Conversion createMismatch(Schema writer, Schema reader) {
        return createFailure("the writer's " + describeType(writer) + " cannot be read as " + describeType(reader));
    }

    private static String describeType(Schema schema) {
        String logicalType = schema.getProp("logicalType");
        return schema.getName() + (logicalType == null ? "" : " (" + logicalType + ")");
    }

    private Conversion compileReaderUnion(Schema writer, Schema reader, Context context) {
        int index = matcher.findBranchIndex(writer, reader, context.isAlternative, context.isRequired());
        if (index < 0) {
            return createMismatch(writer, reader);
        }
        Conversion branch = compileConversion(writer, reader.getTypes().get(index), context);
        return depth -> {
            output.writeZigzag(index);
            branch.convert(depth);
        };
    }

    private Conversion compileCopy(Schema writer) {
        AvroType type = typeCompiler.compileSchema(writer);
        return depth -> {
            int start = input.getPosition();
            type.skipDatum(input, depth);
            output.writeBytes(input.getArray(), start, input.getPosition() - start);
        };
    }

    private Conversion compileFloatingPoint(Schema writer, Schema reader) {
        AvroType type = typeCompiler.compileSchema(writer);
        boolean toDouble = reader.getType() == Schema.Type.DOUBLE;
        return depth -> {
            if (type.getType() == Schema.Type.FLOAT) {
                int bits = 0;
                for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
                    bits |= (input.readByte() & 0xFF) << shift;
                }
                output.writeLong(Double.doubleToRawLongBits(Float.intBitsToFloat(bits)));
            } else if (toDouble) {
                output.writeLong(Double.doubleToRawLongBits((double) type.readInteger(input)));
            } else {
                output.writeLong(Float.floatToRawIntBits((float) type.readInteger(input)));
                output.truncate(output.getLength() - Float.BYTES);
            }
        };
    }

    private Conversion compileEnum(Schema writer, Schema reader, boolean isRequired) {
        int defaultIndex = isRequired
                ? -1
                : reader.getEnumSymbols().indexOf(Objects.requireNonNullElse(reader.getEnumDefault(), ""));
        int[] indexes = writer.getEnumSymbols().stream()
                .mapToInt(symbol -> reader.hasEnumSymbol(symbol) ? reader.getEnumOrdinal(symbol) : defaultIndex)
                .toArray();
        return depth -> {
            int index = indexes[AvroType.readIndex(input, indexes.length, "enum symbol")];
            if (index < 0) {
                throw new MalformedDataException("the job's enum " + reader.getName() + " lacks the symbol"
                        + (isRequired && reader.getEnumDefault() != null ? "" : " and a default"));
            }
            output.writeZigzag(index);
        };
    }

    private Conversion compileBlocks(Conversion element) {
        return depth -> {
            for (long count = input.readZigzag(); count != 0; count = input.readZigzag()) {
                if (count < 0) {
                    count = -count;
                    input.readZigzag(); // the size of the block in bytes
                }
                output.writeZigzag(count);
                for (; count != 0; count--) {
                    if (++elementCount > MAX_ELEMENT_COUNT || output.getLength() > MAX_DATUM_BYTES) {
                        throw new MalformedDataException("arrays and maps exceed " + MAX_ELEMENT_COUNT + " elements or "
                                + MAX_DATUM_BYTES + " bytes");
                    }
                    element.convert(depth);
                }
            }
            output.writeByte(0);
        };
    }

    private Conversion compileRecord(Schema writer, Schema reader, Context context) {
        RecordKey key = new RecordKey(writer.getFullName(), reader.getFullName(), context.requiredPaths);
        RecordConversion record = recordsByKey.get(key);
        if (record == null) {
            record = new RecordConversion(writer, reader);
            // A recursive type finds the record before its fields are compiled.
            recordsByKey.put(key, record);
            for (Schema.Field field : reader.getFields()) {
                Schema.Field written = matcher.findField(writer, field);
                Context fieldContext = context.enterField(field.name());
                record.writerIndexes[field.pos()] = written == null ? -1 : written.pos();
                record.fields[field.pos()] = written == null
                        ? compileDefault(field, fieldContext)
                        : compileConversion(written.schema(), field.schema(), fieldContext);
            }
        }
        return record;
    }

    private Conversion compileDefault(Schema.Field field, Context context) {
        if (!context.requiredPaths.isEmpty()) {
            return createFailure("the writer's schema lacks its field " + field.name());
        }
        byte[] datum = field.hasDefaultValue() ? AvroSchemas.encodeDefault(field) : null;
        return datum == null
                ? createFailure("the writer's schema lacks it, and it has no default")
                : depth -> output.writeBytes(datum);
    }

    /** Visits the fields in the reader's order, and returns to the record's start for one that it has passed. */
    private final class RecordConversion implements Conversion {
        final List<Schema.Field> readerFields;
        final List<Schema.Field> writerFields;
        final AvroType[] writerTypes;
        final int[] writerIndexes;
        final Conversion[] fields;

        RecordConversion(Schema writer, Schema reader) {
            readerFields = reader.getFields();
            writerFields = writer.getFields();
            writerTypes = writerFields.stream()
                    .map(field -> typeCompiler.compileSchema(field.schema()))
                    .toArray(AvroType[]::new);
            writerIndexes = new int[readerFields.size()];
            fields = new Conversion[readerFields.size()];
        }

        @Override
        public void convert(int depth) {
            AvroType.checkDepth(depth + 1);
            int start = input.getPosition();
            int length = input.getRemaining();
            int nextIndex = 0;
            for (int index = 0; index < fields.length; index++) {
                int writerIndex = writerIndexes[index];
                if (writerIndex >= 0) {
                    if (writerIndex < nextIndex) {
                        input.wrapArray(input.getArray(), start, length);
                        nextIndex = 0;
                    }
                    skipFields(nextIndex, writerIndex, depth + 1);
                    nextIndex = writerIndex + 1;
                }
                try {
                    fields[index].convert(depth + 1);
                } catch (MalformedDataException e) {
                    throw depth > 0
                            ? e
                            : EventField.describeFailure(readerFields.get(index).name(), e);
                }
            }
            skipFields(nextIndex, writerTypes.length, depth + 1);
        }

        private void skipFields(int fromIndex, int toIndex, int depth) {
            for (int index = fromIndex; index < toIndex; index++) {
                try {
                    writerTypes[index].skipDatum(input, depth);
                } catch (MalformedDataException e) {
                    throw depth > 1
                            ? e
                            : EventField.describeFailure(writerFields.get(index).name(), e);
                }
            }
        }
    }
}
