package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.simulatedruntime.Simulator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A successor decodes the input from its own records, across schema updates and the upgrade of its predecessor. */
class SuccessorDecodingTest {
    private static final int KEY_GROUP_COUNT = 4;
    private static final long EVENT_ID = 1;
    private static final String BASE_SCHEMA = createSchema("{'name':'id','type':'long'}");

    private final RecoveryFixture base = new RecoveryFixture(new Simulator(1), 3, "");
    private final CountingFixture fixture = new CountingFixture(base);

    /** The event lacks a required field of the current schema, so only the former one can read it. */
    @Test
    void lostRowIsComputedWithTheFormerSchema() {
        submitJob(BASE_SCHEMA);
        loseShards(TopicKind.OUTPUT, () -> {
            appendEvent(base.cluster.schemaRegistry.addSchema(BASE_SCHEMA), fixture.getTimeMs(), EVENT_ID);
            base.runForSeconds(1);
            fixture.updateJob(createJob(createSchema("{'name':'id','type':'long'},{'name':'amount','type':'long'}")));
        });
        fixture.stopSending("job");

        assertThat(fixture.readValues("job-unique")).isEmpty();
        assertThat(fixture.readValues("job-unique.successor-1")).hasSize(1);
    }

    /** The event time precedes the update and the append time follows it, so the new schema reads the new symbol. */
    @ParameterizedTest
    @EnumSource(names = {"INPUT", "OUTPUT"})
    void eventTimeBeforeTheUpdateHasTheNewSchema(TopicKind lostKind) {
        String fields =
                "{'name':'id','type':'long'},{'name':'kind','type':{'type':'enum','name':'Kind','symbols':[%s]}}";
        String extended = createSchema(fields.formatted("'CARD','WALLET'"));
        submitJob(createSchema(fields.formatted("'CARD'")));
        long eventTimeMs = fixture.getTimeMs() - 500;
        fixture.updateJob(createJob(extended));

        resendAfterLoss(lostKind, extended, eventTimeMs, EVENT_ID, 1);

        assertThat(fixture.readSplicedRows("job-unique")).hasSize(1);
        assertThat(fixture.readSplicedRows("job-exceptions")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"INPUT", "OUTPUT"})
    void eventTimeAfterTheUpdateHasTheFormerSchema(TopicKind lostKind) {
        String extended = createSchema("{'name':'id','type':'long'},{'name':'amount','type':'long'}");
        submitJob(BASE_SCHEMA);
        loseShards(lostKind, () -> {
            appendEvent(base.cluster.schemaRegistry.addSchema(BASE_SCHEMA), fixture.getTimeMs() + 5_000, EVENT_ID);
            base.runForSeconds(1);
            fixture.updateJob(createJob(extended));
        });

        appendEvent(base.cluster.schemaRegistry.addSchema(extended), fixture.getTimeMs(), EVENT_ID, 9);
        fixture.stopSending("job");

        assertThat(fixture.readSplicedRows("job-unique")).hasSize(1);
        assertThat(fixture.readSplicedRows("job-exceptions")).isEmpty();
    }

