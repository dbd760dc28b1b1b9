package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.coordinator.fixtures.FakeLogNode;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.DiskForecast;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.GroupListing;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.OutputRetention;
import dev.gangway.protocol.job.SourceBuilder;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicCommandsTest {
    private static final NodeMessage.Origin ORIGIN = new NodeMessage.Origin(1, 0, true);
    private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 3);
    private long requestCount;

    private TopicStatus createTopic(String name, int partitionCount, TopicSchema schema) {
        AdminRequest.CreateTopic request =
                new AdminRequest.CreateTopic(cluster.createRequestId(), name, partitionCount, null, null, schema);
        return cluster.callAdmin(admin -> admin.createTopic(request));
    }

    private Reply sendRequest(LongFunction<NodeMessage> request) {
        return sendRequest("log-0", request);
    }

    private Reply sendRequest(String nodeId, LongFunction<NodeMessage> request) {
        FakeLogNode node = cluster.logNodes.get(nodeId);
        long requestId = ++requestCount;
        node.sendMessage(request.apply(requestId));
        cluster.waitUntil(() -> node.findReply(requestId) != null, 1);
        return node.findReply(requestId);
    }

    private long fetchGroupVersion() {
        return sendRequest(id -> new NodeMessage.FetchOffsets(id, "group")).version();
    }

    private int findTopicId(String name) {
        return cluster.logNodes.get("log-0").getAssignment().topology().topics().stream()
                .filter(topic -> topic.name().equals(name))
                .findFirst()
                .orElseThrow()
                .id();
    }

    @Test
    void refusesChangeOfAGroupThatAnotherNodeOrTermHasChangedSinceItWasLoaded() {
        int topicId = findTopicId(JobSpecs.INPUT_TOPIC);
        long version = fetchGroupVersion();
        LongFunction<NodeMessage> commit = id -> new NodeMessage.CommitOffsets(
                id, version, ORIGIN, "group", "", List.of(new ConsumerOffset(topicId, 0, id, "")));
        assertThat(sendRequest("log-1", commit).status()).isEqualTo(Reply.Status.OK);
        assertThat(sendRequest("log-1", commit).status()).isEqualTo(Reply.Status.OK);

        assertThat(sendRequest("log-0", commit).status()).isEqualTo(Reply.Status.STALE);
        assertThat(sendRequest(id -> new NodeMessage.DeleteGroup(id, version, ORIGIN, "group"))
                        .status())
                .isEqualTo(Reply.Status.STALE);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(2_000);
        assertThat(sendRequest("log-1", commit).status()).isEqualTo(Reply.Status.STALE);
    }

    @Test
    void refusesTopicChangeThatANodeHasSentBeforeTheApiChangedItsTopic() {
        createTopic("topic", 1, null);
        int topicId = findTopicId("topic");
        cluster.callAdmin(admin -> admin.deleteTopic(new AdminRequest.DeleteTopic("deletion", "topic")));
        assertThat(sendRequest(id -> new NodeMessage.CreateTopic(id, "first", ORIGIN, "topic", 1, -1, -1, false))
                        .status())
                .isEqualTo(Reply.Status.SUPERSEDED);

        createTopic("topic", 1, null);

        assertThat(sendRequest(id -> new NodeMessage.DeleteTopic(id, "second", ORIGIN, "topic", topicId, false, false))
                        .status())
                .isEqualTo(Reply.Status.SUPERSEDED);
    }

    @Test
    void repeatedChangeOfALogNodeIsAppliedOnceAcrossAFailover() {
        LongFunction<NodeMessage> creation =
                id -> new NodeMessage.CreateTopic(id, "creation", ORIGIN, "topic", 1, -1, -1, false);
        assertThat(sendRequest(creation).status()).isEqualTo(Reply.Status.OK);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(2_000);

        assertThat(sendRequest(creation).status()).isEqualTo(Reply.Status.OK);
    }

    private String fetchVersion(AdminRequest request) {
        return cluster.callAdmin(admin -> admin.getVersion(AdminRequest.findSubject(request)));
    }

    private void deleteTopic(AdminRequest.DeleteTopic request, String version) {
        cluster.callAdmin(admin -> admin.executeAtVersion(request, version, leader -> leader.deleteTopic(request)));
    }

    @Test
    void delayedDeletionSparesTheRecreatedTopicAndARetrySucceeds() {
        createTopic("topic", 1, null);
        var delayed = new AdminRequest.DeleteTopic("delayed", "topic");
        var repetition = new AdminRequest.DeleteTopic("repetition", "topic");
        String version = fetchVersion(delayed);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(2_000);
        deleteTopic(repetition, version);
        Reply conflict =
                sendRequest(id -> new NodeMessage.CreateTopic(id, "creation", ORIGIN, "topic", 1, -1, -1, false));
        var origin = new NodeMessage.Origin(1, conflict.version(), false);
        sendRequest(id -> new NodeMessage.CreateTopic(id, "creation", origin, "topic", 1, -1, -1, false));

        deleteTopic(repetition, version);
        assertThatThrownBy(() -> deleteTopic(delayed, version))
                .hasMessageContaining("topics/topic no longer has version=");

        assertThat(cluster.callAdmin(admin -> admin.describeTopic("topic")).name())
                .isEqualTo("topic");
    }

    @Test
    void delayedRetentionChangeIsRefusedAlthoughTheRetentionIsAsBefore() {
        long retentionMs = createTopic("topic", 1, null).retentionMs();
        var delayed = new AdminRequest.AlterTopic("delayed", "topic", 1L, null, null);
        String version = fetchVersion(delayed);
        for (long value : List.of(1L, retentionMs)) {
            cluster.callAdmin(
                    admin -> admin.alterTopic(new AdminRequest.AlterTopic("set-" + value, "topic", value, null, null)));
        }

        assertThatThrownBy(() -> cluster.callAdmin(
                        admin -> admin.executeAtVersion(delayed, version, leader -> leader.alterTopic(delayed))))
                .hasMessageContaining("no longer has version=");
    }

    @Test
    void delayedJobCommandIsRefusedAfterAnyLaterOne() {
        cluster.submitJob(JobSpecs.createSpec("job", 1));
        var delayed = new AdminRequest.ChangeJob("delayed", "job");
        String version = fetchVersion(delayed);
        cluster.runForMs(1_000);
        assertThat(fetchVersion(delayed)).isEqualTo(version);
        cluster.callAdmin(admin -> admin.suspendJob(new AdminRequest.ChangeJob("suspension", "job")));
        cluster.callAdmin(admin -> admin.resumeJob(new AdminRequest.ChangeJob("resumption", "job")));

        assertThatThrownBy(() -> cluster.callAdmin(
                        admin -> admin.executeAtVersion(delayed, version, leader -> leader.cancelJob(delayed))))
                .hasMessageContaining("jobs/job no longer has version=");
    }

    @Test
    void uncommittedDeletionCausesNoRefusalOfAKafkaRequest() {
        int topicId = findTopicId(JobSpecs.INPUT_TOPIC);
        FakeLogNode node = cluster.logNodes.get("log-0");
        cluster.consensus.setIsolated(cluster.consensus.getLeaderId(), true);

        node.sendMessage(
                new NodeMessage.DeleteTopic(101, "change-101", ORIGIN, JobSpecs.INPUT_TOPIC, topicId, false, false));
        node.sendMessage(
                new NodeMessage.DeleteTopic(102, "change-102", ORIGIN, JobSpecs.INPUT_TOPIC, topicId, false, false));
        cluster.runForMs(5_000);

        assertThat(cluster.callAdmin(AdminService::listTopics)).hasSize(1);
        assertThat(node.findReply(102)).isNull();
    }

    @Test
    void uncommittedDeletionCausesNoRefusalOfACommand() {
        AdminService leader = cluster.getLeaderService();
        cluster.consensus.setIsolated(cluster.consensus.getLeaderId(), true);

        var first = leader.deleteTopic(new AdminRequest.DeleteTopic("first", JobSpecs.INPUT_TOPIC));
        var second = leader.deleteTopic(new AdminRequest.DeleteTopic("second", JobSpecs.INPUT_TOPIC));
        cluster.runForMs(5_000);

        assertThat(cluster.callAdmin(AdminService::listTopics)).hasSize(1);
        assertThat(List.of(first, second))
                .extracting(future -> future.handle((result, failure) ->
                                ((AdminException) failure).getError().kind())
                        .getNow(null))
                .containsExactly(Kind.NOT_LEADER, Kind.NOT_LEADER);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "3,1", "4,2", "150,3"})
    void shardsHoldAtLeastTwoPartitions(int partitionCount, int expectedShardCount) {
        assertThat(createTopic("topic", partitionCount, null).shards())
                .hasSize(expectedShardCount)
                .allMatch(shard -> shard.available() && shard.replicas().size() == 3);
    }

    @Test
    void refusesInvalidTopics() {
        assertRefused(() -> createTopic("a/b", 1, null), Kind.INVALID, "topic name");
        assertRefused(() -> createTopic(null, 1, null), Kind.INVALID, "topic name");
        assertRefused(() -> createTopic("topic", 0, null), Kind.INVALID, "partitions=0");
        assertRefused(() -> createTopic(JobSpecs.INPUT_TOPIC, 1, null), Kind.CONFLICT, "already exists");
        for (String text : List.of("{", "", "\"unknown\"", "{\"type\":\"record\"}", "[1]")) {
            assertRefused(
                    () -> createTopic("topic", 1, new TopicSchema(JobSpec.Format.AVRO, text)), Kind.INVALID, "Avro");
        }
        assertThat(cluster.callAdmin(AdminService::listTopics)).hasSize(1);
    }

    @Test
    void alterChangesOnlyTheGivenSettings() {
        TopicStatus topic = cluster.callAdmin(
                admin -> admin.alterTopic(new AdminRequest.AlterTopic("id", JobSpecs.INPUT_TOPIC, null, 1_000L, null)));
        assertThat(topic.retentionBytes()).isEqualTo(1_000);
        assertThat(topic.retentionMs()).isEqualTo(Duration.ofHours(24).toMillis());
    }

    @Test
    void outputSchemasFollowTheJob() {
        String schema = """
                {"type": "record", "name": "Event", "fields": [{"name": "event_id", "type": "string"},
                 {"name": "event_time", "type": "long"}, {"name": "card_id", "type": ["null", "int"]}]}""";
        JobSpec json = JobSpecs.createSpec("job", 1);
        JobSpec.Source source = new SourceBuilder(JobSpecs.INPUT_TOPIC, JobSpec.Format.AVRO)
                .setSchema(schema)
                .setEventTimeField("event_time")
                .setMaxOutOfOrdernessMs(50)
                .setFailoverTimeoutMs(45_000)
                .buildSource();
        assertRefused(() -> getSchema(JobSpecs.INPUT_TOPIC), Kind.NOT_FOUND, "no declared schema");
        cluster.submitJob(
                new JobSpec("job", 1, 1, 4, source, json.deduplicate(), json.windows(), json.exceptionsTopic()));
        assertThat(getSchema(JobSpecs.INPUT_TOPIC).schema()).isEqualTo(schema);
        assertThat(getSchema("job-unique").schema()).isEqualTo(schema);
        assertThat(getSchema("job-exceptions").format()).isEqualTo(JobSpec.Format.JSON);
        assertThat(new Schema.Parser().parse(getSchema("job-cards").schema()).getFields())
                .extracting(field -> field.name() + ":" + field.schema().getName())
                .containsExactly("card_id:int", "window_end:long", "count_60s:long");
    }

    private TopicSchema getSchema(String name) {
        return cluster.callAdmin(admin -> admin.getTopicSchema(name));
    }

    @Test
    void consumerOffsetsSurviveAFailoverAndEndWithTheirTopic() {
        assertThat(sendRequest(id -> new NodeMessage.CreateTopic(id, "change-" + id, ORIGIN, "topic", 2, -1, -1, true))
                        .status())
                .isEqualTo(Reply.Status.OK);
        assertThat(sendRequest(id -> new NodeMessage.CreateTopic(id, "change-" + id, ORIGIN, "topic", 2, -1, -1, false))
                        .status())
                .isEqualTo(Reply.Status.OK);
        assertThat(sendRequest(id -> new NodeMessage.CreateTopic(id, "change-" + id, ORIGIN, "topic", 2, -1, -1, false))
                        .status())
                .isEqualTo(Reply.Status.ALREADY_EXISTS);
        int topicId = cluster.logNodes
                .get("log-0")
                .getAssignment()
                .topology()
                .topics()
                .get(1)
                .id();
        ConsumerOffset first = new ConsumerOffset(topicId, 0, 5, "");
        ConsumerOffset second = new ConsumerOffset(topicId, 1, 9, "text");
        sendRequest(id -> new NodeMessage.CommitOffsets(
                id, fetchGroupVersion(), ORIGIN, "group", "", List.of(first, new ConsumerOffset(topicId, 1, 7, ""))));
        sendRequest(id -> new NodeMessage.CommitOffsets(id, fetchGroupVersion(), ORIGIN, "group", "", List.of(second)));
        assertThat(sendRequest(id -> new NodeMessage.CommitOffsets(
                                id,
                                fetchGroupVersion(),
                                ORIGIN,
                                "group",
                                "",
                                List.of(new ConsumerOffset(topicId, 2, 1, ""))))
                        .status())
                .isEqualTo(Reply.Status.NOT_FOUND);

        cluster.getLeaderHost().killProcess();
        cluster.runForMs(2_000);
        assertThat(sendRequest(id -> new NodeMessage.FetchOffsets(id, "group")).offsets())
                .containsExactly(first, second);
        sendRequest(id -> new NodeMessage.DeleteTopic(id, "deletion", ORIGIN, "topic", topicId, false, false));
        assertThat(sendRequest(id -> new NodeMessage.FetchOffsets(id, "group")).offsets())
                .isEmpty();
    }

    @Test
    void newGroupsCommitAtAnyCountAndTheByteLimitRefusesOnlyGrowth() {
        sendRequest(id -> new NodeMessage.CreateTopic(id, "change-" + id, ORIGIN, "topic", 4096, -1, -1, false));
        int topicId = cluster.logNodes
                .get("log-0")
                .getAssignment()
                .topology()
                .topics()
                .get(1)
                .id();
        List<ConsumerOffset> offsets = List.of(new ConsumerOffset(topicId, 0, 5, ""));
        for (int index = 0; index <= 1_100; index++) {
            commitOffsets("group-" + index, offsets);
        }
        assertThat(sendRequest(id -> new NodeMessage.FetchOffsets(id, "group-0"))
                        .offsets())
                .isEqualTo(offsets);
        List<GroupListing> page =
                sendRequest(id -> new NodeMessage.ListGroups(id, "")).groups();
        assertThat(page).hasSize(GroupListing.PAGE_SIZE);
        assertThat(sendRequest(id -> new NodeMessage.DeleteGroup(id, fetchGroupVersion(), ORIGIN, "group-999"))
                        .status())
                .isEqualTo(Reply.Status.OK);
        assertThat(sendRequest(id -> new NodeMessage.ListGroups(
                                id, page.get(page.size() - 1).name()))
                        .groups())
                .hasSize(1_100 - GroupListing.PAGE_SIZE);

        String metadata = "x".repeat(ConsumerOffset.MAX_METADATA_LENGTH);
        List<ConsumerOffset> largeOffsets = IntStream.range(0, (512 << 10) / metadata.length())
                .mapToObj(partition -> new ConsumerOffset(topicId, partition, 1, metadata))
                .toList();
        for (int index = 0; index < 125; index++) {
            commitOffsets("large-" + index, largeOffsets);
        }
        Reply refusal = sendRequest(
                id -> new NodeMessage.CommitOffsets(id, fetchGroupVersion(), ORIGIN, "last", "", largeOffsets));
        assertThat(refusal.status()).isEqualTo(Reply.Status.INVALID);
        assertThat(refusal.detail()).contains("limit of 64 MiB");
        commitOffsets("large-0", largeOffsets);
        assertThat(sendRequest(id -> new NodeMessage.FetchOffsets(id, "group-0"))
                        .offsets())
                .isEqualTo(offsets);
        assertThat(sendRequest(id -> new NodeMessage.FetchOffsets(id, "large-50"))
                        .offsets())
                .isEqualTo(largeOffsets);
    }

    @Test
    void schemasAreRefusedAtTheirTotalSizeAndADeletionMakesSpace() {
        String schema = "{\"type\": \"record\", \"name\": \"Event\", \"fields\": [], \"doc\": \"%s\"}"
                .formatted("d".repeat(250_000));
        TopicSchema topicSchema = new TopicSchema(JobSpec.Format.AVRO, schema);
        int topicCount = (64 << 20) / schema.length();
        for (int index = 0; index < topicCount; index++) {
            createTopic("topic-" + index, 1, topicSchema);
        }

        SimulatedCluster.assertRefused(
                () -> createTopic("last", 1, topicSchema), AdminError.Kind.INVALID, "schemas would have");

        cluster.callAdmin(admin -> admin.deleteTopic(new AdminRequest.DeleteTopic("delete", "topic-0")));
        createTopic("last", 1, topicSchema);
    }

    private void commitOffsets(String group, List<ConsumerOffset> offsets) {
        assertThat(sendRequest(id -> new NodeMessage.CommitOffsets(id, fetchGroupVersion(), ORIGIN, group, "", offsets))
                        .status())
                .isEqualTo(Reply.Status.OK);
    }

    @Test
    void kafkasSizeLimitIsForEachPartitionUntilOneForTheTopicReplacesIt() {
        sendRequest(id -> new NodeMessage.CreateTopic(id, "change-" + id, ORIGIN, "topic", 8, -1, 1 << 20, false));
        assertThat(describeTopic("topic"))
                .extracting(TopicStatus::retentionBytes, TopicStatus::partitionRetentionBytes)
                .containsExactly(-1L, 1L << 20);
        cluster.callAdmin(admin -> admin.alterTopic(new AdminRequest.AlterTopic("id", "topic", null, 5L << 30, null)));
        assertThat(describeTopic("topic"))
                .extracting(TopicStatus::retentionBytes, TopicStatus::partitionRetentionBytes)
                .containsExactly(5L << 30, -1L);
    }

    @Test
    void jobFileSetsAndUpdatesTheRetentionOfAnOutput() {
        JobSpec spec = JobSpecs.createSpec("job", 1);
        String topic = spec.exceptionsTopic();
        cluster.callAdmin(admin -> admin.submitJob(
                new AdminRequest.SubmitJob("submit", setRetention(spec, new OutputRetention(topic, 5_000L, 1_000L)))));
        assertThat(describeTopic(topic))
                .extracting(TopicStatus::retentionMs, TopicStatus::retentionBytes)
                .containsExactly(5_000L, 1_000L);
        cluster.callAdmin(admin -> admin.updateJob(
                new AdminRequest.UpdateJob("update", setRetention(spec, new OutputRetention(topic, 9_000L, null)))));
        assertThat(describeTopic(topic))
                .extracting(TopicStatus::retentionMs, TopicStatus::retentionBytes)
                .containsExactly(9_000L, 1_000L);
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
    }

    @Test
    void jobSetsNoRetentionOfAnotherTopic() {
        JobSpec spec = JobSpecs.createSpec("job", 1);
        JobSpec invalid = setRetention(spec, new OutputRetention(JobSpecs.INPUT_TOPIC, 5_000L, null));

        assertRefused(
                () -> cluster.callAdmin(admin -> admin.submitJob(new AdminRequest.SubmitJob("refused", invalid))),
                Kind.INVALID,
                "output_retentions");
        cluster.callAdmin(admin -> admin.submitJob(new AdminRequest.SubmitJob("submit", spec)));
        assertRefused(
                () -> cluster.callAdmin(admin -> admin.updateJob(new AdminRequest.UpdateJob("update", invalid))),
                Kind.INVALID,
                "output_retentions");
    }

    private static JobSpec setRetention(JobSpec spec, OutputRetention retention) {
        return new JobSpec(
                spec.name(),
                spec.parallelism(),
                spec.minParallelism(),
                spec.maxParallelism(),
                spec.source(),
                spec.deduplicate(),
                spec.windows(),
                spec.exceptionsTopic(),
                List.of(retention),
                1,
                spec.corrections());
    }

    private TopicStatus describeTopic(String name) {
        return cluster.callAdmin(admin -> admin.describeTopic(name));
    }

    @Test
    void statusSaysHowLongADiskLastsWhoIsRefusedAndWhichClockIsWrong() {
        int topicId = cluster.logNodes
                .get("log-0")
                .getAssignment()
                .topology()
                .topics()
                .get(0)
                .id();
        cluster.logNodes.get("log-0").disk = new DiskForecast(3 * 3_600_000L, List.of(), List.of(), 0);
        cluster.logNodes.get("log-1").disk = new DiskForecast(0L, List.of(topicId), List.of(), 0);
        cluster.logNodes.get("log-2").clockErrorMs = -2 * 86_400_000L;
        cluster.runForMs(1_000);
        List<NodeStatus> nodes = cluster.callAdmin(AdminService::getClusterStatus).nodes().stream()
                .filter(node -> node.role() == NodeStatus.NodeRole.LOG)
                .toList();
        assertThat(nodes.get(0).diskRemainingMs()).isEqualTo(3 * 3_600_000L);
        assertThat(cluster.callAdmin(AdminService::getClusterStatus).warnings())
                .anyMatch(warning -> warning.contains("log-0: its disk lasts 3 h"))
                .anyMatch(warning -> warning.contains("log-1: its disk has no space for producers of input"))
                .anyMatch(warning -> warning.contains("log-2: its clock is 2 d behind"));
    }

    @Test
    void incompleteMessageClosesOnlyItsConnection() {
        cluster.submitJob("job", 1);
        cluster.logNodes
                .get("log-0")
                .sendMessage(new NodeMessage.LogHeartbeat(0, 0, 0, null, null, null, null, 0, null, false));
        cluster.logNodes.get("log-1").sendMessage(new NodeMessage.CommitOffsets(1, 0, ORIGIN, null, "", List.of()));
        cluster.runForMs(500);
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
        assertThat(cluster.getClusterStatus().nodes()).allMatch(NodeStatus::alive);
    }
}
