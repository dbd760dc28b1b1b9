package dev.gangway.simulation.client;

import dev.gangway.log.node.PartitionService;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.cluster.Endpoint;
import dev.gangway.simulation.cluster.SimulatedCluster;

/** A modelled application that produces until it is told to end. */
public interface SimulatedProducer {
    /** The producer sends the events that are scheduled until now, and closes when all are acknowledged. */
    void endSchedule();

    boolean isClosed();

    static void closeConnections(SimulatedCluster cluster, long producerId) {
        for (SimulatedHost host : cluster.getLogNodes()) {
            Endpoint<PartitionService> endpoint = cluster.getLogEndpoint(host.getName());
            endpoint.loop().executeTask(() -> endpoint.service().closeProducerConnection(producerId, true));
        }
    }
}
