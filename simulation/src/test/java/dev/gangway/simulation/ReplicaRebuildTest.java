package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminService;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds that take much longer than an election, as they do with a day of data. All times are simulated. */
class ReplicaRebuildTest {
    private static final String SPARE_ID = "log-3";
    private static final int HISTORY_MEBIBYTES = 32;
    private static final long HISTORY_BYTES = HISTORY_MEBIBYTES << 20;

    /** Copying the history to such a disk takes over 10 s. */
    private static void slowDownDisk(SimulatedHost host) {
        host.getDisk().setLatency(Duration.ofMillis(3), Duration.ofMillis(4));
    }

    /** Kills a follower, and returns its id once the spare node votes in its place. */
    private static String startRebuild(LogWorkload log) {
        log.produceHistory(HISTORY_MEBIBYTES);
        slowDownDisk(log.getHost(SPARE_ID));
        String stoppedId = log.listFollowers().get(0);
        log.getHost(stoppedId).killProcess();
        log.waitUntil(() -> !log.getShard().replicas().contains(stoppedId));
        assertThat(log.getUsedBytes(SPARE_ID)).isLessThan(HISTORY_BYTES / 2);
        return stoppedId;
    }

    @Test
    void rebootedNodeKeepsItsDataAndTakesItsReplicaBack() {
        LogWorkload log = new LogWorkload(4);
        String rebootedId = startRebuild(log);
        log.getHost(rebootedId).restartProcess();
        log.waitUntil(() -> {
            assertThat(log.getUsedBytes(rebootedId)).isGreaterThan(HISTORY_BYTES * 9 / 10);
            assertThat(log.getUsedBytes(SPARE_ID)).isLessThan(HISTORY_BYTES * 9 / 10);
            return !log.getShard().hasCopy(SPARE_ID);
        });
        assertThat(log.getShard().replicas()).contains(rebootedId);
        assertThat(log.getStallMs()).isLessThan(100);
        log.assertAcknowledgedRecordsReadable();
    }

    @ParameterizedTest(name = "hung={0}")
    @ValueSource(booleans = {false, true})
    void replicaOnAFullOrHungDiskIsRebuiltOnTheSpareNode(boolean hung) {
        LogWorkload log = new LogWorkload(4);
        String failedId = log.listFollowers().get(0);
        log.getHost(failedId).getDisk().setFull(!hung);
        log.getHost(failedId).getDisk().setHung(hung);

        log.runForMs(3 * LogWorkload.REBUILD_DELAY_MS);

        assertThat(log.getShard().replicas()).contains(SPARE_ID).doesNotContain(failedId);
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void restartOfAnotherReplicaDoesNotWaitForTheRebuild() {
        LogWorkload log = new LogWorkload(4);
        startRebuild(log);
        log.getHost(log.getShard().leader()).restartProcess();
        log.runForMs(2_000);
        assertThat(log.getUsedBytes(SPARE_ID)).isLessThan(HISTORY_BYTES * 9 / 10);
        assertThat(log.getStallMs()).isLessThan(1_000);
        log.waitUntilSettled();
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void rebuildingReplicaAcknowledgesAppendsDuringItsCopy() {
        LogWorkload log = new LogWorkload(4);
        String followerId = log.listFollowers().get(1);
        startRebuild(log);
        log.getHost(followerId).killProcess();
        log.runForMs(2_000);
        assertThat(log.getUsedBytes(SPARE_ID)).isLessThan(HISTORY_BYTES * 9 / 10);
        assertThat(log.getStallMs()).isLessThan(200);
    }

    @Test
    void drainWaitsUntilTheRebuiltReplicaHasTheOlderSegments() {
        LogWorkload log = new LogWorkload(4);
        String drainedId = log.listFollowers().get(1);
        startRebuild(log);
        log.changeNode(drainedId, AdminService::drainNode);
        assertThat(log.getNodeStatus(drainedId).detail()).contains(SPARE_ID);
        log.waitUntil(() -> log.getNodeStatus(drainedId).safeToStop());
        assertThat(log.getUsedBytes(SPARE_ID)).isGreaterThan(HISTORY_BYTES * 9 / 10);
    }

    @Test
    void returningNodeSuppliesTheSegmentsThatOnlyItHas() {
        LogWorkload log = new LogWorkload(4);
        String stoppedId = startRebuild(log);
        log.runForMs(500);
        for (String nodeId : log.getShard().replicas()) {
            if (!nodeId.equals(SPARE_ID)) {
                log.getHost(nodeId).killProcess();
                log.getHost(nodeId).getDisk().eraseFiles();
                log.getHost(nodeId).restartProcess();
                log.runForMs(2_000);
            }
        }
        log.getHost(stoppedId).restartProcess();
        log.waitUntilSettled();
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void retentionNeverRestartsARebuild() {
        LogWorkload log = new LogWorkload(3, 1, 4 << 20, Duration.ofSeconds(3));
        log.setBytesPerSecond(16 << 20);
        log.runForMs(4_000);
        SimulatedHost host = log.getHost(log.listFollowers().get(0));
        host.killProcess();
        host.getDisk().eraseFiles();
        host.getDisk().setLatency(Duration.ofMillis(7), Duration.ofMillis(8));
        host.restartProcess();
        log.runForMs(500);
        long[] maxUsedBytes = {0};
        log.waitUntil(() -> {
            long usedBytes = host.getDisk().getUsedBytes();
            maxUsedBytes[0] = Math.max(maxUsedBytes[0], usedBytes);
            assertThat(usedBytes).isGreaterThanOrEqualTo(maxUsedBytes[0] / 2);
            return log.getStatus().underReplicatedShardCount() == 0;
        });
    }
}
