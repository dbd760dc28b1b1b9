package dev.gangway.operators.format.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.Bits;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.protocol.job.JobSpec;
import java.util.Arrays;

/**
 * A mutable deduplication or window key. Two keys are equal exactly when their encodings are.
 *
 * <p>The encoding is stored in changelogs, and the hash selects output partitions, so neither may change. The first
 * byte is a tag:
 *
 * <pre>
 * 0..8     an integer, or its canonical decimal string: that many bytes of its zigzag form, little-endian
 * 9        16 bytes, or their canonical lowercase UUID string
 * 10       1 to 256 other bytes: length - 1, then the bytes
 * 11       no bytes
 * 12       a string of 224 to 256 bytes: length - 1, then UTF-8
 * 13       no key, but a tuple that starts with one: the total length (2 bytes), then the content
 * 16..31   no key: the {@link MissingKeyCause}
 * 32..255  a string of tag - 32 bytes: UTF-8
 * </pre>
 */
public final class Key {
    public static final int MAX_CONTENT_BYTES = JobSpec.MAX_KEY_BYTES;
    public static final int MAX_ENCODED_BYTES = MAX_CONTENT_BYTES + 2;
    public static final int MAX_WORDS = (MAX_ENCODED_BYTES + Long.BYTES - 1) / Long.BYTES;

    public static final int TUPLE_TAG = 13;
    public static final int TUPLE_HEADER_BYTES = 3;

    private static final int UUID_TAG = 9;
    private static final int BYTES_TAG = 10;
    private static final int EMPTY_BYTES_TAG = 11;
    private static final int LONG_STRING_TAG = 12;
    private static final int MISSING_TAG = 16;
    private static final int SHORT_STRING_TAG = 32;
    private static final int MAX_SHORT_STRING_BYTES = 255 - SHORT_STRING_TAG;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final MissingKeyCause[] MISSING_KEY_CAUSES = MissingKeyCause.values();

    private final byte[] bytes = new byte[MAX_WORDS * Long.BYTES];
    private int length = 1;

    /** The encoding, from offset 0. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public Key setLong(long value) {
        return setZigzag(Bytes.encodeZigzag(value));
    }

    public Key setZigzag(long zigzag) {
        int byteCount = Bits.countHighBits(Bits.markSignificantBytes(zigzag));
        // Aligned words, since the CPU forwards a store only to a load that it contains.
        Bytes.putLong(bytes, 0, zigzag << Byte.SIZE | byteCount);
        Bytes.putLong(bytes, Long.BYTES, zigzag >>> (Long.SIZE - Byte.SIZE));
        length = 1 + byteCount;
        return this;
    }

    /** {@code source} holds valid UTF-8. Throws {@link MalformedDataException} above {@link #MAX_CONTENT_BYTES}. */
    public Key setString(byte[] source, int offset, int byteCount) {
        if (byteCount == KeyText.UUID_TEXT_BYTES && KeyText.parseUuid(source, offset, this)) {
            return this;
        }
        long value = KeyText.parseCanonicalDecimal(source, offset, byteCount);
        if (value != Long.MIN_VALUE || KeyText.isMinimumLong(source, offset, byteCount)) {
            return setLong(value);
        }
        if (byteCount <= MAX_SHORT_STRING_BYTES) {
            return setContent(SHORT_STRING_TAG + byteCount, 1, source, offset, byteCount);
        }
        return setContent(LONG_STRING_TAG, 2, source, offset, byteCount);
    }

    public Key setString(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return setString(utf8, 0, utf8.length);
    }

    /** Throws {@link MalformedDataException} above {@link #MAX_CONTENT_BYTES}. */
    public Key setBytes(byte[] source, int offset, int byteCount) {
        if (byteCount == KeyText.UUID_BYTES) {
            return setUuid(Bytes.getLong(source, offset), Bytes.getLong(source, offset + Long.BYTES));
        }
        if (byteCount == 0) {
            return setContent(EMPTY_BYTES_TAG, 1, source, offset, 0);
        }
        return setContent(BYTES_TAG, 2, source, offset, byteCount);
    }

    @SuppressWarnings("EnumOrdinal")
    public Key setMissing(MissingKeyCause cause) {
        bytes[0] = (byte) (MISSING_TAG + cause.ordinal());
        length = 1;
        return this;
    }

