package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.ChangeFactory;
import dev.gangway.log.kafka.wire.Countdown;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.service.PartitionService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
    private static final long VISIBILITY_POLL_INTERVAL_NS = 5_000_000;
    private static final int VISIBILITY_POLL_COUNT = 400;

    private final PartitionService service;
    private final ClusterViewCache views;
    private final EventLoop loop;

    public TopicAdminHandler(PartitionService service, ClusterViewCache views, EventLoop loop) {
        this.service = service;
        this.views = views;
        this.loop = loop;
    }

    public void handleCreateTopics(KafkaRequest<CreateTopicsRequestData> request) {
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        Countdown countdown = new Countdown(() -> request.sendResponse(response));
        boolean validateOnly = request.getBody().validateOnly();
        for (CreatableTopic topic : request.getBody().topics()) {
            CreatableTopicResult result = new CreatableTopicResult().setName(topic.name());
            response.topics().add(result);
            countdown.addPart();
            applyChange(
                    request,
                    () -> {
                        checkRequest(request, request.getBody().topics().size());
                        return convertCreation(request, topic, validateOnly);
                    },
                    () -> validateOnly || views.getView().findTopic(topic.name()) != null,
                    error -> {
                        result.setErrorCode(error.error().code()).setErrorMessage(error.message());
                        if (error.isSuccess()) {
                            describeCreation(topic, result);
                        }
                        countdown.completePart();
                    });
        }
        countdown.completePart();
    }

    private void describeCreation(CreatableTopic requested, CreatableTopicResult result) {
        ClusterView view = views.getView();
        result.setNumPartitions(getPartitionCount(requested))
                .setReplicationFactor((short) Math.min(view.getLiveNodes().size(), MAX_REPLICATION_FACTOR));
        TopicInfo topic = view.findTopic(requested.name());
        if (topic != null) {
            result.setTopicId(view.getUuid(topic));
            TopicConfigs.describeConfigs(topic)
                    .forEach((name, value) -> result.configs()
                            .add(new CreatableTopicConfigs()
                                    .setName(name)
                                    .setValue(value)
                                    .setReadOnly(TopicConfigs.isFixed(name))
                                    .setConfigSource(
                                            TopicConfigs.getSource(name).id())));
        }
    }

    public void handleDeleteTopics(KafkaRequest<DeleteTopicsRequestData> request) {
        DeleteTopicsResponseData response = new DeleteTopicsResponseData();
        Countdown countdown = new Countdown(() -> request.sendResponse(response));
        List<DeleteTopicState> topics = new ArrayList<>(request.getBody().topics());
        request.getBody().topicNames().forEach(name -> topics.add(new DeleteTopicState().setName(name)));
        for (DeleteTopicState requested : topics) {
            TopicInfo topic = views.getView().findTopic(requested.name(), requested.topicId());
            String name = topic == null ? Objects.requireNonNullElse(requested.name(), "") : topic.name();
            boolean byId = !requested.topicId().equals(Uuid.ZERO_UUID);
            DeletableTopicResult result =
                    new DeletableTopicResult().setName(name).setTopicId(requested.topicId());
            response.responses().add(result);
            countdown.addPart();
            applyChange(
                    request,
                    () -> {
                        checkRequest(request, topics.size());
                        if (topic == null && byId) {
                            throw Errors.UNKNOWN_TOPIC_ID.exception();
                        }
                        return (requestId, changeNumber) -> new NodeMessage.DeleteTopic(
                                requestId,
                                changeNumber,
                                request.createOrigin(changeNumber, loop.getNanoTime(), -1),
                                name,
                                byId && topic != null ? topic.id() : null);
                    },
                    () -> views.getView().findTopic(name, requested.topicId()) == null,
                    error -> {
                        Errors code = byId && error.is(Errors.UNKNOWN_TOPIC_OR_PARTITION)
                                ? Errors.UNKNOWN_TOPIC_ID
                                : error.error();
                        result.setErrorCode(code.code()).setErrorMessage(error.message());
                        countdown.completePart();
                    });
        }
        countdown.completePart();
    }

    public void handleCreatePartitions(KafkaRequest<CreatePartitionsRequestData> request) {
        CreatePartitionsResponseData response = new CreatePartitionsResponseData();
        for (CreatePartitionsTopic topic : request.getBody().topics()) {
            response.results()
                    .add(new CreatePartitionsTopicResult()
                            .setName(topic.name())
                            .setErrorCode(Errors.INVALID_PARTITIONS.code())
                            .setErrorMessage("the partition count of a Gangway topic is fixed; create a new topic"));
        }
        request.sendResponse(response);
    }

    /** Reports success only once {@code isVisible}, so that the client's next Metadata request shows the change. */
    private void applyChange(
            KafkaRequest<?> request, Change change, BooleanSupplier isVisible, Consumer<ApiError> callback) {
        ChangeFactory requestFactory;
        try {
            requestFactory = change.validateAndConvert();
        } catch (ApiException e) {
            callback.accept(createError(Errors.forException(e), String.valueOf(e.getMessage())));
            return;
        }
        forwardChange(request, requestFactory, 0, reply -> {
            if (reply.status() == Reply.Status.OK) {
                waitUntil(isVisible, VISIBILITY_POLL_COUNT, () -> callback.accept(ApiError.NONE));
            } else {
                callback.accept(createError(convertStatus(reply.status()), reply.detail()));
            }
        });
    }

    /** The first attempt has no valid change number, and only fetches one. */
    private void forwardChange(
            KafkaRequest<?> request, ChangeFactory factory, long changeNumber, Consumer<Reply> callback) {
        service.requestCoordinator(requestId -> factory.createMessage(requestId, changeNumber), reply -> {
            if (reply.status() == Reply.Status.SUPERSEDED) {
                request.probeClient(open -> {
                    if (open) {
                        forwardChange(request, factory, 0, callback);
                    } else {
                        callback.accept(reply);
                    }
                });
                return;
            } else if (reply.status() != Reply.Status.STALE) {
                callback.accept(reply);
                return;
            }
            request.confirmClientWaits(loop.getNanoTime(), waits -> {
                if (waits) {
                    forwardChange(request, factory, reply.changeNumber(), callback);
                } else {
                    callback.accept(reply);
                }
            });
        });
    }

    private void waitUntil(BooleanSupplier condition, int remainingPolls, Runnable action) {
        if (remainingPolls == 0 || condition.getAsBoolean()) {
            action.run();
        } else {
            loop.scheduleTask(VISIBILITY_POLL_INTERVAL_NS, () -> waitUntil(condition, remainingPolls - 1, action));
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

    private ChangeFactory convertCreation(KafkaRequest<?> request, CreatableTopic topic, boolean validateOnly) {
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
        return (requestId, changeNumber) -> new NodeMessage.CreateTopic(
                requestId,
                changeNumber,
                request.createOrigin(changeNumber, loop.getNanoTime(), -1),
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

    private static Errors convertStatus(Reply.Status status) {
        return switch (status) {
            case OK -> Errors.NONE;
            case ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
            case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case INVALID -> Errors.INVALID_REQUEST;
            case UNAVAILABLE, STALE, SUPERSEDED -> Errors.NOT_CONTROLLER; // Admin clients retry this one.
        };
    }

    /** A message may quote the client's text, and Kafka cannot encode a string above 32,767 bytes. */
    private static ApiError createError(Errors error, String message) {
        return new ApiError(error, message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }

    private interface Change {
        /** Throws an {@link ApiException} if the change is invalid. */
        ChangeFactory validateAndConvert();
    }
}
