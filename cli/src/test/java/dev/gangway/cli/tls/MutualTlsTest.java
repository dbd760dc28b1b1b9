package dev.gangway.cli.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Role;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.runtime.tls.TlsCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test certificates on real sockets. The server answers a frame with its size and the peer's roles. */
@Timeout(60)
class MutualTlsTest {
    private static final String REFUSED = "refused";

    @TempDir
    static Path directory;

    private final List<NettyRuntime> runtimes = new CopyOnWriteArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void createCertificates() throws IOException {
        TestCertificates.createFiles(directory.resolve("trusted"), List.of());
        TestCertificates.createFiles(directory.resolve("foreign"), List.of(" host-1 ", "10.0.0.1"));
    }

    @AfterEach
    void closeRuntimes() {
        runtimes.forEach(NettyRuntime::close);
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "PRODUCE; true; 1000000 [PRODUCE]",
                "CONSUME; true; 1000000 [CONSUME]",
                "ADMIN; true; 1000000 [PRODUCE, CONSUME, ADMIN]",
                "NODE; false; 1000000 [PRODUCE, CONSUME, ADMIN, MONITOR, NODE]",
                "MONITOR; true; 1000000 [MONITOR]",
                "ADMIN; false; refused"
            })
    void grantsTheRolesOfTheCertificate(Role role, boolean forClients, String expected) {
        Address address = startServer("127.0.0.1", loadCredentials("trusted", Role.NODE), forClients);
        assertThat(exchangeFrame(address, loadCredentials("trusted", role))).isEqualTo(expected);
    }

    @Test
    void refusesPlaintextAndForeignCertificates() throws IOException {
        Address address = startServer("127.0.0.1", loadCredentials("trusted", Role.NODE), true);
        Path bothAuthorities = Files.writeString(
                directory.resolve("both.pem"),
                Files.readString(directory.resolve("trusted/ca.pem"))
                        + Files.readString(directory.resolve("foreign/ca.pem")));
        assertThat(exchangeFrame(address, null)).isEqualTo(REFUSED);
        assertThat(exchangeFrame(
                        address,
                        new TlsFiles(bothAuthorities.toString(), "foreign/node.pem", null).loadCredentials(directory)))
                .isEqualTo(REFUSED);
        assertThat(exchangeFrame(address, loadCredentials("trusted", Role.NODE)))
                .isNotEqualTo(REFUSED);
    }

    @Test
    void refusesACertificateThatItsAuthorityHasRevoked() throws Exception {
        Path revoking = Files.createDirectory(directory.resolve("revoking"));
        TestCertificates authority = TestCertificates.createFiles(revoking, List.of());
        TlsCredentials client = loadCredentials("revoking", Role.CONSUME);
        revokeCertificate(authority, revoking.resolve("consume.pem"));

        Address address = startServer("127.0.0.1", loadCredentials("revoking", Role.NODE), true);

        assertThat(exchangeFrame(address, client)).isEqualTo(REFUSED);
        assertThat(exchangeFrame(address, loadCredentials("revoking", Role.PRODUCE)))
                .endsWith("[PRODUCE]");
        assertThatThrownBy(() -> loadCredentials("revoking", Role.CONSUME)).hasMessageContaining("is revoked");

        Files.writeString(revoking.resolve("ca.pem"), "-----BEGIN X509 CRL-----\nMIIB", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> loadCredentials("revoking", Role.NODE))
                .hasMessageContaining("ca.pem contains an invalid PEM CRL");
    }

    @Test
    void kafkaClientRefusesARevokedNode() throws Exception {
        Path revoking = directory.resolve("revoked-node");
        TestCertificates authority = TestCertificates.createFiles(revoking, List.of());
        Address address = startServer("127.0.0.1", loadCredentials("revoked-node", Role.NODE), true);
        revokeCertificate(authority, revoking.resolve("node.pem"));
        var config = TlsFiles.locateFiles(revoking, Role.ADMIN).createKafkaConfig();
        config.put("bootstrap.servers", address.toString());

        try (Admin admin = Admin.create(config)) {
            assertThatThrownBy(() -> admin.listTopics(new ListTopicsOptions().timeoutMs(20_000))
                            .names()
                            .get())
                    .hasStackTraceContaining("is revoked");
        }
    }

    private static void revokeCertificate(TestCertificates authority, Path file) throws Exception {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file));
                JcaPEMWriter writer = new JcaPEMWriter(
                        Files.newBufferedWriter(file.resolveSibling("ca.pem"), StandardOpenOption.APPEND))) {
            X509CertificateHolder certificate = (X509CertificateHolder) parser.readObject();
            writer.writeObject(new X509v2CRLBuilder(certificate.getIssuer(), certificate.getNotBefore())
                    .addCRLEntry(certificate.getSerialNumber(), certificate.getNotBefore(), CRLReason.keyCompromise)
                    .setNextUpdate(certificate.getNotAfter())
                    .build(authority.createSigner()));
        }
    }

    @Test
    void refusesAServerThatIsNoNodeOrHasAnotherName() {
        TlsCredentials node = loadCredentials("trusted", Role.NODE);
        assertThat(exchangeFrame(startServer("127.0.0.1", loadCredentials("trusted", Role.ADMIN), true), node))
                .isEqualTo(REFUSED);
        assertThat(exchangeFrame(startServer("127.0.0.2", node, true), node)).isEqualTo(REFUSED);
    }

    @ParameterizedTest
    @CsvSource({
        "missing.pem, trusted/node.pem, , missing.pem does not exist",
        "foreign/ca.pem, trusted/node.pem, , is not a valid client certificate under",
        "trusted/ca.pem, trusted/node.pem, trusted/ca.pem, contains no unencrypted PEM private key",
        "trusted/ca.pem, trusted/node.pem, trusted/admin.pem, does not belong to"
    })
    void namesTheFileThatIsWrong(String ca, String certificate, String key, String expected) {
        assertThatThrownBy(() -> new TlsFiles(ca, certificate, key).loadCredentials(directory))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(expected);
    }

    @Test
    void keepsKeysPrivateAndNeverOverwritesThem() throws IOException {
        assertThat(Files.getPosixFilePermissions(directory.resolve("trusted/node.pem")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> TestCertificates.createFiles(directory.resolve("trusted"), List.of()))
                .hasMessageContaining("not an empty directory");
        assertThatThrownBy(() -> TestCertificates.createFiles(directory.resolve("new"), List.of("host-1:7000")))
                .hasMessageContaining("without a port");
    }

    private static TlsCredentials loadCredentials(String authority, Role role) {
        return TlsFiles.locateFiles(Path.of(authority), role).loadCredentials(directory);
    }

    private Environment createEnvironment(TlsCredentials credentials, int ioThreadCount) {
        NettyRuntime runtime = new NettyRuntime(credentials, fatalErrors::add);
        runtimes.add(runtime);
        return runtime.createEnvironment("test", ioThreadCount);
    }

    private Address startServer(String host, TlsCredentials credentials, boolean forClients) {
        Environment environment = createEnvironment(credentials, 1);
        return CompletableFuture.supplyAsync(
                        () -> startListener(environment, host, forClients), environment.loop()::executeTask)
                .join();
    }

    private static Address startListener(Environment environment, String host, boolean forClients) {
        Address address = new Address(host, 23_600 + new Random().nextInt(100));
        try {
            if (forClients) {
                environment.network().listenForClients(address, RoleReporter::new);
            } else {
                environment.network().listen(address, RoleReporter::new);
            }
            return address;
        } catch (UncheckedIOException portInUse) {
            return startListener(environment, host, forClients);
        }
    }

    private String exchangeFrame(Address address, TlsCredentials credentials) {
        Environment environment = createEnvironment(credentials, 0);
        CompletableFuture<String> answer = new CompletableFuture<>();
        Connection.Listener listener = new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                answer.complete(frame.toString(StandardCharsets.UTF_8));
            }

            @Override
            public void onClose() {
                answer.complete(REFUSED);
            }
        };
        environment
                .loop()
                .executeTask(() -> environment
                        .network()
                        .connect(address, listener)
                        .sendFrame(Unpooled.wrappedBuffer(new byte[1_000_000])));
        return answer.join();
    }

    private record RoleReporter(Connection connection) implements Connection.Listener {
        @Override
        public void onFrame(ByteBuf frame) {
            List<Role> roles = Arrays.stream(Role.values())
                    .filter(connection.getPeerIdentity().permissions()::hasRole)
                    .toList();
            connection.sendFrame(Unpooled.copiedBuffer(frame.readableBytes() + " " + roles, StandardCharsets.UTF_8));
        }

        @Override
        public void onClose() {}
    }
}
