package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.RecoveryFixture.JOB;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

/** An update takes effect and returns despite a lasting fault, and stops no part of its job. */
class BlockedUpdateTest {
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");

    /** Two copies with 10 slots each do not fit on separate workers, although the cluster has 24 slots. */
    @Test
    void rescaleThatDoesNotFitKeepsBothCopies() throws Exception {
        RecoveryFixture base = new RecoveryFixture(1, 1, 3, 8);
        base.submitJob(createTwoCopies(4));
        base.runForSeconds(5);
        assertThat(base.getJob(JOB).copies())
                .map(JobStatus.Copy::state)
                .containsExactly(JobState.RUNNING, JobState.RUNNING);

        CompletableFuture<?> update = sendUpdate(base, createTwoCopies(5));
        base.runForSeconds(30);
        assertThat(update).isDone();

        assertThat(update).isCompletedExceptionally();
        assertThat(base.getJob(JOB).copies())
                .map(JobStatus.Copy::state)
                .containsExactly(JobState.RUNNING, JobState.RUNNING);
    }

    /** The bootstrap of the removed stage would wait for a schema id, and no other bootstrap starts meanwhile. */
    @Test
    void removedStageWithARefusedSchemaStopsNoOtherStage() throws Exception {
        CountingFixture fixture = new CountingFixture();
        RecoveryFixture base = fixture.base;
        String schema = SchemaBuilder.record("Event")
                .fields()
                .requiredLong("id")
                .requiredLong("card")
                .requiredLong("time")
                .endRecord()
                .toString();
        int schemaId = base.cluster.schemaRegistry.addSchema(schema);
        base.cluster.schemaRegistry.refusedSubjects.add("added-value");
        fixture.submitJob(createAvroJob(schema, CARDS));
        fixture.startSending(() -> {
            ByteWriter datum = new ByteWriter(32);
            LongStream.of(fixture.getTimeMs(), 1, fixture.getTimeMs()).forEach(datum::writeZigzag);
            fixture.appendValue(0, SchemaPrefix.addPrefix(schemaId, datum.toByteArray()));
        });
        base.runForSeconds(3);
        for (JobSpec update : List.of(
                createAvroJob(schema, CARDS, CountingFixture.createWindow("id", "added")),
                createAvroJob(schema, CARDS),
                createAvroJob(schema, replaceWhere(CARDS, "card < 100")))) {
            int rowCount = fixture.readValues("cards").size();
            base.runForSeconds(2);
            assertThat(fixture.readValues("cards")).hasSizeGreaterThan(rowCount);
            fixture.updateJob(update);
            base.runForSeconds(3);
        }

        int rowCount = fixture.readValues("cards").size();
        base.runForSeconds(20);

        assertThat(fixture.readValues("cards")).as(base.getJob(JOB).reason()).hasSizeGreaterThan(rowCount);
    }

    /** A continued backfill counts as rebuilt, although it has lost no bootstrap with rows. */
    @Test
    void failedAddedStageOfAContinuedBackfillIsReplaced() throws Exception {
        MemoryLimitFixture limited = new MemoryLimitFixture(1, 2 << 20);
        CountingFixture fixture = limited.counting;
        RecoveryFixture base = fixture.base;
        appendUrls(fixture, 0, 1);
        base.runForSeconds(1);
        JobSpec job = createLiveJob(JOB, CARDS);
        fixture.submitJob(job.replaceSource(job.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob(JOB, status -> status.state() == JobState.FINISHED);
        fixture.updateJob(job);
        for (int firstId = 1; firstId < 15_000; firstId += 100) {
            appendUrls(fixture, firstId, 100);
            base.simulator.runFor(Duration.ofMillis(100));
        }
        limited.assertJobCommits("before the updates", JOB, fixture.getTimeMs());
        JobSpec.Window urls = CountingFixture.createWindow("url", 240, "urls");
        CompletableFuture<?> unused = sendUpdate(base, createLiveJob(JOB, CARDS, urls));
        fixture.waitForJob(JOB, status -> status.toString().contains("exceeds the memory limit"));
        assertThat(fixture.readRows("urls")).isEmpty();

        fixture.updateJob(createLiveJob(JOB, CARDS, replaceWhere(urls, "card = 1")));
        base.runForSeconds(2);
        appendUrls(fixture, 20_000, 100);
        base.runForSeconds(30);

        assertThat(fixture.readRows("urls"))
                .as("rows of the replacement, in %s", base.getJob(JOB))
                .isNotEmpty();
    }

    /** The lookup defers the switch by 5 s of event time, and the bootstrap starts only after the switch. */
    @Test
    void updateOfAReaderReturnsWhileItsWriterIsSuspended() throws Exception {
        CountingFixture fixture = new CountingFixture();
        RecoveryFixture base = fixture.base;
        fixture.submitJob(createLiveJob("writer"));
        JobSpec reader = ChainedJobsTest.createReader("writer-unique", "time", "card");
        fixture.submitJob(reader);
        fixture.sendEvent(1, fixture.getTimeMs());
        fixture.stopSending("reader");
        fixture.requestLookup();
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "writer")));
        base.runForSeconds(6);

        CompletableFuture<?> update = sendUpdate(
                base,
                reader.replaceStages(
                        "reader", null, List.of(replaceWhere(reader.windows().get(0), "card < 100"))));
        base.runForSeconds(30);

        assertThat(update).isCompleted();
    }

    /** Sends one request, which may be refused or stay unanswered. */
    private static CompletableFuture<?> sendUpdate(RecoveryFixture base, JobSpec spec) {
        return base.cluster.chooseAdminEndpoint().service().updateJob(new AdminRequest.UpdateJob("update", spec));
    }

    private static JobSpec createTwoCopies(int parallelism) {
        JobSpec job = RecoveryFixture.createSpec(JOB, List.of());
        return new JobSpec(JOB, parallelism, parallelism, 8, job.source(), job.deduplicate(), List.of(), "exceptions")
                .replaceReplicas(2);
    }

    private static JobSpec createLiveJob(String name, JobSpec.Window... windows) {
        return CountingFixture.createJob(name, null, JobSpec.Mode.LIVE, EARLIEST, windows);
    }

    private static JobSpec createAvroJob(String schema, JobSpec.Window... windows) {
        return CountingFixture.createJob(JOB, schema, JobSpec.Mode.LIVE, EARLIEST, windows)
                .replaceRegistry(new SchemaRegistry("http://registry"));
    }

    private static JobSpec.Window replaceWhere(JobSpec.Window window, String condition) {
        return window.replaceRules(
                new WindowRules(List.of(), ExpressionParser.parseCondition(condition), List.of(), null, List.of()));
    }

    /** Each event has a {@code url} of its own, of 240 bytes. */
    private static void appendUrls(CountingFixture fixture, int firstId, int eventCount) {
        fixture.appendValue(
                0,
                IntStream.range(firstId, firstId + eventCount)
                        .mapToObj(id -> "{\"id\":%d,\"card\":%d,\"url\":\"%s\",\"time\":%d}"
                                .formatted(id, id % 100, "x".repeat(235) + id, fixture.getTimeMs())
                                .getBytes(US_ASCII))
                        .toArray(byte[][]::new));
    }
}
