package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.shard.ShardPlacer;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.JobSpecValidator;
import dev.gangway.protocol.job.OutputRetention;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.List;
import java.util.Objects;
import org.apache.avro.AvroRuntimeException;
import org.jspecify.annotations.Nullable;

/** Validates changes of topics and adds them to a transaction. A refusal is an {@link AdminException}. */
public final class TopicOperations {
    private static final int MAX_PARTITION_COUNT = 4096;

    private TopicOperations() {}

    public static void createInputTopic(Transaction transaction, AdminRequest.CreateTopic request) {
        createInputTopic(transaction, request, null);
    }

    static void createInputTopic(
            Transaction transaction, AdminRequest.CreateTopic request, @Nullable Long partitionRetentionBytes) {
        String name = request.name();
        if (name == null || !JobSpecValidator.isValidTopicName(name)) {
            throw new AdminException(Kind.INVALID, "a topic name has 1 to 249 letters, digits, '.', '_' and '-'");
        }
        if (transaction.getMetadata().findTopic(name) != null) {
            throw new AdminException(Kind.CONFLICT, "topic " + name + " already exists");
        }
        if (request.partitionCount() < 1 || request.partitionCount() > MAX_PARTITION_COUNT) {
            throw new AdminException(
                    Kind.INVALID,
                    "partitions=" + request.partitionCount() + " must be from 1 to " + MAX_PARTITION_COUNT);
        }
        List<Integer> shardIds = ShardPlacer.createInputShards(transaction, request.partitionCount());
        int topicId = addTopic(transaction, name, TopicKind.INPUT, request.partitionCount(), shardIds, 0, null);
        changeSettings(
                transaction,
                topicId,
                request.retentionMs(),
                request.retentionBytes(),
                partitionRetentionBytes,
                request.schema());
    }

    /** Adds a topic with the default retention on existing shards, and returns its id. */
    public static int addTopic(
            Transaction transaction,
            String name,
            TopicKind kind,
            int partitionCount,
            List<Integer> shardIds,
            long jobId,
            @Nullable TopicSchema schema) {
        int topicId = transaction.getMetadata().getNextTopicId();
        TopicInfo info = new TopicInfo(
                topicId, name, kind, partitionCount, shardIds, Topic.DEFAULT_RETENTION_MS, TopicInfo.UNLIMITED);
        transaction.addChange(new Change.PutTopic(new Topic(info, jobId, schema)));
        return topicId;
    }

    public static void alterTopic(Transaction transaction, AdminRequest.AlterTopic request) {
        int topicId =
                requireTopic(transaction.getMetadata(), request.name()).info().id();
        changeSettings(transaction, topicId, request.retentionMs(), request.retentionBytes(), null, request.schema());
    }

    /** Applies what the job file sets to the output topics, which must exist. */
    public static void applyOutputRetentions(Transaction transaction, JobSpec spec) {
        for (OutputRetention retention : spec.outputRetentions()) {
            setRetention(transaction, retention.topic(), retention.retentionMs(), retention.retentionBytes());
        }
    }

    /** A null value keeps the current one. */
    static void setRetention(
            Transaction transaction, String name, @Nullable Long retentionMs, @Nullable Long retentionBytes) {
        changeSettings(
                transaction,
                requireTopic(transaction.getMetadata(), name).info().id(),
                retentionMs,
                retentionBytes,
                null,
                null);
    }

    public static void requireUnusedOutputName(Transaction transaction, long jobId, String name) {
        Topic existing = transaction.getMetadata().findTopic(name);
        if (existing != null) {
            Job writer = transaction.getMetadata().findJob(existing.jobId());
            String advice = writer == null || writer.state().hasEnded() || writer.id() == jobId
                    ? "delete it with 'gangway topic delete', or choose another name"
                    : "job " + writer.spec().name() + " writes it";
            throw new AdminException(Kind.CONFLICT, "output topic " + name + " already exists; " + advice);
        }
    }

