package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    @ValueSource(booleans = {false, true})
    void newEventIsEmittedAfterLoss(boolean continuesBeforeLoss) {
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        Runnable restore = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
        CountingFixture.Event lostEvent = fixture.sendEvent(LOST_CARD, fixture.getTimeMs());
        finishBackfill();
        if (continuesBeforeLoss) {
            fixture.updateJob(LIVE_JOB);
            base.runForSeconds(2);
        }
        restore.run();
        base.runForSeconds(5);
        base.acceptDataLoss();
        base.awaitReplication();
        if (!continuesBeforeLoss) {
            fixture.updateJob(LIVE_JOB);
        }

        fixture.sendCopy(lostEvent);
        sendNewEvent();

        assertThat(countUniqueRows(LOST_CARD)).isEqualTo(1);
        assertThat(fixture.readRows("job-exceptions")).hasSize(2);
        assertThat(countUniqueRows(NEW_CARD)).isEqualTo(1);
    }

    /** The job has no ids, so only the expiry drops the copy. The last epoch renews the checkpoints of both partitions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void expiryEndsAtTheHighestEventTimeOfTheBackfill(int lostPartition) {
        List<String> exceptions = sendCopyAndLaterEvent(lostPartition, true);

        assertThat(exceptions.get(0)).contains("\"expired\"");
        assertThat(exceptions.get(1)).contains("\"late\"");
    }

    @Test
    void laterEventIsCountedAfterALossDuringTheBackfill() throws Exception {
        List<String> exceptions = sendCopyAndLaterEvent(0, false);

        assertThat(exceptions.get(0)).contains("\"expired\"");
        KnownIssue.expectFailure(
                "continued-backfill-after-loss",
                "accepted loss",
                () -> assertThat(exceptions.get(1)).contains("\"late\""));
    }

    /** The loss leaves the highest event time unknown, so the time of the continuation bounds the expiry. */
    @Test
    void continuationWithoutLogNodesExpiresACopyOfALostEvent() {
        base.setCoordinatorClockError(-60);

        List<String> exceptions = sendCopyAndLaterEvent(0, false, job -> {
            for (SimulatedHost host : base.cluster.getLogNodes()) {
                host.killProcess();
                base.simulator.scheduleAction(Duration.ofSeconds(5), host::restartProcess);
            }
            base.runForSeconds(3);
            fixture.updateJob(job);
            base.runForSeconds(6);
        });

        assertThat(exceptions.get(0)).contains("\"expired\"");
    }

    private List<String> sendCopyAndLaterEvent(int lostPartition, boolean finishesBeforeLoss) {
        return sendCopyAndLaterEvent(lostPartition, finishesBeforeLoss, fixture::updateJob);
    }

    /** Returns the exception rows of a copy of the lost event, and of a new event that is 1 ms later. */
    private List<String> sendCopyAndLaterEvent(
            int lostPartition, boolean finishesBeforeLoss, Consumer<JobSpec> continuation) {
        JobSpec job = LIVE_JOB.replaceStages("job", null, LIVE_JOB.windows());
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(1);
        Runnable restore = base.saveShards(TopicKind.INPUT);
        long eventTimeMs = fixture.getTimeMs() + 300;
        byte[] lostValue = CountingFixture.encodeEvent(new CountingFixture.Event(-1, LOST_CARD, 0, eventTimeMs));
        fixture.appendValue(lostPartition, lostValue);
        submitBackfill(job);
        if (finishesBeforeLoss) {
            awaitFinishedState();
        } else {
            base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        }
        restore.run();
        base.runForSeconds(5);
        assertThat(base.getJob("job").state().hasEnded()).isEqualTo(finishesBeforeLoss);
        base.acceptDataLoss();
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.awaitReplication();
        awaitFinishedState();
        continuation.accept(job);

        fixture.appendValue(
                0, lostValue, CountingFixture.encodeEvent(new CountingFixture.Event(-2, NEW_CARD, 0, eventTimeMs + 1)));
        base.runForSeconds(45);
        fixture.stopSending("job");

        List<String> exceptions = fixture.readRows("job-exceptions");
        assertThat(exceptions).hasSize(2);
        return exceptions;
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
        return fixture.readRows("job-unique").stream()
                .filter(row -> row.contains("\"card\":" + card))
                .count();
    }
}
