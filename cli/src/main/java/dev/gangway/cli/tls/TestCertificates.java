package dev.gangway.cli.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.runtime.Role;
import dev.gangway.runtime.file.PrivateFiles;
import java.io.IOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Creates a certificate authority for tests, with one certificate for each role. The authority's key is never stored,
 * so no further certificate can be issued.
 *
 * <p>Files: {@code ca.pem}; {@code ROLE.pem}, with the certificate and its key; and for the client roles {@code
 * ROLE.properties}, the configuration of a Java Kafka client.
 */
public final class TestCertificates {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Gangway test CA");
    private static final Duration VALIDITY = Duration.ofDays(2 * 365);
    private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
    private static final int SERIAL_NUMBER_BITS = 120;

    private final KeyPair authorityKeys = generateKeys();
    private final GeneralNames nodeNames;

    private TestCertificates(GeneralNames nodeNames) throws GeneralSecurityException {
        this.nodeNames = nodeNames;
    }

    /** The node certificate names loopback and {@code hosts}. No file is overwritten. */
    public static TestCertificates createFiles(Path directory, List<String> hosts) throws IOException {
        GeneralNames nodeNames =
                new GeneralNames(Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hosts.stream())
                        .map(String::strip)
                        .distinct()
                        .map(TestCertificates::convertHost)
                        .toArray(GeneralName[]::new));
        if (Files.exists(directory) && !isEmptyDirectory(directory)) {
            throw CommandException.createUsageError(directory + " exists and is not an empty directory");
        }
        PrivateFiles.createDirectories(directory);
        try {
            TestCertificates authority = new TestCertificates(nodeNames);
            authority.writeFiles(directory.toAbsolutePath());
            return authority;
        } catch (GeneralSecurityException | OperatorCreationException error) {
            throw new IllegalStateException("the JVM cannot create ECDSA certificates", error);
        }
    }

    private void writeFiles(Path directory) throws IOException, GeneralSecurityException, OperatorCreationException {
        try (JcaPEMWriter writer = new JcaPEMWriter(createFile(directory.resolve(TlsFiles.CA_FILE_NAME)))) {
            writer.writeObject(signCertificate(createBuilder(AUTHORITY_NAME, authorityKeys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))));
        }
        for (Role role : Role.values()) {
            TlsFiles files = TlsFiles.locateFiles(directory, role);
            KeyPair keys = generateKeys();
            try (JcaPEMWriter writer = new JcaPEMWriter(createFile(Path.of(files.certificate())))) {
                writer.writeObject(issueCertificate(role, keys));
                writer.writeObject(new JcaPKCS8Generator(keys.getPrivate(), null));
            }
            if (role != Role.NODE) {
                writeKafkaProperties(directory.resolve(TlsFiles.formatRole(role) + ".properties"), files);
            }
        }
    }

    private X509CertificateHolder issueCertificate(Role role, KeyPair keys)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        String roleName = TlsFiles.formatRole(role);
        X509v3CertificateBuilder builder = createBuilder(new X500Name("OU=" + roleName + ",CN=test " + roleName), keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_clientAuth};
        if (role == Role.NODE) {
            purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
            builder.addExtension(Extension.subjectAlternativeName, false, nodeNames);
        }
        return signCertificate(builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)));
    }

    private X509v3CertificateBuilder createBuilder(X500Name subject, KeyPair subjectKeys)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME,
                        new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
                        Date.from(now.minus(CLOCK_TOLERANCE)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        subjectKeys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        extensions.createSubjectKeyIdentifier(subjectKeys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
    }

    private X509CertificateHolder signCertificate(X509v3CertificateBuilder builder) throws OperatorCreationException {
        return builder.build(createSigner());
    }

    ContentSigner createSigner() throws OperatorCreationException {
        return new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static GeneralName convertHost(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!host.matches("(\\*\\.)?[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?")) {
            throw CommandException.createUsageError(
                    "host=" + host + " must be a host name or an IP address, without a port");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static void writeKafkaProperties(Path file, TlsFiles files) throws IOException {
        Properties properties = new Properties();
        properties.putAll(files.createKafkaProperties());
        try (Writer writer = createFile(file)) {
            properties.store(writer, "The TLS configuration of a Java Kafka client. It contains a private key.");
        }
    }

    private static Writer createFile(Path file) throws IOException {
        return Channels.newWriter(PrivateFiles.openFile(file, WRITE, CREATE_NEW, SYNC), UTF_8);
    }

    private static boolean isEmptyDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.findAny().isEmpty();
        }
    }
}
