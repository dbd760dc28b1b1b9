package dev.gangway.operators.format.encoder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.decoder.EventDecoder;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.JobSpec;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SampleEventEncoderTest {
    private static final long EVENT_TIME_MS = 1_800_000_000_123L;
    private static final String NESTED_RECORD = """
            {"type": "record", "name": "Nested", "fields": [
              {"name": "a", "type": "boolean"}, {"name": "b", "type": "float"}, {"name": "c", "type": "double"},
              {"name": "d", "type": {"type": "array", "items": "int"}},
              {"name": "e", "type": {"type": "map", "values": "int"}},
              {"name": "f", "type": {"type": "enum", "name": "Kind", "symbols": ["X", "Y"]}},
              {"name": "g", "type": ["null", "Nested"]}, {"name": "h", "type": ["int", "bytes"]}]}""";

    static Stream<JobSpec> listJobs() {
        String microseconds = "{\"type\": \"long\", \"logicalType\": \"timestamp-micros\"}";
        return Stream.of(
                SourceJobs.createJsonJob(),
                createAvroJob("{\"type\": \"fixed\", \"name\": \"Id\", \"size\": 16}", "\"long\"", "\"null\""),
                createAvroJob("[\"string\", \"null\"]", "\"string\"", NESTED_RECORD),
                createAvroJob("\"int\"", "[\"null\", " + microseconds + "]", "[\"string\", \"null\"]"));
    }

    @ParameterizedTest
    @MethodSource("listJobs")
    void encodesEventsThatTheJobDecodes(JobSpec job) {
        DecodedEvent event = decodeSample(job, 1);

        assertThat(event.getEventTimeMs()).isEqualTo(EVENT_TIME_MS);
        assertThat(event.getId().hasSameValue(decodeSample(job, 1).getId())).isTrue();
        assertThat(event.getId().hasSameValue(decodeSample(job, 2).getId())).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"type\": \"fixed\", \"name\": \"Huge\", \"size\": 1000000000}",
                "{\"type\": \"record\", \"name\": \"Endless\", \"fields\": [{\"name\": \"a\", \"type\": \"Endless\"}]}"
            })
    void refusesASchemaWithoutASmallDatum(String otherType) {
        JobSpec job = createAvroJob("\"long\"", "\"long\"", otherType);

        assertThatThrownBy(() -> decodeSample(job, 1)).isInstanceOf(IllegalArgumentException.class);
    }

    private static DecodedEvent decodeSample(JobSpec job, long id) {
        ByteWriter value = new SampleEventEncoder(job).encodeEvent(id, 7, EVENT_TIME_MS);
        return EventDecoder.createDecoder(job).decodeValue(value.getArray(), 0, value.getLength());
    }

    private static JobSpec createAvroJob(String idType, String timeType, String otherType) {
        return SourceJobs.createAvroJob("""
                {"type": "record", "name": "Event", "fields": [
                  {"name": "id", "type": %s}, {"name": "other", "type": %s},
                  {"name": "card", "type": "long"}, {"name": "time", "type": %s}]}""".formatted(idType, otherType, timeType));
    }
}
