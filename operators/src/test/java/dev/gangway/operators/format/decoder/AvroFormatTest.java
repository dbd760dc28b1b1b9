package dev.gangway.operators.format.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.avro.AvroTranscoderTest;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.encoder.CountRows;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.JobSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvroFormatTest {
    private static final String ALL_TYPES = """
            {'type': 'record', 'name': 'Other', 'fields': [
              {'name': 'a', 'type': 'null'}, {'name': 'b', 'type': 'boolean'}, {'name': 'c', 'type': 'int'},
              {'name': 'd', 'type': 'float'}, {'name': 'e', 'type': 'double'}, {'name': 'f', 'type': 'bytes'},
              {'name': 'g', 'type': {'type': 'map', 'values': {'type': 'array', 'items': ['string', 'long']}}},
              {'name': 'h', 'type': {'type': 'enum', 'name': 'E', 'symbols': ['X', 'Y']}},
              {'name': 'i', 'type': {'type': 'fixed', 'name': 'F', 'size': 3}},
              {'name': 'j', 'type': ['null', 'Other']}]}
            """;

    private static String createSchema(String otherType, String cardType, String timeType) {
        return ("{'type': 'record', 'name': 'Event', 'fields': [{'name': 'other', 'type': " + otherType
                        + "}, {'name': 'card', 'type': " + cardType + "}, {'name': 'id', 'type': 'long'},"
                        + "{'name': 'time', 'type': " + timeType + "}]}")
                .replace('\'', '"');
    }

    private static DecodedEvent decodeHex(EventDecoder decoder, String hex) {
        byte[] value = HexFormat.of().parseHex(hex.replace(" ", ""));
        return decoder.decodeValue(value, 0, value.length);
    }

    private static EventDecoder createDecoder(String schema) {
        return EventDecoder.createDecoder(SourceJobs.createAvroJob(schema));
    }

    @Test
    void skipsRecursiveRecordsInsideNestedArrays() {
        String nestedType =
                "{'type':'record','name':'N','fields':[{'name':'a','type':'long'},{'name':'children','type':"
                        + "{'type':'array','items':".repeat(450) + "'N'" + "}".repeat(451) + "]}";
        EventDecoder decoder = createDecoder(createSchema(nestedType, "'long'", "'long'"));
        String nestedHex = HexFormat.of().formatHex(AvroTranscoderTest.encodeNestedDatum(199, 450));

        assertThat(decodeHex(decoder, nestedHex + "02 04 06").getEventTimeMs()).isEqualTo(3);
    }

    @Test
    void agreesWithTheAvroLibraryOnEveryType() throws IOException {
        Schema schema = new Schema.Parser().parse(createSchema(ALL_TYPES, "'string'", "'long'"));
        EventDecoder decoder = createDecoder(schema.toString());
        Random random = new Random(1);
        for (Object datum : new RandomData(schema, 500, 1)) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            Encoder encoder = random.nextBoolean()
                    ? EncoderFactory.get().binaryEncoder(output, null)
                    : EncoderFactory.get().blockingBinaryEncoder(output, null);
            new GenericDatumWriter<>(schema).write(datum, encoder);
            encoder.flush();
            byte[] value = output.toByteArray();

            DecodedEvent event = decoder.decodeValue(value, 0, value.length);
            GenericRecord expected = (GenericRecord) datum;
            assertThat(event.getId().getLong()).isEqualTo(expected.get("id"));
            assertThat(event.getWindowKey(0).formatText())
                    .isEqualTo(expected.get("card").toString());
            assertThat(event.getEventTimeMs()).isEqualTo(expected.get("time"));
            assertThatThrownBy(() -> decoder.decodeValue(value, 0, random.nextInt(value.length)))
                    .isInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> decoder.decodeValue(Arrays.copyOf(value, value.length + 1), 0, value.length + 1))
                    .hasMessageContaining("1 trailing bytes");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    'int'                                               | 53       | -42  | 53
                    ['null', 'long']                                    | 02 54    | 42   | 54
                    ['string', 'null']                                  | 00043432 | 42   | 043432
                    'bytes'                                             | 04 00ff  | 00ff | 0400ff
                    {'type': 'fixed', 'name': 'F', 'size': 2}           | 00ff     | 00ff | 00ff
                    {'type': 'enum', 'name': 'E', 'symbols': ['X','Y']} | 02       | Y    | 02
                    """)
    void countRowKeepsTheTypeOfTheKey(String cardType, String inputHex, String expectedText, String expectedHex) {
        JobSpec job = SourceJobs.createAvroJob(createSchema("'null'", cardType, "'long'"));
        Key key = decodeHex(EventDecoder.createDecoder(job), inputHex + "02 04").getWindowKey(0);

        assertThat(key.formatText()).isEqualTo(expectedText);
        assertThat(HexFormat.of().formatHex(CountRows.encodeValue(job, key, 3, 4)))
                .isEqualTo(expectedHex + "0608");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    {'type': 'long', 'logicalType': 'timestamp-micros'}           | 9e1f     | 1
                    {'type': 'long', 'logicalType': 'timestamp-nanos'}            | 01       | -1
                    ['null', {'type': 'long', 'logicalType': 'timestamp-millis'}] | 02 54    | 42
                    'string'                                                      | 04 3432  | 42
                    """)
    void convertsTimeToMilliseconds(String timeType, String hex, long expectedMs) {
        EventDecoder decoder = createDecoder(createSchema("'null'", "'long'", timeType));
        assertThat(decodeHex(decoder, "02 02" + hex).getEventTimeMs()).isEqualTo(expectedMs);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    'boolean'                          | 02                   | boolean is neither 0 nor 1
                    'int'                              | 8080808010           | int exceeds 32 bits
                    'long'                             | ffffffffffffffffff02 | varint exceeds 64 bits
                    'string'                           | 04 c080              | invalid UTF-8
                    'bytes'                            | 01                   | negative length
                    'bytes'                            | feffffffffffffff7f   | truncated data
                    ['null', 'long']                   | 04                   | union branch index is out of range
                    {'type': 'array', 'items': 'long'} | feffffffffffffff7f   | truncated data
                    """)
    void validatesUnusedFields(String type, String hex, String expectedDetail) {
        EventDecoder decoder = createDecoder(createSchema(type, "'long'", "'long'"));
        assertThatThrownBy(() -> decodeHex(decoder, hex + "020202")).hasMessage("field other: " + expectedDetail);
    }

    @Test
    void boundsWorkForEmptyElementsAndRecursion() {
        EventDecoder nulls = createDecoder(createSchema("{'type': 'array', 'items': 'null'}", "'long'", "'long'"));
        assertThat(decodeHex(nulls, "feffffffffffffff7f 00 020254").getEventTimeMs())
                .isEqualTo(42);

        String list = "{'type': 'record', 'name': 'L', 'fields': [{'name': 'next', 'type': ['null', 'L']}]}";
        EventDecoder recursive = createDecoder(createSchema(list, "'long'", "'long'"));
        assertThatThrownBy(() -> decodeHex(recursive, "02".repeat(100_000))).hasMessageContaining("nested");
    }

    @Test
    void nullOrOversizedWindowKeyIsMissing() {
        EventDecoder decoder = createDecoder(createSchema("'null'", "['null', 'bytes']", "['null', 'long']"));
        assertThat(decodeHex(decoder, "00 54 0202").getWindowKey(0).isMissing()).isTrue();
        assertThat(decodeHex(decoder, "02 8004" + "00".repeat(256) + "54 0202")
                        .getWindowKey(0)
                        .isMissing())
                .isFalse();
        assertThat(decodeHex(decoder, "02 8204" + "00".repeat(257) + "54 0202")
                        .getWindowKey(0)
                        .isMissing())
                .isTrue();
        assertThatThrownBy(() -> decodeHex(decoder, "00 54 00")).hasMessage("field time: value is null");
        assertThat(decoder.getReadableId().getLong()).isEqualTo(42);
    }

    private static String decodeCard(EventDecoder decoder, byte[] card) {
        return decodeHex(
                        decoder,
                        "%02x".formatted(2 * card.length) + HexFormat.of().formatHex(card) + "0202")
                .getWindowKey(0)
                .formatText();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "6F1C2A9E-3B7D-4E15-9A42-0C8D5E7F1B01",
                "6f1c2a9e3b7d4e159a420c8d5e7f1b01",
                "{6f1c2a9e-3b7d-4e15-9a42-0c8d5e7f1b01}"
            })
    void uuidHasOneKey(String spelling) {
        String schema = createSchema("'null'", "{'type': 'string', 'logicalType': 'uuid'}", "'long'");
        byte[] card = spelling.getBytes(UTF_8);
        assertThat(decodeCard(createDecoder(schema), card)).isEqualTo("6f1c2a9e-3b7d-4e15-9a42-0c8d5e7f1b01");
        assertThat(decodeCard(createDecoder(createSchema("'null'", "'string'", "'long'")), card))
                .isEqualTo(spelling);
    }

    @ParameterizedTest
    @CsvSource({"000001, 01", "0080, 0080", "ffff80, 80", "ff7f, ff7f", "0000, 00"})
    void decimalKeyHasNoRedundantSignBytes(String inputHex, String expectedHex) {
        String schema = createSchema("'null'", "{'type': 'bytes', 'logicalType': 'decimal', 'precision': 9}", "'long'");
        assertThat(decodeCard(createDecoder(schema), HexFormat.of().parseHex(inputHex)))
                .isEqualTo(expectedHex);
    }

    @Test
    void datumMayEndBeforeOptionalFields() {
        String schema = SchemaBuilder.record("Event")
                .fields()
                .requiredLong("id")
                .requiredLong("time")
                .optionalString("note")
                .name("card")
                .type()
                .longType()
                .longDefault(9)
                .endRecord()
                .toString();
        EventDecoder decoder = createDecoder(schema);
        assertThat(decodeHex(decoder, "02 02 00 54").getWindowKey(0).getLong()).isEqualTo(42);
        assertThat(decodeHex(decoder, "02 02").getWindowKey(0).getLong()).isEqualTo(9);
        assertThatThrownBy(() -> decodeHex(decoder, "02 02 02")).hasMessage("field note: truncated data");
    }
}
