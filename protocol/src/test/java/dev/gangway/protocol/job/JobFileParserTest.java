package dev.gangway.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobFileParserTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Event", "fields": [
              {"name": "event_id", "type": "string"}, {"name": "card_id", "type": ["null", "long"]},
              {"name": "amount", "type": "double"}, {"name": "event_time", "type": "long"}]}
            """;
    private static final String JOB = """
            name: velocity
            parallelism: 5
            source:
              topic: events
              schema: event.avsc
              event_time: event_time
            deduplicate:
              key: event_id
              retention: 5m
            windows:
              - key: card_id
                sizes: [10s, 1m]
                slide: 100ms
                output: counts
            """;

    @TempDir
    Path directory;

    @BeforeEach
    void writeSchema() throws IOException {
        Files.writeString(directory.resolve("event.avsc"), SCHEMA);
    }

    private JobSpec parseText(String text) throws IOException, JobFileException {
        return JobFileParser.parseJobFile(Files.writeString(directory.resolve("job.yaml"), text));
    }

    @Test
    void readsTheRetentionOfEachOutput() throws Exception {
        String text = JOB + "    output_retention_bytes: 2GiB\nexceptions: {output: errors, output_retention: 7d}\n";
        assertThat(parseText(text).outputRetentions())
                .containsExactly(
                        new OutputRetention("counts", null, 2L << 30),
                        new OutputRetention("errors", 604_800_000L, null));
        assertThatThrownBy(() -> parseText(text.replace("2GiB", "much")))
                .hasMessageContaining("windows[0].output_retention_bytes");
        assertThatThrownBy(() -> parseText(JOB.replace("5m", "5m\n  output_retention: 1h")))
                .hasMessageContaining("missing field 'output'");
    }

    @Test
    void appliesDefaults() throws Exception {
        assertThat(parseText(JOB))
                .isEqualTo(new JobSpec(
                        "velocity",
                        5,
                        3,
                        80,
                        new SourceBuilder("events", JobSpec.Format.AVRO)
                                .setSchema(SCHEMA)
                                .setEventTimeField("event_time")
                                .setMaxOutOfOrdernessMs(500)
                                .setMaxClockSkewMs(60_000)
                                .setProducerTimeoutMs(2000)
                                .setFailoverTimeoutMs(75_000)
                                .setMode(JobSpec.Mode.LIVE)
                                .setStartFromMs(JobSpec.Source.EARLIEST)
                                .buildSource(),
                        new JobSpec.Deduplicate("event_id", 300_000, null),
                        List.of(new JobSpec.Window(
                                1,
                                "card_id",
                                List.of(10_000L, 60_000L),
                                List.of("count_10s", "count_1m"),
                                100,
                                JobSpec.Emit.ON_EVENT,
                                "counts")),
                        "velocity-exceptions"));
    }

    @Test
    void readsCorrections() throws Exception {
        assertThat(parseText(JOB + "corrections: {output: fixes, max_lateness: 30s}")
                        .corrections())
                .isEqualTo(new Corrections("fixes", true, 30_000));
        assertThat(parseText(JOB + "corrections: {max_lateness: 0}").corrections())
                .isEqualTo(new Corrections("velocity-corrections", false, 0));
        assertThat(parseText(JOB.replace("5m", "20s")).buildMaxLateness().currentMs())
                .isEqualTo(20_000);
        assertThat(parseText(JOB.replace("5m", "1h")).buildMaxLateness().currentMs())
                .isEqualTo(300_000);
        // The coordinator chooses another default name.
        assertThat(parseText(JOB.replace("counts", "velocity-corrections")).windows())
                .hasSize(1);
    }

    @Test
    void refusesInvalidCorrections() throws Exception {
        assertThatThrownBy(() -> parseText(JOB + "corrections: {output: counts}"))
                .hasMessageContaining("corrections.output: topic 'counts' is already used by windows[0].output");
        assertThatThrownBy(() -> parseText(JOB + "corrections: {output: a/b}"))
                .hasMessageContaining("corrections.output: expected a topic name");
        assertThatThrownBy(() -> parseText(JOB + "corrections: {max_lateness: 6m}"))
                .hasMessageContaining("corrections.max_lateness: expected at most deduplicate.retention=300000ms");
        String withoutWindows = JOB.substring(0, JOB.indexOf("windows:")) + "  output: unique\n";
        assertThat(parseText(withoutWindows).corrections()).isNull();
        assertThatThrownBy(() -> parseText(withoutWindows + "corrections: {output: fixes}"))
                .hasMessageContaining("corrections: only a job with windows has corrections");
    }

    @Test
    void readsExampleJob() throws Exception {
        JobSpec job = JobFileParser.parseJobFile(Path.of("../examples/card-velocity.yaml"));
        assertThat(job.parallelism() * job.countStages()).isEqualTo(600);
        assertThat(job.maxParallelism()).isEqualTo(600);
    }

    @Test
    void readsOptionalSourceFields() throws Exception {
        String fields = """
                source:
                  format: json
                  max_out_of_orderness: 0
                  max_clock_skew: 2 min
                  producer_timeout: 1h
                  failover_timeout: 1d
                  mode: backfill
                  start_from: 1970-01-01T01:00:01+01:00
                """;
        assertThat(parseText(JOB.replace("source:\n", fields)).source())
                .isEqualTo(new SourceBuilder("events", JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .setMaxOutOfOrdernessMs(0)
                        .setMaxClockSkewMs(120_000)
                        .setProducerTimeoutMs(3_600_000)
                        .setFailoverTimeoutMs(86_400_000)
                        .setMode(JobSpec.Mode.BACKFILL)
                        .setStartFromMs(1000)
                        .buildSource());
    }

    @Test
    void ignoresByteOrderMarksAndCarriageReturns() throws Exception {
        JobSpec expected = parseText(JOB);
        Files.writeString(directory.resolve("event.avsc"), "\uFEFF" + SCHEMA);
        assertThat(parseText("\uFEFF" + JOB.replace("\n", "\r\n"))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    parallelism: 5  | paralelism: 5     | line 2: paralelism: unknown field; did you mean 'parallelism'?
                    parallelism: 5  | parallelism: many | line 2: parallelism: expected a whole number
                    parallelism: 5  | parallelism: 0    | line 2: parallelism: expected 1 to 4096; found 0
                    parallelism: 5  | replicas: 3       | line 2: replicas: expected 1 to 2; found 3
                    parallelism: 5  | name: other       | line 2: name: duplicate field
                    name: velocity  | name: a/b         | line 1: name: expected up to 128 letters
                    topic: events   | mode: live        | line 3: source: missing field 'topic'
                    topic: events   | topic: a: b       | line 4: invalid YAML
                    event.avsc      | other.avsc        | line 5: source.schema: cannot read 'other.avsc'
                    event.avsc      | job.yaml          | line 5: source.schema: invalid Avro schema
                    schema: event.avsc | mode: live     | line 3: source.schema: missing
                    schema: event.avsc | format: jsno   | line 5: source.format: unknown value 'jsno'; did you mean 'json'?
                    time: event_time | time: amount     | line 6: source.event_time: expected a long
                    key: event_id   | key: amount       | line 8: deduplicate.key: expected an int
                    retention: 5m   | retention: 5      | line 9: deduplicate.retention: expected a duration
                    retention: 5m   | retention: -5m    | line 9: deduplicate.retention: expected a duration
                    retention: 5m   | retention:        | line 9: deduplicate.retention: expected a duration
                    retention: 5m   | retention: 99999999999d | line 9: deduplicate.retention: expected 1ms to 3650d
                    key: card_id    | key: cardid       | line 11: windows[0].key: the schema has no field 'cardid'; did you
                    [10s, 1m]       | 10s               | line 12: windows[0].sizes: expected a list; found '10s'
                    [10s, 1m]       | []                | line 12: windows[0].sizes: expected 1 to 16 sizes
                    [10s, 1m]       | [60s, 1m]         | line 12: windows[0].sizes[1]: duplicate size
                    [10s, 1m]       | [250ms]           | line 12: windows[0].sizes[0]: size=250ms must be a multiple
                    slide: 100ms    | slide: 0ms        | line 13: windows[0].slide: expected 1ms
                    output: counts  | output: events    | line 14: windows[0].output: topic 'events' is already used
                    """)
    void namesFileLineAndField(String original, String replacement, String expected) {
        assertThatThrownBy(() -> parseText(JOB.replace(original, replacement)))
                .isInstanceOf(JobFileException.class)
                .hasMessageContaining("job.yaml: " + expected);
    }

    @Test
    void refusesMissingEmptyAndOversizedFiles() {
        assertThatThrownBy(() -> JobFileParser.parseJobFile(directory.resolve("none.yaml")))
                .hasMessageEndingWith("none.yaml: no such file");
        assertThatThrownBy(() -> parseText("# comment")).hasMessageContaining("empty");
        assertThatThrownBy(() -> parseText(JOB + "#".repeat(300_000))).hasMessageContaining("exceeds the limit");
    }

    @ParameterizedTest
    @CsvSource({
        "'', name",
        "'', source",
        "'', windows",
        "'', exceptionsTopic",
        "/source, format",
        "/deduplicate, keyField",
        "/windows/0, sizesMs",
        "/windows/0, countFields",
        "/windows/0, emit"
    })
    void validatorRefusesNullInDeserializedSpec(String pointer, String field) throws Exception {
        ObjectMapper mapper = new ObjectMapper();
        ObjectNode tree = mapper.valueToTree(parseText(JOB));
        ((ObjectNode) tree.at(pointer)).putNull(field);
        JobSpec job = mapper.treeToValue(tree, JobSpec.class);
        assertThatThrownBy(() -> JobSpecValidator.validateSpec(job))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageEndingWith("missing");
    }
}
