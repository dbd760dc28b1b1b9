package dev.gangway.protocol.admin;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;

/** The schemas of a job's topics. */
public final class OutputSchemas {
    public static final TopicSchema JSON = new TopicSchema(JobSpec.Format.JSON, null);

    private OutputSchemas() {}

    /** The schema of the input, and of the unique rows. */
    public static TopicSchema getInputSchema(JobSpec job) {
        return new TopicSchema(
                job.source().format(),
                job.source().schema(),
                job.source().decoding().findRegistryUrl());
    }

    public static TopicSchema buildCountSchema(JobSpec job, JobSpec.Window window) {
        String inputSchema = job.source().schema();
        if (job.source().format() == JobSpec.Format.JSON || inputSchema == null) {
            return JSON;
        }
        return new TopicSchema(
                JobSpec.Format.AVRO,
                RowLayout.createLayout(job, window)
                        .buildAvroSchema(job.source().decoding().registry() != null)
                        .toString(),
                job.source().decoding().findRegistryUrl());
    }
}
