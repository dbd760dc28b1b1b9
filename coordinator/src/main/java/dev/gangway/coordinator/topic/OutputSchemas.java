package dev.gangway.coordinator.topic;

import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;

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
        Schema keyType = AvroSchemas.removeNullBranch(
                AvroSchemas.parseSchema(inputSchema).getField(window.keyField()).schema());
        SchemaBuilder.FieldAssembler<Schema> fields = SchemaBuilder.record("WindowCounts")
                .namespace("dev.gangway")
                .fields()
                .name(window.keyField())
                .type(keyType)
                .noDefault()
                .requiredLong("window_end");
        for (String countField : window.countFields()) {
            fields = fields.requiredLong(countField);
        }
        return new TopicSchema(
                JobSpec.Format.AVRO,
                fields.endRecord().toString(),
                job.source().decoding().findRegistryUrl());
    }
}
