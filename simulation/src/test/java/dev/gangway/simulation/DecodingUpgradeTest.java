package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.verifier.recount.LogRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job of an earlier release has the current rules for all input that is written after the upgrade, and for no other. */
class DecodingUpgradeTest {
    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    private void upgradeCluster() {
        base.runForSeconds(1);
        base.cluster.getConsensus().injectCommand(FormerRules::encodeCommand);
        base.runForSeconds(5);
    }

    private void suspendJob(String name) {
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, name)));
        fixture.waitForJob(name, status -> status.state() == JobState.SUSPENDED);
    }

    private void updateWriter(JobSpec.Window... windows) {
        fixture.updateJob(CountingFixture.createJob("writer", null, JobSpec.Mode.LIVE, EARLIEST, windows));
    }

    private void resumeJob(String name) {
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, name)));
    }

    /** Under the current rules, no exception has an id that is a window key. */
    @Test
    void continuedBackfillHasTheCurrentRulesFromTheUpgradeOn() {
        JobSpec.Window window = CountingFixture.createWindow("id", "ids");
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(1);
        fixture.submitJob(CountingFixture.createJob("job", null, JobSpec.Mode.BACKFILL, EARLIEST, window));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
        upgradeCluster();
        fixture.appendValue(0, "{\"id\":77}".getBytes(UTF_8));
        base.runForSeconds(2);

        fixture.updateJob(CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, EARLIEST, window));
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("\"event_id\":null");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -60})
    void backlogKeepsTheFormerRules(int coordinatorClockErrorSeconds) {
        base.setCoordinatorClockError(coordinatorClockErrorSeconds);
        fixture.submitJob(CountingFixture.createJob(
                "job", null, JobSpec.Mode.LIVE, EARLIEST, CountingFixture.createWindow("id", "ids")));
        base.runForSeconds(2);
        suspendJob("job");
        fixture.appendValue(0, "{\"id\":77}".getBytes(UTF_8));
        upgradeCluster();
        resumeJob("job");
        fixture.stopSending("job");

        String exception = fixture.readRows("job-exceptions").get(0);
        assertThat(exception).doesNotContain("\"event_id\":null");
    }

    /** Under the former rules, an included event time is late in the reader. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerHasTheCurrentRulesForTheBacklogOfItsWriter(boolean removesStage) {
        WindowRules rules = new WindowRules(List.of(), null, List.of(), null, List.of("time", "merchant"));
        JobSpec.Window window = new JobSpec.Window(
                0, "card", List.of(4_000L), List.of("count_4s"), 1_000, JobSpec.Emit.ON_EVENT, "cards", rules);
        JobSpec.Window extraWindow = CountingFixture.createWindow("card", "extra");
        fixture.submitJob(CountingFixture.createJob("writer", null, JobSpec.Mode.LIVE, EARLIEST, window));
        fixture.submitJob(ChainedJobsTest.createReader("cards", "time", "merchant"));
        base.runForSeconds(2);
        suspendJob("reader");
        if (removesStage) {
            updateWriter(window, extraWindow);
            updateWriter(window);
            base.runForSeconds(5);
        }
        suspendJob("writer");
        if (removesStage) {
            updateWriter(window, extraWindow);
            base.runForSeconds(1);
            updateWriter(window);
            fixture.waitForJob(
                    "writer",
                    status -> status.coverage().stream()
                            .anyMatch(limit -> limit.detail().contains("by its former definition")));
        }
        base.runForSeconds(2);
        fixture.startTraffic();
        base.runForSeconds(3);
        upgradeCluster();

        resumeJob("writer");
        resumeJob("reader");
        fixture.stopSending("reader");

        assertThat(fixture.readRows("reader-exceptions")).isEmpty();
        fixture.assertRows("chained", "merchant", EARLIEST);
    }

    /** The earlier release may have read these rows, and they must replay alike. */
    @Test
    void readerKeepsTheFormerRulesForRowsThatAreAheadOfTheClock() {
        JobSpec.Window window = new JobSpec.Window(
                0, "card", List.of(3_600_000L), List.of("count_1h"), 1_800_000, JobSpec.Emit.EVERY_WINDOW, "cards");
        fixture.sendEvent(7, fixture.getTimeMs());
        base.runForSeconds(1);
        fixture.submitJob(CountingFixture.createJob("writer", null, JobSpec.Mode.BACKFILL, EARLIEST, window));
        fixture.waitForJob("writer", status -> status.state() == JobState.FINISHED);
        fixture.submitJob(ChainedJobsTest.createReader("cards", "window_end", "card"));
        suspendJob("reader");
        upgradeCluster();

        long lastRowMs = fixture.readRecords("cards").stream()
                .mapToLong(LogRecord::timestampMs)
                .max()
                .orElseThrow();
        assertThat(lastRowMs).isGreaterThan(fixture.getTimeMs() + 60_000);
        base.cluster.getConsensus().injectCommand(commands -> {
            assertThat(FormerRules.readRules(commands, "reader").currentFromMs())
                    .isStrictlyBetween(lastRowMs, DecodingRules.PENDING);
            return FormerRules.encodeCommand(commands);
        });
    }
}
