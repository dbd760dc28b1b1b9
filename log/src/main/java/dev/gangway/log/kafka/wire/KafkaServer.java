package dev.gangway.log.kafka.wire;

import dev.gangway.log.memory.NodeBudgets;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.AbortReason;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.ConnectionBudget;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the connections of Kafka clients. */
public final class KafkaServer {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaServer.class);
    private static final int MAX_CONNECTIONS = 4096;

    /** Connections beyond {@link #MAX_CONNECTIONS} stay until they produce or fetch, since only a producer's refusal needs a hold. */
    private static final int MAX_EXCESS_CONNECTIONS = 256;

    private static final int RESPONSE_SHARE_COUNT = 16;
    private static final long STALL_TIMEOUT_MS = 1_000;

    private final Environment environment;
    private final ApiTable apis;
    private final PartitionService service;
    private final ResponseBudget responses;
    private final ConnectionBudget requests = new ConnectionBudget(NodeBudgets.MAX_WAITING_KAFKA_BYTES);
    private final Map<Long, KafkaConnection> connectionsById = new LinkedHashMap<>();

    /** Oldest first. They are in {@link #connectionsById} too. */
    private final Map<Long, KafkaConnection> excessConnectionsById = new LinkedHashMap<>();

    public KafkaServer(Environment environment, ApiTable apis, PartitionService service) {
        this.environment = environment;
        this.apis = apis;
        this.service = service;
        responses = new ResponseBudget(
                environment.loop(),
                NodeBudgets.MAX_KAFKA_RESPONSE_BYTES,
                RESPONSE_SHARE_COUNT,
                STALL_TIMEOUT_MS,
                service.getSharedBudget());
    }

    public void startListener(Address address) {
        environment.network().listenForClients(address, this::acceptConnection);
    }

    /** After a network partition, clients reconnect sooner than TCP retransmits on their old connections. The {@code RECONNECT} fault covers that. */
    public void closeConnectionsAfterPartition() {
        List.copyOf(connectionsById.values()).forEach(KafkaConnection::abortWithoutHold);
    }

    public void closeConnectionsForIsolation() {
        List.copyOf(connectionsById.values()).forEach(client -> client.abortConnection(AbortReason.STALE_METADATA));
    }

    private Connection.Listener acceptConnection(Connection connection) {
        // Random, since connection ids must differ between nodes and between restarts.
        long connectionId = environment.loop().getRandom().nextLong(Long.MAX_VALUE);
        KafkaConnection client = new KafkaConnection(
                connectionId,
                connection,
                environment,
                apis,
                requests,
                responses,
                service::addBlockedProducer,
                service.createClientQueue(),
                new ChangeSender(connectionId, connection, service, environment.loop()),
                () -> admitConnection(connectionId),
                reason -> service.reportAbort(
                        connectionId, connection.getPeerIdentity().permissions(), reason),
                (produced, orderly) -> {
                    connectionsById.remove(connectionId);
                    excessConnectionsById.remove(connectionId);
                    if (connection.getPeerIdentity().permissions().hasRole(Role.PRODUCE)) {
                        service.recordClientClose();
                    }
                    if (produced) {
                        service.closeProducerConnection(connectionId, orderly);
                    }
                });
        connectionsById.put(connectionId, client);
        if (service.getTopology() == null || service.isIsolated()) {
            // This node could only answer that no topic exists, or name former leaders. The client tries another node
            // instead.
            client.abortConnection(AbortReason.STALE_METADATA);
        } else if (client.getPermissions().roles().isEmpty()) {
            LOG.warn("Refusing a Kafka client whose certificate grants no role");
            client.abortWithoutHold();
        } else if (getAdmittedCount() > MAX_CONNECTIONS) {
            excessConnectionsById.put(connectionId, client);
            if (excessConnectionsById.size() > MAX_EXCESS_CONNECTIONS) {
                logRefusal();
                excessConnectionsById.values().iterator().next().abortConnection(AbortReason.OVERLOAD);
            }
        }
        return client;
    }

    private int getAdmittedCount() {
        return connectionsById.size() - excessConnectionsById.size();
    }

    /** Returns whether the connection may produce and fetch. */
    private boolean admitConnection(long connectionId) {
        if (getAdmittedCount() >= MAX_CONNECTIONS && excessConnectionsById.containsKey(connectionId)) {
            logRefusal();
            return false;
        }
        excessConnectionsById.remove(connectionId);
        return true;
    }

    private static void logRefusal() {
        LOG.warn("Refusing a Kafka client: the limit of {} connections is reached", MAX_CONNECTIONS);
    }
}
