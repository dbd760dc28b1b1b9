package dev.gangway.worker.lookup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.cluster.LookupRoute;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyParserTest {
    private static final String UUID_TEXT = "00112233-4455-6677-8899-aabbccddeeff";

    /** An empty type stands for a JSON job. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "long"                                  | -42                                  | -42
            "string"                                | a:b c                                | a:b c
                                                    | 007                                  | 007
            "bytes"                                 | 00FFa0                               | 00ffa0
            {"type":"fixed","name":"Id","size":16}  | 00112233-4455-6677-8899-aabbccddeeff | 00112233-4455-6677-8899-aabbccddeeff
            {"type":"string","logicalType":"uuid"}  | 00112233445566778899AABBCCDDEEFF     | 00112233-4455-6677-8899-aabbccddeeff
            """)
    void textIsTheRecordKeyOfItsKey(String type, String text, String expectedText) {
        assertThat(parseKey(text.getBytes(UTF_8), type).formatText()).isEqualTo(expectedText);
    }

    @Test
    void typeDecidesWhetherTextIsBinary() {
        assertThat(parseKey("12".getBytes(UTF_8), "\"bytes\"")
                        .hasSameValue(new Key().setBytes(new byte[] {0x12}, 0, 1)))
                .isTrue();
        assertThat(parseKey("12".getBytes(UTF_8), "\"string\"").hasSameValue(new Key().setLong(12)))
                .isTrue();
    }

    @Test
    void compositeKeyIsTheEncodingsOfItsParts() {
        ByteWriter content = new ByteWriter(8);
        new Key().setLong(7).writeEncoding(content);
        new Key().setString(UUID_TEXT).writeEncoding(content);
        Key expected = new Key().setBytes(content.getArray(), 0, content.getLength());

        for (String first : List.of("7", "\"7\"")) {
            byte[] text = ("[" + first + ", \"" + UUID_TEXT + "\"]").getBytes(UTF_8);
            assertThat(parseKey(text, "\"long\"", null).hasSameValue(expected)).isTrue();
        }
    }

    @Test
    void errorNamesTheCauseAndNotTheKey() {
        assertRefused("4111x", "decimal integer", "\"long\"");
        assertRefused("04111", "decimal integer", "\"int\"");
        assertRefused("4111x1", "hexadecimal", "\"bytes\"");
        assertRefused("4111", "must have 3 bytes", "{\"type\":\"fixed\",\"name\":\"Id\",\"size\":3}");
        assertRefused("4111".repeat(65), "the limit is 256", "\"string\"");
        assertRefused("4111\u00ff", "UTF-8", "\"string\"");
        for (String text : List.of("4111", "[4111]", "[4111, null]", "[4111, 1] 2", "[4111,", "")) {
            assertRefused(text, "JSON array", "\"long\"", "\"long\"");
        }
    }

    private static void assertRefused(String text, String cause, String... types) {
        assertThatThrownBy(() -> parseKey(text.getBytes(ISO_8859_1), types))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining(cause)
                .hasMessageNotContaining("4111");
    }

    private static Key parseKey(byte[] text, String... types) {
        List<LookupRoute.KeyField> fields = Arrays.stream(types)
                .map(type -> new LookupRoute.KeyField("field", type))
                .toList();
        Key key = new Key();
        new KeyParser(new LookupRoute.Layout(fields, List.of()).toRowLayout().keyFields()).parseKey(text, key);
        return key;
    }
}
