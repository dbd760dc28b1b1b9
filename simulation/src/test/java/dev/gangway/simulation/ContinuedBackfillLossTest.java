package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss of input while the rows of a continued backfill end ahead of the log's clock. */
class ContinuedBackfillLossTest {
    private static final int LOST_CARD = 77;
    private static final int NEW_CARD = 78;
    private static final JobSpec LIVE_JOB = CountingFixture.createJob(
            "job",
            null,
            JobSpec.Mode.LIVE,
            JobSpec.Source.EARLIEST,
            new JobSpec.Window(
                    0, "card", List.of(45_000L), List.of("count_45s"), 1_000, JobSpec.Emit.EVERY_WINDOW, "cards"));

    private final CountingFixture fixture = new CountingFixture(3);
    private final RecoveryFixture base = fixture.base;

    @Test
    void newEventIsEmittedWithoutLoss() {
        fixture.sendEvent(1, fixture.getTimeMs());
        finishBackfill();
        fixture.updateJob(LIVE_JOB);

        sendNewEvent();

        assertThat(countUniqueRows(NEW_CARD)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"INPUT", "OUTPUT"})
    void successorOfAContinuedBackfillCountsItsHistoricalInput(TopicKind kind) {
        fixture.sendEventToAllPartitions(fixture.getTimeMs() - 40_000);
        base.runForSeconds(1);
        submitBackfillWithLostEvent(LIVE_JOB, kind, () -> {
            awaitFinishedState();
            fixture.updateJob(LIVE_JOB);
            base.runForSeconds(2);
        });
        sendNewEvent();

        assertThat(fixture.readRows("job-unique.successor-1")).hasSize(kind == TopicKind.INPUT ? 3 : 4);
        assertThat(countUniqueRows(NEW_CARD)).isEqualTo(1);
        assertThat(fixture.readRows("cards.successor-1").stream().filter(row -> row.contains("\"card\":1,")))
                .hasSize(45);
    }

    /** The overlap has the predecessor's rows of the lost event. The successor takes its copy for a new event. */
    @ParameterizedTest(name = "retentionMs={0}")
    @ValueSource(longs = {0, 3_000})
    void copyAndLaterEventAreCountedOnceAfterALossThatFollowsTheContinuation(long retentionMs) {
        JobSpec job = createLiveJob(retentionMs);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        CountingFixture.Event lostEvent = submitBackfillWithLostEvent(job, TopicKind.INPUT, () -> {
            awaitFinishedState();
            fixture.updateJob(job);
        });

        assertCopyAndLaterEventAreCountedOnce(job, lostEvent);
    }

    /** The successor ends before the lost offsets. Its continuation takes the copy and a later event for new ones. */
    @ParameterizedTest(name = "retentionMs={0}, hasWrongClock={1}")
    @CsvSource({"0, false", "3000, false", "30000, false", "0, true"})
    void copyAndLaterEventAreCountedOnceAfterALossDuringTheBackfill(long retentionMs, boolean hasWrongClock) {
        JobSpec job = createLiveJob(retentionMs);
        base.setCoordinatorClockError(hasWrongClock ? -60 : 0);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        CountingFixture.Event lostEvent = submitBackfillWithLostEvent(
                job, TopicKind.INPUT, () -> base.cluster.getWorkers().forEach(SimulatedHost::killProcess));
        awaitFinishedState();
        if (hasWrongClock) {
            continueWithoutLogNodes(base.renameSpec(job));
        } else {
            fixture.updateJob(base.renameSpec(job));
        }

        assertCopyAndLaterEventAreCountedOnce(job, lostEvent);
    }

