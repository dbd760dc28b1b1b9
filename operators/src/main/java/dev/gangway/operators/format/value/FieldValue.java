package dev.gangway.operators.format.value;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.WindowRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The value of an input field, a literal or a result. Mutable and reused. Numbers are exact: one that fits a long with
 * a scale needs no allocation, and any other is a {@link BigDecimal}.
 */
public final class FieldValue {
    /** Returned by {@link #toUnscaled} for a value that it cannot represent. */
    public static final long NO_NUMBER = Long.MIN_VALUE;

    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(WindowRules.MAX_SCALE + 1)
            .toArray();
    private static final byte[] NO_BYTES = new byte[0];

    public enum Type {
        /** Null or absent. */
        NULL,
        NUMBER,
        /** A string, an enum symbol, or a boolean as {@code true} or {@code false}. */
        STRING,
        /** Comparable with nothing. */
        OTHER
    }

    private Type type = Type.NULL;

    /** Whether the number fields are set. A string gets them when it is first read as a number. */
    private boolean hasNumber;

    private long unscaled;
    private int scale;
    private @Nullable BigDecimal largeNumber;

    private byte[] text = NO_BYTES;
    private int textStart;
    private int textEnd;

    private byte[] encoding = NO_BYTES;
    private int encodingStart;
    private int encodingLength;

    public Type getType() {
        return type;
    }

    /** Sets a type without content. */
    public FieldValue setType(Type newType) {
        // Avoids the write barrier, as in ByteReader.wrapArray.
        if (type != newType) {
            type = newType;
        }
        hasNumber = false;
        return this;
    }

    /** The value is {@code unscaledValue / 10^decimalPlaces}. */
    public FieldValue setNumber(long unscaledValue, int decimalPlaces) {
        setType(Type.NUMBER);
        storeNumber(unscaledValue, decimalPlaces);
        return this;
    }

    public FieldValue setNumber(BigDecimal number) {
        setType(Type.NUMBER);
        storeNumber(number);
        return this;
    }

    /** Refers to UTF-8 text without copying it. */
    public FieldValue setString(byte[] array, int start, int end) {
        if (text != array) {
            text = array;
        }
        textStart = start;
        textEnd = end;
        return setType(Type.STRING);
    }

    /** The type is {@link Type#OTHER} unless the text matches {@link Expression#NUMBER}. */
    public FieldValue setNumberText(byte[] array, int start, int end) {
        type = setString(array, start, end).parseNumber() ? Type.NUMBER : Type.OTHER;
        return this;
    }

    /** Refers to the value as the input encodes it. {@code length} is -1 if it may not be copied to a row. */
    public void setEncoding(byte[] array, int start, int length) {
        if (encoding != array) {
            encoding = array;
        }
        encodingStart = start;
        encodingLength = length;
    }

    /** Whether {@link #writeEncoding} keeps the value. */
    public boolean canWriteEncoding() {
        return type == Type.NULL || encodingLength >= 0;
    }

    /** Appends the length of the input's encoding plus 1 (varint) and that encoding, or else 0 for null. */
    public void writeEncoding(ByteWriter output) {
        if (type == Type.NULL || encodingLength < 0) {
            output.writeVarint(0);
        } else {
            output.writeVarint(encodingLength + 1L);
            output.writeBytes(encoding, encodingStart, encodingLength);
        }
    }

    /** Whether this is a number, or a string with the text of one. The other numeric methods require it. */
    public boolean parseNumber() {
        return hasNumber || (type == Type.STRING && (parseShortNumber() || parseLongNumber()));
    }

    private boolean parseShortNumber() {
        int start = textStart < textEnd && text[textStart] == '-' ? textStart + 1 : textStart;
        if (start == textEnd || textEnd - start > WindowRules.MAX_SCALE) {
            return false;
        }
        long magnitude = 0;
        int decimalPlaces = 0;
        for (int index = start; index < textEnd; index++) {
            int digit = text[index] - '0';
            if (digit >= 0 && digit <= 9) {
                magnitude = magnitude * 10 + digit;
            } else if (text[index] == '.' && decimalPlaces == 0 && index > start && index + 1 < textEnd) {
                decimalPlaces = textEnd - index - 1;
            } else {
                return false;
            }
        }
        storeNumber(start > textStart ? -magnitude : magnitude, decimalPlaces);
        return true;
    }

