package dev.gangway.verifier.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.Future;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.Admin;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v1CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The clients of {@code load} and {@code verify} apply the CRLs in a PEM trust store. */
@Timeout(60)
class ClientRevocationTest {
    private static final X500Name AUTHORITY = new X500Name("CN=authority");
    private static final int SERVER_SERIAL = 2;
    private static final String INLINE_PROPERTY = "ssl.truststore.certificates=";

    private final KeyPair authorityKeys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    private final ContentSigner signer =
            new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
    private final ServerSocket server;

    ClientRevocationTest() throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        Certificate[] chain = {createCertificate(new X500Name("CN=localhost"), SERVER_SERIAL, keys)};
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("server", keys.getPrivate(), new char[0], chain);
        KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
        factory.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(factory.getKeyManagers(), null, null);
        server = context.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        server.setSoTimeout(30_000);
    }

    @AfterEach
    void closeServer() throws IOException {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", " "})
    void inlineCrlRejectsARevokedServer(String lineSeparator) throws Exception {
        assertRejected(
                "localhost", INLINE_PROPERTY + createPem(SERVER_SERIAL).replace("\n", lineSeparator), "is revoked");
    }

    @Test
    void crlFileRejectsARevokedServer(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("ca.pem"), createPem(SERVER_SERIAL));

        assertRejected("localhost", "ssl.truststore.location=" + file, "is revoked");
    }

    @Test
    void hostNameIsStillVerified() throws Exception {
        assertRejected("127.0.0.1", INLINE_PROPERTY + createPem(SERVER_SERIAL + 1), "No subject alternative names");
    }

    @Test
    void expiredCrlAcceptsAnUnlistedServer() throws Exception {
        try (Admin unused = createAdmin("localhost", INLINE_PROPERTY + createPem(SERVER_SERIAL + 1))) {
            assertThat(receiveRequest()).isTrue();
        }
    }

    @Test
    void invalidCrlIsAConfigurationError() throws Exception {
        String pem = createPem(SERVER_SERIAL) + "-----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n";

        assertThatThrownBy(() -> createAdmin("localhost", INLINE_PROPERTY + pem).close())
                .hasStackTraceContaining("cannot read the PEM trust store or its CRLs");
    }

    private void assertRejected(String host, String trustStoreProperty, String expectedMessage) throws IOException {
        Admin admin = createAdmin(host, trustStoreProperty);
        try {
            Future<?> names = admin.listTopics().names();
            assertThat(receiveRequest()).isFalse();
            assertThatThrownBy(names::get).hasStackTraceContaining(expectedMessage);
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    /** Returns whether the next connection completes its handshake and sends data. */
    private boolean receiveRequest() throws IOException {
        Socket socket = server.accept();
        try (socket) {
            return socket.getInputStream().read() >= 0;
        } catch (IOException e) {
            return false;
        }
    }

    private Admin createAdmin(String host, String trustStoreProperty) {
        ClientOptions options = CommandLine.populateCommand(
                new ClientOptions(),
                "--bootstrap-servers=" + host + ":" + server.getLocalPort(),
                "-Xsecurity.protocol=SSL",
                "-Xssl.truststore.type=PEM",
                "-X" + trustStoreProperty);
        return Admin.create(options.createDefaultProperties());
    }

    /** Returns the authority's certificate and an expired CRL. */
    private String createPem(int revokedSerial) throws Exception {
        Date epoch = Date.from(Instant.EPOCH);
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(createCertificate(AUTHORITY, 1, authorityKeys));
            writer.writeObject(new X509v2CRLBuilder(AUTHORITY, epoch)
                    .setNextUpdate(epoch)
                    .addCRLEntry(BigInteger.valueOf(revokedSerial), epoch, CRLReason.keyCompromise)
                    .build(signer));
        }
        return text.toString();
    }

    private Certificate createCertificate(X500Name subject, int serial, KeyPair keys) throws Exception {
        Date expiry = Date.from(Instant.parse("9999-01-01T00:00:00Z"));
        var builder = new JcaX509v1CertificateBuilder(
                AUTHORITY, BigInteger.valueOf(serial), Date.from(Instant.EPOCH), expiry, subject, keys.getPublic());
        return new JcaX509CertificateConverter().getCertificate(builder.build(signer));
    }
}
