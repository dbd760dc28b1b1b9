package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.protocol.cluster.TopicInfo;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;

/** Handles DescribeConfigs. Only topics have entries. */
public final class ConfigHandler {
    private final ClusterViewCache views;

    public ConfigHandler(ClusterViewCache views) {
        this.views = views;
    }

    public void handleDescribeConfigs(KafkaRequest<DescribeConfigsRequestData> request) {
        request.sendResponse(new DescribeConfigsResponseData()
                .setResults(request.getBody().resources().stream()
                        .map(this::describeResource)
                        .toList()));
    }

    private DescribeConfigsResult describeResource(DescribeConfigsResource resource) {
        DescribeConfigsResult result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName())
                .setErrorMessage(null);
        if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
            return result;
        }
        TopicInfo topic = views.getView().findTopic(resource.resourceName());
        if (topic == null) {
            return result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        }
        List<String> requestedNames = resource.configurationKeys();
        TopicConfigs.describeConfigs(topic).forEach((name, value) -> {
            if (requestedNames == null || requestedNames.isEmpty() || requestedNames.contains(name)) {
                result.configs()
                        .add(new DescribeConfigsResourceResult()
                                .setName(name)
                                .setValue(value)
                                .setReadOnly(TopicConfigs.isFixed(name))
                                .setConfigSource(TopicConfigs.getSource(name).id()));
            }
        });
        return result;
    }
}
