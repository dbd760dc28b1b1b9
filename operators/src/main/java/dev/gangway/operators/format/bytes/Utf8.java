package dev.gangway.operators.format.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** UTF-8 validation, which allocates only for text that is not ASCII. */
public final class Utf8 {
    private Utf8() {}

    public static void validateText(byte[] text, int offset, int length) {
        int end = offset + length;
        int index = offset;
        long bits = 0;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            bits |= Bytes.getLong(text, index);
        }
        if (index < end) {
            bits |= Bytes.getPartialWord(text, index, end - index);
        }
        if ((bits & AsciiWords.HIGH_BITS) != 0) {
            try {
                UTF_8.newDecoder().decode(ByteBuffer.wrap(text, offset, length));
            } catch (CharacterCodingException e) {
                throw new MalformedDataException("invalid UTF-8");
            }
        }
    }
}
