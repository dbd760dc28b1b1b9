package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericFixed;
import org.jspecify.annotations.Nullable;

/** The values of fields: null, a {@link BigDecimal}, a {@link String} (also for enums and booleans), or {@link Opaque}. */
public final class Scalars {
    private static final Pattern NUMBER_TEXT = Pattern.compile("(?=.{1,100}$)-?\\d+(\\.\\d+)?([eE][-+]?\\d{1,3})?");
    private static final Pattern UUID_TEXT = Pattern.compile(
            "(?:urn:uuid:|\\{)?(\\p{XDigit}{8})" + "-?(\\p{XDigit}{4})".repeat(3) + "-?(\\p{XDigit}{12})}?");
    private static final int MAX_DECIMAL_BYTES = 64;

    /** A value that compares with nothing. {@code text} identifies it, and is null if no row can include it. */
    record Opaque(@Nullable String text) {}

    private Scalars() {}

    /** Returns null unless {@code value} is a number or the text of one. */
    public static @Nullable BigDecimal readNumber(@Nullable Object value) {
        if (value instanceof String text) {
            return NUMBER_TEXT.matcher(text).matches() ? new BigDecimal(text) : null;
        }
        return value instanceof BigDecimal number ? number : null;
    }

    /** Returns the canonical spelling of a string that is a UUID, and any other value as it is. */
    public static @Nullable Object normalizeUuid(@Nullable Object value) {
        Matcher uuid = UUID_TEXT.matcher(value instanceof String text ? text.toLowerCase(Locale.ROOT) : "");
        return uuid.matches() ? uuid.replaceFirst("$1-$2-$3-$4-$5") : value;
    }

    public static boolean canInclude(@Nullable Object value) {
        return value instanceof Opaque opaque
                ? opaque.text != null
                : !(value instanceof String text) || text.getBytes(UTF_8).length <= RecordDecoder.MAX_KEY_BYTES;
    }

    public static long hashScalar(@Nullable Object value) {
        // A correction has an opaque value as a string.
        Object scalar = value instanceof Opaque opaque ? opaque.text : value;
        return scalar == null ? 0 : Hashes.hashValue((scalar.getClass().getSimpleName() + scalar).getBytes(UTF_8));
    }

    /** {@code otherText} is that of the {@link Opaque} which replaces anything but a number. */
    static Object convertNumberText(String text, @Nullable String otherText) {
        return Objects.requireNonNullElse(readNumber(text), new Opaque(otherText));
    }

    /** {@code datum} is a generic Avro value of {@code type}. */
    static @Nullable Object convertAvro(@Nullable Object datum, Schema type) {
        if (datum instanceof Float number) {
            return convertNumberText(NumberOutput.toString(number, true), number.toString());
        } else if (datum instanceof Double number) {
            return convertNumberText(NumberOutput.toString(number, true), number.toString());
        } else if (datum instanceof Number number) {
            return BigDecimal.valueOf(number.longValue());
        } else if (datum instanceof GenericFixed fixed) {
            return convertBytes(fixed.bytes(), type);
        } else if (datum instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.get(bytes);
            return convertBytes(bytes, type);
        }
        return datum == null ? null : datum.toString();
    }

    private static Object convertBytes(byte[] bytes, Schema type) {
        if (type.getLogicalType() instanceof LogicalTypes.Decimal decimal
                && bytes.length > 0
                && bytes.length <= MAX_DECIMAL_BYTES) {
            return new BigDecimal(new BigInteger(bytes), decimal.getScale());
        }
        return new Opaque(bytes.length > RecordDecoder.MAX_KEY_BYTES ? null : formatBytes(bytes, bytes.length));
    }

    /** A lowercase UUID for 16 bytes, and otherwise hexadecimal. */
    static String formatBytes(byte[] bytes, int length) {
        return HexFormat.of()
                .formatHex(bytes, 0, length)
                .replaceFirst("^(.{8})(.{4})(.{4})(.{4})(.{12})$", "$1-$2-$3-$4-$5");
    }
}
