package dev.gangway.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.gangway.cli.tls.TestCertificates;
import dev.gangway.runtime.tls.TlsCredentials;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.PortForwarder;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one node of each role as a container platform does: behind a port mapping, with probes and TLS. */
class DeploymentTest {
    private static final int COORDINATOR_PORT = TestPorts.getBasePort();
    private static final Map<String, Integer> PORTS_BY_ROLE =
            Map.of("coordinator", COORDINATOR_PORT, "log", COORDINATOR_PORT + 10, "worker", COORDINATOR_PORT + 20);
    private static final int KAFKA_PORT = COORDINATOR_PORT + 30;
    private static final int LISTEN_PORT_OFFSET = 100;
    private static final int HEALTH_PORT_OFFSET = 200;
    private static final int OTHER_USER_ID = 65534;

    @TempDir
    Path directory;

    private final PortForwarder forwarder = new PortForwarder();
    private final Map<String, Command> nodesByRole = new HashMap<>();

    @AfterEach
    void stopNodes() throws IOException {
        for (Command node : nodesByRole.values()) {
            node.close();
        }
        forwarder.close();
    }

    @Test
    void nodesRunBehindAPortMappingAndReportHealthAndCertificateExpiry() throws Exception {
        TestCertificates.createFiles(directory.resolve("tls"), List.of());
        forwarder.forwardPort(KAFKA_PORT, PORTS_BY_ROLE.get("log") + LISTEN_PORT_OFFSET);
        startNode("log", 2, "data_dir: " + createVolume("log"), "kafka_address: localhost:" + KAFKA_PORT);
        startNode("worker", 2, "slots: 4", "data_loops: 2");
        waitForProbe("log", "/ready", "503 the node has no assignment");
        waitForProbe("worker", "/ready", "503 the worker is not registered");
        waitForProbe("log", "/live", "200");
        waitForProbe("worker", "/live", "200");

        startNode("coordinator", 3, "data_dir: " + createVolume("coordinator"));
        PORTS_BY_ROLE.keySet().forEach(role -> waitForProbe(role, "/ready", "200"));

        try (Admin admin = Admin.create(Utils.loadProps(writeClientConfig().toString()))) {
            assertThat(admin.describeCluster().nodes().get())
                    .extracting(Node::port)
                    .containsExactly(KAFKA_PORT);
        }
        checkCertificateExpiry();

        nodesByRole.remove("coordinator").close();
        waitForProbe("worker", "/ready", "503");
        waitForProbe("worker", "/live", "200");
        waitForProbe("log", "/ready", "200");
    }

    private void checkCertificateExpiry() throws IOException {
        Path certificate = directory.resolve("tls/monitor.pem");
        var credentials = TlsCredentials.loadCredentials(directory.resolve("tls/ca.pem"), certificate, certificate);
        var connection = (HttpsURLConnection) URI.create("https://localhost:" + COORDINATOR_PORT + "/metrics")
                .toURL()
                .openConnection();
        connection.setSSLSocketFactory(credentials.createClientContext().getSocketFactory());
        Map<String, Double> expirySecondsByRole = readResponse(connection)
                .lines()
                .filter(line -> line.startsWith("gangway_certificate_expiry_timestamp_seconds{"))
                .collect(Collectors.toMap(
                        line -> line.replaceAll(".*role=\"(\\w+)\".*", "$1"),
                        line -> Double.parseDouble(line.split(" ", -1)[1])));
        Path nodeCertificate = directory.resolve("tls/node.pem");
        double nodeExpirySeconds =
                TlsCredentials.loadCredentials(directory.resolve("tls/ca.pem"), nodeCertificate, nodeCertificate)
                                .getCertificateExpiryMs()
                        / 1e3;

        assertThat(nodeExpirySeconds).isGreaterThan(System.currentTimeMillis() / 1e3);
        assertThat(expirySecondsByRole)
                .isEqualTo(Map.of(
                        "coordinator", nodeExpirySeconds,
                        "log", nodeExpirySeconds,
                        "worker", nodeExpirySeconds,
                        "ca", credentials.getAuthorityExpiryMs() / 1e3));
    }

    private Path writeClientConfig() throws IOException {
        return Files.writeString(
                directory.resolve("client.properties"),
                Files.readString(directory.resolve("tls/monitor.properties")) + "bootstrap.servers=localhost:"
                        + KAFKA_PORT);
    }

    /** Only root can create a directory of another user. The node may then write it as a member of its group. */
    private Path createVolume(String role) throws IOException {
        Path volume = Files.createDirectories(directory.resolve(role).resolve("volume"));
        Path lostAndFound = Files.createDirectory(volume.resolve("lost+found"));
        if (isRoot()) {
            for (var entry : Map.of(volume.getParent(), "rwx--x--x", volume, "rwxrwx---", lostAndFound, "rwx------")
                    .entrySet()) {
                Files.setPosixFilePermissions(entry.getKey(), PosixFilePermissions.fromString(entry.getValue()));
                Files.setAttribute(entry.getKey(), "unix:uid", OTHER_USER_ID);
            }
        }
        return volume;
    }

    private boolean isRoot() throws IOException {
        return Files.getAttribute(directory, "unix:uid").equals(0);
    }

    private void startNode(String role, int portCount, String... fields) throws IOException {
        int port = PORTS_BY_ROLE.get(role);
        for (int index = 0; index < portCount; index++) {
            forwarder.forwardPort(port + index, port + index + LISTEN_PORT_OFFSET);
        }
        Path file = Files.writeString(
                directory.resolve(role + ".yaml"),
                """
                id: %1$s
                role: %1$s
                address: localhost:%2$d
                listen_address: 127.0.0.1:%3$d
                health_address: 127.0.0.1:%4$d
                coordinators: {coordinator: "localhost:%5$d"}
                tls: {ca: tls/ca.pem, certificate: tls/node.pem}
                """.formatted(role, port, port + LISTEN_PORT_OFFSET, port + HEALTH_PORT_OFFSET, COORDINATOR_PORT)
                        + String.join("\n", fields));
        List<String> arguments = new ArrayList<>();
        if (isRoot()) {
            // Without capabilities, file permissions apply to root too.
            arguments.addAll(List.of("setpriv", "--bounding-set=-all", "--inh-caps=-all"));
        }
        arguments.addAll(List.of(
                "env",
                "GANGWAY_JAVA_OPTIONS=-Xmx384m " + Command.JVM_OPTION,
                "bin/gangway",
                "node",
                "run",
                "--config=" + file));
        nodesByRole.put(role, new Command(arguments));
    }

    private void waitForProbe(String role, String path, String expectedPrefix) {
        URI uri = URI.create("http://127.0.0.1:" + (PORTS_BY_ROLE.get(role) + HEALTH_PORT_OFFSET) + path);
        await(role + path)
                .atMost(Duration.ofMinutes(3))
                .failFast(() -> {
                    nodesByRole.get(role).requireRunning();
                })
                .ignoreException(ConnectException.class)
                .untilAsserted(() -> assertThat(
                                readResponse((HttpURLConnection) uri.toURL().openConnection()))
                        .startsWith(expectedPrefix));
    }

    /** The status code, a space and the body. */
    private static String readResponse(HttpURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        try (InputStream body =
                status == HttpURLConnection.HTTP_OK ? connection.getInputStream() : connection.getErrorStream()) {
            return status + " " + new String(body.readAllBytes(), UTF_8);
        }
    }
}
