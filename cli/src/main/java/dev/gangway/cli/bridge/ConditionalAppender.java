package dev.gangway.cli.bridge;

import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.utils.LogContext;
import org.apache.kafka.common.utils.Time;

/**
 * Appends batches to an input topic, each only if its partition still ends at the expected offset. KafkaProducer cannot
 * send such a batch, so this class uses the network client below it. It never retries.
 */
final class ConditionalAppender implements AutoCloseable {
    private final TopicDescription topic;
    private final Map<TopicPartition, Long> endOffsets;
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final int timeoutMs;
    private long clockOffsetMs;

    ConditionalAppender(Endpoint target, TopicDescription topic, Map<TopicPartition, Long> endOffsets) {
        this.topic = topic;
        this.endOffsets = new HashMap<>(endOffsets);
        AdminClientConfig config = new AdminClientConfig(target.copyConfig());
        timeoutMs = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
        client = ClientUtils.createNetworkClient(
                config,
                "gangway-import",
                metrics,
                "import",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                /* maxInFlightRequestsPerConnection= */ 1,
                timeoutMs,
                new ManualMetadataUpdater(),
                new DefaultHostResolver());
    }

    /** Returns once all batches are committed. After an exception, any of them may be. */
    void appendBatches(Map<Integer, List<SimpleRecord>> batches) {
        Map<Node, List<PartitionProduceData>> batchesByLeader = new HashMap<>();
        batches.forEach((partition, records) -> batchesByLeader
                .computeIfAbsent(findLeader(partition), leader -> new ArrayList<>())
                .add(new PartitionProduceData().setIndex(partition).setRecords(encodeBatch(partition, records))));
        batchesByLeader.keySet().forEach(this::connectToNode);
        batchesByLeader.forEach(this::sendRequest);
        for (int responseCount = 0; responseCount < batchesByLeader.size(); ) {
            for (ClientResponse response : client.poll(timeoutMs, Time.SYSTEM.milliseconds())) {
                checkResponse(response);
                responseCount++;
            }
        }
    }

    /** A lower bound of the log's clock at {@code monotonicTimeMs}, whatever this host's wall clock. Requires an append. */
    long convertToLogClock(long monotonicTimeMs) {
        return monotonicTimeMs + clockOffsetMs;
    }

    private Node findLeader(int partition) {
        Node leader = topic.partitions().get(partition).leader();
        if (leader == null) {
            throw Errors.LEADER_NOT_AVAILABLE.exception(
                    "partition=" + partition + " of topic=" + topic.name() + " has no leader");
        }
        return leader;
    }

    private MemoryRecords encodeBatch(int partition, List<SimpleRecord> records) {
        long endOffset =
                endOffsets.merge(new TopicPartition(topic.name(), partition), (long) records.size(), Long::sum);
        MemoryRecords encoded = MemoryRecords.withRecords(
                endOffset - records.size(), Compression.NONE, records.toArray(SimpleRecord[]::new));
        ByteBuf batch = Unpooled.wrappedBuffer(encoded.buffer());
        batch.setShort(RecordBatches.ATTRIBUTES_OFFSET, RecordBatches.EXPECTED_OFFSET_FLAG);
        batch.setInt(RecordBatches.CRC_OFFSET, RecordBatches.computeCrc(batch, 0));
        return encoded;
    }

    private void connectToNode(Node node) {
        try {
            if (!NetworkClientUtils.awaitReady(client, node, Time.SYSTEM, timeoutMs)) {
                throw new TimeoutException("cannot connect to the log node " + node);
            }
        } catch (IOException error) {
            throw new NetworkException(error);
        }
    }

    private void sendRequest(Node leader, List<PartitionProduceData> batches) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(timeoutMs);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic.name())
                        .setTopicId(topic.topicId())
                        .setPartitionData(batches));
        long nowMs = Time.SYSTEM.milliseconds();
        if (!client.isReady(leader, nowMs)) {
            throw new NetworkException("the log node " + leader + " has closed the connection");
        }
        client.send(client.newClientRequest(leader.idString(), ProduceRequest.builder(request), nowMs, true), nowMs);
    }

    private void checkResponse(ClientResponse response) {
        if (!(response.responseBody() instanceof ProduceResponse produced)) {
            throw new NetworkException("the log node with id=" + response.destination() + " has not answered");
        }
        for (PartitionProduceResponse result :
                produced.data().responses().iterator().next().partitionResponses()) {
            Errors error = Errors.forCode(result.errorCode());
            if (error == Errors.OFFSET_OUT_OF_RANGE) {
                throw error.exception("another process has written to topic=" + topic.name());
            } else if (error != Errors.NONE) {
                throw error.exception(result.errorMessage());
            }
            clockOffsetMs = result.logAppendTimeMs() - SourceMonitor.getMonotonicTimeMs();
        }
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
