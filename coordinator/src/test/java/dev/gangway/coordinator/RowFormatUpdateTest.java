package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.gangway.coordinator.lifecycle.RowSchemas;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stage whose rules change keeps its topic if the topic's consumers can decode the old and the new rows. */
class RowFormatUpdateTest {
    private static final String SCHEMA = SchemaBuilder.record("Event")
            .fields()
            .requiredLong("card")
            .requiredLong("amount")
            .requiredLong("fee")
            .endRecord()
            .toString();
    private static final String FIRST_RULES = "aggregates: [{name: spent, function: sum, field: amount}]";

    @TempDir
    Path directory;

    private JobSpec parseJob(String format, String rules) throws Exception {
        Files.writeString(directory.resolve("event.avsc"), SCHEMA);
        String source =
                switch (format) {
                    case "json" -> "format: json";
                    case "raw" -> "schema: event.avsc";
                    default -> "schema: event.avsc, schema_registry: 'http://registry'";
                };
        return JobFileParser.parseJobFile(Files.writeString(
                directory.resolve("job.yaml"),
                "{name: job, parallelism: 1, source: {topic: in, %s}, windows: [{key: card, sizes: [1s], slide: 1s, output: out, %s}]}"
                        .formatted(source, rules)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            json     | aggregates: [{name: spent, function: max, field: fee, scale: 2}], include: [fee]      |
            raw      | aggregates: [{name: spent, function: sum, field: fee, where: fee > 1}], where: fee > 0 |
            raw      | having: count_1s > 1                                                                  | does not name its fields
            raw      | aggregates: [{name: spent, function: sum, field: amount, scale: 2}]                   | type of field spent_1s
            registry | having: count_1s > 1                                                                  |
            registry | aggregates: [{name: highest, function: max, field: amount}]                           |
            registry | aggregates: [{name: spent, function: max, field: amount}]                             | type of field spent_1s
            registry | aggregates: [{name: spent, function: sum, field: amount, scale: 2}]                   | type of field spent_1s
            registry | include: [fee]                                                                        | field fee has no default
            """)
    void updateIsRefusedOnlyForAnIncompatibleRow(String format, String rules, @Nullable String refusal)
            throws Exception {
        JobSpec old = parseJob(format, FIRST_RULES);
        JobSpec update = parseJob(format, rules);
        TopicSchema schema = OutputSchemas.buildCountSchema(old, old.windows().get(0));

        Throwable failure = catchThrowable(() -> RowSchemas.requireCompatibleRows(
                "out", schema, update, update.windows().get(0)));

        if (refusal == null) {
            assertThat(failure).isNull();
        } else {
            assertThat(failure)
                    .isInstanceOf(AdminException.class)
                    .hasMessageContainingAll(refusal, "give the stage a new output");
        }
    }
}
