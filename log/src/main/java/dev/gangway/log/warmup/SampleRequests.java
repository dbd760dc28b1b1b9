package dev.gangway.log.warmup;

import static dev.gangway.log.warmup.ScratchCluster.INPUT_TOPIC;
import static dev.gangway.log.warmup.ScratchCluster.OUTPUT_TOPIC;
import static dev.gangway.log.warmup.ScratchCluster.PARTITION_COUNT;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.RequestUtils;

/** Encodes the requests of producers, workers and a consumer. Rounds count from 0; round n writes the rows of time n. */
final class SampleRequests {
    static final int PRODUCER_COUNT = 4;
    static final int MEMBER_COUNT = 8;

    private static final int PARTITIONS_PER_MEMBER = PARTITION_COUNT / MEMBER_COUNT;
    private static final int RECORDS_PER_BATCH = 8;

    /** Real producers start after the warm-up, and code that was compiled without a new producer would be discarded. */
    private static final int ROUNDS_PER_PRODUCER = 20;

    private static final int VALUE_BYTES = 40;
    private static final int MAX_FETCH_BYTES = 1 << 20;
    private static final int FETCH_TIMEOUT_MS = 10_000;

    private final ByteBufAllocator allocator;
    private final ByteBuf template;

    SampleRequests(ByteBufAllocator allocator) {
        this.allocator = allocator;
        SimpleRecord[] records = new SimpleRecord[RECORDS_PER_BATCH];
        Arrays.setAll(records, index -> new SimpleRecord(index, new byte[VALUE_BYTES]));
        template =
                Unpooled.wrappedBuffer(MemoryRecords.withIdempotentRecords(Compression.NONE, 0, (short) 0, 0, records)
                        .buffer());
    }

    /** The size of the rows of one round. */
    int getOutputBytes() {
        return PARTITION_COUNT * template.readableBytes();
    }

    /** What a Kafka client sends before its first batch. */
    List<ByteBuf> encodeHandshake() {
        return List.of(
                encodeKafkaRequest(new ApiVersionsRequestData()),
                encodeKafkaRequest(new MetadataRequestData().setTopics(null)),
                encodeKafkaRequest(new InitProducerIdRequestData().setTransactionalId(null)));
    }

    ByteBuf encodeProduce(int round, int producerIndex) {
        long producerId = (long) round / ROUNDS_PER_PRODUCER * PRODUCER_COUNT + producerIndex;
        ByteBuf batch = createBatch(producerId, round);
        var topic = new ProduceRequestData.TopicProduceData().setTopicId(createUuid(INPUT_TOPIC));
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            topic.partitionData()
                    .add(new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition)
                            .setRecords(MemoryRecords.readableRecords(batch.nioBuffer())));
        }
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(topic);
        return encodeKafkaRequest(request);
    }

    /** Waits for the rows of {@code round}. */
    ByteBuf encodeKafkaFetch(int round) {
        var topic = new FetchRequestData.FetchTopic().setTopicId(createUuid(OUTPUT_TOPIC));
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            topic.partitions()
                    .add(new FetchRequestData.FetchPartition()
                            .setPartition(partition)
                            .setFetchOffset((long) round * RECORDS_PER_BATCH)
                            .setPartitionMaxBytes(MAX_FETCH_BYTES));
        }
        return encodeKafkaRequest(new FetchRequestData()
                .setMinBytes(getOutputBytes())
                .setMaxWaitMs(FETCH_TIMEOUT_MS)
                .setTopics(List.of(topic)));
    }

    /** Reads the input of the previous round, and fails unless its batches were appended. */
    ByteBuf encodeFetchInput(int round, int memberIndex, long clockMs) {
        long offset = (long) Math.max(0, round - 1) * PRODUCER_COUNT * RECORDS_PER_BATCH;
        List<LogRequest.InputPosition> positions = streamPartitions(memberIndex)
                .mapToObj(partition -> new LogRequest.InputPosition(partition, offset, clockMs, MAX_FETCH_BYTES))
                .toList();
        return LogRequest.CODEC.encodeMessage(
                allocator,
                new LogRequest.FetchInput(round, INPUT_TOPIC.id(), INPUT_TOPIC.id(), 1, 0, 0, 0, false, positions));
    }

    /** Reads the member's first partition as a standby reads a changelog. */
    ByteBuf encodeFetchChangelog(int round, int memberIndex) {
        int topicId = OUTPUT_TOPIC.id();
        int partition = memberIndex * PARTITIONS_PER_MEMBER;
        return LogRequest.CODEC.encodeMessage(
                allocator,
                new LogRequest.FetchChangelog(round, topicId, topicId, partition, 1, round - 2, 0, MAX_FETCH_BYTES));
    }

    ByteBuf encodeAppend(int round, int memberIndex) {
        int topicId = OUTPUT_TOPIC.id();
        ByteBuf batch = createBatch(-1, round);
        OutputPosition start = OutputPosition.atTime(round);
        List<LogRequest.Range> ranges = streamPartitions(memberIndex)
                .mapToObj(partition -> new LogRequest.Range(
                        topicId,
                        partition,
                        round == 0 ? OutputPosition.MIN : start,
                        start,
                        OutputPosition.atTime(round + 1),
                        batch.readableBytes()))
                .toList();
        ByteBuf frame = LogRequest.CODEC.encodeMessage(
                allocator, new LogRequest.Append(round, topicId, ScratchCluster.FENCE, ranges));
        ranges.forEach(range -> frame.writeBytes(batch, 0, batch.readableBytes()));
        return frame;
    }

    private static IntStream streamPartitions(int memberIndex) {
        return IntStream.range(memberIndex * PARTITIONS_PER_MEMBER, (memberIndex + 1) * PARTITIONS_PER_MEMBER);
    }

    /** The result is valid until the next call. */
    private ByteBuf createBatch(long producerId, int round) {
        template.setLong(RecordBatches.PRODUCER_ID_OFFSET, producerId)
                .setInt(RecordBatches.BASE_SEQUENCE_OFFSET, round % ROUNDS_PER_PRODUCER * RECORDS_PER_BATCH)
                .setLong(RecordBatches.MAX_TIMESTAMP_OFFSET, round);
        return template.setInt(RecordBatches.CRC_OFFSET, RecordBatches.computeCrc(template, 0));
    }

    private static ByteBuf encodeKafkaRequest(ApiMessage body) {
        short version = ApiKeys.forId(body.apiKey()).latestVersion(false);
        RequestHeaderData header =
                new RequestHeaderData().setRequestApiKey(body.apiKey()).setRequestApiVersion(version);
        short headerVersion = ApiKeys.forId(body.apiKey()).requestHeaderVersion(version);
        return Unpooled.wrappedBuffer(RequestUtils.serialize(header, headerVersion, body, version));
    }

    private static Uuid createUuid(TopicInfo topic) {
        return ClusterView.createTopicUuid(ScratchCluster.CLUSTER_ID, topic.id());
    }
}
