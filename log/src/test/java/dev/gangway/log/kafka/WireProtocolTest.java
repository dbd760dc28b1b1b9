package dev.gangway.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordering, waiting, limits and garbage, in the simulation. An exception that escapes the endpoint fails the test. */
class WireProtocolTest {
    private static final Address ADDRESS = new Address("log", 9092);
    private static final int PARTITION_COUNT = 600;
    private static final Uuid TOPIC_UUID = ClusterView.createTopicUuid("test-cluster", 1);
    private static final List<ApiMessage> VALID_REQUESTS = createValidRequests();

    private final Simulator simulator = new Simulator(1);
    private final InMemoryCluster cluster = new InMemoryCluster();
    private final Environment clientEnvironment =
            simulator.addHost("client").start().createEnvironment();

    @BeforeEach
    void startEndpoint() {
        Environment environment = simulator.addHost("log").start().createEnvironment();
        new KafkaEndpoint("log", ADDRESS, environment, cluster.addNode("log", ADDRESS, environment.loop())).start();
        cluster.addTopic("events", TopicKind.INPUT, PARTITION_COUNT, 1000);
    }

    /** The error message of the fake coordinator repeats the name, and so exceeds the limit of a string. */
    @Test
    void unencodableResponseClosesOnlyItsConnection() {
        RawClient client = connectClient();
        RawClient otherClient = connectClient();
        DescribeConfigsRequestData.DescribeConfigsResource resource =
                new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName("job:" + "x".repeat(Short.MAX_VALUE - 4));

        client.sendRequest(new DescribeConfigsRequestData().setResources(List.of(resource)), 2);
        simulator.runUntil(client::isClosed, Duration.ofSeconds(10));
        assertThat(client.getResponseCount()).isZero();

        otherClient.sendRequest(new MetadataRequestData().setTopics(null), 12);
        waitForResponses(otherClient, 1);
        assertThat(otherClient.takeResponse(MetadataResponseData.class).topics())
                .hasSize(1);
    }

    @Test
    void refusalsNameTheNextLeaderWithAHigherEpoch() {
        RawClient client = connectClient();
        client.sendRequest(new MetadataRequestData().setTopics(null), 12);
        client.sendRequest(createFetch(), 16);
        waitForResponses(client, 1);
        int previousEpoch = client.takeResponse(MetadataResponseData.class)
                .topics()
                .find("events")
                .partitions()
                .get(0)
                .leaderEpoch();
        assertThat(previousEpoch).isNotNegative();

        simulator.runFor(Duration.ofMillis(10));
        cluster.addNode("next", new Address("next", 9093), clientEnvironment.loop());
        cluster.setAlive(0, false);
        waitForResponses(client, 1);
        FetchResponseData fetched = client.takeResponse(FetchResponseData.class);
        assertThat(fetched.nodeEndpoints().find(1).port()).isEqualTo(9093);
        assertThat(fetched.responses().get(0).partitions()).allSatisfy(partition -> {
            assertThat(partition.currentLeader().leaderId()).isEqualTo(1);
            assertThat(partition.currentLeader().leaderEpoch()).isGreaterThan(previousEpoch);
        });

        client.sendRequest(createProduce(-1, 0, 10), 10);
        waitForResponses(client, 1);
        ProduceResponseData produced = client.takeResponse(ProduceResponseData.class);
        assertThat(produced.nodeEndpoints().find(1).host()).isEqualTo("next");
        ProduceResponseData.LeaderIdAndEpoch hint = produced.responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0)
                .currentLeader();
        assertThat(hint.leaderId()).isEqualTo(1);
        assertThat(hint.leaderEpoch()).isGreaterThan(previousEpoch);

