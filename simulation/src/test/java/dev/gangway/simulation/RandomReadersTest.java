package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.protocol.job.JobSpec.Source.LATEST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.JobSpec.Emit;
import dev.gangway.protocol.job.JobSpec.Mode;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A job starts at a random time, with {@code start_from} or as a continued backfill. It then gets random updates, restarts
 * and rebuilds of its state. Its rows must equal those of a reference job that has had every stage all along.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomReadersTest {
    /** Seed 58 loses the changelogs again before the rebuilt job's first commit. */
    static LongStream listSeeds() {
        return LongStream.range(50, 50 + Long.getLong("gangway.readerSeedCount", 12));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void readersHaveTheRowsOfAnUninterruptedJob(long seed) {
        ReaderScenario scenario = new ReaderScenario(seed);
        scenario.startJobs();
        scenario.runActions();
        scenario.assertRows();
    }

    /** Two definitions with one {@code topic} are the sizes of one stage. */
    private record Stage(String topic, String keyField, int sizeSeconds, int slideMs, Emit emit) {
        String getCountField() {
            return "count_" + sizeSeconds + "s";
        }

        String getReferenceTopic() {
            return "reference-" + topic + "-" + sizeSeconds;
        }

        JobSpec.Window createWindow(String outputTopic) {
            return new JobSpec.Window(
                    0, keyField, List.of(sizeSeconds * 1_000L), List.of(getCountField()), slideMs, emit, outputTopic);
        }
    }

    private static final class ReaderScenario {
        private static final String JOB = RecoveryFixture.JOB;
        private static final Stage CARDS = new Stage("cards", "card", 4, 1, Emit.ON_EVENT);
        private static final Stage SHORT_CARDS = new Stage("cards", "card", 1, 1, Emit.ON_EVENT);
        private static final Stage MERCHANTS = new Stage("merchants", "merchant", 2, 50, Emit.ON_EVENT);
        private static final Stage TOTALS = new Stage("totals", "card", 3, 250, Emit.EVERY_WINDOW);

        private final SplittableRandom random;
        private final RecoveryFixture base;
        private final CountingFixture fixture;
        private final RandomInput input;
        private final List<Stage> stages = new ArrayList<>(List.of(CARDS));
        /** Every reference row with a later timestamp is required. */
        private final Map<String, Long> startTimesByTopic = new TreeMap<>();

        private final List<String> actions = new ArrayList<>();
        private long startFromMs = EARLIEST;
        private long firstRowMs = EARLIEST;
        private int parallelism = 2;

        ReaderScenario(long seed) {
            random = new SplittableRandom(seed);
            base = new RecoveryFixture(1, seed, 16);
            fixture = new CountingFixture(base);
            input = new RandomInput(fixture, random.nextLong());
        }

        /** A backfill has the rows of a live job only if no event is late, and no new one precedes the end of its rows. */
        void startJobs() {
            boolean isBackfill = random.nextInt(3) == 0;
            input.setOrdered(isBackfill);
            fixture.submitJob(createSpec(
                    "reference",
                    1,
                    Mode.LIVE,
                    List.of(CARDS, SHORT_CARDS, MERCHANTS, TOTALS).stream()
                            .map(stage -> stage.createWindow(stage.getReferenceTopic()))
                            .toList()));
            // The read-back is 73 s, so it begins before the input, in the backlog or after it.
            base.runForSeconds(2);
            input.createBacklog(random.nextInt(4));
            base.simulator.runFor(Duration.ofMillis(random.nextInt(15_000) + (random.nextBoolean() ? 70_000 : 0)));
            if (random.nextBoolean()) {
                stages.add(TOTALS);
            }
            if (random.nextBoolean()) {
                startFromMs = fixture.getTimeMs() - random.nextInt(5_000);
            } else if (!isBackfill) {
                startFromMs = LATEST;
            }
            recordAction("submit isBackfill=" + isBackfill + " startFromMs=" + startFromMs);
            if (isBackfill) {
                input.skipEvents(4_000);
            }
            fixture.submitJob(createSpec(isBackfill ? Mode.BACKFILL : Mode.LIVE));
            firstRowMs = startFromMs == LATEST ? fixture.getTimeMs() : startFromMs;
            if (isBackfill) {
                continueBackfill();
            }
            stages.forEach(stage -> startTimesByTopic.put(stage.topic(), firstRowMs));
        }

        private void continueBackfill() {
            fixture.waitForJob(JOB, status -> status.state() == JobState.FINISHED);
            input.setOrdered(false);
            runRandomDuration();
            fixture.updateJob(createSpec(Mode.LIVE));
        }

        void runActions() {
            for (int remainingCount = random.nextInt(2, 14); remainingCount > 0; remainingCount--) {
                runRandomDuration();
                switch (random.nextInt(12)) {
                    case 0, 1 -> toggleStage(MERCHANTS);
                    case 2, 3 -> toggleStage(TOTALS);
                    case 4, 5 -> changeSchemaOrSize();
                    case 6 -> {
                        parallelism = 3 - parallelism;
                        updateJob("parallelism=" + parallelism);
                    }
                    case 7 -> {
                        recordAction("suspend");
                        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
                    }
                    case 8 -> resumeJob();
                    case 9 -> {
                        recordAction("backlog");
                        input.createBacklog(random.nextInt(1, 4));
                    }
                    case 10 -> restartNode();
                    default -> rebuildState();
                }
            }
            resumeJob();
            base.runForSeconds(6);
            fixture.stopSending(JOB);
            base.runForSeconds(5);
            fixture.stopSending(JOB);
            fixture.stopSending("reference");
        }

        private void runRandomDuration() {
            base.simulator.runFor(Duration.ofMillis(random.nextInt(random.nextInt(3) == 0 ? 5_000 : 300)));
        }

        private void recordAction(String description) {
            actions.add(fixture.getTimeMs() + " " + description);
        }

        private void resumeJob() {
            recordAction("resume");
            base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, JOB)));
        }

        private void updateJob(String description) {
            recordAction(description);
            fixture.updateJob(createSpec(Mode.LIVE));
        }

        private void toggleStage(Stage stage) {
            if (stages.remove(stage)) {
                updateJob("remove " + stage.topic());
            } else {
                stages.add(stage);
                updateJob("add " + stage.topic());
                Long liveFromMs = base.getJob(JOB).history().liveFromMs();
                startTimesByTopic.putIfAbsent(
                        stage.topic(), Math.max(fixture.getTimeMs(), liveFromMs == null ? EARLIEST : liveFromMs));
            }
        }

        /** Only Avro has a schema, and only JSON rows can change their sizes. */
        private void changeSchemaOrSize() {
            String schema = input.buildSchema(1);
            if (schema == null) {
                stages.set(0, stages.get(0).equals(CARDS) ? SHORT_CARDS : CARDS);
                updateJob("resize to " + stages.get(0).getCountField());
                return;
            }
            if (base.getJob(JOB).committedEpoch() == 0) {
                // A schema change is refused until a rebuilt job has committed.
                resumeJob();
            }
            recordAction("add a field");
            base.callAdmin((service, id) -> service.alterTopic(new AdminRequest.AlterTopic(
                    id, RecoveryFixture.TOPIC, null, null, new TopicSchema(JobSpec.Format.AVRO, schema))));
            input.addField();
        }

        /** While the coordinators are paused, the job writes rows beyond its commit. */
        private void restartNode() {
            List<SimulatedHost> coordinators = base.cluster.getCoordinators();
            SimulatedHost host =
                    (random.nextBoolean() ? base.cluster.getWorkers() : coordinators).get(random.nextInt(2));
            int pauseSeconds = random.nextBoolean() ? 0 : random.nextInt(5);
            recordAction("restart " + host.getName() + " pauseSeconds=" + pauseSeconds);
            coordinators.forEach(SimulatedHost::pauseProcess);
            base.runForSeconds(pauseSeconds);
            coordinators.forEach(SimulatedHost::resumeProcess);
            host.restartProcess();
            base.simulator.runFor(Duration.ofMillis(200));
        }

        private void rebuildState() {
            recordAction("rebuild");
            fixture.loseChangelogs("cards");
            fixture.waitForJob(JOB, status -> status.state() != JobState.WAITING_FOR_SLOTS);
        }

        private JobSpec createSpec(Mode mode) {
            return createSpec(
                    JOB,
                    parallelism,
                    mode,
                    stages.stream()
                            .map(stage -> stage.createWindow(stage.topic()))
                            .toList());
        }

        private JobSpec createSpec(String name, int taskCount, Mode mode, List<JobSpec.Window> windows) {
            JobSpec spec = CountingFixture.createJob(
                    name, input.buildSchema(0), mode, startFromMs, windows.toArray(JobSpec.Window[]::new));
            return new JobSpec(
                    name, taskCount, 1, 4, spec.source(), spec.deduplicate(), spec.windows(), spec.exceptionsTopic());
        }

        void assertRows() {
            assertThat(base.getJob(JOB).coverage())
                    .as("coverage after %s", actions)
                    .isEmpty();
            assertTopic("job-unique", fixture.readRecords("reference-unique"), firstRowMs, true);
            assertTopic("cards", listExpectedCardRows(), firstRowMs, true);
            for (Stage stage : List.of(MERCHANTS, TOTALS)) {
                Long startMs = startTimesByTopic.get(stage.topic());
                if (startMs != null) {
                    assertTopic(
                            stage.topic(),
                            fixture.readRecords(stage.getReferenceTopic()),
                            startMs,
                            stages.contains(stage));
                }
            }
        }

        /** All rows of one {@code window_end} must have the size of the first. A late event may have no row in the short size. */
        private List<LogRecord> listExpectedCardRows() {
            Map<Long, Stage> stagesByTime = new TreeMap<>();
            fixture.readRecords("cards")
                    .forEach(row -> stagesByTime.putIfAbsent(
                            row.timestampMs(),
                            formatRow(row).contains(SHORT_CARDS.getCountField()) ? SHORT_CARDS : CARDS));
            List<Stage> sequence = new ArrayList<>(List.of(CARDS));
            for (Stage stage : stagesByTime.values()) {
                if (!stage.equals(sequence.get(sequence.size() - 1))) {
                    sequence.add(stage);
                }
            }
            assertThat(sequence)
                    .as("sizes after %s", actions)
                    .endsWith(stages.get(0))
                    .hasSizeLessThanOrEqualTo(1
                            + (int) actions.stream()
                                    .filter(action -> action.contains("resize"))
                                    .count());
            return List.of(CARDS, SHORT_CARDS).stream()
                    .flatMap(stage -> fixture.readRecords(stage.getReferenceTopic()).stream()
                            .filter(row -> stagesByTime
                                    .getOrDefault(row.timestampMs(), SHORT_CARDS)
                                    .equals(stage)))
                    .toList();
        }

        /** The topic has no gap after its first row or {@code startMs}, up to the input's end if {@code isRunning}. */
        private void assertTopic(String topic, List<LogRecord> expectedRows, long startMs, boolean isRunning) {
            List<LogRecord> rows = fixture.readRecords(topic);
            long fromMs = rows.stream().mapToLong(LogRecord::timestampMs).reduce(startMs + 1, Math::min);
            long throughMs =
                    rows.stream().mapToLong(LogRecord::timestampMs).reduce(isRunning ? LATEST : EARLIEST, Math::max);
            Map<String, Integer> excessCountsByRow = new TreeMap<>();
            rows.forEach(row -> excessCountsByRow.merge(formatRow(row), 1, Integer::sum));
            expectedRows.stream()
                    .filter(row -> row.timestampMs() >= fromMs && row.timestampMs() <= throughMs)
                    .forEach(row -> excessCountsByRow.merge(formatRow(row), -1, Integer::sum));
            excessCountsByRow.values().removeIf(count -> count == 0);
            assertThat(excessCountsByRow.entrySet().stream().limit(6))
                    .as(
                            "%d differences in topic=%s with rowCount=%d after %s",
                            excessCountsByRow.size(), topic, rows.size(), actions)
                    .isEmpty();
        }

        private static String formatRow(LogRecord row) {
            return row.timestampMs() + " " + new String(row.value(), ISO_8859_1);
        }
    }
}
