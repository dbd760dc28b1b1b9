package dev.gangway.cli.demo;

import dev.gangway.cli.cluster.ClusterLayout;
import dev.gangway.cli.cluster.ClusterSettings;
import dev.gangway.cli.command.Help;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.job.JobFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
        name = "demo",
        description = "Run the example job under load on a temporary cluster, kill a worker, and verify every row.",
        footer = Help.EXAMPLE + "demo --rate 20000 --duration 1m")
public final class DemoCommand implements Callable<Integer> {
    private static final Duration MIN_DURATION = Duration.ofSeconds(10);

    private final DemoSize size = DemoSize.selectSize(Runtime.getRuntime().availableProcessors());

    @Spec
    private CommandSpec spec;

    @Option(names = "--rate", paramLabel = "N", description = "Events per second (default: from the cores).")
    private long rate = size.rate();

    @Option(names = "--duration", paramLabel = "DURATION", description = "Length of the load (default: 20s).")
    private Duration duration = Duration.ofSeconds(20);

    @Option(names = "--base-port", paramLabel = "P", description = "Use ports from P to P + 999 (default: free ones).")
    private @Nullable Integer basePort;

    @Override
    public Integer call() throws IOException, JobFileException {
        if (rate < 1) {
            throw CommandException.createUsageError("--rate=" + rate + " must be positive");
        }
        if (duration.compareTo(MIN_DURATION) < 0) {
            throw CommandException.createUsageError("--duration must be at least " + MIN_DURATION.toSeconds() + "s");
        }
        ClusterSettings settings =
                basePort == null ? ClusterLayout.findFreePorts(size::createSettings) : size.createSettings(basePort);

        try (VerifiedRun run = new VerifiedRun(settings, spec.commandLine().getOut())) {
            return new Demo(run).runDemo(rate, size.producerCount(), duration);
        }
    }
}
