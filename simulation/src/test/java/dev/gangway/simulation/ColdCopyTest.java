package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.cluster.ConsensusGroup;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of all data directories runs on other addresses, beside the original. */
class ColdCopyTest {
    private final RecoveryFixture original = new RecoveryFixture(3);
    private ConsensusGroup.Backup backup;
    private List<SimulatedDisk.Snapshot> disks;
    private RecoveryFixture copy;

    @BeforeEach
    void copyDirectories() {
        original.submitJob(JOB);
        original.produceRecords(TOPIC, 2);
        original.verifyRecords();
        original.simulator.getHosts().forEach(SimulatedHost::killProcess);
        backup = original.cluster.getConsensus().takeBackup();
        disks = original.cluster.getLogNodes().stream()
                .map(host -> host.getDisk().takeSnapshot())
                .toList();
        original.simulator.getHosts().forEach(SimulatedHost::restartProcess);
        original.awaitJobProgress();

        copy = new RecoveryFixture(original.simulator, 3, "copy-");
        copy.history.addRecords(original.history);
        copy.cluster.getConsensus().restoreBackup(backup);
        copy.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        copy.cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        IntStream.range(0, 3).forEach(index -> copy.getLogNode(index).getDisk().restoreSnapshot(disks.get(index)));
    }

    @Test
    void copyWorksAndChangesNothingInTheOriginal() {
        List<Long> leaderEpochs = listLeaderEpochs(original.awaitReplication());
        JobStatus job = original.getJob(JOB);
        // Until the other nodes register, the copy's topology has the addresses of the original's. Each restart raises
        // the copy's leader epochs, beyond those of the original.
        for (int count = 0; count < 6; count++) {
            copy.getLogNode(0).restartProcess();
            original.produceRecords(TOPIC, 1);
        }
        assertThat(copy.getStatus().bootstrapServers()).isEqualTo("copy-log-0:2");
        assertThat(copy.getStatus().shards()).noneMatch(ShardStatus::available);

        copy.getLogNode(1).restartProcess();
        copy.getLogNode(2).restartProcess();
        assertThat(copy.awaitReplication().clusterId())
                .isNotEqualTo(original.getStatus().clusterId());
        copy.produceRecords(TOPIC, 1);
        copy.awaitJobProgress();
        copy.verifyRecords();

        original.awaitJobProgress();
        original.verifyRecords();
        assertThat(listLeaderEpochs(original.getStatus())).isEqualTo(leaderEpochs);
        assertThat(original.getJob(JOB).attempt()).isEqualTo(job.attempt());
    }

    @ParameterizedTest(name = "returnLate={0}")
    @ValueSource(booleans = {false, true})
    void workersThatRunThroughTheRestoreDiscardTheAbandonedHistory(boolean returnLate) {
        for (int count = 0; count < 6; count++) {
            original.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
            original.awaitJobProgress();
        }
        original.produceRecords(TOPIC, 1, new History());
        original.awaitJobProgress();
        if (returnLate) {
            original.cluster.getWorkers().forEach(SimulatedHost::pauseProcess);
        }
        restoreCopyOnTheOriginalAddresses();
        if (returnLate) {
            // The restored topology version passes the workers'.
            IntStream.range(0, 30).forEach(index -> original.createTopic("topic-" + index));
            original.cluster.getWorkers().forEach(SimulatedHost::resumeProcess);
        }
        original.produceRecords(TOPIC, 1);
        original.awaitJobProgress();

        assertThat(original.getJob(JOB).recentRestarts())
                .noneMatch(restart -> restart.cause().contains("did not prepare"));
        original.verifyRecords();
    }

