package promisecheck;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.apache.commons.io.file.PathUtils;
import promisecheck.FaultInjector.Action;
import promisecheck.FaultInjector.Fault;
import promisecheck.FaultInjector.Target;
import promisecheck.Workload.Partitioner;
import promisecheck.Workload.Traffic;

/** Runs the named scenarios, or all. Exits with 1 after the first one that breaks a promise. */
public final class PromiseCheck {
    private static final List<String> SCENARIO_NAMES = List.of(
            "commands",
            "no-faults",
            "producer-pause",
            "log-failover",
            "stock-timeouts",
            "single-faults",
            "multiple-faults",
            "output-failover",
            "one-log-node",
            "many-partitions",
            "sparse-30k",
            "sparse-80k",
            "large-group",
            "two-copies",
            "short",
            "rule-updates",
            "long-state",
            "rolling-upgrade",
            "rolling-upgrade-two-copies",
            "sticky-1k",
            "sticky-100k");

    /** These run only if named: one needs another release, and the other a whole host. */
    private static final List<String> EXTRA_SCENARIO_NAMES = List.of("upgrade", "150-workers");

    private PromiseCheck() {}

    public static void main(String[] arguments) throws Exception {
        long seed = 1;
        int basePort = 21_000;
        boolean isHostBusy = false;
        List<String> names = new ArrayList<>();
        for (Iterator<String> iterator = List.of(arguments).iterator(); iterator.hasNext(); ) {
            String argument = iterator.next();
            if (argument.equals("--seed") && iterator.hasNext()) {
                seed = Long.parseLong(iterator.next());
            } else if (argument.equals("--base-port") && iterator.hasNext()) {
                basePort = Integer.parseInt(iterator.next());
            } else if (argument.equals("--busy-host")) {
                isHostBusy = true;
            } else if (SCENARIO_NAMES.contains(argument) || EXTRA_SCENARIO_NAMES.contains(argument)) {
                names.add(argument);
            } else {
                System.err.println("usage: run [--seed N] [--base-port P] [--busy-host] [SCENARIO...]; scenarios: " + SCENARIO_NAMES
                        + " and, only if named, " + EXTRA_SCENARIO_NAMES);
                System.exit(2);
            }
        }
        for (String name : names.isEmpty() ? SCENARIO_NAMES : names) {
            // The clients of a failed scenario may still run, and would connect to the next cluster.
            if (!runScenario(name, seed, basePort, new Report(isHostBusy))) {
                System.exit(1);
            }
        }
        System.exit(0);
    }

    private static boolean runScenario(String name, long seed, int basePort, Report report) throws Exception {
        Path directory = Files.createTempDirectory("promise-check-");
        Report.printLine("scenario %s, seed %d, in %s", name, seed, directory);
        Random random = new Random(new Random(seed).nextLong() + name.hashCode());
        try {
            createScenario(name, random).runChecks(directory, basePort, random, report);
        } catch (Exception exception) {
            exception.printStackTrace();
            report.checkPromise("the scenario completes", false, exception::toString);
        }
        report.printSummary();
        if (report.hasViolations()) {
            Report.printLine("FAILED %s; the node logs are kept in %s", name, directory);
            return false;
        }
        PathUtils.deleteDirectory(directory);
        Report.printLine("PASSED %s", name);
        return true;
    }

