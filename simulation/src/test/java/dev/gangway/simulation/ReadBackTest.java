package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulation.CountingFixture.Event;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read-back gives each record the effective time that it has in a job that ran all along, whatever the producer did before. */
class ReadBackTest {
    private static final long WINDOW_SECONDS = 10;
    private static final JobSpec.Window CARDS = createWindow("card", WINDOW_SECONDS, "cards");
    private static final JobSpec.Window ADDED = createWindow("card", WINDOW_SECONDS, "added");
    private static final int EVENT_INTERVAL_MS = 23;

    private CountingFixture fixture = new CountingFixture();
    private long producerTimeoutMs = 2_000;

    /** The producer sends its due events at each of this many intervals, and none before {@link #pausedUntilMs}. */
    private int lingerIntervalCount = 1;

    private long pausedUntilMs;
    private long nextEventMs;
    private int eventCount;
    private int intervalCount;

    /** Bounds the rate at which the producer sends a backlog. */
    private int maxBatchSize = Integer.MAX_VALUE;

    private JobSpec createJob(String name, long startFromMs, JobSpec.Window... windows) {
        JobSpec job = CountingFixture.createJob(name, null, JobSpec.Mode.LIVE, startFromMs, windows);
        return job.replaceSource(new SourceBuilder(job.source())
                .setProducerTimeoutMs(producerTimeoutMs)
                .buildSource());
    }

    private void startSteadyProducer() {
        fixture.submitJob(createJob("job", EARLIEST, CARDS));
        nextEventMs = fixture.getTimeMs();
        fixture.startSending(this::sendDueEvents);
        fixture.base.runForSeconds(5);
    }

    private void sendDueEvents() {
        if (++intervalCount % lingerIntervalCount != 0 || fixture.getTimeMs() < pausedUntilMs) {
            return;
        }
        int count = (int) Math.min(maxBatchSize, (fixture.getTimeMs() - nextEventMs) / EVENT_INTERVAL_MS + 1);
        for (int partition = 0; partition < 2 && count > 0; partition++) {
            int card = partition;
            fixture.appendValue(
                    partition,
                    IntStream.range(0, count)
                            .mapToObj(index ->
                                    new Event(eventCount++, card, 0, nextEventMs + (long) index * EVENT_INTERVAL_MS))
                            .map(CountingFixture::encodeEvent)
                            .toArray(byte[][]::new));
        }
        nextEventMs += (long) count * EVENT_INTERVAL_MS;
    }

    private void pauseProducer(long durationMs) {
        pausedUntilMs = fixture.getTimeMs() + durationMs;
        fixture.base.simulator.runFor(Duration.ofMillis(durationMs));
    }

    private void startLingeringProducer(boolean isFinalized) {
        if (!isFinalized) {
            fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
        }
        startSteadyProducer();
        lingerIntervalCount = 4;
        fixture.base.runForSeconds(85);
    }

    private void assertRowsOfReference(String topic, long fromMs) {
        List<String> expected = fixture.readRows("cards").stream()
                .filter(row -> CountingFixture.findFirstRowTime(List.of(row)) >= fromMs)
                .toList();
        assertThat(fixture.readRows(topic).stream()
                        .filter(row -> CountingFixture.findFirstRowTime(List.of(row)) >= fromMs))
                .isNotEmpty()
                .containsExactlyElementsOf(expected);
    }

    private boolean saysThatRowsMayDiffer(String job) {
        return fixture.base.getJob(job).coverage().stream()
                .anyMatch(limit -> limit.detail().contains("may differ from those of a job that ran all along"));
    }

    private void shortenRetention(long retentionMs) {
        fixture.base.callAdmin((service, requestId) -> service.alterTopic(
                new AdminRequest.AlterTopic(requestId, RecoveryFixture.TOPIC, retentionMs, null, null)));
        fixture.base.runForSeconds(7);
    }

    /** Restarts of the log prevent every reset point in the read-back, so the job reads all retained input. */
    @ParameterizedTest(name = "losesState={0}")
    @ValueSource(booleans = {false, true})
    void resetPointBeforeTheReadBackMakesAllRetainedInputExact(boolean losesState) {
        fixture.submitJob(createJob("job", EARLIEST, CARDS));
        sendPromptAndLateEvents(120);
        for (int count = 0; count < 6; count++) {
            fixture.base.getLogNode(0).killProcess();
            fixture.base.getLogNode(0).restartProcess();
            fixture.base.runForSeconds(4);
            sendPromptAndLateEvents(6);
        }
        shortenRetention(150_000);
        long startMs = fixture.getTimeMs();
        if (losesState) {
            fixture.loseChangelogs("cards");
        } else {
            fixture.updateJob(createJob("job", EARLIEST, CARDS, ADDED));
        }
        sendPromptAndLateEvents(5);
        fixture.stopSending("job");

        assertThat(saysThatRowsMayDiffer("job")).isFalse();
        if (!losesState) {
            assertRowsOfReference("added", startMs);
        }
    }

