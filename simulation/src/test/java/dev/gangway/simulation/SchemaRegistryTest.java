package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.WriterSchema;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.cluster.ConsensusGroup;
import dev.gangway.simulation.cluster.SimulatedSchemaRegistry;
import dev.gangway.testsupport.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers of several schema versions, and a registry that fails or answers differently later. */
class SchemaRegistryTest {
    private static final String VERSION_1 = createSchema("id", "card", "time");
    private static final String VERSION_2 = createSchema("time", "terminal", "card", "id");

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final SimulatedSchemaRegistry registry = base.cluster.schemaRegistry;
    private final List<Long> sentIds = new ArrayList<>();
    private long eventAgeMs;

    private static String createSchema(String... names) {
        var fields = SchemaBuilder.record("Event").fields();
        for (String name : names) {
            fields = name.equals("terminal")
                    ? fields.name(name).type().longType().longDefault(0)
                    : fields.requiredLong(name);
        }
        return fields.endRecord().toString();
    }

    private static JobSpec createJob(String schema, JobSpec.Window... windows) {
        return CountingFixture.createJob("job", schema, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST, windows)
                .replaceRegistry(new SchemaRegistry("http://registry"));
    }

    private void submitJob() {
        fixture.submitJob(createJob(VERSION_1, CountingFixture.createWindow("card", "cards")));
    }

    /** Every event has its own card. Returns its id. */
    private long sendEvent(int schemaId, String schema) {
        long id = sentIds.size();
        sentIds.add(id);
        ByteWriter datum = new ByteWriter(32);
        AvroSchemas.parseSchema(schema)
                .getFields()
                .forEach(field -> datum.writeZigzag(
                        switch (field.name()) {
                            case "time" -> fixture.getTimeMs() - eventAgeMs;
                            case "terminal" -> id + 1_000;
                            default -> id;
                        }));
        fixture.appendValue((int) id % 2, SchemaPrefix.addPrefix(schemaId, datum.toByteArray()));
        return id;
    }

    private void sendEvent(String schema) {
        sendEvent(registry.addSchema(schema), schema);
    }

    private List<Long> readField(String topic, String field) {
        return fixture.readValues(topic).stream()
                .map(value -> {
                    String schema = registry.getSchema(SchemaPrefix.readId(value, 0, value.length));
                    ByteReader datum =
                            new ByteReader().wrapArray(value, SchemaPrefix.BYTES, value.length - SchemaPrefix.BYTES);
                    for (int index = AvroSchemas.parseSchema(schema)
                                    .getField(field)
                                    .pos();
                            index > 0;
                            index--) {
                        datum.readZigzag();
                    }
                    return datum.readZigzag();
                })
                .sorted()
                .toList();
    }

    private void assertEachEventCountedOnce() {
        assertThat(fixture.readRows("job-exceptions")).allMatch(row -> row.contains("field terminal: missing"));
        assertThat(readField("job-unique", "id")).isEqualTo(sentIds);
        assertThat(readField("cards", "card")).isEqualTo(sentIds);
        assertThat(readField("cards", "count_4s")).containsOnly(1L);
    }

    private void restartNodes() {
        List<SimulatedHost> hosts = new ArrayList<>(base.cluster.getCoordinators());
        hosts.addAll(base.cluster.getWorkers());
        hosts.forEach(SimulatedHost::killProcess);
        hosts.forEach(SimulatedHost::restartProcess);
    }

    @Test
    void unreachableRegistryOnlyDelaysResults() {
        submitJob();
        sendEvent(VERSION_1);
        base.runForSeconds(2);
        registry.setReachable(false);
        long outageMs = fixture.getTimeMs();
        fixture.startSending(() -> sendEvent(sentIds.size() % 3 == 0 ? VERSION_2 : VERSION_1));
        base.runForSeconds(25);

        JobStatus status = base.getJob("job");
        assertThat(status.reason()).contains("schema registry http://registry: unreachable");
        assertThat(status.committedWatermark()).isLessThan(outageMs + 100);
        assertThat(status.restartCount()).isZero();
        registry.setReachable(true);
        fixture.stopSending("job");

        assertEachEventCountedOnce();
        assertThat(base.getJob("job").reason()).isEmpty();
    }

