package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.simulatedruntime.SimulatedHost;
import org.junit.jupiter.api.Test;

/** Formats and rules of cluster version 8 apply only after the finalization, and only to input that no earlier attempt has read. */
class UpgradeFinalizationTest {
    private final RecoveryFixture base = RecoveryFixture.createBeforeFinalization(1, 1);
    private final CountingFixture fixture = new CountingFixture(base);

    private static JobSpec createJob(String name, JobSpec.Mode mode) {
        return CountingFixture.createJob(
                name, null, mode, EARLIEST, CountingFixture.createWindow("card", name + "-cards"));
    }

    private long readVersion8FromMs(String jobName) {
        return FormerRules.readRules(base.cluster.getConsensus().listCommittedCommands(), jobName)
                .findVersion8FromMs();
    }

    @Test
    void runningAndSuspendedJobsChangeRulesAfterTheInputThatTheyHaveRead() {
        fixture.submitJob(createJob("running", JobSpec.Mode.LIVE));
        fixture.submitJob(createJob("suspended", JobSpec.Mode.LIVE));
        fixture.startTraffic();
        base.runForSeconds(3);
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "suspended")));
        base.runForSeconds(2);
        assertThat(base.cluster.refreshTopology().supportsVersion(VersionRange.VERSION_8))
                .isFalse();
        assertThat(readVersion8FromMs("running")).isEqualTo(Watermarks.MAX);

        long finalizedMs = fixture.getTimeMs();
        base.finalizeUpgrade();
        base.runForSeconds(2);
        assertThat(base.cluster.refreshTopology().supportsVersion(VersionRange.VERSION_8))
                .isTrue();
        assertThat(readVersion8FromMs("running")).isBetween(finalizedMs, fixture.getTimeMs());
        assertThat(readVersion8FromMs("suspended")).isBetween(finalizedMs, fixture.getTimeMs());

        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "suspended")));
        fixture.stopSending("running");
        fixture.stopSending("suspended");
        fixture.assertRows("running-cards", "card", Watermarks.MIN);
        fixture.assertRows("suspended-cards", "card", Watermarks.MIN);
    }

    @Test
    void newJobHasTheNewRulesForAllInput() {
        base.finalizeUpgrade();
        fixture.submitJob(createJob("job", JobSpec.Mode.LIVE));

        assertThat(readVersion8FromMs("job")).isEqualTo(Watermarks.MIN);
    }

    /** Its session precedes the finalization, and the coordinator that removes it has had none. */
    @Test
    void workerFromBeforeTheFinalizationStaysRemovedAfterAPause() {
        base.finalizeUpgrade();
        base.runForSeconds(2);
        SimulatedHost worker = base.cluster.getWorkers().get(0);
        worker.pauseProcess();
        base.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(10);
        base.callAdmin((service, requestId) -> service.removeNode(new AdminRequest.ChangeNode(requestId, "worker-0")));
        base.waitUntil(
                status -> status.nodes().stream().noneMatch(node -> node.id().equals("worker-0")));

        worker.resumeProcess();
        base.runForSeconds(5);

        assertThat(base.getStatus().nodes())
                .filteredOn(node -> node.id().equals("worker-0"))
                .extracting(NodeStatus::state)
                .containsExactly(NodeStatus.State.REMOVED);
    }

    @Test
    void backfillKeepsItsRulesUntilItContinues() {
        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(1);
        fixture.submitJob(createJob("job", JobSpec.Mode.BACKFILL));
        base.finalizeUpgrade();
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
        assertThat(readVersion8FromMs("job")).isEqualTo(Watermarks.MAX);

        long continuedMs = fixture.getTimeMs();
        fixture.updateJob(createJob("job", JobSpec.Mode.LIVE));
        fixture.startTraffic();
        base.runForSeconds(3);
        fixture.stopSending("job");

        assertThat(readVersion8FromMs("job")).isBetween(continuedMs, fixture.getTimeMs());
        fixture.assertRows("job-cards", "card", Watermarks.MIN);
    }
}
