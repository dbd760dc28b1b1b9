package dev.gangway.testsupport;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A broker on the loopback interface with its own view of the only partition of {@link #TOPIC}. Every fetch is out of range. */
public final class FakeKafkaBroker implements AutoCloseable {
    public static final String TOPIC = "source";
    public static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final List<ApiKeys> APIS = List.of(
            ApiKeys.API_VERSIONS,
            ApiKeys.DESCRIBE_CLUSTER,
            ApiKeys.METADATA,
            ApiKeys.LIST_OFFSETS,
            ApiKeys.OFFSET_FOR_LEADER_EPOCH,
            ApiKeys.DESCRIBE_CONFIGS,
            ApiKeys.DESCRIBE_PRODUCERS,
            ApiKeys.FETCH);

    /** The first broker of {@code isr} is the leader. {@code epochEnds} has the end offset of each leader epoch so far. */
    private record View(List<FakeKafkaBroker> isr, List<Long> epochEnds) {
        int getLeaderEpoch() {
            return epochEnds.size() - 1;
        }
    }

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final AtomicInteger epochQueryCount = new AtomicInteger();
    private final int id = server.getLocalPort();
    private final String host = server.getInetAddress().getHostAddress();
    private volatile View view = new View(List.of(this), List.of(0L));

    private volatile List<FakeKafkaBroker> outOfSyncReplicas = List.of();

    private volatile List<FakeKafkaBroker> fencedBrokers = List.of();

    private volatile List<FakeKafkaBroker> otherBrokers = List.of();

    private volatile int minInSyncReplicas = 1;

    private volatile boolean hasTransactionalProducer;

    private volatile @Nullable CountDownLatch fencedQueries;

    private volatile boolean ignoresNewConnections;

    private volatile Consumer<ApiMessage> responseEditor = response -> {};

    private volatile long handshakeDelayMs;

    public FakeKafkaBroker() throws IOException {
        var unused = executor.submit(this::acceptConnections);
    }

    public String getAddress() {
        return host + ":" + id;
    }

    public void setView(List<FakeKafkaBroker> isr, Long... epochEnds) {
        view = new View(isr, List.of(epochEnds));
    }

    /** The view has these replicas too, but not their addresses, as for brokers that are down. */
    public void setOutOfSyncReplicas(FakeKafkaBroker... replicas) {
        outOfSyncReplicas = List.of(replicas);
    }

    /** {@code DescribeCluster} returns the addresses of these brokers on request. */
    public void setFencedBrokers(FakeKafkaBroker... brokers) {
        fencedBrokers = List.of(brokers);
    }

    /** {@code DescribeCluster} also lists these brokers, which have no replica of the topic. */
    public void setOtherBrokers(FakeKafkaBroker... brokers) {
        otherBrokers = List.of(brokers);
    }

    public void setMinInSyncReplicas(int count) {
        minInSyncReplicas = count;
    }

    /** The partition's only producer has written a transaction, instead of being only idempotent. */
    public void enableTransactionalProducer() {
        hasTransactionalProducer = true;
    }

    /** Fences every leader epoch from now on, whatever the view, and returns after {@code queryCount} queries. */
    public void awaitFencedQueries(int queryCount) throws InterruptedException {
        CountDownLatch latch = new CountDownLatch(queryCount);
        fencedQueries = latch;
        latch.await();
    }

    public int getConnectionCount() {
        return sockets.size();
    }

    public int getEpochQueryCount() {
        return epochQueryCount.get();
    }

    public void resetEpochQueryCount() {
        epochQueryCount.set(0);
    }

    public void stopFencing() {
        fencedQueries = null;
    }

    /** New connections are read to their end and get no response, as from a proxy in front of a paused broker. */
    public void ignoreNewConnections() {
        ignoresNewConnections = true;
    }

    /** {@code editor} may change each response before it is sent. */
    public void setResponseEditor(Consumer<ApiMessage> editor) {
        responseEditor = editor;
    }

    /** Delays the first response of each new connection. */
    public void setHandshakeDelayMs(long delayMs) {
        handshakeDelayMs = delayMs;
    }

    private Void acceptConnections() throws IOException {
        while (true) {
            Socket socket = server.accept();
            sockets.add(socket);
            var unused = executor.submit(() -> serveRequests(socket));
        }
    }

    private Void serveRequests(Socket socket) throws IOException, InterruptedException {
        try (socket) {
            socket.setTcpNoDelay(true);
            DataInputStream input = new DataInputStream(socket.getInputStream());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            Thread.sleep(handshakeDelayMs);
            if (ignoresNewConnections) {
                var unused = input.readAllBytes();
            }
            while (true) {
                ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
                RequestHeader header = RequestHeader.parse(frame);
                ApiMessage request = AbstractRequest.parseRequest(
                                header.apiKey(), header.apiVersion(), new ByteBufferAccessor(frame))
                        .request
                        .data();
                ApiMessage message = createResponse(header.apiKey(), request);
                responseEditor.accept(message);
                ByteBuffer response = RequestUtils.serialize(
                        header.toResponseHeader().data(),
                        header.toResponseHeader().headerVersion(),
                        message,
                        header.apiVersion());
                output.writeInt(response.remaining());
                output.write(Utils.toArray(response));
            }
        }
    }

    private ApiMessage createResponse(ApiKeys key, ApiMessage request) {
        return switch (key) {
            case API_VERSIONS -> describeVersions();
            case DESCRIBE_CLUSTER -> describeCluster((DescribeClusterRequestData) request);
            case METADATA -> describeTopic();
            case LIST_OFFSETS -> listOffsets((ListOffsetsRequestData) request);
            case OFFSET_FOR_LEADER_EPOCH -> findEpochEnd((OffsetForLeaderEpochRequestData) request);
            case DESCRIBE_CONFIGS -> describeConfig();
            case DESCRIBE_PRODUCERS -> describeProducers();
            default ->
                new FetchResponseData()
                        .setResponses(List.of(new FetchableTopicResponse()
                                .setTopicId(TOPIC_ID)
                                .setPartitions(List.of(new PartitionData()
                                        .setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code())
                                        .setRecords(MemoryRecords.EMPTY)))));
        };
    }

    private ApiMessage describeConfig() {
        DescribeConfigsResult result = new DescribeConfigsResult()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC);
        for (String entry : List.of(
                "cleanup.policy=delete",
                "message.timestamp.type=CreateTime",
                "retention.ms=1000",
                "min.insync.replicas=" + minInSyncReplicas)) {
            String[] parts = entry.split("=", 2);
            result.configs()
                    .add(new DescribeConfigsResourceResult()
                            .setName(parts[0])
                            .setValue(parts[1])
                            .setConfigSource((byte) 1));
        }
        return new DescribeConfigsResponseData().setResults(List.of(result));
    }

    private ApiMessage describeProducers() {
        var producer = new DescribeProducersResponseData.ProducerState()
                .setCoordinatorEpoch(hasTransactionalProducer ? 0 : -1);
        return new DescribeProducersResponseData()
                .setTopics(List.of(new DescribeProducersResponseData.TopicResponse()
                        .setName(TOPIC)
                        .setPartitions(List.of(new DescribeProducersResponseData.PartitionResponse()
                                .setActiveProducers(List.of(producer))))));
    }

    private static ApiMessage describeVersions() {
        ApiVersionsResponseData response = new ApiVersionsResponseData();
        APIS.forEach(key -> response.apiKeys().add(key.toApiVersion(false).orElseThrow()));
        return response;
    }

    private ApiMessage describeCluster(DescribeClusterRequestData request) {
        DescribeClusterResponseData response = new DescribeClusterResponseData();
        Stream.of(view.isr, otherBrokers, request.includeFencedBrokers() ? fencedBrokers : List.<FakeKafkaBroker>of())
                .flatMap(List::stream)
                .forEach(broker -> response.brokers()
                        .add(new DescribeClusterBroker()
                                .setBrokerId(broker.id)
                                .setHost(host)
                                .setPort(broker.id)));
        return response;
    }

    private ApiMessage describeTopic() {
        MetadataResponseData response = new MetadataResponseData().setClusterId("cluster");
        view.isr.forEach(broker -> response.brokers()
                .add(new MetadataResponseBroker()
                        .setNodeId(broker.id)
                        .setHost(host)
                        .setPort(broker.id)));
        List<Integer> ids = view.isr.stream().map(broker -> broker.id).toList();
        response.topics()
                .add(new MetadataResponseTopic()
                        .setName(TOPIC)
                        .setTopicId(TOPIC_ID)
                        .setPartitions(List.of(new MetadataResponsePartition()
                                .setLeaderId(ids.get(0))
                                .setLeaderEpoch(view.getLeaderEpoch())
                                .setReplicaNodes(Stream.concat(
                                                ids.stream(),
                                                outOfSyncReplicas.stream().map(broker -> broker.id))
                                        .distinct()
                                        .toList())
                                .setIsrNodes(ids))));
        return response;
    }

    private ApiMessage listOffsets(ListOffsetsRequestData request) {
        boolean isEarliest =
                request.topics().get(0).partitions().get(0).timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP;
        return new ListOffsetsResponseData()
                .setTopics(List.of(new ListOffsetsTopicResponse()
                        .setName(TOPIC)
                        .setPartitions(List.of(new ListOffsetsPartitionResponse()
                                .setOffset(isEarliest ? 0 : view.epochEnds.get(view.getLeaderEpoch()))
                                .setLeaderEpoch(isEarliest ? 0 : view.getLeaderEpoch())))));
    }

    /** Checks the epoch before the role, as Kafka does. */
    private ApiMessage findEpochEnd(OffsetForLeaderEpochRequestData request) {
        OffsetForLeaderPartition query =
                request.topics().iterator().next().partitions().get(0);
        epochQueryCount.incrementAndGet();
        EpochEndOffset end = new EpochEndOffset();
        CountDownLatch latch = fencedQueries;
        if (latch != null) {
            latch.countDown();
        }
        if (latch != null || query.currentLeaderEpoch() < view.getLeaderEpoch()) {
            end.setErrorCode(Errors.FENCED_LEADER_EPOCH.code());
        } else if (query.currentLeaderEpoch() > view.getLeaderEpoch()) {
            end.setErrorCode(Errors.UNKNOWN_LEADER_EPOCH.code());
        } else if (view.isr.get(0).id != id) {
            end.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        } else if (query.leaderEpoch() <= view.getLeaderEpoch()) {
            end.setLeaderEpoch(query.leaderEpoch()).setEndOffset(view.epochEnds.get(query.leaderEpoch()));
        }
        OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
        response.topics().add(new OffsetForLeaderTopicResult().setTopic(TOPIC).setPartitions(List.of(end)));
        return response;
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        executor.shutdownNow();
    }
}
