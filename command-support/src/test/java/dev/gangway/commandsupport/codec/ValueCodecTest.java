package dev.gangway.commandsupport.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec.Format;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueCodecTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Event", "fields": [
              {"name": "id", "type": {"type": "fixed", "name": "Id", "size": 16}},
              {"name": "card", "type": "long"},
              {"name": "time", "type": {"type": "long", "logicalType": "timestamp-millis"}},
              {"name": "note", "type": ["null", "string", "long"]},
              {"name": "tags", "type": {"type": "array", "items": "boolean"}, "default": []}]}
            """;
    private static final String EVENT = """
            {"id":"00000000-0000-0000-0000-0000000000ff","card":1,"time":2,"note":3,"tags":[true]}""";

    private final ValueCodec codec = new ValueCodec(new TopicSchema(Format.AVRO, SCHEMA));

    @Test
    void encodesRawDatumsAndDecodesThemBack() throws IOException {
        byte[] value = codec.encodeValue(EVENT);
        assertThat(HexFormat.of().formatHex(value)).isEqualTo("00".repeat(15) + "ff" + "02" + "04" + "0406" + "020100");
        assertThat(codec.decodeValue(value)).hasToString(EVENT);
    }

    @ParameterizedTest
    @CsvSource({"double, 3648", "double, 1e10", "long, 0010"})
    void hexadecimalStringIsBytesAlthoughANumberPrecedesItInTheUnion(String numberType, String digits)
            throws IOException {
        ValueCodec union = new ValueCodec(new TopicSchema(Format.AVRO, """
                {"type": "record", "name": "Event", "fields": [{"name": "code", "type": ["null", "%s", "bytes"]}]}
                """.formatted(numberType)));

        assertThat(HexFormat.of().formatHex(union.encodeValue("{\"code\": \"" + digits + "\"}")))
                .isEqualTo("0404" + digits);
    }

    @Test
    void acceptsNumericStringsIsoTimesDefaultsAndUnknownFields() throws IOException {
        byte[] value = codec.encodeValue("""
                {"id": "000000000000000000000000000000FF", "card": "1", "time": "1970-01-01T01:00:00.002+01:00", "x": 0}
                """);
        assertThat(codec.decodeValue(value))
                .hasToString(EVENT.replace(":3", ":null").replace("true", ""));
        assertThat(codec.getIgnoredFields()).containsExactly("x");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "card":1, | "card":"4111x",                | field Event.card is invalid; expected long
            "card":1, | "card":4111.5,                 | field Event.card is invalid
            "card":1, | "card":41110000000000000000000,| field Event.card is invalid
            "card":1, | ''                             | field Event.card is missing
            "card":1, | "card":4111 x,                 | not valid JSON
            00ff"     | 411111"                        | field Event.id is invalid; expected UUID
            ]}        | ]}{}                           | not valid JSON
            """)
    void namesTheInvalidFieldButNotItsValue(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> codec.encodeValue(EVENT.replace(original, replacement)))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("4111");
    }

    @Test
    void refusesTruncatedAndExtendedDatums() throws IOException {
        byte[] value = codec.encodeValue(EVENT);
        assertThatThrownBy(() -> codec.decodeValue(Arrays.copyOf(value, 17))).hasMessageContaining("does not match");
        assertThatThrownBy(() -> codec.decodeValue(Arrays.copyOf(value, value.length + 1)))
                .hasMessageContaining("trailing bytes");
    }

    private static ValueCodec createCodec(String type) {
        String schema = "{'type':'record','name':'R','fields':[{'name':'v','type':" + type + "}]}";
        return new ValueCodec(new TopicSchema(
                Format.AVRO,
                schema.replace("DECIMAL", "{'type':'bytes','logicalType':'decimal','precision':12,'scale':2}")
                        .replace(
                                "CARD",
                                "{'type':'record','name':'Card','fields':[{'name':'last4','type':['null','string']}]}")
                        .replace("BANK", "{'type':'record','name':'Bank','fields':[{'name':'iban','type':'string'}]}")
                        .replace('\'', '"')));
    }

    /** An empty expected value means that the input is refused. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DECIMAL                                               | 1250                    | 1250.00
            DECIMAL                                               | "12.50"                 | 12.50
            ['null',DECIMAL]                                      | -12.5                   | -12.50
            DECIMAL                                               | 12.505                  |
            DECIMAL                                               | 12345678901             |
            DECIMAL                                               | 1e999999999             |
            {'type':'fixed','name':'F','size':16,'logicalType':'decimal','precision':30,'scale':1} | 7 | 7.0
            [CARD,BANK]                                           | {"iban":"XX00"}         | {"iban":"XX00"}
            ['null',CARD]                                         | {"iban":"XX00"}         |
            [CARD,{'type':'map','values':'string'}]               | {}                      | {}
            ['float','double']                                    | 1234567.89              | 1234567.89
            ['double','long']                                     | 9007199254740993        | 9007199254740993
            ['boolean','string']                                  | "TRUE"                  | "TRUE"
            ['bytes','string']                                    | "ABCD"                  | "ABCD"
            ['int','bytes']                                       | 999999999999            |
            'float'                                               | 0.1                     | 0.1
            'float'                                               | 1234567.89              |
            'float'                                               | 1e60                    |
            'double'                                              | 9007199254740993        |
            'double'                                              | 0.10000000000000001     | 0.1
            'double'                                              | -0.0                    | -0.0
            'double'                                              | "NaN"                   | "NaN"
            'string'                                              | 12.50                   | "12.50"
            'string'                                              | "\\ud800"               |
            {'type':'map','values':{'type':'array','items':'int'}}| {"b":[1,2],"a":[]}      | {"b":[1,2],"a":[]}
            {'type':'int','logicalType':'date'}                   | "1970-01-03"            | 2
            {'type':'long','logicalType':'time-micros'}           | "00:00:01.5"            | 1500000
            {'type':'long','logicalType':'timestamp-micros'}      | "1970-01-01 00:00:01 UTC" | 1000000
            {'type':'long','logicalType':'local-timestamp-micros'}| "1970-01-01T00:00:01"   | 1000000
            """)
    void keepsAValueOrRefusesIt(String type, String input, @Nullable String expected) throws IOException {
        ValueCodec typed = createCodec(type);
        String line = "{\"v\":" + input + "}";
        if (expected == null) {
            assertThatThrownBy(() -> typed.encodeValue(line)).hasMessageStartingWith("field R.v is invalid; expected");
        } else {
            assertThat(typed.formatValue(typed.encodeValue(line))).isEqualTo("{\"v\":" + expected + "}");
        }
    }

    @Test
    void storesADecimalAsItsUnscaledValue() throws IOException {
        assertThat(createCodec("DECIMAL").encodeValue("{\"v\":12.50}")).containsExactly(4, 0x04, 0xe2);
    }

    @Test
    void jsonNumbersKeepTheirText() throws IOException {
        ValueCodec json = new ValueCodec(new TopicSchema(Format.JSON, null));
        String line = "{\"a\":100.0,\"b\":-0.0,\"c\":1e3,\"d\":0.00000001,\"e\":123456789012345678901234567890}";
        assertThat(json.formatValue(json.encodeValue(line))).isEqualTo(line);
    }

    @Test
    void readsADatumThatEndsBeforeItsOptionalFields() {
        byte[] value = HexFormat.of().parseHex("00".repeat(15) + "ff0204");
        assertThat(codec.formatValue(value))
                .isEqualTo(EVENT.replace(":3", ":null").replace("true", ""));
    }
}
