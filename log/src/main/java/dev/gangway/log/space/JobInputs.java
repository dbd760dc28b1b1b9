package dev.gangway.log.space;

import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the input topic from which each job's rows derive, directly or through the outputs of other jobs. */
final class JobInputs {
    private JobInputs() {}

    /**
     * Returns topic ids by job id. The pins of one job name its source and its changelogs, and thus the id that its
     * shards carry. A job is absent if it, or a job before it in the chain, has ended.
     */
    static Map<Long, Integer> findInputTopicIds(LogTopology topology, List<RetentionPin> pins) {
        Map<Integer, TopicInfo> topicsById =
                topology.topics().stream().collect(Collectors.toMap(TopicInfo::id, topic -> topic));
        Map<Integer, Long> jobIdByShardId =
                topology.shards().stream().collect(Collectors.toMap(ShardInfo::id, ShardInfo::jobId));
        Map<String, TopicInfo> sourcesByJobName = new HashMap<>();
        Map<Long, String> jobNamesById = new HashMap<>();
        for (RetentionPin pin : pins) {
            TopicInfo topic = topicsById.get(pin.topicId());
            if (topic != null && topic.kind() == TopicKind.CHANGELOG) {
                jobNamesById.put(jobIdByShardId.get(topic.shardIds().get(0)), pin.jobName());
            } else if (topic != null) {
                sourcesByJobName.put(pin.jobName(), topic);
            }
        }
        Map<Long, Integer> topicIdsByJobId = new HashMap<>();
        jobNamesById.forEach((jobId, jobName) -> {
            TopicInfo source = sourcesByJobName.get(jobName);
            for (int depth = 0;
                    depth < jobNamesById.size() && source != null && source.kind() != TopicKind.INPUT;
                    depth++) {
                source = sourcesByJobName.get(
                        jobNamesById.get(jobIdByShardId.get(source.shardIds().get(0))));
            }
            if (source != null) {
                topicIdsByJobId.put(jobId, source.id());
            }
        });
        return topicIdsByJobId;
    }
}
