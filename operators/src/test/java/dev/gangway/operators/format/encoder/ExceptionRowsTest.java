package dev.gangway.operators.format.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExceptionRowsTest {
    @Test
    void lateRowNamesTheFieldAndTheLateness() {
        ByteWriter row =
                new ExceptionRows(SourceJobs.createJsonJob()).encodeLateRow(new Key().setLong(42), 990, 1000, 3, 7);

        assertThat(new String(row.toByteArray(), UTF_8)).isEqualTo("""
                {"reason":"late","partition":3,"offset":7,"watermark":1000,"event_id":"42","detail":"time is 10 ms late"}""");
    }

    @Test
    void textIsEscaped() throws IOException {
        String text = "a\"\\\n\u00e9\ud83d\ude00";
        JobSpec job = SourceJobs.createJsonJob();
        ExceptionRows rows = new ExceptionRows(job.replaceSource(
                new SourceBuilder(job.source()).setEventTimeField(text).buildSource()));

        JsonNode late = parseRow(rows.encodeLateRow(new Key().setString(text), 0, 1, 0, 0));
        JsonNode malformed = parseRow(rows.encodeRow(ExceptionRows.Reason.MALFORMED, null, -5, 0, 0, text));

        assertThat(late.get("event_id").asText()).isEqualTo(text);
        assertThat(late.get("detail").asText()).startsWith(text);
        assertThat(malformed.get("event_id").isNull()).isTrue();
        assertThat(malformed.get("watermark").asLong()).isEqualTo(-5);
        assertThat(malformed.get("detail").asText()).isEqualTo(text);
    }

    private static JsonNode parseRow(ByteWriter row) throws IOException {
        return new ObjectMapper().readTree(row.toByteArray());
    }
}
