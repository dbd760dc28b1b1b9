package dev.gangway.cli.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.gangway.coordinator.Coordinator;
import dev.gangway.coordinator.CoordinatorConfig;
import dev.gangway.coordinator.consensus.ConsensusConfig;
import dev.gangway.coordinator.consensus.RatisMetadataLog;
import dev.gangway.coordinator.http.AdminHttpConfig;
import dev.gangway.coordinator.http.AdminHttpServer;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Role;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.runtime.tls.TlsCredentials;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real coordinators with mutual TLS on their consensus and HTTP ports. */
class CoordinatorTlsTest {
    private static final List<String> NODE_IDS = List.of("coordinator-0", "coordinator-1", "coordinator-2");

    @TempDir
    Path directory;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final Map<String, Address> nodeAddresses = allocateAddresses();
    private final Map<String, Address> consensusAddresses = allocateAddresses();
    private final Map<String, Address> httpAddresses = allocateAddresses();

    @BeforeEach
    void createCertificates() throws IOException {
        TestCertificates.createFiles(directory.resolve("tls"), List.of());
    }

    @AfterEach
    void closeResources() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void everyRoleMayReadAndOnlyAdminMayChange() {
        NODE_IDS.forEach(nodeId -> startCoordinator(nodeId, Role.NODE));
        AdminRequest.ChangeJob request = new AdminRequest.ChangeJob("request", "unknown");

        assertThat(createClient(Role.CONSUME).getClusterStatus().leaderId()).isIn(NODE_IDS);
        assertThatThrownBy(() -> createClient(Role.CONSUME).cancelJob(request)).hasMessageContaining("admin role");
        assertThatThrownBy(() -> createClient(Role.ADMIN).cancelJob(request))
                .isInstanceOfSatisfying(
                        AdminException.class,
                        refusal -> assertThat(refusal.getError().kind()).isEqualTo(AdminError.Kind.NOT_FOUND));
        assertThat(new AdminClient(List.copyOf(httpAddresses.values())).getCoordinatorStatuses())
                .isEmpty();
    }

    @Test
    void consensusPortNeedsTheNodeRole() {
        RatisMetadataLog log = startCoordinator("coordinator-0", Role.NODE);
        startCoordinator("coordinator-1", Role.NODE);
        RatisMetadataLog refusedLog = startCoordinator("coordinator-2", Role.ADMIN);

        await().atMost(Duration.ofSeconds(60)).during(Duration.ofSeconds(1)).untilAsserted(() -> {
            assertThat(log.getRecoveryStatus()).startsWith("waiting for coordinator-2:");
            assertThat(refusedLog.getRecoveryStatus()).startsWith("waiting for coordinator-0, coordinator-1:");
        });
    }

    private RatisMetadataLog startCoordinator(String nodeId, Role role) {
        TlsCredentials credentials = loadCredentials(role);
        NettyRuntime runtime = new NettyRuntime(credentials, fatalErrors::add);
        resources.push(runtime);
        Environment environment = runtime.createEnvironment(nodeId, 0);
        RatisMetadataLog log = new RatisMetadataLog(
                new ConsensusConfig(nodeId, consensusAddresses, directory.resolve(nodeId), credentials),
                environment.loop());
        resources.push(log);
        Coordinator coordinator = new Coordinator(new CoordinatorConfig(nodeId, nodeAddresses), environment, log);
        AdminHttpServer server = new AdminHttpServer(
                new AdminHttpConfig(nodeId, httpAddresses, credentials), coordinator.getAdminService(), log);
        resources.push(server);
        coordinator.start();
        server.start();
        return log;
    }

    private AdminClient createClient(Role role) {
        return new AdminClient(
                List.copyOf(httpAddresses.values()),
                Duration.ofSeconds(60),
                loadCredentials(role).createClientContext());
    }

    private TlsCredentials loadCredentials(Role role) {
        return TlsFiles.locateFiles(Path.of("tls"), role).loadCredentials(directory);
    }

    private static Map<String, Address> allocateAddresses() {
        return NODE_IDS.stream()
                .collect(Collectors.toMap(
                        nodeId -> nodeId, nodeId -> new Address("127.0.0.1", TestPorts.allocatePort())));
    }
}
