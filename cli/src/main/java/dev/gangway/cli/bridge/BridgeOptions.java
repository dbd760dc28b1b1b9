package dev.gangway.cli.bridge;

import dev.gangway.bridge.BridgeSettings;
import dev.gangway.bridge.BridgeTask;
import dev.gangway.bridge.Endpoint;
import dev.gangway.bridge.Sessions;
import dev.gangway.cli.cluster.ClusterTarget;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.Utils;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of both directions. */
final class BridgeOptions {
    /** Lets a bridge leave a paused log node soon. */
    private static final int GANGWAY_REQUEST_TIMEOUT_MS = 3_000;

    private static final int MAX_DEFAULT_THREAD_COUNT = 4;
    private static final int MAX_PARALLELISM = 64;
    private static final int GANGWAY_API_TIMEOUT_MS = 10_000;
    private static final long COORDINATOR_RETRY_DELAY_MS = 1_000;

    @Parameters(index = "0", paramLabel = "SOURCE", description = "The topic to read.")
    String sourceTopic;

    @Parameters(index = "1", paramLabel = "TARGET", description = "The topic to write. It is created if it is missing.")
    String targetTopic;

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            required = true,
            description = "The properties of a Java Kafka client: bootstrap.servers, and any TLS and SASL settings.")
    private Path kafkaConfigFile;

    @Option(
            names = "--from",
            paramLabel = "POSITION",
            description = "Where the first run starts: earliest (default) or latest.")
    private BridgeSettings.StartPosition startPosition = BridgeSettings.StartPosition.EARLIEST;

    @Option(
            names = "--accept-data-loss",
            description = "Continue although source records, or the stored position, were deleted.")
    private boolean acceptDataLoss;

    @Option(
            names = "--processes",
            paramLabel = "COUNT",
            description = "The processes that share the partitions (default 1). Each is a standby for the others.")
    private int processCount = 1;

    @Option(names = "--process-index", paramLabel = "INDEX", description = "Which of them this is, from 0 (default 0).")
    private int processIndex;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "The threads that copy this process's partitions (default: one for each core, up to 4).")
    private int threadCount =
            Math.min(MAX_DEFAULT_THREAD_COUNT, Runtime.getRuntime().availableProcessors());

    @Mixin
    private ClusterTarget cluster;

    BridgeSettings createSettings() {
        return new BridgeSettings(startPosition, acceptDataLoss, threadCount);
    }

    void validateCounts() {
        requireRange("--processes", processCount, 1, MAX_PARALLELISM);
        requireRange("--process-index", processIndex, 0, processCount - 1);
        requireRange("--threads", threadCount, 1, MAX_PARALLELISM);
    }

    private static void requireRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw CommandException.createUsageError(
                    option + " must be from " + min + " to " + max + ", but is " + value);
        }
    }

    /** Runs the sessions of each task, until one has an error that a retry cannot resolve. */
    void runTasks(Endpoint gangway, Function<BridgeTask, Sessions.Session> sessionFactory) throws InterruptedException {
        Sessions.runThreads(BridgeTask.listTasks(processIndex, processCount).stream()
                .<Sessions.Session>map(task -> () -> runSessions(gangway, task, sessionFactory.apply(task)))
                .toList());
    }

    Endpoint openKafka(String topic) throws IOException {
        Map<String, Object> config =
                Utils.propsToMap(Utils.loadProps(kafkaConfigFile.toRealPath().toString()));
        if (!config.containsKey(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)) {
            throw CommandException.createUsageError(kafkaConfigFile + " must set bootstrap.servers");
        }
        return new Endpoint("Kafka", topic, config);
    }

    Endpoint openGangway(String topic) throws IOException, InterruptedException {
        Map<String, Object> config = waitForGangwayConfig();
        config.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, GANGWAY_REQUEST_TIMEOUT_MS);
        config.put(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, GANGWAY_REQUEST_TIMEOUT_MS);
        config.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, GANGWAY_API_TIMEOUT_MS);
        return new Endpoint("Gangway", topic, config);
    }

    /** After a timeout or a failure of DNS, the log nodes that {@code gangway} knows may all have been replaced. */
    private void runSessions(Endpoint gangway, BridgeTask task, Sessions.Session session) throws InterruptedException {
        Sessions.runUntilFailure(task, () -> {
            try {
                session.runSession();
            } catch (KafkaException error) {
                if (Sessions.hasCause(error, TimeoutException.class)
                        || Sessions.hasCause(error, ConfigException.class)) {
                    refreshBootstrapServers(gangway);
                }
                throw error;
            }
        });
    }

    private void refreshBootstrapServers(Endpoint gangway) {
        try {
            Map<String, Object> config = cluster.createKafkaConfig(cluster.createClient());
            gangway.replaceBootstrapServers(
                    Objects.requireNonNull(config.get(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)));
        } catch (AdminException | CommandException | IOException error) {
            // Copying needs no coordinator.
            Sessions.printStatus("keeping the bootstrap servers: " + error.getMessage());
        }
    }

    /** Only a coordinator knows the bootstrap servers. */
    private Map<String, Object> waitForGangwayConfig() throws IOException, InterruptedException {
        while (true) {
            try {
                return cluster.createKafkaConfig(cluster.createClient());
            } catch (AdminException error) {
                if (error.getError().kind() != AdminError.Kind.UNAVAILABLE) {
                    throw error;
                }
                Sessions.printStatus("retrying: " + error.getMessage());
                Thread.sleep(COORDINATOR_RETRY_DELAY_MS);
            }
        }
    }
}
