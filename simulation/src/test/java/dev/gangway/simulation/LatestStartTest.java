package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.protocol.job.JobSpec.Source.LATEST;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code start_from: latest}, each record that is sent after the submission has the rows of a job that ran all along. */
class LatestStartTest {
    private static final int EVENT_COUNT = 40;

    private CountingFixture fixture = new CountingFixture();

    enum Hold {
        COLD_START,
        PAUSED_LOG,
        RESTARTED_LOG
    }

    private static JobSpec createJob(String name, long startFromMs) {
        JobSpec job = CountingFixture.createJob(
                name, null, JobSpec.Mode.LIVE, startFromMs, createWindow("card", name + "-cards"));
        return job.replaceSource(
                new SourceBuilder(job.source()).setProducerTimeoutMs(2_000).buildSource());
    }

    private void sendEvents(long ageMs) {
        for (int index = 0; index < EVENT_COUNT; index++) {
            fixture.sendEvent(index % 3, fixture.getTimeMs() - ageMs);
            fixture.base.simulator.runFor(Duration.ofMillis(20));
        }
    }

    private void assertRowsOfReference(String job) {
        fixture.stopSending("reference");
        fixture.stopSending(job);
        assertThat(fixture.readRows(job + "-unique")).hasSize(EVENT_COUNT);
        assertThat(fixture.readRows("reference-unique")).containsAll(fixture.readRows(job + "-unique"));
        List<String> rows = fixture.readRows(job + "-cards");
        assertThat(rows).isNotEmpty();
        assertThat(fixture.readRows("reference-cards")).containsAll(rows);
        assertRowsFromStart(job);
    }

    private void assertRowsFromStart(String job) {
        long startMs = fixture.base.getJob(job).startMs();
        assertThat(fixture.readRows(job + "-cards"))
                .isNotEmpty()
                .containsExactlyElementsOf(fixture.readRows("reference-cards").stream()
                        .filter(row -> CountingFixture.findFirstRowTime(List.of(row)) >= startMs)
                        .toList());
    }

    /** The first attempt commits no watermark, so its replicas can be undone to the base of the second. */
    @ParameterizedTest
    @CsvSource({"0, 1", "5, 1", "0, 2", "5, 2"})
    void earlierStartReplacesTheStateOfAnAttemptWithoutCommit(int pauseDelayMs, int replicaCount) {
        fixture = new CountingFixture(new RecoveryFixture(1, 1, 16));
        RecoveryFixture base = fixture.base;
        fixture.submitJob(createJob("reference", EARLIEST));
        base.runForSeconds(5);
        long pauseStartMs = fixture.getTimeMs() + pauseDelayMs;
        base.simulator.scheduleAction(
                Duration.ofMillis(pauseDelayMs), () -> base.getLogNode(0).pauseProcess());
        base.simulator.scheduleAction(Duration.ofMillis(pauseDelayMs + 700), () -> {
            base.getLogNode(0).resumeProcess();
            fixture.startSending(() -> fixture.sendEvent(1, fixture.getTimeMs() - 1_500));
        });
        fixture.submitJob(createJob("job", LATEST).replaceReplicas(replicaCount));
        base.runForSeconds(2);
        fixture.stopSending("reference");
        fixture.stopSending("job");

        assertThat(base.getJob("job").startMs()).isLessThan(pauseStartMs);
        assertRowsFromStart("job");
    }

    /** The job has no row at the update, so the updated definition applies from the earlier start on. */
    @ParameterizedTest
    @ValueSource(strings = {"where: card > 0", "having: count_4s > 2"})
    void updatedDefinitionAppliesFromTheEarlierStart(String condition, @TempDir Path directory) throws Exception {
        RecoveryFixture base = fixture.base;
        String jobText = """
                name: job
                source: {topic: events, format: json, event_time: time}
                windows: [{key: card, sizes: [4s], slide: 1ms, output: job-cards, %s}]
                """.formatted(condition);
        JobSpec.Window window = JobFileParser.parseJobFile(Files.writeString(directory.resolve("job.yaml"), jobText))
                .windows()
                .get(0);
        JobSpec reference = createJob("reference", EARLIEST);
        fixture.submitJob(reference.replaceStages(
                "reference", reference.deduplicate(), List.of(window.replaceOutputTopic("reference-cards"))));
        base.runForSeconds(5);
        JobSpec job = createJob("job", LATEST);
        long firstStartMs = fixture.submitJob(job).startMs();
        fixture.updateJob(job.replaceStages("job", job.deduplicate(), List.of(window)));
        base.simulator.runFor(Duration.ofMillis(300));
        sendEvents(2_000);
        fixture.stopSending("reference");
        fixture.stopSending("job");

        JobStatus status = base.getJob("job");
        assertThat(status.startMs()).isLessThan(firstStartMs);
        assertThat(status.history().rowsAfterMs()).containsEntry("job-cards", status.startMs());
        assertThat(status.history().formerWindows()).isEmpty();
        assertRowsFromStart("job");
    }

    @ParameterizedTest
    @CsvSource({
        "COLD_START, 1500, true",
        "COLD_START, 2800, true",
        "PAUSED_LOG, 2000, true",
        "RESTARTED_LOG, 2500, true",
        "COLD_START, 1500, false",
        "PAUSED_LOG, 2000, false"
    })
    void recordsThatAreSentDuringAHoldHaveRows(Hold hold, long ageMs, boolean isFinalized) {
        if (!isFinalized) {
            fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1));
        }
        RecoveryFixture base = fixture.base;
        fixture.submitJob(createJob("reference", EARLIEST));
        if (hold != Hold.COLD_START) {
            fixture.sendEvent(7, fixture.getTimeMs());
        }
        base.runForSeconds(5);
        if (hold == Hold.PAUSED_LOG) {
            base.getLogNode(0).pauseProcess();
            base.runForSeconds(2);
            base.getLogNode(0).resumeProcess();
        } else if (hold == Hold.RESTARTED_LOG) {
            base.getLogNode(0).killProcess();
            base.getLogNode(0).restartProcess();
            base.runForSeconds(3);
        }
        fixture.submitJob(createJob("job", LATEST));
        sendEvents(ageMs);

        assertRowsOfReference("job");
        assertThat(fixture.readRows("job-exceptions")).isEqualTo(fixture.readRows("reference-exceptions"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerStartsAtItsWritersWatermark(boolean isSuspended) {
        RecoveryFixture base = fixture.base;
        JobSpec writer = createJob("reference", EARLIEST);
        fixture.submitJob(writer.replaceSource(writer.source().replaceTiming(10_000, JobSpec.Mode.LIVE)));
        fixture.sendEvent(7, fixture.getTimeMs());
        base.runForSeconds(15);
        if (isSuspended) {
            base.callAdmin(
                    (service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "reference")));
            base.runForSeconds(5);
        }
        JobSpec reader = createJob("reader", LATEST);
        fixture.submitJob(reader.replaceSource(
                new SourceBuilder(reader.source()).setTopic("reference-unique").buildSource()));
        sendEvents(5_000);
        if (isSuspended) {
            base.callAdmin(
                    (service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "reference")));
        }

        assertRowsOfReference("reader");
    }
}
