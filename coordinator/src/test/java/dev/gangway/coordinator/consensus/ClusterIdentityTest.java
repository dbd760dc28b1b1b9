package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real replicas with the data directories of other clusters, of copies, and with changed addresses. */
@Execution(ExecutionMode.CONCURRENT) // The tests mostly wait for timeouts.
class ClusterIdentityTest {
    private static final int VALUE_COUNT = 10;

    @TempDir
    Path directory;

    private TestCluster cluster;
    private TestCluster other;
    private String identity;

    private void writeCluster(int replicaCount) {
        cluster = new TestCluster(directory.resolve("cluster"), replicaCount);
        other = new TestCluster(directory.resolve("other"), replicaCount);
        cluster.startAll();
        cluster.commitValues(VALUE_COUNT);
        cluster.waitUntilConverged();
        identity = cluster.waitForLeader().getIdentity();
        cluster.stopAll();
    }

    @AfterEach
    void stopClusters() {
        cluster.close();
        other.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void directoryOfANewerClusterOnTheSameAddressesOrOfACopyChangesNothing(boolean isCopy) throws IOException {
        writeCluster(3);
        for (String nodeId : cluster.getNodeIds()) {
            if (isCopy) {
                other.copyDisk(nodeId, cluster);
            } else {
                other.assignAddress(nodeId, cluster.createConfig(nodeId).getAddress(nodeId));
            }
        }
        other.setCommittedCount(isCopy ? VALUE_COUNT : 0);
        other.startAll();
        other.commitValues(3 * VALUE_COUNT);
        other.waitUntilConverged();
        assertThat(other.waitForLeader().getIdentity()).isNotEqualTo(identity);
        other.stopAll();
        cluster.copyDisk("coordinator-1", other);

        cluster.startAll();

        assertSameCluster();
        assertThat(cluster.getDataDirectory("coordinator-1").resolve("foreign")).isNotEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredDirectoriesKeepTheirAssignedIdOnAnyAddresses(boolean hasNewAddresses) throws IOException {
        writeCluster(3);
        identity = "restored";
        for (String nodeId : List.of("coordinator-1", "coordinator-2")) {
            assertThat(MetadataBackup.assignClusterId(cluster.getDataDirectory(nodeId), identity))
                    .isTrue();
        }
        for (String nodeId : hasNewAddresses ? cluster.getNodeIds() : List.<String>of()) {
            cluster.assignAddress(nodeId, other.createConfig(nodeId).getAddress(nodeId));
        }

        cluster.startAll();

        assertSameCluster();
        assertThat(cluster.getDataDirectory("coordinator-0").resolve("foreign")).isNotEmptyDirectory();
    }

    /** Release 0.6.0 draws another cluster id if a stored or a reported identity has an address that is not configured. */
    @Test
    void restoredIdentityHasNoCoordinatorsUnlessOthersAreConfigured() throws IOException {
        writeCluster(1);
        Path dataDirectory = cluster.getDataDirectory("coordinator-0");
        MetadataBackup.assignClusterId(dataDirectory, "restored");

        try (ReplicaDirectory store = new ReplicaDirectory(dataDirectory)) {
            for (List<StoredLog> logs :
                    List.of(store.readStoredLogs(), store.readStoredLogs(Set.of("coordinator-0")))) {
                assertThat(logs).extracting(StoredLog::cluster).containsOnly(new ClusterIdentity("restored", Map.of()));
            }
        }
    }

    @Test
    void restoredDirectoryOfOneCoordinatorStartsWithThree() throws IOException {
        writeCluster(1);
        MetadataBackup.assignClusterId(cluster.getDataDirectory("coordinator-0"), "interrupted");
        identity = "restored";
        MetadataBackup.assignClusterId(cluster.getDataDirectory("coordinator-0"), identity);
        cluster.close();
        cluster = new TestCluster(directory.resolve("cluster"), 3);
        cluster.setCommittedCount(VALUE_COUNT);

        cluster.startAll();

        assertSameCluster();
    }

    /** The coordinators cannot tell this from one foreign directory among three. */
    @Test
    void directoryThatTwoOfAnotherClusterOnTheSameAddressesOutvoteCanBeMovedBack() throws IOException {
        writeCluster(3);
        for (String nodeId : cluster.getNodeIds()) {
            other.assignAddress(nodeId, cluster.createConfig(nodeId).getAddress(nodeId));
        }
        other.startAll();
        other.commitValues(1);
        other.waitUntilConverged();
        other.stopAll();
        other.copyDisk("coordinator-0", cluster);
        other.startAll();
        other.waitUntilConverged();
        other.stopAll();

        for (String nodeId : cluster.getNodeIds()) {
            cluster.eraseDisk(nodeId);
        }
        Files.move(
                other.getDataDirectory("coordinator-0").resolve("foreign"),
                Files.createDirectories(cluster.getDataDirectory("coordinator-0"))
                        .resolve("incarnations"));
        cluster.startAll();

        cluster.assertWaiting("coordinator-0", "another cluster's on coordinator-1, coordinator-2");
        cluster.getReplica("coordinator-0")
                .getLog()
                .approveDataLoss(DataLossApproval.DATA_LOSS)
                .join();
        assertSameCluster();
    }

    @Test
    void twoDirectoriesFromOtherAddressesDoNotOutvoteTheIntactOne() throws IOException {
        writeCluster(3);
        other.startAll();
        other.commitValues(3 * VALUE_COUNT);
        other.waitUntilConverged();
        other.stopAll();
        cluster.copyDisk("coordinator-1", other);
        cluster.copyDisk("coordinator-2", other);

        cluster.startAll();

        cluster.assertWaiting("coordinator-0", "another cluster's on coordinator-1, coordinator-2");
        cluster.getReplica("coordinator-1")
                .getLog()
                .approveDataLoss(DataLossApproval.DATA_LOSS)
                .join();
        assertSameCluster();
    }

    @Test
    void copyThatStillListsACoordinatorOfTheOriginalDoesNotJoinIt() throws IOException {
        writeCluster(3);
        cluster.startAll();
        String leaderId = cluster.waitForLeader().getNodeId();
        String copiedId = cluster.findOtherNodeId(leaderId);
        other.assignAddress(leaderId, cluster.createConfig(leaderId).getAddress(leaderId));

        other.startReplica(copiedId);

        other.assertWaiting(copiedId, "at the address of " + leaderId + " has another id or other coordinators");
        assertSameCluster();
    }

    @Test
    void coordinatorMovesOnlyByCommand() throws IOException {
        writeCluster(3);
        cluster.assignAddress("coordinator-2", new Address("127.0.0.1", TestPorts.allocatePort()));
        cluster.eraseDisk("coordinator-2");

        acceptCoordinators();
    }

    @Test
    void oneCoordinatorGrowsToThree() throws IOException {
        writeCluster(1);
        cluster.assignAddress("coordinator-1", new Address("127.0.0.1", TestPorts.allocatePort()));
        cluster.assignAddress("coordinator-2", new Address("127.0.0.1", TestPorts.allocatePort()));

        acceptCoordinators();

        cluster.stopAll();
        cluster.eraseDisk("coordinator-0");
        cluster.startAll();
        assertSameCluster();
    }

    private void acceptCoordinators() {
        cluster.startAll();
        cluster.assertWaiting("coordinator-0", "cluster accept-coordinators");
        cluster.getReplica("coordinator-1")
                .getLog()
                .approveDataLoss(DataLossApproval.COORDINATOR_CHANGE)
                .join();
        assertSameCluster();
    }

    private void assertSameCluster() {
        cluster.waitUntilConverged();
        assertThat(cluster.waitForLeader().getIdentity()).isEqualTo(identity);
    }
}
