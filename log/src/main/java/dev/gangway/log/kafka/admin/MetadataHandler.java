package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.topology.FailoverWait;
import dev.gangway.log.kafka.wire.AuthorizedOperations;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.JobSpecValidator;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.EventLoop;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Handles Metadata and DescribeCluster. Dead nodes are not listed, except in a redirect, so that clients stop connecting to them. Every node names itself as the
 * controller, since every node forwards admin requests. No topic is created on demand.
 */
public final class MetadataHandler {
    /** The first version of a Metadata response in which a topic's name may be null. */
    private static final int NULL_NAME_VERSION = 12;
    /** Older clients use no leader hints, and some keep a partition's epoch when the topic id changes. */
    private static final int LEADER_EPOCH_VERSION = 12;

    /** A response with more partitions waits for the {@link ResponseBudget}. Smaller ones must not, since failovers need them. */
    private static final int MAX_UNBUDGETED_PARTITION_COUNT = 4096;

    private static final int LARGE_RESPONSE_BYTES = 1 << 20;

    private final PartitionService service;
    private final ClusterViewCache views;
    private final EventLoop loop;

    public MetadataHandler(PartitionService service, ClusterViewCache views, EventLoop loop) {
        this.service = service;
        this.views = views;
        this.loop = loop;
    }

    /** A prompt answer would name the failed leader, and the client would back off or keep that until its next send. */
    public void handleMetadata(KafkaRequest<MetadataRequestData> request) {
        new FailoverWait(loop)
                .runAfterFailover(() -> isFailingOver(request.getBody().topics()), () -> sendMetadata(request));
    }

    public void handleDescribeCluster(KafkaRequest<DescribeClusterRequestData> request) {
        ClusterView view = views.getView();
        EndpointType type = EndpointType.fromId(request.getBody().endpointType());
        if (type != EndpointType.BROKER) {
            Errors error = type == EndpointType.CONTROLLER
                    ? Errors.MISMATCHED_ENDPOINT_TYPE
                    : Errors.UNSUPPORTED_ENDPOINT_TYPE;
            request.sendResponse(new DescribeClusterResponseData()
                    .setErrorCode(error.code())
                    .setErrorMessage("a log node is a broker; use bootstrap.servers"));
            return;
        }
        DescribeClusterResponseData response = new DescribeClusterResponseData().setClusterId(view.getClusterId());
        for (LogNodeInfo node : view.getLiveNodes()) {
            response.brokers()
                    .add(new DescribeClusterBroker()
                            .setBrokerId(node.brokerId())
                            .setHost(node.kafkaAddress().host())
                            .setPort(node.kafkaAddress().port()));
            if (view.isLocal(node)) {
                response.setControllerId(node.brokerId());
            }
        }
        if (request.getBody().includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(AuthorizedOperations.encodeForCluster(request));
        }
        request.sendResponse(response);
    }

    private boolean isFailingOver(@Nullable List<MetadataRequestTopic> requested) {
        ClusterView view = views.getView();
        return requested != null
                && requested.stream()
                        .map(topic -> view.findTopic(topic.name(), topic.topicId()))
                        .anyMatch(topic -> topic != null && service.isFailingOver(topic.id()));
    }

    /** The budget counts a response once it is sent, so the reservation is an estimate. The view may change during the wait. */
    private void sendMetadata(KafkaRequest<MetadataRequestData> request) {
        MetadataResponseData response = createResponse(request, views.getView());
        if (response.topics().stream()
                        .mapToLong(topic -> topic.partitions().size())
                        .sum()
                <= MAX_UNBUDGETED_PARTITION_COUNT) {
            sendWithRedirects(request, response);
        } else {
            request.getResponseAccount().reserveBytes(LARGE_RESPONSE_BYTES, LARGE_RESPONSE_BYTES, reservation -> {
                sendWithRedirects(request, createResponse(request, views.getView()));
                reservation.release();
            });
        }
    }

    private void sendWithRedirects(KafkaRequest<MetadataRequestData> request, MetadataResponseData response) {
        request.getClientView()
                .pollRedirects(views.getView())
                .forEach((brokerId, address) -> response.brokers().add(describeBroker(brokerId, address)));
        request.sendResponse(response);
    }

