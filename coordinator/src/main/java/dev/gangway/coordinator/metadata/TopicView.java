package dev.gangway.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Reads the topics of the {@link Metadata}, and the shards that store them. */
public interface TopicView {
    Collection<ShardInfo> getShards();

    Collection<Topic> getTopics();

    @Nullable
    ShardInfo findShard(int shardId);

    @Nullable
    Topic findTopic(int topicId);

    default ShardInfo getShard(int shardId) {
        return requireNonNull(findShard(shardId));
    }

    default Topic getTopic(int topicId) {
        return requireNonNull(findTopic(topicId));
    }

    default @Nullable Topic findCorrectionsTopic(long jobId) {
        return getTopics().stream()
                .filter(topic -> topic.jobId() == jobId && topic.info().hasCorrections())
                .findFirst()
                .orElse(null);
    }

    /** Finds an input or output topic. */
    default @Nullable Topic findTopic(String name) {
        for (Topic topic : getTopics()) {
            if (topic.info().kind() != TopicKind.CHANGELOG
                    && topic.info().name().equals(name)) {
                return topic;
            }
        }
        return null;
    }
}
