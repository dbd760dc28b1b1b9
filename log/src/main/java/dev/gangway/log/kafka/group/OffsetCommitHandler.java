package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.topology.ClientView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Handles OffsetCommit. Offsets are never cached: the coordinators hold the only copy. */
public final class OffsetCommitHandler {

    /** A commit has to fit into one entry of the metadata log. */
    private static final int MAX_OFFSETS_PER_COMMIT = 1 << 14;

    /** Below librdkafka's {@code socket.timeout.ms} of 60 s, even for a commit that has waited behind another. */
    private static final long MAX_WAIT_MS = 20_000;

    /** A request fails at once while too many wait for the coordinator. */
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final GroupRegistry groups;
    private final ClusterViewCache views;

    public OffsetCommitHandler(GroupRegistry groups, ClusterViewCache views, EventLoop loop) {
        this.loop = loop;
        this.groups = groups;
        this.views = views;
    }

    public void handleOffsetCommit(KafkaRequest<OffsetCommitRequestData> request) {
        // The member's heartbeats wait behind its commits.
        request.setInterruptHandler(request.getChangeSender()::expediteChange);
        attemptCommit(request, loop.getNanoTime());
    }

    private void attemptCommit(KafkaRequest<OffsetCommitRequestData> request, long startNs) {
        groups.findGroupToChange(
                request,
                request.getBody().groupId(),
                (group, sender) -> commitToGroup(
                        request,
                        group,
                        (factory, callback) -> sender.sendChange(factory, reply -> {
                            if (reply.status() == Reply.Status.UNAVAILABLE && canWaitLonger(request, group, startNs)) {
                                loop.scheduleTask(RETRY_DELAY_NS, () -> attemptCommit(request, startNs));
                            } else {
                                callback.accept(reply);
                            }
                        })),
                error -> commitOffsets(request, "", error, null, () -> {}));
    }

    /**
     * librdkafka gives up a commit after six attempts, so each waits as long as the heartbeats behind it allow. The member's
     * session survives the loss of one heartbeat's response, which an error may cause.
     */
    private boolean canWaitLonger(KafkaRequest<OffsetCommitRequestData> request, ConsumerGroup group, long startNs) {
        long waitMs = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNs);
        return request.getClientView().mayBeLibrdkafka()
                && !request.isInterrupted()
                && waitMs
                        < Math.min(
                                MAX_WAIT_MS,
                                group.findSessionTimeoutMs(request.getBody().memberId()) / 4);
    }

    /**
     * When its session ends on a silent node, librdkafka forgets its member id, commits without one, and joins as a new
     * member. That commit counts as the former member's. A dynamic one then leaves, so that the join does not wait for it.
     */
    private void commitToGroup(
            KafkaRequest<OffsetCommitRequestData> request,
            ConsumerGroup group,
            GroupRegistry.GroupChangeSender sender) {
        OffsetCommitRequestData body = request.getBody();
        int generation = body.generationIdOrMemberEpoch();
        String formerId = body.memberId().isEmpty()
                ? group.findOwnerId(body.groupInstanceId(), generation, listPartitions(body))
                : null;
        String memberId = formerId == null ? body.memberId() : formerId;
        Errors error = group.checkCommit(memberId, body.groupInstanceId(), generation);
        commitOffsets(request, generation < 0 ? "" : memberId, error, sender, () -> {
            if (formerId != null && body.groupInstanceId() == null) {
                group.handleLeave(formerId, null);
            }
        });
    }

    private static List<TopicPartition> listPartitions(OffsetCommitRequestData body) {
        return body.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .map(partition -> new TopicPartition(topic.name(), partition.partitionIndex())))
                .toList();
    }

    private void commitOffsets(
            KafkaRequest<OffsetCommitRequestData> request,
            String memberId,
            Errors groupError,
            GroupRegistry.@Nullable GroupChangeSender sender,
            Runnable onCommitted) {
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        List<ConsumerOffset> offsets = new ArrayList<>();
        List<OffsetCommitResponsePartition> acceptedResults = new ArrayList<>();
        for (OffsetCommitRequestTopic requestedTopic : request.getBody().topics()) {
            OffsetCommitResponseTopic topicResponse = new OffsetCommitResponseTopic()
                    .setName(requestedTopic.name())
                    .setTopicId(requestedTopic.topicId());
            response.topics().add(topicResponse);
            for (OffsetCommitRequestPartition partition : requestedTopic.partitions()) {
                int index = partition.partitionIndex();
                OffsetCommitResponsePartition result = new OffsetCommitResponsePartition().setPartitionIndex(index);
                topicResponse.partitions().add(result);
                TopicInfo topic =
                        views.getView().findTopicOfPartition(requestedTopic.name(), requestedTopic.topicId(), index);
                String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
                if (groupError != Errors.NONE) {
                    result.setErrorCode(groupError.code());
                } else if (topic == null) {
                    result.setErrorCode(views.getView()
                            .explainMissingTopic(requestedTopic.topicId())
                            .code());
                } else if (!topic.permitsReading(request.getPermissions())) {
                    result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
                } else if (metadata.length() > ConsumerOffset.MAX_METADATA_LENGTH) {
                    result.setErrorCode(Errors.OFFSET_METADATA_TOO_LARGE.code());
                } else if (request.getResentCommits()
                        .isOvertaken(memberId, topic.id(), index, partition.committedOffset())) {
                    // librdkafka neither retries this error nor leaves its group.
                    result.setErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
                } else if (offsets.size() == MAX_OFFSETS_PER_COMMIT) {
                    result.setErrorCode(Errors.INVALID_COMMIT_OFFSET_SIZE.code());
                } else {
                    offsets.add(new ConsumerOffset(topic.id(), index, partition.committedOffset(), metadata));
                    acceptedResults.add(result);
                }
            }
        }
        if (sender == null || offsets.isEmpty()) {
            request.sendResponse(response);
            return;
        }
        String groupId = request.getBody().groupId();
        if (!memberId.isEmpty()) {
            request.getChangeSender().recordMemberCommit();
        }
        sender.sendChange(
                (requestId, groupVersion, origin) ->
                        new NodeMessage.CommitOffsets(requestId, groupVersion, origin, groupId, memberId, offsets),
                reply -> {
                    acceptedResults.forEach(
                            result -> result.setErrorCode(convertCommitStatus(reply.status(), request.getClientView())
                                    .code()));
                    if (reply.status() == Reply.Status.OK) {
                        if (!memberId.isEmpty() && request.getClientView().mayBeLibrdkafka()) {
                            request.getResentCommits().recordStoredOffsets(memberId, offsets);
                        }
                        onCommitted.run();
                    }
                    request.sendResponse(response);
                });
    }

    private static Errors convertCommitStatus(Reply.Status status, ClientView client) {
        return switch (status) {
            case OK -> Errors.NONE;
            case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case INVALID, ALREADY_EXISTS -> Errors.INVALID_COMMIT_OFFSET_SIZE;
            // librdkafka drops a commit after three COORDINATOR_LOAD_IN_PROGRESS. Others keep their connection with it.
            case UNAVAILABLE ->
                client.mayBeLibrdkafka() ? Errors.COORDINATOR_NOT_AVAILABLE : Errors.COORDINATOR_LOAD_IN_PROGRESS;
            case STALE, SUPERSEDED -> Errors.COORDINATOR_NOT_AVAILABLE;
        };
    }
}
