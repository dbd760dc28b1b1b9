package dev.gangway.systemtests.support;

import dev.gangway.cli.tls.TestCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One Apache Kafka broker in a process of its own. Its clients need TLS and SASL. */
public final class KafkaBroker implements AutoCloseable {
    private static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required";

    private final Path configFile;
    private final Path directory;
    private final KafkaClients clients;
    private final int port;
    private Command process;

    /** Uses the three ports from {@code port} on. Returns before the broker is ready. */
    public KafkaBroker(Path directory, int port) throws IOException {
        this.directory = directory;
        this.port = port;
        Path tlsDirectory = directory.resolve("tls");
        TestCertificates.createFiles(tlsDirectory, List.of());
        configFile = Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=0
                log.dirs=%1$s/data
                listeners=SASL_SSL://127.0.0.1:%2$d,INTERNAL://127.0.0.1:%3$d,CONTROLLER://127.0.0.1:%4$d
                listener.security.protocol.map=SASL_SSL:SASL_SSL,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT
                inter.broker.listener.name=INTERNAL
                controller.listener.names=CONTROLLER
                controller.quorum.voters=0@127.0.0.1:%4$d
                broker.heartbeat.interval.ms=500
                broker.session.timeout.ms=4000
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                log.cleaner.dedupe.buffer.size=2097152
                log.index.size.max.bytes=65536
                ssl.keystore.type=PEM
                ssl.keystore.location=%1$s/tls/node.pem
                sasl.enabled.mechanisms=PLAIN
                listener.name.sasl_ssl.plain.sasl.jaas.config=%5$s user_test="secret";
                """.formatted(
                        directory, port, port + 1, port + 2, LOGIN_MODULE));
        clients = new KafkaClients(
                "127.0.0.1:" + port,
                Map.of(
                        "security.protocol", "SASL_SSL",
                        "ssl.truststore.type", "PEM",
                        "ssl.truststore.location",
                                tlsDirectory.resolve("ca.pem").toString(),
                        "sasl.mechanism", "PLAIN",
                        "sasl.jaas.config", LOGIN_MODULE + " username=\"test\" password=\"secret\";"));
        formatStorage(configFile);
        startProcess();
    }

    private static void formatStorage(Path file) throws IOException {
        runTool("kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", file.toString());
    }

    /** Starts a broker with id 1 on the next two ports. The caller closes it. */
    public Command startSecondBroker() throws IOException {
        Path file = Files.writeString(
                directory.resolve("second.properties"),
                Files.readString(configFile) + """
                process.roles=broker
                node.id=1
                log.dirs=%s/second-data
                listeners=SASL_SSL://127.0.0.1:%d,INTERNAL://127.0.0.1:%d
                """.formatted(directory, port + 3, port + 4));
        formatStorage(file);
        return startJava("kafka.Kafka", file.toString());
    }

    /** The file of the first records of partition 0. */
    public Path getSegmentFile(String topic) {
        return directory.resolve("data/" + topic + "-0/00000000000000000000.log");
    }

    /** Runs a main class of Apache Kafka, and returns its output. */
    public static String runTool(String mainClass, String... arguments) throws IOException {
        try (Command tool = startJava(mainClass, arguments)) {
            return tool.waitForResult().requireExitCode(0).stdout();
        }
    }

    private static Command startJava(String mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                Command.JVM_OPTION,
                "-XX:+UseSerialGC",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass));
        command.addAll(List.of(arguments));
        return new Command(command);
    }

    /** The address of the listener without TLS and SASL. */
    public String getPlaintextAddress() {
        return "127.0.0.1:" + (port + 1);
    }

    public KafkaClients getClients() {
        return clients;
    }

    /** Writes the properties of a client that logs in with {@code password}. The valid one is "secret". */
    public Path writeClientConfig(String password) throws IOException {
        List<String> lines = new ArrayList<>(List.of("bootstrap.servers=" + clients.bootstrapServers()));
        clients.securityProperties()
                .forEach((name, value) ->
                        lines.add(name + "=" + value.toString().replace("\"secret\"", '"' + password + '"')));
        return Files.write(directory.resolve(password + ".properties"), lines);
    }

    public void startProcess() throws IOException {
        process = startJava("kafka.Kafka", configFile.toString());
    }

    public void killProcess() throws IOException {
        process.close();
        process = null;
    }

    @Override
    public void close() throws IOException {
        if (process != null) {
            killProcess();
        }
    }
}