    @ParameterizedTest(name = "retentionMs={0}")
    @ValueSource(longs = {0, 3_000})
    void finishedBackfillWithLostInputCannotContinue(long retentionMs) {
        JobSpec job = createLiveJob(retentionMs);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        submitBackfillWithLostEvent(job, TopicKind.INPUT, this::awaitFinishedState);

        assertThat(base.getStatus().lastDataLoss().successions()).isEmpty();
        assertCardIsCountedOnce(job, LOST_CARD, 45);
        assertThat(base.readRefusal((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, job))))
                .contains("an accepted loss has taken its input");
    }

    @Test
    void lostRowsOfAFinishedBackfillAreComputedAgain() {
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        List<String> rows = new ArrayList<>();
        submitBackfillWithLostEvent(LIVE_JOB, TopicKind.OUTPUT, () -> {
            awaitFinishedState();
            rows.addAll(fixture.readRows("cards"));
            fixture.sendEvent(NEW_CARD, fixture.getTimeMs());
        });
        awaitFinishedState();

        assertThat(fixture.readRows("cards.successor-1")).isNotEmpty().isEqualTo(rows);
    }

    @Test
    void backfillThatEndsBeforeTheLossContinues() {
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        finishBackfill();
        Runnable restore = base.saveShards(TopicKind.INPUT);
        CountingFixture.Event lostEvent = fixture.sendEvent(LOST_CARD, fixture.getTimeMs());
        acceptLoss(restore);
        fixture.updateJob(LIVE_JOB);
        fixture.sendCopy(lostEvent);
        sendNewEvent();

        assertThat(base.getJob("job").successor()).isNull();
        assertThat(countUniqueRows(LOST_CARD)).isEqualTo(1);
    }

    /** The job has no deduplication if {@code retentionMs} is 0. */
    private static JobSpec createLiveJob(long retentionMs) {
        JobSpec.Deduplicate deduplicate =
                retentionMs == 0 ? null : new JobSpec.Deduplicate("id", retentionMs, "job-unique");
        return LIVE_JOB.replaceStages("job", deduplicate, LIVE_JOB.windows())
                .replaceCorrections(Corrections.createDefault("job", deduplicate));
    }

    /** No log node reports its time, so the continuation has only the coordinator's clock. */
    private void continueWithoutLogNodes(JobSpec job) {
        for (SimulatedHost host : base.cluster.getLogNodes()) {
            host.killProcess();
            base.simulator.scheduleAction(Duration.ofSeconds(5), host::restartProcess);
        }
        base.runForSeconds(3);
        fixture.updateJob(job);
        base.runForSeconds(6);
    }

    /** Sends a copy of {@code lostEvent} and a new event that is 1 ms later, and runs until their last windows have ended. */
    private void assertCopyAndLaterEventAreCountedOnce(JobSpec job, CountingFixture.Event lostEvent) {
        fixture.sendCopy(lostEvent);
        fixture.sendEvent(NEW_CARD, lostEvent.timeMs() + 1);
        base.runForSeconds(45);
        fixture.stopSending("job");

        List<String> exceptions = fixture.readRows("job-exceptions.successor-1");
        assertThat(exceptions).hasSize(2).allMatch(row -> row.contains("\"late\"") && !row.contains("not corrected"));
        assertCardIsCountedOnce(job, LOST_CARD, 45);
        assertCardIsCountedOnce(job, NEW_CARD, 45);
    }

    /** Each window has a row or a correction. */
    private void assertCardIsCountedOnce(JobSpec job, int card, int windowCount) {
        List<String> rows = Stream.of("cards", "job-corrections")
                .flatMap(topic -> fixture.readSplicedRows(topic).stream())
                .filter(row -> row.contains("\"card\":" + card))
                .toList();
        assertThat(rows).hasSize(windowCount).allMatch(row -> row.endsWith(":1}") && !row.contains("\"deleted\":true"));
        assertThat(rows).map(row -> row.substring(row.indexOf("window_end"))).doesNotHaveDuplicates();
        if (job.deduplicate() != null) {
            assertThat(countUniqueRows(card)).isEqualTo(1);
        }
    }

    /** The input loses the backfill's last event, or the output all of its rows. */
    private CountingFixture.Event submitBackfillWithLostEvent(JobSpec liveJob, TopicKind kind, Runnable beforeLoss) {
        Runnable restoreInput = base.saveShards(TopicKind.INPUT);
        CountingFixture.Event event = fixture.sendEvent(LOST_CARD, fixture.getTimeMs());
        submitBackfill(liveJob);
        List<String> outputDirectories = base.listShardDirectories(TopicKind.OUTPUT);
        beforeLoss.run();
        acceptLoss(
                kind == TopicKind.INPUT
                        ? restoreInput
                        : () -> base.cluster.getLogNodes().forEach(host -> {
                            host.killProcess();
                            outputDirectories.forEach(host.getDisk()::deletePath);
                            host.restartProcess();
                        }));
        return event;
    }

    private void acceptLoss(Runnable loss) {
        base.runForSeconds(2);
        loss.run();
        base.runForSeconds(5);
        base.acceptDataLoss();
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.awaitReplication();
    }

    private void finishBackfill() {
        submitBackfill(LIVE_JOB);
        awaitFinishedState();
    }

    private void submitBackfill(JobSpec liveJob) {
        base.runForSeconds(2);
        fixture.submitJob(liveJob.replaceSource(liveJob.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
    }

    private void awaitFinishedState() {
        fixture.waitForJob("job", job -> job.state() == JobState.FINISHED);
    }

    /** Returns after the watermark has passed the end of the backfill's rows. */
    private void sendNewEvent() {
        base.runForSeconds(3);
        fixture.sendEvent(NEW_CARD, fixture.getTimeMs());
        base.runForSeconds(45);
        fixture.stopSending("job");
    }

    private long countUniqueRows(int card) {
        return fixture.readSplicedRows("job-unique").stream()
                .filter(row -> row.contains("\"card\":" + card))
                .count();
    }
}
