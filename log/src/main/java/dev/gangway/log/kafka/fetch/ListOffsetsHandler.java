package dev.gangway.log.kafka.fetch;

import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.Countdown;
import dev.gangway.log.kafka.wire.ErrorCodes;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.OffsetRange;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.node.PartitionService.TimestampResult;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Handles ListOffsets: the earliest offset, the end offset, the first record at or after a time, or the newest record. */
public final class ListOffsetsHandler {
    private final PartitionService service;
    private final ClusterViewCache views;
    private final EventLoop loop;

    public ListOffsetsHandler(PartitionService service, ClusterViewCache views, EventLoop loop) {
        this.service = service;
        this.views = views;
        this.loop = loop;
    }

    public void handleListOffsets(KafkaRequest<ListOffsetsRequestData> request) {
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        Countdown countdown = new Countdown(() -> request.sendResponse(response));
        SearchQueue searches = new SearchQueue(request.getResponseAccount(), loop);
        Map<Integer, List<Consumer<Boolean>>> lookupsByShardId = new TreeMap<>();
        for (ListOffsetsTopic requestedTopic : request.getBody().topics()) {
            ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(requestedTopic.name());
            response.topics().add(topicResponse);
            for (ListOffsetsPartition partition : requestedTopic.partitions()) {
                ListOffsetsPartitionResponse result =
                        new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResponse.partitions().add(result);
                TopicInfo topic = views.getView()
                        .findTopicOfPartition(requestedTopic.name(), Uuid.ZERO_UUID, partition.partitionIndex());
                if (topic == null
                        ? !request.getPermissions().canConsume(requestedTopic.name())
                        : !topic.permitsReading(request.getPermissions())) {
                    result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
                } else if (topic == null) {
                    result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                } else if (isEarliest(partition.timestamp())) {
                    findOffset(topic.id(), partition, result, countdown, searches);
                } else {
                    lookupsByShardId
                            .computeIfAbsent(topic.findShardId(partition.partitionIndex()), id -> new ArrayList<>())
                            .add(confirmed -> {
                                if (confirmed) {
                                    findOffset(topic.id(), partition, result, countdown, searches);
                                } else {
                                    setResult(result, Status.NOT_LEADER, -1, -1);
                                }
                            });
                }
            }
        }
        // A deposed leader would answer from a prefix of the log.
        lookupsByShardId.forEach((shardId, lookups) -> {
            countdown.addPart();
            service.confirmLeadership(shardId, confirmed -> {
                lookups.forEach(lookup -> lookup.accept(confirmed));
                countdown.completePart();
            });
        });
        countdown.completePart();
    }

    private void findOffset(
            int topicId,
            ListOffsetsPartition partition,
            ListOffsetsPartitionResponse result,
            Countdown countdown,
            SearchQueue searches) {
        long timestamp = partition.timestamp();
        boolean earliest = isEarliest(timestamp);
        OffsetRange range = service.getOffsetRange(topicId, partition.partitionIndex());
        if (earliest || timestamp == ListOffsetsRequest.LATEST_TIMESTAMP || range.status() != Status.OK) {
            setResult(result, range.status(), earliest ? range.startOffset() : range.endOffset(), -1);
        } else if (timestamp == ListOffsetsRequest.LATEST_TIERED_TIMESTAMP
                || timestamp == ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP) {
            // There is no tiered storage.
            setResult(result, Status.OK, -1, -1);
        } else if (timestamp < 0 && timestamp != ListOffsetsRequest.MAX_TIMESTAMP) {
            result.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        } else {
            countdown.addPart();
            searches.submitSearch(onComplete -> {
                Consumer<TimestampResult> callback = found -> {
                    setResult(result, found.status(), found.offset(), found.timestampMs());
                    onComplete.run();
                    countdown.completePart();
                };
                TimestampSearch search = new TimestampSearch(service, topicId, partition.partitionIndex());
                if (timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
                    search.findNewestRecord(callback);
                } else {
                    search.findFirstRecord(timestamp, callback);
                }
            });
        }
    }

    private static boolean isEarliest(long timestamp) {
        return timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP
                || timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
    }

    private static void setResult(ListOffsetsPartitionResponse result, Status status, long offset, long timestampMs) {
        result.setErrorCode(ErrorCodes.convertStatus(status).code());
        if (status == Status.OK) {
            result.setOffset(offset).setTimestamp(timestampMs);
        }
    }
}
