package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.gangway.runtime.Address;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.util.FileUtils;
import org.awaitility.core.ConditionFactory;

/** Replicas on loopback ports in one JVM. The committed state is always the numbers from 0 to some count. */
final class TestCluster implements AutoCloseable {
    static final int SNAPSHOT_INTERVAL_ENTRIES = 64;

    private final Path directory;
    private final Map<String, Address> addresses = new TreeMap<>();
    private final Map<String, TestReplica> replicas = new TreeMap<>();
    private int committedCount;

    TestCluster(Path directory, int replicaCount) {
        this.directory = directory;
        for (int index = 0; index < replicaCount; index++) {
            addresses.put("coordinator-" + index, new Address("127.0.0.1", TestPorts.allocatePort()));
        }
    }

    ConsensusConfig createConfig(String nodeId) {
        return new ConsensusConfig(nodeId, addresses, null, getDataDirectory(nodeId), null, SNAPSHOT_INTERVAL_ENTRIES);
    }

    Path getDataDirectory(String nodeId) {
        return directory.resolve(nodeId);
    }

    List<String> getNodeIds() {
        return List.copyOf(addresses.keySet());
    }

    TestReplica getReplica(String nodeId) {
        return replicas.get(nodeId);
    }

    void startAll() {
        getNodeIds().stream().filter(nodeId -> !replicas.containsKey(nodeId)).forEach(this::startReplica);
    }

    void startReplica(String nodeId) {
        TestReplica replica = new TestReplica(createConfig(nodeId));
        replicas.put(nodeId, replica);
        replica.start();
    }

    void stopReplica(String nodeId) {
        replicas.remove(nodeId).close();
    }

    /**
     * Reports an incarnation of {@code nodeId} that has joined the group, for 20 status requests. It answers no Raft
     * request.
     */
    void runUnresponsiveCandidate(String nodeId) throws IOException, InterruptedException {
        ReplicaStatus status = new ReplicaStatus(
                PeerIds.createPeerId(nodeId, "unresponsive"),
                fetchGroup(nodeId),
                ReplicaStatus.Role.RECOVERING,
                RaftPosition.EMPTY,
                0,
                List.of(),
                Set.of(),
                null);
        AtomicInteger requestCount = new AtomicInteger();
        Address address = addresses.get(nodeId);
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(address.host(), address.port()))
                .addService(RecoveryRpc.createService(
                        createConfig(nodeId),
                        () -> {
                            requestCount.incrementAndGet();
                            return status;
                        },
                        List.of(),
                        group -> null,
                        directory))
                .build()
                .start();
        try {
            createWait().until(() -> requestCount.get() >= 20);
        } finally {
            server.shutdownNow().awaitTermination();
        }
    }

    private GroupIdentity fetchGroup(String observerId) {
        ExecutorService executor = Executors.newSingleThreadExecutor();
        try (PeerStatusPoller poller = new PeerStatusPoller(createConfig(observerId), executor, () -> {})) {
            Callable<Optional<GroupIdentity>> poll = () -> {
                poller.pollPeers();
                return poller.getObservations().stream()
                        .map(peer -> peer.status().group())
                        .filter(Objects::nonNull)
                        .findFirst();
            };
            return createWait()
                    .until(() -> executor.submit(poll).get(), Optional::isPresent)
                    .orElseThrow();
        } finally {
            executor.shutdownNow();
        }
    }

    void eraseDisk(String nodeId) throws IOException {
        FileUtils.deleteFully(getDataDirectory(nodeId));
    }

    void saveDisk(String nodeId) throws IOException {
        copyDirectory(getDataDirectory(nodeId), directory.resolve(nodeId + ".saved"));
    }

    /** Replaces the data directory of {@code nodeId} with a copy of the one in {@code source}. */
    void copyDisk(String nodeId, TestCluster source) throws IOException {
        eraseDisk(nodeId);
        Files.createDirectories(directory);
        copyDirectory(source.getDataDirectory(nodeId), getDataDirectory(nodeId));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** Returns the files of {@code nodeId} whose name starts with {@code prefix}, apart from digests. */
    List<Path> listFiles(String nodeId, String prefix) throws IOException {
        try (Stream<Path> paths = Files.walk(getDataDirectory(nodeId))) {
            return paths.filter(path -> path.getFileName().toString().startsWith(prefix)
                            && !path.toString().endsWith(".md5"))
                    .sorted()
                    .toList();
        }
    }

    /** Adds or moves a replica in the configuration of those that start afterwards. */
    void assignAddress(String nodeId, Address address) {
        addresses.put(nodeId, address);
    }

    void setCommittedCount(int count) {
        committedCount = count;
    }

    void restoreDisk(String nodeId) throws IOException {
        eraseDisk(nodeId);
        Files.move(directory.resolve(nodeId + ".saved"), getDataDirectory(nodeId));
    }

    Optional<TestReplica> findLeader() {
        return replicas.values().stream().filter(TestReplica::isLeading).findFirst();
    }

    TestReplica waitForLeader() {
        return createWait().until(this::findLeader, Optional::isPresent).orElseThrow();
    }

    String findOtherNodeId(String excludedId) {
        return getNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(excludedId))
                .findFirst()
                .orElseThrow();
    }

    /** Checks that the leader has everything committed so far, then commits {@code count} more numbers. */
    void commitValues(int count) {
        int endValue = committedCount + count;
        while (true) {
            TestReplica leader = waitForLeader();
            assertThat(leader.getValues().size()).isGreaterThanOrEqualTo(committedCount);
            leader.proposeUpTo(endValue);
            createWait().until(() -> !leader.isLeading() || leader.getValues().size() >= endValue);
            if (leader.getValues().size() >= endValue) {
                committedCount = endValue;
                return;
            }
        }
    }

    /** Waits until every running replica is a voter with exactly the committed numbers. */
    void waitUntilConverged() {
        List<Long> expectedValues =
                IntStream.range(0, committedCount).asLongStream().boxed().toList();
        createWait().untilAsserted(() -> {
            for (TestReplica replica : replicas.values()) {
                assertThat(replica.getLog().getRecoveryStatus()).isNull();
                assertThat(replica.getValues()).isEqualTo(expectedValues);
            }
            assertThat(findLeader().map(leader -> leader.getLog().getHealthyReplicas()))
                    .contains(List.copyOf(replicas.keySet()));
        });
    }

    /** Waits until {@code nodeId} reports that it needs {@code missingNodeId}, and checks that no leader appears. */
    void assertBlockedOn(String nodeId, String missingNodeId) {
        assertWaiting(nodeId, "waiting for " + missingNodeId + ":");
    }

    void assertWaiting(String nodeId, String expectedReason) {
        createWait().during(Duration.ofMillis(1200)).untilAsserted(() -> {
            assertThat(getReplica(nodeId).getLog().getRecoveryStatus()).contains(expectedReason);
            assertThat(findLeader()).isEmpty();
        });
    }

    static ConditionFactory createWait() {
        return await().atMost(Duration.ofSeconds(60)).pollInterval(Duration.ofMillis(10));
    }

    /** Stops the replicas in parallel, because closing a Ratis server waits for up to a few seconds. */
    void stopAll() {
        List<CompletableFuture<Void>> stops = replicas.values().stream()
                .map(replica -> CompletableFuture.runAsync(replica::close, task -> new Thread(task).start()))
                .toList();
        replicas.clear();
        stops.forEach(CompletableFuture::join);
    }

    @Override
    public void close() {
        stopAll();
    }
}
