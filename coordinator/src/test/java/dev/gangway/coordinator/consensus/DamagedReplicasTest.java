package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three real replicas whose data directories are damaged or lost. */
@Execution(ExecutionMode.CONCURRENT) // The tests mostly wait for timeouts.
class DamagedReplicasTest {
    /** No snapshot covers these values, and they fill three blocks. */
    private static final int VALUE_COUNT = TestCluster.SNAPSHOT_INTERVAL_ENTRIES - 10;

    private static final int BLOCK_BYTES = 4096;

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() {
        cluster = new TestCluster(directory, 3);
        cluster.startAll();
        cluster.commitValues(VALUE_COUNT);
        cluster.waitUntilConverged();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void differentZeroedBlocksAreRepairedFromTheUnion() throws IOException {
        cluster.stopAll();
        List<String> nodeIds = cluster.getNodeIds();
        for (int index = 0; index < nodeIds.size(); index++) {
            zeroBytes(nodeIds.get(index), index * BLOCK_BYTES, (index + 1) * BLOCK_BYTES);
        }

        cluster.startAll();

        cluster.commitValues(1);
        cluster.waitUntilConverged();
    }

    /** With the suffix zeroed, the segment looks like that of a shorter log. */
    @ParameterizedTest
    @ValueSource(ints = {2 * BLOCK_BYTES, Integer.MAX_VALUE})
    void entriesThatNoReplicaHoldsNeedApproval(int endOffset) throws IOException {
        cluster.stopAll();
        for (String nodeId : cluster.getNodeIds()) {
            zeroBytes(nodeId, BLOCK_BYTES, endOffset);
        }

        cluster.startAll();

        for (String nodeId : cluster.getNodeIds()) {
            cluster.assertWaiting(nodeId, "but can be read only through");
        }
        cluster.getReplica("coordinator-0")
                .getLog()
                .approveDataLoss(DataLossApproval.DATA_LOSS)
                .join();
        assertThat(cluster.waitForLeader().getValues()).startsWith(0L).hasSizeLessThan(VALUE_COUNT);
    }

    @Test
    void twoEmptyDirectoriesDoNotCompleteAnOldOne() throws IOException {
        cluster.stopReplica("coordinator-0");
        cluster.commitValues(5);
        cluster.stopAll();
        cluster.eraseDisk("coordinator-1");
        cluster.eraseDisk("coordinator-2");

        cluster.startAll();

        cluster.assertWaiting("coordinator-0", "another cluster's on coordinator-1, coordinator-2");
        cluster.getReplica("coordinator-2")
                .getLog()
                .approveDataLoss(DataLossApproval.DATA_LOSS)
                .join();
        cluster.setCommittedCount(VALUE_COUNT);
        cluster.waitUntilConverged();
    }

    @Test
    void damagedSnapshotOfTheLeaderDoesNotBlockARejoin() throws IOException {
        String leaderId = cluster.waitForLeader().getNodeId();
        String restartedId = cluster.findOtherNodeId(leaderId);
        Path snapshot = cluster.listFiles(leaderId, "snapshot.").get(0);
        byte[] expectedContent = Files.readAllBytes(snapshot);
        flipBit(snapshot);

        cluster.stopReplica(restartedId);
        cluster.startReplica(restartedId);

        cluster.waitUntilConverged();
        // Without a repair, the replica rejoins only when failed attempts have added enough entries for a new snapshot.
        assertThat(snapshot).hasBinaryContent(expectedContent);
    }

    @Test
    void eachKindOfFileIsRepairedFromAnotherReplica() throws IOException {
        cluster.stopAll();
        flipBit(cluster.listFiles("coordinator-0", "snapshot.").get(0));
        flipBit(cluster.listFiles("coordinator-0", "cluster").get(0));
        flipBit(cluster.listFiles("coordinator-1", "committed").get(0));
        flipBit(cluster.listFiles("coordinator-1", "generation").get(0));
        flipBit(cluster.listFiles("coordinator-1", "snapshot.").get(0));
        for (Path segment : cluster.listFiles("coordinator-2", "log_")) {
            Files.delete(segment);
        }

        cluster.startAll();

        cluster.commitValues(1);
        cluster.waitUntilConverged();
    }

    @Test
    void backupReplacesAllLostDirectories() throws IOException {
        TestReplica leader = cluster.waitForLeader();
        String expectedIdentity = leader.getIdentity();
        Path backupFile = directory.resolve("backup");
        try (InputStream backup = leader.getLog().createBackup().join()) {
            MetadataBackup.saveBackup(backup.readAllBytes(), backupFile);
        }
        cluster.commitValues(5);
        cluster.stopAll();
        List<Path> dataDirectories =
                cluster.getNodeIds().stream().map(cluster::getDataDirectory).toList();
        assertThatThrownBy(() -> MetadataBackup.restoreBackup(backupFile, dataDirectories))
                .hasMessageContaining("already has a metadata log");
        for (String nodeId : cluster.getNodeIds()) {
            cluster.eraseDisk(nodeId);
        }

        MetadataBackup.restoreBackup(backupFile, dataDirectories);
        cluster.startAll();

        cluster.setCommittedCount(VALUE_COUNT);
        cluster.waitUntilConverged();
        assertThat(cluster.waitForLeader().getIdentity()).isEqualTo(expectedIdentity);
        flipBit(backupFile);
        assertThatThrownBy(() -> MetadataBackup.restoreBackup(backupFile, List.of(directory.resolve("unused"))))
                .hasMessageContaining("checksum mismatch");
    }

    private void zeroBytes(String nodeId, int startOffset, int endOffset) throws IOException {
        Path segment = cluster.listFiles(nodeId, "log_").stream()
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
        byte[] content = Files.readAllBytes(segment);
        assertThat(content.length).isGreaterThan(startOffset);
        Arrays.fill(content, startOffset, Math.min(endOffset, content.length), (byte) 0);
        Files.write(segment, content);
    }

    private static void flipBit(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
    }
}
