package dev.gangway.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.avro.AvroLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroLimitsTest {
    private static String formatRecord(String name, String fields) {
        return ("{'type':'record','name':'" + name + "','fields':[" + fields + "]}").replace('\'', '"');
    }

    private static String formatEvent(String parentField) {
        return formatRecord(
                "Event", "{'name':'card','type':'string','default':''},{'name':'parent'," + parentField + "}");
    }

    /** Field {@code fN} has the record {@code TN} with the fields of {@code fieldFormatter}, and the default {@code {}}. */
    private static String formatRecords(int recordCount, IntFunction<String> fieldFormatter) {
        return formatRecord(
                "Event",
                IntStream.range(0, recordCount)
                        .mapToObj(index -> "{'name':'f" + index + "','default':{},'type':"
                                + formatRecord("T" + index, fieldFormatter.apply(index)) + "}")
                        .collect(Collectors.joining(",")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'type':['Event','null'],'default':{}",
                "'type':['null','Event'],'default':{}",
                "'type':'Event','default':5",
                "'type':['Event','null'],'default':{'parent':null}",
                "'type':{'type':'array','items':'Event'},'default':[{}]",
                "'type':['null',{'type':'map','values':'Event'}],'default':{'key':{}}"
            })
    void recursiveDefaultIsRefusedInAJobAndRequiredElsewhere(String field, @TempDir Path directory) throws IOException {
        assertThat(AvroSchemas.countRequiredFields(AvroSchemas.parseSchema(formatEvent(field))))
                .isEqualTo(2);

        Files.writeString(directory.resolve("event.avsc"), formatEvent(field));
        Path jobFile = Files.writeString(directory.resolve("job.yaml"), """
                name: job
                source: {topic: events, schema: event.avsc}
                windows: [{key: card, sizes: [10s], slide: 1s, output: counts}]
                """);
        assertThatThrownBy(() -> JobFileParser.parseJobFile(jobFile))
                .hasMessageContaining("the default of field 'parent'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'type':['null','Event'],'default':null",
                "'type':['Event','null'],'default':null",
                "'type':['null','Event'],'default':{'parent':null}",
                "'type':{'type':'array','items':'Event'},'default':[]"
            })
    void finiteDefaultOfARecursiveTypeIsValid(String field) {
        Schema schema = AvroSchemas.parseSchema(formatEvent(field));
        assertThat(AvroLimits.findUnboundedDefault(schema)).isNull();
        assertThat(AvroSchemas.countRequiredFields(schema)).isEqualTo(1);
    }

    @Test
    void defaultThatDoublesAtEachLevelIsInvalid() {
        Schema schema = AvroSchemas.parseSchema(formatRecords(
                40,
                index -> index == 0
                        ? ""
                        : "{'name':'a','type':'T%d','default':{}},{'name':'b','type':'T%<d','default':{}}"
                                .formatted(index - 1)));
        assertThat(AvroSchemas.encodeDefault(schema.getField("f39"))).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void longChainOfReferencesIsRefused(int direction) {
        int recordCount = 2_400;
        String text = formatRecords(
                recordCount,
                index -> index + direction < 0 || index + direction == recordCount
                        ? ""
                        : "{'name':'a','type':'T" + (index + direction) + "'}");
        assertThatThrownBy(() -> AvroSchemas.parseSchema(text)).hasMessageContaining("more than 500 levels");
    }
}
