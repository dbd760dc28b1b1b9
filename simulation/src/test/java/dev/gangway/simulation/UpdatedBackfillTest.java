package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.CountingFixture.WINDOW_MS;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.scenario.Experiments;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backfill is updated after it has read all input, while a stage lags. It then continues as a live job. */
class UpdatedBackfillTest {
    private static final JobSpec.Window LAGGING = new JobSpec.Window(
            0, "card", List.of(30_000L), List.of("count_30s"), 1_000, JobSpec.Emit.EVERY_WINDOW, "lagging");
    private static final JobSpec.Window CARDS = createWindow("card", "cards");

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedStageStartsAtTheEndOfTheBackfill(boolean isResized) {
        JobSpec update = createJob(LAGGING, CARDS);
        finishUpdatedBackfill(
                isResized ? createJob(LAGGING, createWindow("card", 1, "cards")) : createJob(LAGGING), update);
        var backfillCoverage = base.getJob("job").coverage();

        runLiveJob(update);

        long liveFromMs = requireNonNull(base.getJob("job").history().liveFromMs());
        assertThat(fixture.readRows("cards"))
                .filteredOn(row -> row.contains("count_4s"))
                .isNotEmpty()
                .isEqualTo(fixture.recountRows("card", liveFromMs + WINDOW_MS - 1));
        assertThat(base.getJob("job").coverage()).isEmpty();
        assertThat(backfillCoverage)
                .singleElement()
                .matches(limit -> limit.detail().contains("had read all input"));
    }

    /** Without {@code rowsAfterMs}, the verifier expects a stage's rows for all input of the backfill. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyListsAStageThatStartsAtTheContinuation(boolean isResized) {
        JobSpec job = isResized ? createJob(LAGGING, createWindow("card", 1, "cards")) : createJob(LAGGING);
        finishUpdatedBackfill(job, job);
        fixture.updateJob(job);

        runLiveJob(createJob(LAGGING, CARDS));

        var history = base.getJob("job").history();
        assertThat(history.rowsAfterMs()).isEqualTo(Map.of("cards", requireNonNull(history.liveFromMs())));
    }

    @Test
    void historyOmitsASubmittedStageAfterTheDeletionOfAnotherTopic() {
        JobSpec update = createJob(LAGGING, CARDS);
        finishUpdatedBackfill(createJob(LAGGING, createWindow("card", "removed"), CARDS), update);
        base.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, "removed")));

        runLiveJob(update);
        // Any update forgets a removed stage whose topic is deleted.
        fixture.updateJob(update.replaceReplicas(2));

        assertThat(base.getJob("job").history().rowsAfterMs()).isEmpty();
    }

    @Test
    void removedStageIsAddedAgainWithoutAGap() {
        JobSpec.Window reference = createWindow("card", "reference");
        finishUpdatedBackfill(createJob(LAGGING, reference, CARDS), createJob(LAGGING, reference));

        runLiveJob(createJob(LAGGING, reference));
        runLiveJob(createJob(LAGGING, reference, CARDS));

        assertThat(fixture.readRows("cards")).hasSizeGreaterThan(1_000).isEqualTo(fixture.readRows("reference"));
    }

    @ParameterizedTest
    @ValueSource(longs = {2_500, 5_000})
    void updatedRetentionExpiresNoNewEvent(long retentionMs) {
        JobSpec job = createJob(LAGGING);
        JobSpec update =
                job.replaceStages("job", new JobSpec.Deduplicate("id", retentionMs, "job-unique"), job.windows());
        finishUpdatedBackfill(job, update);

        runLiveJob(update);

        assertThat(fixture.readRows("job-unique"))
                .doesNotHaveDuplicates()
                .hasSameSizeAs(fixture.recountRows("card", EARLIEST));
    }

    /** A slow key group writes its last rows in a slice that ends amid the expiry of their events. */
    @Test
    void continuationStartsAfterTheLastRowOfALaggingStage() {
        JobSpec job = createJob(createWindow("card", 3_000, "cards"));
        long firstTimeMs = fixture.getTimeMs() - 2_000_000;
        IntStream.range(0, 200).forEach(index -> fixture.sendEvent(index % 10, firstTimeMs + 10_000L * index));
        base.runForSeconds(1);
        base.cluster.setSlowKeyGroup(new Experiments.SlowKeyGroup(1, 0, 1_500));
        fixture.submitJob(createBackfill(job));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);

        fixture.updateJob(job);
        base.runForSeconds(2);

        assertThat(base.getJob("job").history().liveFromMs()).isLessThan(fixture.getTimeMs());
    }

    private static JobSpec createJob(JobSpec.Window... windows) {
        return CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, EARLIEST, windows);
    }

    private static JobSpec createBackfill(JobSpec liveJob) {
        return liveJob.replaceSource(liveJob.source().replaceTiming(300, JobSpec.Mode.BACKFILL));
    }

    private void finishUpdatedBackfill(JobSpec job, JobSpec update) {
        IntStream.range(0, 10).forEach(card -> fixture.sendEvent(card, fixture.getTimeMs()));
        base.runForSeconds(1);
        base.cluster.setSlowKeyGroup(new Experiments.SlowKeyGroup(1, 0, 1));
        fixture.submitJob(createBackfill(job));
        base.runForSeconds(2);
        fixture.updateJobDiscardingState(createBackfill(update));
        base.runForSeconds(1);
        base.cluster.removeSlowKeyGroup();
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
    }

    /** Sends events until the watermark is over one window of {@link #CARDS} beyond the backfill's rows. */
    private void runLiveJob(JobSpec job) {
        fixture.updateJob(job);
        fixture.startTraffic();
        base.runForSeconds(35);
        fixture.stopSending("job");
    }
}
