package dev.gangway.protocol.cluster;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.runtime.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a lookup server needs to know of one window stage.
 *
 * @param copies in the order of preference; empty if no worker has the stage's state
 * @param unavailableReason why {@code copies} is empty; otherwise empty
 * @param retriable false if the stage will not answer without a change of its job file
 */
public record LookupRoute(
        String jobName,
        String outputTopic,
        int outputTopicId,
        int stageId,
        Layout layout,
        List<Copy> copies,
        String unavailableReason,
        boolean retriable) {

    /**
     * A key group answers only for window ends up to this far above a watermark that it knows to be committed, and only if it has reached them
     * within this time after a request for an epoch. That bounds the answers of a lost worker, so an update can leave them valid. See journal/decisions/lookups.md.
     */
    public static final long MAX_LEAD_MS = 5_000;

    /** One copy of the job. For each key group, {@code owners} has an index into {@code members}. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Copy(long jobId, List<Address> members, int[] owners) {}

    /** {@code schema} is the text of the field's Avro type, or null for JSON. */
    public record KeyField(String name, @Nullable String schema) {}

    /** A {@link RowLayout} without included fields, in a form that a message can carry. */
    public record Layout(List<KeyField> keyFields, List<RowLayout.Result> results) {
        public static Layout createLayout(JobSpec job, JobSpec.Window window) {
            RowLayout rows = RowLayout.createLayout(job, window);
            return new Layout(
                    rows.keyFields().stream()
                            .map(field -> new KeyField(
                                    field.name(),
                                    field.schema() == null
                                            ? null
                                            : field.schema().toString()))
                            .toList(),
                    rows.results());
        }

        public RowLayout toRowLayout() {
            return new RowLayout(
                    keyFields.stream()
                            .map(field -> new RowLayout.InputField(
                                    field.name(),
                                    field.schema() == null ? null : AvroSchemas.parseWriterSchema(field.schema())))
                            .toList(),
                    results,
                    List.of());
        }
    }
}
