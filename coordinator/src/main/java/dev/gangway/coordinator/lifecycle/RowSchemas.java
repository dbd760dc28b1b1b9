package dev.gangway.coordinator.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.jspecify.annotations.Nullable;

/** Keeps the schemas that name a job's count rows equal to the rows' layout, which copies types of the input. */
public final class RowSchemas {
    private RowSchemas() {}

    /**
     * Refuses {@code update} unless the consumers of {@code topic} can decode its rows like the earlier ones. A JSON row names its
     * fields, and so does the schema id of an Avro row.
     */
    public static void requireCompatibleRows(
            String topic, @Nullable TopicSchema topicSchema, JobSpec job, JobSpec.Window update) {
        String oldText = topicSchema == null ? null : topicSchema.schema();
        String newText = OutputSchemas.buildCountSchema(job, update).schema();
        if (oldText == null || newText == null) {
            return;
        }
        Schema old = AvroSchemas.parseWriterSchema(oldText);
        Schema schema = AvroSchemas.parseWriterSchema(newText);
        String problem = job.source().decoding().registry() == null
                ? describeRawConflict(old, schema)
                : describeConflict(old, schema);
        refuseConflict(topic, problem);
    }

    /**
     * Refuses {@code update} if it adds a field to {@code topicSchema} that a former definition in {@code job} has written with
     * another type. A registry compares a schema only with the previous one.
     */
    public static void requireFormerFieldTypes(
            Job job, @Nullable TopicSchema topicSchema, JobSpec spec, JobSpec.Window update) {
        String topicText = topicSchema == null ? null : topicSchema.schema();
        if (topicText == null || spec.source().decoding().registry() == null) {
            return;
        }
        Schema current = AvroSchemas.parseWriterSchema(topicText);
        List<JobSpec.Window> formerWindows = Stream.concat(
                        spec.formerWindows().stream().map(FormerWindow::window),
                        job.findRunningDefinition().spec().windows().stream())
                .filter(former -> former.outputTopic().equals(update.outputTopic()))
                .toList();
        for (Schema.Field field :
                RowLayout.createLayout(spec, update).buildAvroSchema().getFields()) {
            if (current.getField(field.name()) == null) {
                formerWindows.forEach(
                        former -> refuseConflict(update.outputTopic(), describeFormerConflict(spec, former, field)));
            }
        }
    }

    /** Whether {@link #requireFormerFieldTypes} needs {@code former} for as long as the job exists. */
    static boolean fixesFieldTypes(JobSpec spec, FormerWindow former) {
        WindowRules rules = former.window().rules();
        return spec.source().decoding().registry() != null
                && !(rules.aggregates().isEmpty() && rules.includedFields().isEmpty());
    }

    private static @Nullable String describeFormerConflict(JobSpec spec, JobSpec.Window former, Schema.Field field) {
        if (former.rules().includedFields().stream()
                .anyMatch(path -> path.replace('.', '_').equals(field.name()))) {
            return "earlier rows have the included field " + field.name();
        }
        Schema input = AvroSchemas.parseSchema(requireNonNull(spec.source().schema()));
        for (WindowRules.Aggregate aggregate : former.rules().aggregates()) {
            if (former.countFields().stream()
                    .noneMatch(
                            count -> RowLayout.buildResultName(aggregate, count).equals(field.name()))) {
                continue;
            }
            if (aggregate.field() != null && AvroSchemas.findFieldType(input, aggregate.field()) == null) {
                return "earlier rows have the field " + field.name()
                        + " with a type that followed from the input field " + aggregate.field()
                        + ", which source.schema lacks";
            }
            WindowRules rules = former.rules();
            JobSpec.Window writer = former.replaceRules(new WindowRules(
                    rules.extraKeyFields(), null, List.of(aggregate), null, List.of(), rules.computedKeys()));
            return describeTypeConflict(
                    RowLayout.createLayout(spec, writer).buildAvroSchema().getField(field.name()), field);
        }
        return null;
    }

