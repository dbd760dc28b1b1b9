package dev.gangway.simulation;

import static dev.gangway.simulation.CountingFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.cluster.ConsensusGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job and its input topic must agree on the Avro schema, which may gain optional fields. */
class SchemaChangeTest {
    static final String SCHEMA = createFields("card", "merchant").endRecord().toString();
    private static final String SWAPPED =
            createFields("merchant", "card").endRecord().toString();
    static final String EXTENDED = createFields("card", "merchant")
            .optionalLong("terminal")
            .endRecord()
            .toString();

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    private static SchemaBuilder.FieldAssembler<org.apache.avro.Schema> createFields(String first, String second) {
        return SchemaBuilder.record("Event")
                .fields()
                .requiredLong("id")
                .requiredLong(first)
                .requiredLong(second)
                .requiredLong("time");
    }

    private static JobSpec createJob(String schema) {
        return CountingFixture.createJob(
                "job", schema, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST, createWindow("card", "cards"));
    }

    static AdminRequest.AlterTopic createAlteration(String requestId, String schema) {
        return new AdminRequest.AlterTopic(
                requestId, RecoveryFixture.TOPIC, null, null, new TopicSchema(JobSpec.Format.AVRO, schema));
    }

    private void declareSchema(String schema) {
        base.callAdmin((service, requestId) -> service.alterTopic(createAlteration(requestId, schema)));
    }

    private void sendEvent(long id, boolean hasTerminal) {
        fixture.appendValue(0, encodeEvent(id, 7, fixture.getTimeMs(), hasTerminal));
    }

    static byte[] encodeEvent(long id, long card, long timeMs, boolean hasTerminal) {
        ByteWriter value = new ByteWriter(32);
        LongStream.of(id, card, 99, timeMs).forEach(value::writeZigzag);
        if (hasTerminal) {
            LongStream.of(1, 5).forEach(value::writeZigzag);
        }
        return value.toByteArray();
    }

    private List<Long> readFirstFields(String topic) {
        return readFirstFields(fixture, topic);
    }

    static List<Long> readFirstFields(CountingFixture fixture, String topic) {
        return fixture.readValues(topic).stream()
                .map(value -> new ByteReader().wrapArray(value, 0, value.length).readZigzag())
                .toList();
    }

    @Test
    void declaredSchemaIsTheWritersAndFieldsAreMatchedByName() {
        declareSchema(SCHEMA);
        fixture.submitJob(createJob(SWAPPED));
        assertThat(fixture.planUpdate(createJob(SWAPPED))).isEmpty();
        sendEvent(0, false);
        fixture.stopSending("job");
        assertThat(readFirstFields("cards")).containsExactly(7L);
    }

    @Test
    void refusesSchemasThatWouldMisreadRecords() {
        fixture.submitJob(createJob(SCHEMA));
        JobSpec swapped = CountingFixture.createJob("other", SWAPPED, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST);
        JobSpec json = CountingFixture.createJob("other", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST);
        for (JobSpec spec : List.of(swapped, json)) {
            assertThat(base.readRefusal((service, requestId) -> service.submitJob(
                            new AdminRequest.SubmitJob(requestId + spec.source().format(), spec))))
                    .contains("unlike in the job");
        }
        String required = createFields("card", "merchant")
                .requiredLong("terminal")
                .endRecord()
                .toString();
        for (String schema : List.of(SWAPPED, required)) {
            assertThat(base.readRefusal(
                            (service, requestId) -> service.alterTopic(createAlteration(requestId, schema))))
                    .contains("job job cannot read");
            assertThat(base.readRefusal((service, requestId) ->
                            service.updateJob(new AdminRequest.UpdateJob(requestId, createJob(schema)))))
                    .contains("source.schema");
        }
    }

