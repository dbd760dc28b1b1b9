package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates of retention, max_out_of_orderness, window sizes and mode keep the ids, and repeat no row. */
class UpdatedSettingsTest {
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");
    private static final long EARLIEST = JobSpec.Source.EARLIEST;

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    private static JobSpec createJob(long retentionMs, long outOfOrdernessMs, JobSpec.Window... windows) {
        JobSpec job = CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, EARLIEST, windows);
        return job.replaceStages("job", new JobSpec.Deduplicate("id", retentionMs, "job-unique"), job.windows())
                .replaceSource(job.source().replaceTiming(outOfOrdernessMs, JobSpec.Mode.LIVE));
    }

    private void restartWorkers() {
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
    }

    /** Sends the id of {@code event} with the current time. */
    private void sendRestampedCopy(CountingFixture.Event event) {
        fixture.sendCopy(new CountingFixture.Event(event.id(), event.card(), event.merchant(), fixture.getTimeMs()));
    }

    private long countUniqueRows(CountingFixture.Event event) {
        return fixture.readRows("job-unique").stream()
                .filter(row -> row.startsWith("{\"id\":" + event.id() + ","))
                .count();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longerRetentionKeepsTheRetainedIds(boolean restarts) {
        fixture.submitJob(createJob(3_000, 300, CARDS));
        CountingFixture.Event forgotten = fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(10);
        CountingFixture.Event retained = fixture.sendEvent(2, fixture.getTimeMs());
        base.runForSeconds(1);
        assertThat(fixture.planUpdate(createJob(60_000, 300, CARDS)))
                .containsExactly("change deduplicate.retention (ms) from 3000 to 60000");
        fixture.updateJob(createJob(60_000, 300, CARDS));
        base.runForSeconds(15);
        if (restarts) {
            restartWorkers();
        }
        fixture.sendCopy(forgotten);
        fixture.sendCopy(retained);
        sendRestampedCopy(retained);
        fixture.stopSending("job");

        assertThat(countUniqueRows(forgotten)).isOne();
        assertThat(countUniqueRows(retained)).isOne();
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("expired", "\"event_id\":\"0\"");
    }

    @Test
    void shorterRetentionAppliesFromTheUpdate() {
        fixture.submitJob(createJob(60_000, 300, CARDS));
        CountingFixture.Event event = fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(3);
        sendRestampedCopy(event);
        base.runForSeconds(1);
        fixture.updateJob(createJob(2_000, 300, CARDS));
        sendRestampedCopy(event);
        fixture.stopSending("job");

        assertThat(countUniqueRows(event)).isEqualTo(2);
    }

    @Test
    void outOfOrdernessAppliesToTheRecordsAfterTheUpdate() {
        fixture.submitJob(createJob(9_000, 300, CARDS));
        fixture.sendEvent(1, fixture.getTimeMs());
        for (long outOfOrdernessMs : new long[] {3_000, 100}) {
            base.runForSeconds(5);
            fixture.sendEvent(1, fixture.getTimeMs() - 2_000);
            fixture.updateJob(createJob(9_000, outOfOrdernessMs, CARDS));
            restartWorkers();
        }
        base.runForSeconds(5);
        fixture.sendEvent(1, fixture.getTimeMs() - 2_000);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-exceptions"))
                .allMatch(row -> row.contains("late"))
                .map(row -> row.replaceFirst(".*\"event_id\":\"(\\d+)\".*", "$1"))
                .containsExactlyInAnyOrder("1", "3");
    }

    @ParameterizedTest
    @ValueSource(ints = {-48, 48})
    void outOfOrdernessSwitchesByTheClockOfTheLog(int offsetHours) {
        fixture.submitJob(createJob(9_000, 3_000, CARDS));
        fixture.startTraffic();
        base.runForSeconds(5);
        base.cluster.getCoordinators().forEach(host -> host.setClockOffset(Duration.ofHours(offsetHours)));
        long updateMs = fixture.getTimeMs();

        JobStatus status = fixture.updateJob(createJob(9_000, 100, CARDS));

        assertThat(status.history().maxOutOfOrderness())
                .singleElement()
                .satisfies(former -> assertThat(former.untilMs()).isBetween(updateMs + 200, fixture.getTimeMs() + 300));
    }

    /** A failed job switches at once, but the new retention has its start only when the log has confirmed the fence. */
    @Test
    void stageThatIsAddedToAFailedJobUsesItsNewRetention() {
        fixture.submitJob(createJob(1_000, 300, CARDS));
        fixture.startTraffic();
        base.runForSeconds(4);
        base.cluster.setMemoryLimit(1);
        fixture.waitForJob("job", status -> status.state() == JobState.FAILED);
        base.cluster.raiseMemoryLimit();
        base.runForSeconds(1);
        base.getLogNode(0).pauseProcess();
        base.simulator.scheduleAction(Duration.ofMillis(500), base.getLogNode(0)::resumeProcess);

        fixture.updateJob(createJob(60_000, 300, CARDS, CountingFixture.createWindow("card", "added")));
        base.simulator.runFor(Duration.ofMillis(150));
        CountingFixture.Event event = fixture.sendEvent(77, fixture.getTimeMs() - 2_500);
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.stopSending("job");

        assertThat(countUniqueRows(event)).isOne();
        assertThat(fixture.readRows("added"))
                .containsAll(fixture.readRows("cards").stream()
                        .filter(row -> CountingFixture.findFirstRowTime(List.of(row)) >= event.timeMs() + 2_000)
                        .toList());
    }

    /** The bootstrap of the added stage reads across all of the updates. */
    @Test
    void rowsEqualThePlainRecountThroughUpdatesAndRestarts() {
        fixture.submitJob(createJob(3_000, 300, CARDS));
        fixture.startTraffic();
        for (long[] settings : new long[][] {{8_000, 1_500}, {2_500, 50}, {4_000, 700}}) {
            base.runForSeconds(3);
            fixture.updateJob(createJob(settings[0], settings[1], CARDS));
            restartWorkers();
        }
        base.runForSeconds(3);
        fixture.updateJob(createJob(4_000, 700, CARDS, CountingFixture.createWindow("merchant", "merchants")));
        base.runForSeconds(3);
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", EARLIEST);
        fixture.assertRows("merchants", "merchant", CountingFixture.findFirstRowTime(fixture.readRows("merchants")));
        assertThat(fixture.readRows("job-exceptions")).isEmpty();
    }

    /** Updates overlap with crashes and with each other. Odd seeds have two copies; a second job reads the unique rows. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void randomUpdatesAndCrashesChangeNoRow(int seed) {
        Random random = new Random(seed);
        int replicas = 1 + seed % 2;
        fixture.submitJob(createJob(3_000, 300, CARDS).replaceReplicas(replicas));
        fixture.submitJob(ChainedJobsTest.createReader("job-unique", "time", "merchant"));
        fixture.startTraffic();
        for (int step = 0; step < 6; step++) {
            List<SimulatedHost> hosts =
                    random.nextBoolean() ? base.cluster.getWorkers() : base.cluster.getCoordinators();
            SimulatedHost host = hosts.get(random.nextInt(hosts.size()));
            base.simulator.scheduleAction(Duration.ofMillis(random.nextInt(150)), () -> {
                host.killProcess();
                host.restartProcess();
            });
            fixture.updateJob(createJob(random.nextLong(2_500, 9_000), random.nextLong(20, 1_500), CARDS)
                    .replaceReplicas(replicas));
            base.simulator.runFor(Duration.ofMillis(random.nextInt(150, 2_000)));
        }
        fixture.stopSending("reader");

        fixture.assertRows("cards", "card", EARLIEST);
        fixture.assertRows("chained", "merchant", EARLIEST);
        assertThat(fixture.readRows("job-exceptions")).isEmpty();
    }

    @Test
    void newSizesContinueTheTopicWithCompleteCounts() {
        JobSpec.Window shorter =
                new JobSpec.Window(0, "card", List.of(1_000L), List.of("count_1s"), 1, JobSpec.Emit.ON_EVENT, "cards");
        fixture.submitJob(createJob(3_000, 300, shorter));
        fixture.startTraffic();
        base.runForSeconds(6);
        fixture.updateJob(createJob(3_000, 300, CARDS));
        restartWorkers();
        base.runForSeconds(6);
        fixture.stopSending("job");

        List<String> rows = fixture.readRows("cards");
        List<String> newRows =
                rows.stream().filter(row -> row.contains("count_4s")).toList();
        assertThat(newRows)
                .hasSizeBetween(1, rows.size() - 100)
                .isEqualTo(fixture.recountRows("card", CountingFixture.findFirstRowTime(newRows)));
        assertThat(removeCounts(rows)).isEqualTo(removeCounts(fixture.recountRows("card", EARLIEST)));
    }

    @Test
    void continuedBackfillRepeatsNoClosedWindow() {
        JobSpec.Window window = new JobSpec.Window(
                0, "card", List.of(2_000L), List.of("count_2s"), 1_000, JobSpec.Emit.EVERY_WINDOW, "cards");
        JobSpec live = createJob(30_000, 300, window);
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(1);
        fixture.submitJob(live.replaceSource(live.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
        base.runForSeconds(3);
        fixture.sendEvent(1, fixture.getTimeMs());
        fixture.updateJob(live);
        base.runForSeconds(3);
        fixture.stopSending("job");

        assertThat(fixture.readRows("cards")).hasSize(4).doesNotHaveDuplicates().allMatch(row -> row.endsWith(":1}"));
        assertThat(fixture.readRows("job-exceptions")).isEmpty();
    }

    private static List<String> removeCounts(List<String> rows) {
        return rows.stream().map(row -> row.substring(0, row.indexOf("count_"))).toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedBackfillContinuesAsALiveJob(boolean restarts) {
        long nowMs = fixture.getTimeMs();
        List<CountingFixture.Event> history = IntStream.range(0, 200)
                .mapToObj(index -> fixture.sendEvent(index % 3, nowMs - index * 37 % 200 * 50L))
                .toList();
        fixture.appendValue(0, "malformed".getBytes(UTF_8));
        base.runForSeconds(1);
        JobSpec live = createJob(30_000, 300, CARDS);
        fixture.submitJob(live.replaceSource(live.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
        fixture.startTraffic();
        history.forEach(fixture::sendCopy);
        base.runForSeconds(2);

        assertThat(fixture.planUpdate(live)).singleElement().asString().contains("continue the finished backfill");
        fixture.updateJob(live);
        if (restarts) {
            restartWorkers();
        }
        base.runForSeconds(5);
        fixture.stopSending("job");

        assertThat(base.getJob("job").state()).isEqualTo(JobState.RUNNING);
        fixture.assertRows("cards", "card", EARLIEST);
        assertThat(fixture.readRows("job-unique")).hasSameSizeAs(fixture.readRows("cards"));
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("malformed");
    }

    private void finishBackfill(JobSpec live) {
        fixture.submitJob(live.replaceSource(live.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
    }

    /** The backfill's rows end 20 s after its last event, which is much longer than the retention. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void continuedBackfillEmitsEachNewEventOnce(int delaySeconds) {
        JobSpec live = createJob(
                3_000,
                300,
                new JobSpec.Window(
                        0, "card", List.of(20_000L), List.of("count_20s"), 1_000, JobSpec.Emit.EVERY_WINDOW, "cards"));
        CountingFixture.Event backfilled = fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(1);
        finishBackfill(live);
        fixture.sendCopy(backfilled);
        fixture.startTraffic();
        base.runForSeconds(delaySeconds);
        fixture.updateJob(live);
        base.runForSeconds(5);
        restartWorkers();
        base.runForSeconds(20);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-unique"))
                .doesNotHaveDuplicates()
                .hasSameSizeAs(fixture.recountRows("card", EARLIEST));
    }

    /** The second copy is from a clock that is ahead, so its time is after the backfill's submission. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuedBackfillKeepsACanonicalCopyFromAfterItsSubmission(boolean restarts) {
        JobSpec live = createJob(20_000, 300);
        CountingFixture.Event event = fixture.sendEvent(1, fixture.getTimeMs() - 19_700);
        fixture.sendCopy(
                new CountingFixture.Event(event.id(), event.card(), event.merchant(), fixture.getTimeMs() + 390));
        base.simulator.runFor(Duration.ofMillis(100));
        finishBackfill(live);
        assertThat(countUniqueRows(event)).isEqualTo(2);
        fixture.updateJob(live);
        base.runForSeconds(2);
        if (restarts) {
            restartWorkers();
        }
        sendRestampedCopy(event);
        fixture.stopSending("job");

        assertThat(countUniqueRows(event)).isEqualTo(2);
    }

    @Test
    void continuedBackfillKeepsBothCountsOfAnIdThatRecurredAfterItsRetention() {
        JobSpec live = createJob(
                3_000,
                300,
                new JobSpec.Window(
                        0, "card", List.of(60_000L), List.of("count_60s"), 20_000, JobSpec.Emit.ON_EVENT, "cards"));
        base.simulator.runFor(Duration.ofMillis(22_000 - fixture.getTimeMs() % 20_000));
        CountingFixture.Event event = fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(8);
        sendRestampedCopy(event);
        base.runForSeconds(1);
        finishBackfill(live);
        fixture.updateJob(live);
        base.runForSeconds(12);
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(22);

        assertThat(fixture.readRows("cards")).last().asString().contains("\"count_60s\":3");
    }

    @Test
    void stageThatIsAddedToAContinuedBackfillCountsItsUnorderedInput() {
        long nowMs = fixture.getTimeMs();
        IntStream.range(0, 200).forEach(index -> fixture.sendEvent(index % 3, nowMs - index * 37 % 200 * 10L));
        base.simulator.runFor(Duration.ofMillis(200));
        finishBackfill(createJob(30_000, 300, CARDS));
        fixture.startTraffic();
        fixture.updateJob(createJob(30_000, 300, CARDS));
        base.runForSeconds(1);
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob(30_000, 300, CARDS, CountingFixture.createWindow("merchant", "merchants")));
        base.runForSeconds(6);
        fixture.stopSending("job");

        long firstRowMs = CountingFixture.findFirstRowTime(fixture.readRows("merchants"));
        assertThat(firstRowMs).isLessThanOrEqualTo(updateMs);
        fixture.assertRows("merchants", "merchant", firstRowMs);
    }

    @Test
    void undoneIncreaseOfOutOfOrdernessEndsAtOnce() {
        fixture.submitJob(createJob(9_000, 300, CARDS));
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.updateJob(createJob(9_000, 3_600_000, CARDS));
        base.runForSeconds(3);
        fixture.updateJob(createJob(9_000, 300, CARDS));
        fixture.stopSending("job");

        fixture.assertRows("cards", "card", EARLIEST);
    }
}
