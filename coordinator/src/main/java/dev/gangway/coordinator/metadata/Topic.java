package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.TopicInfo;
import org.jspecify.annotations.Nullable;

/**
 * A topic.
 *
 * @param jobId the job that writes it; 0 for an input topic
 * @param schemaDeclared whether a user has stated the schema, rather than the first job that read the topic
 */
public record Topic(TopicInfo info, long jobId, @Nullable TopicSchema schema, boolean schemaDeclared) {
    public static final long DEFAULT_RETENTION_MS = TopicInfo.DEFAULT_RETENTION_MS;

    public Topic(TopicInfo info, long jobId, @Nullable TopicSchema schema) {
        this(info, jobId, schema, false);
    }

    public Topic replaceInfo(TopicInfo newInfo) {
        return new Topic(newInfo, jobId, schema, schemaDeclared);
    }

    public Topic replaceSchema(@Nullable TopicSchema newSchema) {
        return new Topic(info, jobId, newSchema, schemaDeclared);
    }
}
