package dev.gangway.verifier.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobReaderTest {
    @Test
    void takesTheSchemaThatTheJobReadsFromItsStatus(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("event.avsc"), formatSchema("card"));
        Path file = Files.writeString(directory.resolve("job.yaml"), "source: {topic: in, schema: event.avsc}");
        Path status = directory.resolve("status.json");
        new ObjectMapper().writeValue(status.toFile(), Map.of("history", Map.of("schema", formatSchema("id", "card"))));

        assertThat(JobReader.readJob(file, null, status).source().schema()).hasToString(formatSchema("id", "card"));
    }

    @Test
    void comparesASuccessorFromItsStart(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("job.yaml"),
                "{source: {topic: in, format: json}, corrections: {max_lateness: 1s},"
                        + " windows: [{key: card, sizes: [1s], slide: 1s, output: counts}]}");
        Path status = Files.writeString(
                directory.resolve("status.json"),
                "{\"predecessor\":{},\"start_ms\":5000,\"history\":{\"rows_after_ms\":{\"counts\":5000}}}");

        Job job = JobReader.readJob(file, null, status);

        assertThat(job.source().startFromMs()).isEqualTo(5_000);
        assertThat(job.windows().get(0).range().containsTime(5_000)).isFalse();
    }

    @Test
    void successorWithoutAnExceptionsSectionHasTheSuccessorOfTheDefaultTopic(@TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(
                directory.resolve("job.yaml"), "{name: job.successor-1, source: {topic: in, format: json}}");
        Path status = Files.writeString(
                directory.resolve("status.json"),
                "{\"predecessor\":{\"topics\":{\"job-exceptions\":\"job-exceptions.successor-2\"}},\"history\":{}}");

        assertThat(JobReader.readJob(file, null).exceptionsTopic()).isEqualTo("job-exceptions.successor-1");
        assertThat(JobReader.readJob(file, null, status).exceptionsTopic()).isEqualTo("job-exceptions.successor-2");
    }

    @Test
    void readsSchemaWithByteOrderMarkAndStartWithSpaces(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("event.avsc"), "\uFEFF" + formatSchema("card"));
        Path file = Files.writeString(
                directory.resolve("job.yaml"),
                "source: {topic: in, schema: event.avsc, start_from: '1970-01-01 00:00:01 UTC'}");

        Job.Source source = JobReader.readJob(file, null).source();

        assertThat(source.schema()).hasToString(formatSchema("card"));
        assertThat(source.startFromMs()).isEqualTo(1000);
    }

    private static String formatSchema(String... fieldNames) {
        var fields = SchemaBuilder.record("Event").fields();
        Stream.of(fieldNames).forEach(fields::requiredLong);
        return fields.endRecord().toString();
    }

    @Test
    void readsExampleJob() throws IOException {
        Job job = JobReader.readJob(Path.of("../examples/card-velocity.yaml"), null);

        assertThat(job.deduplicate()).isEqualTo(new Job.Deduplicate("event_id", 300_000, "unique-authorizations"));
        assertThat(job.windows().get(1))
                .isEqualTo(new Job.Window(
                        "merchant_id",
                        List.of(10_000L, 60_000L),
                        List.of("count_10s", "count_60s"),
                        100,
                        false,
                        "merchant-counts"));
    }

    @Test
    void appliesDefaultsToFileWithByteOrderMark(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("job.yaml"),
                "\uFEFFname: clicks\r\nsource: {topic: in, format: JSON, event_time: at}\r\n");

        assertThat(JobReader.readJob(file, "1970-01-01T00:00:01Z"))
                .isEqualTo(new Job(
                        new Job.Source("in", null, "at", 500, 60_000, 2000, 75_000, false, 1000),
                        null,
                        List.of(),
                        "clicks-exceptions"));
    }

    @Test
    void resolvesAliasesAndMergeKeys(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("job.yaml"), """
                source: {topic: in, format: json}
                windows:
                  - &first {key: card, sizes: [1s], slide: 1s, output: out, where: &approved ok = 1,
                            aggregates: &spend [{name: spent, function: sum, field: amount}]}
                  - {key: card, sizes: [1s], slide: 1s, output: out, where: *approved, aggregates: *spend}
                  - {<<: *first}
                """);

        List<Job.Window> windows = JobReader.readJob(file, null).windows();

        assertThat(windows).hasSize(3).allSatisfy(window -> {
            assertThat(window.rules().aggregates())
                    .extracting(Rules.Aggregate::findField)
                    .containsExactly("amount");
            assertThat(window.rules().where())
                    .usingRecursiveComparison()
                    .isEqualTo(windows.get(0).rules().where());
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            aggregates: spend | wrong type at '.windows[].aggregates'
            were: ok = 1      | unknown or repeated field .windows[].were
            emit: sometimes   | emit is none of
            """)
    void refusesWhatItDoesNotUnderstand(String field, String expectedMessage, @TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(
                directory.resolve("job.yaml"),
                "source: {topic: in, format: json}\nwindows: [{key: card, sizes: [1s], slide: 1s, output: out, " + field
                        + "}]");

        assertThatThrownBy(() -> JobReader.readJob(file, null)).hasMessageContaining(expectedMessage);
    }

    @Test
    void namesMissingField(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("job.yaml"), "source: {format: json}");

        assertThatThrownBy(() -> JobReader.readJob(file, null)).hasMessageContaining("source.topic");
    }
}
