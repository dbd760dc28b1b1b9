package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordDecoderTest {
    private static final Schema SCHEMA = SchemaBuilder.record("Event")
            .fields()
            .optionalString("id")
            .name("tags")
            .type()
            .array()
            .items()
            .intType()
            .noDefault()
            .requiredLong("time")
            .endRecord();

    private final RecordDecoder json = Decoders.createEventDecoder(null, List.of("id"), "time");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"id":42,"time":1000}                                     | true
            {"x":{"id":[1]},"id":"42","time":"1000"}                  | true
            {"id":42,"time":"1970-01-01T01:00:01+01:00"}              | true
            {"id":42,"time":"1970-01-01T00:00:01"}                    | false
            {"id":42,"time":"1970-01-01 00:00:01 UTC"}                | true
            {"id":42,"time":"1970-01-01 01:00:01,0 +0100 CET"}        | true
            {"id":42,"time":"1970-01-01T00:00:01.Z"}                  | true
            {"id":42,"time":"1970-01-01T00:00:01+00:00Z"}             | true
            {"id":null,"time":1000}                                   | false
            {"id":42,"time":1000}{"id":42,"time":1000}                | false
            {"id":42,"time":1000                                      | false
            [42]                                                      | false
            """)
    void decodesJson(String value, boolean isValid) {
        assertThat(json.decodeValue(value.getBytes(UTF_8))).isEqualTo(isValid);
        if (isValid) {
            assertThat(json.getNumber(Decoders.TIME_INDEX)).isEqualTo(1000);
            assertThat(json.getKey("id").isSameKey(hashText("42", false))).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "02043432 020200 0e, true",
        "02043432 020200 0e 00, false",
        "02043432 020200, false",
        "00 00 0e, false",
        "04 00 0e, false",
        "0202ff 00 0e, false",
        "02feffffff0f, false",
        "'', false"
    })
    void decodesAvro(String hex, boolean isValid) {
        RecordDecoder avro = Decoders.createEventDecoder(SCHEMA, List.of("id"), "time");

        assertThat(avro.decodeValue(HexFormat.of().parseHex(hex.replace(" ", ""))))
                .isEqualTo(isValid);
        if (isValid) {
            assertThat(avro.getNumber(Decoders.TIME_INDEX)).isEqualTo(7);
            assertThat(avro.getKey("id").isSameKey(hashText("42", false))).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0,0,true",
        "0,-0,false",
        "7,007,false",
        "-9223372036854775808,-9223372036854775808,true",
        "-9223372036854775808,9223372036854775808,false"
    })
    void integerEqualsOnlyItsCanonicalText(long value, String text, boolean isSame) {
        KeyHash integer = new KeyHash();
        integer.setInteger(value);

        assertThat(integer.isSameKey(hashText(text, false))).isEqualTo(isSame);
    }

    @Test
    void appliesTheDocumentedLimitsOfJsonValues() {
        assertThat(decodeWithMember("\"" + "x".repeat((1 << 20) - 24) + "\"")).isTrue();
        assertThat(decodeWithMember("\"" + "x".repeat((1 << 20) - 23) + "\"")).isFalse();
        assertThat(decodeWithMember("[".repeat(199) + "]".repeat(199))).isTrue();
        assertThat(decodeWithMember("[".repeat(200) + "]".repeat(200))).isFalse();
        assertThat(decodeWithMember("1".repeat(2000))).isTrue();
        assertThat(decodeWithMember("{\"" + "n".repeat(60_000) + "\":1}")).isTrue();
    }

    /** The value has 22 bytes more than {@code member}. */
    private boolean decodeWithMember(String member) {
        return json.decodeValue(("{\"id\":1,\"time\":1,\"x\":" + member + "}").getBytes(UTF_8));
    }

    @ParameterizedTest
    @CsvSource({"UTF-8, true", "UTF-16LE, false", "UTF-16BE, false", "UTF-32LE, false", "UTF-32BE, false"})
    void readsJsonOnlyAsUtf8(Charset charset, boolean isValid) {
        assertThat(json.decodeValue("{\"id\":1,\"time\":1}".getBytes(charset))).isEqualTo(isValid);
    }

    @ParameterizedTest
    @CsvSource({"a\\ud83d\\ude00, true", "a\\ud83d, false", "\\ude00a, false"})
    void textWithUnpairedSurrogateIsNoKeyOrValue(String text, boolean isValid) {
        RecordDecoder decoder = Decoders.createDecoder(null, List.of("id"), List.of(), List.of("id"));

        assertThat(decoder.decodeValue(("{\"id\":\"" + text + "\"}").getBytes(UTF_8)))
                .isEqualTo(isValid);
        assertThat(Scalars.canInclude(decoder.getValue("id"))).isEqualTo(isValid);
    }

    @Test
    void sixteenBytesEqualOnlyTheirLowercaseUuid() {
        String hex = "00112233445566778899aabbccddeeff";
        KeyHash bytes = new KeyHash();
        bytes.setBytes(HexFormat.of().parseHex(hex), 16);

        assertThat(bytes.isSameKey(hashText("00112233-4455-6677-8899-aabbccddeeff", true)))
                .isTrue();
        assertThat(bytes.isSameKey(hashText("00112233-4455-6677-8899-AABBCCDDEEFF", true)))
                .isFalse();
        assertThat(bytes.isSameKey(hashText(hex, true))).isFalse();
    }

    private static KeyHash hashText(String text, boolean isBinaryKey) {
        KeyHash hash = new KeyHash();
        hash.setFromKeyText(text.getBytes(UTF_8), isBinaryKey);
        return hash;
    }

    @Test
    void normalizesAUuidAndAcceptsAbsentOptionalFields() {
        Schema schema = SchemaBuilder.record("Event")
                .fields()
                .name("id")
                .type(LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING)))
                .noDefault()
                .optionalLong("terminal")
                .endRecord();
        RecordDecoder avro = Decoders.createEventDecoder(schema, List.of("id"), null);
        // H is the encoding of the length 36.
        assertThat(avro.decodeValue("H6F1C2A9E-3B7D-4E15-9A42-0C8D5E7F1B01".getBytes(UTF_8)))
                .isTrue();
        assertThat(avro.getKey("id").isSameKey(hashText("6f1c2a9e-3b7d-4e15-9a42-0c8d5e7f1b01", false)))
                .isTrue();
    }
}
