package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.service.PartitionService;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Handles Metadata. Dead nodes are not listed, so that clients stop connecting to them. Every node names itself as the
 * controller, since every node forwards admin requests. No topic is created on demand.
 */
public final class MetadataHandler {
    /** Below the request timeout of tuned clients. */
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(750);

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final PartitionService service;
    private final ClusterViewCache views;
    private final EventLoop loop;

    public MetadataHandler(PartitionService service, ClusterViewCache views, EventLoop loop) {
        this.service = service;
        this.views = views;
        this.loop = loop;
    }

    public void handleMetadata(KafkaRequest<MetadataRequestData> request) {
        answerAfterFailover(request, loop.getNanoTime() + MAX_DELAY_NS);
    }

    /** A prompt answer would name the failed leader, and the client would back off or keep that until its next send. */
    private void answerAfterFailover(KafkaRequest<MetadataRequestData> request, long deadlineNs) {
        ClusterView view = views.getView();
        List<MetadataRequestTopic> requested = request.getBody().topics();
        boolean failingOver = requested != null
                && requested.stream()
                        .map(topic -> view.findTopic(topic.name()))
                        .anyMatch(topic -> topic != null && service.isFailingOver(topic.id()));
        if (failingOver && loop.getNanoTime() - deadlineNs < 0) {
            loop.scheduleTask(POLL_INTERVAL_NS, () -> answerAfterFailover(request, deadlineNs));
        } else {
            sendMetadata(request, view);
        }
    }

    private static void sendMetadata(KafkaRequest<MetadataRequestData> request, ClusterView view) {
        MetadataResponseData response = new MetadataResponseData().setClusterId(view.getClusterId());
        for (LogNodeInfo node : view.getLiveNodes()) {
            response.brokers()
                    .add(new MetadataResponseBroker()
                            .setNodeId(node.brokerId())
                            .setHost(node.kafkaAddress().host())
                            .setPort(node.kafkaAddress().port()));
            if (view.isLocal(node)) {
                response.setControllerId(node.brokerId());
            }
        }
        List<MetadataRequestTopic> requested = request.getBody().topics();
        boolean allTopics = requested == null || (requested.isEmpty() && request.getVersion() == 0);
        List<String> names = allTopics
                ? view.getTopics().stream().map(TopicInfo::name).toList()
                : requested.stream().map(MetadataRequestTopic::name).distinct().toList();
        names.forEach(name -> response.topics().add(describeTopic(view, name)));
        request.sendResponse(response);
    }

    private static MetadataResponseTopic describeTopic(ClusterView view, String name) {
        MetadataResponseTopic result = new MetadataResponseTopic().setName(name);
        TopicInfo topic = view.findTopic(name);
        if (topic == null) {
            return result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        }
        for (int partition = 0; partition < topic.partitionCount(); partition++) {
            result.partitions().add(describePartition(view, topic, partition));
        }
        return result;
    }

    private static MetadataResponsePartition describePartition(ClusterView view, TopicInfo topic, int partition) {
        MetadataResponsePartition result = new MetadataResponsePartition()
                .setPartitionIndex(partition)
                .setLeaderId(-1)
                .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
        ShardInfo shard = view.findShard(topic.findShardId(partition));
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
