package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.FaultInjector;
import dev.gangway.log.fixture.InputWorkload;
import dev.gangway.log.fixture.JobWorkload;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.StoredEntries;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages any files of any number of nodes. Each shard must then continue with every acknowledged batch, or wait and say why. It may
 * wait only if some entry is intact on no node, or if a majority is empty, and must continue once the files return.
 */
class LogDamageSimulationTest {
    private LogCluster cluster;
    private RandomGenerator random;

    @ParameterizedTest
    @MethodSource("dev.gangway.log.LogFaultSimulationTest#listSeeds")
    void keepsEveryAcknowledgedBatchOrWaits(long seed) {
        int nodeCount = seed % 6 < 4 ? 3 : (int) (seed % 6) - 3;
        int segmentBytes = seed % 5 < 2 ? 256 << 10 : 8 << 10;
        cluster = new LogCluster(seed, nodeCount, config -> config.withSegmentBytes(segmentBytes));
        random = cluster.getSimulator().getRandom();
        List<InputWorkload> inputs = List.of(new InputWorkload(cluster, 0), new InputWorkload(cluster, 3));
        JobWorkload job = new JobWorkload(cluster);
        cluster.runForMs(random.nextInt(1_000));
        List<SimulatedHost> hosts =
                cluster.getNodeIds().stream().map(cluster::getHost).toList();
        List<SimulatedDisk.Snapshot> oldDisks =
                hosts.stream().map(host -> host.getDisk().takeSnapshot()).toList();
        new FaultInjector(cluster).injectLosslessFaults();
        stopAfterPositionsAreRecorded(hosts);

        List<StoredEntries> shards = new ArrayList<>();
        for (int shardId = 1; shardId <= FakeCoordinator.CHANGELOG_SHARD; shardId++) {
            shards.add(new StoredEntries(cluster, shardId));
        }
        for (int faultCount = 1 << random.nextInt(6); faultCount > 0; faultCount--) {
            int hostIndex = random.nextInt(nodeCount);
            damageDisk(hosts.get(hostIndex).getDisk(), oldDisks.get(hostIndex));
        }
        List<List<StoredEntries.Entry>> lostEntries =
                shards.stream().map(StoredEntries::findLostEntries).toList();
        List<Boolean> emptyMajorities =
                shards.stream().map(StoredEntries::isMajorityEmpty).toList();
        hosts.forEach(SimulatedHost::restartProcess);
        cluster.runForMs(5_000);

        List<Runnable> restorations = new ArrayList<>();
        for (int index = 0; index < shards.size(); index++) {
            StoredEntries shard = shards.get(index);
            List<StoredEntries.Entry> lost = lostEntries.get(index);
            ShardReport report = awaitServingOrWaiting(index + 1);
            if (report.recovery().waitsFor() != Wait.NONE) {
                assertThat(!lost.isEmpty() || emptyMajorities.get(index))
                        .as("seed=%d has a reason for %s", seed, report)
                        .isTrue();
            }
            restorations.add(
                    report.state() == ShardReport.State.LEADING
                            ? () -> lost.forEach(shard::restoreEntry)
                            : shard::restoreAllFiles);
        }
        hosts.forEach(SimulatedHost::cutPower);
        restorations.forEach(Runnable::run);
        hosts.forEach(SimulatedHost::restartProcess);

        cluster.awaitHealthy();
        inputs.forEach(InputWorkload::stop);
        job.stop();
        cluster.awaitHealthy();
        inputs.forEach(InputWorkload::verifyLog);
        job.verifyLog();
    }

    /** The loss of an entry that the coordinator has not recorded is undetectable. The leaders keep uncommitted ones. */
    private void stopAfterPositionsAreRecorded(List<SimulatedHost> hosts) {
        if (hosts.size() == 1) {
            hosts.get(0).getDisk().setHung(true);
        }
        hosts.forEach(source ->
                hosts.forEach(destination -> cluster.getSimulator().getNetwork().cutOneWay(source, destination)));
        cluster.runForMs(600);
        hosts.forEach(SimulatedHost::cutPower);
        hosts.forEach(host -> host.getDisk().clearFaults());
        cluster.getSimulator().getNetwork().healAllLinks();
    }

    private void damageDisk(SimulatedDisk disk, SimulatedDisk.Snapshot oldDisk) {
        List<String> paths = disk.listFiles();
        if (paths.isEmpty()) {
            return;
        }
        String path = paths.get(random.nextInt(paths.size()));
        byte[] content = disk.readFile(path);
        int position = random.nextInt(content.length + 1);
        switch (random.nextInt(24)) {
            case 0 -> disk.eraseFiles();
            case 1 -> disk.restoreSnapshot(oldDisk);
            case 2, 3 -> disk.deletePath(path);
            case 4, 5 -> disk.deletePath(path.replaceFirst("/(log|index|tail)$", ""));
            case 6, 7 -> disk.writeFile(path, Arrays.copyOf(content, position));
            case 8, 9, 10, 11 -> disk.zeroRange(path, position & -512, 512 << random.nextInt(4));
            default -> disk.corruptFile(path);
        }
    }

    private ShardReport awaitServingOrWaiting(int shardId) {
        cluster.getSimulator().tryRunUntil(() -> isServingOrWaiting(findLeaderReport(shardId)), LogCluster.TIMEOUT);
        assertThat(findLeaderReport(shardId)).matches(LogDamageSimulationTest::isServingOrWaiting);
        return findLeaderReport(shardId);
    }

    private static boolean isServingOrWaiting(ShardReport report) {
        return report != null
                && (report.state() == ShardReport.State.LEADING
                        || report.recovery().waitsFor().needsApproval());
    }

    private ShardReport findLeaderReport(int shardId) {
        return cluster.getCoordinator().findReport(cluster.getLeader(shardId), shardId);
    }
}
