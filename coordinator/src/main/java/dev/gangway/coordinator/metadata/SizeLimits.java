package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.registry.SchemaRegistry;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Bounds the bytes of the metadata. Each check throws {@code INVALID} for growth beyond its limit, and nothing is ever
 * evicted. The jobs' definitions and checkpoints together must fit into the one frame of a log node's assignment.
 */
public final class SizeLimits {
    static final long MAX_DEFINITION_BYTES = 16 << 20;
    static final long MAX_CHECKPOINT_BYTES = 44 << 20;
    static final long MAX_SCHEMA_BYTES = 64 << 20;
    static final long MAX_OFFSET_BYTES = 64 << 20;
    static final long MAX_MEMBERSHIP_BYTES = 32 << 20;

    private static final int BYTES_PER_MISSING_ID = 80;
    private static final int BYTES_PER_CHECKPOINT = 40;

    private SizeLimits() {}

    /** Checks the changes of a user or a schema registry. A supervisor's step must always be able to complete. */
    public static void checkDefinitions(Metadata before, Metadata after, List<Change> changes) {
        if (changes.stream()
                .anyMatch(change -> change instanceof Change.DefineJob
                        || change instanceof Change.AddCopy
                        || change instanceof Change.RecordSchemas)) {
            checkGrowth("the jobs' definitions", MAX_DEFINITION_BYTES, SizeLimits::countDefinitionBytes, before, after);
            checkGrowth(
                    "the missing schema ids that jobs have not passed",
                    MAX_DEFINITION_BYTES,
                    SizeLimits::countMissingIdBytes,
                    before,
                    after);
        }
        if (changes.stream().anyMatch(Change.PutTopic.class::isInstance)) {
            checkGrowth("the topics' schemas", MAX_SCHEMA_BYTES, SizeLimits::countSchemaBytes, before, after);
        }
    }

    public static void checkOffsets(Metadata metadata, GroupOffsets update) {
        GroupOffsets current = metadata.getConsumerGroups().findOffsets(update.name());
        long currentBytes = current == null ? 0 : current.estimateBytes();
        long newBytes = (current == null ? update : current.mergeOffsets(update)).estimateBytes();
        // One response carries all offsets of a group.
        checkTotal("the offsets of one group", MAX_OFFSET_BYTES / 2, currentBytes, newBytes - currentBytes);
        checkTotal(
                "the offsets of all consumer groups",
                MAX_OFFSET_BYTES,
                metadata.getConsumerGroups().countOffsetBytes(),
                newBytes - currentBytes);
    }

    public static void checkMembership(Metadata metadata, String groupName, GroupMembership membership) {
        GroupMembership current = metadata.getConsumerGroups().findMembership(groupName);
        checkTotal(
                "the members of all consumer groups",
                MAX_MEMBERSHIP_BYTES,
                metadata.getConsumerGroups().countMembershipBytes(),
                GroupMemberships.estimateBytes(membership)
                        - (current == null ? 0 : GroupMemberships.estimateBytes(current)));
    }

    private static long sumCheckpointBytes(Metadata metadata) {
        return metadata.getCopiesAndBootstraps().stream()
                .filter(JobBackup::needsCheckpoints)
                .mapToLong(job -> countCheckpointBytes(job.findCommittedEpoch().checkpoints()))
                .sum();
    }

    static void checkCommit(Metadata metadata, Change.CommitEpoch commit) {
        long totalBytes = sumCheckpointBytes(metadata);
        if (totalBytes + countCheckpointBytes(commit.checkpoints()) > MAX_CHECKPOINT_BYTES) {
            Job job = metadata.getJob(commit.jobId());
            checkTotal(
                    "the jobs' checkpoints, which grow with the producers of each input partition,",
                    MAX_CHECKPOINT_BYTES,
                    totalBytes,
                    countCheckpointBytes(
                                    job.commitEpoch(commit).findCommittedEpoch().checkpoints())
                            - countCheckpointBytes(job.findCommittedEpoch().checkpoints()));
        }
    }

    private static long countCheckpointBytes(List<SourceCheckpoint> checkpoints) {
        return checkpoints.stream()
                .mapToLong(checkpoint -> BYTES_PER_CHECKPOINT + checkpoint.state().length)
                .sum();
    }

    private static long countDefinitionBytes(Metadata metadata) {
        return metadata.getCopiesAndBootstraps().stream()
                .mapToLong(job -> (long) MetadataCodec.encodeValue(removeMissingIds(job.definition())).length
                        + MetadataCodec.encodeValue(job.fence()).length)
                .sum();
    }

    private static JobDefinition removeMissingIds(JobDefinition definition) {
        SchemaRegistry registry = definition.spec().source().decoding().registry();
        return registry == null
                ? definition
                : definition.replaceSpec(definition.spec().replaceRegistry(registry.removeMissingIds()));
    }

    private static long countMissingIdBytes(Metadata metadata) {
        return BYTES_PER_MISSING_ID
                * metadata.getCopiesAndBootstraps().stream()
                        .map(job -> job.spec().source().decoding().registry())
                        .filter(Objects::nonNull)
                        .flatMap(registry -> registry.writerSchemas().stream())
                        .filter(entry -> entry.schema() == null)
                        .count();
    }

    private static long countSchemaBytes(Metadata metadata) {
        long byteCount = 0;
        for (Topic topic : metadata.getTopics()) {
            TopicSchema schema = topic.schema();
            byteCount += schema == null || schema.schema() == null ? 0 : ByteBufUtil.utf8Bytes(schema.schema());
        }
        return byteCount;
    }

    private static void checkGrowth(
            String subject, long maxBytes, ToLongFunction<Metadata> counter, Metadata before, Metadata after) {
        long newBytes = counter.applyAsLong(after);
        if (newBytes > maxBytes) {
            long currentBytes = counter.applyAsLong(before);
            checkTotal(subject, maxBytes, currentBytes, newBytes - currentBytes);
        }
    }

    private static void checkTotal(String subject, long maxBytes, long currentBytes, long addedBytes) {
        if (addedBytes > 0 && currentBytes + addedBytes > maxBytes) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    subject + " would have " + (currentBytes + addedBytes) + " bytes, above the limit of "
                            + (maxBytes >> 20) + " MiB");
        }
    }
}
