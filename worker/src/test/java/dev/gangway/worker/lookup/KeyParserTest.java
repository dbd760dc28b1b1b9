package dev.gangway.worker.lookup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.decoder.EventDecoder;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** A scorer may derive a key from the bytes or the text in its own event. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"bytes\"",
                "\"string\"",
                "{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":38}",
                "{\"type\":\"fixed\",\"name\":\"F\",\"size\":16,\"logicalType\":\"decimal\",\"precision\":38}",
                "{\"type\":\"string\",\"logicalType\":\"uuid\"}"
            })
    void eventAndLookupHaveOneKeyForEachSpelling(String type) {
        JobSpec job = new JobSpec(
                "job",
                1,
                1,
                1,
                new SourceBuilder("input", JobSpec.Format.AVRO)
                        .setSchema("{\"type\":\"record\",\"name\":\"E\",\"fields\":[{\"name\":\"k\",\"type\":" + type
                                + "}]}")
                        .buildSource(),
                null,
                List.of(new JobSpec.Window(1, "k", List.of(1L), List.of("count_1ms"), 1, JobSpec.Emit.ON_EVENT, "out")),
                "exceptions");
        EventDecoder decoder = EventDecoder.createDecoder(job);
        boolean isText = type.contains("string");
        boolean isFixed = type.contains("fixed");
        Random random = new Random(1);
        for (int count = 0; count < 500; count++) {
            byte[] content = new byte[isFixed || random.nextBoolean() ? 16 : random.nextInt(20)];
            random.nextBytes(content);
            Arrays.fill(content, 0, random.nextInt(content.length + 1), (byte) -random.nextInt(2));
            String text =
                    (random.nextBoolean() ? HexFormat.of() : HexFormat.of().withUpperCase()).formatHex(content);
            ByteWriter datum = new ByteWriter(64);
            if (!isFixed) {
                datum.writeZigzag(isText ? text.length() : content.length);
            }
            datum.writeBytes(isText ? text.getBytes(UTF_8) : content);
            Key expected =
                    decoder.decodeValue(datum.getArray(), 0, datum.getLength()).getWindowKey(0);

            for (String spelling : List.of(text, expected.formatText())) {
                assertThat(parseKey(spelling.getBytes(UTF_8), type).hasSameValue(expected))
                        .as(spelling)
                        .isTrue();
            }
        }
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
        assertRefused("-4111", "hexadecimal", "\"bytes\"");
        assertRefused("[4111, \"\\ud800\"]", "JSON array", "\"long\"", "\"string\"");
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
