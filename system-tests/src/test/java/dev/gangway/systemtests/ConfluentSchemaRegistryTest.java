package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.MockSchemaRegistry;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The example job on values in Confluent's wire format, with a registry that needs TLS and credentials. */
class ConfluentSchemaRegistryTest {
    @RegisterExtension
    @Order(1)
    static final MockSchemaRegistry REGISTRY = new MockSchemaRegistry();

    @RegisterExtension
    @Order(2)
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=8 --log-nodes=1 --coordinators=1");

    private static final String TERMINAL = """
            {"type": "record", "name": "Terminal", "fields": [{"name": "terminal_id", "type": "long"}]}""";

    /** The example's fields in reverse order, after one that the job does not know. */
    private static Schema createSecondVersion(Schema first) {
        List<Schema.Field> fields = new ArrayList<>();
        first.getFields().forEach(field -> fields.add(0, new Schema.Field(field, field.schema())));
        fields.add(0, new Schema.Field("terminal", new Schema.Parser().parse(TERMINAL)));
        return Schema.createRecord(first.getName(), null, null, false, fields);
    }

    private static void sendEvents(TestJob job, int schemaId, Schema schema, int eventCount) throws Exception {
        try (var producer = CLUSTER.getClients().createProducer(Map.of())) {
            for (Object value : new RandomData(schema, eventCount, (long) schemaId)) {
                GenericRecord event = (GenericRecord) value;
                event.put("card_id", 7L);
                event.put("event_time", System.currentTimeMillis());
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                output.write(ByteBuffer.allocate(5).putInt(1, schemaId).array());
                new GenericDatumWriter<>(schema)
                        .write(event, EncoderFactory.get().directBinaryEncoder(output, null));
                producer.send(new ProducerRecord<>(job.getTopic(TestJob.INPUT), output.toByteArray()))
                        .get();
            }
        }
    }

    private static void waitForReason(TestJob job, String expectedReason) {
        Waiting.waitUntil(
                job::getStatus, status -> status.path("reason").asText().contains(expectedReason));
    }

    @Test
    void produceAddsAVersionToTheProducersSubjectOnlyOnRequest(@TempDir Path directory) throws Exception {
        String template = "{\"type\":\"record\",\"name\":\"Event\",\"fields\":[{\"name\":\"id\",\"type\":\"long\"}%s]}";
        String subject = "shared-value";
        int producerId = REGISTRY.addSchema(subject, template.formatted(",{\"name\":\"amount\",\"type\":\"long\"}"));
        String schemaOption = "--schema=" + Files.writeString(directory.resolve("reader.avsc"), template.formatted(""));
        String registryOption = "--schema-registry=" + REGISTRY.getUrl();
        String event = "{\"id\":1,\"amount\":2}";
        String inputOption = "--input=" + Files.writeString(directory.resolve("event.jsonl"), event);
        CLUSTER.runSuccessfully("topic create", "shared", "--partitions=1", schemaOption, registryOption);

        CLUSTER.runSuccessfully("topic produce", "shared", inputOption);
        assertThat(REGISTRY.listIds(subject)).containsExactly(producerId);

        CLUSTER.runSuccessfully("topic produce", "shared", inputOption, schemaOption, registryOption);
        assertThat(REGISTRY.listIds(subject)).hasSize(2);

        CLUSTER.runSuccessfully("topic produce", "shared", inputOption);
        assertThat(CLUSTER.runSuccessfully("topic consume", "shared", "--max-records=3")
                        .lines())
                .containsExactly(event, "{\"id\":1}", "{\"id\":1}");
    }

    @Test
    void countsTwoVersionsThroughFailuresOfTheRegistry() throws Exception {
        Schema first = new Schema.Parser()
                .parse(Command.HOME_DIRECTORY
                        .resolve("examples/authorization.avsc")
                        .toFile());
        Schema second = createSecondVersion(first);
        TestJob job = CLUSTER.createJob("registry", 2)
                .setField("/source/schema_registry", REGISTRY.getUrl())
                .submitJob();
        String subject = job.getTopic(TestJob.INPUT) + "-value";
        REGISTRY.addSchema("Terminal", TERMINAL);
        String referringText =
                second.toString().replace(second.getField("terminal").schema().toString(), "\"Terminal\"");

        REGISTRY.writeCredentials("wrong-" + MockSchemaRegistry.PASSWORD);
        sendEvents(job, REGISTRY.addSchema(subject, first.toString()), first, 10);
        sendEvents(job, REGISTRY.addSchema(subject, referringText, "Terminal"), second, 10);
        sendEvents(job, 999, first, 1);
        waitForReason(job, "status=401");
        assertThat(job.getStatus().toString()).doesNotContain(MockSchemaRegistry.PASSWORD);
        REGISTRY.setHidden(true);
        REGISTRY.writeCredentials(MockSchemaRegistry.PASSWORD);
        waitForReason(job, "status=404");
        REGISTRY.setHidden(false);
        job.waitForCommit();

        assertThat(job.readTopic(TestJob.UNIQUE)).hasSize(20);
        assertThat(job.readJsonRows(TestJob.EXCEPTIONS))
                .filteredOn(row -> row.path("reason").asText().equals("malformed"))
                .singleElement()
                .asString()
                .contains("schema id 999 does not exist");
        assertThat(REGISTRY.listIds(job.getTopic(TestJob.CARD_COUNTS) + "-value"))
                .containsExactly(ByteBuffer.wrap(
                                job.readTopic(TestJob.CARD_COUNTS).get(0).value())
                        .getInt(1));
        assertThat(CLUSTER.runSuccessfully("topic consume", job.getTopic(TestJob.CARD_COUNTS)))
                .contains("\"count_60s\":20");
        assertThat(CLUSTER.runSuccessfully("topic consume", job.getTopic(TestJob.UNIQUE)))
                .contains("terminal_id");
        assertThat(CLUSTER.runSuccessfully("verify --mode=recount", job.writeFile()))
                .containsPattern(Command.PASSING_VERDICT_PATTERN);
        assertThat(CLUSTER.readLogs().toString()).doesNotContain(MockSchemaRegistry.PASSWORD);
    }
}
