package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.FakeLogNode;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicCommandsTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 3);
    private long requestCount;

    private TopicStatus createTopic(String name, int partitionCount, TopicSchema schema) {
        AdminRequest.CreateTopic request =
                new AdminRequest.CreateTopic(cluster.createRequestId(), name, partitionCount, null, null, schema);
        return cluster.callAdmin(admin -> admin.createTopic(request));
    }

    private Reply sendRequest(LongFunction<NodeMessage> request) {
        FakeLogNode node = cluster.logNodes.get("log-0");
        long requestId = ++requestCount;
        node.sendMessage(request.apply(requestId));
        cluster.waitUntil(() -> node.findReply(requestId) != null, 1);
        return node.findReply(requestId);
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
        JobSpec.Source source = new JobSpec.Source(
                JobSpecs.INPUT_TOPIC,
                JobSpec.Format.AVRO,
                schema,
                "event_time",
                50,
                60_000,
                2_000,
                45_000,
                JobSpec.Mode.LIVE,
                JobSpec.Source.EARLIEST);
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
        assertThat(sendRequest(id -> new NodeMessage.CreateTopic(id, "topic", 2, -1, -1, true))
                        .status())
                .isEqualTo(Reply.Status.OK);
        assertThat(sendRequest(id -> new NodeMessage.CreateTopic(id, "topic", 2, -1, -1, false))
                        .status())
                .isEqualTo(Reply.Status.OK);
        assertThat(sendRequest(id -> new NodeMessage.CreateTopic(id, "topic", 2, -1, -1, false))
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
        sendRequest(id ->
                new NodeMessage.CommitOffsets(id, "group", List.of(first, new ConsumerOffset(topicId, 1, 7, ""))));
        sendRequest(id -> new NodeMessage.CommitOffsets(id, "group", List.of(second)));
        assertThat(sendRequest(id -> new NodeMessage.CommitOffsets(
                                id, "group", List.of(new ConsumerOffset(topicId, 2, 1, ""))))
                        .status())
                .isEqualTo(Reply.Status.NOT_FOUND);

        cluster.getLeaderHost().killProcess();
        cluster.runForMs(2_000);
        assertThat(sendRequest(id -> new NodeMessage.FetchOffsets(id, "group")).offsets())
                .containsExactly(first, second);
        sendRequest(id -> new NodeMessage.DeleteTopic(id, "topic"));
        assertThat(sendRequest(id -> new NodeMessage.FetchOffsets(id, "group")).offsets())
                .isEmpty();
    }

    @Test
    void incompleteMessageClosesOnlyItsConnection() {
        cluster.submitJob("job", 1);
        cluster.logNodes.get("log-0").sendMessage(new NodeMessage.LogHeartbeat(0, 0, 0, null, null, null));
        cluster.logNodes.get("log-1").sendMessage(new NodeMessage.CommitOffsets(1, null, List.of()));
        cluster.runForMs(500);
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
        assertThat(cluster.getClusterStatus().nodes()).allMatch(NodeStatus::alive);
    }
}
