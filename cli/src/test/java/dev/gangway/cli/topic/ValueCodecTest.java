package dev.gangway.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec.Format;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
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

    @Test
    void acceptsNumericStringsIsoTimesDefaultsAndUnknownFields() throws IOException {
        byte[] value = codec.encodeValue("""
                {"id": "000000000000000000000000000000FF", "card": "1", "time": "1970-01-01T01:00:00.002+01:00", "x": 0}
                """);
        assertThat(codec.decodeValue(value))
                .hasToString(EVENT.replace(":3", ":null").replace("true", ""));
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
}
