package dev.gangway.log.kafka.fetch;

import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.Countdown;
import dev.gangway.log.kafka.wire.ErrorCodes;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.service.PartitionService;
import dev.gangway.log.service.PartitionService.OffsetRange;
import dev.gangway.log.service.PartitionService.Status;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.runtime.Role;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Handles ListOffsets: the earliest offset, the end offset, or the first offset at a time. */
public final class ListOffsetsHandler {
    private final PartitionService service;
    private final ClusterViewCache views;

    public ListOffsetsHandler(PartitionService service, ClusterViewCache views) {
        this.service = service;
        this.views = views;
    }

    public void handleListOffsets(KafkaRequest<ListOffsetsRequestData> request) {
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        Countdown countdown = new Countdown(() -> request.sendResponse(response));
        for (ListOffsetsTopic requestedTopic : request.getBody().topics()) {
            ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(requestedTopic.name());
            response.topics().add(topicResponse);
            for (ListOffsetsPartition partition : requestedTopic.partitions()) {
                ListOffsetsPartitionResponse result =
                        new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResponse.partitions().add(result);
                TopicInfo topic =
                        views.getView().findTopicOfPartition(requestedTopic.name(), partition.partitionIndex());
                if (!request.hasRole(Role.CONSUME)) {
                    result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
                } else if (topic == null) {
                    result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                } else {
                    findOffset(topic.id(), partition, result, countdown);
                }
            }
        }
        countdown.completePart();
    }

    private void findOffset(
            int topicId, ListOffsetsPartition partition, ListOffsetsPartitionResponse result, Countdown countdown) {
        long timestamp = partition.timestamp();
        if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP || timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
            OffsetRange range = service.getOffsetRange(topicId, partition.partitionIndex());
            boolean earliest = timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP;
            setResult(result, range.status(), earliest ? range.startOffset() : range.endOffset(), -1);
        } else if (timestamp < 0) {
            result.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        } else {
            countdown.addPart();
            service.findOffset(topicId, partition.partitionIndex(), timestamp, found -> {
                setResult(result, found.status(), found.offset(), found.timestampMs());
                countdown.completePart();
            });
        }
    }

    private static void setResult(ListOffsetsPartitionResponse result, Status status, long offset, long timestampMs) {
        result.setErrorCode(ErrorCodes.convertStatus(status).code());
        if (status == Status.OK) {
            result.setOffset(offset).setTimestamp(timestampMs);
        }
    }
}
