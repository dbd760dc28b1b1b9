package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads raw Avro binary datums with Avro's own decoder. */
final class AvroDecoder extends RecordDecoder {
    /** {@code children} has the fields of a record if any of them is extracted, and {@code valueReader} is null unless the field has a value index. */
    private record Field(
            Schema schema,
            int keyIndex,
            int numberIndex,
            int valueIndex,
            @Nullable GenericDatumReader<Object> valueReader,
            List<Field> children,
            byte @Nullable [] defaultDatum) {}

    final Schema recordSchema;
    private final Field[] fields;
    private final byte[] buffer = new byte[MAX_KEY_BYTES];

    /** The last value ended before this many fields. */
    private int defaultedFieldCount;

    AvroDecoder(Schema schema, List<String> keyNames, List<String> numberNames, List<String> valueNames) {
        super(keyNames, numberNames, valueNames);
        recordSchema = schema;
        fields = schema.getFields().stream()
                .map(field -> compileField(schema, field, field.name()))
                .toArray(Field[]::new);
    }

    private Field compileField(Schema root, Schema.Field field, String path) {
        List<Field> children = listFields().stream().anyMatch(name -> name.startsWith(path + "."))
                ? Decoders.findFieldType(root, path).getFields().stream()
                        .map(child -> compileField(root, child, path + "." + child.name()))
                        .toList()
                : List.of();
        int valueIndex = valueFields.indexOf(path);
        return new Field(
                field.schema(),
                keyFields.indexOf(path),
                numberFields.indexOf(path),
                valueIndex,
                valueIndex < 0 ? null : new GenericDatumReader<>(field.schema()),
                children,
                numberFields.stream().anyMatch(name -> name.startsWith(path + ".")) ? null : encodeDefault(field));
    }

    /** The datum that replaces a field after the end of a value, or null if the field is required. */
    private static byte @Nullable [] encodeDefault(Schema.Field field) {
        if (field.pos() == 0 || !(field.hasDefaultValue() || field.schema().isNullable())) {
            return null;
        }
        boolean isNull = !field.hasDefaultValue() || field.defaultVal() instanceof JsonProperties.Null;
        ByteArrayOutputStream datum = new ByteArrayOutputStream();
        try {
            new GenericDatumWriter<>(field.schema())
                    .write(
                            isNull ? null : GenericData.get().getDefaultValue(field),
                            EncoderFactory.get().directBinaryEncoder(datum, null));
        } catch (IOException | RuntimeException e) {
            return null;
        }
        return datum.toByteArray();
    }

    @Override
    boolean readFields(byte[] value) throws IOException {
        // A reused decoder is in the old generation, where each of its reference updates costs a write barrier.
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
        byte[] source = value;
        defaultedFieldCount = 0;
        for (Field field : fields) {
            if (field.defaultDatum() != null && field.numberIndex() < 0 && decoder.isEnd()) {
                defaultedFieldCount++;
                source = field.defaultDatum();
                decoder = DecoderFactory.get().binaryDecoder(source, null);
            }
            readDatum(decoder, source, field);
        }
        return decoder.isEnd();
    }

    @Override
    public boolean hasOptionalFieldsAfter(String field) {
        Schema.Field last = recordSchema.getField(field);
        return last != null
                && last.pos() + 1 < fields.length - defaultedFieldCount
                && Arrays.stream(fields, last.pos() + 1, fields.length).allMatch(later -> later.defaultDatum() != null);
    }

    /** {@code decoder} reads {@code source}. */
    private void readDatum(BinaryDecoder decoder, byte[] source, Field field) throws IOException {
        int remainingBytes =
                field.valueReader() == null ? 0 : decoder.inputStream().available();
        if (!field.children().isEmpty()) {
            if (!field.schema().isUnion()
                    || !field.schema().getTypes().get(decoder.readIndex()).isNullable()) {
                for (Field child : field.children()) {
                    readDatum(decoder, source, child);
                }
            }
        } else if (field.keyIndex() < 0 && field.numberIndex() < 0) {
            GenericDatumReader.skip(field.schema(), decoder);
        } else {
            readField(decoder, field, field.schema());
        }
        if (field.valueReader() != null) {
            Object datum = field.valueReader()
                    .read(
                            null,
                            DecoderFactory.get()
                                    .binaryDecoder(source, source.length - remainingBytes, remainingBytes, null));
            Schema type = field.schema().isUnion()
                    ? field.schema().getTypes().get(GenericData.get().resolveUnion(field.schema(), datum))
                    : field.schema();
            values[field.valueIndex()] = Scalars.convertAvro(datum, type);
        }
    }