    private static Scenario createScenario(String name, Random random) {
        int partitionCount = List.of(1, 2, 6, 7, 12).get(random.nextInt(5));
        Traffic irregular = new Traffic(4_000, 3, Partitioner.ROUND_ROBIN, true, false);
        Traffic lowRate = new Traffic(1_500, 3, Partitioner.ROUND_ROBIN, true, false);
        Traffic manyPartitions = new Traffic(14_000, 2, Partitioner.ROUND_ROBIN, true, false);
        List<Fault> logFailovers = List.of(
                new Fault(Target.LOG_LEADER, Action.KILL, 3_000),
                new Fault(Target.LOG_LEADER, Action.PAUSE, 4_000),
                new Fault(Target.LOG_LEADER, Action.PAUSE, random.nextInt(200, 1_500)));
        return switch (name) {
            case "commands" -> new CommandScenario();
            case "no-faults" ->
                new LoadScenario(
                        Workload.createRandom(random, 6, lowRate).addRules(),
                        0,
                        List.of(new Fault(Target.WHOLE_CLUSTER, Action.MEASURE_LATENCY, 90_000)));
            case "producer-pause" ->
                new LoadScenario(Workload.createRandom(random, partitionCount, irregular), 6, List.of());
            case "log-failover" -> new LoadScenario(Workload.createRandom(random, 7, irregular), 0, logFailovers);
            case "stock-timeouts" ->
                new LoadScenario(
                        Workload.createRandom(random, 6, new Traffic(4_000, 3, Partitioner.ROUND_ROBIN, false, true)),
                        0,
                        List.of(
                                logFailovers.get(0),
                                new Fault(Target.LOG_LEADER, Action.PAUSE, 40_000),
                                logFailovers.get(1)));
            case "single-faults" ->
                new LoadScenario(
                        Workload.createRandom(random, partitionCount, irregular),
                        0,
                        createFaults(random, Target.WORKER, Target.LOG_LEADER, Target.COORDINATOR_LEADER));
            case "multiple-faults" ->
                new LoadScenario(
                        Workload.createRandom(random, partitionCount, irregular),
                        0,
                        createFaults(
                                        random,
                                        Target.ONE_OF_EACH,
                                        Target.TWO_LOG_NODES,
                                        Target.ALL_WORKERS,
                                        Target.ALL_COORDINATORS,
                                        Target.WHOLE_CLUSTER)
                                .subList(0, 8));
            case "output-failover" ->
                new LoadScenario(
                        Workload.createRandom(random, partitionCount, irregular),
                        0,
                        createFaults(
                                random,
                                Target.OUTPUT_LEADER,
                                Target.OUTPUT_AND_COORDINATOR_LEADERS,
                                Target.ALL_LOG_NODES));
            case "one-log-node" ->
                new LoadScenario(
                        new Cluster.Shape(Cluster.LAUNCHER, 3, 1, Cluster.Shape.SMALL.options()),
                        Workload.createRandom(random, partitionCount, irregular),
                        0,
                        createFaults(
                                        random,
                                        Target.OUTPUT_LEADER,
                                        Target.OUTPUT_AND_COORDINATOR_LEADERS,
                                        Target.ONE_OF_EACH,
                                        Target.WHOLE_CLUSTER)
                                .stream()
                                .filter(fault -> fault.action() == Action.KILL || fault.action() == Action.PAUSE)
                                .toList());
            case "sparse-30k", "sparse-80k" -> {
                int eventsPerSecond = name.equals("sparse-30k") ? 30_000 : 80_000;
                Traffic sparse = new Traffic(eventsPerSecond, 4, Partitioner.RANDOM, true, false);
                yield new LoadScenario(
                        Workload.createRandom(random, 150, sparse),
                        2,
                        List.of(logFailovers.get(0), new Fault(Target.WORKER, Action.KILL, 500), logFailovers.get(2)));
            }
            case "many-partitions" ->
                new LoadScenario(
                        Workload.createRandom(random, 150, manyPartitions),
                        2,
                        logFailovers);
            case "large-group" ->
                new LoadScenario(
                        new Cluster.Shape(Cluster.LAUNCHER, 7, 3, "--worker-heap 1g --data-loops 3"),
                        Workload.createRandom(random, 24, irregular).scaleJob(random.nextInt(21, 29)),
                        1,
                        createFaults(random, Target.WORKER, Target.ONE_OF_EACH, Target.ALL_WORKERS)
                                .subList(0, 8));
            case "two-copies" ->
                new LoadScenario(
                        new Cluster.Shape(Cluster.LAUNCHER, 4, 3, Cluster.Shape.SMALL.options()),
                        Workload.createRandom(random, 7, irregular).addSecondCopy(),
                        1,
                        List.of(
                                new Fault(Target.ONE_COPY_THEN_OTHER, Action.KILL, random.nextInt(2_000, 5_000)),
                                new Fault(Target.ONE_COPY, Action.KILL, 2_000),
                                new Fault(Target.ONE_COPY_THEN_OTHER, Action.KILL, random.nextInt(50, 500)),
                                new Fault(Target.ONE_COPY, Action.PAUSE, 4_000),
                                new Fault(Target.ONE_OF_EACH, Action.KILL, 1_000),
                                new Fault(Target.WHOLE_CLUSTER, Action.KILL, 1_000)));
            case "short" ->
                new LoadScenario(
                        Cluster.Shape.createWithSmallMemory(2),
                        Workload.createRandom(random, 2, irregular).addLongState(),
                        0,
                        List.of(new Fault(Target.ONE_OF_EACH, Action.EMPTY_DIRECTORY, 200)));
            case "rule-updates" ->
                new LoadScenario(
                        Workload.createRandom(random, partitionCount, irregular).addRules(),
                        1,
                        insertUpdates(createFaults(random, Target.WORKER, Target.ONE_OF_EACH, Target.ALL_WORKERS).subList(0, 4)));
            case "long-state" ->
                new LoadScenario(
                        Cluster.Shape.createWithSmallMemory(3),
                        Workload.createRandom(random, partitionCount, lowRate).addLongState(),
                        2,
                        createFaults(random, Target.WORKER, Target.ONE_OF_EACH, Target.ALL_WORKERS, Target.WHOLE_CLUSTER));
            case "rolling-upgrade" ->
                new LoadScenario(
                        Cluster.Shape.createWithSmallMemory(4),
                        Workload.createRandom(random, partitionCount, lowRate).addLongState().addRules(),
                        2,
                        insertUpdates(createUpgrade(random, Target.ALL_WORKERS)));
            case "rolling-upgrade-two-copies" ->
                new LoadScenario(
                        Cluster.Shape.createWithSmallMemory(4),
                        Workload.createRandom(random, partitionCount, lowRate).addLongState().addSecondCopy(),
                        2,
                        createUpgrade(random, Target.ONE_COPY));
            case "150-workers" ->
                new LoadScenario(
                        new Cluster.Shape(Cluster.LAUNCHER, 150, 3, "--worker-heap 384m --data-loops 1"),
                        Workload.createRandom(random, 150, manyPartitions)
                                .scaleJob(150),
                        1,
                        List.of(
                                new Fault(Target.WORKER, Action.KILL, 2_000),
                                new Fault(Target.WORKER, Action.PAUSE, 6_000),
                                new Fault(Target.ONE_OF_EACH, Action.EMPTY_DIRECTORY, 2_000),
                                logFailovers.get(1),
                                new Fault(Target.COORDINATOR_LEADER, Action.KILL, 2_000)));
            case "upgrade" -> {
                String previousLauncher = Objects.requireNonNull(
                        System.getenv("PREVIOUS_GANGWAY"), "PREVIOUS_GANGWAY must name an earlier bin/gangway");
                yield new LoadScenario(
                        new Cluster.Shape(previousLauncher, 3, 3, Cluster.Shape.SMALL.options()),
                        Workload.createRandom(random, partitionCount, irregular),
                        1,
                        List.of(
                                logFailovers.get(0),
                                new Fault(Target.WHOLE_CLUSTER, Action.KILL, 1_000),
                                new Fault(Target.ONE_OF_EACH, Action.EMPTY_DIRECTORY, 1_000),
                                new Fault(Target.ONE_OF_EACH, Action.OLD_DIRECTORY, 1_000),
                                new Fault(Target.WHOLE_CLUSTER, Action.KILL, 1_000)));
            }
            case "sticky-1k", "sticky-100k" -> {
                int eventsPerSecond = name.equals("sticky-1k") ? 1_000 : 100_000;
                Traffic sticky = new Traffic(eventsPerSecond, 2, Partitioner.STICKY, false, true);
                yield new LoadScenario(Workload.createRandom(random, 12, sticky), 0, List.of());
            }
            default -> throw new IllegalArgumentException(name);
        };
    }