    @Test
    void workersOfTheAbandonedHistoryWriteNoRowBeforeTheyReachACoordinator() {
        for (SimulatedHost worker : original.cluster.getWorkers()) {
            original.cluster
                    .getCoordinators()
                    .forEach(host -> original.simulator.getNetwork().cutLink(worker, host));
        }
        restoreCopyOnTheOriginalAddresses();
        IntStream.range(0, 30).forEach(index -> original.createTopic("topic-" + index));
        long endOffset = original.findEndOffset(JOB + "-unique", 0);
        original.produceRecords(TOPIC, 15);
        assertThat(original.findEndOffset(JOB + "-unique", 0)).isPositive().isEqualTo(endOffset);

        original.simulator.getNetwork().healAllLinks();
        original.awaitJobProgress();
        original.verifyRecords();
    }

    private void restoreCopyOnTheOriginalAddresses() {
        original.cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        original.cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        original.cluster.getConsensus().restoreBackup(backup);
        IntStream.range(0, 3)
                .forEach(index -> original.getLogNode(index).getDisk().restoreSnapshot(disks.get(index)));

        original.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        original.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        original.awaitReplication();
    }

    @Test
    void originalRefusesADirectoryThatTheCopyHasUsed() {
        copy.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        copy.awaitReplication();
        copy.produceRecords(TOPIC, 2);

        SimulatedHost host = original.getLogNode(0);
        host.killProcess();
        host.getDisk().restoreSnapshot(copy.getLogNode(0).getDisk().takeSnapshot());
        host.restartProcess();

        ClusterStatus status = original.waitUntil(current ->
                current.warnings().stream().anyMatch(warning -> warning.contains("log-0 on host log-0 is refused")));
        assertThat(status.waitingFor()).isNull();
        original.produceRecords(TOPIC, 1);
        original.verifyRecords();
    }

    @Test
    void copyRefusesADirectoryThatTheOriginalHasUsedSince() {
        copy.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        copy.awaitReplication();

        SimulatedHost host = copy.getLogNode(0);
        host.killProcess();
        host.getDisk().restoreSnapshot(original.getLogNode(0).getDisk().takeSnapshot());
        host.restartProcess();

        ClusterStatus status = copy.waitUntil(current -> current.waitingFor() != null
                || current.warnings().stream().anyMatch(warning -> warning.contains(" is refused")));
        assertThat(status.waitingFor()).isNull();
        copy.produceRecords(TOPIC, 1);
        copy.verifyRecords();
    }

    @Test
    void copyAdmitsTheDirectoryThatItWasCopiedWithAgain() {
        copy.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        copy.awaitReplication();
        copy.produceRecords(TOPIC, 1);

        copy.getLogNode(0).killProcess();
        copy.getLogNode(0).getDisk().restoreSnapshot(disks.get(0));
        copy.getLogNode(0).restartProcess();

        copy.produceRecords(TOPIC, 1);
        copy.awaitReplication();
        copy.verifyRecords();
    }

    @Test
    void backupFromBeforeAChangeOfAddressesIsRestored() {
        copy.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        copy.awaitReplication();
        copy.produceRecords(TOPIC, 1);
        copy.awaitJobProgress();
        copy.cluster.getLogNodes().forEach(SimulatedHost::killProcess);

        RecoveryFixture restored = new RecoveryFixture(original.simulator, 3, "restored-");
        restored.history.addRecords(copy.history);
        restored.cluster.getConsensus().restoreBackup(backup);
        restored.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        restored.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        for (int index = 0; index < 3; index++) {
            SimulatedHost host = restored.getLogNode(index);
            host.killProcess();
            host.getDisk().restoreSnapshot(copy.getLogNode(index).getDisk().takeSnapshot());
            host.restartProcess();
        }
        String clusterId = copy.getStatus().clusterId();
        assertLogNodesAreRefused(restored, 3, clusterId);

        restoreBackupWithClusterId(restored, clusterId);
        restored.waitUntil(status -> status.waitingFor() != null);
        restored.acceptDataLoss();

        restored.awaitReplication();
        // The workers have joined under the cluster id of the first restore.
        restored.waitUntil(status -> status.warnings().stream()
                .anyMatch(warning -> warning.startsWith("node restored-worker-") && warning.endsWith("restart it")));
        restored.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        restored.awaitJobProgress();
        restored.verifyRecords();
    }

