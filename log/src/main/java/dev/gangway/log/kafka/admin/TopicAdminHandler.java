package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.ChangeSender;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpecValidator;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateTopicsRequest;

/** Handles CreateTopics and DeleteTopics through the coordinator, and refuses CreatePartitions. */
public final class TopicAdminHandler {
    private static final int MAX_TOPICS_PER_REQUEST = 256;
    private static final int MAX_MESSAGE_LENGTH = 1000;
    private static final int DEFAULT_PARTITION_COUNT = 1;
    private static final int MAX_REPLICATION_FACTOR = 3;
    private static final String SUPERSEDED_MESSAGE =
            "another client has changed a topic of this request since the connection was opened; nothing was changed, so repeat the request";

    private final ClusterViewCache views;
    private final EventLoop loop;

    public TopicAdminHandler(ClusterViewCache views, EventLoop loop) {
        this.views = views;
        this.loop = loop;
    }

    public void handleCreateTopics(KafkaRequest<CreateTopicsRequestData> request) {
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        TopicChanges changes = new TopicChanges(request.getChangeSender(), loop, () -> request.sendResponse(response));
        for (CreatableTopic topic : request.getBody().topics()) {
            if (response.topics().find(topic.name()) != null) {
                continue;
            }
            CreatableTopicResult result = new CreatableTopicResult().setName(topic.name());
            response.topics().add(result);
            addChange(
                    changes,
                    () -> {
                        checkRequest(request, request.getBody().topics().size());
                        requireOnce(
                                request.getBody().topics().findAll(topic.name()).size());
                        return convertCreation(topic);
                    },
                    () -> views.getView().findTopic(topic.name()) != null,
                    error -> {
                        result.setErrorCode(error.error().code()).setErrorMessage(error.message());
                        if (error.isSuccess()) {
                            describeCreation(request, topic, result);
                        }
                    });
        }
        changes.applyChanges(request.getBody().validateOnly());
    }

    private void describeCreation(KafkaRequest<?> request, CreatableTopic requested, CreatableTopicResult result) {
        ClusterView view = views.getView();
        result.setNumPartitions(getPartitionCount(requested))
                .setReplicationFactor((short) Math.min(view.getLiveNodes().size(), MAX_REPLICATION_FACTOR));
        TopicInfo topic = view.findTopic(requested.name());
        if (topic != null) {
            request.getChangeSender().recordCreation(topic.id(), id -> view.findTopic(id) != null);
            result.setTopicId(view.getUuid(topic));
        }
        TopicConfigs.parseConfigs(requested.configs())
                .describeConfigs()
                .forEach((name, value) -> result.configs()
                        .add(new CreatableTopicConfigs()
                                .setName(name)
                                .setValue(value)
                                .setReadOnly(TopicConfigs.isFixed(name))
                                .setConfigSource(
                                        TopicConfigs.getSource(name, value).id())));
    }

    public void handleDeleteTopics(KafkaRequest<DeleteTopicsRequestData> request) {
        DeleteTopicsResponseData response = new DeleteTopicsResponseData();
        ChangeSender sender = request.getChangeSender();
        TopicChanges changes = new TopicChanges(sender, loop, () -> request.sendResponse(response));
        List<DeleteTopicState> topics = new ArrayList<>(request.getBody().topics());
        request.getBody().topicNames().forEach(name -> topics.add(new DeleteTopicState().setName(name)));
        for (DeleteTopicState requested : new LinkedHashSet<>(topics)) {
            TopicInfo topic = views.getView().findTopic(requested.name(), requested.topicId());
            String name = topic == null ? Objects.requireNonNullElse(requested.name(), "") : topic.name();
            boolean byId = !requested.topicId().equals(Uuid.ZERO_UUID);
            DeletableTopicResult result = new DeletableTopicResult()
                    .setName(topic == null ? requested.name() : name)
                    .setTopicId(requested.topicId());
            response.responses().add(result);
            addChange(
                    changes,
                    () -> {
                        checkRequest(request, topics.size());
                        requireOnce(Collections.frequency(topics, requested));
                        if (byId == (requested.name() != null)) {
                            throw Errors.INVALID_REQUEST.exception("a topic needs either a name or an id");
                        } else if (topic == null && byId) {
                            throw Errors.UNKNOWN_TOPIC_ID.exception();
                        }
                        return (requestId, changeId, origin, validateOnly) -> {
                            TopicInfo current = byId ? topic : views.getView().findTopic(name);
                            int knownId = current != null && (byId || sender.isKnownTopic(current)) ? current.id() : -1;
                            return new NodeMessage.DeleteTopic(
                                    requestId, changeId, origin, name, knownId, byId, validateOnly);
                        };
                    },
                    () -> views.getView().findTopic(name, requested.topicId()) == null,
                    error -> {
                        Errors code = byId && error.is(Errors.UNKNOWN_TOPIC_OR_PARTITION)
                                ? Errors.UNKNOWN_TOPIC_ID
                                : error.error();
                        result.setErrorCode(code.code()).setErrorMessage(error.message());
                        if (error.isSuccess() && topic != null) {
                            result.setTopicId(views.getView().getUuid(topic));
                        }
                    });
        }
        changes.applyChanges(false);
    }

