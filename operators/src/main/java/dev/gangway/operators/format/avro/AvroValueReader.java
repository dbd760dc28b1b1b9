package dev.gangway.operators.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Converts a validated datum of one scalar Avro type to a {@link FieldValue}. */
public final class AvroValueReader {
    private static final byte[][] BOOLEAN_TEXTS = {"false".getBytes(UTF_8), "true".getBytes(UTF_8)};

    /** Bounds the work for one decimal. */
    private static final int MAX_DECIMAL_BYTES = 64;

    private final ByteReader input = new ByteReader();
    private final Schema.Type type;
    private final LogicalTypes.@Nullable Decimal decimal;
    private final byte[][] symbols;

    /** {@code schema} has no null branch. */
    public AvroValueReader(Schema schema) {
        type = schema.getType();
        decimal = schema.getLogicalType() instanceof LogicalTypes.Decimal logicalType ? logicalType : null;
        symbols = (type == Schema.Type.ENUM ? schema.getEnumSymbols() : List.<String>of())
                .stream().map(symbol -> symbol.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    public void readValue(byte[] array, int start, int end, FieldValue value) {
        input.wrapArray(array, start, end - start);
        int contentStart = type == Schema.Type.STRING || type == Schema.Type.BYTES ? input.skipPrefixedBytes() : start;
        switch (type) {
            case INT, LONG -> value.setNumber(input.readZigzag(), 0);
            case BOOLEAN -> setText(BOOLEAN_TEXTS[array[start]], value);
            case ENUM -> setText(symbols[(int) input.readZigzag()], value);
            case STRING -> value.setString(array, contentStart, end);
            // The shortest decimal that converts to the same bits. Double.toString differs between JDKs.
            case FLOAT ->
                setNumberText(NumberOutput.toString(Float.intBitsToFloat(Bytes.getInt(array, start)), true), value);
            case DOUBLE ->
                setNumberText(NumberOutput.toString(Double.longBitsToDouble(Bytes.getLong(array, start)), true), value);
            default -> readDecimal(array, contentStart, end - contentStart, value);
        }
        value.setEncoding(array, start, end - contentStart > Key.MAX_CONTENT_BYTES ? -1 : end - start);
    }

    /** Appends a datum that a row can include as JSON. Bytes have the text of a key, and a non-finite number is a string. */
    public void writeJson(byte[] array, int start, int end, ByteWriter output) {
        FieldValue value = new FieldValue();
        readValue(array, start, end, value);
        boolean isNumber = value.getType() == FieldValue.Type.NUMBER;
        boolean isFloatingPoint = type == Schema.Type.FLOAT || type == Schema.Type.DOUBLE;
        if (type == Schema.Type.BOOLEAN || (isFloatingPoint && isNumber)) {
            output.writeBytes(value.getText(), value.getTextStart(), value.getTextEnd() - value.getTextStart());
        } else if (isFloatingPoint || value.getType() == FieldValue.Type.STRING) {
            JsonText.writeString(value.getText(), value.getTextStart(), value.getTextEnd(), output);
        } else if (isNumber) {
            int scale = decimal == null ? 0 : decimal.getScale();
            BigInteger unscaled = Objects.requireNonNull(value.getNumber().findUnscaled(scale));
            output.writeBytes(new BigDecimal(unscaled, scale).toPlainString().getBytes(UTF_8));
        } else {
            int contentStart = type == Schema.Type.BYTES
                    ? input.wrapArray(array, start, end - start).skipPrefixedBytes()
                    : start;
            JsonText.writeString(new Key().setBytes(array, contentStart, end - contentStart), output);
        }
    }

    private static void setText(byte[] text, FieldValue value) {
        value.setString(text, 0, text.length);
    }

    private static void setNumberText(String text, FieldValue value) {
        value.setNumberText(text.getBytes(UTF_8), 0, text.length());
    }

    private void readDecimal(byte[] array, int start, int length, FieldValue value) {
        if (decimal == null || length == 0 || length > MAX_DECIMAL_BYTES) {
            value.setType(FieldValue.Type.OTHER);
        } else if (length > Long.BYTES) {
            value.setNumber(new BigDecimal(new BigInteger(array, start, length), decimal.getScale()));
        } else {
            long unscaled = array[start];
            for (int index = 1; index < length; index++) {
                unscaled = unscaled << Byte.SIZE | (array[start + index] & 0xFF);
            }
            value.setNumber(unscaled, decimal.getScale());
        }
    }
}
