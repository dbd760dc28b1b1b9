package dev.gangway.simulation.fault;

import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Choices;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The faults that destroy synced data. All of them hit the same log node, since the log tolerates the loss of one copy
 * and corruption may stay undetected for the whole run. A cluster with one log node has none, and neither
 * has a run with {@link DataLossFaults#damageLogNodes}.
 */
final class DiskDamage {
    private final SimulatedHost host;
    private final int logNodeCount;
    private final RandomGenerator random;
    private SimulatedDisk.Snapshot oldDisk;
    private final ForeignNodes foreignNodes;
    private final SimulatedCluster cluster;
    private final Set<SimulatedHost> endedDuplicates = new HashSet<>();
    private boolean enabled;
    private boolean destroyed;

    DiskDamage(SimulatedCluster cluster, ForeignNodes foreignNodes) {
        this.cluster = cluster;
        this.foreignNodes = foreignNodes;
        random = cluster.getSimulator().getRandom();
        host = Choices.chooseElement(random, cluster.getLogNodes());
        logNodeCount = cluster.getLogNodes().size();
        enabled = logNodeCount > 1;
        oldDisk = host.getDisk().takeSnapshot();
    }

    SimulatedHost getHost() {
        return host;
    }

    boolean isDestroyed(SimulatedHost other) {
        return (destroyed && other.equals(host)) || endedDuplicates.contains(other);
    }

    void disable() {
        enabled = false;
    }

    void takeSnapshot() {
        if (mayDamage()) {
            oldDisk = host.getDisk().takeSnapshot();
        }
    }

    /** Kills the node. */
    void damageFile() {
        host.killProcess();
        if (mayDamage()) {
            FileDamage.damageRandomFile(host.getDisk(), host.getDisk().listFiles(), random);
        }
    }

    void corruptFile() {
        List<String> paths = host.getDisk().listFiles();
        if (mayDamage() && !paths.isEmpty()) {
            host.getDisk().corruptFile(Choices.chooseElement(random, paths));
        }
    }

    /** Kills the node. */
    void wipeDisk() {
        host.killProcess();
        if (mayDamage()) {
            host.getDisk().eraseFiles();
        }
    }

    /** Kills the node. */
    void restoreOldDisk() {
        host.killProcess();
        if (mayDamage()) {
            host.getDisk().restoreSnapshot(oldDisk);
        }
    }

    /** Returns the repair. What the duplicate acknowledges meanwhile is lost with it. */
    Runnable startDuplicate() {
        if (!mayDamage()) {
            return () -> {};
        }
        Simulator simulator = cluster.getSimulator();
        SimulatedHost duplicate =
                simulator.addHost("duplicate-" + simulator.getHosts().size());
        cluster.startLogNode(duplicate, host.getName());
        return () -> {
            endedDuplicates.add(duplicate);
            duplicate.killProcess();
        };
    }

    /** The node never returns, if the other nodes can hold all replicas. */
    void destroyHost() {
        if (logNodeCount > 3 && mayDamage()) {
            destroyed = true;
            host.cutPower();
        }
    }

    private boolean mayDamage() {
        return enabled && !foreignNodes.hasForeignDisk(host);
    }
}
