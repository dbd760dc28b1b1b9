package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpecValidator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;

/** Handles DescribeConfigs. Only topics have entries, and {@code job:NAME} and {@code watermark:NAME}, from which {@code verify} reads a job's schema and progress. */
public final class ConfigHandler {
    /** No topic's name has a colon. */
    private static final String JOB_PREFIX = "job:";

    private static final String WATERMARK_PREFIX = "watermark:";

    /** A Kafka string has at most 32,767 bytes, and a code point at most 4. */
    private static final int MAX_CHUNK_CODE_POINTS = Short.MAX_VALUE / 4;

    private final PartitionService service;
    private final ClusterViewCache views;

    public ConfigHandler(PartitionService service, ClusterViewCache views) {
        this.service = service;
        this.views = views;
    }

    public void handleDescribeConfigs(KafkaRequest<DescribeConfigsRequestData> request) {
        List<DescribeConfigsResource> resources = request.getBody().resources();
        String name = resources.size() == 1 && resources.get(0).resourceType() == ConfigResource.Type.TOPIC.id()
                ? resources.get(0).resourceName()
                : "";
        if (name.startsWith(JOB_PREFIX)) {
            String jobName = name.substring(JOB_PREFIX.length());
            forwardRequest(request, id -> new NodeMessage.FetchJobSchema(id, jobName), ConfigHandler::splitSchema);
            return;
        } else if (name.startsWith(WATERMARK_PREFIX)) {
            String jobName = name.substring(WATERMARK_PREFIX.length());
            forwardRequest(
                    request,
                    id -> new NodeMessage.FetchJobWatermark(id, jobName),
                    watermark -> List.of(createEntry("committed_watermark", watermark)));
            return;
        }
        request.sendResponse(new DescribeConfigsResponseData()
                .setResults(resources.stream()
                        .map(resource ->
                                describeResource(resource, request.getBody().includeSynonyms()))
                        .toList()));
    }

    /** Answers with the entries that {@code parser} makes of the coordinator's reply. */
    private void forwardRequest(
            KafkaRequest<DescribeConfigsRequestData> request,
            LongFunction<NodeMessage> messageFactory,
            Function<String, List<DescribeConfigsResourceResult>> parser) {
        service.requestCoordinator(messageFactory, reply -> {
            DescribeConfigsResult result =
                    createResult(request.getBody().resources().get(0));
            if (reply.status() == Reply.Status.OK) {
                result.setConfigs(parser.apply(reply.detail()));
            } else {
                Errors error = reply.status() == Reply.Status.NOT_FOUND
                        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                        : Errors.REQUEST_TIMED_OUT;
                result.setErrorCode(error.code()).setErrorMessage(reply.detail());
            }
            request.sendResponse(new DescribeConfigsResponseData().setResults(List.of(result)));
        });
    }

    private static DescribeConfigsResourceResult createEntry(String name, String value) {
        return new DescribeConfigsResourceResult()
                .setName(name)
                .setValue(value)
                .setReadOnly(true)
                .setConfigSource(ConfigSource.TOPIC_CONFIG.id());
    }

    /** Returns the entries {@code schema.0}, {@code schema.1} and so on, whose concatenation is {@code schema}. */
    private static List<DescribeConfigsResourceResult> splitSchema(String schema) {
        List<DescribeConfigsResourceResult> entries = new ArrayList<>();
        int endIndex = 0;
        while (endIndex < schema.length()) {
            int startIndex = endIndex;
            for (int count = 0; count < MAX_CHUNK_CODE_POINTS && endIndex < schema.length(); count++) {
                endIndex += Character.charCount(schema.codePointAt(endIndex));
            }
            entries.add(createEntry("schema." + entries.size(), schema.substring(startIndex, endIndex)));
        }
        return entries;
    }

    private static DescribeConfigsResult createResult(DescribeConfigsResource resource) {
        return new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName())
                .setErrorMessage(null);
    }

    private DescribeConfigsResult describeResource(DescribeConfigsResource resource, boolean includeSynonyms) {
        DescribeConfigsResult result = createResult(resource);
        if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
            return result;
        }
        TopicInfo topic = views.getView().findTopic(resource.resourceName());
        if (topic == null) {
            return result.setErrorCode((JobSpecValidator.isValidTopicName(resource.resourceName())
                            ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                            : Errors.INVALID_TOPIC_EXCEPTION)
                    .code());
        }
        List<String> requestedNames = resource.configurationKeys();
        TopicConfigs.describeConfigs(topic).forEach((name, value) -> {
            if (requestedNames == null || requestedNames.isEmpty() || requestedNames.contains(name)) {
                byte source = TopicConfigs.getSource(name, value).id();
                var synonym = new DescribeConfigsSynonym()
                        .setName(name)
                        .setValue(value)
                        .setSource(source);
                result.configs()
                        .add(new DescribeConfigsResourceResult()
                                .setName(name)
                                .setValue(value)
                                .setReadOnly(TopicConfigs.isFixed(name))
                                .setConfigSource(source)
                                .setConfigType(TopicConfigs.getType(name).id())
                                .setDocumentation(null)
                                .setSynonyms(includeSynonyms ? List.of(synonym) : List.of()));
            }
        });
        return result;
    }
}
