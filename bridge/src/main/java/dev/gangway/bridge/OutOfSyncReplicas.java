package dev.gangway.bridge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/**
 * Asks the replicas outside the ISR for a later leader epoch. An unclean election, or one among the eligible leader
 * replicas, chooses one of them, and then no member of the deposed leader's ISR may know. Such a replica is often down, so
 * no probe depends on its answer.
 */
final class OutOfSyncReplicas implements AutoCloseable {
    /** A replica that misses this timeout gets no other request until it has answered or reconnected. */
    private static final int RESPONSE_TIMEOUT_MS = 500;

    private record Replica(int nodeId, int partition) {}

    /** A deposed leader's metadata has no address for a broker that was down when it was cut off. */
    private final Map<Integer, Node> nodesById = new HashMap<>();
    /** The leader epoch that each replica has fenced in its last answer. */
    private final Map<Replica, Integer> fencedEpochs = new HashMap<>();

    private final BrokerClient client;

    OutOfSyncReplicas(Endpoint source) {
        client = new BrokerClient(source, LogEndReader.MAX_REQUEST_TIMEOUT_MS);
    }

    /** Throws a {@link org.apache.kafka.common.KafkaException} if a replica knows a later epoch than {@code leaderEpochs}. */
    void checkLeaderEpochs(TopicDescription topic, Map<Integer, Optional<Integer>> leaderEpochs) {
        Map<Replica, Integer> epochs = new HashMap<>();
        for (TopicPartitionInfo partition : topic.partitions()) {
            for (Node node : partition.replicas()) {
                if (!node.isEmpty()) {
                    nodesById.put(node.id(), node);
                }
                if (nodesById.containsKey(node.id()) && !partition.isr().contains(node)) {
                    leaderEpochs
                            .getOrDefault(partition.partition(), Optional.empty())
                            .ifPresent(epoch -> epochs.put(new Replica(node.id(), partition.partition()), epoch));
                }
            }
        }
        fencedEpochs.entrySet().retainAll(epochs.entrySet());
        if (!epochs.isEmpty()) {
            queryReplicas(topic.name(), epochs);
        }
        if (!fencedEpochs.isEmpty()) {
            throw Errors.FENCED_LEADER_EPOCH.exception("a deposed leader has answered for partition="
                    + fencedEpochs.keySet().iterator().next().partition());
        }
    }

    private void queryReplicas(String topic, Map<Replica, Integer> epochs) {
        Map<Node, List<OffsetForLeaderPartition>> queriesByNode = new HashMap<>();
        epochs.forEach((replica, epoch) -> queriesByNode
                .computeIfAbsent(nodesById.get(replica.nodeId()), node -> new ArrayList<>())
                .add(LogEndReader.createQuery(replica.partition(), epoch, epoch)));
        client.sendToConnectedNodes(
                        LogEndReader.createRequests(topic, queriesByNode),
                        OffsetsForLeaderEpochResponse.class,
                        RESPONSE_TIMEOUT_MS)
                .forEach((node, response) -> {
                    for (EpochEndOffset end : LogEndReader.listEpochEnds(response)) {
                        Replica replica = new Replica(node.id(), end.partition());
                        fencedEpochs.compute(
                                replica,
                                (key, old) -> end.errorCode() == Errors.FENCED_LEADER_EPOCH.code()
                                        ? epochs.get(replica)
                                        : null);
                    }
                });
    }

    @Override
    public void close() {
        client.close();
    }
}
