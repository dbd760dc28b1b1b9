package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.JobSpec.Mode;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.RangeModel.SentEvent;
import dev.gangway.simulation.client.History;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A writer and the reader of its unique rows get random updates, suspensions and accepted losses. The input's retention is ample, or
 * ends anywhere within what their rows and corrections need. Each result must equal the recount of {@link RangeModel}, or
 * a {@code Coverage} line must name it, and only where input is deleted. Each lookup is exact or an error.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomRangesTest {
    /**
     * Seed 1010 rebuilds an incomplete writer before version 8. Seed 1184 replaces a reader at its continuation. Seed 9 starts a
     * successor before the removal of a stage. Seed 7 continues the writer. Seed 200001 starts a successor before a change of
     * {@code where} that a change of {@code having} has followed. Before version 8, seeds 100690, 100735, 700115, 700905, 701715 and
     * 701860 add or change a stage of a successor that has read from offset 0, and seed 700405 of such a rebuilt job.
     */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("gangway.rangeFirstSeed", 1);
        return LongStream.concat(
                LongStream.of(1010, 1184, 9, 7, 200_001, 100_690, 100_735, 700_115, 700_405, 700_905, 701_715, 701_860),
                LongStream.range(firstSeed, firstSeed + Long.getLong("gangway.rangeSeedCount", 5)));
    }

    /** The successor's read-back reaches the beginning of the input. Its added stage finds no reset point, and reads all input too. */
    @Test
    void stageAddedToASuccessorBeforeTheFinalizationIsExactWithRetainedInput() throws Exception {
        RecoveryFixture base = RecoveryFixture.createBeforeFinalization(1, 1);
        CountingFixture fixture = new CountingFixture(base);
        JobSpec.Window cards = CountingFixture.createWindow("card", "cards");
        fixture.submitJob(CountingFixture.createJob("job", null, Mode.LIVE, JobSpec.Source.EARLIEST, cards));
        IntConsumer sendEvents = durationSeconds -> {
            for (int second = 0; second < durationSeconds; second++) {
                fixture.sendEventToAllPartitions(fixture.getTimeMs());
                base.runForSeconds(1);
            }
        };
        sendEvents.accept(10);
        Runnable restore = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
        sendEvents.accept(2);
        restore.run();
        base.runForSeconds(5);
        Succession succession = base.acceptDataLoss().successions().get(0);
        sendEvents.accept(120);

        JobSpec.Window merchants = CountingFixture.createWindow("merchant", "merchants");
        fixture.updateJob(CountingFixture.createJob("job", null, Mode.LIVE, JobSpec.Source.EARLIEST, cards, merchants)
                .replaceNames(
                        succession.successor(), topic -> succession.topics().getOrDefault(topic, topic)));
        sendEvents.accept(5);
        fixture.stopSending("job");

        assertThat(fixture.readRows("merchants")).isNotEmpty();
        assertThat(base.getCurrentJob("job").coverage()).isEmpty();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void resultsAreExactOrNamedByCoverage(long seed) {
        RangeScenario scenario = new RangeScenario(seed);
        try {
            scenario.startJobs();
            scenario.runActions();
            scenario.assertResults();
            scenario.assertNoRowsMayDiffer();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed=" + seed + " " + e.getMessage() + "\nafter " + scenario.actions, e);
        }
    }

    private static final class RangeScenario {
        private static final String WRITER = "writer";
        private static final String READER = "reader";
        private static final List<String> JOBS = List.of(WRITER, READER);
        private static final String EXTRA_TOPIC = "writer-extra";
        private static final int RECURRING_ID = -1;
        private static final long COARSE_SIZE_MS = 30_000;
        private static final long AMPLE_RETENTION_MS = 86_400_000;

        /** A successor starts up to twice the age of the loss earlier, and its first rows need their own events. */
        private static final long MIN_RETENTION_MS = 100_000;

        /** Lookups defer a switch by up to 5 s. */
        private static final long MAX_SWITCH_DELAY_MS = 8_000;

        private final SplittableRandom random;
        private final RecoveryFixture base;
        private final CountingFixture fixture;
        private final List<SentEvent> events = new ArrayList<>();
        private final Map<String, RangeModel> modelsByJob = new HashMap<>();
        private final List<Runnable> answerChecks = new ArrayList<>();
        private final Set<String> jobsWithoutIntactRows = new HashSet<>();
        private final List<String> actions = new ArrayList<>();

        /** The current name of each job and topic, by its first one. */
        private final Map<String, String> currentNames = new HashMap<>();

        private final long startMs;
        private final boolean isFinalized;
        private final int replicaCount;
        private final long maxLatenessMs;
        private final boolean deduplicatesInReader;
        private final boolean requestsLookups;

        /** The writer begins as a backfill, whose rows end {@link #COARSE_SIZE_MS} ahead. */
        private final boolean continuesWriter;

        /** It makes a start ambiguous. No window counts it. */
        private final boolean hasRecurringId;

        private final long retentionMs;

        /** The last time at which a job has begun to read its input. */
        private long lastStartMs;

        /** The writer's second stage, which updates remove, add again and replace without regard to retention. */
        private final @Nullable RangeModel extraModel;

        /** The stage that ends the rows of the writer's backfill ahead of the clock. */
        private final @Nullable RangeModel coarseModel;

        private boolean hasRestartedWorker;
        private boolean isPaused;
        private boolean losesInput;

        RangeScenario(long seed) {
            random = new SplittableRandom(seed);
            isFinalized = seed % 5 != 0;
            base = isFinalized ? new RecoveryFixture(1, seed, 16) : RecoveryFixture.createBeforeFinalization(1, seed);
            fixture = new CountingFixture(base);
            replicaCount = isFinalized && seed % 6 == 0 ? 2 : 1;
            startMs = fixture.getTimeMs();
            maxLatenessMs = random.nextInt(4) == 0 ? 100_000 : 12_000;
            deduplicatesInReader = random.nextBoolean();
            requestsLookups = random.nextInt(3) > 0;
            for (String job : JOBS) {
                modelsByJob.put(job, new RangeModel(job + "-counts", random.nextBoolean() ? 4_000 : 120_000, events));
            }
            continuesWriter = isFinalized && replicaCount == 1 && seed % 7 == 0;
            retentionMs = random.nextBoolean() || continuesWriter
                    ? AMPLE_RETENTION_MS
                    : random.nextLong(MIN_RETENTION_MS, computeNeededMs(READER) + 30_000);
            hasRecurringId = random.nextInt(4) == 0;
            extraModel = isFinalized && seed % 3 == 0
                    ? new RangeModel(EXTRA_TOPIC, getModel(WRITER).getSizeMs(), events)
                    : null;
            coarseModel = continuesWriter
                    ? new RangeModel("coarse", COARSE_SIZE_MS, 5_000, JobSpec.Emit.EVERY_WINDOW, events)
                    : null;
        }

        /** How much input before its start the job's rows and corrections need at most, through its writer too. */
        private long computeNeededMs(String job) {
            JobSpec.Source source = createSpec(job, Mode.LIVE).source();
            return 2 * maxLatenessMs
                    + Math.max(maxLatenessMs, getModel(job).getSizeMs())
                    + source.maxClockSkewMs()
                    + source.computeWatermarkHistoryMs()
                    + (job.equals(READER) ? computeNeededMs(WRITER) : 0);
        }

        private RangeModel getModel(String job) {
            return requireNonNull(modelsByJob.get(job));
        }

        private List<RangeModel> listModels(String job) {
            return job.equals(WRITER)
                    ? Stream.of(getModel(job), extraModel, coarseModel)
                            .filter(Objects::nonNull)
                            .toList()
                    : List.of(getModel(job));
        }

        private JobSpec createSpec(String job, Mode mode) {
            List<JobSpec.Window> windows = listModels(job).stream()
                    .filter(model -> !model.isRemoved())
                    .map(RangeModel::createWindow)
                    .toList();
            JobSpec spec = CountingFixture.createJob(
                    job, null, mode, JobSpec.Source.EARLIEST, windows.toArray(JobSpec.Window[]::new));
            JobSpec.Deduplicate ids = job.equals(WRITER) || deduplicatesInReader
                    ? requireNonNull(spec.deduplicate()).replaceRetention(maxLatenessMs)
                    : null;
            return spec.replaceStages(job, ids, spec.windows())
                    .replaceSource(new SourceBuilder(spec.source())
                            .setTopic(job.equals(WRITER) ? TOPIC : WRITER + "-unique")
                            .buildSource())
                    .replaceCorrections(new Corrections(job + "-corrections", false, maxLatenessMs))
                    .replaceReplicas(replicaCount)
                    .replaceNames(findCurrentName(job), this::findCurrentName);
        }

        private String findCurrentName(String name) {
            String successor = currentNames.get(name);
            return successor == null ? name : findCurrentName(successor);
        }

        void startJobs() {
            recordAction("retentionMs=%d maxLatenessMs=%d deduplicatesInReader=%b sizesMs=%s"
                    .formatted(
                            retentionMs,
                            maxLatenessMs,
                            deduplicatesInReader,
                            JOBS.stream().map(job -> getModel(job).getSizeMs()).toList()));
            base.callAdmin((service, id) ->
                    service.alterTopic(new AdminRequest.AlterTopic(id, TOPIC, retentionMs, null, null)));
            fixture.startSending(this::sendBatch);
            long historyMs = retentionMs == AMPLE_RETENTION_MS ? maxLatenessMs + 20_000 : retentionMs + 10_000;
            boolean startsLate = random.nextInt(4) == 0;
            boolean continuesReader = random.nextInt(3) == 0 && isFinalized;
            runForMs(startsLate ? historyMs : 0);
            recordAction("submit continuesReader=" + continuesReader);
            lastStartMs = fixture.getTimeMs();
            if (continuesWriter) {
                runForMs(2_000);
                continueBackfill(WRITER);
            } else {
                fixture.submitJob(createSpec(WRITER, Mode.LIVE));
            }
            if (!continuesReader) {
                fixture.submitJob(createSpec(READER, Mode.LIVE));
            }
            runForMs(startsLate ? 5_000 : historyMs);
            if (continuesReader) {
                continueBackfill(READER);
            }
            // The model expects each switch near the clock.
            runForMs(continuesWriter ? COARSE_SIZE_MS : 0);
        }

        private void continueBackfill(String job) {
            fixture.submitJob(createSpec(job, Mode.BACKFILL));
            fixture.waitForJob(job, status -> status.state() == JobState.FINISHED);
            fixture.updateJob(createSpec(job, Mode.LIVE));
        }

        /** About eight batches per second. Each has a new event twice, and some have a late event or a copy of an earlier one. */
        private void sendBatch() {
            if (isPaused || random.nextInt(5) > 0) {
                return;
            }
            if (hasRecurringId && random.nextInt(8) == 0) {
                fixture.sendCopy(new CountingFixture.Event(RECURRING_ID, 0, -1, fixture.getTimeMs()));
            }
            SentEvent prompt = addEvent(0);
            SentEvent other = random.nextInt(4) == 0
                    ? addEvent(random.nextLong(maxLatenessMs - 4_000))
                    : events.get(random.nextInt(Math.max(0, events.size() - 10), events.size()));
            fixture.appendValue(
                    random.nextInt(2),
                    Stream.of(other.isLost() ? prompt : other, prompt, prompt)
                            .map(sent -> CountingFixture.encodeEvent(sent.event()))
                            .toArray(byte[][]::new));
        }

        private SentEvent addEvent(long delayMs) {
            var event = new CountingFixture.Event(
                    events.size(),
                    random.nextInt(RangeModel.CARD_COUNT),
                    random.nextInt(3),
                    Math.max(startMs, fixture.getTimeMs() - delayMs));
            events.add(new SentEvent(event, fixture.getTimeMs(), losesInput));
            return events.get(event.id());
        }

        private void runForMs(long durationMs) {
            for (long remainingMs = durationMs; remainingMs > 0; remainingMs -= 500) {
                if (requestsLookups) {
                    modelsByJob.values().forEach(this::requestLookup);
                    Stream.ofNullable(extraModel).forEach(this::requestLookup);
                }
                base.simulator.runFor(Duration.ofMillis(Math.min(500, remainingMs)));
            }
        }

        private void requestLookup(RangeModel model) {
            fixture.requestLookup(
                    findCurrentName(model.getTopic()),
                    random.nextInt(RangeModel.CARD_COUNT),
                    answer -> answerChecks.add(() -> model.assertAnswer(RangeModel.parseJson(answer))),
                    error -> {});
        }

        private void recordAction(String description) {
            actions.add(fixture.getTimeMs() + " " + description);
        }

        void runActions() {
            for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
                changeJobs();
                loseShards(List.of(TopicKind.values()).get(random.nextInt(TopicKind.values().length)));
            }
            changeJobs();
            JOBS.forEach(this::resumeJob);
            runForMs(20_000);
            isPaused = true;
            runForMs(3_000);
            JOBS.forEach(fixture::stopSending);
        }

        private void changeJobs() {
            while (extraModel != null && random.nextInt(3) > 0) {
                updateExtraStage(extraModel);
                runForMs(random.nextInt(8_000));
            }
            for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
                String job = JOBS.get(random.nextInt(2));
                switch (random.nextInt(6)) {
                    case 0 -> {
                        recordAction("suspend " + job);
                        base.callAdmin((service, id) ->
                                service.suspendJob(new AdminRequest.ChangeJob(id, findCurrentName(job))));
                    }
                    case 1 -> resumeJob(job);
                    case 2 -> restartNode();
                    default -> updateJob(job);
                }
                runForMs(random.nextInt(random.nextBoolean() ? 200 : 8_000));
            }
        }

        /** A worker that restarts often is excluded, so only the second one does, and once. */
        private void restartNode() {
            SimulatedHost host = hasRestartedWorker || random.nextBoolean()
                    ? base.cluster.getCoordinators().get(random.nextInt(3))
                    : base.cluster.getWorkers().get(1);
            hasRestartedWorker |= base.cluster.getWorkers().contains(host);
            recordAction("restart " + host.getName());
            host.restartProcess();
            runForMs(2_000);
        }

        private void resumeJob(String job) {
            recordAction("resume " + job);
            base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, findCurrentName(job))));
        }

        /** A change of {@code where} needs retained input. No row before the job's watermark or its start may change. */
        private void updateJob(String job) {
            boolean changesWhere = retentionMs == AMPLE_RETENTION_MS && random.nextInt(3) > 0;
            if (job.equals(READER) && base.getCurrentJob(READER).state() != JobState.SUSPENDED) {
                // The reader's switch may need further input.
                resumeJob(WRITER);
            }
            long minSwitchMs = Math.max(base.getCurrentJob(job).committedWatermark(), findOverlapFromMs(job));
            recordAction("update " + job + " changesWhere=" + changesWhere);
            getModel(job).addDefinition(changesWhere, minSwitchMs, fixture.getTimeMs() + MAX_SWITCH_DELAY_MS);
            fixture.updateJob(createSpec(job, Mode.LIVE));
        }

        /** A successor cannot add a topic again that only its predecessor has written. */
        private void updateExtraStage(RangeModel model) {
            JobStatus writer = base.getCurrentJob(WRITER);
            Succession succession = writer.predecessor();
            long minSwitchMs = Math.max(writer.committedWatermark(), findOverlapFromMs(WRITER));
            long maxSwitchMs = fixture.getTimeMs() + MAX_SWITCH_DELAY_MS;
            if (!model.isRemoved() && random.nextInt(3) == 0) {
                recordAction("replace " + EXTRA_TOPIC);
                model.addDefinition(true, minSwitchMs, maxSwitchMs);
            } else if (!model.isRemoved()) {
                recordAction("remove " + EXTRA_TOPIC);
                model.addRemoval(minSwitchMs, maxSwitchMs);
            } else if (succession == null || succession.topics().containsValue(findCurrentName(EXTRA_TOPIC))) {
                recordAction("add " + EXTRA_TOPIC);
                model.undoRemoval();
            }
            fixture.updateJobDiscardingState(createSpec(WRITER, Mode.LIVE));
        }

        private long findOverlapFromMs(String job) {
            Succession succession = base.getCurrentJob(job).predecessor();
            return succession == null ? Long.MIN_VALUE : succession.overlapFromMs();
        }

        /** The loss may be longer than {@code max_lateness}, so that a job has released a former stage meanwhile. */
        private void loseShards(TopicKind kind) {
            pauseInput();
            List<String> directories = base.listShardDirectories(kind);
            boolean losesAll = random.nextBoolean();
            int index = random.nextInt(directories.size());
            recordAction("save " + kind + " losesAll=" + losesAll + " index=" + index);
            Runnable restore = base.saveDirectories(losesAll ? directories : List.of(directories.get(index)));
            losesInput = kind == TopicKind.INPUT;
            isPaused = false;
            runForMs(random.nextInt(2_000, random.nextBoolean() ? 4_000 : 20_000));
            pauseInput();
            losesInput = false;
            // The loss of a shard's last 100 ms can go unnoticed. Meanwhile the workers report what they have seen.
            base.getLogNode(0).pauseProcess();
            runForMs(1_000);
            restore.run();
            runForMs(5_000);
            if (base.getStatus().shards().stream()
                    .anyMatch(shard -> shard.waitsFor().needsApproval())) {
                lastStartMs = fixture.getTimeMs();
                recordAction("accept");
                base.acceptDataLoss().successions().forEach(this::followSuccession);
            }
            base.awaitReplication();
            isPaused = false;
        }

        /** Returns when every sent event is synced. */
        private void pauseInput() {
            isPaused = true;
            runForMs(200);
        }

        private void followSuccession(Succession succession) {
            recordAction(succession.successor() + " overlapFromMs=" + succession.overlapFromMs());
            currentNames.put(succession.predecessor(), succession.successor());
            currentNames.putAll(succession.topics());
            String job = succession.predecessor().split("\\.", -1)[0];
            listModels(job).forEach(model -> model.limitSwitches(succession.overlapFromMs()));
            if (succession.overlapFromMs() == Watermarks.MIN) {
                jobsWithoutIntactRows.add(job);
            }
        }

        void assertResults() {
            long endMs = fixture.getTimeMs() - 2_000;
            List<JobStatus> jobs = base.callAdmin((service, id) -> service.listJobs());
            History history = base.readSplicedTopics(name -> !name.equals(TOPIC));
            for (String job : JOBS) {
                List<JobStatus.Coverage> limits = jobs.stream()
                        .filter(status -> status.name().startsWith(job))
                        .flatMap(status -> status.coverage().stream())
                        .filter(limit -> !limit.detail().contains("ended before that stage had caught up"))
                        .filter(limit -> !limit.detail().contains("may differ"))
                        .toList();
                // Only a stage whose input is deleted may skip rows.
                List<JobStatus.Coverage> coverage = limits.stream()
                        .filter(limit -> retentionMs == AMPLE_RETENTION_MS
                                || !limit.detail().startsWith(EXTRA_TOPIC))
                        .toList();
                recordAction(job + " coverage="
                        + limits.stream().map(JobStatus.Coverage::untilMs).toList());
                assertThat(coverage)
                        .as("coverage of job=%s", job)
                        .allMatch(limit -> limit.untilMs() <= lastStartMs - retentionMs + computeNeededMs(job));
                long coveredAfterMs =
                        coverage.stream().mapToLong(JobStatus.Coverage::untilMs).reduce(startMs, Math::max);
                RangeModel model = getModel(job);
                long extraCoveredAfterMs =
                        limits.stream().mapToLong(JobStatus.Coverage::untilMs).reduce(startMs, Math::max);
                List<LogRecord> corrections = history.listRecords(job + "-corrections");
                assertThat(corrections)
                        .as("corrections of job=%s for a topic that it does not write", job)
                        .allMatch(correction ->
                                listModels(job).stream().anyMatch(other -> other.isOwnCorrection(correction)));
                for (RangeModel stageModel : listModels(job)) {
                    stageModel.assertRows(
                            history.listRecords(stageModel.getTopic()),
                            corrections,
                            stageModel.getTopic().equals(EXTRA_TOPIC) ? extraCoveredAfterMs : coveredAfterMs,
                            endMs);
                }
                assertUniqueRows(job, history, coveredAfterMs);
                assertThat(base.getCurrentJob(job)
                                .history()
                                .rowsAfterMs()
                                .getOrDefault(findCurrentName(model.getTopic()), Long.MIN_VALUE))
                        .as("rows_after_ms of job=%s", job)
                        .isLessThanOrEqualTo(Math.max(model.getMaxSwitchMs(), findOverlapFromMs(job)));
            }
            answerChecks.forEach(Runnable::run);
        }

        /** Only an ambiguous start amid deleted input justifies that line. Before version 8 the watermark has no reset points. */
        void assertNoRowsMayDiffer() {
            if ((!hasRecurringId && isFinalized) || retentionMs == AMPLE_RETENTION_MS) {
                List<JobStatus> jobs = base.callAdmin((service, id) -> service.listJobs());
                assertThat(jobs.stream().flatMap(status -> status.coverage().stream()))
                        .noneMatch(limit -> limit.detail().contains("may differ"));
            }
        }

        /** A successor's overlap must not make consumers drop a row that no new topic has. */
        private void assertUniqueRows(String job, History history, long coveredAfterMs) {
            if (job.equals(READER) && !deduplicatesInReader) {
                return;
            }
            Map<Integer, Integer> rowCountsById = new HashMap<>();
            history.listRecords(job + "-unique").forEach(row -> rowCountsById.merge(readId(row), 1, Integer::sum));
            assertThat(events.stream()
                            .filter(sent -> sent.event().timeMs() > coveredAfterMs)
                            .filter(sent ->
                                    rowCountsById.getOrDefault(sent.event().id(), 0) != (sent.isLost() ? 0 : 1))
                            .limit(3))
                    .as("events without exactly one unique row of job=%s", job)
                    .isEmpty();
            if (jobsWithoutIntactRows.contains(job)) {
                // The loss has followed the job's start so soon that no row is known to be intact.
                return;
            }
            assertThat(fixture.readRecords(job + "-unique").stream()
                            .filter(row -> readId(row) != RECURRING_ID)
                            .map(row -> events.get(readId(row)))
                            .filter(sent -> !sent.isLost()
                                    && !rowCountsById.containsKey(sent.event().id()))
                            .limit(3))
                    .as("intact unique rows of job=%s that the splice drops", job)
                    .isEmpty();
        }

        private static int readId(LogRecord row) {
            return RangeModel.parseJson(row.value()).required("id").asInt();
        }
    }
}