    /** Nodes fail while the cluster has both releases, and return with directories from before the upgrade after it is final. */
    private static List<Fault> createUpgrade(Random random, Target workers) {
        List<Fault> faults = new ArrayList<>();
        faults.add(new Fault(Target.WHOLE_CLUSTER, Action.KILL, 500));
        faults.add(new Fault(Target.WHOLE_CLUSTER, Action.INSTALL_NEXT_RELEASE, 0));
        faults.addAll(createFaults(random, Target.ONE_OF_EACH));
        faults.add(new Fault(Target.WHOLE_CLUSTER, Action.ROLLING_RESTART, 0));
        faults.add(new Fault(Target.WHOLE_CLUSTER, Action.FINALIZE_UPGRADE, 0));
        faults.add(new Fault(Target.ONE_OF_EACH, Action.OLD_DIRECTORY, 500));
        faults.addAll(createFaults(random, workers, Target.TWO_LOG_NODES, Target.WHOLE_CLUSTER).subList(0, 4));
        return faults;
    }

    /** Distributes the updates evenly, each just before a fault. */
    private static List<Fault> insertUpdates(List<Fault> faults) {
        List<Fault> result = new ArrayList<>(faults);
        for (int index = RuleStage.UPDATE_COUNT; index > 0; index--) {
            result.add(index * faults.size() / (RuleStage.UPDATE_COUNT + 1), new Fault(Target.WHOLE_CLUSTER, Action.UPDATE_RULES, 0));
        }
        return result;
    }

    /** Returns each failure on each target, in random order. */
    private static List<Fault> createFaults(Random random, Target... targets) {
        List<Fault> faults = new ArrayList<>();
        for (Target target : targets) {
            for (Action action : FaultInjector.FAILURES) {
                faults.add(new Fault(target, action, random.nextInt(200, 5_000)));
            }
        }
        Collections.shuffle(faults, random);
        return faults;
    }
}
