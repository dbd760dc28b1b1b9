package dev.gangway.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests of {@link AdminService} that change the cluster. */
public sealed interface AdminRequest {
    /** Unique for each command of a user, and equal in its retries. */
    String requestId();

    /** What {@code request} changes, as the argument of {@link AdminService#getVersion}. */
    static String findSubject(AdminRequest request) {
        if (request instanceof SubmitJob submission) {
            return "jobs/" + submission.spec().name();
        } else if (request instanceof UpdateJob update) {
            return "jobs/" + update.spec().name();
        } else if (request instanceof ChangeJob change) {
            return "jobs/" + change.name();
        } else if (request instanceof CreateTopic creation) {
            return "topics/" + creation.name();
        } else if (request instanceof AlterTopic change) {
            return "topics/" + change.name();
        } else if (request instanceof DeleteTopic deletion) {
            return "topics/" + deletion.name();
        }
        return request instanceof ChangeNode change ? "nodes/" + change.nodeId() : "cluster";
    }

    record SubmitJob(String requestId, JobSpec spec) implements AdminRequest {}

    /**
     * Changes a job. The coordinator matches the windows of {@code spec} to the existing stages by output topic.
     *
     * @param explicitFields the paths of the fields that the job file states, such as {@code max_parallelism}.
     *     For any other field, today's default does not replace the default that the job was submitted with
     * @param discardState whether the update may discard window state that retained input cannot compute again. It is omitted
     *     if false, since release 0.6.0 refuses the field
     */
    record UpdateJob(
            String requestId,
            JobSpec spec,
            List<String> explicitFields,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) Boolean discardState)
            implements AdminRequest {
        public UpdateJob {
            // A request may omit these fields.
            explicitFields = Objects.requireNonNullElse(explicitFields, List.of());
            discardState = Objects.requireNonNullElse(discardState, false);
        }

        public UpdateJob(String requestId, JobSpec spec, List<String> explicitFields) {
            this(requestId, spec, explicitFields, false);
        }

        public UpdateJob(String requestId, JobSpec spec) {
            this(requestId, spec, List.of());
        }
    }

    record ChangeJob(String requestId, String name) implements AdminRequest {}

    /**
     * Creates an input topic. A null retention selects the default.
     *
     * @param retentionBytes for the whole topic; -1 for no limit
     */
    record CreateTopic(
            String requestId,
            String name,
            int partitionCount,
            @Nullable Long retentionMs,
            @Nullable Long retentionBytes,
            @Nullable TopicSchema schema)
            implements AdminRequest {}

    /** A null value keeps the current one. Only an input topic accepts a schema. */
    record AlterTopic(
            String requestId,
            String name,
            @Nullable Long retentionMs,
            @Nullable Long retentionBytes,
            @Nullable TopicSchema schema)
            implements AdminRequest {}

    record DeleteTopic(String requestId, String name) implements AdminRequest {}

    record FinalizeUpgrade(String requestId) implements AdminRequest {}

    /**
     * Ends a wait for lost data.
     *
     * @param missingNodes the log nodes whose copies of the metadata the operator gives up
     * @param keepHistory the id of one of the histories that the status names
     */
    record AcceptDataLoss(
            String requestId,
            @Nullable List<String> missingNodes,
            @Nullable String keepHistory) implements AdminRequest {
        public AcceptDataLoss(String requestId) {
            this(requestId, null, null);
        }
    }

    record ChangeNode(String requestId, String nodeId) implements AdminRequest {}
}
