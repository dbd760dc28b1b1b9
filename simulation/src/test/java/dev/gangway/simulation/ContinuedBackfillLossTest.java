package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An accepted loss of input while the rows of a continued backfill end ahead of the log's clock. */
class ContinuedBackfillLossTest {
    private static final int LOST_CARD = 77;
    private static final int NEW_CARD = 78;
    private static final JobSpec LIVE_JOB = CountingFixture.createJob(
                    "job", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST)
            .replaceStages(
                    "job",
                    new JobSpec.Deduplicate("id", 30_000, "job-unique"),
                    List.of(new JobSpec.Window(
                            1,
                            "card",
                            List.of(45_000L),
                            List.of("count_45s"),
                            1_000,
                            JobSpec.Emit.EVERY_WINDOW,
                            "cards")));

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
        submitBackfillWithLostEvent(kind, () -> {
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

    /** The successor ends before the lost offsets. Its continuation takes the copy and a later event for new ones. */
    @Test
    void laterEventIsCountedAfterALossDuringTheBackfill() {
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        CountingFixture.Event lostEvent = submitBackfillWithLostEvent(
                TopicKind.INPUT, () -> base.cluster.getWorkers().forEach(SimulatedHost::killProcess));
        awaitFinishedState();
        fixture.updateJob(base.renameSpec(LIVE_JOB));
        fixture.sendCopy(lostEvent);
        fixture.sendEvent(NEW_CARD, lostEvent.timeMs() + 1);
        base.runForSeconds(45);
        fixture.stopSending("job");

        assertThat(countUniqueRows(LOST_CARD)).isEqualTo(1);
        assertThat(countUniqueRows(NEW_CARD)).isEqualTo(1);
        assertThat(fixture.readRows("job-exceptions.successor-1")).hasSize(2).allMatch(row -> row.contains("\"late\""));
    }

    @Test
    void finishedBackfillWithLostInputCannotContinue() {
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        submitBackfillWithLostEvent(TopicKind.INPUT, this::awaitFinishedState);

        assertThat(base.getStatus().lastDataLoss().successions()).isEmpty();
        assertThat(countUniqueRows(LOST_CARD)).isEqualTo(1);
        assertThat(base.readRefusal((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, LIVE_JOB))))
                .contains("an accepted loss has taken its input");
    }

    @Test
    void lostRowsOfAFinishedBackfillAreComputedAgain() {
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        List<String> rows = new ArrayList<>();
        submitBackfillWithLostEvent(TopicKind.OUTPUT, () -> {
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

    /** The input loses the backfill's last event, or the output all of its rows. */
    private CountingFixture.Event submitBackfillWithLostEvent(TopicKind kind, Runnable beforeLoss) {
        Runnable restoreInput = base.saveShards(TopicKind.INPUT);
        CountingFixture.Event event = fixture.sendEvent(LOST_CARD, fixture.getTimeMs());
        submitBackfill(LIVE_JOB);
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
