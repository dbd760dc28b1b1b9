package dev.gangway.protocol.admin;

import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a topic's values.
 *
 * @param schema the text of the Avro schema; null for JSON
 * @param registryUrl if not null, each value begins with the id of its own schema in this registry
 */
public record TopicSchema(
        JobSpec.Format format,
        @Nullable String schema,
        @Nullable String registryUrl) {
    public TopicSchema(JobSpec.Format format, @Nullable String schema) {
        this(format, schema, null);
    }
}
