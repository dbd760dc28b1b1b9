package dev.gangway.cli.bridge;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets after every record that has reached the leaders of a Kafka topic. {@code ListOffsets} gives only the
 * high watermark, which stands still while a follower of the ISR is down.
 */
final class LogEndReader implements AutoCloseable {
    private static final long REPLICATION_TIMEOUT_MS = 1_000;
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Endpoint source;
    private @Nullable BrokerClient client;

    /** Both maps are by partition. */
    record LogEnds(Map<Integer, Long> offsets, Map<Integer, Optional<Integer>> leaderEpochs) {}

    LogEndReader(Endpoint source) {
        this.source = source;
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
        Map<Node, OffsetForLeaderTopic> topicsByLeader = new HashMap<>();
        highWatermarks.forEach((partition, end) -> {
            offsets.put(partition.partition(), end.offset());
            end.leaderEpoch()
                    .ifPresent(epoch -> topicsByLeader
                            .computeIfAbsent(
                                    BrokerClient.findLeader(topic, partition.partition()),
                                    leader -> new OffsetForLeaderTopic().setTopic(topic.name()))
                            .partitions()
                            .add(new OffsetForLeaderPartition()
                                    .setPartition(partition.partition())
                                    .setCurrentLeaderEpoch(epoch)
                                    .setLeaderEpoch(epoch)));
        });
        Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
        topicsByLeader.forEach((leader, leaderTopic) -> {
            OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
            topics.add(leaderTopic);
            requests.put(leader, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
        });
        if (client == null) {
            client = new BrokerClient(source);
        }
        for (var response : client.sendRequests(requests, OffsetsForLeaderEpochResponse.class)) {
            for (EpochEndOffset end : response.data().topics().iterator().next().partitions()) {
                Errors.forCode(end.errorCode()).maybeThrow();
                offsets.merge(end.partition(), end.endOffset(), Math::max);
            }
        }
        return offsets;
    }

    /** Must follow an exception. The next read connects again. */
    @Override
    public void close() {
        if (client != null) {
            client.close();
            client = null;
        }
    }
}