    private static void refuseConflict(String topic, @Nullable String problem) {
        if (problem != null) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "the rows of topic " + topic + " cannot change: " + problem + "; give the stage a new output");
        }
    }

    private static @Nullable String describeRawConflict(Schema old, Schema update) {
        List<String> oldNames = old.getFields().stream().map(Schema.Field::name).toList();
        List<String> newNames =
                update.getFields().stream().map(Schema.Field::name).toList();
        return oldNames.equals(newNames)
                ? describeConflict(old, update)
                : "its sizes, aggregates or include would change the fields from " + oldNames + " to " + newNames
                        + ", and a raw Avro row does not name its fields";
    }

    /** Avro's resolution ignores the scale of a decimal, so a field keeps its logical type too. */
    private static @Nullable String describeConflict(Schema old, Schema update) {
        for (Schema.Field field : update.getFields()) {
            Schema.Field oldField = old.getField(field.name());
            if (oldField == null && !field.hasDefaultValue()) {
                return "the added field " + field.name()
                        + " has no default, so the new Avro schema could not read the earlier rows";
            }
            String conflict = oldField == null ? null : describeTypeConflict(oldField, field);
            if (conflict != null) {
                return conflict;
            }
        }
        return null;
    }

    private static @Nullable String describeTypeConflict(Schema.Field old, Schema.Field update) {
        return isCompatible(old.schema(), update.schema())
                ? null
                : "the Avro type of field " + update.name() + " would change from " + old.schema() + " to "
                        + update.schema();
    }

    private static boolean isCompatible(Schema old, Schema update) {
        return SchemaCompatibility.checkReaderWriterCompatibility(update, old).getType()
                        == SchemaCompatibility.SchemaCompatibilityType.COMPATIBLE
                && old.isUnion() == update.isUnion()
                && Objects.equals(
                        AvroSchemas.removeNullBranch(old).getObjectProp("scale"),
                        AvroSchemas.removeNullBranch(update).getObjectProp("scale"));
    }

    /**
     * Gives each count topic its stage's current schema, and removes the stage's schema id if that is a change. The next
     * attempt waits for a new id. An enum only gains symbols at its end, so that id also fits the rows before a switch.
     *
     * @param old the job before the command
     */
    public static void renewRowSchemas(Transaction transaction, Job old) {
        Job job = transaction.getMetadata().getJob(old.id());
        Set<Integer> changedStageIds = new HashSet<>();
        for (JobDefinition.Stage stage : job.listAllStages()) {
            Topic topic = transaction.getMetadata().findTopic(stage.outputTopicId());
            if (topic == null
                    || stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID
                    || job.definition().isFormerStage(stage)) {
                continue;
            }
            TopicSchema schema = requireNonNull(findRowSchema(job, stage.stageId()));
            JobSpec.Window writer = job.spec().findWindow(topic.info().name());
            if (writer == null || writer.stageId() == stage.stageId()) {
                if (topic.schema() == null || !Objects.equals(topic.schema().schema(), schema.schema())) {
                    transaction.addChange(new Change.PutTopic(topic.replaceSchema(schema)));
                    changedStageIds.add(stage.stageId());
                }
            } else if (!schema.equals(findRowSchema(old, stage.stageId()))) {
                requireRegistrableSchema(old, stage, topic, schema);
                changedStageIds.add(stage.stageId());
            }
        }
        Decoding decoding = job.spec().source().decoding();
        SchemaRegistry registry = decoding.registry();
        if (registry != null && !changedStageIds.isEmpty()) {
            transaction.addChange(new Change.PutDecoding(
                    job.id(), decoding.replaceRegistry(registry.removeOutputIds(changedStageIds))));
        }
    }

    /**
     * Whether no attempt could run the job's definition, because a stage lacks its schema id. A switch stays pending meanwhile, so
     * that the previous file can undo it without running that definition.
     */
    public static boolean awaitsSchemaId(Job job) {
        SchemaRegistry registry = job.spec().source().decoding().registry();
        return registry != null
                && job.definition().listCurrentStages().stream()
                        .anyMatch(stage -> stage.stageId() != JobSpec.DEDUPLICATE_STAGE_ID
                                && !stage.bootstrapping()
                                && !registry.outputIdsByStageId().containsKey(stage.stageId()));
    }

    /** The subject may have the schema of the stage's replacement already, and accepts only one that reads those rows. */
    private static void requireRegistrableSchema(Job old, JobDefinition.Stage stage, Topic topic, TopicSchema schema) {
        String newestText = topic.schema() == null ? null : topic.schema().schema();
        if (old.definition().findStage(stage.stageId()) == null
                && newestText != null
                && schema.schema() != null
                && describeConflict(
                                AvroSchemas.parseWriterSchema(newestText),
                                AvroSchemas.parseWriterSchema(schema.schema()))
                        != null) {
            throw new AdminException(
                    AdminError.Kind.UNAVAILABLE,
                    "source.schema cannot be updated until the former definition of topic "
                            + topic.info().name() + " has written its last rows");
        }
    }

    /**
     * Null if {@code job} has no such stage. A stage that the pending switch ends has the types of the new input schema, since
     * a deferred switch lets it read records of that schema.
     */
    public static @Nullable TopicSchema findRowSchema(Job job, int stageId) {
        JobDefinition definition =
                job.definition().findStage(stageId) != null ? job.definition() : job.findRunningDefinition();
        return definition.findStage(stageId) == null
                ? null
                : OutputSchemas.buildCountSchema(
                        JobSwitches.mayHaveRows(job) ? job.spec() : definition.spec(), definition.findWindow(stageId));
    }
}