    /** Whether the encoding that starts at {@code offset} is that of {@link #setMissing}. */
    public static boolean isMissing(byte[] source, int offset) {
        return (source[offset] & 0xF0) == MISSING_TAG;
    }

    public boolean isMissing() {
        return isMissing(bytes, 0);
    }

    /** Requires {@link #isMissing()}. */
    public MissingKeyCause getMissingCause() {
        return MISSING_KEY_CAUSES[bytes[0] - MISSING_TAG];
    }

    /** Whether this is a string or a byte sequence of length 0. */
    public boolean isEmpty() {
        return getTag() == SHORT_STRING_TAG || getTag() == EMPTY_BYTES_TAG;
    }

    /** Copies the encoding that starts at {@code offset}. */
    public Key setEncoded(byte[] source, int offset) {
        length = getEncodedLength(source, offset);
        System.arraycopy(source, offset, bytes, 0, length);
        return this;
    }

    /** Copies an encoding that {@link #copyToWords} wrote. */
    public Key setWords(long[] words, int offset) {
        Bytes.putLong(bytes, 0, words[offset]);
        length = getEncodedLength(bytes, 0);
        for (int word = 1; word * Long.BYTES < length; word++) {
            Bytes.putLong(bytes, word * Long.BYTES, words[offset + word]);
        }
        return this;
    }

    /** Copies the encoding in whole words, so {@code target} needs {@link #MAX_WORDS}. Returns the offset after it. */
    public int copyTo(byte[] target, int offset) {
        if (length <= Long.BYTES) {
            Bytes.putLong(target, offset, Bytes.getLong(bytes, 0));
        } else {
            Bytes.copyPadded(bytes, 0, target, offset, length);
        }
        return offset + length;
    }

    /** Appends the encoding. */
    public void writeEncoding(ByteWriter output) {
        int start = output.reserveBytes(MAX_WORDS * Long.BYTES);
        output.truncate(copyTo(output.getArray(), start));
    }

    /** {@code tupleLength} includes the header. */
    public static void putTupleHeader(byte[] target, int offset, int tupleLength) {
        target[offset] = TUPLE_TAG;
        target[offset + 1] = (byte) tupleLength;
        target[offset + 2] = (byte) (tupleLength >>> Byte.SIZE);
    }

    /** Copies an encoding to little-endian words, padded with zeros, and returns the index after the last word. */
    public static int copyToWords(byte[] source, int offset, int encodedLength, long[] words, int wordIndex) {
        int end = offset + encodedLength;
        for (; end - offset > Long.BYTES; offset += Long.BYTES) {
            words[wordIndex++] = Bytes.getLong(source, offset);
        }
        words[wordIndex] = Bytes.getPartialWord(source, offset, end - offset);
        return wordIndex + 1;
    }

    /** The arguments are the first and the last 8 bytes, little-endian. */
    public Key setUuid(long first, long second) {
        Bytes.putLong(bytes, 0, first << Byte.SIZE | UUID_TAG);
        Bytes.putLong(bytes, Long.BYTES, second << Byte.SIZE | first >>> (Long.SIZE - Byte.SIZE));
        Bytes.putLong(bytes, 2 * Long.BYTES, second >>> (Long.SIZE - Byte.SIZE));
        length = 1 + KeyText.UUID_BYTES;
        return this;
    }

    /** Whether {@link #setUuid} with the 16 bytes at {@code offset} would give this key. */
    public boolean isUuidAt(byte[] source, int offset) {
        long first = Bytes.getLong(source, offset);
        long second = Bytes.getLong(source, offset + Long.BYTES);
        return Bytes.getLong(bytes, 0) == (first << Byte.SIZE | UUID_TAG)
                && Bytes.getLong(bytes, Long.BYTES) == (second << Byte.SIZE | first >>> (Long.SIZE - Byte.SIZE))
                && bytes[2 * Long.BYTES] == (byte) (second >>> (Long.SIZE - Byte.SIZE));
    }

    private Key setContent(int tag, int headerBytes, byte[] source, int offset, int byteCount) {
        if (byteCount > MAX_CONTENT_BYTES) {
            throw new MalformedDataException("key has " + byteCount + " bytes; the limit is " + MAX_CONTENT_BYTES);
        }
        bytes[0] = (byte) tag;
        bytes[1] = (byte) (byteCount - 1);
        Bytes.copyPadded(source, offset, bytes, headerBytes, byteCount);
        length = headerBytes + byteCount;
        return this;
    }

