package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Objects;

/** Builds a command that ages a job, from within the package that can encode one. */
public final class EpochJump {
    private EpochJump() {}

    /** Renumbers the last commit of the suspended job {@code jobName} as {@code epoch}. */
    public static byte[] encodeCommand(List<byte[]> committedCommands, String jobName, long epoch) {
        Metadata metadata = new Metadata();
        TaskGroup group = null;
        for (byte[] command : committedCommands) {
            metadata.applyCommand(MetadataCodec.decodeValue(command, Command.class));
            Job current = metadata.findJob(jobName);
            group = current == null || current.findActiveGroup() == null ? group : current.findActiveGroup();
        }
        Job job = Objects.requireNonNull(metadata.findJob(jobName));
        Deployment.CommittedEpoch last = job.findCommittedEpoch();
        List<Change> changes = List.of(
                new Change.BeginAttempt(job.id(), JobState.RECOVERING, "", group, null),
                new Change.CommitEpoch(
                        job.id(),
                        metadata.getLastAttempt() + 1,
                        epoch,
                        last.watermark(),
                        List.of(),
                        last.emitPositions(),
                        RecordCounts.ZERO,
                        List.of(),
                        Watermarks.MIN,
                        job.progress().commitTimeMs()),
                new Change.BeginAttempt(job.id(), JobState.WAITING_FOR_SLOTS, "aged", null, null));
        return MetadataCodec.encodeValue(new Command(1, metadata.getLastCommandId(), changes));
    }
}
