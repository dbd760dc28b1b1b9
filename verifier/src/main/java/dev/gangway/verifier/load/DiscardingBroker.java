package dev.gangway.verifier.load;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loopback Kafka endpoint with one topic that acknowledges and discards every record. Producing to it compiles the
 * whole send path of the stock client without writing to the system under test.
 */
final class DiscardingBroker implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiscardingBroker.class);
    private static final int PARTITION_COUNT = 150;
    private static final Uuid TOPIC_ID = new Uuid(1, 2);

    private final String topic;
    private final ServerSocket serverSocket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final AtomicLongArray endOffsets = new AtomicLongArray(PARTITION_COUNT);
    private final AtomicLong nextProducerId = new AtomicLong();

    DiscardingBroker(String topic) throws IOException {
        this.topic = topic;
        executor.execute(this::serveNextConnection);
    }

    String getAddress() {
        return serverSocket.getInetAddress().getHostAddress() + ":" + serverSocket.getLocalPort();
    }

    private void serveNextConnection() {
        try (Socket socket = serverSocket.accept()) {
            executor.execute(this::serveNextConnection);
            socket.setTcpNoDelay(true);
            DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            while (true) {
                ByteBuffer request = ByteBuffer.wrap(input.readNBytes(input.readInt()));
                RequestHeader header = RequestHeader.parse(request);
                ResponseHeader responseHeader = header.toResponseHeader();
                ByteBuffer response = RequestUtils.serialize(
                        responseHeader.data(),
                        responseHeader.headerVersion(),
                        createResponse(header, request),
                        header.apiVersion());
                ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + response.remaining());
                socket.getOutputStream()
                        .write(frame.putInt(response.remaining()).put(response).array());
            }
        } catch (IOException e) {
            LOGGER.debug("warm-up connection closed", e);
        }
    }

    private ApiMessage createResponse(RequestHeader header, ByteBuffer body) throws IOException {
        return switch (header.apiKey()) {
            case API_VERSIONS ->
                new ApiVersionsResponseData()
                        .setApiKeys(ApiVersionsResponse.filterApis(ApiMessageType.ListenerType.BROKER, false, false));
            case METADATA -> createMetadata();
            case INIT_PRODUCER_ID -> new InitProducerIdResponseData().setProducerId(nextProducerId.incrementAndGet());
            case PRODUCE ->
                acknowledgeBatches(new ProduceRequestData(new ByteBufferAccessor(body), header.apiVersion()));
            default -> throw new IOException("unsupported apiKey=" + header.apiKey());
        };
    }

    private MetadataResponseData createMetadata() {
        var topicMetadata =
                new MetadataResponseData.MetadataResponseTopic().setName(topic).setTopicId(TOPIC_ID);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            topicMetadata
                    .partitions()
                    .add(new MetadataResponseData.MetadataResponsePartition().setPartitionIndex(partition));
        }
        MetadataResponseData metadata = new MetadataResponseData();
        metadata.topics().add(topicMetadata);
        metadata.brokers()
                .add(new MetadataResponseData.MetadataResponseBroker()
                        .setHost(serverSocket.getInetAddress().getHostAddress())
                        .setPort(serverSocket.getLocalPort()));
        return metadata;
    }

    private ProduceResponseData acknowledgeBatches(ProduceRequestData request) {
        var topicResponse =
                new ProduceResponseData.TopicProduceResponse().setName(topic).setTopicId(TOPIC_ID);
        for (var partition : request.topicData().iterator().next().partitionData()) {
            long recordCount =
                    ((MemoryRecords) partition.records()).firstBatch().lastOffset() + 1;
            topicResponse
                    .partitionResponses()
                    .add(new ProduceResponseData.PartitionProduceResponse()
                            .setIndex(partition.index())
                            .setBaseOffset(endOffsets.getAndAdd(partition.index(), recordCount))
                            .setLogAppendTimeMs(System.currentTimeMillis()));
        }
        ProduceResponseData response = new ProduceResponseData();
        response.responses().add(topicResponse);
        return response;
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
        executor.shutdown();
    }
}
