package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the data directory that a real single replica has written. */
class ReplicaDirectoryTest {
    private static final String NODE_ID = "coordinator-0";
    private static final int VALUE_COUNT = 20;

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void writeLog() throws IOException {
        cluster = new TestCluster(directory, 1);
        cluster.startAll();
        cluster.commitValues(VALUE_COUNT);
        cluster.waitUntilConverged();
        cluster.stopAll();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void tornLastEntryIsIgnored() throws IOException {
        ByteBuffer tornEntry = ByteBuffer.allocate(4096).put(new byte[] {(byte) 0xd0, 0x0f, 1, 2, 3});
        Files.write(findFile("log_"), tornEntry.array(), StandardOpenOption.APPEND);

        cluster.startAll();

        cluster.waitUntilConverged();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_", "snapshot."})
    void corruptionStopsTheOnlyReplicaUntilTheOperatorForcesRecovery(String filePrefix) throws IOException {
        Path file = findFile(filePrefix);
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);

        cluster.startAll();
        TestReplica replica = cluster.getReplica(NODE_ID);
        TestCluster.createWait()
                .untilAsserted(
                        () -> assertThat(replica.getLog().getRecoveryStatus()).contains("damaged on " + NODE_ID));
        assertThat(replica.isLeading()).isFalse();

        replica.getLog().approveDataLoss(DataLossApproval.DATA_LOSS).join();
        assertThat(cluster.waitForLeader().getValues()).hasSizeLessThan(VALUE_COUNT);
    }

    @Test
    void unknownFormatVersionIsRefusedBeforeAnyWrite() throws IOException {
        Path file = findFile("generation");
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(Integer.BYTES, 99);
        Files.write(
                file,
                content.putInt(0, ChecksummedFile.computeChecksum(content.array()))
                        .array());
        Files.delete(findFile("lock"));
        List<Path> expectedFiles = listFiles();

        assertThatThrownBy(() -> new ReplicaDirectory(cluster.getDataDirectory(NODE_ID)))
                .hasMessageContaining("version=99");
        assertThat(listFiles()).isEqualTo(expectedFiles);
    }

    @Test
    void occupiedPortIsReportedByAddress() throws IOException {
        Address address = cluster.createConfig(NODE_ID).getAddress(NODE_ID);
        try (ServerSocket socket = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(cluster::startAll)
                    .hasMessageContaining("cannot listen on 127.0.0.1:" + socket.getLocalPort());
        }
    }

    private Path findFile(String prefix) throws IOException {
        return listFiles().stream()
                .filter(path -> path.getFileName().toString().startsWith(prefix)
                        && !path.toString().endsWith(".md5"))
                .findFirst()
                .orElseThrow();
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }
}
