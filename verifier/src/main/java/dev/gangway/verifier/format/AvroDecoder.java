package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads raw Avro binary datums with Avro's own decoder. */
final class AvroDecoder extends RecordDecoder {
    private record Field(Schema schema, int keyIndex, int numberIndex) {}

    private final Field[] fields;
    private final byte[] buffer = new byte[MAX_KEY_BYTES];

    AvroDecoder(Schema schema, List<String> keyNames, List<String> numberNames) {
        super(keyNames, numberNames);
        fields = schema.getFields().stream()
                .map(field ->
                        new Field(field.schema(), keyFields.indexOf(field.name()), numberFields.indexOf(field.name())))
                .toArray(Field[]::new);
    }

    @Override
    boolean readFields(byte[] value) throws IOException {
        // A reused decoder is in the old generation, where each of its reference updates costs a write barrier.
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
        for (Field field : fields) {
            if (field.keyIndex() < 0 && field.numberIndex() < 0) {
                GenericDatumReader.skip(field.schema(), decoder);
            } else {
                readField(decoder, field, field.schema());
            }
        }
        return decoder.isEnd();
    }

    private void readField(BinaryDecoder decoder, Field field, Schema schema) throws IOException {
        switch (schema.getType()) {
            case UNION -> readField(decoder, field, schema.getTypes().get(decoder.readIndex()));
            case INT -> setInteger(field, schema, decoder.readInt());
            case LONG -> setInteger(field, schema, decoder.readLong());
            case STRING -> readBytes(decoder, field, decoder.readLong(), true);
            case BYTES -> readBytes(decoder, field, decoder.readLong(), false);
            case FIXED -> readBytes(decoder, field, schema.getFixedSize(), false);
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

    private void readBytes(BinaryDecoder decoder, Field field, long encodedLength, boolean isText) throws IOException {
        if (encodedLength < 0) {
            throw new IOException("length=" + encodedLength + " is negative");
        }
        if (encodedLength > MAX_KEY_BYTES) {
            decoder.skipFixed(Math.toIntExact(Math.min(encodedLength, Integer.MAX_VALUE)));
            return;
        }
        int length = (int) encodedLength;
        decoder.readFixed(buffer, 0, length);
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
}
