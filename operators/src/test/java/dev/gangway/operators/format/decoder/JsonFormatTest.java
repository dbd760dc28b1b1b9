package dev.gangway.operators.format.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.encoder.CountRows;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonFormatTest {
    private static final ObjectMapper JACKSON =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final JobSpec job = SourceJobs.createJsonJob();
    private final EventDecoder decoder = EventDecoder.createDecoder(job);

    private DecodedEvent decodeEvent(String card, String time) {
        byte[] value = ("{\"id\": 1, \"card\": " + card + ", \"time\": " + time + "}").getBytes(UTF_8);
        return decoder.decodeValue(value, 0, value.length);
    }

    @Test
    void acceptsExactlyWhatJacksonAccepts() {
        byte[] template = """
                {"a": [1, -0.5e+3, {"b": null, "c": [true, false, []]}, {}], "text": "caf\u00e9 \\n \\u00e9 \\" long enough",
                 "id": "abc", "c\\u0061rd": 42, "time": 17}""".getBytes(UTF_8);
        byte[] alphabet = "{}[]\",:\\ 019-+.eEutn\t\0\u007f\u00e9".getBytes(UTF_8);
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int trial = 0; trial < 50_000; trial++) {
            byte[] value = template.clone();
            for (int count = random.nextInt(3); count > 0; count--) {
                value[random.nextInt(value.length)] = alphabet[random.nextInt(alphabet.length)];
            }
            int length = trial % 10 == 0 ? random.nextInt(value.length) : value.length;
            JsonNode expected = parseWithJackson(value, length);
            try {
                DecodedEvent event = decoder.decodeValue(value, 0, length);
                assertThat(event.getId().formatText())
                        .isEqualTo(expected.path("id").asText(null));
                acceptedCount++;
            } catch (MalformedDataException e) {
                boolean valid =
                        expected.path("id").isTextual() && expected.path("time").isNumber();
                assertThat(valid).as(e.getDetail()).isFalse();
            }
        }
        assertThat(acceptedCount).isBetween(15_000, 35_000);
    }

    private static JsonNode parseWithJackson(byte[] value, int length) {
        try {
            return JACKSON.readTree(
                    UTF_8.newDecoder().decode(ByteBuffer.wrap(value, 0, length)).toString());
        } catch (IOException e) {
            return JACKSON.missingNode();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"42", "\"42\"", "\"\\u00342\""})
    void numberEqualsString(String card) {
        assertThat(decodeEvent(card, "0").getWindowKey(0).hasSameValue(new Key().setLong(42)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "true", "4.2", "[42]", "{}", "\"\\ud800\""})
    void otherValueIsAMissingWindowKeyAndAMalformedId(String json) {
        assertThat(decodeEvent(json, "0").getWindowKey(0).isMissing()).isTrue();
        byte[] value = ("{\"id\": " + json + ", \"card\": 1, \"time\": 0}").getBytes(UTF_8);
        assertThatThrownBy(() -> decoder.decodeValue(value, 0, value.length)).hasMessageStartingWith("field id: ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    "1700000000123"                   | 1700000000123
                    1700000000123.9                   | 1700000000123
                    1.7e12                            | 1700000000000
                    99999999999999999999              | 9223372036854775807
                    -9223372036854775808              | -9223372036854775808
                    "1970-01-01T00:00:01.5Z"          | 1500
                    "1970-01-01 01:00:01.123999+0100" | 1123
                    "1969-12-31t23:00-01"             | 0
                    "1970-01-01 00:00:01 UTC"         | 1000
                    "1970-01-01 01:00:01,5 +0100 CET" | 1500
                    "1970-01-01T01:00:01GMT+01:00"    | 1000
                    "1970-01-01T01:00+01:00[Europe/Paris]" | 0
                    "19700101T000001Z"                | 1000
                    """)
    void parsesTime(String time, long expectedMs) {
        assertThat(decodeEvent("1", time).getEventTimeMs()).isEqualTo(expectedMs);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "NaN",
                "2024-01-31T23:59:00",
                "2024-01-31T23:59:60Z",
                "2024-02-30T23:59:00Z",
                "2024-01-31T23:59:00Zx",
                "2024-01-31T23:59:00.1234567890Z",
                "2024-01-31 23:59:00 EST",
                "2024-01-31"
            })
    void refusesOtherTimesWhateverIsCached(String time) {
        decodeEvent("1", "\"2024-01-31T23:59:00Z\"");
        assertThatThrownBy(() -> decodeEvent("1", '"' + time + '"')).hasMessageStartingWith("field time: expected");
    }

    @Test
    void cachedIsoTimesAgreeWithTheLibrary() {
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            Instant time = Instant.ofEpochSecond(random.nextInt(400) - 200, random.nextInt(1_000_000_000));
            String text =
                    time.atOffset(ZoneOffset.ofHours(random.nextInt(5) - 2)).toString();
            assertThat(decodeEvent("1", '"' + text + '"').getEventTimeMs()).isEqualTo(time.toEpochMilli());
        }
    }

    @Test
    void boundsNesting() {
        assertThatThrownBy(() -> decodeEvent("[".repeat(100_000), "0")).hasMessageContaining("nested");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-42", "\"caf\u00e9\"", "\"a\\\"b\\\\c\\n\""})
    void countRowRepeatsTheKey(String card) {
        Key key = decodeEvent(card, "0").getWindowKey(0);
        assertThat(new String(CountRows.encodeValue(job, key, 1000, 2), UTF_8))
                .isEqualTo("{\"card\":" + card + ",\"window_end\":1000,\"count_10s\":2}");
    }

    @Test
    void acceptsAByteOrderMarkAndAZoneName() {
        for (String text : List.of("\uFEFF{\"id\":1,\"time\":0}", "{\"id\":1,\"time\":\"1970-01-01 00:00:00 UTC\"}")) {
            byte[] value = text.getBytes(UTF_8);
            assertThat(decoder.decodeValue(value, 0, value.length).getEventTimeMs())
                    .isZero();
        }
    }

    @Test
    void integerKeyThatADoubleWouldRoundIsAString() {
        assertThat(new String(CountRows.encodeValue(job, new Key().setLong(1L << 53), 1, 2), UTF_8))
                .contains(":\"9007199254740992\",");
    }
}