    /** The length of the encoding that starts at {@code offset}. */
    public static int getEncodedLength(byte[] source, int offset) {
        int tag = source[offset] & 0xFF;
        if (tag < UUID_TAG) {
            return 1 + tag;
        }
        return switch (tag) {
            case UUID_TAG -> 1 + KeyText.UUID_BYTES;
            case EMPTY_BYTES_TAG -> 1;
            case TUPLE_TAG -> (source[offset + 1] & 0xFF) | (source[offset + 2] & 0xFF) << Byte.SIZE;
            case BYTES_TAG, LONG_STRING_TAG -> 3 + (source[offset + 1] & 0xFF);
            default -> 1 + Math.max(0, tag - SHORT_STRING_TAG);
        };
    }

    public boolean isInteger() {
        return getTag() < UUID_TAG;
    }

    public boolean isUuid() {
        return getTag() == UUID_TAG;
    }

    /** Requires {@link #isInteger()}. */
    public long getLong() {
        long zigzag = Bytes.getLong(bytes, 0) >>> Byte.SIZE;
        return Bytes.decodeZigzag(
                length > Long.BYTES
                        ? zigzag | (long) bytes[Long.BYTES] << (Long.SIZE - Byte.SIZE)
                        : zigzag & ((1L << (Byte.SIZE * (length - 1))) - 1));
    }

    /** The value of an integer key that {@link #copyToWords} wrote. */
    public static long decodeLong(long[] words, int offset) {
        long first = words[offset];
        long highByte = (byte) first == Long.BYTES ? words[offset + 1] << (Long.SIZE - Byte.SIZE) : 0;
        return Bytes.decodeZigzag(first >>> Byte.SIZE | highByte);
    }

    public boolean hasSameValue(Key other) {
        return Arrays.equals(bytes, 0, length, other.bytes, 0, other.length);
    }

    public long computeHash() {
        return computeHash(bytes, 0, length);
    }

    /** The hash of an encoding. Key groups use the upper 32 bits, so hash tables should use the lower ones. */
    public static long computeHash(byte[] source, int offset, int encodedLength) {
        long hash = encodedLength * HASH_MULTIPLIER;
        int end = offset + encodedLength;
        if (encodedLength == 1 + KeyText.UUID_BYTES) {
            // Entering the loop costs as much as the rest.
            hash = mixBits(mixBits(hash ^ Bytes.getLong(source, offset)) ^ Bytes.getLong(source, offset + Long.BYTES));
            return mixBits(hash ^ (source[end - 1] & 0xFF));
        }
        for (; end - offset > Long.BYTES; offset += Long.BYTES) {
            hash = mixBits(hash ^ Bytes.getLong(source, offset));
        }
        return mixBits(hash ^ Bytes.getPartialWord(source, offset, end - offset));
    }

    public int computeKeyGroup(int keyGroupCount) {
        return computeKeyGroup(computeHash(), keyGroupCount);
    }

    public static int computeKeyGroup(long hash, int keyGroupCount) {
        return (int) (((hash >>> 32) * keyGroupCount) >>> 32);
    }

    /** The finalizer of SplitMix64, a bijection. */
    private static long mixBits(long value) {
        value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
        return value ^ (value >>> 31);
    }

    /** Appends the UTF-8 text form: a decimal integer, the string, a lowercase UUID for 16 bytes, or hexadecimal. */
    public void writeText(ByteWriter output) {
        int tag = getTag();
        if (tag < UUID_TAG) {
            output.writeDecimal(getLong());
        } else if (tag == UUID_TAG) {
            KeyText.writeUuid(bytes, 1, output);
        } else if (tag == BYTES_TAG) {
            KeyText.writeHex(bytes, 2, length - 2, output);
        } else {
            writeContent(output);
        }
    }

    /** Appends the bytes that were given to {@link #setBytes}. */
    public void writeContent(ByteWriter output) {
        int tag = getTag();
        int headerBytes = tag == BYTES_TAG || tag == LONG_STRING_TAG ? 2 : 1;
        output.writeBytes(bytes, headerBytes, length - headerBytes);
    }

    /** The text form. It is not {@code toString}, so that no key reaches a log by accident. */
    public String formatText() {
        ByteWriter text = new ByteWriter(KeyText.UUID_TEXT_BYTES);
        writeText(text);
        return new String(text.getArray(), 0, text.getLength(), UTF_8);
    }

    private int getTag() {
        return bytes[0] & 0xFF;
    }
}
