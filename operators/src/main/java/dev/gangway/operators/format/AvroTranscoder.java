package dev.gangway.operators.format;

import dev.gangway.protocol.job.AvroSchemas;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.avro.Schema;

/**
 * Converts binary datums of a writer's schema to those of a reader's, by the schema resolution rules of the Avro
 * specification and without allocation. A mismatch fails only the datums that contain it.
 *
 * <p>Unlike the specification, it ignores the names of records outside unions, as Avro's Java library does, and it
 * rejects a time whose unit differs and a decimal whose scale differs.
 */
final class AvroTranscoder {
    /** Elements of zero bytes could otherwise repeat without limit. */
    private static final int MAX_ELEMENT_COUNT = 1 << 20;

    /** Defaults can make a datum larger than its input. */
    private static final int MAX_DATUM_BYTES = 16 << 20;

    private interface Conversion {
        void convert(int depth);
    }

    private final ByteReader input = new ByteReader();
    private final Map<List<String>, RecordConversion> recordsByNames = new HashMap<>();
    private final Conversion root;
    private ByteWriter output = new ByteWriter(0);
    private int elementCount;

    /** A default does not replace any of {@code requiredFields}: all events would have the same id or time. */
    AvroTranscoder(Schema writer, Schema reader, List<String> requiredFields) {
        root = compileRoot(Schema.applyAliases(writer, reader), reader, requiredFields);
    }

    /** A topic with several types of event has a union as its schema. */
    private Conversion compileRoot(Schema writer, Schema reader, List<String> requiredFields) {
        if (writer.isUnion()) {
            return compileWriterUnion(writer, branch -> compileRoot(branch, reader, requiredFields));
        }
        return requiredFields.stream()
                .filter(path -> !hasField(writer, path))
                .findFirst()
                .map(path -> createFailure("field " + path + ": the writer's schema lacks it"))
                .orElseGet(() -> compileConversion(writer, reader));
    }

    private Conversion compileWriterUnion(Schema writer, Function<Schema, Conversion> compileBranch) {
        Conversion[] branches = writer.getTypes().stream().map(compileBranch).toArray(Conversion[]::new);
        return depth -> branches[AvroType.readIndex(input, branches.length, "union branch")].convert(depth);
    }

    private static boolean hasField(Schema schema, String path) {
        if (schema.isUnion()) {
            return schema.getTypes().stream().anyMatch(branch -> hasField(branch, path));
        }
        String[] names = path.split("\\.", 2);
        Schema.Field field = schema.getType() == Schema.Type.RECORD ? schema.getField(names[0]) : null;
        return field != null && (names.length == 1 || hasField(field.schema(), names[1]));
    }

    /** After a {@link MalformedDataException}, {@code target} has the part of the datum that precedes the failure. */
    void convertDatum(byte[] value, int offset, int length, ByteWriter target) {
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

    private Conversion compileConversion(Schema writer, Schema reader) {
        if (writer.isUnion()) {
            return compileWriterUnion(writer, branch -> compileConversion(branch, reader));
        } else if (reader.isUnion()) {
            return compileReaderUnion(writer, reader);
        } else if (!isReadable(writer, reader)) {
            return createMismatch(writer, reader);
        }
        return switch (reader.getType()) {
            case RECORD -> compileRecord(writer, reader);
            case ENUM -> compileEnum(writer, reader);
            case ARRAY -> compileBlocks(compileConversion(writer.getElementType(), reader.getElementType()));
            case MAP -> {
                Conversion key = compileCopy(Schema.create(Schema.Type.STRING));
                Conversion value = compileConversion(writer.getValueType(), reader.getValueType());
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

    private static boolean isReadable(Schema writer, Schema reader) {
        Schema.Type type = writer.getType();
        boolean promoted =
                switch (reader.getType()) {
                    case LONG -> type == Schema.Type.INT;
                    case FLOAT -> type == Schema.Type.INT || type == Schema.Type.LONG;
                    case DOUBLE -> type == Schema.Type.INT || type == Schema.Type.LONG || type == Schema.Type.FLOAT;
                    case STRING -> type == Schema.Type.BYTES;
                    case BYTES -> type == Schema.Type.STRING;
                    default -> false;
                };
        return (promoted || type == reader.getType())
                && (type != Schema.Type.FIXED || writer.getFixedSize() == reader.getFixedSize())
                && AvroSchemas.hasSameUnit(writer, reader);
    }

    /** Takes the branch with the writer's full name, or else with its unqualified name, or else the first one that can read the value. */
    private Conversion compileReaderUnion(Schema writer, Schema reader) {
        List<Schema> branches = reader.getTypes();
        Integer namedIndex = reader.getIndexNamed(writer.getFullName());
        int index = namedIndex != null
                ? namedIndex
                : IntStream.range(0, branches.size())
                        .filter(candidate -> isReadable(writer, branches.get(candidate)))
                        .boxed()
                        .min(Comparator.comparing(
                                candidate -> !branches.get(candidate).getName().equals(writer.getName())))
                        .orElse(-1);
        if (index < 0) {
            return createMismatch(writer, reader);
        }
        Conversion branch = compileConversion(writer, branches.get(index));
        return depth -> {
            output.writeZigzag(index);
            branch.convert(depth);
        };
    }

    private Conversion compileCopy(Schema writer) {
        AvroType type = AvroType.compileSchema(writer);
        return depth -> {
            int start = input.getPosition();
            type.skipDatum(input, depth);
            output.writeBytes(input.getArray(), start, input.getPosition() - start);
        };
    }

    private Conversion compileFloatingPoint(Schema writer, Schema reader) {
        AvroType type = AvroType.compileSchema(writer);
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

    private Conversion compileEnum(Schema writer, Schema reader) {
        int defaultIndex = reader.getEnumSymbols().indexOf(Objects.requireNonNullElse(reader.getEnumDefault(), ""));
        int[] indexes = writer.getEnumSymbols().stream()
                .mapToInt(symbol -> reader.hasEnumSymbol(symbol) ? reader.getEnumOrdinal(symbol) : defaultIndex)
                .toArray();
        return depth -> {
            int index = indexes[AvroType.readIndex(input, indexes.length, "enum symbol")];
            if (index < 0) {
                throw new MalformedDataException(
                        "the job's enum " + reader.getName() + " lacks the symbol and a default");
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

    private Conversion compileRecord(Schema writer, Schema reader) {
        List<String> names = List.of(writer.getFullName(), reader.getFullName());
        RecordConversion record = recordsByNames.get(names);
        if (record == null) {
            record = new RecordConversion(writer, reader);
            // A recursive type finds the record before its fields are compiled.
            recordsByNames.put(names, record);
            for (Schema.Field field : reader.getFields()) {
                Schema.Field written = writer.getField(field.name());
                record.writerIndexes[field.pos()] = written == null ? -1 : written.pos();
                record.fields[field.pos()] =
                        written == null ? compileDefault(field) : compileConversion(written.schema(), field.schema());
            }
        }
        return record;
    }

    private Conversion compileDefault(Schema.Field field) {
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
                    .map(field -> AvroType.compileSchema(field.schema()))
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
