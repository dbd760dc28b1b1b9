package dev.gangway.simulation.fault;

import static dev.gangway.simulation.scenario.Choices.chooseElement;
import static dev.gangway.simulation.scenario.Choices.chooseInt;
import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects random faults, each of which ends after its own random duration, so that they overlap and hit recoveries.
 * A seed enables only a random subset of the kinds, which makes long sequences of the same few kinds likely.
 */
public final class FaultSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final OperatorActions operator;
    private final List<ModelProducer> producers;
    private final ForeignNodes foreignNodes;
    private final DiskDamage damage;
    private final DataLossFaults dataLoss;
    /** The log's clock tolerates one wrong clock among the coordinators and at least three log nodes. */
    private final SimulatedHost wrongClockHost;

    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private int faultCount;

    public FaultSchedule(SimulatedCluster cluster, OperatorActions operator, List<ModelProducer> producers) {
        this.cluster = cluster;
        this.operator = operator;
        this.producers = producers;
        simulator = cluster.getSimulator();
        network = simulator.getNetwork();
        random = simulator.getRandom();
        foreignNodes = new ForeignNodes(simulator);
        damage = new DiskDamage(cluster, foreignNodes);
        dataLoss = new DataLossFaults(cluster, foreignNodes);
        wrongClockHost = chooseElement(
                random,
                cluster.getLogNodes().size() >= 3 && choosePercent(random, 70)
                        ? cluster.getLogNodes()
                        : cluster.getCoordinators());
    }

    public int getFaultCount() {
        return faultCount;
    }

    /** Returns after about {@code periodMs}, with every fault ended. */
    public void runOverlappingFaults(long periodMs) {
        int enabledPercent = chooseInt(random, 15, 40, 100);
        List<FaultKind> kinds = new ArrayList<>(List.of(chooseElement(random, List.of(FaultKind.values()))));
        Stream.of(FaultKind.values())
                .filter(kind -> choosePercent(random, enabledPercent))
                .forEach(kinds::add);
        if (choosePercent(random, 30)) {
            kinds.addAll(Collections.nCopies(kinds.size() / 2, FaultKind.OPERATOR_ACTION));
        }
        int maxGapMs = chooseInt(random, 400, 1_000, 2_500);
        for (long endMs = simulator.getCurrentTimeMs() + periodMs; simulator.getCurrentTimeMs() < endMs; ) {
            injectFault(chooseElement(random, kinds), chooseHost());
            runForMs(random.nextInt(chooseInt(random, 10, 100, maxGapMs, maxGapMs)));
        }
        endFaults();
    }

    /** May lose the newest metadata, or the files of any number of log nodes. The cluster is healthy before the call. */
    public void injectDataLoss(Runnable awaitRecovery) {
        if (choosePercent(random, 12)) {
            faultCount++;
            dataLoss.rollBackCoordinators(choosePercent(random, 70));
            awaitRecovery.run();
        }
        if (choosePercent(random, 30)) {
            faultCount++;
            damage.disable();
            dataLoss.damageLogNodes();
        }
    }

    /** Fails one log node or coordinator at a time. {@code awaitRecovery} runs after each. */
    public void runFailovers(long periodMs, Runnable awaitRecovery) {
        for (long endMs = simulator.getCurrentTimeMs() + periodMs; simulator.getCurrentTimeMs() < endMs; ) {
            injectFault(
                    chooseElement(
                            random,
                            List.of(
                                    FaultKind.KILL,
                                    FaultKind.PAUSE,
                                    FaultKind.POWER_LOSS,
                                    FaultKind.ISOLATION,
                                    FaultKind.HUNG_DISK)),
                    random.nextBoolean() ? chooseElement(random, cluster.getLogNodes()) : chooseCoordinator());
            simulator.runUntil(pendingRepairs::isEmpty, Duration.ofMinutes(1));
            awaitRecovery.run();
        }
    }

    private SimulatedHost chooseHost() {
        return switch (random.nextInt(5)) {
            case 0 -> chooseCoordinator();
            case 1, 2 -> chooseElement(random, cluster.getLogNodes());
            default -> chooseElement(random, cluster.getWorkers());
        };
    }

    private SimulatedHost chooseCoordinator() {
        List<SimulatedHost> leaders = cluster.getConsensus().listLeadingHosts();
        return chooseElement(
                random, leaders.isEmpty() || choosePercent(random, 30) ? cluster.getCoordinators() : leaders);
    }

    private void injectFault(FaultKind kind, SimulatedHost host) {
        faultCount++;
        LOG.info("Injecting {} with host={} damagedHost={}", kind, host, damage.getHost());
        switch (kind) {
            case KILL -> stopHost(host, host::killProcess);
            case POWER_LOSS -> stopHost(host, host::cutPower);
            case CLUSTER_POWER_LOSS -> cutAllPower();
            case POWER_LOSS_DURING_SYNC -> {
                cluster.getLogNodes()
                        .forEach(each ->
                                impairDisk(each, disk -> disk.setLatency(Duration.ofMillis(2), Duration.ofMillis(8))));
                runForMs(random.nextInt(200));
                cutAllPower();
            }
            case PAUSE -> {
                host.pauseProcess();
                scheduleRepair("resume " + host, host::resumeProcess);
            }
            case ISOLATION -> cutLinks(List.of(host), simulator.getHosts(), network::cutLink);
            case PARTITION -> {
                List<SimulatedHost> side = simulator.getHosts().stream()
                        .filter(each -> random.nextBoolean())
                        .toList();
                cutLinks(
                        side,
                        simulator.getHosts().stream()
                                .filter(each -> !side.contains(each))
                                .toList(),
                        network::cutLink);
            }
            case ONE_WAY_PARTITION ->
                cutLinks(
                        List.of(host),
                        simulator.getHosts(),
                        random.nextBoolean()
                                ? network::cutOneWay
                                : (first, second) -> network.cutOneWay(second, first));
            case BROKEN_LINK -> cutLinks(List.of(host), List.of(chooseHost()), network::cutLink);
            case ZOMBIE_WORKER -> injectZombie(chooseElement(random, cluster.getWorkers()));
            case CONNECTION_RESET -> network.resetConnections(host, chooseHost());
            case PACKET_LOSS -> {
                network.setLossProbability(random.nextDouble(0.05));
                scheduleRepair("end packet loss", () -> network.setLossProbability(0));
            }
            case LINK_STALLS -> stallLinks();
            case CLOCK_JUMP -> shiftClock(host);
            case CLOCK_STEP -> stepClocks();
            case ELECTION -> cluster.getConsensus().forceElection();
            case SLOW_DISK ->
                impairDisk(
                        host,
                        disk -> disk.setLatency(
                                Duration.ofMillis(1), Duration.ofMillis(chooseInt(random, 5, 30, 200))));
            case HUNG_DISK -> impairDisk(host, disk -> disk.setHung(true));
            case FULL_DISK -> impairDisk(host, disk -> disk.setFull(true));
            case DISK_ERRORS -> impairDisk(host, disk -> disk.setFailureProbability(0.05));
            case CORRUPT_FILE -> damage.corruptFile();
            case DAMAGED_FILE -> stopHost(damage.getHost(), damage::damageFile);
            case FOREIGN_DISK -> injectForeignDisk(chooseElement(random, cluster.getLogNodes()));
            case DUPLICATE_LOG_NODE -> {
                injectFault(
                        chooseElement(random, List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATION)),
                        damage.getHost());
                scheduleRepair("end the duplicate of " + damage.getHost(), damage.startDuplicate());
            }
            case EMPTY_DISK -> stopHost(damage.getHost(), damage::wipeDisk);
            case OLD_DISK -> stopHost(damage.getHost(), damage::restoreOldDisk);
            case OLD_DISK_IN_MAJORITY -> injectOldDiskInMajority();
            case DESTROYED_LOG_NODE -> damage.destroyHost();
            case PRODUCER_PAUSE -> {
                if (!producers.isEmpty()) {
                    chooseElement(random, producers).pauseBriefly();
                }
            }
            case OPERATOR_ACTION -> operator.runRandomAction();
        }
    }

    private void cutAllPower() {
        simulator.getHosts().forEach(host -> stopHost(host, host::cutPower));
    }

    private void stopHost(SimulatedHost host, Runnable fault) {
        fault.run();
        scheduleRepair("start " + host, () -> startHost(host));
    }

    private void startHost(SimulatedHost host) {
        if (!host.isRunning() && !damage.isDestroyed(host)) {
            host.restartProcess();
        }
    }

    private void cutLinks(
            List<SimulatedHost> side, List<SimulatedHost> peers, BiConsumer<SimulatedHost, SimulatedHost> cut) {
        LOG.info("Cutting the links between {} and {}", side, peers);
        side.forEach(host -> peers.forEach(peer -> cut.accept(host, peer)));
        scheduleRepair("heal " + side, () -> side.forEach(host -> peers.forEach(peer -> network.healLink(host, peer))));
    }

    private void stallLinks() {
        for (int count = random.nextInt(1, 10); count > 0; count--) {
            network.stallConnections(
                    chooseElement(random, cluster.getWorkers()),
                    chooseElement(random, count % 2 == 0 ? cluster.getLogNodes() : cluster.getWorkers()),
                    Duration.ofMillis(random.nextInt(400)));
            runForMs(random.nextInt(100));
        }
    }

    private void shiftClock(SimulatedHost chosenHost) {
        SimulatedHost host = cluster.getWorkers().contains(chosenHost) ? chosenHost : wrongClockHost;
        Duration offset = Duration.ofSeconds(chooseInt(random, -3_600, -2, 2, 3_600));
        LOG.info("The clock of {} has offset={}", host, offset);
        host.setClockOffset(offset);
        scheduleRepair("correct the clock of " + host, () -> host.setClockOffset(Duration.ZERO));
    }

    /** No stepped log node starts meanwhile, and a starting one has at most one wrong clock to choose from. */
    private void stepClocks() {
        int steppedPercent = chooseInt(random, 60, 100);
        List<SimulatedHost> hosts = Stream.of(
                        cluster.getLogNodes(),
                        cluster.getWorkers(),
                        pendingRepairs.isEmpty() ? cluster.getCoordinators() : List.<SimulatedHost>of())
                .flatMap(List::stream)
                .filter(host ->
                        host.isRunning() && !foreignNodes.hasForeignDisk(host) && choosePercent(random, steppedPercent))
                // The return of its own disk restarts such a node.
                .filter(host -> !foreignNodes.hasForeignDisk(host))
                .toList();
        Duration offset = Duration.ofSeconds(chooseInt(random, -172_800, -2, 2, 3_600, 172_800));
        LOG.info("The clocks of {} have offset={}", hosts, offset);
        hosts.forEach(host -> host.setClockOffset(offset));
        runForMs(random.nextInt(3_000));
        hosts.forEach(host -> host.setClockOffset(Duration.ZERO));
    }

    /** Workers have no data on disk, so a log node gets their disk faults. */
    private void impairDisk(SimulatedHost chosenHost, Consumer<SimulatedDisk> fault) {
        SimulatedHost host =
                cluster.getWorkers().contains(chosenHost) ? chooseElement(random, cluster.getLogNodes()) : chosenHost;
        LOG.info("Impairing the disk of {}", host);
        fault.accept(host.getDisk());
        scheduleRepair("repair the disk of " + host, host.getDisk()::clearFaults);
    }

    private void injectForeignDisk(SimulatedHost host) {
        if (!foreignNodes.hasForeignDisk(host)) {
            Runnable returnOwnDisk = foreignNodes.swapDisk(host);
            startHost(host);
            scheduleRepair("return the disk of " + host, () -> {
                returnOwnDisk.run();
                startHost(host);
            });
        }
    }

    private void injectZombie(SimulatedHost worker) {
        network.cutOneWay(worker, chooseElement(random, cluster.getLogNodes()));
        runForMs(random.nextInt(150));
        network.isolateHost(worker);
        runForMs(1_500);
        cluster.getLogNodes().forEach(peer -> network.healLink(worker, peer));
        runForMs(random.nextInt(2_000));
        simulator.getHosts().forEach(peer -> network.healLink(worker, peer));
    }

    private void injectOldDiskInMajority() {
        List<SimulatedHost> others = cluster.getLogNodes().stream()
                .filter(host -> !host.equals(damage.getHost()))
                .toList();
        if (others.size() < 2) {
            return;
        }
        int laggingIndex = random.nextInt(others.size());
        SimulatedHost lagging = others.get(laggingIndex);
        SimulatedHost complete = others.get((laggingIndex + 1) % others.size());
        damage.takeSnapshot();
        cluster.getLogNodes().forEach(peer -> network.cutLink(lagging, peer));
        runForMs(random.nextInt(100, 600));
        damage.restoreOldDisk();
        stopHost(complete, complete::killProcess);
        cluster.getLogNodes().forEach(peer -> network.healLink(lagging, peer));
        startHost(damage.getHost());
    }

    private void scheduleRepair(String description, Runnable repair) {
        Runnable loggedRepair = () -> {
            LOG.info("Repair: {}", description);
            repair.run();
        };
        pendingRepairs.add(loggedRepair);
        simulator.scheduleAction(
                Duration.ofMillis(random.nextInt(chooseInt(random, 50, 500, 1_500, 1_500, 3_000, 8_000))), () -> {
                    if (pendingRepairs.remove(loggedRepair)) {
                        loggedRepair.run();
                    }
                });
    }

    private void endFaults() {
        pendingRepairs.forEach(Runnable::run);
        pendingRepairs.clear();
    }

    private void runForMs(long durationMs) {
        simulator.runFor(Duration.ofMillis(durationMs));
    }
}