    /** Every second record has the field, also before the change, when it is malformed. A replay must agree. */
    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true", "false,true"})
    void appendedFieldGivesEachRecordOneRow(boolean altersTopic, boolean servesLookups) {
        fixture.submitJob(createJob(SCHEMA));
        if (servesLookups) {
            fixture.requestLookup();
        }
        AtomicLong eventCount = new AtomicLong();
        fixture.startSending(() -> sendEvent(eventCount.get(), eventCount.getAndIncrement() % 2 == 1));
        base.runForSeconds(3);
        if (altersTopic) {
            declareSchema(EXTENDED);
        } else {
            assertThat(fixture.planUpdate(createJob(EXTENDED)))
                    .containsExactly("append the optional field terminal to source.schema");
            fixture.updateJob(createJob(EXTENDED));
        }
        long firstIdAfterChange = eventCount.get();
        base.cluster.getWorkers().get(0).killProcess();
        base.runForSeconds(3);
        fixture.stopSending("job");

        List<Long> ids = new ArrayList<>(readFirstFields("job-unique"));
        assertThat(readFirstFields("cards")).hasSameSizeAs(ids);
        for (String row : fixture.readRows("job-exceptions")) {
            long id = Long.parseLong(row.replaceFirst(".*\"event_id\":\"(\\d+)\".*", "$1"));
            assertThat(id).isOdd().isLessThan(firstIdAfterChange);
            ids.add(id);
        }
        assertThat(ids)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, eventCount.get()).boxed().toList());
        assertThat(fixture.planUpdate(createJob(SCHEMA))).isEmpty();
        for (String topic : List.of(RecoveryFixture.TOPIC, "job-unique")) {
            assertThat(base.callAdmin((service, requestId) -> service.getTopicSchema(topic))
                            .schema())
                    .contains("terminal");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void continuedBackfillReadsTheFieldsThatItsTopicHasGained(boolean fileHasField) {
        declareSchema(SCHEMA);
        sendEvent(0, false);
        sendEvent(1, true);
        base.runForSeconds(1);
        finishBackfill();
        declareSchema(EXTENDED);
        fixture.updateJob(createJob(fileHasField ? EXTENDED : SCHEMA));
        sendEvent(2, true);
        fixture.stopSending("job");

        assertThat(readFirstFields("job-unique")).containsExactlyInAnyOrder(0L, 2L);
        assertThat(fixture.readRows("job-exceptions")).hasSize(1);
        assertThat(base.callAdmin((service, requestId) -> service.getTopicSchema("job-unique"))
                        .schema())
                .contains("terminal");
    }

    @Test
    void backfillDoesNotContinueOnATopicWithAnIncompatibleSchema() {
        finishBackfill();
        declareSchema(SWAPPED);
        assertThat(base.readRefusal((service, requestId) ->
                        service.updateJob(new AdminRequest.UpdateJob(requestId, createJob(SCHEMA)))))
                .contains("job job cannot read");
    }

    @Test
    void suspendedJobThatAlsoReplacesAStageReadsItsNewField() {
        fixture.submitJob(createJob(SCHEMA));
        sendEvent(0, false);
        fixture.requestLookup();
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        JobSpec update = CountingFixture.createJob(
                "job", EXTENDED, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST, createWindow("merchant", "merchants"));
        fixture.updateJob(update);
        sendEvent(1, true);

        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job")));
        fixture.stopSending("job");
        assertThat(readFirstFields("job-unique")).containsExactlyInAnyOrder(0L, 1L);
    }

    private void finishBackfill() {
        JobSpec live = createJob(SCHEMA);
        fixture.submitJob(live.replaceSource(live.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
    }

    private static String appendField(String name, long defaultValue) {
        return createFields("card", "merchant")
                .name(name)
                .type()
                .longType()
                .longDefault(defaultValue)
                .endRecord()
                .toString();
    }

    private static JobSpec createOtherJob(String name, String schema) {
        return CountingFixture.createJob(name, schema, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST);
    }

    private String readSchema() {
        return base.callAdmin((service, requestId) -> service.getTopicSchema(RecoveryFixture.TOPIC))
                .schema();
    }

    @Test
    void refusesADefaultThatTheJobWouldIgnore() {
        fixture.submitJob(createJob(appendField("terminal", 0)));
        String required = createFields("card", "merchant")
                .requiredLong("terminal")
                .endRecord()
                .toString();
        for (String schema : List.of(appendField("terminal", 9), required)) {
            assertThat(base.readRefusal((service, requestId) ->
                            service.updateJob(new AdminRequest.UpdateJob(requestId, createJob(schema)))))
                    .contains("the default of field terminal");
            assertThat(base.readRefusal(
                            (service, requestId) -> service.alterTopic(createAlteration(requestId, schema))))
                    .contains("the default of field terminal");
        }
    }

    @Test
    void jobAndTopicKeepTheirOwnDefaultsWhileFieldsAreAppended() {
        declareSchema(appendField("terminal", 0));
        fixture.submitJob(createJob(appendField("terminal", 9)));
        String suffix = ",{\"name\":\"store\",\"type\":\"long\",\"default\":1}]}";

        fixture.updateJob(createJob(appendField("terminal", 9).replace("]}", suffix)));
        String extended = appendField("terminal", 0).replace("]}", suffix);
        assertThat(readSchema()).isEqualTo(extended);
        declareSchema(extended.replace("]}", suffix.replace("store", "region")));
        assertThat(readSchema()).contains("region");
    }

    @Test
    void refusesASubmissionThatAppendsAnotherFieldAtTheSamePosition() {
        declareSchema(SCHEMA);
        fixture.submitJob(createJob(appendField("terminal", 0)));
        JobSpec other = createOtherJob("other", appendField("store", 0));

        assertThat(base.readRefusal(
                        (service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, other))))
                .contains("job job reads the fields", "terminal");
        base.callAdmin((service, requestId) -> service.cancelJob(new AdminRequest.ChangeJob(requestId, "job")));
        declareSchema(appendField("store", 0));
        assertThat(fixture.submitJob(other).name()).isEqualTo("other");
    }

    /** The backup has no schema for the topic, or the mistaken one of the canceled job. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topicGetsTheSchemaOfItsRunningReaderAfterARollback(boolean backupHasSchema) {
        ConsensusGroup.Backup backup = base.cluster.getConsensus().takeBackup();
        fixture.submitJob(createOtherJob("mistaken", SWAPPED));
        backup = backupHasSchema ? base.cluster.getConsensus().takeBackup() : backup;
        base.callAdmin((service, requestId) -> service.cancelJob(new AdminRequest.ChangeJob(requestId, "mistaken")));
        declareSchema(SCHEMA);
        fixture.submitJob(createJob(SCHEMA));

        restoreBackup(backup);

        assertThat(readSchema()).isEqualTo(SCHEMA);
    }

    @Test
    void topicKeepsItsAppendedFieldsAfterARollback() {
        declareSchema(SCHEMA);
        fixture.submitJob(createJob(SCHEMA));
        ConsensusGroup.Backup backup = base.cluster.getConsensus().takeBackup();
        declareSchema(EXTENDED);

        restoreBackup(backup);

        assertThat(readSchema()).isEqualTo(EXTENDED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackAppendsNoFieldThatOnlySomeReadersHave(boolean backupHasSchema) {
        ConsensusGroup.Backup backup = base.cluster.getConsensus().takeBackup();
        declareSchema(SCHEMA);
        fixture.submitJob(createJob(SCHEMA));
        backup = backupHasSchema ? base.cluster.getConsensus().takeBackup() : backup;
        fixture.submitJob(createOtherJob("other", EXTENDED));

        restoreBackup(backup);

        assertThat(readSchema()).isEqualTo(SCHEMA);
    }

    @Test
    void refusesTheRemovalOfAFieldWhileAJobReadsTheTopic() {
        fixture.submitJob(createJob(SCHEMA));
        declareSchema(EXTENDED);

        assertThat(base.readRefusal((service, requestId) -> service.alterTopic(createAlteration(requestId, SCHEMA))))
                .contains("field terminal cannot be removed while job job reads");
        assertThat(readSchema()).isEqualTo(EXTENDED);
        base.callAdmin((service, requestId) -> service.cancelJob(new AdminRequest.ChangeJob(requestId, "job")));
        declareSchema(SCHEMA);
        assertThat(readSchema()).isEqualTo(SCHEMA);
    }

    private void restoreBackup(ConsensusGroup.Backup backup) {
        base.runForSeconds(2);
        base.cluster.getConsensus().restoreBackup(backup);
        base.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        base.waitUntil(status -> status.waitingFor() != null);
        base.runForSeconds(3);
        base.acceptDataLoss();
    }
}
