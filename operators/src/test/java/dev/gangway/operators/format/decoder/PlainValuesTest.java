package dev.gangway.operators.format.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.WriterSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The decoders read usual values in whole words. Each test compares that with the general code, on valid and damaged input. */
class PlainValuesTest {
    private static final int TRIAL_COUNT = 20_000;
    private static final int PADDING_BYTES = 32;
    private static final String SCHEMA = """
            {'type': 'record', 'name': 'Event', 'fields': [
              {'name': 'other', 'type': ['int', 'null']},
              {'name': 'id', 'type': %s},
              {'name': 'card', 'type': ['null', 'long']},
              {'name': 'time', 'type': %s},
              {'name': 'last', 'type': 'long', 'default': 0}%s]}""";
    private static final String FIXED = "{'type': 'fixed', 'name': 'Id', 'size': 16}";

    private final Random random = new Random(1);

    /** A transcoder, which a further field of the writer requires, validates every field by itself. */
    @ParameterizedTest
    @ValueSource(strings = {FIXED, "'string'", "'int'"})
    void avroValuesOfTheJobsOwnSchemaDecodeLikeConvertedOnes(String idType) {
        String timeType = idType.equals(FIXED) ? "'long'" : "{'type': 'long', 'logicalType': 'timestamp-micros'}";
        String schema = SCHEMA.formatted(idType, timeType, "").replace('\'', '"');
        String otherSchema = SCHEMA.formatted(idType, timeType, ", {'name': 'none', 'type': 'null'}")
                .replace('\'', '"');
        WriterSchemas schemas = new WriterSchemas();
        schemas.addEntries(List.of(
                new WriterSchema(1, Long.MIN_VALUE, Long.MIN_VALUE, schema),
                new WriterSchema(2, Long.MIN_VALUE, Long.MIN_VALUE, otherSchema)));
        JobSpec job = SourceJobs.createAvroJob(schema).replaceDecoding(Decoding.createDecoding("http://registry"));
        EventDecoder decoder = new EventDecoders(job, schemas).selectDecoder(0, 0);

        int validCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            ByteWriter datum = new ByteWriter(64);
            datum.writeZigzag(0);
            datum.writeZigzag(drawLong() % Integer.MAX_VALUE);
            String id = writeId(idType, datum);
            long card = drawLong();
            long time = drawLong();
            datum.writeZigzag(1);
            datum.writeZigzag(card);
            datum.writeZigzag(time);
            datum.writeZigzag(drawLong());
            assertThat(describeResult(decoder, SchemaPrefix.addPrefix(1, datum.toByteArray())))
                    .isEqualTo(id + " " + card + " " + (idType.equals(FIXED) ? time : Math.floorDiv(time, 1000)));

            byte[] damaged = damageValue(datum.toByteArray(), new byte[] {0, 1, 2, 72, 127, -1, -128, 'a', '-'});
            String expected = describeResult(decoder, SchemaPrefix.addPrefix(2, damaged));
            assertThat(describeResult(decoder, SchemaPrefix.addPrefix(1, damaged)))
                    .isEqualTo(expected);
            validCount += expected.startsWith("malformed") ? 0 : 1;
        }
        assertThat(validCount).isBetween(TRIAL_COUNT / 20, TRIAL_COUNT * 9 / 10);
    }

    private String writeId(String idType, ByteWriter datum) {
        if (idType.equals("'int'")) {
            int id = (int) drawLong();
            datum.writeZigzag(id);
            return Integer.toString(id);
        }
        UUID id = new UUID(random.nextLong(), random.nextLong());
        if (idType.equals(FIXED)) {
            datum.writeLong(Long.reverseBytes(id.getMostSignificantBits()));
            datum.writeLong(Long.reverseBytes(id.getLeastSignificantBits()));
        } else {
            datum.writeZigzag(id.toString().length());
            datum.writeBytes(id.toString().getBytes(UTF_8));
        }
        return id.toString();
    }

    /** A new decoder expects no name, and a space after a number makes it read that digit by digit. */
    @Test
    void compactJsonDecodesLikeJsonWithSpaces() {
        JobSpec job = SourceJobs.createJsonJob();
        EventDecoder decoder = EventDecoder.createDecoder(job);
        int validCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            String text = "{\"id\":%d,\"%s\":%d,\"card\":%d,\"time\":%d}"
                    .formatted(drawLong(), random.nextBoolean() ? "time" : "timer", drawLong(), drawLong(), drawLong());
            byte[] value = damageValue(text.getBytes(UTF_8), "0019-.e\" ".getBytes(UTF_8));
            byte[] spaced = new String(value, UTF_8)
                    .replaceAll("(:-?[0-9]+)([,}])", "$1 $2")
                    .getBytes(UTF_8);

            String expected = describeResult(EventDecoder.createDecoder(job), spaced);
            assertThat(describeResult(decoder, value)).isEqualTo(expected);
            validCount += expected.startsWith("malformed") ? 0 : 1;
        }
        assertThat(validCount).isBetween(TRIAL_COUNT / 10, TRIAL_COUNT * 9 / 10);
    }

    /** Of any length, and mostly positive. */
    private long drawLong() {
        return random.nextInt(8) == 0
                ? random.nextLong() >> random.nextInt(64)
                : random.nextLong() >>> (1 + random.nextInt(63));
    }

    private byte[] damageValue(byte[] value, byte[] alphabet) {
        value[random.nextInt(value.length)] = alphabet[random.nextInt(alphabet.length)];
        return random.nextInt(5) == 0 ? Arrays.copyOf(value, 1 + random.nextInt(value.length)) : value;
    }

    /** The bytes after the value must not matter. */
    private String describeResult(EventDecoder decoder, byte[] value) {
        byte[] padded = Arrays.copyOf(value, value.length + PADDING_BYTES);
        Arrays.fill(padded, value.length, padded.length, (byte) "1,}\0".charAt(random.nextInt(4)));
        try {
            DecodedEvent event = decoder.decodeValue(padded, 0, value.length);
            Key card = event.getWindowKey(0);
            return event.getId().formatText() + " " + (card.isMissing() ? card.getMissingCause() : card.formatText())
                    + " " + event.getEventTimeMs();
        } catch (MalformedDataException e) {
            Key id = decoder.getReadableId();
            return "malformed " + (id == null ? null : id.formatText()) + " " + e.getDetail();
        }
    }
}