    /** The directories return from the copy's addresses, and the third node is late. */
    @Test
    void backupIsRestoredOnItsOwnAddressesAfterTheClusterHasRunOnOthers() {
        original.simulator.getHosts().forEach(SimulatedHost::killProcess);
        copy.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        copy.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        copy.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        copy.awaitReplication();
        copy.produceRecords(TOPIC, 1);
        copy.awaitJobProgress();
        String clusterId = copy.getStatus().clusterId();
        original.simulator.getHosts().forEach(SimulatedHost::killProcess);

        original.history.addRecords(copy.history);
        original.cluster.getConsensus().restoreBackup(backup);
        IntStream.range(0, 3)
                .forEach(index -> original.getLogNode(index)
                        .getDisk()
                        .restoreSnapshot(copy.getLogNode(index).getDisk().takeSnapshot()));
        original.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        original.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        original.cluster.getLogNodes().subList(0, 2).forEach(SimulatedHost::restartProcess);
        assertLogNodesAreRefused(original, 2, clusterId);

        restoreBackupWithClusterId(original, clusterId);
        original.waitUntil(status -> status.waitingFor() != null);
        original.getLogNode(2).restartProcess();
        original.runForSeconds(3);
        original.acceptDataLoss();

        original.awaitReplication();
        original.awaitJobProgress();
        original.verifyRecords();
    }

    /** The log nodes run through the loss of the coordinators, and have newer topics than the backup. */
    @Test
    void backupIsRestoredTwiceOnNewAddresses() {
        copy.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        String clusterId = copy.awaitReplication().clusterId();
        for (int index = 0; index < 2; index++) {
            copy.createTopic("topic-" + index);
            copy.produceRecords("topic-" + index, 1);
            copy.produceRecords(TOPIC, 1);
            List<String> expectedNames = copy.listTopicNames();

            restoreBackupWithClusterId(copy, clusterId);
            copy.waitUntil(status -> status.waitingFor() != null);
            copy.runForSeconds(3);
            copy.acceptDataLoss();

            assertThat(copy.awaitReplication().clusterId()).isEqualTo(clusterId);
            assertThat(copy.listTopicNames()).isEqualTo(expectedNames);
            copy.awaitJobProgress();
        }
        copy.verifyRecords();
    }

    /** Each warning names the option and its value. No file is deleted, even if the operator tries to accept a loss. */
    private static void assertLogNodesAreRefused(RecoveryFixture fixture, int nodeCount, String clusterId) {
        List<List<String>> files = IntStream.range(0, nodeCount)
                .mapToObj(index -> fixture.getLogNode(index).getDisk().listFiles())
                .toList();
        fixture.runForSeconds(30);
        assertThat(fixture.readRefusal((service, id) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id))))
                .contains("nothing waits");
        fixture.runForSeconds(3);

        ClusterStatus status = fixture.getStatus();
        assertThat(status.warnings())
                .filteredOn(warning -> warning.contains("clusterId=" + clusterId) && warning.startsWith("node log-"))
                .hasSize(nodeCount)
                .allMatch(warning -> warning.contains("is refused") && warning.contains("--cluster-id"));
        assertThat(status.shards()).isNotEmpty().noneMatch(ShardStatus::available);
        for (int index = 0; index < nodeCount; index++) {
            assertThat(fixture.getLogNode(index).getDisk().listFiles()).containsAll(files.get(index));
        }
    }

    /** Runs {@code cluster restore --cluster-id ID BACKUP}. The other nodes keep running. */
    private void restoreBackupWithClusterId(RecoveryFixture fixture, String clusterId) {
        fixture.cluster.getConsensus().restoreBackup(backup);
        fixture.assignClusterId(clusterId, List.of());
        fixture.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
    }

    private static List<Long> listLeaderEpochs(ClusterStatus status) {
        return status.shards().stream().map(ShardStatus::leaderEpoch).toList();
    }
}