    private boolean parseLongNumber() {
        if (textEnd - textStart > Expression.MAX_NUMBER_LENGTH) {
            return false;
        }
        String number = new String(text, textStart, textEnd - textStart, StandardCharsets.ISO_8859_1);
        if (Expression.isNumber(number)) {
            storeNumber(new BigDecimal(number));
        }
        return hasNumber;
    }

    private void storeNumber(long unscaledValue, int decimalPlaces) {
        unscaled = unscaledValue;
        scale = decimalPlaces;
        largeNumber = null;
        hasNumber = true;
    }

    private void storeNumber(BigDecimal number) {
        largeNumber = number;
        hasNumber = true;
    }

    public BigDecimal toBigDecimal() {
        return largeNumber != null ? largeNumber : BigDecimal.valueOf(unscaled, scale);
    }

    /** The number times {@code 10^decimalPlaces}, or {@link #NO_NUMBER} if that is no integer within 63 bits. */
    public long toUnscaled(int decimalPlaces) {
        int shift = decimalPlaces - scale;
        if (largeNumber == null && shift == 0) {
            return unscaled;
        } else if (largeNumber == null && shift > 0 && shift < POWERS_OF_TEN.length) {
            return multiplyOrFail(unscaled, POWERS_OF_TEN[shift]);
        }
        return rescaleLargeNumber(decimalPlaces);
    }

    private long rescaleLargeNumber(int decimalPlaces) {
        BigDecimal number = toBigDecimal().scaleByPowerOfTen(decimalPlaces).stripTrailingZeros();
        if (number.scale() > 0 || number.precision() - (long) number.scale() > POWERS_OF_TEN.length) {
            return NO_NUMBER;
        }
        BigInteger integer = number.toBigInteger();
        return integer.bitLength() < Long.SIZE ? integer.longValue() : NO_NUMBER;
    }

    private static long multiplyOrFail(long first, long second) {
        long product = first * second;
        return Math.multiplyHigh(first, second) == product >> (Long.SIZE - 1) ? product : NO_NUMBER;
    }

    public int compareNumbers(FieldValue other) {
        if (largeNumber == null && other.largeNumber == null) {
            int decimalPlaces = Math.max(scale, other.scale);
            long first = toUnscaled(decimalPlaces);
            long second = other.toUnscaled(decimalPlaces);
            if (first != NO_NUMBER && second != NO_NUMBER) {
                return Long.compare(first, second);
            }
        }
        return toBigDecimal().compareTo(other.toBigDecimal());
    }

    /** Compares two strings by code point. */
    public int compareStrings(FieldValue other) {
        return Arrays.compareUnsigned(text, textStart, textEnd, other.text, other.textStart, other.textEnd);
    }

    /** Sets this to {@code first + sign * second}, where {@code sign} is 1 or -1. */
    public FieldValue setSum(FieldValue first, int sign, FieldValue second) {
        if (first.largeNumber == null && second.largeNumber == null) {
            int decimalPlaces = Math.max(first.scale, second.scale);
            long left = first.toUnscaled(decimalPlaces);
            long right = sign * second.toUnscaled(decimalPlaces);
            long sum = left + right;
            if (left != NO_NUMBER && right != NO_NUMBER && ((left ^ sum) & (right ^ sum)) >= 0) {
                return setNumber(sum, decimalPlaces);
            }
        }
        return setNumber(first.toBigDecimal().add(second.toBigDecimal().multiply(BigDecimal.valueOf(sign))));
    }

    public FieldValue setProduct(FieldValue first, FieldValue second) {
        long product = first.largeNumber == null && second.largeNumber == null
                ? multiplyOrFail(first.unscaled, second.unscaled)
                : NO_NUMBER;
        return product == NO_NUMBER
                ? setNumber(first.toBigDecimal().multiply(second.toBigDecimal()))
                : setNumber(product, first.scale + second.scale);
    }
}