    /** The first record precedes the registration of its schema id, and the second has the same event time. */
    @ParameterizedTest
    @EnumSource(names = {"INPUT", "OUTPUT"})
    void eventTimeMayPrecedeADenialOfItsSchemaId(TopicKind lostKind) {
        String writer = createSchema("{'name':'id','type':'int'}");
        submitJob(BASE_SCHEMA);
        long eventTimeMs = fixture.getTimeMs() - 500;
        appendEvent(base.cluster.schemaRegistry.addSchema(BASE_SCHEMA) + 1, eventTimeMs, EVENT_ID);
        base.runForSeconds(3);

        resendAfterLoss(lostKind, writer, eventTimeMs, EVENT_ID);

        assertThat(fixture.readSplicedRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("does not exist");
        assertThat(fixture.readSplicedRows("job-unique")).hasSize(1);
    }

    @ParameterizedTest(name = "precedesUpgrade={0}, sharesKeyGroup={1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void eventWithTwoIdsIsEmittedOnce(boolean precedesUpgrade, boolean sharesKeyGroup) {
        resendEventWithTwoIds(precedesUpgrade, sharesKeyGroup);

        assertThat(fixture.readSplicedRows("job-unique")).hasSize(1);
    }

    /** The id is the writer's field {@code serial} under the former rules, and its field {@code id} under the current ones. */
    private void resendEventWithTwoIds(boolean precedesUpgrade, boolean sharesKeyGroup) {
        long serial = LongStream.range(EVENT_ID + 1, 100)
                .filter(id -> (computeKeyGroup(id) == computeKeyGroup(EVENT_ID)) == sharesKeyGroup)
                .findFirst()
                .orElseThrow();
        submitJob(createSchema(
                "{'name':'id','type':'long','aliases':['serial']},{'name':'old_id','type':'long','aliases':['id']}"));
        int schemaId = base.cluster.schemaRegistry.addSchema(
                createSchema("{'name':'id','type':'long'},{'name':'serial','type':'long'}"));
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.waitForJob("job", status -> status.state() == JobState.SUSPENDED);
        loseShards(TopicKind.INPUT, () -> {
            if (precedesUpgrade) {
                appendEvent(schemaId, fixture.getTimeMs(), EVENT_ID, serial);
            }
            base.runForSeconds(1);
            base.cluster.getConsensus().injectCommand(FormerRules::encodeCommand);
            base.runForSeconds(5);
            if (!precedesUpgrade) {
                appendEvent(schemaId, fixture.getTimeMs(), EVENT_ID, serial);
            }
            base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        });
        appendEvent(schemaId, fixture.getTimeMs(), precedesUpgrade ? serial : EVENT_ID, serial);
        fixture.stopSending("job");
    }

    private static int computeKeyGroup(long id) {
        return new Key().setLong(id).computeKeyGroup(KEY_GROUP_COUNT);
    }

    /** The copy has a new event time, so only its id identifies it. */
    private void resendAfterLoss(TopicKind lostKind, String writerSchema, long eventTimeMs, long... fieldValues) {
        int schemaId = base.cluster.schemaRegistry.addSchema(writerSchema);
        loseShards(lostKind, () -> appendEvent(schemaId, eventTimeMs, fieldValues));
        appendEvent(schemaId, fixture.getTimeMs(), fieldValues);
        fixture.stopSending("job");
    }

    /** The shards of {@code kind} and the changelogs lose the entries of the event that {@code producer} appends. */
    private void loseShards(TopicKind kind, Runnable producer) {
        Runnable restore = base.saveDirectories(Stream.of(kind, TopicKind.CHANGELOG)
                .flatMap(lostKind -> base.listShardDirectories(lostKind).stream())
                .toList());
        producer.run();
        base.runForSeconds(5);
        fixture.stopSending("job");
        assertThat(fixture.readValues("job-unique")).hasSize(1);
        restore.run();
        base.runForSeconds(5);
        base.acceptDataLoss();
        base.awaitReplication();
    }

    private void appendEvent(int schemaId, long eventTimeMs, long... fieldValues) {
        ByteWriter datum = new ByteWriter(32);
        datum.writeZigzag(eventTimeMs);
        Arrays.stream(fieldValues).forEach(datum::writeZigzag);
        fixture.appendValue(0, SchemaPrefix.addPrefix(schemaId, datum.toByteArray()));
    }

    private void submitJob(String schema) {
        base.runForSeconds(3);
        base.createTopic(RecoveryFixture.TOPIC);
        fixture.submitJob(createJob(schema));
        fixture.stopSending("job");
    }

    private static JobSpec createJob(String schema) {
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.AVRO)
                .setSchema(schema)
                .setEventTimeField("time")
                .setMaxOutOfOrdernessMs(5_000)
                .setMaxClockSkewMs(60_000)
                .setFailoverTimeoutMs(5_000)
                .buildSource();
        JobSpec.Deduplicate deduplicate = new JobSpec.Deduplicate("id", 120_000, "job-unique");
        return new JobSpec("job", 2, 1, KEY_GROUP_COUNT, source, deduplicate, List.of(), "job-exceptions")
                .replaceRegistry(new SchemaRegistry("http://registry"));
    }

    private static String createSchema(String fields) {
        return ("{'type':'record','name':'Event','fields':[{'name':'time','type':'long'}," + fields + "]}")
                .replace('\'', '"');
    }
}
