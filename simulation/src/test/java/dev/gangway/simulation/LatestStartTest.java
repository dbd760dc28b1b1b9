package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.protocol.job.JobSpec.Source.LATEST;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.time.Duration;
import java.util.List;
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
