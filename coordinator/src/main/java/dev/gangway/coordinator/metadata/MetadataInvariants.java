package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The references within the {@link Metadata} that the coordinator, workers and log nodes rely on. */
public final class MetadataInvariants {
    private MetadataInvariants() {}

    /** Each description stays equal for as long as its violation exists. */
    public static Set<String> listViolations(Metadata metadata) {
        Set<String> violations = new LinkedHashSet<>();
        for (Topic topic : metadata.getTopics()) {
            for (int shardId : topic.info().shardIds()) {
                ShardInfo shard = metadata.findShard(shardId);
                if (shard == null || shard.jobId() != topic.jobId()) {
                    violations.add("topic " + topic.info().name() + " of jobId=" + topic.jobId() + " has shardId="
                            + shardId + (shard == null ? ", which does not exist" : " of jobId=" + shard.jobId()));
                }
            }
        }
        for (Job job : metadata.getCopiesAndBootstraps()) {
            for (String reference : listMissingReferences(metadata, job)) {
                violations.add("job " + job.describeCopy() + " needs " + reference + ", which does not exist");
                if (job.needsSlots()) {
                    violations.add("job " + job.describeCopy() + " cannot run without " + reference);
                }
            }
        }
        return violations;
    }

    /** The topics, shards and parent job that {@code job} needs and {@code metadata} lacks. An ended job needs none. */
    public static List<String> listMissingReferences(Metadata metadata, Job job) {
        if (job.state().hasEnded()) {
            return List.of();
        }
        JobDefinition definition = job.definition();
        Stream<String> topics = Stream.concat(
                        Stream.of(definition.inputTopicId(), definition.exceptionsTopicId()),
                        job.listAllStages().stream()
                                .flatMap(stage -> Stream.of(stage.outputTopicId(), stage.changelogTopicId())))
                .filter(id -> id != Deployment.NO_TOPIC && metadata.findTopic(id) == null)
                .map(id -> id == definition.inputTopicId()
                        ? "input topic " + job.spec().source().topic()
                        : "topicId=" + id);
        Stream<String> shards = definition.listShardIds().stream()
                .filter(id -> metadata.findShard(id) == null)
                .map(id -> "shardId=" + id);
        Stream<String> parent = Stream.of(definition.parentId())
                .filter(id -> id != 0 && metadata.findJob(id) == null)
                .map(id -> "jobId=" + id);
        return Stream.concat(topics, Stream.concat(shards, parent)).toList();
    }
}
