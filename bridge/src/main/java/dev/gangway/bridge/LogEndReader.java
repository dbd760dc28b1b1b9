package dev.gangway.bridge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/**
 * Finds the offsets after every record that has reached the leaders of a Kafka topic. {@code ListOffsets} gives only the
 * high watermark, which stands still while a follower of the ISR is down. A deposed leader still answers
 * with the end of its own log, so the ISR, from which Kafka elects its successor, must confirm its epoch.
 */
final class LogEndReader implements AutoCloseable {
    private static final long REPLICATION_TIMEOUT_MS = 1_000;

    /** Below Kafka's default session timeout of 9 s, after which a silent follower leaves the ISR. */
    static final int MAX_REQUEST_TIMEOUT_MS = 5_000;

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Endpoint source;
    private final BrokerClient client;

    /** Both maps are by partition. */
    record LogEnds(Map<Integer, Long> offsets, Map<Integer, Optional<Integer>> leaderEpochs) {}

    LogEndReader(Endpoint source) {
        this.source = source;
        client = new BrokerClient(source, MAX_REQUEST_TIMEOUT_MS);
    }

    /** Returns once consumers can read up to the ends, so the call lasts as long as a producer's request would. */
    LogEnds readReplicatedEnds(TopicDescription topic) {
        Map<TopicPartition, ListOffsetsResultInfo> highWatermarks = source.fetchEndOffsets(topic);
        Map<Integer, Long> offsets = fetchLeaderEnds(topic, highWatermarks);
        long deadlineMs = SourceMonitor.getMonotonicTimeMs() + REPLICATION_TIMEOUT_MS;
        while (highWatermarks.entrySet().stream()
                .anyMatch(end -> end.getValue().offset()
                        < offsets.getOrDefault(end.getKey().partition(), 0L))) {
            if (SourceMonitor.getMonotonicTimeMs() > deadlineMs) {
                throw new TimeoutException(
                        "its followers have not replicated a record within " + REPLICATION_TIMEOUT_MS + " ms");
            }
            LockSupport.parkNanos(POLL_INTERVAL_NS);
            highWatermarks = source.fetchEndOffsets(topic);
        }
        Map<Integer, Optional<Integer>> leaderEpochs = new HashMap<>();
        highWatermarks.forEach((partition, end) -> leaderEpochs.put(partition.partition(), end.leaderEpoch()));
        return new LogEnds(offsets, leaderEpochs);
    }

    /** The end of a leader's own epoch is the end of its log. A log without epochs has only its high watermark. */
    private Map<Integer, Long> fetchLeaderEnds(
            TopicDescription topic, Map<TopicPartition, ListOffsetsResultInfo> highWatermarks) {
        Map<Integer, Long> offsets = new HashMap<>();
        List<OffsetForLeaderPartition> queries = new ArrayList<>();
        highWatermarks.forEach((partition, end) -> {
            offsets.put(partition.partition(), end.offset());
            end.leaderEpoch().ifPresent(epoch -> queries.add(createQuery(partition.partition(), epoch, epoch)));
        });
        fetchEpochEnds(topic, queries).forEach((partition, end) -> offsets.merge(partition, end, Math::max));
        return offsets;
    }

    /**
     * Returns the offset after the records of {@code epoch}, or -1 if the leader knows no such epoch.
     *
     * @throws KafkaException unless {@code leaderEpoch} is the partition's current one
     */
    long fetchEpochEnd(TopicDescription topic, int partition, int leaderEpoch, int epoch) {
        return fetchEpochEnds(topic, List.of(createQuery(partition, leaderEpoch, epoch)))
                .getOrDefault(partition, -1L);
    }

    static OffsetForLeaderPartition createQuery(int partition, int leaderEpoch, int epoch) {
        return new OffsetForLeaderPartition()
                .setPartition(partition)
                .setCurrentLeaderEpoch(leaderEpoch)
                .setLeaderEpoch(epoch);
    }

    static Map<Node, AbstractRequest.Builder<?>> createRequests(
            String topic, Map<Node, List<OffsetForLeaderPartition>> queriesByNode) {
        Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
        queriesByNode.forEach((node, queries) -> {
            OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
            topics.add(new OffsetForLeaderTopic().setTopic(topic).setPartitions(queries));
            requests.put(node, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
        });
        return requests;
    }

    static List<EpochEndOffset> listEpochEnds(OffsetsForLeaderEpochResponse response) {
        return response.data().topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    /**
     * Returns the leaders' answers by partition, or none if a broker does not implement the request. A follower that knows a
     * later leader epoch fails the call.
     */
    private Map<Integer, Long> fetchEpochEnds(TopicDescription topic, List<OffsetForLeaderPartition> queries) {
        Map<Node, List<OffsetForLeaderPartition>> queriesByNode = new HashMap<>();
        for (OffsetForLeaderPartition query : queries) {
            Set<Node> nodes =
                    new HashSet<>(topic.partitions().get(query.partition()).isr());
            nodes.add(BrokerClient.findLeader(topic, query.partition()));
            nodes.forEach(node -> queriesByNode
                    .computeIfAbsent(node, key -> new ArrayList<>())
                    .add(query));
        }
        List<OffsetsForLeaderEpochResponse> responses;
        try {
            responses = client.sendRequests(
                    createRequests(topic.name(), queriesByNode), OffsetsForLeaderEpochResponse.class);
        } catch (NetworkException error) {
            if (error.getCause() instanceof UnsupportedVersionException) {
                return Map.of();
            }
            throw error;
        }
        Map<Integer, Long> offsets = new HashMap<>();
        for (var response : responses) {
            for (EpochEndOffset end : listEpochEnds(response)) {
                Errors error = Errors.forCode(end.errorCode());
                switch (error) {
                    case NONE -> offsets.put(end.partition(), end.endOffset());
                    case FENCED_LEADER_EPOCH ->
                        throw error.exception("a deposed leader has answered for partition=" + end.partition());
                    // A follower at the same or an earlier epoch.
                    case NOT_LEADER_OR_FOLLOWER, UNKNOWN_LEADER_EPOCH -> {}
                    default -> throw error.exception();
                }
            }
        }
        if (offsets.size() < queries.size()) {
            throw Errors.NOT_LEADER_OR_FOLLOWER.exception("a leader of topic=" + topic.name() + " has changed");
        }
        return offsets;
    }

    @Override
    public void close() {
        client.close();
    }
}
