package dev.gangway.bridge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.LogContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;

/** Sends requests that Kafka's public clients cannot. It never retries. */
final class BrokerClient implements AutoCloseable {
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final int timeoutMs;

    /**
     * A request fails after the endpoint's {@code request.timeout.ms}, or after {@code maxTimeoutMs} if that is less. A handshake
     * outlasts such a failure, for up to {@code request.timeout.ms}.
     */
    BrokerClient(Endpoint endpoint, int maxTimeoutMs) {
        AdminClientConfig config = new AdminClientConfig(endpoint.copyConfig());
        int handshakeTimeoutMs = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
        timeoutMs = Math.min(maxTimeoutMs, handshakeTimeoutMs);
        client = ClientUtils.createNetworkClient(
                config,
                "gangway-import",
                metrics,
                "import",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                /* maxInFlightRequestsPerConnection= */ 1,
                handshakeTimeoutMs,
                new ManualMetadataUpdater(),
                new DefaultHostResolver());
    }

    static Node findLeader(TopicDescription topic, int partition) {
        Node leader = topic.partitions().get(partition).leader();
        if (leader == null || leader.isEmpty()) {
            throw Errors.LEADER_NOT_AVAILABLE.exception(
                    "partition=" + partition + " of topic=" + topic.name() + " has no leader");
        }
        return leader;
    }

    int getTimeoutMs() {
        return timeoutMs;
    }

    /** Sends all requests at once, and returns their responses in the order of arrival. */
    <R extends AbstractResponse> List<R> sendRequests(
            Map<Node, AbstractRequest.Builder<?>> requests, Class<R> responseType) {
        requests.keySet().forEach(node -> client.ready(node, Time.SYSTEM.milliseconds()));
        requests.keySet().forEach(this::connectToNode);
        try {
            requests.forEach(this::sendRequest);
            return receiveResponses(requests, responseType);
        } catch (KafkaException error) {
            // A later call must not receive the responses to these requests.
            requests.keySet().stream()
                    .map(Node::idString)
                    .filter(client::hasInFlightRequests)
                    .forEach(client::close);
            throw error;
        }
    }

    private <R extends AbstractResponse> List<R> receiveResponses(
            Map<Node, AbstractRequest.Builder<?>> requests, Class<R> responseType) {
        List<R> responses = new ArrayList<>();
        while (responses.size() < requests.size()) {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptException("interrupted while waiting for " + requests.keySet());
            }
            for (ClientResponse response : client.poll(timeoutMs, Time.SYSTEM.milliseconds())) {
                if (!responseType.isInstance(response.responseBody())) {
                    throw new NetworkException(
                            "the node with id=" + response.destination() + " has not answered",
                            response.versionMismatch());
                }
                responses.add(responseType.cast(response.responseBody()));
            }
        }
        return responses;
    }

    /**
     * Sends the requests of the nodes that are connected and idle, and begins to connect to the others. Returns the
     * responses that arrive within {@code waitMs}. No node's failure is thrown.
     */
    <R extends AbstractResponse> Map<Node, R> sendToConnectedNodes(
            Map<Node, AbstractRequest.Builder<?>> requests, Class<R> responseType, long waitMs) {
        // Advances the handshakes, and discards the responses that missed an earlier call.
        client.poll(0, Time.SYSTEM.milliseconds());
        Map<String, Node> pendingNodes = new HashMap<>();
        requests.forEach((node, request) -> {
            if (client.ready(node, Time.SYSTEM.milliseconds())) {
                sendRequest(node, request);
                pendingNodes.put(node.idString(), node);
            }
        });
        Map<Node, R> responses = new HashMap<>();
        for (Timer timer = Time.SYSTEM.timer(waitMs); !pendingNodes.isEmpty() && timer.notExpired(); timer.update()) {
            for (ClientResponse response : client.poll(timer.remainingMs(), timer.currentTimeMs())) {
                Node node = pendingNodes.remove(response.destination());
                if (node != null && responseType.isInstance(response.responseBody())) {
                    responses.put(node, responseType.cast(response.responseBody()));
                }
            }
        }
        return responses;
    }

    private void connectToNode(Node node) {
        try {
            if (!NetworkClientUtils.awaitReady(client, node, Time.SYSTEM, timeoutMs)) {
                throw new TimeoutException("cannot connect to the node " + node);
            }
        } catch (IOException error) {
            // Resets the reconnect backoff, which would lengthen an outage.
            client.close(node.idString());
            throw new NetworkException(error);
        }
    }

    private void sendRequest(Node node, AbstractRequest.Builder<?> request) {
        long nowMs = Time.SYSTEM.milliseconds();
        if (!client.isReady(node, nowMs)) {
            throw new NetworkException("the node " + node + " has closed the connection");
        }
        client.send(client.newClientRequest(node.idString(), request, nowMs, true, timeoutMs, null), nowMs);
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
