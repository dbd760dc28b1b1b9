package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Keeps the schemas that name a job's count rows equal to the rows' layout, which copies types of the input. */
public final class RowSchemas {
    private RowSchemas() {}

    /**
     * Gives each count topic its stage's current schema, and removes the stage's schema id if that is a change. The next
     * attempt waits for a new id. An enum only gains symbols at its end, so that id also fits the rows before a switch.
     */
    public static void renewRowSchemas(Transaction transaction, long jobId) {
        JobDefinition definition = transaction.getMetadata().getJob(jobId).definition();
        Set<Integer> changedStageIds = new HashSet<>();
        for (JobSpec.Window window : definition.spec().windows()) {
            JobDefinition.Stage stage = Objects.requireNonNull(definition.findStage(window.stageId()));
            Topic topic = transaction.getMetadata().findTopic(stage.outputTopicId());
            TopicSchema schema = OutputSchemas.buildCountSchema(definition.spec(), window);
            if (topic != null
                    && (topic.schema() == null || !Objects.equals(topic.schema().schema(), schema.schema()))) {
                transaction.addChange(new Change.PutTopic(topic.replaceSchema(schema)));
                changedStageIds.add(window.stageId());
            }
        }
        Decoding decoding = definition.spec().source().decoding();
        SchemaRegistry registry = decoding.registry();
        if (registry != null && !changedStageIds.isEmpty()) {
            transaction.addChange(
                    new Change.PutDecoding(jobId, decoding.replaceRegistry(registry.removeOutputIds(changedStageIds))));
        }
    }
}