        client.sendRequest(createProduce(-1, 0, 10), 9);
        client.sendRequest(createFetch(), 11);
        waitForResponses(client, 2);
        assertThat(client.takeResponse(ProduceResponseData.class).nodeEndpoints())
                .isEmpty();
        assertThat(client.takeResponse(FetchResponseData.class).nodeEndpoints()).isEmpty();
    }

    @Test
    void backlogIsReadInSmallPacedResponsesOnlyWhileTheNodeHasLiveTraffic() {
        RawClient liveClient = connectClient();
        for (int index = 0; index < 160; index++) {
            liveClient.sendRequest(createProduce(-1, index % 8, 50_000), 8);
        }
        waitForResponses(liveClient, 160);
        cluster.backlogEndOffset = 19;
        RawClient reader = connectClient();
        reader.sendRequest(createFetch(), 11);
        waitForResponses(reader, 1);
        assertThat(sumRecordBytes(reader.takeResponse(FetchResponseData.class))).isGreaterThan(4 << 20);

        cluster.appendBytesPerSecond = 1;
        List<RawClient> readers = Stream.generate(this::connectClient).limit(40).toList();
        readers.forEach(client -> client.sendRequest(createFetch(), 11));
        FetchRequestData liveFetch = createFetch();
        liveFetch.topics().get(0).partitions().subList(0, 8).forEach(partition -> partition.setFetchOffset(19));
        simulator.runFor(Duration.ofMillis(5));
        liveClient.sendRequest(liveFetch, 11);
        waitForResponses(liveClient, 161);
        assertThat(readers.stream().mapToInt(RawClient::getResponseCount).sum()).isLessThan(4);

        Set<Integer> readPartitions = new TreeSet<>();
        for (RawClient client : readers) {
            waitForResponses(client, 1);
            FetchResponseData response = client.takeResponse(FetchResponseData.class);
            assertThat(sumRecordBytes(response)).isBetween(400 << 10, 512 << 10);
            response.responses().get(0).partitions().stream()
                    .filter(partition -> FetchResponse.recordsSize(partition) > 0)
                    .forEach(partition -> readPartitions.add(partition.partitionIndex()));
        }
        assertThat(readPartitions).hasSize(8);
    }

    private static int sumRecordBytes(FetchResponseData response) {
        return response.responses().get(0).partitions().stream()
                .mapToInt(FetchResponse::recordsSize)
                .sum();
    }

    @Test
    void answersPipelinedRequestsInOrder() {
        RawClient client = connectClient();
        for (int index = 0; index < 3000; index++) {
            client.sendRequest(createProduce(-1, 0, 10), 8);
        }
        client.sendRequest(new MetadataRequestData(), 8);
        waitForResponses(client, 3001);
        for (int index = 0; index < 3000; index++) {
            ProduceResponseData response = client.takeResponse(ProduceResponseData.class);
            assertThat(response.responses()
                            .iterator()
                            .next()
                            .partitionResponses()
                            .get(0)
                            .baseOffset())
                    .isEqualTo(index);
        }
        assertThat(client.takeResponse(MetadataResponseData.class).brokers()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "true, 300"})
    void delaysMetadataUntilTheFailoverEndsOrForALimitedTime(boolean stillFailingOver, long expectedDelayMs) {
        RawClient client = connectClient();
        cluster.failingOver = true;
        client.sendRequest(
                new MetadataRequestData()
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("events"))),
                8);
        simulator.runFor(Duration.ofMillis(500));
        assertThat(client.getResponseCount()).isZero();

        cluster.failingOver = stillFailingOver;
        simulator.runFor(Duration.ofMillis(expectedDelayMs));
        assertThat(client.takeResponse(MetadataResponseData.class).topics()).hasSize(1);
    }

    @Test
    void closesClientConnectionsAfterANetworkPartition() {
        RawClient client = connectClient();
        simulator.runFor(Duration.ofMillis(100));
        assertThat(client.isClosed()).isFalse();

        cluster.rejoinListeners.forEach(Runnable::run);
        simulator.runFor(Duration.ofMillis(100));
        assertThat(client.isClosed()).isTrue();
    }

    @Test
    void disconnectsAProducerWhoseMetadataHasNoTopicId() {
        RawClient producer = connectClient();
        ProduceRequestData request = createProduce(-1, 0, 10);
        request.topicData().forEach(topic -> topic.setTopicId(Uuid.ZERO_UUID));
        producer.sendRequest(request, 13);
        simulator.runUntil(producer::isClosed, Duration.ofSeconds(1));
        assertThat(producer.getResponseCount()).isZero();
        assertThat(cluster.getStoredCodecIds()).isEmpty();
        assertThat(cluster.getAbortReasons()).containsExactly(PartitionService.AbortReason.STALE_METADATA);
    }

    @Test
    void appendsEverythingThatWasSentWithoutAcksBeforeTheClose() {
        RawClient producer = connectClient();
        producer.sendRequest(new MetadataRequestData(), 8);
        waitForResponses(producer, 1);
        for (int index = 0; index < 3000; index++) {
            producer.sendRequest(createProduce(0, 0, 10), 8);
        }
        producer.connection.close();
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getStoredCodecIds()).hasSize(3000);
        assertThat(cluster.getProducerCloses()).hasSize(1);
    }

    @Test
    void reportsTheCloseOfAClientThatEndsInItsHandshake() {
        RawClient client = connectClient();
        client.sendRequest(new ApiVersionsRequestData(), 0);
        waitForResponses(client, 1);
        client.connection.close();
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getClientCloseCount()).isOne();
        assertThat(cluster.getProducerCloses()).isEmpty();
    }

    @Test
    void longPollReadsOnlyThePartitionThatReceivedData() {
        RawClient consumer = connectClient();
        consumer.sendRequest(createFetch(), 11);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(consumer.getResponseCount()).isZero();
        connectClient().sendRequest(createProduce(-1, 599, 10), 8);
        waitForResponses(consumer, 1);
        assertThat(consumer.takeResponse(FetchResponseData.class)
                        .responses()
                        .get(0)
                        .partitions())
                .hasSize(PARTITION_COUNT)
                .filteredOn(partition -> partition.records().sizeInBytes() > 0)
                .singleElement()
                .matches(partition -> partition.partitionIndex() == 599 && partition.lastStableOffset() == 1);
        assertThat(cluster.getReadCount()).isEqualTo(1);
    }

    @Test
    void longPollEndsForAMetadataRequestBehindIt() {
        RawClient consumer = connectClient();
        consumer.sendRequest(createFetch(), 11);
        consumer.sendRequest(new MetadataRequestData(), 8);
        waitForResponses(consumer, 2);
        assertThat(consumer.takeResponse(FetchResponseData.class).errorCode()).isZero();
    }

    @Test
    void fetchReturnsTheFirstBatchWhateverItsLimit() {
        RawClient client = connectClient();
        client.sendRequest(createProduce(-1, 1, 100_000), 8);
        client.sendRequest(createProduce(-1, 2, 100_000), 8);
        client.sendRequest(createFetch().setMaxBytes(1), 11);
        waitForResponses(client, 3);
        client.takeResponse(ProduceResponseData.class);
        client.takeResponse(ProduceResponseData.class);
        assertThat(client.takeResponse(FetchResponseData.class)
                        .responses()
                        .get(0)
                        .partitions())
                .filteredOn(partition -> partition.records().sizeInBytes() > 100_000)
                .hasSize(1);
    }

    @Test
    void stopsServingAClientThatDoesNotReadItsResponses() {
        RawClient client = connectClient();
        client.sendRequest(createProduce(-1, 0, 500_000), 8);
        waitForResponses(client, 1);
        client.connection.setReadEnabled(false);
        for (int index = 0; index < 100; index++) {
            client.sendRequest(createFetch(), 11);
        }
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getReadCount()).isLessThan(30);
        client.connection.setReadEnabled(true);
        waitForResponses(client, 101);
    }

    @Test
    void boundsTheResponsesOfAllClientsAndDisconnectsThoseThatDoNotRead() {
        RawClient producer = connectClient();
        for (int partition = 0; partition < 8; partition++) {
            sendAndReceive(producer, createProduce(-1, partition, 1_000_000), 8, ProduceResponseData.class);
        }
        List<RawClient> stalledClients =
                Stream.generate(this::connectClient).limit(100).toList();
        for (RawClient client : stalledClients) {
            client.connection.setReadEnabled(false);
            client.sendRequest(createFetch(), 11);
        }
        simulator.runFor(Duration.ofMillis(500));
        assertThat(cluster.getReadCount()).isLessThan(300);

        assertThat(sendAndReceive(connectClient(), createFetch(), 11, FetchResponseData.class)
                        .responses()
                        .get(0)
                        .partitions())
                .filteredOn(partition -> partition.records().sizeInBytes() > 0)
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsTheCloseOfAStalledConsumerOnlyIfItHasProduced(boolean hasProduced) {
        RawClient producer = connectClient();
        sendAndReceive(producer, createProduce(-1, 0, 10), 8, ProduceResponseData.class);
        for (int index = 0; index < 40; index++) {
            cluster.addTopic("large-" + index, TopicKind.INPUT, 4096, 1000);
        }
        for (int count = 0; count < 41; count++) {
            RawClient client = count == 0 && hasProduced ? producer : connectClient();
            sendAndReceive(client, createFetch(), 11, FetchResponseData.class);
            client.connection.setReadEnabled(false);
            client.sendRequest(new MetadataRequestData().setTopics(null), 8);
        }
        simulator.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getClientCloseCount()).isGreaterThan(1);
        assertThat(cluster.getAbortReasons())
                .isEqualTo(hasProduced ? List.of(PartitionService.AbortReason.OVERLOAD) : List.of());
    }

    @Test
    void boundsTheReadsOfLookupsByTime() {
        appendLargeBatches(40);
        List<ListOffsetsRequestData.ListOffsetsPartition> partitions = IntStream.range(0, 40)
                .mapToObj(index -> new ListOffsetsRequestData.ListOffsetsPartition()
                        .setPartitionIndex(index)
                        .setTimestamp(index % 2 == 0 ? 0 : ListOffsetsRequest.MAX_TIMESTAMP))
                .toList();
        ListOffsetsRequestData request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName("events")
                        .setPartitions(partitions)));
        List<RawClient> clients = Stream.generate(this::connectClient).limit(24).toList();
        clients.forEach(client -> client.sendRequest(request, 7));

        for (RawClient client : clients) {
            waitForResponses(client, 1);
            assertThat(client.takeResponse(ListOffsetsResponseData.class)
                            .topics()
                            .get(0)
                            .partitions())
                    .hasSize(40)
                    .allMatch(partition -> partition.errorCode() == 0 && partition.offset() == 0);
        }
        assertThat(cluster.getMaxRunningReadBytes()).isLessThan(160 << 20);
    }

    @Test
    void boundsTheReadsOfFetchesWhoseBatchesExceedTheirShare() {
        appendLargeBatches(40);
        List<RawClient> clients = Stream.generate(this::connectClient).limit(12).toList();
        clients.forEach(client -> client.sendRequest(createFetch(), 11));

        clients.forEach(client -> waitForResponses(client, 1));

        assertThat(cluster.getMaxRunningReadBytes()).isLessThan(128 << 20);
    }

    @Test
    void boundsTheReadsOfFetchesWhoseLimitIsBelowOneBatch() {
        appendLargeBatches(1);
        List<RawClient> clients =
                Stream.generate(this::connectClient).limit(160).toList();
        clients.forEach(client -> client.sendRequest(createFetch().setMaxBytes(1), 11));

        clients.forEach(client -> waitForResponses(client, 1));

        assertThat(cluster.getMaxRunningReadBytes()).isLessThan(128 << 20);
    }

    private void appendLargeBatches(int partitionCount) {
        RawClient producer = connectClient();
        for (int partition = 0; partition < partitionCount; partition++) {
            sendAndReceive(producer, createProduce(-1, partition, 900_000), 8, ProduceResponseData.class);
        }
        cluster.readDelayNs = Duration.ofMillis(20).toNanos();
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void livePartitionDoesNotStarveABacklogUnderASmallFetchLimit(long appendBytesPerSecond) {
        RawClient client = connectClient();
        for (int index = 0; index < 4; index++) {
            sendAndReceive(client, createProduce(-1, index % 2, 1_000), 8, ProduceResponseData.class);
        }
        cluster.backlogEndOffset = 1;
        cluster.appendBytesPerSecond = appendBytesPerSecond;
        FetchRequestData fetch = createFetch().setMaxBytes(1_500);
        fetch.topics().get(0).partitions().get(1).setFetchOffset(1);

        Set<Integer> readPartitions = new TreeSet<>();
        for (int index = 0; index < 20; index++) {
            sendAndReceive(client, fetch, 11, FetchResponseData.class).responses().get(0).partitions().stream()
                    .filter(partition -> FetchResponse.recordsSize(partition) > 0)
                    .forEach(partition -> readPartitions.add(partition.partitionIndex()));
        }

        assertThat(readPartitions).containsExactly(0, 1);
    }

    @Test
    void firstFetchAfterTheLossOfAnotherNodeMakesTheClientRefreshItsMetadata() {
        RawClient client = connectClient();
        assertThat(fetchErrors(client)).isEmpty();
        cluster.addNode("other", new Address("other", 9092), clientEnvironment.loop());
        assertThat(fetchErrors(client)).isEmpty();

        cluster.setAlive(1, false);

        assertThat(fetchErrors(client)).containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(fetchErrors(client)).isEmpty();
        assertThat(fetchErrors(connectClient())).isEmpty();
    }

    /** Returns a client that has produced while broker 1 was alive. That broker has failed since. */
    private RawClient connectThroughFailure(String softwareName, String softwareVersion) {
        cluster.addNode("other", new Address("other", 9092), clientEnvironment.loop());
        RawClient client = connectClient(softwareName, softwareVersion);
        assertThat(produceForEndpoints(client)).isEmpty();
        cluster.setAlive(1, false);
        return client;
    }

    private RawClient connectClient(String softwareName, String softwareVersion) {
        RawClient client = connectClient();
        ApiVersionsRequestData request = new ApiVersionsRequestData()
                .setClientSoftwareName(softwareName)
                .setClientSoftwareVersion(softwareVersion);
        sendAndReceive(client, request, 3, ApiVersionsResponseData.class);
        return client;
    }

    private List<String> produceForEndpoints(RawClient client) {
        ProduceResponseData response = sendAndReceive(client, createProduce(-1, 0, 1), 10, ProduceResponseData.class);
        var result = response.responses().iterator().next().partitionResponses().get(0);
        assertThat(result.errorCode()).isZero();
        // librdkafka reads the endpoints only if a partition names its leader.
        assertThat(result.currentLeader().leaderId())
                .isEqualTo(response.nodeEndpoints().isEmpty() ? -1 : 0);
        return response.nodeEndpoints().stream()
                .map(endpoint -> endpoint.nodeId() + "@" + endpoint.host())
                .toList();
    }

    private List<String> listBrokers(RawClient client, int version) {
        return sendAndReceive(client, new MetadataRequestData(), version, MetadataResponseData.class).brokers().stream()
                .map(broker -> broker.nodeId() + "@" + broker.host())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"librdkafka, 2.13.2", "confluent-kafka-go, 2.8.0", "custom, 1.0-rdkafka-2.5.0"})
    void nextProduceResponseRedirectsAFailedBrokerOnce(String softwareName, String softwareVersion) {
        RawClient client = connectThroughFailure(softwareName, softwareVersion);

        assertThat(produceForEndpoints(client)).containsExactly("1@log", "0@log");
        assertThat(produceForEndpoints(client)).isEmpty();
        assertThat(produceForEndpoints(connectClient(softwareName, softwareVersion)))
                .containsExactly("1@log", "0@log");
    }

    /** ClickHouse's Kafka engine replaces both the name and the version of librdkafka. Each other row differs in one trait. */
    @ParameterizedTest(name = "correlationId={0} apiVersionsVersion={1} produceVersion={2}")
    @CsvSource({"1, 3, 10, true", "0, 3, 10, false", "1, 4, 10, false", "1, 3, 11, false"})
    void librdkafkaWithTheNameOfItsApplicationIsRedirected(
            int correlationId, int apiVersionsVersion, int produceVersion, boolean isRedirected) {
        cluster.addNode("other", new Address("other", 9092), clientEnvironment.loop());
        RawClient client = connectClient();
        ApiVersionsRequestData request = new ApiVersionsRequestData()
                .setClientSoftwareName("ClickHouse")
                .setClientSoftwareVersion("v25.8.1.1-lts");
        for (int index = 0; index <= correlationId; index++) {
            sendAndReceive(client, request, apiVersionsVersion, ApiVersionsResponseData.class);
        }
        sendAndReceive(client, createProduce(-1, 0, 1), produceVersion, ProduceResponseData.class);
        cluster.setAlive(1, false);

        assertThat(produceForEndpoints(client).contains("1@log")).isEqualTo(isRedirected);
    }

    @Test
    void produceResponseWaitsForTheRedirectOfAFailoverInProgress() {
        cluster.addNode("other", new Address("other", 9092), clientEnvironment.loop());
        RawClient client = connectClient("librdkafka", "2.13.2");
        RawClient javaClient = connectClient("apache-kafka-java", "4.2.1");
        cluster.failingOver = true;
        client.sendRequest(createProduce(-1, 0, 1), 10);
        javaClient.sendRequest(createProduce(-1, 0, 1), 10);
        simulator.runFor(Duration.ofMillis(500));
        assertThat(javaClient.getResponseCount()).isOne();

        cluster.setAlive(1, false);
        cluster.failingOver = false;
        waitForResponses(client, 1);

        assertThat(client.takeResponse(ProduceResponseData.class)
                        .nodeEndpoints()
                        .find(1)
                        .host())
                .isEqualTo("log");
    }

    @Test
    void nextFetchResponseRedirectsAFailedBroker() {
        RawClient client = connectThroughFailure("librdkafka", "2.13.2");

        FetchResponseData response = sendAndReceive(client, createFetch(), 16, FetchResponseData.class);

        assertThat(response.responses()
                        .get(0)
                        .partitions()
                        .get(0)
                        .currentLeader()
                        .leaderId())
                .isZero();
        assertThat(response.nodeEndpoints())
                .extracting(endpoint -> endpoint.nodeId() + "@" + endpoint.host())
                .containsExactly("1@log", "0@log");
    }

    @Test
    void metadataRedirectsOnlyABrokerThatAnOldClientHasKnown() {
        RawClient client = connectThroughFailure("librdkafka", "2.3.0");

        assertThat(listBrokers(client, 12)).as("while hints can carry it").containsExactly("0@log");
        assertThat(fetchErrors(client)).hasSize(1);
        assertThat(listBrokers(client, 12)).containsExactly("0@log", "1@log");
        assertThat(listBrokers(client, 12)).containsExactly("0@log");
        assertThat(listBrokers(connectClient("librdkafka", "2.3.0"), 12)).containsExactly("0@log");
    }

    @Test
    void brokerThatHasReturnedIsNotRedirected() {
        RawClient client = connectThroughFailure("librdkafka", "2.5.0");
        // This version of Fetch shows the failure to the connection, and carries no redirect.
        assertThat(fetchErrors(client)).hasSize(1);
        cluster.setAlive(1, true);

        assertThat(produceForEndpoints(client)).isEmpty();
        assertThat(listBrokers(client, 12)).containsExactly("0@log", "1@other");
    }

    @ParameterizedTest
    @CsvSource({"apache-kafka-java, 3.9.0", "kafka-python, 2.3.0"})
    void otherClientsGetNoRedirect(String softwareName, String softwareVersion) {
        RawClient client = connectThroughFailure(softwareName, softwareVersion);

        assertThat(produceForEndpoints(client)).isEmpty();
        assertThat(fetchErrors(client)).hasSize(1);
        assertThat(listBrokers(client, 12)).containsExactly("0@log");
    }

    private List<Errors> fetchErrors(RawClient client) {
        return sendAndReceive(client, createFetch().setMaxWaitMs(0), 11, FetchResponseData.class)
                .responses()
                .get(0)
                .partitions()
                .stream()
                .map(partition -> Errors.forCode(partition.errorCode()))
                .filter(error -> error != Errors.NONE)
                .toList();
    }

    @Test
    void largeMetadataResponsesCountAgainstTheResponseBudget() {
        for (int index = 0; index < 40; index++) {
            cluster.addTopic("large-" + index, TopicKind.INPUT, 4096, 1000);
        }
        MetadataRequestData request = new MetadataRequestData().setTopics(null);
        List<RawClient> stalledClients =
                Stream.generate(this::connectClient).limit(40).toList();
        for (RawClient client : stalledClients) {
            client.connection.setReadEnabled(false);
            client.sendRequest(request, 8);
        }
        simulator.runFor(Duration.ofMillis(100));
        RawClient client = connectClient();
        client.sendRequest(request, 8);
        simulator.runFor(Duration.ofMillis(500));
        assertThat(client.getResponseCount()).isZero();

        waitForResponses(client, 1);

        assertThat(client.takeResponse(MetadataResponseData.class)
                        .topics()
                        .find("large-39")
                        .partitions())
                .hasSize(4096)
                .last()
                .matches(partition -> partition.partitionIndex() == 4095 && partition.leaderId() == 0);
    }

    @Test
    void answersAnUnknownApiVersionsVersionWithTheSupportedRange() {
        RawClient client = connectClient();
        client.sendFrame(ByteBuffer.wrap(client.encodeRequest(new ApiVersionsRequestData(), 0))
                .putShort(2, (short) 99)
                .array());
        waitForResponses(client, 1);
        ApiVersionsResponseData response = client.takeResponse(ApiVersionsResponseData.class);
        assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
        assertThat(response.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion())
                .isEqualTo((short) 4);
    }

    @Test
    void servesEveryAdvertisedVersion() {
        List<String> ranges = new ArrayList<>();
        for (ApiVersion api : listVersions()) {
            ApiKeys key = ApiKeys.forId(api.apiKey());
            ranges.add(key.name + " " + api.minVersion() + "-" + api.maxVersion());
            // servesProduceVersionsWithMessageSets covers those that kafka-clients cannot encode.
            for (int version = Math.max(key.oldestVersion(), api.minVersion());
                    version <= api.maxVersion();
                    version++) {
                RawClient client = connectClient();
                client.sendRequest(findValidRequest(key, version), version);
                simulator.runUntil(() -> client.getResponseCount() == 1, Duration.ofMinutes(1));
                assertThat(client.takeResponse(ApiMessage.class).apiKey()).isEqualTo(key.id);
            }
        }
        assertThat(String.join(", ", ranges))
                .isEqualTo(
                        "Produce 0-13, Fetch 4-18, ListOffsets 1-11, Metadata 0-13, OffsetCommit 2-10, OffsetFetch 1-10, "
                                + "FindCoordinator 0-6, JoinGroup 0-9, Heartbeat 0-4, LeaveGroup 0-5, SyncGroup 0-5, "
                                + "DescribeGroups 0-6, ListGroups 0-5, ApiVersions 0-4, CreateTopics 2-7, DeleteTopics 1-6, "
                                + "InitProducerId 0-5, DescribeConfigs 1-4, CreatePartitions 0-3, DeleteGroups 0-2, DescribeCluster 0-2");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 34", "1, 0, 38", "2, 1, 46"})
    void servesProduceVersionsWithMessageSets(short version, byte magic, int responseBytes) {
        RawClient client = connectClient();
        ProduceRequestData request = createProduce(-1, 0, 10);
        SimpleRecord record = new SimpleRecord(0, new byte[10]);
        request.topicData()
                .iterator()
                .next()
                .partitionData()
                .get(0)
                .setRecords(MemoryRecords.withRecords(magic, Compression.gzip().build(), record, record, record));
        ByteBuffer encoded = ByteBuffer.wrap(client.encodeRequest(request, 3)).putShort(2, version);
        int headerBytes = 14;
        // Version 3 adds a null transactional_id after the header.
        byte[] frame = ByteBuffer.allocate(encoded.limit() - Short.BYTES)
                .put(encoded.slice(0, headerBytes))
                .put(encoded.position(headerBytes + Short.BYTES))
                .array();

        client.sendFrame(frame);
        client.sendFrame(frame);

        waitForResponses(client, 2);
        for (long baseOffset : new long[] {0, 3}) {
            ByteBuffer response = client.takeFrame();
            assertThat(response.limit()).isEqualTo(responseBytes);
            assertThat(response.getShort(24)).isEqualTo(Errors.NONE.code());
            assertThat(response.getLong(26)).isEqualTo(baseOffset);
        }
    }

    @Test
    void keepsAStaticMemberThatMissesARebalanceUntilItsSessionExpires() {
        RawClient first = connectClient();
        JoinGroupResponseData firstJoin =
                sendAndReceive(first, createJoin().setGroupInstanceId("a"), 9, JoinGroupResponseData.class);
        String firstId = firstJoin.memberId();
        sendAndReceive(first, createSync(firstId, firstJoin.generationId()), 5, SyncGroupResponseData.class);
        RawClient second = connectClient();
        second.sendRequest(createJoin().setGroupInstanceId("b"), 9);
        for (int index = 0; index < 4; index++) {
            sendAndReceive(first, createHeartbeat(firstId, firstJoin.generationId()), 4, HeartbeatResponseData.class);
            simulator.runFor(Duration.ofSeconds(2));
        }
        JoinGroupResponseData join = second.takeResponse(JoinGroupResponseData.class);
        assertThat(join.leader()).isEqualTo(join.memberId());
        assertThat(join.members())
                .extracting(member -> member.groupInstanceId())
                .containsExactly("b", "a");
        HeartbeatRequestData impostor =
                createHeartbeat(firstId, join.generationId()).setGroupInstanceId("b");
        assertThat(sendAndReceive(first, impostor, 4, HeartbeatResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.FENCED_INSTANCE_ID.code());
    }

    @Test
    void closesTheConnectionOfAnOversizedRequest() {
        RawClient client = connectClient();
        client.sendFrame(Arrays.copyOf(client.encodeRequest(new MetadataRequestData(), 8), 2 << 20));
        simulator.runUntil(client::isClosed, Duration.ofSeconds(1));
        assertThat(client.getResponseCount()).isZero();
    }

    @Test
    void closesTheConnectionOfANameThatCannotBeEchoed() {
        RawClient client = connectClient();
        MetadataRequestData request = new MetadataRequestData()
                .setTopics(
                        List.of(new MetadataRequestData.MetadataRequestTopic().setName("a".repeat(Short.MAX_VALUE))));
        byte[] frame = client.encodeRequest(request, 8);
        Arrays.fill(frame, 100, 200, (byte) 0xff);
        client.sendFrame(frame);
        simulator.runUntil(client::isClosed, Duration.ofSeconds(1));
        assertThat(client.getResponseCount()).isZero();
    }

    @Test
    void rebalancesWithoutAMemberWhoseSessionExpires() {
        RawClient first = connectClient();
        JoinGroupResponseData firstJoin = sendAndReceive(first, createJoin(), 3, JoinGroupResponseData.class);
        sendAndReceive(
                first, createSync(firstJoin.memberId(), firstJoin.generationId()), 2, SyncGroupResponseData.class);
        RawClient second = connectClient();
        second.sendRequest(createJoin(), 3);
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(second.getResponseCount()).isZero();
        simulator.runFor(Duration.ofSeconds(2));
        JoinGroupResponseData secondJoin = second.takeResponse(JoinGroupResponseData.class);
        assertThat(secondJoin.members()).hasSize(1);
        assertThat(secondJoin.leader()).isEqualTo(secondJoin.memberId());
        assertThat(sendAndReceive(
                                first,
                                createHeartbeat(firstJoin.memberId(), firstJoin.generationId()),
                                2,
                                HeartbeatResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    }

    @Test
    void groupThatWasEmptyDoesNotReuseAGeneration() {
        RawClient client = connectClient();
        JoinGroupResponseData first = sendAndReceive(client, createJoin(), 3, JoinGroupResponseData.class);
        sendAndReceive(client, createSync(first.memberId(), first.generationId()), 2, SyncGroupResponseData.class);

        simulator.runFor(Duration.ofSeconds(60));

        assertThat(sendAndReceive(connectClient(), createJoin(), 3, JoinGroupResponseData.class)
                        .generationId())
                .isPositive()
                .isNotEqualTo(first.generationId());
    }

    @ParameterizedTest
    @CsvSource({"1, NONE", "2, REBALANCE_IN_PROGRESS"})
    void repeatedJoinRebalancesOnlyIfTheLeaderComputesAnotherAssignment(byte assignment, Errors expectedError) {
        RawClient client = connectClient();
        JoinGroupResponseData first = sendAndReceive(client, createJoin(), 3, JoinGroupResponseData.class);
        syncAssignment(client, first, (byte) 1);
        JoinGroupResponseData second =
                sendAndReceive(client, createJoin().setMemberId(first.memberId()), 3, JoinGroupResponseData.class);
        assertThat(second).isEqualTo(first);
        SyncGroupResponseData synced = syncAssignment(client, second, assignment);
        assertThat(synced.errorCode()).isEqualTo(expectedError.code());
        assertThat(synced.assignment()).isEqualTo(expectedError == Errors.NONE ? new byte[] {1} : new byte[0]);
    }

    @Test
    void repeatedJoinWithOtherSettingsRebalances() {
        RawClient client = connectClient();
        JoinGroupRequestData join = createJoin();
        JoinGroupResponseData joined = sendAndReceive(client, join, 3, JoinGroupResponseData.class);
        join.setMemberId(joined.memberId());
        for (Runnable change : List.<Runnable>of(
                () -> join.protocols().find("range").setMetadata(new byte[] {1}),
                () -> join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("sticky")),
                () -> join.setRebalanceTimeoutMs(9_000),
                () -> join.setSessionTimeoutMs(7_000))) {
            syncAssignment(client, joined, (byte) 1);
            int expectedGeneration = joined.generationId() + 1;
            change.run();
            joined = sendAndReceive(client, join, 3, JoinGroupResponseData.class);
            assertThat(joined.generationId()).isEqualTo(expectedGeneration);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "false, events, events, NONE",
        "false, other, other, REBALANCE_IN_PROGRESS",
        "true, other, other, NONE",
        "true, other, events, REBALANCE_IN_PROGRESS"
    })
    void followerJoinRebalancesIfTheLeaderCannotDetectTheChange(
            boolean isRestart, String firstTopic, String secondTopic, Errors expectedError) {
        List<JoinGroupResponseData> joins = createTwoMemberGroup(firstTopic);
        JoinGroupRequestData join = createStaticJoin("follower", secondTopic);
        connectClient()
                .sendRequest(join.setMemberId(isRestart ? "" : joins.get(1).memberId()), 5);
        simulator.runFor(Duration.ofSeconds(1));
        HeartbeatRequestData heartbeat =
                createHeartbeat(joins.get(0).memberId(), joins.get(0).generationId());
        assertThat(sendAndReceive(connectClient(), heartbeat, 2, HeartbeatResponseData.class)
                        .errorCode())
                .isEqualTo(expectedError.code());
    }

    @Test
    void describedMemberHasTheHostOfItsClient() throws Exception {
        RawClient client = connectClient();
        syncAssignment(client, sendAndReceive(client, createJoin(), 3, JoinGroupResponseData.class), (byte) 1);

        var request = new DescribeGroupsRequestData().setGroups(List.of("group"));
        var members = sendAndReceive(client, request, 5, DescribeGroupsResponseData.class)
                .groups()
                .get(0)
                .members();
        assertThat(members).hasSize(1);

        assertThat(members.get(0).clientHost()).isEqualTo("/client");
    }

    @Test
    void assignmentThatOmitsAnOwnerRebalancesUnlessItIsSkipped() {
        JoinGroupResponseData leader = createTwoMemberGroup("events").get(0);
        RawClient client = connectClient();
        SyncGroupRequestData emptySync = createSync(leader.memberId(), leader.generationId());
        assertThat(sendAndReceive(client, emptySync, 2, SyncGroupResponseData.class)
                        .assignment())
                .containsExactly(1);
        assertThat(syncAssignment(client, leader, (byte) 1).errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
    }

    /** Returns the join responses of the leader, which subscribes to "events", and of the follower. */
    private List<JoinGroupResponseData> createTwoMemberGroup(String followerTopic) {
        RawClient client = connectClient();
        client.sendRequest(createStaticJoin("leader", "events"), 5);
        simulator.runFor(Duration.ofMillis(100));
        JoinGroupResponseData follower = sendAndReceive(
                connectClient(), createStaticJoin("follower", followerTopic), 5, JoinGroupResponseData.class);
        waitForResponses(client, 1);
        JoinGroupResponseData leader = client.takeResponse(JoinGroupResponseData.class);
        assertThat(leader.members()).hasSize(2);
        SyncGroupRequestData sync = createSync(leader.memberId(), leader.generationId())
                .setAssignments(leader.members().stream()
                        .map(member -> new SyncGroupRequestData.SyncGroupRequestAssignment()
                                .setMemberId(member.memberId())
                                .setAssignment(new byte[] {1}))
                        .toList());
        sendAndReceive(client, sync, 2, SyncGroupResponseData.class);
        return List.of(leader, follower);
    }

    private static JoinGroupRequestData createStaticJoin(String instanceId, String topic) {
        JoinGroupRequestData join = createJoin().setGroupInstanceId(instanceId);
        join.protocols()
                .find("range")
                .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(
                        new ConsumerPartitionAssignor.Subscription(List.of(topic)))));
        return join;
    }

    private SyncGroupResponseData syncAssignment(RawClient client, JoinGroupResponseData joined, byte assignment) {
        SyncGroupRequestData sync = createSync(joined.memberId(), joined.generationId())
                .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(joined.memberId())
                        .setAssignment(new byte[] {assignment})));
        return sendAndReceive(client, sync, 2, SyncGroupResponseData.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, , true", "1, 0, , false", "0, 1, , false", "0, 0, instance, false"})
    void commitWithoutAMemberIdCountsOnlyAsTheLastOneOfADynamicOwner(
            int generationLag, int partition, String instanceId, boolean accepted) {
        RawClient client = connectClient();
        JoinGroupRequestData join = createJoin().setGroupInstanceId(instanceId);
        JoinGroupResponseData joined =
                sendAndReceive(client, join, instanceId == null ? 3 : 5, JoinGroupResponseData.class);
        String memberId = joined.memberId();
        assignFirstPartition(client, joined);
        OffsetCommitRequestData commit = createCommitWithoutMemberId(joined.generationId() - generationLag, partition);

        OffsetCommitResponseData response = sendAndReceive(client, commit, 7, OffsetCommitResponseData.class);

        assertThat(response.topics().get(0).partitions().get(0).errorCode())
                .isEqualTo((accepted ? Errors.NONE : Errors.UNKNOWN_MEMBER_ID).code());
        assertThat(sendAndReceive(
                                client,
                                createHeartbeat(memberId, joined.generationId()),
                                2,
                                HeartbeatResponseData.class)
                        .errorCode())
                .isEqualTo((accepted ? Errors.UNKNOWN_MEMBER_ID : Errors.NONE).code());
    }

    @Test
    void commitWithoutAMemberIdCountsForAStaticOwnerUntilItHasASuccessor() {
        RawClient client = connectClient();
        JoinGroupRequestData join = createJoin().setGroupInstanceId("instance");
        JoinGroupResponseData joined = sendAndReceive(client, join, 5, JoinGroupResponseData.class);
        assignFirstPartition(client, joined);
        OffsetCommitRequestData commit =
                createCommitWithoutMemberId(joined.generationId(), 0).setGroupInstanceId("instance");

        for (Errors expected : List.of(Errors.NONE, Errors.FENCED_INSTANCE_ID)) {
            OffsetCommitResponseData response = sendAndReceive(client, commit, 7, OffsetCommitResponseData.class);
            assertThat(response.topics().get(0).partitions().get(0).errorCode()).isEqualTo(expected.code());
            assertThat(sendAndReceive(client, join, 5, JoinGroupResponseData.class)
                            .generationId())
                    .isEqualTo(joined.generationId());
        }
    }

    private void assignFirstPartition(RawClient client, JoinGroupResponseData joined) {
        String memberId = joined.memberId();
        SyncGroupRequestData sync = createSync(memberId, joined.generationId());
        sync.assignments()
                .add(new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(memberId)
                        .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(
                                new ConsumerPartitionAssignor.Assignment(List.of(new TopicPartition("events", 0)))))));
        sendAndReceive(client, sync, 2, SyncGroupResponseData.class);
    }

    private static OffsetCommitRequestData createCommitWithoutMemberId(int generation, int partition) {
        return new OffsetCommitRequestData()
                .setGroupId("group")
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName("events")
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setPartitionIndex(partition)))));
    }

    @Test
    void malformedRequestsAffectNoOtherConnection() {
        RawClient validClient = connectClient();
        List<ApiVersion> apis = listVersions();
        Random random = new Random(1);
        RawClient fuzzer = connectClient();
        int closeCount = 0;
        for (int round = 0; round < Integer.getInteger("fuzzRounds", 10_000); round++) {
            ApiVersion api = apis.get(random.nextInt(apis.size()));
            ApiKeys key = ApiKeys.forId(api.apiKey());
            int version = random.nextInt(key.oldestVersion(), api.maxVersion() + 1);
            ApiMessage request = findValidRequest(key, version);
            fuzzer.sendFrame(mutateBytes(fuzzer.encodeRequest(request, version), random));
            simulator.runFor(Duration.ofMillis(20));
            closeCount += fuzzer.isClosed() ? 1 : 0;
            if (fuzzer.isClosed() || round % 10 == 0) {
                fuzzer.connection.close();
                fuzzer = connectClient();
            }
        }
        assertThat(closeCount).isGreaterThan(1000);
        ProduceResponseData response =
                sendAndReceive(validClient, createProduce(-1, 0, 10), 8, ProduceResponseData.class);
        assertThat(response.responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .get(0)
                        .errorCode())
                .isZero();
    }

    private static byte[] mutateBytes(byte[] frame, Random random) {
        int[] boundaryValues = {-1, 0, 1, Integer.MAX_VALUE, Integer.MIN_VALUE, Short.MAX_VALUE};
        int index = random.nextInt(frame.length - Integer.BYTES);
        int value = boundaryValues[random.nextInt(boundaryValues.length)];
        return switch (random.nextInt(4)) {
            case 0 -> Arrays.copyOf(frame, random.nextInt(frame.length + 10));
            case 1 -> ByteBuffer.wrap(frame).putInt(index, value).array();
            case 2 -> ByteBuffer.wrap(frame).putShort(index, (short) value).array();
            default ->
                ByteBuffer.wrap(frame).put(index, (byte) random.nextInt()).array();
        };
    }

    private List<ApiVersion> listVersions() {
        return List.copyOf(
                sendAndReceive(connectClient(), new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                        .apiKeys());
    }

    /** The last of the valid requests that {@code version} can encode. */
    private static ApiMessage findValidRequest(ApiKeys key, int version) {
        ApiMessage found = null;
        for (ApiMessage request : VALID_REQUESTS) {
            if (request.apiKey() == key.id && canEncode(request, (short) version)) {
                found = request;
            }
        }
        return Objects.requireNonNull(found, key + " version=" + version);
    }

    private static boolean canEncode(ApiMessage request, short version) {
        try {
            MessageUtil.toByteBufferAccessor(request, version);
            return true;
        } catch (UnsupportedVersionException e) {
            return false;
        }
    }

    private static List<ApiMessage> createValidRequests() {
        CreateTopicsRequestData createTopics = new CreateTopicsRequestData();
        CreateTopicsRequestData.CreatableTopic topic = new CreateTopicsRequestData.CreatableTopic()
                .setName("new")
                .setNumPartitions(1)
                .setReplicationFactor((short) 1);
        topic.configs()
                .add(new CreateTopicsRequestData.CreatableTopicConfig()
                        .setName("retention.ms")
                        .setValue("1"));
        createTopics.topics().add(topic);
        FetchRequestData fetch = createFetch();
        fetch.topics().get(0).setPartitions(fetch.topics().get(0).partitions().subList(0, 2));
        return List.of(
                new ApiVersionsRequestData(),
                createProduce(-1, 0, 10),
                fetch,
                new InitProducerIdRequestData().setTransactionalId(null),
                new MetadataRequestData()
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic()
                                .setName("new")
                                .setTopicId(new Uuid(1, 1)))),
                new ListOffsetsRequestData()
                        .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                                .setName("events")
                                .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition())))),
                createTopics,
                new DeleteTopicsRequestData().setTopicNames(List.of("new", "new")),
                new CreatePartitionsRequestData(),
                new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                                .setResourceType((byte) 2)
                                .setResourceName("events"))),
                new FindCoordinatorRequestData().setKey("group"),
                createJoin(),
                createSync("member", 1),
                createHeartbeat("member", 1),
                new LeaveGroupRequestData().setGroupId("group"),
                new DescribeGroupsRequestData().setGroups(List.of("group")),
                new OffsetCommitRequestData()
                        .setGroupId("other")
                        .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                .setTopicId(TOPIC_UUID)
                                .setName("events")
                                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition())))),
                new OffsetFetchRequestData()
                        .setGroupId("other")
                        .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                                .setName("events")
                                .setPartitionIndexes(List.of(0)))),
                new OffsetFetchRequestData()
                        .setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                                .setGroupId("other")
                                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopics()
                                        .setName("events")
                                        .setTopicId(TOPIC_UUID)
                                        .setPartitionIndexes(List.of(0)))))),
                new FindCoordinatorRequestData().setCoordinatorKeys(List.of("group")),
                createJoin().setGroupInstanceId("instance"),
                new LeaveGroupRequestData()
                        .setGroupId("group")
                        .setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setGroupInstanceId("instance"))),
                new DeleteTopicsRequestData()
                        .setTopics(List.of(new DeleteTopicsRequestData.DeleteTopicState().setName("new"))),
                new ListGroupsRequestData(),
                new DeleteGroupsRequestData().setGroupsNames(List.of("other")),
                new DescribeClusterRequestData());
    }

    private static ProduceRequestData createProduce(int acks, int partition, int valueBytes) {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) acks);
        MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[valueBytes]));
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName("events")
                        .setTopicId(TOPIC_UUID)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partition)
                                .setRecords(records))));
        return request;
    }

    private static FetchRequestData createFetch() {
        List<FetchRequestData.FetchPartition> partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new FetchRequestData.FetchPartition()
                        .setPartition(index)
                        .setPartitionMaxBytes(1 << 20))
                .toList();
        return new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(30_000)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic("events")
                        .setTopicId(TOPIC_UUID)
                        .setPartitions(partitions)));
    }

    private static JoinGroupRequestData createJoin() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId("group")
                .setProtocolType("consumer")
                .setSessionTimeoutMs(6_000);
        request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
        return request;
    }

    private static SyncGroupRequestData createSync(String memberId, int generation) {
        return new SyncGroupRequestData()
                .setGroupId("group")
                .setMemberId(memberId)
                .setGenerationId(generation);
    }

    private static HeartbeatRequestData createHeartbeat(String memberId, int generation) {
        return new HeartbeatRequestData()
                .setGroupId("group")
                .setMemberId(memberId)
                .setGenerationId(generation);
    }

    private RawClient connectClient() {
        return new RawClient(clientEnvironment, ADDRESS);
    }

    private <T extends ApiMessage> T sendAndReceive(
            RawClient client, ApiMessage request, int version, Class<T> responseType) {
        client.sendRequest(request, version);
        waitForResponses(client, 1);
        return client.takeResponse(responseType);
    }

    private void waitForResponses(RawClient client, int responseCount) {
        simulator.runUntil(() -> client.getResponseCount() == responseCount, Duration.ofSeconds(5));
    }
}
