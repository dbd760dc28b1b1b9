package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a schema registry, a field of a topic's rows keeps its type through any sequence of updates. */
class RowSchemaHistoryTest {
    private static final String SUM = "aggregates: [{name: spent, function: sum, field: amount}],";
    private static final String MAX = "aggregates: [{name: spent, function: max, field: amount}],";
    private static final List<String> RULES =
            List.of("", "", SUM, MAX, "aggregates: [{name: spent, function: sum, field: amount, scale: 2}],");

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    @TempDir
    Path directory;

    private JobSpec parseJob(String size, String rules) throws Exception {
        Files.writeString(
                directory.resolve("event.avsc"),
                SchemaBuilder.record("Event")
                        .fields()
                        .requiredLong("card")
                        .requiredLong("amount")
                        .requiredBoolean("spent_1s")
                        .endRecord()
                        .toString());
        return JobFileParser.parseJobFile(Files.writeString(directory.resolve("job.yaml"), """
                name: job
                parallelism: 1
                max_parallelism: 1
                source: {topic: events, schema: event.avsc, schema_registry: 'http://registry'}
                corrections: {max_lateness: 0s}
                windows: [{key: card, sizes: [%s], slide: 1s, %s output: out}]
                """.formatted(size, rules)));
    }

    private void updateJob(JobSpec spec) {
        fixture.updateJob(spec);
        fixture.stopSending("job");
    }

    private String readRefusal(JobSpec spec) {
        return base.readRefusal((service, requestId) -> service.updateJob(new AdminRequest.UpdateJob(requestId, spec)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void updateIsRefusedExactlyIfAFieldHadAnotherType(long seed) throws Exception {
        Random random = new Random(seed);
        List<Schema.Field> earlierFields = new ArrayList<>();
        fixture.submitJob(parseJob("3s", ""));
        for (int step = 0; step < 16; step++) {
            JobSpec spec = parseJob(random.nextBoolean() ? "1s" : "2s", RULES.get(random.nextInt(RULES.size())));
            List<Schema.Field> fields = new Schema.Parser()
                    .parse(OutputSchemas.buildCountSchema(spec, spec.windows().get(0))
                            .schema())
                    .getFields();
            if (fields.stream()
                    .anyMatch(field -> earlierFields.stream()
                            .anyMatch(old -> old.name().equals(field.name())
                                    && !old.schema().equals(field.schema())))) {
                assertThat(readRefusal(spec)).contains("type of field spent_");
            } else {
                updateJob(spec);
                earlierFields.addAll(fields);
            }
        }
    }

    @Test
    void includedFieldDoesNotReturnAsAnAggregate() throws Exception {
        fixture.submitJob(parseJob("1s", "include: [spent_1s],"));
        fixture.stopSending("job");
        updateJob(parseJob("1s", ""));

        assertThat(readRefusal(parseJob("1s", SUM))).contains("included field spent_1s");
    }

    @Test
    void removedFieldKeepsItsTypeBeyondTheDefinitionsThatStatusLists() throws Exception {
        fixture.submitJob(parseJob("1s", SUM));
        fixture.stopSending("job");
        for (int threshold = 0; threshold < 70; threshold++) {
            updateJob(parseJob("1s", "having: count_1s > " + threshold + ","));
        }

        assertThat(readRefusal(parseJob("1s", MAX))).contains("type of field spent_1s");
    }
}
