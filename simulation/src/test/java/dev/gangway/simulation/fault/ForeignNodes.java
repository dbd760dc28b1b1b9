package dev.gangway.simulation.fault;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts log nodes on the data directory of another cluster, which has shards with the same ids. */
final class ForeignNodes {
    private final Simulator simulator;
    private final Set<String> foreignHostNames = new HashSet<>();
    private SimulatedDisk.@Nullable Snapshot foreignDisk;

    ForeignNodes(Simulator simulator) {
        this.simulator = simulator;
    }

    boolean hasForeignDisk(SimulatedHost host) {
        return foreignHostNames.contains(host.getName());
    }

    /** Kills the node. Returns the repair, which kills it again and returns its own directory. */
    Runnable swapDisk(SimulatedHost host) {
        if (foreignDisk == null) {
            foreignDisk = createForeignDisk(simulator.getRandom().nextLong());
        }
        host.killProcess();
        SimulatedDisk.Snapshot ownDisk = host.getDisk().takeSnapshot();
        host.getDisk().restoreSnapshot(foreignDisk);
        foreignHostNames.add(host.getName());
        return () -> {
            host.killProcess();
            host.getDisk().restoreSnapshot(ownDisk);
            foreignHostNames.remove(host.getName());
        };
    }

    /** Its metadata has had more terms than that of most runs, so it would look newer. */
    private static SimulatedDisk.Snapshot createForeignDisk(long seed) {
        Simulator other = new Simulator(seed);
        SimulatedCluster cluster = new SimulatedCluster(
                other, new ClusterShape(1, 1, 0, 1, 1, 1 << 20, 4 << 10, 0, 50, 5_000, false, Experiments.NONE));
        AdminSession admin = new AdminSession(cluster, "foreign");
        other.runFor(Duration.ofSeconds(2));
        for (int index = 0; index < 8; index++) {
            String name = "foreign-" + index;
            cluster.getConsensus().forceElection();
            admin.awaitResult(
                    (service, requestId) ->
                            service.createTopic(new AdminRequest.CreateTopic(requestId, name, 1, null, null, null)),
                    Duration.ofSeconds(10));
        }
        other.runFor(Duration.ofSeconds(1));
        return cluster.getLogNodes().get(0).getDisk().takeSnapshot();
    }
}