    private void readField(BinaryDecoder decoder, Field field, Schema schema) throws IOException {
        switch (schema.getType()) {
            case UNION -> readField(decoder, field, schema.getTypes().get(decoder.readIndex()));
            case INT -> setInteger(field, schema, decoder.readInt());
            case LONG -> setInteger(field, schema, decoder.readLong());
            case STRING -> readBytes(decoder, field, schema, decoder.readLong());
            case BYTES -> readBytes(decoder, field, schema, decoder.readLong());
            case FIXED -> readBytes(decoder, field, schema, schema.getFixedSize());
            case ENUM -> readSymbol(decoder, field, schema);
            default -> GenericDatumReader.skip(schema, decoder);
        }
    }

    private void setInteger(Field field, Schema schema, long value) {
        if (field.keyIndex() >= 0) {
            keys[field.keyIndex()].setInteger(value);
        }
        if (field.numberIndex() >= 0) {
            setNumber(field.numberIndex(), convertToMs(value, schema.getLogicalType()));
        }
    }

    private static long convertToMs(long time, @Nullable LogicalType type) {
        if (type instanceof LogicalTypes.TimestampMicros) {
            return Math.floorDiv(time, 1000);
        }
        return type instanceof LogicalTypes.TimestampNanos ? Math.floorDiv(time, 1_000_000) : time;
    }

    private void readSymbol(BinaryDecoder decoder, Field field, Schema schema) throws IOException {
        byte[] symbol = schema.getEnumSymbols().get(decoder.readEnum()).getBytes(UTF_8);
        if (field.keyIndex() >= 0) {
            keys[field.keyIndex()].setText(symbol, symbol.length);
        }
    }

    private void readBytes(BinaryDecoder decoder, Field field, Schema schema, long encodedLength) throws IOException {
        boolean isText = schema.getType() == Schema.Type.STRING;
        if (encodedLength < 0) {
            throw new IOException("length=" + encodedLength + " is negative");
        }
        if (encodedLength > MAX_KEY_BYTES) {
            decoder.skipFixed(Math.toIntExact(Math.min(encodedLength, Integer.MAX_VALUE)));
            return;
        }
        int length = (int) encodedLength;
        decoder.readFixed(buffer, 0, length);
        if (schema.getType() != Schema.Type.FIXED && schema.getLogicalType() != null) {
            length = normalizeKey(schema.getLogicalType(), length);
        }
        if (field.keyIndex() >= 0 && isText) {
            validateUtf8(buffer, length);
            keys[field.keyIndex()].setText(buffer, length);
        } else if (field.keyIndex() >= 0) {
            keys[field.keyIndex()].setBytes(buffer, length);
        }
        if (field.numberIndex() >= 0 && isText) {
            setNumberFromText(field.numberIndex(), new String(buffer, 0, length, UTF_8));
        }
    }

    /** Replaces a UUID or a decimal in {@link #buffer} by its canonical spelling, and returns the new length. */
    private int normalizeKey(LogicalType type, int length) {
        byte[] canonical = Arrays.copyOf(buffer, length);
        if (type instanceof LogicalTypes.Decimal && length > 0) {
            canonical = new BigInteger(canonical).toByteArray();
        } else if (type.getName().equals("uuid")) {
            // ISO 8859-1 keeps the bytes of any other text.
            canonical = String.valueOf(Scalars.normalizeUuid(new String(canonical, ISO_8859_1)))
                    .getBytes(ISO_8859_1);
        }
        System.arraycopy(canonical, 0, buffer, 0, canonical.length);
        return canonical.length;
    }
}
