package dev.gangway.operators.format.bytes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AsciiWordsTest {
    @Test
    void everyByteIsClassifiedAtEveryIndex() {
        for (int index = 0; index < Long.BYTES; index++) {
            for (int character = 0; character < 256; character++) {
                byte[] bytes = "90817263".getBytes(ISO_8859_1);
                bytes[index] = (byte) character;
                String text = new String(bytes, ISO_8859_1);
                long word = Bytes.getLong(bytes, 0);
                boolean decimal = text.matches("[0-9]+");
                assertThat(AsciiWords.countLeadingDigits(word)).isEqualTo(decimal ? Long.BYTES : index);
                assertThat(AsciiWords.parseDigits(word, index + 1))
                        .isEqualTo(decimal ? Long.parseLong(text.substring(0, index + 1)) : -1);
                assertThat(AsciiWords.parseHexDigits(word))
                        .isEqualTo(text.matches("[0-9a-f]+") ? Long.reverseBytes(Long.parseLong(text, 16) << 32) : -1);
            }
        }
    }
}
