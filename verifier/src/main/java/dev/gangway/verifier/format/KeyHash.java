package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A reusable 128-bit hash of a key. An integer and its decimal text have the same hash. */
public final class KeyHash {
    private static final long HIGH_SEED = 0x243F6A8885A308D3L;
    private static final long LOW_SEED = 0x13198A2E03707344L;
    private static final int MAX_DECIMAL_LENGTH = 20;
    private static final int UUID_BYTES = 16;
    private static final int MAX_SHORT_TEXT_BYTES = 223;
    private static final Pattern UUID_TEXT = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Pattern HEX_TEXT = Pattern.compile("(?![0-9a-f]{32}$)(?:[0-9a-f]{2})*+");

    private long high;
    private long low;
    private boolean isPresent;
    private boolean isEmpty;
    private int partBytes;
    private boolean retainsText;
    private String keyText = "";

    /** Makes {@link #getText} available for the following keys. */
    public KeyHash retainText() {
        retainsText = true;
        return this;
    }

    /** The key as a record key writes it. */
    public String getText() {
        return keyText;
    }

    public long getHigh() {
        return high;
    }

    public long getLow() {
        return low;
    }

    /** What the key counts against the size limit of a composite key. */
    public int getPartBytes() {
        return partBytes;
    }

    public boolean isPresent() {
        return isPresent;
    }

    /** Whether the key is present and has no bytes. */
    public boolean isEmpty() {
        return isPresent && isEmpty;
    }

    public boolean isSameKey(KeyHash other) {
        return isPresent && other.isPresent && high == other.high && low == other.low;
    }

    /**
     * Hashes a key as a record key or an exception writes it. A binary key is a lowercase UUID if it has 16 bytes, and
     * otherwise lowercase hexadecimal; any other text leaves this hash absent.
     */
    public void setFromKeyText(byte[] text, boolean isBinaryKey) {
        if (!isBinaryKey) {
            setText(text, text.length);
            return;
        }
        clear();
        String digits = new String(text, US_ASCII);
        if (UUID_TEXT.matcher(digits).matches() || HEX_TEXT.matcher(digits).matches()) {
            byte[] bytes = HexFormat.of().parseHex(digits.replace("-", ""));
            setBytes(bytes, bytes.length);
        }
    }

    /** Hashes the result of an expression. It leaves this hash absent unless that is a short string or an integer of 63 bits. */
    public KeyHash setFromResult(@Nullable Object result) {
        clear();
        Ratio number = Ratio.readRatio(result);
        BigDecimal integer = number == null ? null : number.findDecimal(0);
        if (result instanceof String text) {
            byte[] bytes = text.getBytes(UTF_8);
            if (bytes.length <= RecordDecoder.MAX_KEY_BYTES) {
                setText(bytes, bytes.length);
            }
        } else if (integer != null && integer.unscaledValue().abs().bitLength() < Long.SIZE) {
            setInteger(integer.longValue());
        }
        return this;
    }

    void clear() {
        isPresent = false;
    }

    void setInteger(long value) {
        if (retainsText) {
            keyText = Long.toString(value);
        }
        high = Hashes.mixBits(value + HIGH_SEED);
        low = Hashes.mixBits(value + LOW_SEED);
        partBytes = 1 + (Long.SIZE + 7 - Long.numberOfLeadingZeros((value << 1) ^ (value >> 63))) / Byte.SIZE;
        isEmpty = false;
        isPresent = true;
    }

    void setBytes(byte[] bytes, int length) {
        if (retainsText) {
            keyText = Scalars.formatBytes(bytes, length);
        }
        hashContent(bytes, length);
    }

    private void hashContent(byte[] bytes, int length) {
        high = Hashes.hashBytes(bytes, length, HIGH_SEED);
        low = Hashes.hashBytes(bytes, length, LOW_SEED);
        partBytes = length + (length == 0 || length == UUID_BYTES ? 1 : 2);
        isEmpty = length == 0;
        isPresent = true;
    }

    void setText(byte[] text, int length) {
        if (!trySetDecimal(text, length)) {
            if (retainsText) {
                keyText = new String(text, 0, length, UTF_8);
            }
            hashContent(text, length);
            partBytes = isUuid(text, length) ? 1 + UUID_BYTES : length + (length > MAX_SHORT_TEXT_BYTES ? 2 : 1);
        }
    }

    private static boolean isUuid(byte[] text, int length) {
        boolean matches = length == 2 * UUID_BYTES + 4;
        for (int index = 0; matches && index < length; index++) {
            byte next = text[index];
            matches = (index == 8 || index == 13 || index == 18 || index == 23)
                    ? next == '-'
                    : (next >= '0' && next <= '9') || (next >= 'a' && next <= 'f');
        }
        return matches;
    }

    /** Accepts exactly the texts that {@link Long#toString(long)} returns. */
    private boolean trySetDecimal(byte[] text, int length) {
        int start = length > 0 && text[0] == '-' ? 1 : 0;
        if (length == start || length > MAX_DECIMAL_LENGTH || (text[start] == '0' && length > 1)) {
            return false;
        }
        long negatedValue = 0;
        for (int index = start; index < length; index++) {
            int digit = text[index] - '0';
            if (digit < 0 || digit > 9 || negatedValue < (Long.MIN_VALUE + digit) / 10) {
                return false;
            }
            negatedValue = negatedValue * 10 - digit;
        }
        if (start == 0 && negatedValue == Long.MIN_VALUE) {
            return false;
        }
        setInteger(start == 0 ? -negatedValue : negatedValue);
        return true;
    }
}
