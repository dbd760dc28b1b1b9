package dev.gangway.cli.bridge;

import dev.gangway.bridge.Endpoint;
import dev.gangway.bridge.Exporter;
import dev.gangway.bridge.ImportSessions;
import dev.gangway.bridge.SourceMonitor;
import dev.gangway.cli.command.Help;
import dev.gangway.commandsupport.CommandException;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bridge} commands. */
@Command(
        name = "bridge",
        description = "Copy a topic from or to an Apache Kafka cluster, exactly once.",
        footer = Help.EXAMPLE
                + "bridge import --dir /tmp/gangway --kafka-config kafka.properties payments authorizations")
public final class BridgeCommand {
    private BridgeCommand() {}

    @Command(
            name = "import",
            description = "Copy a Kafka topic to an input topic, until stopped.",
            footer = Help.EXAMPLE
                    + "bridge import --dir /tmp/gangway --kafka-config kafka.properties payments authorizations")
    static void importTopic(
            @Mixin BridgeOptions options,
            @Option(
                            names = "--retry-timeout",
                            paramLabel = "DURATION",
                            defaultValue = "12s",
                            description =
                                    "After a fault of Kafka, results wait this long for its producers (default 12s).")
                    Duration retryTimeout,
            @Option(
                            names = "--progress-interval",
                            paramLabel = "DURATION",
                            defaultValue = "100ms",
                            description = "Advance the watermark at least this often (default 100ms).")
                    Duration progressInterval)
            throws IOException, InterruptedException {
        options.validateCounts();
        if (progressInterval.isZero()) {
            throw CommandException.createUsageError("--progress-interval must be positive");
        }
        try (Endpoint source = options.openKafka(options.sourceTopic);
                Endpoint target = options.openGangway(options.targetTopic);
                SourceMonitor monitor = new SourceMonitor(source, progressInterval, retryTimeout)) {
            options.runTasks(
                    target,
                    task -> new ImportSessions(source, target, monitor, options.createSettings(), task)::runSession);
        }
    }

    @Command(
            name = "export",
            description = "Copy a topic to Kafka in transactions, until stopped.",
            footer = Help.EXAMPLE
                    + "bridge export --dir /tmp/gangway --kafka-config kafka.properties card-counts card-counts")
    static void exportTopic(@Mixin BridgeOptions options) throws IOException, InterruptedException {
        options.validateCounts();
        try (Endpoint target = options.openKafka(options.targetTopic);
                Endpoint source = options.openGangway(options.sourceTopic)) {
            options.runTasks(source, task -> new Exporter(source, target, options.createSettings(), task)::runSession);
        }
    }
}
