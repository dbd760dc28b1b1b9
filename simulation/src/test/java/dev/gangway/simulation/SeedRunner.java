package dev.gangway.simulation;

import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.verifier.lateness.LateCause;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs a range of seeds in parallel, or one seed with a trace. {@code simulation/run-seeds} starts it. */
public final class SeedRunner {
    private static final int MAX_MESSAGE_LENGTH = 600;
    private static final int PROGRESS_INTERVAL_SEEDS = 500;

    private final AtomicLong nextSeed;
    private final long lastSeed;
    private final List<ClusterSimulation.Summary> summaries = new ArrayList<>();
    private int failureCount;

    private SeedRunner(long firstSeed, long lastSeed) {
        nextSeed = new AtomicLong(firstSeed);
        this.lastSeed = lastSeed;
    }

    /** The arguments are {@code SEED}, or {@code FIRST_SEED LAST_SEED}. The exit code is 1 if a seed fails. */
    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length == 1) {
            traceSeed(Long.parseLong(arguments[0]));
            return;
        }
        SeedRunner runner = new SeedRunner(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
        List<Thread> threads = Stream.generate(() -> new Thread(runner::runSeeds))
                .limit(Runtime.getRuntime().availableProcessors())
                .toList();
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            thread.join();
        }
        runner.printTotals();
        System.exit(runner.failureCount == 0 ? 0 : 1);
    }

    /** Prints the log of every node, with the simulated milliseconds before each line. */
    private static void traceSeed(long seed) {
        Simulator simulator = new Simulator(seed);
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "info");
        System.setErr(new PrintStream(System.out, true, StandardCharsets.UTF_8) {
            @Override
            public void println(String line) {
                super.println(TimeUnit.NANOSECONDS.toMillis(simulator.getElapsedNs()) + " " + line);
            }
        });
        System.out.println(new ClusterSimulation(simulator).runSimulation());
    }

    private void runSeeds() {
        for (long seed = nextSeed.getAndIncrement(); seed <= lastSeed; seed = nextSeed.getAndIncrement()) {
            try {
                recordSuccess(new ClusterSimulation(new Simulator(seed)).runSimulation());
            } catch (Throwable failure) {
                recordFailure(seed, failure.toString().replaceAll("\\s+", " "));
            }
        }
    }

    private synchronized void recordSuccess(ClusterSimulation.Summary summary) {
        summaries.add(summary);
        if (summaries.size() % PROGRESS_INTERVAL_SEEDS == 0) {
            printTotals();
        }
    }

    private synchronized void recordFailure(long seed, String message) {
        failureCount++;
        System.out.println(
                "FAILED seed=" + seed + ": " + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }

    private synchronized void printTotals() {
        System.out.printf(
                "passed=%d failed=%d simulatedSeconds=%d faults=%d restarts=%d records=%d lookups=%d lateRecords=%s%n",
                summaries.size(),
                failureCount,
                summaries.stream()
                                .mapToLong(ClusterSimulation.Summary::simulatedMs)
                                .sum()
                        / 1_000,
                summaries.stream()
                        .mapToLong(ClusterSimulation.Summary::faultCount)
                        .sum(),
                summaries.stream()
                        .mapToLong(ClusterSimulation.Summary::restartCount)
                        .sum(),
                summaries.stream()
                        .mapToLong(ClusterSimulation.Summary::recordCount)
                        .sum(),
                summaries.stream()
                        .mapToLong(ClusterSimulation.Summary::lookupCount)
                        .sum(),
                LateCause.countCauses(summaries.stream()
                        .flatMap(summary -> summary.lateCauses().stream())
                        .toList()));
    }
}