    private static MetadataResponseBroker describeBroker(int brokerId, Address address) {
        return new MetadataResponseBroker()
                .setNodeId(brokerId)
                .setHost(address.host())
                .setPort(address.port());
    }

    private static MetadataResponseData createResponse(KafkaRequest<MetadataRequestData> request, ClusterView view) {
        MetadataResponseData response = new MetadataResponseData().setClusterId(view.getClusterId());
        for (LogNodeInfo node : view.getLiveNodes()) {
            response.brokers().add(describeBroker(node.brokerId(), node.kafkaAddress()));
            if (view.isLocal(node)) {
                response.setControllerId(node.brokerId());
            }
        }
        List<MetadataRequestTopic> requested = request.getBody().topics();
        boolean allTopics = requested == null || (requested.isEmpty() && request.getVersion() == 0);
        Stream<MetadataRequestTopic> topics = allTopics
                ? view.getTopics().stream().map(topic -> new MetadataRequestTopic().setName(topic.name()))
                : requested.stream().map(MetadataHandler::normalizeTopic).distinct();
        topics.forEach(topic -> response.topics().add(describeTopic(request, view, topic)));
        if (request.getBody().includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(AuthorizedOperations.encodeForCluster(request));
        }
        return response;
    }

    /** Leaves one way to request a topic by name and one by id, which bounds the size of the response. */
    private static MetadataRequestTopic normalizeTopic(MetadataRequestTopic topic) {
        boolean byName = topic.topicId().equals(Uuid.ZERO_UUID);
        return new MetadataRequestTopic()
                .setTopicId(topic.topicId())
                .setName(byName ? Objects.requireNonNullElse(topic.name(), "") : "");
    }

    private static MetadataResponseTopic describeTopic(
            KafkaRequest<MetadataRequestData> request, ClusterView view, MetadataRequestTopic requested) {
        MetadataResponseTopic result = new MetadataResponseTopic();
        TopicInfo topic = view.findTopic(requested.name(), requested.topicId());
        if (topic == null) {
            boolean invalidName =
                    requested.topicId().equals(Uuid.ZERO_UUID) && !JobSpecValidator.isValidTopicName(requested.name());
            boolean nullName = !requested.topicId().equals(Uuid.ZERO_UUID) && request.getVersion() >= NULL_NAME_VERSION;
            return result.setName(nullName ? null : requested.name())
                    .setTopicId(requested.topicId())
                    .setErrorCode((invalidName
                                    ? Errors.INVALID_TOPIC_EXCEPTION
                                    : view.explainMissingTopic(requested.topicId()))
                            .code());
        }
        result.setName(topic.name()).setTopicId(view.getUuid(topic));
        if (request.getBody().includeTopicAuthorizedOperations()) {
            result.setTopicAuthorizedOperations(AuthorizedOperations.encodeForTopic(request, topic));
        }
        int leaderEpoch = request.getVersion() >= LEADER_EPOCH_VERSION ? view.getLeaderEpoch() : -1;
        Map<Integer, MetadataResponsePartition> partitionsByShardId = new HashMap<>();
        // A cluster may have millions of partitions, so each element exists only while it is serialized.
        return result.setPartitions(new AbstractList<>() {
            @Override
            public MetadataResponsePartition get(int partition) {
                return partitionsByShardId
                        .computeIfAbsent(topic.findShardId(partition), shardId -> describeShard(view, shardId))
                        .duplicate()
                        .setPartitionIndex(partition)
                        .setLeaderEpoch(leaderEpoch);
            }

            @Override
            public int size() {
                return topic.partitionCount();
            }
        });
    }

    private static MetadataResponsePartition describeShard(ClusterView view, int shardId) {
        MetadataResponsePartition result =
                new MetadataResponsePartition().setLeaderId(-1).setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
        ShardInfo shard = view.findShard(shardId);
        if (shard == null) {
            return result;
        }
        for (String replica : shard.replicas()) {
            LogNodeInfo node = view.findNode(replica);
            if (node == null) {
                continue;
            }
            result.replicaNodes().add(node.brokerId());
            (view.isLive(node) ? result.isrNodes() : result.offlineReplicas()).add(node.brokerId());
            if (view.isLive(node) && replica.equals(shard.leader())) {
                result.setLeaderId(node.brokerId()).setErrorCode(Errors.NONE.code());
            }
        }
        return result;
    }
}