    /** The input from before the finalization has no reset point. */
    @ParameterizedTest(name = "losesState={0}")
    @ValueSource(booleans = {false, true})
    void allRetainedInputWithoutAResetPointMayDiffer(boolean losesState) {
        fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
        fixture.submitJob(createJob("job", EARLIEST, CARDS));
        sendPromptAndLateEvents(120);
        shortenRetention(100_000);
        fixture.base.finalizeUpgrade();
        sendPromptAndLateEvents(2);
        if (losesState) {
            fixture.loseChangelogs("cards");
        } else {
            fixture.updateJob(createJob("job", EARLIEST, CARDS, ADDED));
        }
        sendPromptAndLateEvents(3);
        fixture.stopSending("job");

        assertThat(saysThatRowsMayDiffer("job")).isTrue();
    }

    private void sendPromptAndLateEvents(int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            fixture.sendEventToAllPartitions(fixture.getTimeMs());
            fixture.sendEvent(2, fixture.getTimeMs() - 1_000);
            fixture.base.runForSeconds(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedStageAndNewJobHoldForAPauseOfALingeringProducer(boolean isFinalized) {
        startLingeringProducer(isFinalized);
        long startMs = fixture.getTimeMs();
        fixture.submitJob(createJob("other", startMs, createWindow("card", WINDOW_SECONDS, "other")));
        pausedUntilMs = fixture.getTimeMs() + 1_800;
        fixture.base.simulator.runFor(Duration.ofMillis(500));
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob("job", EARLIEST, CARDS, ADDED));
        fixture.base.runForSeconds(4);
        pauseProducer(1_500);
        fixture.base.runForSeconds(2);
        fixture.stopSending("job");
        fixture.stopSending("other");

        assertThat(fixture.readRows("job-exceptions")).isEmpty();
        assertRowsOfReference("added", updateMs - 500);
        assertRowsOfReference("other", startMs);
        assertThat(saysThatRowsMayDiffer("job") || saysThatRowsMayDiffer("other"))
                .isFalse();
    }

    @Test
    void successorHoldsForAPauseOfALingeringProducer() {
        startLingeringProducer(true);
        fixture.submitJob(createJob("other", EARLIEST, createWindow("card", WINDOW_SECONDS, "other")));
        fixture.base.runForSeconds(3);
        long startMs = fixture.getTimeMs();
        long jobId = fixture.base
                .cluster
                .getShard(fixture.base.cluster.getTopic("other"), 0)
                .jobId();
        Runnable loseRows = fixture.base.saveDirectories(fixture.base.cluster.refreshTopology().shards().stream()
                .filter(shard -> shard.kind() == TopicKind.OUTPUT && shard.jobId() == jobId)
                .map(shard -> "shards/" + shard.id())
                .toList());
        pauseProducer(1_800);
        fixture.base.runForSeconds(3);
        pausedUntilMs = Long.MAX_VALUE;
        fixture.base.runForSeconds(3);
        loseRows.run();
        fixture.base.runForSeconds(5);
        assertThat(fixture.base.acceptDataLoss().successions()).hasSize(1);
        fixture.stopSending("job");
        fixture.stopSending("other");

        assertRowsOfReference("other.successor-1", startMs);
    }

    /** Only input with reset points is exact without the partition's beginning. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stageThatIsAddedAfterADeletionIsExactOrSaysSo(boolean isFinalized) {
        startLingeringProducer(isFinalized);
        shortenRetention(88_000);
        pausedUntilMs = fixture.getTimeMs() + 1_800;
        long updateMs = fixture.getTimeMs();
        fixture.updateJob(createJob("job", EARLIEST, CARDS, ADDED));
        fixture.base.runForSeconds(4);
        fixture.stopSending("job");

        assertThat(saysThatRowsMayDiffer("job")).isEqualTo(!isFinalized);
        if (isFinalized) {
            assertRowsOfReference("added", updateMs);
        }
    }

    @Test
    void readBackCoversAPauseWithinALongProducerTimeout() {
        producerTimeoutMs = 110_000;
        startSteadyProducer();
        // The hold of the cold start, which every reader knows, ends before the pause does.
        fixture.base.runForSeconds(10);
        pauseProducer(105_000);
        fixture.base.runForSeconds(2);
        fixture.updateJob(createJob("job", EARLIEST, CARDS, ADDED));
        long updateMs = fixture.getTimeMs();
        fixture.base.runForSeconds(3);
        pauseProducer(producerTimeoutMs);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-exceptions")).isEmpty();
        assertRowsOfReference("added", updateMs - 300);
    }

    /** The job has rows before its check can end, so it cannot read more. */
    @Test
    void jobThatStartsInABacklogOfDeletedInputSaysThatItsRowsMayDiffer() {
        startSteadyProducer();
        fixture.base.getLogNode(0).pauseProcess();
        pauseProducer(25_000);
        fixture.base.getLogNode(0).resumeProcess();
        lingerIntervalCount = 4;
        maxBatchSize = 5;
        fixture.base.runForSeconds(1);
        shortenRetention(2_000);
        fixture.base.callAdmin((service, requestId) -> service.cancelJob(new AdminRequest.ChangeJob(requestId, "job")));
        fixture.base.runForSeconds(7);
        fixture.submitJob(createJob("other", fixture.getTimeMs(), createWindow("card", "other")));
        fixture.base.runForSeconds(5);
        assertThat(saysThatRowsMayDiffer("other")).isFalse();

        fixture.base.runForSeconds(65);

        assertThat(saysThatRowsMayDiffer("other")).isTrue();
        assertThat(fixture.base.getJob("other").committedWatermark()).isGreaterThan(fixture.getTimeMs() - 2_000);
    }

    /** Without a job, an idle shard stores no clock between the reports of its leader's pauses. */
    @Test
    void pausesOfAnIdleShardLeaveItsResetPoints() {
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        for (int count = 0; count < 3; count++) {
            fixture.base.runForSeconds(50);
            fixture.base.getLogNode(0).pauseProcess();
            fixture.base.simulator.runFor(Duration.ofMillis(100));
            fixture.base.getLogNode(0).resumeProcess();
        }
        fixture.base.runForSeconds(1);
        fixture.submitJob(createJob("job", fixture.getTimeMs(), CARDS));
        fixture.base.runForSeconds(3);

        assertThat(fixture.base.getJob("job").recentRestarts()).isEmpty();
    }

    /** Release 0.6.0 did not check such a start, so the job may have another watermark than a reader of all input. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerOfAllInputSaysThatItMayDifferFromAnUncheckedStart(boolean losesState) {
        fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
        long startMs = fixture.getTimeMs();
        fixture.submitJob(createJob("job", startMs, CARDS));
        fixture.startTraffic();
        fixture.base.runForSeconds(100);
        assertThat(saysThatRowsMayDiffer("job")).isFalse();
        if (losesState) {
            fixture.loseChangelogs("cards");
        } else {
            fixture.updateJob(createJob("job", startMs, CARDS, ADDED));
        }
        fixture.base.runForSeconds(15);

        assertThat(saysThatRowsMayDiffer("job")).isTrue();
    }

    /** The first rebuild begins at offset 0, where no member checks its watermark. The later read-back has no reset point. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, true"})
    void readerOfAllInputAgreesWithARebuildFromTheFirstOffset(boolean losesState, boolean isFinalized) {
        rebuildBeforeTheFinalization();
        readAllInputAgain(losesState, isFinalized);

        assertThat(fixture.base.getJob("job").coverage()).isEmpty();
    }

    /** Release 0.6.0 stored {@code CHECKED} for a rebuild, although it did not check the watermark. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void readerOfAllInputSaysThatItMayDifferFromAnUncheckedRebuild(boolean losesState, boolean isFinalized)
            throws Exception {
        rebuildBeforeTheFinalization();
        FormerRules.redefineJob(
                fixture.base.cluster.getConsensus(),
                "job",
                definition -> definition.replaceReadBack(JobDefinition.ReadBack.CHECKED));
        readAllInputAgain(losesState, isFinalized);

        KnownIssue.Check check = () ->
                assertThat(saysThatRowsMayDiffer("job")).as("rows may differ").isTrue();
        if (losesState && !isFinalized) {
            KnownIssue.expectFailure("second-rebuild", "rows may differ", check);
        } else {
            check.assertPromise();
        }
    }

    private void rebuildBeforeTheFinalization() {
        fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
        fixture.submitJob(createJob("job", EARLIEST, CARDS));
        fixture.startTraffic();
        fixture.base.runForSeconds(5);
        fixture.loseChangelogs("cards");
        fixture.base.runForSeconds(5);
    }

    private void readAllInputAgain(boolean losesState, boolean isFinalized) {
        fixture.base.runForSeconds(95);
        assertThat(saysThatRowsMayDiffer("job")).isFalse();
        if (isFinalized) {
            fixture.base.finalizeUpgrade();
            fixture.base.runForSeconds(2);
        }
        if (losesState) {
            fixture.loseChangelogs("cards");
        } else {
            fixture.updateJob(createJob("job", EARLIEST, CARDS, ADDED));
        }
        fixture.base.runForSeconds(15);
    }
}
