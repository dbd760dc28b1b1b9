package dev.gangway.bridge;

import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Appends batches to an input topic, each only if its partition still ends at the expected offset. KafkaProducer cannot
 * send such a batch, so this class builds the requests. It never retries.
 */
final class ConditionalAppender implements AutoCloseable {
    private final TopicDescription topic;
    private final Map<TopicPartition, Long> endOffsets;
    private final BrokerClient client;
    private long clockOffsetMs;

    ConditionalAppender(Endpoint target, TopicDescription topic, Map<TopicPartition, Long> endOffsets) {
        this.topic = topic;
        this.endOffsets = new HashMap<>(endOffsets);
        client = new BrokerClient(target, Integer.MAX_VALUE);
    }

    /** Modifies the batches' headers, and returns once all are committed. After an exception, any of them may be. */
    void appendBatches(Map<Integer, MemoryRecords> batches) {
        batches.forEach(this::setExpectedOffset);
        sendBatches(batches);
    }

    /** Appends {@code fence} unconditionally, so that the next append of each partition's writer is refused. */
    void fenceWriters(List<TopicPartition> partitions, SimpleRecord fence) {
        sendBatches(partitions.stream()
                .collect(Collectors.toMap(
                        TopicPartition::partition, partition -> MemoryRecords.withRecords(Compression.NONE, fence))));
    }

    private void sendBatches(Map<Integer, MemoryRecords> batches) {
        Map<Node, List<PartitionProduceData>> batchesByLeader = new HashMap<>();
        batches.forEach((partition, records) -> batchesByLeader
                .computeIfAbsent(BrokerClient.findLeader(topic, partition), leader -> new ArrayList<>())
                .add(new PartitionProduceData().setIndex(partition).setRecords(records)));
        Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
        batchesByLeader.forEach((leader, leaderBatches) -> requests.put(leader, createRequest(leaderBatches)));
        client.sendRequests(requests, ProduceResponse.class).forEach(response -> applyResponse(response, batches));
    }

    /** A lower bound of the log's clock at {@code monotonicTimeMs}, whatever this host's wall clock. Requires an append. */
    long convertToLogClock(long monotonicTimeMs) {
        return monotonicTimeMs + clockOffsetMs;
    }

    private void setExpectedOffset(int partition, MemoryRecords records) {
        long endOffset = endOffsets.getOrDefault(new TopicPartition(topic.name(), partition), 0L);
        ByteBuf batch = Unpooled.wrappedBuffer(records.buffer());
        batch.setLong(RecordBatches.BASE_OFFSET_OFFSET, endOffset);
        batch.setShort(RecordBatches.ATTRIBUTES_OFFSET, RecordBatches.EXPECTED_OFFSET_FLAG);
        batch.setInt(RecordBatches.CRC_OFFSET, RecordBatches.computeCrc(batch, 0));
    }

    private ProduceRequest.Builder createRequest(List<PartitionProduceData> batches) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(client.getTimeoutMs());
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic.name())
                        .setTopicId(topic.topicId())
                        .setPartitionData(batches));
        return ProduceRequest.builder(request);
    }

    private void applyResponse(ProduceResponse produced, Map<Integer, MemoryRecords> batches) {
        for (PartitionProduceResponse result :
                produced.data().responses().iterator().next().partitionResponses()) {
            Errors error = Errors.forCode(result.errorCode());
            if (error == Errors.OFFSET_OUT_OF_RANGE) {
                throw error.exception("another process has written to topic=" + topic.name());
            } else if (error != Errors.NONE) {
                throw error.exception(result.errorMessage());
            }
            // After an accepted loss, the base offset is above the former end.
            int recordCount = Objects.requireNonNull(batches.get(result.index()))
                    .buffer()
                    .getInt(RecordBatches.RECORD_COUNT_OFFSET);
            endOffsets.put(new TopicPartition(topic.name(), result.index()), result.baseOffset() + recordCount);
            clockOffsetMs = result.logAppendTimeMs() - SourceMonitor.getMonotonicTimeMs();
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
