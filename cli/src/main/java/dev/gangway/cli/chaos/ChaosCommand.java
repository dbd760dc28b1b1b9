package dev.gangway.cli.chaos;

import dev.gangway.cli.cluster.ClusterLayout;
import dev.gangway.cli.cluster.ClusterSettings;
import dev.gangway.cli.command.Help;
import dev.gangway.cli.demo.VerifiedRun;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.protocol.job.JobFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code chaos} command. */
@Command(
        name = "chaos",
        description = "Inject seeded faults into a temporary cluster under load, and verify every row.",
        footer = Help.EXAMPLE + "chaos --faults 300 --seed 1")
public final class ChaosCommand implements Callable<Integer> {
    /** The job restarts on spare slots after the loss of one worker, shrinks after two, and waits after three. */
    private static final int WORKER_COUNT = 4;

    private static final int SLOTS_PER_WORKER = VerifiedRun.JOB_SLOT_COUNT / (WORKER_COUNT - 1) + 1;
    private static final int REPLICA_COUNT = 3;
    /** Every log node leads an input shard of two partitions. */
    private static final int PARTITION_COUNT = 2 * REPLICA_COUNT;

    private static final int PRODUCER_COUNT = 4;
    private static final Duration MAX_LOAD_DURATION = Duration.ofDays(30);
    private static final Duration RECOUNT_TIMEOUT = Duration.ofMinutes(5);

    @Spec
    private CommandSpec spec;

    @Option(names = "--faults", paramLabel = "N", description = "Inject at least N faults (default: 50).")
    private int minFaultCount = 50;

    @Option(names = "--seed", paramLabel = "N", description = "Determines the faults and the load (default: the time).")
    private long seed = System.currentTimeMillis();

    @Option(names = "--rate", paramLabel = "N", description = "Events per second (default: 5000).")
    private long rate = 5000;

    @Option(names = "--base-port", paramLabel = "P", description = "Use ports from P to P + 999 (default: free ones).")
    private @Nullable Integer basePort;

    @Option(names = "--epoch-interval-ms", paramLabel = "MS", description = "Epoch length (default: automatic).")
    private @Nullable Integer epochIntervalMs;

    @Option(
            names = "--max-out-of-orderness-ms",
            paramLabel = "MS",
            description = "Raise the job's limit on a busy host (default: 50).")
    private @Nullable Long maxOutOfOrdernessMs;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "A JVM option for every process; repeatable.")
    private @Nullable List<String> jvmOptions;

    @Override
    public Integer call() throws IOException, JobFileException {
        requirePositive("--faults", minFaultCount);
        requirePositive("--rate", rate);
        ClusterSettings settings =
                basePort == null ? ClusterLayout.findFreePorts(this::createSettings) : createSettings(basePort);
        settings.requireValidRanges();
        try (VerifiedRun run = new VerifiedRun(settings, spec.commandLine().getOut())) {
            run.startJob(PARTITION_COUNT, "live", maxOutOfOrdernessMs);
            run.setKeepsFiles(true);
            run.printStep("Producing %,d events per second with --seed=%d", rate, seed);
            run.startLoad(rate, PRODUCER_COUNT, MAX_LOAD_DURATION, seed);
            injectRounds(run);
            int exitCode = run.finishRun(RECOUNT_TIMEOUT);
            run.setKeepsFiles(exitCode != 0);
            return exitCode;
        }
    }

    private void injectRounds(VerifiedRun run) throws IOException {
        FaultPlanner planner = new FaultPlanner(
                seed,
                Map.of(
                        NodeRole.WORKER,
                        WORKER_COUNT,
                        NodeRole.LOG,
                        REPLICA_COUNT,
                        NodeRole.COORDINATOR,
                        REPLICA_COUNT));
        FaultInjector injector = new FaultInjector(run, seed);
        RecoveryMonitor monitor = new RecoveryMonitor(run.getClient(), injector);
        monitor.waitUntilRecovered();
        int faultCount = 0;
        for (int roundNumber = 1; faultCount < minFaultCount; roundNumber++) {
            FaultPlanner.Round round = planner.planRound();
            String label = "round " + roundNumber + ", "
                    + round.pattern().name().toLowerCase(Locale.ROOT).replace('_', ' ');
            run.printStep("Starting %s", label);
            run.recordFault(label);
            injector.injectFaults(round.faults(), run.getClient().getClusterStatus());
            run.requireToolsRunning();
            monitor.waitUntilRecovered();
            faultCount += round.faults().size();
            run.printStep("Recovered from %d faults so far", faultCount);
        }
    }

    private ClusterSettings createSettings(int port) {
        return new ClusterSettings(
                WORKER_COUNT,
                SLOTS_PER_WORKER,
                REPLICA_COUNT,
                REPLICA_COUNT,
                port,
                null,
                null,
                null,
                null,
                null,
                epochIntervalMs,
                jvmOptions == null ? List.of() : jvmOptions);
    }

    private static void requirePositive(String option, long value) {
        if (value < 1) {
            throw CommandException.createUsageError(option + "=" + value + " must be positive");
        }
    }
}
