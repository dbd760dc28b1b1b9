package dev.gangway.verifier.kafka;

import dev.gangway.verifier.job.Durations;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The connection options of both commands. */
public final class ClientOptions {
    @Option(
            names = {"--bootstrap-servers", "--bootstrap"},
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "Kafka addresses of the log, as in 'gangway cluster status'.")
    private String bootstrapServers;

    @Option(
            names = "--request-timeout",
            converter = Durations.class,
            defaultValue = "1s",
            paramLabel = "DURATION",
            description = "request.timeout.ms of every client.")
    private long requestTimeoutMs;

    @Option(
            names = {"-X", "--client-property"},
            paramLabel = "NAME=VALUE",
            description = "A Kafka client property, such as linger.ms=2 or security.protocol=SSL.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    private final Properties fileProperties = new Properties();

    @Option(
            names = "--client-config",
            paramLabel = "FILE",
            description = "Kafka client properties, such as admin.properties from 'gangway tls create'.")
    void readPropertiesFile(Path file) throws IOException {
        try (Reader reader = Files.newBufferedReader(file)) {
            fileProperties.load(reader);
        }
    }

    long getRequestTimeoutMs() {
        return requestTimeoutMs;
    }

    /** Returns the common properties, then {@code roleProperties}, then the user's; later entries win. */
    public Map<String, Object> createProperties(Map<String, Object> roleProperties) {
        Map<String, Object> properties = new HashMap<>();

        properties.put("request.timeout.ms", Math.toIntExact(requestTimeoutMs));
        properties.put("socket.connection.setup.timeout.ms", requestTimeoutMs);
        properties.put("socket.connection.setup.timeout.max.ms", requestTimeoutMs);
        properties.put("retry.backoff.ms", 20);
        properties.put("retry.backoff.max.ms", 100);
        properties.put("reconnect.backoff.ms", 20);
        properties.put("reconnect.backoff.max.ms", 100);
        properties.put("send.buffer.bytes", -1);
        properties.put("receive.buffer.bytes", -1);
        properties.put("enable.metrics.push", false);
        properties.put("metric.reporters", "");
        properties.putAll(roleProperties);
        properties.putAll(createDefaultProperties());
        return properties;
    }

    /** The TLS settings of the Kafka clients, for another protocol. Null without TLS. */
    public @Nullable SSLContext createSslContext() {
        Map<String, ?> config = new AdminClientConfig(createDefaultProperties()).values();
        if (!"SSL".equalsIgnoreCase(String.valueOf(config.get("security.protocol")))) {
            return null;
        }
        try (var factory = new CrlSslEngineFactory()) {
            factory.configure(config);
            return factory.getClientContext();
        }
    }

    /** Returns the address, the CRL check and the user's properties; the rest keeps the client's defaults. */
    public Map<String, Object> createDefaultProperties() {
        Map<String, Object> properties = new HashMap<>();
        properties.put("bootstrap.servers", bootstrapServers);
        properties.put("ssl.engine.factory.class", CrlSslEngineFactory.class.getName());
        fileProperties.forEach((name, value) -> properties.put(name.toString(), value));
        properties.putAll(overrides);
        return properties;
    }
}
