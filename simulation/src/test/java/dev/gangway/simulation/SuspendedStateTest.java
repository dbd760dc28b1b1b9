package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.worker.lookup.LookupError;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The workers of a suspended job keep its state, so that a resume reads no changelog. */
class SuspendedStateTest {
    private static final int ID_BYTES = 120;
    private static final int ID_COUNT = 8_000;
    private static final long STATE_BYTES = (long) ID_BYTES * ID_COUNT;
    private static final JobSpec DEDUPLICATING_JOB =
            MemoryLimitFixture.createJob(4, new JobSpec.Deduplicate("id", 240_000, "unique"));

    enum Incident {
        NONE,
        WORKER_RESTART,
        CHANGELOG_LOSS,
        UPDATE,
        UPGRADE_NOT_FINALIZED
    }

    @Test
    void aResumeReadsNoChangelogAlsoAfterAFailover() {
        MemoryLimitFixture fixture = suspendWithIds(2, 64 << 20);
        fixture.base.cluster.getConsensus().listLeadingHosts().forEach(SimulatedHost::restartProcess);
        fixture.base.runForSeconds(8);

        assertThat(measureResumeBytes(fixture)).isLessThan(STATE_BYTES / 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theStateIsFreedOnlyIfAnotherJobNeedsTheMemory(boolean isMemoryShort) {
        MemoryLimitFixture fixture = suspendWithIds(1, isMemoryShort ? 4 << 20 : 64 << 20);
        JobSpec other = DEDUPLICATING_JOB.replaceNames(
                "other", topic -> topic.equals(RecoveryFixture.TOPIC) ? topic : "other-" + topic);
        fixture.counting.submitJob(other);
        fixture.assertJobsCatchUp("beside the suspended job", List.of("other"));

        assertThat(measureResumeBytes(fixture) > STATE_BYTES).isEqualTo(isMemoryShort);
    }

    @ParameterizedTest
    @EnumSource
    void rowsAreExactAfterAnIncidentDuringTheSuspension(Incident incident) {
        CountingFixture fixture = incident == Incident.UPGRADE_NOT_FINALIZED
                ? new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1))
                : new CountingFixture();
        JobSpec.Window cards = CountingFixture.createWindow("card", "cards");
        fixture.submitJob(createCountingJob(cards));
        fixture.requestLookup();
        fixture.startTraffic();
        fixture.base.runForSeconds(4);
        fixture.base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, JOB)));
        fixture.waitForJob(JOB, job -> job.state() == JobState.SUSPENDED);

        List<LookupError> errors = new ArrayList<>();
        fixture.requestLookup("cards", 1, answer -> {}, errors::add);
        fixture.base.runForSeconds(2);
        assertThat(errors).as("a suspended job answers no lookup").hasSize(1);
        switch (incident) {
            case WORKER_RESTART -> fixture.base.cluster.getWorkers().get(1).restartProcess();
            case CHANGELOG_LOSS -> fixture.loseChangelogs("cards");
            case UPDATE ->
                fixture.updateJob(createCountingJob(cards, CountingFixture.createWindow("merchant", "merchants")));
            case NONE, UPGRADE_NOT_FINALIZED -> {}
        }
        fixture.base.runForSeconds(1);
        fixture.base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, JOB)));
        fixture.base.runForSeconds(3);
        fixture.stopSending(JOB);

        fixture.assertRows("cards", "card", Watermarks.MIN);
    }

    private static JobSpec createCountingJob(JobSpec.Window... windows) {
        return CountingFixture.createJob(JOB, null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST, windows);
    }

    private static MemoryLimitFixture suspendWithIds(int workerCount, long memoryLimitBytes) {
        MemoryLimitFixture fixture = new MemoryLimitFixture(workerCount, memoryLimitBytes);
        fixture.counting.submitJob(DEDUPLICATING_JOB);
        fixture.importEvents(ID_COUNT, 1, index -> ("\"id\":\"%0" + ID_BYTES + "d\"").formatted(index));
        fixture.assertJobCatchesUp("before the suspension");
        fixture.assertJobCatchesUp("until the checkpoints have passed the input");
        assertThat(fixture.base.getJob(JOB).metrics().stateBytes()).isGreaterThan(STATE_BYTES);
        fixture.suspendJob();
        return fixture;
    }

    /** The bytes that the workers receive until the resumed job has caught up. */
    private static long measureResumeBytes(MemoryLimitFixture fixture) {
        long startBytes = sumReceivedBytes(fixture);
        fixture.resumeJob();
        fixture.assertJobCatchesUp("after the resume");
        return sumReceivedBytes(fixture) - startBytes;
    }

    private static long sumReceivedBytes(MemoryLimitFixture fixture) {
        return fixture.base.cluster.getWorkers().stream()
                .mapToLong(SimulatedHost::getReceivedBytes)
                .sum();
    }
}