    public void handleCreatePartitions(KafkaRequest<CreatePartitionsRequestData> request) {
        CreatePartitionsResponseData response = new CreatePartitionsResponseData();
        for (CreatePartitionsTopic topic : request.getBody().topics()) {
            CreatePartitionsTopicResult result = new CreatePartitionsTopicResult().setName(topic.name());
            response.results()
                    .add(
                            views.getView().findTopic(topic.name()) == null
                                    ? result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code())
                                    : result.setErrorCode(Errors.INVALID_PARTITIONS.code())
                                            .setErrorMessage(
                                                    "the partition count of a Gangway topic is fixed; create a new topic"));
        }
        request.sendResponse(response);
    }

    /** {@code conversion} throws an {@link ApiException} if the change is invalid. */
    private static void addChange(
            TopicChanges changes,
            Supplier<TopicChanges.MessageFactory> conversion,
            BooleanSupplier isVisible,
            Consumer<ApiError> callback) {
        try {
            changes.addChange(conversion.get(), isVisible, reply -> callback.accept(convertReply(reply)));
        } catch (ApiException e) {
            callback.accept(createError(Errors.forException(e), String.valueOf(e.getMessage())));
        }
    }

    private static void checkRequest(KafkaRequest<?> request, int topicCount) {
        if (!request.hasRole(Role.ADMIN)) {
            throw Errors.TOPIC_AUTHORIZATION_FAILED.exception("the certificate does not grant the role admin");
        }
        if (topicCount > MAX_TOPICS_PER_REQUEST) {
            throw Errors.INVALID_REQUEST.exception(
                    "topicCount=" + topicCount + " exceeds the limit of " + MAX_TOPICS_PER_REQUEST + " per request");
        }
    }

    private static void requireOnce(int occurrenceCount) {
        if (occurrenceCount > 1) {
            throw Errors.INVALID_REQUEST.exception("the request names this topic more than once");
        }
    }

    private static TopicChanges.MessageFactory convertCreation(CreatableTopic topic) {
        if (!JobSpecValidator.isValidTopicName(topic.name())) {
            throw Errors.INVALID_TOPIC_EXCEPTION.exception(
                    "a topic name has 1 to 249 letters, digits, '.', '_' and '-'");
        }
        if (!topic.assignments().isEmpty()) {
            throw Errors.INVALID_REPLICA_ASSIGNMENT.exception("Gangway places the replicas itself");
        }
        short replicationFactor = topic.replicationFactor();
        if (replicationFactor != CreateTopicsRequest.NO_REPLICATION_FACTOR
                && (replicationFactor < 1 || replicationFactor > MAX_REPLICATION_FACTOR)) {
            throw Errors.INVALID_REPLICATION_FACTOR.exception(
                    "replicationFactor=" + replicationFactor + " must be between 1 and " + MAX_REPLICATION_FACTOR);
        }
        int partitionCount = getPartitionCount(topic);
        if (partitionCount < 1) {
            throw Errors.INVALID_PARTITIONS.exception("numPartitions=" + partitionCount + " must be positive");
        }
        TopicConfigs configs = TopicConfigs.parseConfigs(topic.configs());
        return (requestId, changeId, origin, validateOnly) -> new NodeMessage.CreateTopic(
                requestId,
                changeId,
                origin,
                topic.name(),
                partitionCount,
                configs.retentionMs(),
                configs.retentionBytes(),
                validateOnly);
    }

    private static int getPartitionCount(CreatableTopic topic) {
        return topic.numPartitions() == CreateTopicsRequest.NO_NUM_PARTITIONS
                ? DEFAULT_PARTITION_COUNT
                : topic.numPartitions();
    }

    /** No client retries another error than NOT_CONTROLLER, and librdkafka may report REQUEST_TIMED_OUT as a success. */
    private static ApiError convertReply(Reply reply) {
        return switch (reply.status()) {
            case OK -> ApiError.NONE;
            case ALREADY_EXISTS -> createError(Errors.TOPIC_ALREADY_EXISTS, reply.detail());
            case NOT_FOUND -> createError(Errors.UNKNOWN_TOPIC_OR_PARTITION, reply.detail());
            case INVALID -> createError(Errors.INVALID_REQUEST, reply.detail());
            case UNAVAILABLE -> createError(Errors.NOT_CONTROLLER, reply.detail());
            case STALE, SUPERSEDED -> createError(Errors.NOT_CONTROLLER, SUPERSEDED_MESSAGE);
        };
    }

    /** A message may quote the client's text, and Kafka cannot encode a string above 32,767 bytes. */
    private static ApiError createError(Errors error, String message) {
        return new ApiError(error, message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
}