    public static void deleteTopic(Transaction transaction, String name) {
        Topic topic = requireTopic(transaction.getMetadata(), name);
        int topicId = topic.info().id();
        long correctingJobId = topic.info().hasCorrections() ? topic.jobId() : 0;
        for (Job job : transaction.getMetadata().getJobs()) {
            if (!job.state().hasEnded() && (usesTopic(job, topicId) || job.id() == correctingJobId)) {
                throw new AdminException(
                        Kind.CONFLICT,
                        "topic " + name + " is in use by job " + job.spec().name() + "; cancel the job first");
            }
        }
        transaction.addChange(new Change.DeleteTopic(topicId));
    }

    public static Topic requireTopic(Metadata metadata, String name) {
        Topic topic = metadata.findTopic(name);
        if (topic == null) {
            throw new AdminException(Kind.NOT_FOUND, "topic " + name + " does not exist");
        }
        return topic;
    }

    private static boolean usesTopic(Job job, int topicId) {
        return job.definition().inputTopicId() == topicId
                || job.definition().exceptionsTopicId() == topicId
                || job.listAllStages().stream().anyMatch(stage -> stage.outputTopicId() == topicId);
    }

    private static void changeSettings(
            Transaction transaction,
            int topicId,
            @Nullable Long retentionMs,
            @Nullable Long retentionBytes,
            @Nullable Long partitionRetentionBytes,
            @Nullable TopicSchema schema) {
        Topic topic = transaction.getMetadata().getTopic(topicId);
        TopicInfo old = topic.info();
        if (retentionMs != null && (retentionMs < 1 || retentionMs > Watermarks.MAX)) {
            throw new AdminException(
                    Kind.INVALID, "retention_ms=" + retentionMs + " must be from 1 to " + Watermarks.MAX);
        }
        if (retentionBytes != null && retentionBytes < 1 && retentionBytes != TopicInfo.UNLIMITED) {
            throw new AdminException(Kind.INVALID, "retention_bytes=" + retentionBytes + " must be positive or -1");
        }
        if (retentionBytes != null && retentionBytes != TopicInfo.UNLIMITED) {
            CorrectionTopics.requireNoRows(transaction.getMetadata(), topic);
        }
        if (schema != null) {
            validateSchema(old, schema);
        }
        TopicInfo info = new TopicInfo(
                topicId,
                old.name(),
                old.kind(),
                old.partitionCount(),
                old.shardIds(),
                retentionMs == null ? old.retentionMs() : retentionMs,
                retentionBytes == null ? old.retentionBytes() : retentionBytes,
                // A new limit for the whole topic replaces the one for each partition.
                Objects.requireNonNullElse(
                        partitionRetentionBytes,
                        retentionBytes == null ? old.partitionRetentionBytes() : TopicInfo.UNLIMITED),
                old.rowTopics());
        Change change = new Change.PutTopic(new Topic(
                info,
                topic.jobId(),
                schema == null ? topic.schema() : schema,
                schema != null || topic.schemaDeclared()));
        if (retentionMs == null) {
            transaction.addChange(change);
        } else {
            CorrectionTopics.changeRetention(transaction, topic, change);
        }
    }

    private static void validateSchema(TopicInfo topic, TopicSchema schema) {
        if (topic.kind() != TopicKind.INPUT) {
            throw new AdminException(
                    Kind.INVALID, "the schema of output topic " + topic.name() + " follows from its job");
        }
        String text = schema.schema();
        if (schema.format() == null || (schema.format() == JobSpec.Format.AVRO) != (text != null)) {
            throw new AdminException(Kind.INVALID, "format avro needs a schema, and format json takes none");
        }
        if (schema.registryUrl() != null && (text == null || !SchemaRegistry.isValidUrl(schema.registryUrl()))) {
            throw new AdminException(Kind.INVALID, "registry_url requires format avro; " + SchemaRegistry.URL_RULE);
        }
        if (text == null) {
            return;
        }
        if (text.length() > AvroSchemas.MAX_SCHEMA_LENGTH) {
            throw new AdminException(
                    Kind.INVALID, "the schema is longer than " + AvroSchemas.MAX_SCHEMA_LENGTH + " characters");
        }
        try {
            AvroSchemas.parseSchema(text);
        } catch (AvroRuntimeException | NullPointerException e) {
            // Avro throws the latter for a schema that is only an unknown type name.
            throw new AdminException(Kind.INVALID, "the schema is not valid Avro: " + e.getMessage());
        }
    }
}