    /** The job returns from the log nodes' copy of the metadata, but the schemas of its topics do not. */
    @Test
    void outputSchemaIsRegisteredAfterTheCoordinatorsHaveLostIt() {
        ConsensusGroup.Backup backup = base.cluster.getConsensus().takeBackup();
        registry.setReachable(false);
        var request = new AdminRequest.SubmitJob(
                "submission", createJob(VERSION_1, CountingFixture.createWindow("card", "cards")));
        base.cluster
                .chooseAdminEndpoint()
                .sendRequest(
                        1_000,
                        (service, reply) -> {
                            var unused = service.submitJob(request);
                        },
                        response -> {});
        base.runForSeconds(3);
        base.cluster.getConsensus().restoreBackup(backup);
        restartNodes();
        base.waitUntil(status -> status.waitingFor() != null);
        base.runForSeconds(3);
        base.callAdmin((service, requestId) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(requestId)));

        registry.setReachable(true);
        base.runForSeconds(3);
        sendEvent(VERSION_1);
        fixture.stopSending("job");
        assertEachEventCountedOnce();
    }

    @Test
    void jobStartsWhenItsOutputSchemaIsRegistered() {
        registry.setReachable(false);
        fixture.startSending(() -> sendEvent(VERSION_1));
        base.simulator.scheduleAction(Duration.ofSeconds(15), () -> registry.setReachable(true));
        submitJob();
        fixture.stopSending("job");

        assertEachEventCountedOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replayNeedsNoRegistry(int replicas) {
        fixture.submitJob(createJob(VERSION_1, CountingFixture.createWindow("card", "cards"))
                .replaceReplicas(replicas));
        fixture.startSending(() -> sendEvent(sentIds.size() % 3 == 0 ? VERSION_2 : VERSION_1));
        base.runForSeconds(2);
        registry.setReachable(false);
        restartNodes();
        base.runForSeconds(5);
        fixture.stopSending("job");

        assertEachEventCountedOnce();
    }

    /** The registry assigns the id after a record has used it. */
    @Test
    void missingIdStaysMissingOnlyForItsRecords() {
        submitJob();
        sendEvent(VERSION_1);
        int nextId = registry.addSchema(VERSION_1) + 1;
        long malformedId = sendEvent(nextId, VERSION_2);
        fixture.stopSending("job");
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("schema id " + nextId + " does not exist");
        base.runForSeconds(2);

        assertThat(registry.addSchema(VERSION_2)).isEqualTo(nextId);
        sendEvent(VERSION_2);
        restartNodes();
        base.runForSeconds(5);
        fixture.updateJob(createJob(
                VERSION_1, CountingFixture.createWindow("card", "cards"), CountingFixture.createWindow("id", "ids")));
        sendEvent(VERSION_2);
        fixture.stopSending("job");

        sentIds.remove(malformedId);
        assertThat(readField("cards", "card")).isEqualTo(sentIds);
        assertThat(readField("ids", "id"))
                .endsWith(sentIds.get(sentIds.size() - 1))
                .doesNotContain(malformedId);
        assertThat(fixture.readRows("job-exceptions")).hasSize(1);
    }

    /** The watermark of a continued backfill starts at the end of its rows, which is ahead of the log's clock. */
    @Test
    void denialDoesNotExtendToAWatermarkThatIsAhead() {
        JobSpec job = createJob(
                VERSION_1,
                new JobSpec.Window(
                        0, "card", List.of(20_000L), List.of("count_20s"), 1_000, JobSpec.Emit.EVERY_WINDOW, "cards"));
        sendEvent(VERSION_1);
        base.runForSeconds(1);
        fixture.submitJob(job.replaceSource(job.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
        fixture.updateJob(job);
        base.runForSeconds(2);
        sendEvent(registry.countSchemas() + 1, VERSION_2);
        base.runForSeconds(4);
        sendEvent(VERSION_2);
        base.runForSeconds(20);
        fixture.stopSending("job");

        assertThat(readField("job-unique", "id")).containsExactly(0L, 2L);
    }

    /** A bridged watermark can be far before the append time from which the job has read. */
    @Test
    void denialDoesNotExtendToInputThatTheJobHasNotRead() {
        long eventTimeMs = fixture.getTimeMs() - 3_000;
        sendEvent(VERSION_2);
        long unreadAppendMs = fixture.getTimeMs();
        base.runForSeconds(100);
        JobSpec job = createJob(VERSION_1, CountingFixture.createWindow("card", "cards"));
        fixture.submitJob(job.replaceSource(new SourceBuilder(job.source())
                .setMode(JobSpec.Mode.BRIDGED)
                .setStartFromMs(fixture.getTimeMs())
                .buildSource()));
        for (int round = 0; round < 2; round++) {
            eventAgeMs = fixture.getTimeMs() - eventTimeMs - 10_000L * round;
            sendEvent(VERSION_1);
            sendEvent(VERSION_1);
            base.runForSeconds(1);
            sendEvent(1_000 + round, VERSION_1);
            base.runForSeconds(3);
        }

        SchemaRegistry stored = FormerRules.replayCommands(
                        base.cluster.getConsensus().listCommittedCommands())
                .findJob("job")
                .spec()
                .source()
                .decoding()
                .registry();
        assertThat(stored.findWriterSchema(1_001)).isNotNull();
        assertThat(stored.findWriterSchema(WriterSchema.OTHER_IDS).coversRecord(unreadAppendMs))
                .isFalse();
    }

    @Test
    void backlogOfDistinctMissingIdsNeedsNoCommitForEachBatch() throws Exception {
        submitJob();
        Runnable releaseAnswers = registry.delayAnswers();
        int idCount = 6_000;
        for (int index = 0; index < idCount; index++) {
            fixture.appendValue(0, SchemaPrefix.addPrefix(1_000 + index, new byte[0]));
            base.simulator.runFor(Duration.ofMillis(1));
        }
        sendEvent(VERSION_1);
        releaseAnswers.run();
        base.runForSeconds(4);

        assertThat(readField("job-unique", "id")).isEqualTo(sentIds);
        assertThat(fixture.readRows("job-exceptions")).hasSize(idCount).allMatch(row -> row.contains("does not exist"));
        KnownIssue.expectFailure(
                "missing-id-requests",
                "registry requests",
                () -> assertThat(registry.fetchedSubjects.size())
                        .as("registry requests")
                        .isLessThan(idCount));
    }

    /** Two large schemas leave 128 KiB of the limit of the definitions, so that few ids reach it. */
    @Test
    void missingIdsDoNotFillTheDefinitions() {
        submitJob();
        for (String schema : List.of(VERSION_1, VERSION_2)) {
            sendEvent(registry.addSchema(schema + " ".repeat((8 << 20) - (64 << 10))), schema);
        }
        base.runForSeconds(2);
        fixture.appendValue(
                0,
                IntStream.range(1_000, 5_000)
                        .mapToObj(id -> SchemaPrefix.addPrefix(id, new byte[0]))
                        .toArray(byte[][]::new));
        base.runForSeconds(4);

        assertThat(base.getJob("job").reason()).isEmpty();
        assertThat(fixture.readRows("job-exceptions")).hasSize(4_000);
    }

    /** The first missing id is assigned after the stream, when only the checked range still records its denial. */
    @Test
    void streamOfDistinctMissingIdsKeepsFewEntriesAndItsClasses() {
        submitJob();
        sendEvent(VERSION_1);
        base.runForSeconds(2);
        int nextId = registry.addSchema(VERSION_1) + 1;
        long malformedTimeMs = fixture.getTimeMs();
        long malformedId = sendEvent(nextId, VERSION_2);
        for (int index = 0; index < 200; index++) {
            fixture.appendValue(
                    0,
                    IntStream.range(50 * index, 50 * index + 50)
                            .mapToObj(id -> SchemaPrefix.addPrefix(1_000 + id, new byte[0]))
                            .toArray(byte[][]::new));
            base.simulator.runFor(Duration.ofMillis(100));
        }
        base.runForSeconds(3);
        SchemaRegistry stored = readStoredRegistry();
        assertThat(stored.findWriterSchema(nextId)).isNull();
        assertThat(stored.writerSchemas()).hasSizeLessThan(3_000);

        assertThat(registry.addSchema(VERSION_2)).isEqualTo(nextId);
        sendEvent(VERSION_2);
        base.runForSeconds(2);
        int requestCount = registry.fetchedSubjects.size();
        restartNodes();
        base.runForSeconds(5);
        fixture.stopSending("job");

        WriterSchema found = readStoredRegistry().resolveId(nextId);
        assertThat(found.schema()).isNotNull();
        assertThat(malformedTimeMs).isBetween(found.missingFromMs(), found.missingThroughMs());
        assertThat(registry.fetchedSubjects).hasSize(requestCount).containsOnly(RecoveryFixture.TOPIC + "-value");
        sentIds.remove(malformedId);
        assertThat(readField("cards", "card")).isEqualTo(sentIds);
        assertThat(fixture.readRows("job-exceptions")).hasSize(10_001);
    }

    private SchemaRegistry readStoredRegistry() {
        Metadata metadata =
                FormerRules.replayCommands(base.cluster.getConsensus().listCommittedCommands());
        return metadata.findRegistry(metadata.findJob("job"));
    }

    @Test
    void idThatAppearsWithinASecondIsNotMissing() {
        submitJob();
        int id = registry.addSchema(VERSION_1) + 1;
        sendEvent(id, VERSION_2);
        base.simulator.runFor(Duration.ofMillis(600));
        assertThat(registry.addSchema(VERSION_2)).isEqualTo(id);
        fixture.stopSending("job");

        assertEachEventCountedOnce();
    }

    /** Until then, the job gets the same answers as for a wrong id, which must not stop it. */
    @Test
    void idThatAppearsAfterFiveSecondsIsMissingForItsRecord() throws Exception {
        submitJob();
        int id = registry.addSchema(VERSION_1) + 1;
        sendEvent(id, VERSION_2);
        base.runForSeconds(5);
        assertThat(registry.addSchema(VERSION_2)).isEqualTo(id);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("does not exist");
        KnownIssue.expectFailure(
                "K21",
                "counted cards",
                () -> assertThat(readField("cards", "card")).as("counted cards").isEqualTo(sentIds));
    }

    @Test
    void rowsOfNewSizesAreCompatibleWithTheFormerOnes() {
        WindowRules rules = new WindowRules(
                List.of(),
                null,
                List.of(
                        new WindowRules.Aggregate("sum", WindowRules.Function.SUM, "id", null, null),
                        new WindowRules.Aggregate("min", WindowRules.Function.MIN, "id", null, null)),
                null,
                List.of());
        for (long seconds : new long[] {1, 4}) {
            JobSpec job = createJob(
                    VERSION_1,
                    new JobSpec.Window(
                            0,
                            "card",
                            List.of(seconds * 1_000),
                            List.of("count_" + seconds + "s"),
                            1,
                            JobSpec.Emit.ON_EVENT,
                            "cards",
                            rules));
            if (seconds == 1) {
                fixture.submitJob(job);
                fixture.startSending(() -> sendEvent(VERSION_1));
            } else {
                fixture.updateJob(job);
            }
            base.runForSeconds(3);
        }
        fixture.stopSending("job");

        assertThat(readField("cards", "card")).isEqualTo(sentIds);
        List<Schema> schemas = fixture.readValues("cards").stream()
                .map(value -> registry.getSchema(SchemaPrefix.readId(value, 0, value.length)))
                .distinct()
                .map(text -> new Schema.Parser().parse(text))
                .toList();
        assertThat(schemas).hasSize(2);
        assertThat(SchemaCompatibility.checkReaderWriterCompatibility(schemas.get(1), schemas.get(0))
                        .getType())
                .isEqualTo(SchemaCompatibility.SchemaCompatibilityType.COMPATIBLE);
    }

    @Test
    void fieldOfARemovedStageStaysInTheSchemaUntilItsCorrectionsEnd() {
        JobSpec.Window cards = CountingFixture.createWindow("card", "cards");
        fixture.submitJob(createJob(VERSION_2, cards, CountingFixture.createWindow("terminal", "terminals")));
        fixture.startSending(() -> sendEvent(VERSION_2));
        base.runForSeconds(2);
        fixture.updateJob(createJob(VERSION_2, cards));

        assertThat(base.readRefusal((service, id) ->
                        service.updateJob(new AdminRequest.UpdateJob(id, createJob(VERSION_1, cards)))))
                .contains("lacks the field terminal", "earlier rows of terminals");
        base.runForSeconds(6);
        fixture.updateJob(createJob(VERSION_1, cards));
        fixture.stopSending("job");
        assertEachEventCountedOnce();
    }

    @Test
    void updateReadsANewFieldOfTheWriters() {
        submitJob();
        fixture.startSending(() -> sendEvent(VERSION_2));
        base.runForSeconds(2);
        JobSpec update = createJob(
                VERSION_2,
                CountingFixture.createWindow("card", "cards"),
                CountingFixture.createWindow("terminal", "terminals"));
        assertThat(fixture.planUpdate(update)).contains("replace source.schema");
        fixture.updateJob(update);
        long firstId = sentIds.size();
        base.runForSeconds(3);
        fixture.stopSending("job");

        assertEachEventCountedOnce();
        assertThat(readField("terminals", "terminal"))
                .doesNotHaveDuplicates()
                .containsAll(sentIds.stream()
                        .filter(id -> id >= firstId)
                        .map(id -> id + 1_000)
                        .toList());
        assertThat(base.readRefusal((service, requestId) -> service.updateJob(new AdminRequest.UpdateJob(
                        requestId,
                        createJob(VERSION_2.replace("\"card\",\"type\":\"long\"", "\"card\",\"type\":\"string\""))))))
                .contains("the type of field card cannot be updated");
    }

    @Test
    void newRegistryUrlAppliesToTheTopicsOfTheJob() {
        submitJob();
        fixture.updateJob(createJob(VERSION_1, CountingFixture.createWindow("card", "cards"))
                .replaceRegistry(new SchemaRegistry("http://moved")));

        assertThat(List.of(RecoveryFixture.TOPIC, "job-unique", "cards"))
                .map(topic -> base.callAdmin((service, requestId) -> service.getTopicSchema(topic))
                        .registryUrl())
                .containsOnly("http://moved");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void idThatWasOnceMissingGetsTheSameSecond(int coordinatorClockErrorSeconds) {
        base.setCoordinatorClockError(coordinatorClockErrorSeconds);
        submitJob();
        int id = registry.addSchema(VERSION_1) + 1;
        sendEvent(id, VERSION_2);
        base.runForSeconds(5);
        sendEvent(id, VERSION_2);
        base.simulator.runFor(Duration.ofMillis(600));
        assertThat(registry.addSchema(VERSION_2)).isEqualTo(id);
        fixture.stopSending("job");

        assertThat(readField("cards", "card")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, -20})
    void updateOfASuspendedJobLeavesItsBacklogTheFormerSchema(int coordinatorClockErrorSeconds) {
        base.setCoordinatorClockError(coordinatorClockErrorSeconds);
        String required = createSchema("id", "card", "time", "amount");
        submitJob();
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
        base.runForSeconds(2);
        sendEvent(VERSION_1);
        base.runForSeconds(1);
        fixture.updateJob(createJob(required, CountingFixture.createWindow("card", "cards")));
        base.runForSeconds(1);
        sendEvent(required);
        sendEvent(VERSION_1);
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.stopSending("job");

        assertThat(readField("cards", "card")).containsExactly(0L, 1L);
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("field amount");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void updateWithoutLogNodesAppliesToLaterRecords(int coordinatorClockErrorSeconds) {
        base.setCoordinatorClockError(coordinatorClockErrorSeconds);
        submitJob();
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
        base.runForSeconds(2);
        base.getLogNode(0).killProcess();
        base.runForSeconds(3);
        // An update that keeps the schema needs no log node.
        fixture.updateJob(createJob(VERSION_1, CountingFixture.createWindow("card", "cards")));
        base.simulator.scheduleAction(Duration.ofSeconds(2), base.getLogNode(0)::restartProcess);
        fixture.updateJob(
                createJob(createSchema("id", "card", "time", "amount"), CountingFixture.createWindow("card", "cards")));
        base.runForSeconds(5);
        sendEvent(VERSION_1);
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.stopSending("job");

        List<String> exceptions = fixture.readRows("job-exceptions");
        assertThat(exceptions).singleElement().asString().contains("field amount");
    }

    private static String createEnumSchema(String... symbols) {
        return SchemaBuilder.record("Event")
                .fields()
                .requiredLong("id")
                .requiredLong("time")
                .name("channel")
                .type(Schema.createEnum("Channel", null, null, List.of(symbols)))
                .noDefault()
                .endRecord()
                .toString();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsOfAnAppendedEnumSymbolDecodeByTheirSchemaId(boolean included) throws IOException {
        JobSpec.Window window = new JobSpec.Window(
                0,
                included ? "id" : "channel",
                List.of(1_000L),
                List.of("count_1s"),
                1,
                JobSpec.Emit.ON_EVENT,
                "cards",
                new WindowRules(List.of(), null, List.of(), null, included ? List.of("channel") : List.of()));
        // The value of "channel" is the event's id, and so the index of the newest symbol.
        fixture.submitJob(createJob(createEnumSchema("POS"), window));
        sendEvent(createEnumSchema("POS"));
        base.runForSeconds(1);
        String extended = createEnumSchema("POS", "ATM");
        fixture.updateJob(createJob(extended, window));
        base.runForSeconds(1);
        sendEvent(extended);
        fixture.stopSending("job");

        assertThat(readChannels()).containsExactlyInAnyOrder("POS", "ATM");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void previousFileUndoesAnEnumSymbolThatTheRegistryRefuses(boolean hasLookup) throws IOException {
        JobSpec.Window window = CountingFixture.createWindow("channel", "cards");
        String first = createEnumSchema("POS", "ATM");
        fixture.submitJob(createJob(first, window));
        sendEvent(first);
        if (hasLookup) {
            fixture.requestLookup();
        }
        registry.refusedSubjects.add("cards-value");
        var update = base.cluster
                .chooseAdminEndpoint()
                .service()
                .updateJob(
                        new AdminRequest.UpdateJob("extend", createJob(createEnumSchema("POS", "ATM", "WEB"), window)));
        base.runForSeconds(61);
        assertThat(update)
                .isCompletedWithValueMatching(status -> status.reason().contains("status 409"));
        sendEvent(first);

        fixture.updateJob(createJob(first, window));
        fixture.stopSending("job");

        assertThat(readChannels()).containsExactlyInAnyOrder("POS", "ATM");
    }

    /** The watermark is held below the end of the deferred switch, so the former stage writes the row of the new symbol. */
    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true"})
    void lastRowsOfAnEndedStageDecodeByTheirSchemaId(boolean removesStage, boolean extendsSchemaLater)
            throws IOException {
        JobSpec.Window ids = CountingFixture.createWindow("id", "ids");
        String first = createEnumSchema("POS");
        fixture.submitJob(createHeldJob(first, ids, CountingFixture.createWindow("channel", "cards")));
        sendEvent(first);
        base.runForSeconds(2);
        fixture.requestLookup();
        long eventTimeMs = fixture.getTimeMs() + 500;
        base.getLogNode(0).cutPower();
        base.getLogNode(0).restartProcess();
        base.runForSeconds(2);
        JobSpec.Window[] windows = removesStage
                ? new JobSpec.Window[] {ids}
                : new JobSpec.Window[] {ids, CountingFixture.createWindow("channel", 2, "cards")};
        String extended = createEnumSchema("POS", "ATM");
        if (extendsSchemaLater) {
            sendUpdate("first", createHeldJob(first, windows));
        }
        sendUpdate("second", createHeldJob(extended, windows));
        // The former schema applies for 6 s.
        base.runForSeconds(6);
        eventAgeMs = fixture.getTimeMs() - eventTimeMs;
        sendEvent(extended);
        base.runForSeconds(40);

        assertThat(readChannels()).containsExactlyInAnyOrder("POS", "ATM");
        assertThat(readField("cards", "window_end"))
                .allMatch(endMs -> endMs
                        <= base.getJob("job").history().formerWindows().get(0).throughMs());
    }

    /** The schema has lost the key of the removed stage, so no successor can compute that topic again. */
    @Test
    void readersOfARemovedTopicWithoutASuccessorNameItsRows() {
        JobSpec.Window ids = CountingFixture.createWindow("id", "ids");
        fixture.submitJob(createJob(VERSION_1, ids, CountingFixture.createWindow("card", "cards")));
        sendEvent(VERSION_1);
        base.runForSeconds(3);
        Runnable restore = base.saveShards(TopicKind.INPUT);
        sendEvent(VERSION_1);
        base.runForSeconds(1);
        fixture.updateJob(createJob(VERSION_1, ids));
        JobSpec reader = ChainedJobsTest.createReader("cards", "window_end", "card");
        fixture.submitJob(reader.replaceSource(new SourceBuilder("cards", JobSpec.Format.AVRO)
                        .setEventTimeField("window_end")
                        .setMaxOutOfOrdernessMs(0)
                        .setStartFromMs(JobSpec.Source.EARLIEST)
                        .setSchema(createSchema("card", "window_end"))
                        .buildSource())
                .replaceRegistry(new SchemaRegistry("http://registry")));
        base.runForSeconds(8);
        fixture.updateJob(createJob(createSchema("id", "time"), ids));
        restore.run();
        base.runForSeconds(5);

        DataLossReport report = base.acceptDataLoss();

        assertThat(report.successions()).hasSize(1);
        assertThat(base.getJob("reader").coverage())
                .singleElement()
                .matches(limit -> limit.detail().contains("the removed topic cards has no successor"));
        assertThat(report.jobs()).extracting(DataLossReport.AffectedJob::name).contains("reader");
    }

    /** A power loss of the log holds its watermark for 30 s. */
    private static JobSpec createHeldJob(String schema, JobSpec.Window... windows) {
        JobSpec job = createJob(schema, windows);
        return job.replaceSource(
                new SourceBuilder(job.source()).setFailoverTimeoutMs(30_000).buildSource());
    }

    @Test
    void registrationOfARowSchemaThatAnUpdateHasReplacedIsDiscarded() throws IOException {
        JobSpec.Window window = CountingFixture.createWindow("channel", "cards");
        fixture.submitJob(createJob(createEnumSchema("POS"), window));
        Runnable releaseAnswers = registry.delayAnswers();
        String newest = createEnumSchema("POS", "ATM", "WEB");
        for (String schema : List.of(createEnumSchema("POS", "ATM"), newest)) {
            sendUpdate("update-" + schema.length(), createJob(schema, window));
        }
        releaseAnswers.run();
        base.runForSeconds(3);
        IntStream.range(0, 3).forEach(index -> sendEvent(newest));
        fixture.stopSending("job");

        assertThat(readChannels()).containsExactlyInAnyOrder("POS", "ATM", "WEB");
    }

    /** Release 0.4.0 has stored that the writers' schema is not Avro, and an outdated row schema with its id. */
    @Test
    void upgradeRenewsTheStoredAnswers() {
        submitJob();
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "job")));
        base.runForSeconds(2);
        WriterSchema rejection =
                new WriterSchema(registry.addSchema(VERSION_1), Long.MIN_VALUE, Long.MIN_VALUE, WriterSchema.NOT_AVRO);
        String outdated = createSchema("card", "count_4s");
        base.cluster
                .getConsensus()
                .injectCommand(commands -> FormerRules.encodeCommand(
                        commands,
                        metadata -> List.of(
                                new Change.RecordSchemas(
                                        metadata.findJob("job").id(),
                                        List.of(rejection),
                                        List.of(),
                                        Map.of(1, registry.addSchema(outdated))),
                                new Change.PutTopic(metadata.findTopic("cards")
                                        .replaceSchema(
                                                new TopicSchema(JobSpec.Format.AVRO, outdated, "http://registry"))))));
        base.runForSeconds(3);
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        sendEvent(VERSION_1);
        fixture.stopSending("job");

        assertEachEventCountedOnce();
    }

    /** Returns after 1 s, without the response. */
    private void sendUpdate(String requestId, JobSpec update) {
        base.cluster
                .chooseAdminEndpoint()
                .sendRequest(
                        1_000,
                        (service, reply) -> {
                            var unused = service.updateJob(new AdminRequest.UpdateJob(requestId, update));
                        },
                        response -> {});
        base.runForSeconds(1);
    }

    private List<String> readChannels() throws IOException {
        List<String> channels = new ArrayList<>();
        for (byte[] value : fixture.readValues("cards")) {
            Schema schema = new Schema.Parser().parse(registry.getSchema(SchemaPrefix.readId(value, 0, value.length)));
            var decoder = DecoderFactory.get()
                    .binaryDecoder(value, SchemaPrefix.BYTES, value.length - SchemaPrefix.BYTES, null);
            channels.add(new GenericDatumReader<GenericRecord>(schema)
                    .read(null, decoder)
                    .get("channel")
                    .toString());
        }
        return channels;
    }

    private static JobSpec createWriter(String schema) {
        JobSpec job = createJob(schema);
        return job.replaceSource(job.source().replaceTiming(10_000, JobSpec.Mode.LIVE))
                .replaceStages("job", new JobSpec.Deduplicate("id", 60_000, "job-unique"), List.of());
    }

    private static JobSpec createReader(String schema) {
        JobSpec reader = ChainedJobsTest.createReader("job-unique", "time", "id");
        return reader.replaceSource(new SourceBuilder("job-unique", JobSpec.Format.AVRO)
                        .setSchema(schema)
                        .setEventTimeField("time")
                        .setStartFromMs(JobSpec.Source.EARLIEST)
                        .buildSource())
                .replaceRegistry(new SchemaRegistry("http://registry"));
    }

    @Test
    void updateOfAReaderAppliesToLaterRowsWithEarlierTimestamps() {
        fixture.submitJob(createWriter(createEnumSchema("POS")));
        fixture.submitJob(createReader(createEnumSchema("POS")));
        sendEvent(createEnumSchema("POS"));
        base.runForSeconds(15);
        String extended = createEnumSchema("POS", "ATM");
        fixture.updateJob(createReader(extended));
        fixture.updateJob(createWriter(extended));
        base.runForSeconds(1);
        eventAgeMs = 8_000;
        sendEvent(extended);
        base.runForSeconds(15);

        assertThat(readField("chained", "id")).isEqualTo(sentIds);
    }

    /** The commands then wait for the records that keep the former schemas, also while the writer is suspended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updatesOfAClusterWithLookupsApplyToRecordsAfterTheirCommands(boolean suspendsWriter) {
        JobSpec writer = createWriter(createEnumSchema("POS"));
        fixture.submitJob(writer);
        fixture.submitJob(createReader(createEnumSchema("POS")));
        sendEvent(createEnumSchema("POS"));
        base.runForSeconds(15);
        fixture.requestLookup();
        if (suspendsWriter) {
            base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, writer.name())));
        }
        String extended = createEnumSchema("POS", "ATM");
        fixture.updateJob(createReader(extended));
        long startMs = fixture.getTimeMs();
        fixture.updateJob(createWriter(extended));
        assertThat(fixture.getTimeMs() - startMs).isBetween(6_000L, 7_000L);
        eventAgeMs = 8_000;
        sendEvent(extended);
        if (suspendsWriter) {
            base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, writer.name())));
        }
        base.runForSeconds(15);

        assertThat(readField("chained", "id")).isEqualTo(sentIds);
    }

    @Test
    void readerRepeatsADeniedRequestForARowWithAnOldTimestamp() {
        fixture.submitJob(createWriter(VERSION_1));
        fixture.submitJob(createReader(VERSION_1));
        sendEvent(VERSION_2);
        base.runForSeconds(5);
        registry.denyNextFetch();
        base.runForSeconds(15);

        assertThat(registry.fetchedSubjects).containsOnly(RecoveryFixture.TOPIC + "-value");
        assertThat(readField("chained", "id")).isEqualTo(sentIds);
    }

    @Test
    void addedStageReadsItsNewFieldInEarlierRecords() {
        submitJob();
        int schemaId = registry.addSchema(VERSION_2);
        Runnable sender = () -> {
            ByteWriter datum = new ByteWriter(32);
            LongStream.of(fixture.getTimeMs(), 5, 7, fixture.getTimeMs()).forEach(datum::writeZigzag);
            fixture.appendValue(0, SchemaPrefix.addPrefix(schemaId, datum.toByteArray()));
        };
        sender.run();
        base.runForSeconds(2);
        fixture.updateJob(createJob(
                VERSION_2,
                CountingFixture.createWindow("card", "cards"),
                CountingFixture.createWindow("terminal", "terminals")));
        base.runForSeconds(1);
        sender.run();
        fixture.stopSending("job");

        assertThat(readField("terminals", "count_4s")).containsExactly(2L);
    }
}
