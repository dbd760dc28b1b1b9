package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka requests to log nodes that are paused or cut off, with the production coordinators. */
class KafkaEndpointFaultTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final String GROUP = "group";
    private static final short VERSION = 2;

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private final SimulatedCluster cluster = fixture.cluster;
    private final SimulatedNetwork network = fixture.simulator.getNetwork();
    private final SimulatedHost clientHost = fixture.simulator.addHost("client");
    private final Environment clientEnvironment = clientHost.start().createEnvironment();
    private final List<Address> addresses =
            cluster.getLogNodes().stream().map(cluster::startKafkaEndpoint).toList();

    private enum ClientKind {
        /** Retries a refused request on a new connection. */
        JAVA,
        /** Its admin client retries nothing. */
        LIBRDKAFKA,
        /** As kafkajs and kafka-python. */
        WITHOUT_HANDSHAKE
    }

    /** One connection, with one request at a time. */
    private final class Client implements Connection.Listener {
        final Connection connection;
        RequestHeader header;

        @Nullable
        ApiMessage response;

        boolean closed;
        int responseCount;

        /** Earlier responses belong to other requests than {@link #header}. */
        int firstParsedCount;

        Client(int nodeIndex) {
            this(nodeIndex, ClientKind.WITHOUT_HANDSHAKE);
        }

        Client(int nodeIndex, ClientKind kind) {
            fixture.simulator.runFor(Duration.ofMillis(5));
            connection = clientEnvironment.network().connect(addresses.get(nodeIndex), this);
            fixture.simulator.runFor(Duration.ofMillis(5));
            if (kind != ClientKind.WITHOUT_HANDSHAKE) {
                String softwareName = kind == ClientKind.JAVA ? "apache-kafka-java" : "librdkafka";
                sendRequest(
                        new ApiVersionsRequestData()
                                .setClientSoftwareName(softwareName)
                                .setClientSoftwareVersion("1"),
                        (short) 3);
                fixture.simulator.runUntil(() -> response != null, TIMEOUT);
            }
        }

        void sendRequest(ApiMessage body) {
            sendRequest(body, VERSION);
        }

        void sendRequest(ApiMessage body, short version) {
            response = null;
            header = new RequestHeader(ApiKeys.forId(body.apiKey()), version, "test", 1);
            connection.sendFrame(Unpooled.wrappedBuffer(
                    RequestUtils.serialize(header.data(), header.headerVersion(), body, version)));
        }

        <T> T callNode(ApiMessage body, Class<T> responseType) {
            sendRequest(body);
            fixture.simulator.runUntil(() -> response != null, TIMEOUT);
            return responseType.cast(response);
        }

        /** As a stock client does after its request timeout. */
        void abandonRequest(ApiMessage body, int waitMs) {
            sendRequest(body);
            fixture.simulator.runFor(Duration.ofMillis(waitMs));
            connection.close();
        }

        @Override
        public void onFrame(ByteBuf frame) {
            if (++responseCount < firstParsedCount) {
                return;
            }
            response = AbstractResponse.parseResponse(ByteBuffer.wrap(ByteBufUtil.getBytes(frame)), header)
                    .data();
        }

        @Override
        public void onClose() {
            closed = true;
        }
    }

    @ParameterizedTest(name = "waitMs={0}")
    @ValueSource(ints = {50, 3_000, 25_000})
    void abandonedDeletionSparesTheRecreatedTopic(int waitMs) {
        Client abandoning = new Client(2);
        var deletion = createDeletion();
        fixture.getLogNode(2).pauseProcess();
        abandoning.abandonRequest(deletion, waitMs);
        new Client(0).callNode(deletion, DeleteTopicsResponseData.class);
        assertThat(fixture.listTopicNames()).isEmpty();
        fixture.createTopic(TOPIC);

        fixture.getLogNode(2).resumeProcess();
        fixture.runForSeconds(5);

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
    }

    @Test
    void deletionByIdKeepsANewTopicOfTheSameName() {
        var topic = new DeleteTopicsRequestData.DeleteTopicState()
                .setTopicId(ClusterView.createTopicUuid(
                        cluster.refreshTopology().clusterId(),
                        cluster.getTopic(TOPIC).id()));
        Client client = new Client(2);
        fixture.getLogNode(2).pauseProcess();
        client.sendRequest(
                new DeleteTopicsRequestData().setTopics(List.of(topic)), ApiKeys.DELETE_TOPICS.latestVersion());
        fixture.simulator.runFor(Duration.ofMillis(50));
        deleteTopicThroughApi(TOPIC);
        fixture.createTopic(TOPIC);

        fixture.getLogNode(2).resumeProcess();
        fixture.simulator.runUntil(() -> client.response != null, TIMEOUT);

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
        assertThat(client.response)
                .isInstanceOfSatisfying(
                        DeleteTopicsResponseData.class,
                        response -> assertThat(response.responses().valuesList())
                                .extracting(result -> Errors.forCode(result.errorCode()))
                                .containsExactly(Errors.UNKNOWN_TOPIC_ID));
    }

    /** The log cannot tell a request that the network has delayed from one that is sent late. */
    @ParameterizedTest(name = "nodeIndex={0}, {1}")
    @CsvSource({"0, WITHOUT_HANDSHAKE", "2, WITHOUT_HANDSHAKE", "0, LIBRDKAFKA", "2, JAVA"})
    void deletionThatArrivesAfterItsRepetitionSparesTheRecreatedTopic(int nodeIndex, ClientKind kind) {
        delayDeletionPastItsRepetition(nodeIndex, 300, kind);

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
    }

    /** The request waits in the paused node's socket, and the close behind a broken link. */
    private void abandonInCutOffNode(ApiMessage request, Runnable laterChanges) {
        abandonInCutOffNode(new Client(2), request, laterChanges);
    }

    private void abandonInCutOffNode(Client abandoning, ApiMessage request, Runnable laterChanges) {
        SimulatedHost node = fixture.getLogNode(2);
        node.pauseProcess();
        abandoning.sendRequest(request);
        fixture.runForSeconds(3);
        network.cutLink(clientHost, node);
        abandoning.connection.close();
        laterChanges.run();
        node.resumeProcess();
        fixture.runForSeconds(20);
        network.healAllLinks();
        fixture.runForSeconds(5);
    }

    private void deleteTopicThroughApi(String name) {
        fixture.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, name)));
    }

    private void restartCoordinators() {
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        fixture.runForSeconds(5);
    }

    @ParameterizedTest(name = "throughApi={0}")
    @ValueSource(booleans = {true, false})
    void deletionWhoseCloseIsCutOffSparesTheRecreatedTopic(boolean throughApi) {
        var deletion = createDeletion();
        abandonInCutOffNode(deletion, () -> {
            if (throughApi) {
                deleteTopicThroughApi(TOPIC);
            } else {
                new Client(0).callNode(deletion, DeleteTopicsResponseData.class);
            }
            fixture.createTopic(TOPIC);
        });

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
    }

    @Test
    void creationWhoseCloseIsCutOffDoesNotRestoreADeletedTopic() {
        var creation = createCreation();
        abandonInCutOffNode(creation, () -> {
            new Client(0).callNode(creation, CreateTopicsResponseData.class);
            deleteTopicThroughApi("other");
        });

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
    }

    @ParameterizedTest(name = "deletesGroup={0}")
    @ValueSource(booleans = {true, false})
    void groupChangeWhoseCloseIsCutOffKeepsALaterCommit(boolean deletesGroup) {
        int nodeIndex = findGroupNode(0);
        Client delayed = new Client(nodeIndex);
        fixture.runForSeconds(1);
        commitOffset(new Client(nodeIndex), 300);
        abandonBehindBrokenLink(delayed, nodeIndex, createGroupChange(deletesGroup));

        assertThat(fetchOffset(new Client(nodeIndex))).isEqualTo(300);
    }

    @Test
    void requestsThatArriveAfterTheirRepetitionAndAFailoverChangeNothing() {
        int nodeIndex = findGroupNode(0);
        Client deleting = new Client(nodeIndex);
        Client committing = new Client(nodeIndex);
        Client next = new Client(nodeIndex);
        var deletion = createDeletion();
        next.callNode(deletion, DeleteTopicsResponseData.class);
        fixture.createTopic(TOPIC);
        fixture.runForSeconds(1);
        commitOffset(next, 300);
        restartCoordinators();

        committing.abandonRequest(createCommit(200), 300);
        deleting.abandonRequest(deletion, 300);
        fixture.runForSeconds(2);

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
        assertThat(fetchOffset(next)).isEqualTo(300);
        commitOffset(next, 400);
    }

    /** A proxy that holds the close acknowledges the probe, so the node sees what a second client would show. */
    @ParameterizedTest
    @EnumSource
    void deletionWhoseCloseAProxyHoldsSparesTheRecreatedTopic(ClientKind kind) throws Exception {
        delayDeletionPastItsRepetition(0, 20_000, kind);

        checkBehindProxy(
                kind,
                "could not find",
                () -> assertThat(fixture.listTopicNames()).contains(TOPIC));
    }

    @ParameterizedTest
    @CsvSource({
        "JAVA, true",
        "JAVA, false",
        "LIBRDKAFKA, true",
        "LIBRDKAFKA, false",
        "WITHOUT_HANDSHAKE, true",
        "WITHOUT_HANDSHAKE, false"
    })
    void groupChangeWhoseCloseAProxyHoldsKeepsALaterCommit(ClientKind kind, boolean deletesGroup) throws Exception {
        int nodeIndex = findGroupNode(0);
        Client delayed = new Client(nodeIndex, kind);
        commitOffset(new Client(nodeIndex), 300);

        delayed.abandonRequest(createGroupChange(deletesGroup), 20_000);

        checkBehindProxy(
                kind,
                "300",
                () -> assertThat(fetchOffsets(new Client(nodeIndex))).contains(300L));
    }

    private static void checkBehindProxy(ClientKind kind, String expectedMessage, KnownIssue.Check check)
            throws Exception {
        if (kind == ClientKind.JAVA) {
            check.assertPromise();
        } else {
            KnownIssue.expectFailure("F1", expectedMessage, check);
        }
    }

    private static ApiMessage createGroupChange(boolean deletesGroup) {
        return deletesGroup ? new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)) : createCommit(200);
    }

    /** The request reaches its node, and the close stays behind a broken link. */
    private void abandonBehindBrokenLink(Client client, int nodeIndex, ApiMessage request) {
        client.sendRequest(request);
        fixture.simulator.runFor(Duration.ofMillis(1));
        network.cutLink(clientHost, fixture.getLogNode(nodeIndex));
        client.connection.close();
        fixture.runForSeconds(20);
        network.healAllLinks();
        fixture.runForSeconds(1);
    }

    @ParameterizedTest
    @EnumSource
    void deletionOfAMissingTopicWhoseCloseIsCutOffSparesTheNewTopic(ClientKind kind) {
        deleteTopicThroughApi(TOPIC);
        fixture.runForSeconds(1);

        abandonInCutOffNode(new Client(2, kind), createDeletion(), () -> fixture.createTopic(TOPIC));

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
    }

    @ParameterizedTest
    @CsvSource({
        "JAVA, true",
        "JAVA, false",
        "LIBRDKAFKA, true",
        "LIBRDKAFKA, false",
        "WITHOUT_HANDSHAKE, true",
        "WITHOUT_HANDSHAKE, false"
    })
    void groupChangeWhoseCloseIsCutOffKeepsALaterCommitOfAnOlderConnection(ClientKind kind, boolean deletesGroup) {
        int nodeIndex = findGroupNode(0);
        Client older = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        commitOffset(older, 100);
        Client delayed = new Client(nodeIndex, kind);
        commitOffset(older, 300);

        abandonBehindBrokenLink(delayed, nodeIndex, createGroupChange(deletesGroup));

        assertThat(fetchOffsets(new Client(nodeIndex))).containsExactly(300L);
    }

    @Test
    void commitWhoseCloseIsCutOffKeepsALaterResetAfterAFailover() {
        int nodeIndex = findGroupNode(0);
        Client delayed = new Client(nodeIndex, ClientKind.JAVA);
        Client next = new Client(nodeIndex);
        commitOffset(next, 100);
        restartCoordinators();
        assertThat(fetchOffset(next)).isEqualTo(100);

        abandonBehindBrokenLink(delayed, nodeIndex, createCommit(200));

        assertThat(fetchOffsets(new Client(nodeIndex))).containsExactly(100L);
    }

    /** The node accepts the connection only after the later change. */
    @ParameterizedTest(name = "failover={0}")
    @ValueSource(booleans = {true, false})
    void connectionThatIsDelayedAsAWholeChangesNothing(boolean failover) {
        int nodeIndex = findGroupNode(0);
        deleteTopicThroughApi(TOPIC);
        fixture.createTopic(TOPIC);
        fixture.runForSeconds(1);
        commitOffset(new Client(nodeIndex), 300);
        if (failover) {
            restartCoordinators();
        }

        for (ApiMessage request : List.of(createGroupChange(false), createGroupChange(true), createDeletion())) {
            new Client(nodeIndex).abandonRequest(request, 300);
            abandonBehindBrokenLink(new Client(nodeIndex), nodeIndex, request);
        }

        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
        assertThat(fetchOffset(new Client(nodeIndex))).isEqualTo(300);
    }

    @ParameterizedTest
    @EnumSource
    void oldConnectionDeletesANewerTopicUnlessItsClientRetries(ClientKind kind) {
        Client client = new Client(2, kind);
        deleteTopicThroughApi(TOPIC);
        fixture.createTopic(TOPIC);

        if (kind == ClientKind.JAVA) {
            assertThat(deleteTopic(client)).isEqualTo(Errors.NOT_CONTROLLER);
            fixture.runForSeconds(1);
            assertThat(client.closed).isTrue();
            client = new Client(2, kind);
        }

        assertThat(deleteTopic(client)).isEqualTo(Errors.NONE);
    }

    /** Only a connection's first commit refuses the commit of a client that has acknowledged the probe. */
    @ParameterizedTest(name = "deletesGroup={0}")
    @ValueSource(booleans = {true, false})
    void groupChangeWhoseCloseAProxyHoldsKeepsALaterCommitOfAnOlderConnection(boolean deletesGroup) throws Exception {
        int nodeIndex = findGroupNode(0);
        Client older = new Client(nodeIndex, ClientKind.JAVA);
        commitOffset(older, 100);
        Client delayed = new Client(nodeIndex, ClientKind.JAVA);
        commitOffset(older, 300);

        delayed.abandonRequest(createGroupChange(deletesGroup), 20_000);

        KnownIssue.expectFailureIf(
                !deletesGroup,
                "F1",
                "300",
                () -> assertThat(fetchOffsets(older)).contains(300L));
    }

    @Test
    void javaClientsGroupDeletionSucceedsOnItsNextConnection() {
        int nodeIndex = findGroupNode(0);
        Client older = new Client(nodeIndex, ClientKind.JAVA);
        commitOffset(older, 100);
        Client refused = new Client(nodeIndex, ClientKind.JAVA);
        commitOffset(older, 300);

        refused.sendRequest(createGroupChange(true));
        fixture.runForSeconds(2);
        assertThat(refused.closed).isTrue();
        new Client(nodeIndex, ClientKind.JAVA).callNode(createGroupChange(true), DeleteGroupsResponseData.class);

        assertThat(fetchOffsets(older)).isEmpty();
    }

    @Test
    void commitIsRefusedIfAMemberJoinsDuringItsProbe() {
        int nodeIndex = findGroupNode(0);
        Client resetting = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        Client joining = new Client(nodeIndex);
        commitOffset(joining, 300);

        resetting.sendRequest(createCommit(200));
        fixture.simulator.runFor(Duration.ofMillis(100));
        joinGroup(joining);
        fixture.runForSeconds(2);

        assertThat(fetchOffset(joining)).isEqualTo(300);
    }

    @Test
    void topicChangesWaitForANewCoordinator() {
        Client creating = new Client(0);
        Client deleting = new Client(1);
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        creating.sendRequest(createCreation());
        deleting.sendRequest(createDeletion());
        fixture.runForSeconds(12);
        assertThat(List.of(creating, deleting)).allMatch(client -> client.response == null);

        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        fixture.simulator.runUntil(() -> creating.response != null && deleting.response != null, TIMEOUT);

        assertThat(((CreateTopicsResponseData) creating.response).topics()).allMatch(result -> result.errorCode() == 0);
        assertThat(((DeleteTopicsResponseData) deleting.response).responses())
                .allMatch(result -> result.errorCode() == 0);
        assertThat(fixture.listTopicNames()).containsExactly("other");
    }

    private static DeleteTopicsRequestData createDeletion() {
        return new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC));
    }

    private static CreateTopicsRequestData createCreation() {
        var creation = new CreateTopicsRequestData();
        creation.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName("other")
                        .setNumPartitions(1)
                        .setReplicationFactor((short) 3));
        return creation;
    }

    private static Errors deleteTopic(Client client) {
        return Errors.forCode(client.callNode(createDeletion(), DeleteTopicsResponseData.class)
                .responses()
                .find(TOPIC)
                .errorCode());
    }

    private void delayDeletionPastItsRepetition(int nodeIndex, int closeDelayMs, ClientKind kind) {
        Client delayed = new Client(2, kind);
        var deletion = createDeletion();
        new Client(nodeIndex).callNode(deletion, DeleteTopicsResponseData.class);
        fixture.createTopic(TOPIC);
        delayed.abandonRequest(deletion, closeDelayMs);
        fixture.runForSeconds(2);
    }

    /** No request fails and no connection closes, since these clients retry nothing. */
    @ParameterizedTest
    @EnumSource(names = {"LIBRDKAFKA", "WITHOUT_HANDSHAKE"})
    void clientsThatStayConnectedTakeTurnsDeletingAndCommitting(ClientKind kind) {
        int nodeIndex = findGroupNode(0);
        List<Client> clients = List.of(new Client(nodeIndex, kind), new Client(nodeIndex, kind));
        for (int turn = 0; turn < 4; turn++) {
            Client client = clients.get(turn % 2);
            commitOffset(client, turn);
            assertThat(fetchOffset(client)).isEqualTo(turn);
            assertThat(deleteTopic(client)).isEqualTo(Errors.NONE);
            assertThat(fixture.listTopicNames()).isEmpty();
            fixture.createTopic(TOPIC);
        }
    }

    @Test
    void resetDirectlyAfterAMembersCommitSucceedsOnAnOlderConnection() {
        int nodeIndex = findGroupNode(0);
        Client admin = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        Client member = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        JoinGroupResponseData joined = joinGroup(member);
        assertThat(sendCommit(
                        member,
                        createCommit(100)
                                .setMemberId(joined.memberId())
                                .setGenerationIdOrMemberEpoch(joined.generationId())))
                .isEqualTo(Errors.NONE);
        member.callNode(
                new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(joined.memberId()),
                LeaveGroupResponseData.class);

        commitOffset(admin, 4);
    }

    @Test
    void commitSucceedsWhileAnotherClientKeepsCommittingItsPartition() {
        int nodeIndex = findGroupNode(0);
        Client waiting = new Client(nodeIndex);
        Client busy = new Client(nodeIndex);
        commitOffset(busy, 0);
        fixture.runForSeconds(1);
        waiting.sendRequest(createCommit(1));
        for (int offset = 2; waiting.response == null; offset++) {
            assertThat(offset).isLessThan(100_000);
            commitOffset(busy, offset);
        }

        assertThat(getError((OffsetCommitResponseData) waiting.response)).isEqualTo(Errors.NONE);
    }

    /** The member has continued on another connection. A proxy holds the close of the first, and two commits. */
    @Test
    void abandonedCommitsOfAMemberDoNotReplaceALaterOne() {
        int nodeIndex = findGroupNode(0);
        Client delayed = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        JoinGroupResponseData joined = joinGroup(delayed);
        LongFunction<OffsetCommitRequestData> commit = offset ->
                createCommit(offset).setMemberId(joined.memberId()).setGenerationIdOrMemberEpoch(joined.generationId());
        assertThat(sendCommit(delayed, commit.apply(100))).isEqualTo(Errors.NONE);
        Client next = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        assertThat(sendCommit(next, commit.apply(300))).isEqualTo(Errors.NONE);

        for (long offset : List.of(200L, 250L)) {
            delayed.sendRequest(commit.apply(offset));
            fixture.runForSeconds(1);
        }

        assertThat(fetchOffset(next)).isEqualTo(300);
        restartCoordinators();
        assertThat(sendCommit(next, commit.apply(400))).isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @EnumSource
    void commitThatArrivesAfterItsRepetitionDoesNotReplaceALaterOne(ClientKind kind) {
        int nodeIndex = findGroupNode(0);
        Client delayed = new Client(nodeIndex, kind);
        commitOffset(delayed, 100);
        fixture.runForSeconds(1);
        Client next = new Client(nodeIndex);
        commitOffset(next, 200);
        commitOffset(next, 300);

        delayed.abandonRequest(createCommit(200), kind == ClientKind.JAVA ? 20_000 : 300);
        fixture.runForSeconds(2);

        assertThat(fetchOffset(next)).isEqualTo(300);
    }

    @ParameterizedTest
    @EnumSource
    void groupDeletionThatArrivesAfterItsRepetitionKeepsLaterCommits(ClientKind kind) {
        int nodeIndex = findGroupNode(0);
        Client delayed = new Client(nodeIndex, kind);
        commitOffset(delayed, 100);
        fixture.runForSeconds(1);
        Client next = new Client(nodeIndex);
        var deletion = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
        next.callNode(deletion, DeleteGroupsResponseData.class);
        commitOffset(next, 300);

        delayed.abandonRequest(deletion, kind == ClientKind.JAVA ? 20_000 : 300);
        fixture.runForSeconds(2);

        assertThat(fetchOffset(next)).isEqualTo(300);
    }

    private long fetchOffset(Client client) {
        return fetchOffsets(client).get(0);
    }

    private List<Long> fetchOffsets(Client client) {
        var fetch = new OffsetFetchRequestData().setGroupId(GROUP).setTopics(null);
        return client.callNode(fetch, OffsetFetchResponseData.class).topics().stream()
                .map(topic -> topic.partitions().get(0).committedOffset())
                .toList();
    }

    @ParameterizedTest(name = "paused={0}")
    @ValueSource(booleans = {true, false})
    void abandonedCommitDoesNotReplaceALaterOne(boolean paused) {
        int firstIndex = findGroupNode(0);
        Client abandoning = new Client(firstIndex);
        commitOffset(abandoning, 100);
        SimulatedHost firstNode = fixture.getLogNode(firstIndex);
        if (paused) {
            firstNode.pauseProcess();
        } else {
            cluster.getCoordinators().forEach(coordinator -> network.cutOneWay(firstNode, coordinator));
        }
        abandoning.abandonRequest(createCommit(200), 3_000);
        Client next = new Client(findGroupNode((firstIndex + 1) % 3));
        commitOffset(next, 300);

        if (paused) {
            firstNode.resumeProcess();
        }
        network.healAllLinks();
        fixture.runForSeconds(5);

        assertThat(fetchOffset(next)).isEqualTo(300);
        commitOffset(new Client(firstIndex), 400);
    }

    private static JoinGroupRequestData createJoin() {
        var join = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setSessionTimeoutMs(6_000)
                .setRebalanceTimeoutMs(6_000)
                .setProtocolType("consumer");
        join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
        return join;
    }

    private static JoinGroupResponseData joinGroup(Client client) {
        return joinGroup(client, createJoin());
    }

    private static JoinGroupResponseData joinGroup(Client client, JoinGroupRequestData join) {
        JoinGroupResponseData joined = client.callNode(join, JoinGroupResponseData.class);
        client.callNode(
                new SyncGroupRequestData()
                        .setGroupId(GROUP)
                        .setMemberId(joined.memberId())
                        .setGenerationId(joined.generationId()),
                SyncGroupResponseData.class);
        return joined;
    }

    private static int countMembers(Client client) {
        var description = new DescribeGroupsRequestData().setGroups(List.of(GROUP));
        return client.callNode(description, DescribeGroupsResponseData.class)
                .groups()
                .get(0)
                .members()
                .size();
    }

    /** The member has a session of 6 s, and waits for the silent node. */
    @ParameterizedTest(name = "anotherClientCommits={0}")
    @ValueSource(booleans = {true, false})
    void describingAMovedGroupDoesNotStartItsSessions(boolean anotherClientCommits) {
        int firstIndex = findGroupNode(0);
        joinGroup(new Client(firstIndex));
        fixture.getLogNode(firstIndex).pauseProcess();
        fixture.runForSeconds(5);
        Client client = new Client(findGroupNode((firstIndex + 1) % 3));
        assertThat(countMembers(client)).isEqualTo(1);

        fixture.runForSeconds(40);
        if (anotherClientCommits) {
            client.callNode(createCommit(1), OffsetCommitResponseData.class);
        }
        fixture.runForSeconds(3);
        assertThat(countMembers(client)).isEqualTo(1);

        fixture.runForSeconds(anotherClientCommits ? 4 : 20);
        assertThat(countMembers(client)).isZero();
    }

    /** A killed node has closed its connections, so no member waits for it. */
    @Test
    void deadMemberOfAGroupThatIsOnlyDescribedExpiresAfterACrash() {
        int firstIndex = findGroupNode(0);
        joinGroup(new Client(firstIndex));
        fixture.getLogNode(firstIndex).killProcess();
        fixture.runForSeconds(5);
        Client client = new Client(findGroupNode((firstIndex + 1) % 3));
        assertThat(countMembers(client)).isEqualTo(1);

        fixture.runForSeconds(7);

        assertThat(countMembers(client)).isZero();
    }

    /** The member has a session of 6 s, and sends no heartbeat. */
    @ParameterizedTest(name = "paused={0}")
    @ValueSource(booleans = {true, false})
    void sessionExcludesTheOutageOfItsNode(boolean paused) {
        int nodeIndex = findGroupNode(0);
        joinGroup(new Client(nodeIndex));
        if (paused) {
            pauseNode(nodeIndex, Duration.ofSeconds(9));
        } else {
            cutNode(nodeIndex, true);
            fixture.runForSeconds(9);
            network.healAllLinks();
        }
        fixture.runForSeconds(3);
        Client client = new Client(nodeIndex);
        client.callNode(createCommit(1), OffsetCommitResponseData.class);
        assertThat(countMembers(client)).isEqualTo(1);

        fixture.runForSeconds(paused ? 4 : 7);
        assertThat(countMembers(client)).isZero();
    }

    /** The first member has 6 s to join again. */
    @Test
    void rebalanceTimeoutExcludesThePauseOfItsNode() {
        int nodeIndex = findGroupNode(0);
        joinGroup(new Client(nodeIndex));
        new Client(nodeIndex).sendRequest(createJoin());
        fixture.runForSeconds(1);
        pauseNode(nodeIndex, Duration.ofSeconds(9));
        fixture.runForSeconds(3);
        Client client = new Client(nodeIndex);
        assertThat(countMembers(client)).isEqualTo(2);

        fixture.runForSeconds(3);
        assertThat(countMembers(client)).isEqualTo(1);
    }

    @Test
    void deadMemberExpiresWhileItsNodePausesRepeatedly() {
        int nodeIndex = findGroupNode(0);
        joinGroup(new Client(nodeIndex));
        List<Integer> memberCounts = new ArrayList<>();

        for (int index = 0; index < 7; index++) {
            pauseNode(nodeIndex, Duration.ofMillis(300));
            fixture.runForSeconds(1);
            memberCounts.add(countMembers(new Client(nodeIndex)));
        }

        assertThat(memberCounts).startsWith(1).endsWith(0);
    }

    private void pauseNode(int nodeIndex, Duration duration) {
        fixture.getLogNode(nodeIndex).pauseProcess();
        fixture.simulator.runFor(duration);
        fixture.getLogNode(nodeIndex).resumeProcess();
    }

    @Test
    void deadMemberExpiresWhileTheTopologyChanges() {
        Client client = new Client(findGroupNode(0));
        joinGroup(client);
        List<Integer> memberCounts = new ArrayList<>();

        for (int index = 0; index < 5; index++) {
            fixture.createTopic("other-" + index);
            memberCounts.add(countMembers(client));
            fixture.runForSeconds(2);
        }

        assertThat(memberCounts).startsWith(1).endsWith(0);
    }

    @ParameterizedTest(name = "cutFromLogNodes={0}")
    @ValueSource(booleans = {true, false})
    void formerLeaderWithoutCoordinatorsDisconnectsItsClientsUntilItReturns(boolean cutFromLogNodes) {
        int leaderIndex = findLeaderIndex();
        Client client = new Client(leaderIndex);
        cutNode(leaderIndex, cutFromLogNodes);
        fixture.runForSeconds(3);

        assertThat(client.closed).isTrue();
        assertThat(new Client(leaderIndex).closed).isTrue();

        network.healAllLinks();
        fixture.runForSeconds(5);
        assertThat(new Client(leaderIndex).closed).isFalse();
    }

    @Test
    void offsetFetchWithoutACoordinatorGetsTheErrorThatEveryClientRetries() {
        Client client = new Client(0);
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);

        var fetch = new OffsetFetchRequestData().setGroupId(GROUP).setTopics(null);

        assertThat(client.callNode(fetch, OffsetFetchResponseData.class).errorCode())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    /** The member sends its requests without waiting for the responses, as librdkafka does. */
    @ParameterizedTest
    @CsvSource({
        "LIBRDKAFKA, 1, false, 5200",
        "LIBRDKAFKA, 500, false, 5200",
        "LIBRDKAFKA, 3, true, 2000",
        "JAVA, 3, false, 2000",
        "WITHOUT_HANDSHAKE, 500, false, 2000"
    })
    void requestsThatWaitForACoordinatorStarveNoHeartbeat(
            ClientKind kind, int requestCount, boolean fetchesOffsets, long maxDelayMs) {
        Client client = new Client(findGroupNode(0), kind);
        JoinGroupResponseData joined = joinGroup(client);
        OffsetCommitRequestData commit =
                createCommit(100).setMemberId(joined.memberId()).setGenerationIdOrMemberEpoch(joined.generationId());
        var heartbeat = new HeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId());
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);

        for (int round = 0; round < 10; round++) {
            int expectedCount = client.responseCount + requestCount;
            for (int index = 0; index < requestCount; index++) {
                client.sendRequest(fetchesOffsets ? new OffsetFetchRequestData().setGroupId(GROUP) : commit);
            }
            client.sendRequest(heartbeat);
            client.firstParsedCount = expectedCount + 1;
            fixture.simulator.runUntil(() -> client.response != null, Duration.ofMillis(maxDelayMs));
            assertThat(client.response).isEqualTo(new HeartbeatResponseData());
        }

        assertThat(sendCommit(client, commit))
                .isEqualTo(
                        kind == ClientKind.LIBRDKAFKA
                                ? Errors.COORDINATOR_NOT_AVAILABLE
                                : Errors.COORDINATOR_LOAD_IN_PROGRESS);
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        assertThat(sendCommit(client, commit)).isEqualTo(Errors.NONE);
    }

    /** librdkafka has few attempts for a commit, and closes its connection at the first error. */
    @Test
    void commitsOfLibrdkafkaFailAfterTheFullTimeoutAndTogetherWithTheHeartbeat() {
        Client client = new Client(findGroupNode(0), ClientKind.LIBRDKAFKA);
        commitOffset(client, 50);
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        int responseCount = client.responseCount;
        client.firstParsedCount = responseCount + 3;
        client.sendRequest(createCommit(100));
        client.sendRequest(createCommit(200));
        client.sendRequest(new HeartbeatRequestData().setGroupId(GROUP));

        fixture.runForSeconds(4);
        assertThat(client.responseCount).isEqualTo(responseCount);
        fixture.simulator.runUntil(() -> client.responseCount > responseCount, TIMEOUT);
        fixture.simulator.runFor(Duration.ofMillis(5));
        assertThat(client.responseCount).isEqualTo(responseCount + 3);
    }

    private static OffsetCommitRequestData createMemberCommit(JoinGroupResponseData joined, long offset) {
        return createCommit(offset).setMemberId(joined.memberId()).setGenerationIdOrMemberEpoch(joined.generationId());
    }

    /** librdkafka resends its commits on a new connection, each after a random backoff. */
    @ParameterizedTest(name = "outageSeconds={0}")
    @ValueSource(ints = {0, 4})
    void resentCommitOfLibrdkafkaDoesNotReplaceANewerOne(int outageSeconds) {
        int nodeIndex = findGroupNode(0);
        JoinGroupResponseData joined = joinGroup(new Client(nodeIndex, ClientKind.LIBRDKAFKA));
        cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        Client client = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        client.firstParsedCount = client.responseCount + 3;
        List.of(100, 300, 200).forEach(offset -> client.sendRequest(createMemberCommit(joined, offset)));
        fixture.runForSeconds(outageSeconds);
        cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);
        fixture.simulator.runUntil(() -> client.response != null, TIMEOUT);

        assertThat(getError((OffsetCommitResponseData) client.response)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(fetchOffset(client)).isEqualTo(300);

        fixture.runForSeconds(3);
        assertThat(sendCommit(client, createMemberCommit(joined, 200))).isEqualTo(Errors.NONE);
        assertThat(fetchOffset(client)).isEqualTo(200);
    }

    @Test
    void librdkafkaMemberLowersItsOffsetRightAfterItHasJoined() {
        int nodeIndex = findGroupNode(0);
        Client client = new Client(nodeIndex, ClientKind.LIBRDKAFKA);
        JoinGroupResponseData joined = joinGroup(client);

        assertThat(sendCommit(client, createMemberCommit(joined, 300))).isEqualTo(Errors.NONE);
        assertThat(sendCommit(client, createMemberCommit(joined, 200))).isEqualTo(Errors.NONE);
    }

    /** The default session of 45 s must survive two such waits. */
    @Test
    void commitOfALibrdkafkaMemberWaitsForAThirdOfItsSession() {
        Client client = new Client(findGroupNode(0), ClientKind.LIBRDKAFKA);
        JoinGroupResponseData joined = joinGroup(client, createJoin().setSessionTimeoutMs(45_000));
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        int responseCount = client.responseCount;
        client.firstParsedCount = responseCount + 3;
        client.sendRequest(createMemberCommit(joined, 100));
        client.sendRequest(createMemberCommit(joined, 200));
        client.sendRequest(new HeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId()));

        fixture.runForSeconds(14);
        assertThat(client.responseCount).isEqualTo(responseCount);
        fixture.runForSeconds(2);
        assertThat(client.response).isEqualTo(new HeartbeatResponseData());
    }

    /** librdkafka makes six attempts. With a session of 15 s, each waits for 5 s. */
    @ParameterizedTest(name = "outageSeconds={0}")
    @ValueSource(ints = {5, 40})
    void commitOfALibrdkafkaMemberOutlastsAnOutageOfTheCoordinators(int outageSeconds) throws Exception {
        Client client = new Client(findGroupNode(0), ClientKind.LIBRDKAFKA);
        JoinGroupResponseData joined = joinGroup(client, createJoin().setSessionTimeoutMs(15_000));
        cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        fixture.simulator.scheduleAction(
                Duration.ofSeconds(outageSeconds),
                () -> cluster.getCoordinators().forEach(SimulatedHost::resumeProcess));
        List<Errors> errors = new ArrayList<>();
        while (errors.size() < 6 && !errors.contains(Errors.NONE)) {
            errors.add(sendCommit(client, createMemberCommit(joined, 100)));
            client.callNode(
                    new HeartbeatRequestData()
                            .setGroupId(GROUP)
                            .setMemberId(joined.memberId())
                            .setGenerationId(joined.generationId()),
                    HeartbeatResponseData.class);
        }

        assertThat(errors)
                .isSubsetOf(
                        Errors.NONE,
                        Errors.COORDINATOR_NOT_AVAILABLE,
                        Errors.COORDINATOR_LOAD_IN_PROGRESS,
                        Errors.REQUEST_TIMED_OUT);
        KnownIssue.expectFailureIf(
                outageSeconds > 30,
                "outage-commits",
                "errors of the attempts",
                () -> assertThat(errors).as("errors of the attempts").contains(Errors.NONE));
    }

    private long measureCommitMs(OffsetCommitRequestData commit) {
        Client client = new Client(findGroupNode(0));
        long startMs = fixture.simulator.getCurrentTimeMs();
        assertThat(sendCommit(client, commit)).isEqualTo(Errors.NONE);
        return fixture.simulator.getCurrentTimeMs() - startMs;
    }

    @Test
    void firstCommitOfAClusterIsNotProbed() {
        assertThat(measureCommitMs(createCommit(100))).isLessThan(200);
        assertThat(measureCommitMs(createCommit(50))).isGreaterThan(750);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstCommitOfAMemberIsProbedOnlyIfItHasJoinedBeforeAFailover(boolean failsOverAgain) {
        restartCoordinators();
        commitOffset(new Client(findGroupNode(0)), 50);
        JoinGroupResponseData joined = joinGroup(new Client(findGroupNode(0)));
        if (failsOverAgain) {
            restartCoordinators();
        }

        long durationMs = measureCommitMs(
                createCommit(100).setMemberId(joined.memberId()).setGenerationIdOrMemberEpoch(joined.generationId()));
        assertThat(durationMs > 750).isEqualTo(failsOverAgain);
    }

    @Test
    void everyNodeKeepsItsClientsWhileTheCoordinatorsAreDown() {
        List<Client> clients = Stream.of(0, 1, 2).map(Client::new).toList();
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        fixture.runForSeconds(10);

        assertThat(clients).noneMatch(client -> client.closed);
    }

    @Test
    void leaderWithoutItsFollowersReportsNoEndOffset() {
        var partition =
                new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(partition))));
        Client client = new Client(findLeaderIndex());
        assertThat(client.callNode(request, ListOffsetsResponseData.class)
                        .topics()
                        .get(0)
                        .partitions()
                        .get(0)
                        .offset())
                .isZero();
        cutNode(findLeaderIndex(), true);

        client.sendRequest(request);
        fixture.runForSeconds(3);

        assertThat(client.response).isNull();
        assertThat(client.closed).isTrue();
    }

    private void cutNode(int nodeIndex, boolean cutFromLogNodes) {
        SimulatedHost node = fixture.getLogNode(nodeIndex);
        Stream.concat(
                        cluster.getCoordinators().stream(),
                        cluster.getLogNodes().stream().filter(peer -> cutFromLogNodes && !peer.equals(node)))
                .forEach(peer -> network.cutLink(node, peer));
    }

    private int findLeaderIndex() {
        return Integer.parseInt(fixture.getStatus().shards().get(0).leader().replace("log-", ""));
    }

    private int findGroupNode(int askedIndex) {
        String host = new Client(askedIndex)
                .callNode(new FindCoordinatorRequestData().setKey(GROUP), FindCoordinatorResponseData.class)
                .host();
        return Integer.parseInt(host.replace("log-", ""));
    }

    private static OffsetCommitRequestData createCommit(long offset) {
        var partition = new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset);
        return new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(partition))));
    }

    private static Errors sendCommit(Client client, OffsetCommitRequestData commit) {
        return getError(client.callNode(commit, OffsetCommitResponseData.class));
    }

    private static Errors getError(OffsetCommitResponseData response) {
        return Errors.forCode(response.topics().get(0).partitions().get(0).errorCode());
    }

    private static void commitOffset(Client client, long offset) {
        assertThat(sendCommit(client, createCommit(offset))).isEqualTo(Errors.NONE);
    }
}
