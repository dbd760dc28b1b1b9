package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.Countdown;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Permissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/** Handles OffsetFetch. Any node answers, since the result does not depend on the membership. */
public final class OffsetFetchHandler {
    private final PartitionService service;
    private final ClusterViewCache views;

    public OffsetFetchHandler(PartitionService service, ClusterViewCache views) {
        this.service = service;
        this.views = views;
    }

    public void handleOffsetFetch(KafkaRequest<OffsetFetchRequestData> request) {
        short version = request.getVersion();
        List<OffsetFetchResponseGroup> results = new ArrayList<>();
        Countdown countdown = new Countdown(() -> request.sendResponse(
                new OffsetFetchResponse.Builder(results).build(version).data()));
        Set<String> groupIds = new HashSet<>();
        List<Long> requestIds = new ArrayList<>();
        // A member's heartbeats wait behind this request.
        request.setInterruptHandler(() -> requestIds.forEach(service::expediteRequest));
        for (OffsetFetchRequestGroup group : listGroups(request)) {
            if (!groupIds.add(group.groupId())) {
                continue;
            }
            Errors error = GroupRegistry.checkPermission(request, group.groupId());
            if (error != Errors.NONE) {
                results.add(describeGroup(request.getPermissions(), group, List.of(), error));
                continue;
            }
            countdown.addPart();
            requestIds.add(service.requestCoordinator(
                    requestId -> new NodeMessage.FetchOffsets(requestId, group.groupId()), reply -> {
                        // librdkafka and aiokafka give up on COORDINATOR_NOT_AVAILABLE, and then never read the
                        // partition.
                        boolean succeeded = reply.status() == Reply.Status.OK;
                        results.add(describeGroup(
                                request.getPermissions(),
                                group,
                                reply.offsets(),
                                succeeded ? Errors.NONE : Errors.COORDINATOR_LOAD_IN_PROGRESS));
                        countdown.completePart();
                    }));
        }
        countdown.completePart();
    }

    /** Converts the single group of an older request. */
    private static List<OffsetFetchRequestGroup> listGroups(KafkaRequest<OffsetFetchRequestData> request) {
        OffsetFetchRequestData body = request.getBody();
        if (request.getVersion() >= OffsetFetchRequest.BATCH_MIN_VERSION) {
            return body.groups();
        }
        List<OffsetFetchRequestTopics> topics = body.topics() == null
                ? null
                : body.topics().stream()
                        .map(topic -> new OffsetFetchRequestTopics()
                                .setName(topic.name())
                                .setPartitionIndexes(topic.partitionIndexes()))
                        .toList();
        return List.of(new OffsetFetchRequestGroup().setGroupId(body.groupId()).setTopics(topics));
    }

    /** A request without topics asks for every committed offset that the client may read. */
    private OffsetFetchResponseGroup describeGroup(
            Permissions permissions, OffsetFetchRequestGroup group, List<ConsumerOffset> offsets, Errors groupError) {
        ClusterView view = views.getView();
        Map<Integer, Map<Integer, ConsumerOffset>> offsetsByTopicId = new TreeMap<>();
        offsets.forEach(offset -> offsetsByTopicId
                .computeIfAbsent(offset.topicId(), topicId -> new TreeMap<>())
                .put(offset.partition(), offset));
        Set<List<Integer>> answered = new HashSet<>();
        OffsetFetchResponseGroup result =
                new OffsetFetchResponseGroup().setGroupId(group.groupId()).setErrorCode(groupError.code());
        for (OffsetFetchRequestTopics requested :
                group.topics() == null ? listTopics(view, offsetsByTopicId) : group.topics()) {
            TopicInfo topic = view.findTopic(requested.name(), requested.topicId());
            boolean permitted = topic == null || topic.permitsReading(permissions);
            if (!permitted && group.topics() == null) {
                continue;
            }
            boolean unknownId =
                    topic == null && view.explainMissingTopic(requested.topicId()) == Errors.UNKNOWN_TOPIC_ID;
            Errors topicError =
                    unknownId ? Errors.UNKNOWN_TOPIC_ID : permitted ? Errors.NONE : Errors.TOPIC_AUTHORIZATION_FAILED;
            Errors error = groupError == Errors.NONE ? topicError : groupError;
            Map<Integer, ConsumerOffset> committed =
                    topic == null || !permitted ? Map.of() : offsetsByTopicId.getOrDefault(topic.id(), Map.of());
            result.topics()
                    .add(new OffsetFetchResponseTopics()
                            .setName(requested.name())
                            .setTopicId(requested.topicId())
                            .setPartitions(requested.partitionIndexes().stream()
                                    // Repetitions would multiply the size of the response.
                                    .filter(partition -> topic == null || answered.add(List.of(topic.id(), partition)))
                                    .map(partition -> describeOffset(partition, committed.get(partition), error))
                                    .toList()));
        }
        return result;
    }

    private static List<OffsetFetchRequestTopics> listTopics(
            ClusterView view, Map<Integer, Map<Integer, ConsumerOffset>> offsetsByTopicId) {
        List<OffsetFetchRequestTopics> topics = new ArrayList<>();
        offsetsByTopicId.forEach((topicId, committed) -> {
            TopicInfo topic = view.findTopic(topicId);
            if (topic != null) {
                topics.add(new OffsetFetchRequestTopics()
                        .setName(topic.name())
                        .setTopicId(view.getUuid(topic))
                        .setPartitionIndexes(List.copyOf(committed.keySet())));
            }
        });
        return topics;
    }

    private static OffsetFetchResponsePartitions describeOffset(
            int partition, @Nullable ConsumerOffset committed, Errors error) {
        return new OffsetFetchResponsePartitions()
                .setPartitionIndex(partition)
                .setErrorCode(error.code())
                .setCommittedOffset(committed == null ? -1 : committed.offset())
                .setMetadata(committed == null ? "" : committed.metadata());
    }
}
