package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.JobRun;
import dev.gangway.testsupport.KnownIssue;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows plus corrections of a continued backfill equal the plain recount of prompt events, however far ahead its rows end. */
class ContinuationRecountTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");

    private CountingFixture fixture = new CountingFixture();
    private RecoveryFixture base = fixture.base;

    private record RowId(String topic, int key, long windowEnd) {}

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("gangway.continuationSeedCount", 8));
    }

    private static JobSpec.Window createCoarseWindow(long sizeSeconds, long slideSeconds, JobSpec.Emit emit) {
        return new JobSpec.Window(
                0,
                "merchant",
                List.of(sizeSeconds * 1_000),
                List.of("count_" + sizeSeconds + "s"),
                slideSeconds * 1_000,
                emit,
                "merchants");
    }

    private void startBeforeFinalization() {
        fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
        base = fixture.base;
    }

    private void finishBackfill(JobSpec live) {
        fixture.submitJob(live.replaceSource(
                live.source().replaceTiming(live.source().maxOutOfOrdernessMs(), JobSpec.Mode.BACKFILL)));
        fixture.waitForJob(live.name(), status -> status.state() == JobState.FINISHED);
    }

    private void sendEvents(Random random, long durationSeconds) {
        for (long second = 0; second < durationSeconds; second++) {
            fixture.sendEvent(random.nextInt(3), fixture.getTimeMs());
            base.runForSeconds(1);
        }
    }

    /** The longest window exceeds the read-back's other terms. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void promptEventsAreCountedInEveryStage(long seed) throws IOException {
        Random random = new Random(seed * 7_919);
        boolean hasEventTime = seed % 2 == 0;
        long sizeSeconds = seed % 4 == 1 ? 90 : 5L * (1 + random.nextInt(4));
        JobSpec.Window coarse = seed % 4 == 1 || random.nextBoolean()
                ? createCoarseWindow(sizeSeconds, 5, JobSpec.Emit.EVERY_WINDOW)
                : createCoarseWindow(sizeSeconds, sizeSeconds, JobSpec.Emit.ON_EVENT);
        JobSpec job = CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, EARLIEST, CARDS, coarse)
                .replaceCorrections(new Corrections("corrections", true, 1_000L * random.nextInt(4)));
        job = job.replaceSource(new SourceBuilder(job.source())
                .setEventTimeField(hasEventTime ? "time" : null)
                .buildSource());

        sendEvents(random, sizeSeconds);
        finishBackfill(job);
        sendEvents(random, random.nextInt(12));
        fixture.updateJob(job);
        long restartSeconds = random.nextLong(sizeSeconds + 2);
        sendEvents(random, restartSeconds);
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        sendEvents(random, sizeSeconds + 2 - restartSeconds);
        base.runForSeconds((int) sizeSeconds + 2);
        fixture.stopSending("job");

        assertExactResults(job);
    }

    /**
     * The writer is a continued backfill. Each of its two chained readers is live or a continued backfill, and starts during the
     * writer's wait. Every event is within {@code max_out_of_orderness}, so a chain that was live all along has it on time.
     */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void eventsWithinTheDisorderAreCountedInEveryReader(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        if (seed % 4 == 0) {
            fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, seed, 16));
        } else {
            fixture = new CountingFixture(new RecoveryFixture(1, seed, 16));
        }
        base = fixture.base;
        long disorderMs = seed % 2 == 0 ? 300 : 20_000;
        JobSpec writer = seed % 4 == 1
                ? createJob("job", CARDS)
                : createJob("job", CARDS, createCoarseWindow(30, 5, JobSpec.Emit.EVERY_WINDOW));
        writer = writer.replaceSource(writer.source().replaceTiming(disorderMs, JobSpec.Mode.LIVE));
        List<JobSpec> jobs = new ArrayList<>(List.of(writer));
        fixture.startSending(() -> {
            if (random.nextInt(10) == 0) {
                fixture.sendCopy(
                        fixture.sendEvent(random.nextInt(3), fixture.getTimeMs() - random.nextLong(disorderMs - 200)));
            }
        });
        base.runForSeconds(10);
        finishBackfill(writer);
        fixture.updateJob(writer);
        for (String name : List.of("reader", "last")) {
            JobSpec reader = createReader(name, jobs.get(jobs.size() - 1));
            jobs.add(reader);
            base.runForSeconds(random.nextInt(random.nextInt(4) == 0 ? 40 : 3));
            if (random.nextBoolean()) {
                fixture.submitJob(reader);
            } else {
                finishBackfill(reader);
                fixture.updateJob(reader);
            }
        }
        base.runForSeconds(random.nextInt(40));
        if (random.nextBoolean()) {
            // No limit decreases, so no event becomes too late.
            int index = random.nextInt(jobs.size());
            JobSpec old = jobs.get(index);
            jobs.set(
                    index,
                    old.replaceStages(
                                    old.name(),
                                    requireNonNull(old.deduplicate()).replaceRetention(9_000),
                                    old.windows())
                            .replaceCorrections(new Corrections(old.name() + "-corrections", true, 7_000)));
            fixture.updateJob(jobs.get(index));
        }
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(40);
        fixture.stopSending("last");
        base.runForSeconds(60);

        for (JobSpec job : jobs) {
            assertExactResults(job);
            assertThat(fixture.readRows(job.name() + "-unique"))
                    .containsExactlyElementsOf(fixture.readRows(RecoveryFixture.TOPIC).stream()
                            .distinct()
                            .toList());
        }
    }

    /** The reader's ids recur. It selects their copies by its own {@code retention} until the writer's rows end. */
    @ParameterizedTest(name = "isFinalized={0}")
    @ValueSource(booleans = {false, true})
    void readerKeepsRecurringIdsOfTheBackfill(boolean isFinalized) throws Exception {
        if (!isFinalized) {
            startBeforeFinalization();
        }
        JobSpec writer = createJob("job", createCoarseWindow(20, 5, JobSpec.Emit.EVERY_WINDOW));
        for (int index = 0; index < 5; index++) {
            fixture.sendEvent(1, fixture.getTimeMs());
            base.runForSeconds(4);
        }
        finishBackfill(writer);
        fixture.updateJob(writer);
        JobSpec reader = createReader("reader", writer);
        reader = reader.replaceStages(
                "reader", new JobSpec.Deduplicate("card", 3_000, "reader-unique"), reader.windows());
        fixture.submitJob(reader);
        base.runForSeconds(25);

        List<String> rows = fixture.readRows("reader-unique");
        KnownIssue.expectFailureIf(
                !isFinalized,
                "continuation-bounds",
                "unique rows of the reader",
                () -> assertThat(rows).as("unique rows of the reader").hasSize(5));
        assertThat(runVerifier(reader).describeMismatches()).isEmpty();
    }

    /** The backfill has read no event of one partition, or the bridge's progress there is far behind its last event. */
    @ParameterizedTest
    @CsvSource({"BRIDGED, false, true", "BRIDGED, true, true", "LIVE, true, true", "BRIDGED, true, false"})
    void eventsAfterTheProgressOfABridgeAreCounted(JobSpec.Mode mode, boolean statesProgress, boolean isFinalized)
            throws Exception {
        if (!isFinalized) {
            startBeforeFinalization();
        }
        JobSpec job = createJob("job", CARDS);
        job = job.replaceSource(job.source().replaceTiming(300, mode));
        long startMs = fixture.getTimeMs();
        for (int partition = 0; statesProgress && partition < 2; partition++) {
            appendBridgedEvent(partition, 5 + partition, startMs, startMs);
        }
        base.runForSeconds(410);
        appendBridgedEvent(0, 0, startMs + 200_000, statesProgress ? startMs : null);
        if (statesProgress) {
            appendBridgedEvent(1, 1, startMs + 201_000, startMs);
        }
        base.runForSeconds(1);
        finishBackfill(job);
        fixture.updateJob(job);
        appendBridgedEvent(1, 2, startMs + 1_000, startMs + 1_000);
        for (int partition = 0; partition < 2; partition++) {
            appendBridgedEvent(partition, 3 + partition, startMs + 300_000, startMs + 400_000);
        }
        fixture.waitForJob("job", status -> status.committedWatermark() > startMs + 310_000);

        assertCorrectedCounts(job, !isFinalized);
    }

    /** The job's {@code computeMaxFaultHoldMs} is 17 s. The backlog of the longer outage holds a live watermark further back. */
    @ParameterizedTest(name = "outageSeconds={0} backlogSeconds={1} stepMs={2}")
    @CsvSource({"12, 1, 100", "90, 1, 100", "90, 0, 100", "60, 40, 40"})
    void backlogOfAnOutageIsCountedIfTheBackfillIsSubmittedDuringIt(int outageSeconds, int backlogSeconds, int stepMs)
            throws Exception {
        JobSpec job = createJob("job", CARDS, createCoarseWindow(20, 5, JobSpec.Emit.EVERY_WINDOW));
        JobSpec reference = createJob("reference", CARDS.replaceOutputTopic("reference-cards"));
        fixture.submitJob(reference);
        sendEvents(new Random(1), 5);
        AtomicLong eventTimeMs = new AtomicLong(fixture.getTimeMs());
        base.getLogNode(0).pauseProcess();
        base.runForSeconds(outageSeconds);
        base.getLogNode(0).resumeProcess();
        Runnable sendBacklog = () -> fixture.startSending(() -> fixture.sendEventToAllPartitions(
                eventTimeMs.updateAndGet(timeMs -> Math.min(timeMs + stepMs, fixture.getTimeMs()))));
        if (backlogSeconds > 0) {
            sendBacklog.run();
            base.runForSeconds(backlogSeconds);
        }

        finishBackfill(job);
        if (backlogSeconds == 0) {
            sendBacklog.run();
        }
        fixture.updateJob(job);
        base.runForSeconds(backlogSeconds + 35);
        fixture.stopSending("job");
        base.runForSeconds(25);

        assertThat(base.getJob("reference").totals().late()).isZero();
        assertCorrectedCounts(job, false);
    }

    /** Only the shard of partition 0 is down. Partition 2 gets current events, so its last batch does not bound the outage. The backlog outlasts the wait. */
    @ParameterizedTest(name = "backlogSeconds={0} stepMs={1}")
    @CsvSource({"0, 100", "1, 100", "40, 40"})
    void backlogOfOneShardIsCountedIfTheBackfillIsSubmittedDuringIt(int backlogSeconds, int stepMs) throws Exception {
        fixture = new CountingFixture(6);
        base = fixture.base;
        base.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, RecoveryFixture.TOPIC)));
        base.callAdmin((service, id) ->
                service.createTopic(new AdminRequest.CreateTopic(id, RecoveryFixture.TOPIC, 4, null, null, null)));
        JobSpec job = createJob("job", CARDS, createCoarseWindow(20, 5, JobSpec.Emit.EVERY_WINDOW));
        fixture.submitJob(createJob("reference", CARDS.replaceOutputTopic("reference-cards")));
        sendEvents(new Random(1), 5);
        TopicInfo topic = base.cluster.getTopic(RecoveryFixture.TOPIC);
        List<SimulatedHost> replicas = base.cluster.getLogNodes().stream()
                .filter(host -> base.cluster.getShard(topic, 0).replicas().contains(host.getName())
                        && !base.cluster.getShard(topic, 2).replicas().contains(host.getName()))
                .toList();
        assertThat(replicas).hasSizeGreaterThan(1);
        AtomicInteger nextId = new AtomicInteger(1_000);
        ObjLongConsumer<Integer> sendBatch = (partition, timeMs) -> {
            byte[] value = CountingFixture.encodeEvent(
                    new CountingFixture.Event(nextId.getAndIncrement(), partition, 0, timeMs));
            fixture.appendValue(partition, value, value);
        };
        AtomicLong eventTimeMs = new AtomicLong(fixture.getTimeMs());
        replicas.forEach(SimulatedHost::pauseProcess);
        fixture.startSending(() -> sendBatch.accept(2, fixture.getTimeMs()));
        base.runForSeconds(60);
        replicas.forEach(SimulatedHost::resumeProcess);
        Runnable sendBacklog = () -> fixture.startSending(() -> sendBatch.accept(
                0, eventTimeMs.updateAndGet(timeMs -> Math.min(timeMs + stepMs, fixture.getTimeMs() - 5))));
        if (backlogSeconds > 0) {
            sendBacklog.run();
            base.runForSeconds(backlogSeconds);
        }

        finishBackfill(job);
        if (backlogSeconds == 0) {
            sendBacklog.run();
        }
        fixture.updateJob(job);
        base.runForSeconds(backlogSeconds + 35);
        fixture.stopSending("job");
        base.runForSeconds(25);

        assertThat(fixture.readRows("reference-exceptions"))
                .noneMatch(row -> row.contains("late") || row.contains("expired"));
        assertCorrectedCounts(job, false);
    }

    private void assertCorrectedCounts(JobSpec job, boolean isBoundTooHigh) throws Exception {
        Map<RowId, Long> counts = readCorrectedCounts(job);
        Map<RowId, Long> expected = recountEvents(job);
        KnownIssue.expectFailureIf(
                isBoundTooHigh,
                "continuation-bounds",
                "corrected counts",
                () -> assertThat(counts).as("corrected counts").isEqualTo(expected));
    }

    private void appendBridgedEvent(int partition, int id, long timeMs, @Nullable Long progressMs) {
        Header[] headers = Stream.ofNullable(progressMs)
                .map(value ->
                        new RecordHeader(ProgressHeader.NAME, value.toString().getBytes(UTF_8)))
                .toArray(Header[]::new);
        byte[] value = CountingFixture.encodeEvent(new CountingFixture.Event(id, 1, 0, timeMs));
        fixture.appendRecords(partition, new SimpleRecord(0, null, value, headers));
    }

    @Test
    void lowerDisorderAppliesAtOnceAfterAContinuation() {
        JobSpec job = createJob("job", CARDS);
        JobSpec disordered = job.replaceSource(job.source().replaceTiming(3_600_000, JobSpec.Mode.LIVE));
        sendEvents(new Random(1), 1);
        finishBackfill(disordered);
        fixture.updateJob(disordered);
        fixture.updateJob(job);
        base.runForSeconds(10);

        assertThat(base.getJob("job").committedWatermark()).isGreaterThan(fixture.getTimeMs() - 2_000);
    }

    @Test
    void updateDuringTheWaitSwitchesAtTheEndOfTheRows() {
        JobSpec.Window coarse = createCoarseWindow(3_600, 5, JobSpec.Emit.EVERY_WINDOW);
        JobSpec job = createJob("job", CARDS, coarse);
        sendEvents(new Random(1), 1);
        finishBackfill(job);
        fixture.updateJob(job);
        fixture.requestLookup();

        JobStatus.History history = fixture.updateJob(
                        createJob("job", CountingFixture.createWindow("card", 8, "cards"), coarse))
                .history();

        assertThat(history.formerWindows())
                .extracting(JobStatus.FormerWindow::throughMs)
                .containsExactly(history.liveFromMs());
    }

    /** A continuation is refused, or else it lacks no input that its backfill had. */
    @ParameterizedTest
    @CsvSource({"10, 0, true", "10, 200, true", "150, 200, false", "86400, 0, false"})
    void continuationNeedsConsentIfItsInputIsDeleted(long retentionSeconds, int historySeconds, boolean isRefused) {
        base.callAdmin((service, id) -> service.alterTopic(
                new AdminRequest.AlterTopic(id, RecoveryFixture.TOPIC, retentionSeconds * 1_000, null, null)));
        JobSpec job = createJob("job", CARDS);
        sendEvents(new Random(1), historySeconds + 3);
        finishBackfill(job);
        sendEvents(new Random(1), 30);

        if (isRefused) {
            assertThat(base.readRefusal((service, id) -> service.planUpdate(new AdminRequest.UpdateJob(id, job))))
                    .contains("--discard-state");
            assertThat(base.readRefusal((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, job))))
                    .contains("--discard-state");
            assertThat(base.getJob("job").state()).isEqualTo(JobState.FINISHED);
            assertThat(fixture.updateJobDiscardingState(job).state()).isEqualTo(JobState.RUNNING);
        } else {
            long backfillEndMs = fixture.getTimeMs() - 35_000;
            fixture.updateJob(job);
            base.runForSeconds(3);
            assertThat(base.getJob("job").coverage()).allMatch(limit -> limit.untilMs() < backfillEndMs);
        }
    }

    private static JobSpec createJob(String name, JobSpec.Window... windows) {
        return CountingFixture.createJob(name, null, JobSpec.Mode.LIVE, EARLIEST, windows)
                .replaceCorrections(new Corrections(name + "-corrections", true, 1_000));
    }

    private static JobSpec createReader(String name, JobSpec writer) {
        return createReader(name, writer, CARDS.replaceOutputTopic(name + "-cards"));
    }

    private static JobSpec createReader(String name, JobSpec writer, JobSpec.Window window) {
        JobSpec reader = createJob(name, window);
        return reader.replaceSource(new SourceBuilder(reader.source())
                .setTopic(writer.name() + "-unique")
                .buildSource());
    }

    private void assertExactResults(JobSpec job) throws IOException {
        assertThat(fixture.readRows(job.exceptionsTopic()))
                .noneMatch(row -> row.contains("not corrected") || row.contains("expired"));
        assertThat(readCorrectedCounts(job)).isEqualTo(recountEvents(job));
        assertThat(runVerifier(job).describeMismatches()).isEmpty();
    }

    private RecountResult runVerifier(JobSpec spec) {
        JsonNode status = AdminJson.createMapper().valueToTree(base.getJob(spec.name()));
        Job job = JobReader.addCorrections(
                JobReader.addHistory(JobRun.createUnchanged(spec).convertJob(), status.path("history")), status);
        return Recount.checkRecords(
                job,
                Stream.concat(Stream.of(spec.source().topic(), job.exceptionsTopic()), job.listResultTopics().stream())
                        .flatMap(topic -> fixture.readRecords(topic).stream())
                        .toList());
    }

    /** The import has reached another time in each partition. Both are further behind the clock than retention and {@code max_lateness}. */
    @Test
    void bridgedEventsThatFollowTheBackfillAreCounted() throws IOException {
        JobSpec job = CountingFixture.createJob(
                        "job",
                        null,
                        JobSpec.Mode.BRIDGED,
                        EARLIEST,
                        CARDS,
                        createCoarseWindow(60, 5, JobSpec.Emit.EVERY_WINDOW))
                .replaceCorrections(new Corrections("corrections", true, 1_000));
        long startMs = fixture.getTimeMs() - 600_000;
        for (int index = 0; index < 24; index++) {
            long timeMs = startMs + index / 2 * 9_000L + index % 2 * 20_000L;
            fixture.appendValue(
                    index % 2, CountingFixture.encodeEvent(new CountingFixture.Event(index, index % 3, 0, timeMs)));
            base.runForSeconds(1);
            if (index == 5) {
                finishBackfill(job);
                fixture.updateJob(job);
            }
        }
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        fixture.waitForJob("job", status -> status.committedWatermark() > startMs + 300_000);

        Map<RowId, Long> expected = recountEvents(job);
        expected.keySet().removeIf(id -> id.windowEnd() > startMs + 300_000);
        assertThat(readCorrectedCounts(job)).isEqualTo(expected);
    }

    /** Release 0.6.0 has stored no suspension of {@code max_lateness}, and its readers have none of {@code retention} either. */
    @Test
    void continuationOfAnEarlierReleaseIsRepairedWithItsReader() throws Exception {
        JobSpec job = createJob("job", CARDS, createCoarseWindow(360, 60, JobSpec.Emit.EVERY_WINDOW));
        JobSpec reader = createReader("reader", job);
        base.runForSeconds(61 - (int) (fixture.getTimeMs() / 1_000 % 60));
        sendEvents(new Random(1), 3);
        finishBackfill(job);
        fixture.updateJob(job);
        fixture.submitJob(reader);
        sendEvents(new Random(2), 3);
        FormerRules.redefineJob(
                base.cluster.getConsensus(),
                "job",
                definition -> definition.replaceSpec(definition.spec().replaceCorrections(job.corrections())));
        FormerRules.redefineJob(base.cluster.getConsensus(), "reader", definition -> {
            JobSpec spec = definition.spec();
            return definition.replaceSpec(
                    spec.replaceDecoding(spec.source().decoding().replaceUpdates(UpdateHistory.EMPTY)));
        });
        sendEvents(new Random(3), 20);
        base.runForSeconds(720);

        assertExactResults(job);
        assertExactResults(reader);
    }

    /** Both jobs' rows end over 5 minutes ahead, the writer's last. The reader has stored both suspensions as one list of former values. */
    @Test
    void continuedReaderKeepsTheSuspensionOfItsWriterBeforeTheFinalization() throws Exception {
        startBeforeFinalization();
        JobSpec writer = createJob("job", createCoarseWindow(420, 60, JobSpec.Emit.EVERY_WINDOW));
        JobSpec reader = createReader(
                "reader",
                writer,
                createCoarseWindow(360, 60, JobSpec.Emit.EVERY_WINDOW).replaceOutputTopic("reader-merchants"));
        base.runForSeconds(61 - (int) (fixture.getTimeMs() / 1_000 % 60));
        sendEvents(new Random(1), 3);
        finishBackfill(writer);
        fixture.updateJob(writer);
        finishBackfill(reader);
        fixture.updateJob(reader);
        sendEvents(new Random(2), 5);
        base.runForSeconds(480);

        assertExactResults(reader);
    }

    /** The rows end 15 to 20 s after the continuation. */
    @ParameterizedTest(name = "delaySeconds={0} isFinalized={1}")
    @CsvSource({"0, true", "6, false", "13, true"})
    void continuationOfAnEarlierReleaseCountsPromptEvents(long delaySeconds, boolean isFinalized) throws Exception {
        if (!isFinalized) {
            startBeforeFinalization();
        }
        JobSpec job = CountingFixture.createJob(
                        "job",
                        null,
                        JobSpec.Mode.LIVE,
                        EARLIEST,
                        CARDS,
                        createCoarseWindow(20, 5, JobSpec.Emit.EVERY_WINDOW))
                .replaceCorrections(new Corrections("corrections", true, 1_000));
        sendEvents(new Random(1), 1);
        finishBackfill(job);
        fixture.updateJob(job);
        sendEvents(new Random(2), delaySeconds);
        FormerRules.redefineJob(
                base.cluster.getConsensus(),
                "job",
                definition -> definition.replaceSpec(definition.spec().replaceCorrections(job.corrections())));
        sendEvents(new Random(1), 25 - delaySeconds);
        base.runForSeconds(25);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-exceptions")).noneMatch(row -> row.contains("not corrected"));
        assertExactResults(job);
    }

    /** The rows end 25 to 30 s after the continuation, and the switch of the changed stage is deferred to 5 s after that. */
    @ParameterizedTest(name = "delaySeconds={0} isFinalized={1}")
    @CsvSource({"1, true", "8, false"})
    void continuationOfAnEarlierReleaseWithADeferredUpdateCountsPromptEvents(long delaySeconds, boolean isFinalized)
            throws Exception {
        if (!isFinalized) {
            startBeforeFinalization();
        }
        JobSpec.Window coarse = createCoarseWindow(30, 5, JobSpec.Emit.EVERY_WINDOW);
        JobSpec job = createJob("job", coarse, CARDS);
        JobSpec updated = createJob("job", coarse, CountingFixture.createWindow("card", 8, "cards"));
        sendEvents(new Random(1), 1);
        finishBackfill(job);
        fixture.updateJob(job);
        fixture.requestLookup();
        sendEvents(new Random(2), delaySeconds);
        FormerRules.addDeferredSwitch(
                base.cluster.getConsensus(),
                definition -> definition.replaceSpec(definition.spec().replaceCorrections(job.corrections())),
                updated,
                requireNonNull(base.getJob("job").history().liveFromMs()) + LookupRoute.MAX_LEAD_MS,
                fixture.getTimeMs());
        sendEvents(new Random(3), 40 - delaySeconds);
        base.runForSeconds(35);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-exceptions")).noneMatch(row -> row.contains("not corrected"));
        assertThat(runVerifier(updated).describeMismatches()).isEmpty();
        JobSpec unchangedStage = createJob("job", coarse);
        assertThat(readCorrectedCounts(unchangedStage)).isEqualTo(recountEvents(unchangedStage));
    }

    /** A rebuild would lose the backfill's events, so the job keeps its state and its limits. */
    @Test
    void continuationOfAnEarlierReleaseWithDeletedInputCountsPromptEvents() throws Exception {
        JobSpec job = createJob("job", CARDS, createCoarseWindow(60, 5, JobSpec.Emit.EVERY_WINDOW));
        base.callAdmin((service, id) ->
                service.alterTopic(new AdminRequest.AlterTopic(id, RecoveryFixture.TOPIC, 40_000L, null, null)));
        sendEvents(new Random(1), 30);
        finishBackfill(job);
        fixture.updateJob(job);
        sendEvents(new Random(2), 35);
        FormerRules.redefineJob(
                base.cluster.getConsensus(),
                "job",
                definition -> definition.replaceSpec(definition.spec().replaceCorrections(job.corrections())));
        sendEvents(new Random(3), 30);
        fixture.stopSending("job");

        assertThat(base.getJob("job").coverage()).isEmpty();
        List<String> exceptions = fixture.readRows("job-exceptions");
        KnownIssue.expectFailure(
                "upgraded-continuation",
                "not corrected",
                () -> assertThat(exceptions).noneMatch(row -> row.contains("not corrected")));
    }

    @Test
    void planNamesTheEndOfRowsThatIsAhead() {
        JobSpec job = CountingFixture.createJob(
                "job",
                null,
                JobSpec.Mode.LIVE,
                EARLIEST,
                CARDS,
                createCoarseWindow(3_600, 5, JobSpec.Emit.EVERY_WINDOW));
        long eventTimeMs = fixture.getTimeMs();
        sendEvents(new Random(1), 1);
        finishBackfill(job);

        assertThat(fixture.planUpdate(job))
                .singleElement()
                .asString()
                .contains(
                        "merchants",
                        Instant.ofEpochMilli(eventTimeMs / 5_000 * 5_000 + 3_600_000)
                                .toString());
    }

    private Map<RowId, Long> readCorrectedCounts(JobSpec job) throws IOException {
        Map<RowId, Long> counts = new HashMap<>();
        for (JobSpec.Window window : job.windows()) {
            List<JsonNode> rows = new ArrayList<>();
            for (String topic : List.of(
                    window.outputTopic(), requireNonNull(job.corrections()).outputTopic())) {
                for (byte[] value : fixture.readValues(topic)) {
                    rows.add(JSON.readTree(value));
                }
            }
            for (JsonNode row : rows) {
                if (row.has(window.keyField())) {
                    counts.compute(
                            new RowId(
                                    window.outputTopic(),
                                    row.get(window.keyField()).asInt(),
                                    row.get("window_end").asLong()),
                            (id, old) -> row.path("deleted").asBoolean()
                                    ? null
                                    : row.get(window.countFields().get(0)).asLong());
                }
            }
        }
        return counts;
    }

    private Map<RowId, Long> recountEvents(JobSpec job) throws IOException {
        Map<RowId, Long> counts = new HashMap<>();
        Set<RowId> eventRows = new HashSet<>();
        Set<Integer> ids = new HashSet<>();
        for (LogRecord record : fixture.readRecords(RecoveryFixture.TOPIC)) {
            JsonNode event = JSON.readTree(record.value());
            if (!ids.add(event.get("id").asInt())) {
                continue;
            }
            long timeMs = job.source().eventTimeField() == null
                    ? record.timestampMs()
                    : event.get("time").asLong();
            for (JobSpec.Window window : job.windows()) {
                int key = event.get(window.keyField()).asInt();
                long firstEnd = (timeMs / window.slideMs() + 1) * window.slideMs();
                for (long end = firstEnd; end <= timeMs + window.sizesMs().get(0); end += window.slideMs()) {
                    RowId id = new RowId(window.outputTopic(), key, end);
                    counts.merge(id, 1L, Long::sum);
                    if (end == firstEnd || window.emit() == JobSpec.Emit.EVERY_WINDOW) {
                        eventRows.add(id);
                    }
                }
            }
        }
        counts.keySet().retainAll(eventRows);
        return counts;
    }
}
