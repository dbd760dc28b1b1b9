package dev.gangway.protocol.admin;

import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a topic's values.
 *
 * @param schema the text of the Avro schema; null for JSON
 */
public record TopicSchema(JobSpec.Format format, @Nullable String schema) {}
