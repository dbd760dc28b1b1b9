package dev.gangway.simulation.fault;

import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Choices;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The faults that destroy synced data. All of them hit the same log node, since the log tolerates the loss of one copy
 * and corruption may stay undetected for the whole run. A cluster with one log node has none.
 */
final class DiskDamage {
    private final SimulatedHost host;
    private final int logNodeCount;
    private final RandomGenerator random;
    private SimulatedDisk.Snapshot oldDisk;
    private boolean destroyed;

    DiskDamage(SimulatedCluster cluster) {
        random = cluster.getSimulator().getRandom();
        host = Choices.chooseElement(random, cluster.getLogNodes());
        logNodeCount = cluster.getLogNodes().size();
        oldDisk = host.getDisk().takeSnapshot();
    }

    SimulatedHost getHost() {
        return host;
    }

    boolean isDestroyed(SimulatedHost other) {
        return destroyed && other.equals(host);
    }

    void takeSnapshot() {
        oldDisk = host.getDisk().takeSnapshot();
    }

    void corruptFile() {
        List<String> paths = host.getDisk().listFiles();
        if (logNodeCount > 1 && !paths.isEmpty()) {
            host.getDisk().corruptFile(Choices.chooseElement(random, paths));
        }
    }

    /** Kills the node. */
    void wipeDisk() {
        host.killProcess();
        if (logNodeCount > 1) {
            host.getDisk().eraseFiles();
        }
    }

    /** Kills the node. */
    void restoreOldDisk() {
        host.killProcess();
        if (logNodeCount > 1) {
            host.getDisk().restoreSnapshot(oldDisk);
        }
    }

    /** The node never returns, if the other nodes can hold all replicas. */
    void destroyHost() {
        if (logNodeCount > 3) {
            destroyed = true;
            host.cutPower();
        }
    }
}
