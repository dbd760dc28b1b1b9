package dev.gangway.commandsupport.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.ByteSearch;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.KeyText;
import dev.gangway.operators.format.value.TimeParser;
import dev.gangway.protocol.job.WindowRules;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/**
 * Encodes the usual spellings of one scalar type without allocation, as {@link AvroScalars#parseScalar} would. It
 * declines all other text, valid or not. Used by one thread.
 */
interface AvroScalarWriter {
    /** A double holds every decimal of up to 15 digits, in the sense that it is the double's shortest form. */
    long MAX_EXACT_UNSCALED = 999_999_999_999_999L;

    /** {@code text} has a JSON number, or the content of a string without escapes. After false, the caller discards what was written. */
    boolean writeScalar(byte[] text, int start, int end, boolean isString, ByteWriter output);

    static AvroScalarWriter createWriter(Schema schema) {
        if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
            return schema.getType() == Schema.Type.BYTES && decimal.getScale() <= WindowRules.MAX_SCALE
                    ? createDecimalWriter(decimal)
                    : AvroScalarWriter::declineText;
        }
        return switch (schema.getType()) {
            case INT, LONG -> createIntegerWriter(schema);
            case DOUBLE -> createDoubleWriter();
            case STRING -> AvroScalarWriter::writeString;
            case ENUM -> createSymbolWriter(schema.getEnumSymbols());
            case FIXED ->
                schema.getFixedSize() == KeyText.UUID_BYTES ? createUuidWriter() : AvroScalarWriter::declineText;
            case BOOLEAN -> AvroScalarWriter::writeBoolean;
            default -> AvroScalarWriter::declineText;
        };
    }

    private static boolean declineText(byte[] text, int start, int end, boolean isString, ByteWriter output) {
        return false;
    }

    private static AvroScalarWriter createIntegerWriter(Schema schema) {
        boolean isLong = schema.getType() == Schema.Type.LONG;
        String logicalType = Objects.requireNonNullElse(schema.getProp("logicalType"), "timestamp-millis");
        boolean isEpochMillis = isLong && logicalType.equals("timestamp-millis");
        TimeParser times = new TimeParser();
        return (text, start, end, isString, output) -> {
            long value = KeyText.parseCanonicalDecimal(text, start, end - start);
            if (value == Long.MIN_VALUE
                    && isEpochMillis
                    && end - start > 7
                    && text[start + 4] == '-'
                    && text[start + 7] == '-') {
                value = times.parseTime(text, start, end - start);
            }
            output.writeZigzag(value);
            return isLong ? value != Long.MIN_VALUE : value == (int) value;
        };
    }

    private static AvroScalarWriter createDecimalWriter(LogicalTypes.Decimal type) {
        long limit = BigInteger.TEN
                .pow(Math.min(type.getPrecision(), WindowRules.MAX_SCALE))
                .longValueExact();
        FieldValue number = new FieldValue();
        return (text, start, end, isString, output) -> {
            long unscaled = parseUnscaled(number, text, start, end, type.getScale());
            output.writeAvroDecimal(unscaled);
            return unscaled > -limit && unscaled < limit;
        };
    }

    /** The quotient of two exact doubles is correctly rounded. Zero is declined if it has a sign. */
    private static AvroScalarWriter createDoubleWriter() {
        FieldValue number = new FieldValue();
        return (text, start, end, isString, output) -> {
            int scale = Math.min(
                    WindowRules.MAX_SCALE, Math.max(0, end - ByteSearch.findCharacter(text, start, end, '.') - 1));
            long unscaled = parseUnscaled(number, text, start, end, scale);
            output.writeLong(Double.doubleToRawLongBits(unscaled / Math.pow(10, scale)));
            return unscaled >= -MAX_EXACT_UNSCALED
                    && unscaled <= MAX_EXACT_UNSCALED
                    && (unscaled != 0 || text[start] != '-');
        };
    }

    private static long parseUnscaled(FieldValue number, byte[] text, int start, int end, int scale) {
        return number.setString(text, start, end).parseNumber() ? number.toUnscaled(scale) : FieldValue.NO_NUMBER;
    }

    private static boolean writeString(byte[] text, int start, int end, boolean isString, ByteWriter output) {
        output.writeZigzag(end - start);
        output.writeBytes(text, start, end - start);
        return isString || KeyText.parseCanonicalDecimal(text, start, end - start) != Long.MIN_VALUE;
    }

    private static boolean writeBoolean(byte[] text, int start, int end, boolean isString, ByteWriter output) {
        String word = new String(text, start, end - start, ISO_8859_1);
        output.writeByte(word.equalsIgnoreCase("true") ? 1 : 0);
        return word.equalsIgnoreCase("true") || word.equalsIgnoreCase("false");
    }

    private static AvroScalarWriter createSymbolWriter(List<String> symbols) {
        byte[][] texts = symbols.stream().map(symbol -> symbol.getBytes(UTF_8)).toArray(byte[][]::new);
        return (text, start, end, isString, output) -> {
            for (int index = 0; isString && index < texts.length; index++) {
                if (Arrays.equals(text, start, end, texts[index], 0, texts[index].length)) {
                    output.writeZigzag(index);
                    return true;
                }
            }
            return false;
        };
    }

    private static AvroScalarWriter createUuidWriter() {
        Key uuid = new Key();
        return (text, start, end, isString, output) -> {
            boolean isUuid = end - start == KeyText.UUID_TEXT_BYTES && KeyText.parseUuid(text, start, uuid);
            uuid.writeContent(output);
            return isUuid;
        };
    }
}
