package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.service.PartitionService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Handles OffsetCommit and OffsetFetch. Offsets are never cached: the coordinators hold the only copy. */
public final class OffsetHandler {

    /** A commit has to fit into one entry of the metadata log. */
    private static final int MAX_OFFSETS_PER_COMMIT = 1 << 14;

    private final GroupRegistry groups;
    private final PartitionService service;
    private final ClusterViewCache views;

    public OffsetHandler(GroupRegistry groups, PartitionService service, ClusterViewCache views) {
        this.groups = groups;
        this.service = service;
        this.views = views;
    }

    public void handleOffsetCommit(KafkaRequest<OffsetCommitRequestData> request) {
        OffsetCommitRequestData body = request.getBody();
        groups.findGroup(
                request,
                body.groupId(),
                group -> commitOffsets(request, group.checkCommit(body.memberId(), body.generationIdOrMemberEpoch())),
                error -> commitOffsets(request, error));
    }

    /** Any node answers, since the result does not depend on the membership. */
    public void handleOffsetFetch(KafkaRequest<OffsetFetchRequestData> request) {
        String groupId = request.getBody().groupId();
        Errors error = GroupRegistry.checkPermission(request, groupId);
        if (error != Errors.NONE) {
            request.sendResponse(describeOffsets(request.getBody(), List.of(), error));
            return;
        }
        service.requestCoordinator(
                requestId -> new NodeMessage.FetchOffsets(requestId, groupId),
                reply -> request.sendResponse(describeOffsets(
                        request.getBody(),
                        reply.offsets(),
                        reply.status() == Reply.Status.OK ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE)));
    }

    private void commitOffsets(KafkaRequest<OffsetCommitRequestData> request, Errors groupError) {
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        List<ConsumerOffset> offsets = new ArrayList<>();
        List<OffsetCommitResponsePartition> acceptedResults = new ArrayList<>();
        for (OffsetCommitRequestTopic requestedTopic : request.getBody().topics()) {
            OffsetCommitResponseTopic topicResponse = new OffsetCommitResponseTopic().setName(requestedTopic.name());
            response.topics().add(topicResponse);
            for (OffsetCommitRequestPartition partition : requestedTopic.partitions()) {
                int index = partition.partitionIndex();
                OffsetCommitResponsePartition result = new OffsetCommitResponsePartition().setPartitionIndex(index);
                topicResponse.partitions().add(result);
                TopicInfo topic = views.getView().findTopicOfPartition(requestedTopic.name(), index);
                String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
                if (groupError != Errors.NONE) {
                    result.setErrorCode(groupError.code());
                } else if (topic == null) {
                    result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                } else if (metadata.length() > ConsumerOffset.MAX_METADATA_LENGTH) {
                    result.setErrorCode(Errors.OFFSET_METADATA_TOO_LARGE.code());
                } else if (offsets.size() == MAX_OFFSETS_PER_COMMIT) {
                    result.setErrorCode(Errors.INVALID_COMMIT_OFFSET_SIZE.code());
                } else {
                    offsets.add(new ConsumerOffset(topic.id(), index, partition.committedOffset(), metadata));
                    acceptedResults.add(result);
                }
            }
        }
        if (offsets.isEmpty()) {
            request.sendResponse(response);
            return;
        }
        String groupId = request.getBody().groupId();
        service.requestCoordinator(requestId -> new NodeMessage.CommitOffsets(requestId, groupId, offsets), reply -> {
            acceptedResults.forEach(result ->
                    result.setErrorCode(convertCommitStatus(reply.status()).code()));
            request.sendResponse(response);
        });
    }

    private static Errors convertCommitStatus(Reply.Status status) {
        return switch (status) {
            case OK -> Errors.NONE;
            case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case INVALID, ALREADY_EXISTS -> Errors.INVALID_COMMIT_OFFSET_SIZE;
            case UNAVAILABLE -> Errors.COORDINATOR_NOT_AVAILABLE;
        };
    }

    /** A request without topics asks for every committed offset. */
    private OffsetFetchResponseData describeOffsets(
            OffsetFetchRequestData request, List<ConsumerOffset> offsets, Errors error) {
        Map<String, Map<Integer, ConsumerOffset>> offsetsByTopic = indexOffsets(offsets);
        Map<String, List<Integer>> requestedPartitions = new TreeMap<>();
        if (request.topics() == null) {
            offsetsByTopic.forEach((name, committed) -> requestedPartitions.put(name, List.copyOf(committed.keySet())));
        } else {
            for (OffsetFetchRequestTopic topic : request.topics()) {
                requestedPartitions
                        .computeIfAbsent(topic.name(), name -> new ArrayList<>())
                        .addAll(topic.partitionIndexes());
            }
        }
        OffsetFetchResponseData response = new OffsetFetchResponseData().setErrorCode(error.code());
        requestedPartitions.forEach((name, partitions) -> {
            Map<Integer, ConsumerOffset> committed = offsetsByTopic.getOrDefault(name, Map.of());
            response.topics()
                    .add(new OffsetFetchResponseTopic()
                            .setName(name)
                            .setPartitions(partitions.stream()
                                    .distinct()
                                    .map(partition -> describeOffset(partition, committed.get(partition), error))
                                    .toList()));
        });
        return response;
    }

    private Map<String, Map<Integer, ConsumerOffset>> indexOffsets(List<ConsumerOffset> offsets) {
        ClusterView view = views.getView();
        Map<String, Map<Integer, ConsumerOffset>> offsetsByTopic = new TreeMap<>();
        for (ConsumerOffset offset : offsets) {
            TopicInfo topic = view.findTopic(offset.topicId());
            if (topic != null) {
                offsetsByTopic
                        .computeIfAbsent(topic.name(), name -> new TreeMap<>())
                        .put(offset.partition(), offset);
            }
        }
        return offsetsByTopic;
    }

    private static OffsetFetchResponsePartition describeOffset(
            int partition, @Nullable ConsumerOffset committed, Errors error) {
        return new OffsetFetchResponsePartition()
                .setPartitionIndex(partition)
                .setErrorCode(error.code())
                .setCommittedOffset(committed == null ? -1 : committed.offset())
                .setMetadata(committed == null ? "" : committed.metadata());
    }
}
