package dev.gangway.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionedWriterTest {
    private static final ObjectMapper MAPPER = new ObjectMapper().registerModule(VersionedWriter.MODULE);

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Row(
            int id,
            @Since(8) long count,
            @Since(8) Long boxed,
            @Since(9) boolean flag) {}

    @Since(8)
    record Added(int id) {}

    @Test
    void writesTheOldestVersionThatRepresentsEveryNestedValue() throws IOException {
        Row unset = new Row(1, 0, null, false);

        assertThat(encodeValue(unset)).isEqualTo("7 [1]");
        assertThat(encodeValue(List.of(unset, new Row(2, 0, 0L, false)))).isEqualTo("8 [[1,0,null],[2,0,0]]");
        assertThat(encodeValue(new Row(3, 0, null, true))).isEqualTo("9 [3,0,null,true]");
        assertThat(MAPPER.readValue("[1]", Row.class)).isEqualTo(unset);
    }

    @Test
    void addedRecordAlwaysNeedsItsVersion() throws IOException {
        assertThat(encodeValue(new Added(0))).isEqualTo("8 {\"id\":0}");
    }

    private static String encodeValue(Object value) throws IOException {
        VersionedWriter.Encoding encoding = new VersionedWriter(MAPPER.writer()).encodeValue(value);
        return encoding.version() + " " + new String(encoding.bytes(), UTF_8);
    }
}
