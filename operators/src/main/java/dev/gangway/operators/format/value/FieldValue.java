package dev.gangway.operators.format.value;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.WindowRules;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The value of an input field, a literal or a result. Mutable and reused. Numbers are exact.
 */
public final class FieldValue {
    /** Returned by {@link #toUnscaled} for a value that it cannot represent. */
    public static final long NO_NUMBER = Fraction.OVERFLOW;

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

    /** Whether {@link #number} is set. A string gets it when it is first read as a number. */
    private boolean hasNumber;

    private final Fraction number = new Fraction();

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

    /** Makes this a number, and returns that for the caller to set. */
    public Fraction prepareNumber() {
        setType(Type.NUMBER);
        hasNumber = true;
        return number;
    }

    /** The value is {@code unscaledValue / 10^decimalPlaces}. */
    public FieldValue setNumber(long unscaledValue, int decimalPlaces) {
        prepareNumber().setDecimal(unscaledValue, decimalPlaces);
        return this;
    }

    public FieldValue setNumber(BigDecimal decimal) {
        prepareNumber().setDecimal(decimal);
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
        number.setDecimal(start > textStart ? -magnitude : magnitude, decimalPlaces);
        hasNumber = true;
        return true;
    }

    private boolean parseLongNumber() {
        if (textEnd - textStart > Expression.MAX_NUMBER_LENGTH) {
            return false;
        }
        String digits = new String(text, textStart, textEnd - textStart, StandardCharsets.ISO_8859_1);
        hasNumber = Expression.isNumber(digits);
        if (hasNumber) {
            number.setDecimal(new BigDecimal(digits));
        }
        return hasNumber;
    }

    public Fraction getNumber() {
        return number;
    }

    /** The number times {@code 10^decimalPlaces}, or {@link #NO_NUMBER} if that is no integer within 63 bits. */
    public long toUnscaled(int decimalPlaces) {
        return number.toUnscaled(decimalPlaces);
    }

    /** The array with a string's UTF-8 text. */
    public byte[] getText() {
        return text;
    }

    public int getTextStart() {
        return textStart;
    }

    public int getTextEnd() {
        return textEnd;
    }

    /** Compares two strings by code point. */
    public int compareStrings(FieldValue other) {
        return Arrays.compareUnsigned(text, textStart, textEnd, other.text, other.textStart, other.textEnd);
    }
}
