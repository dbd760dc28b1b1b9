package dev.gangway.cli.tls;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.runtime.Role;
import dev.gangway.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files of one node or client.
 *
 * @param key null if it is in the certificate's file
 */
public record TlsFiles(
        String ca, String certificate, @Nullable String key) {
    static final String CA_FILE_NAME = "ca.pem";

    /** The files that {@link TestCertificates} writes to {@code directory} for {@code role}. */
    public static TlsFiles locateFiles(Path directory, Role role) {
        return new TlsFiles(
                directory.resolve(CA_FILE_NAME).toString(),
                directory.resolve(formatRole(role) + ".pem").toString(),
                null);
    }

    static String formatRole(Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }

    /** Relative paths start at {@code baseDirectory}. */
    public TlsCredentials loadCredentials(Path baseDirectory) {
        try {
            return TlsCredentials.loadCredentials(
                    baseDirectory.resolve(ca), baseDirectory.resolve(certificate), baseDirectory.resolve(getKeyFile()));
        } catch (IOException error) {
            throw CommandException.createUsageError(String.valueOf(error.getMessage()));
        }
    }

    /** For a client whose paths are relative to the working directory. */
    public SSLContext createClientContext() {
        return loadCredentials(Path.of("")).createClientContext();
    }

    /** Like {@link #createKafkaProperties}, for a client in this process. It also applies the CA file's CRLs. */
    public Map<String, Object> createKafkaConfig() throws IOException {
        Map<String, Object> config = new HashMap<>(createKafkaProperties());
        config.putAll(KafkaSslEngineFactory.createProperties(createClientContext()));
        return config;
    }

    /** The properties with which a Java Kafka client uses these files. */
    public Map<String, Object> createKafkaProperties() throws IOException {
        return Map.of(
                CommonClientConfigs.SECURITY_PROTOCOL_CONFIG,
                "SSL",
                SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG,
                "PEM",
                SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG,
                Files.readString(Path.of(ca)),
                SslConfigs.SSL_KEYSTORE_TYPE_CONFIG,
                "PEM",
                SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG,
                Files.readString(Path.of(certificate)),
                SslConfigs.SSL_KEYSTORE_KEY_CONFIG,
                Files.readString(Path.of(getKeyFile())));
    }

    private String getKeyFile() {
        return key == null ? certificate : key;
    }
}
