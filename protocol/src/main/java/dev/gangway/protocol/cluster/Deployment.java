package dev.gangway.protocol.cluster;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.Address;
import java.util.List;

/**
 * One attempt of a task group. The tasks that share a worker's data loop form one member, and the shuffle connects
 * members. Owner arrays hold indexes into {@code members}.
 *
 * @param members ordered by host, so that a host's members share a shuffle cell
 * @param partitionOwners the reader of each input partition
 * @param stages the keyed stages: deduplication first, then the windows in the order of {@code spec}
 * @param topologyVersion a topology of at least this version has the job's topics, fence and retention pins
 * @param base the last committed epoch
 */
public record Deployment(
        long jobId,
        long attempt,
        JobSpec spec,
        List<Member> members,
        int inputTopicId,
        int exceptionsTopicId,
        int[] partitionOwners,
        List<Stage> stages,

        long topologyVersion,
        CommittedEpoch base) {
    public static final int NO_TOPIC = -1;
    public static final int NO_MEMBER = -1;

    public Stage findStage(int stageId) {
        return stages.stream()
                .filter(stage -> stage.stageId() == stageId)
                .findFirst()
                .orElseThrow();
    }

    /** The tasks on data loop {@code loopIndex} of a worker. Each task takes one slot. */
    public record Member(String workerId, int loopIndex, Address address, int taskCount) {}

    /**
     * One keyed stage. Partition k of its topics belongs to key group k.
     *
     * @param outputTopicId or {@link #NO_TOPIC}
     * @param historyStart the committed watermark when an update added the stage, otherwise {@link Watermarks#MIN}. The
     *     stage emits only windows that start at or after it
     * @param standbyMembers for each key group, the member that takes it over if its owner fails, or {@link #NO_MEMBER}
     */
    public record Stage(
            int stageId,
            int outputTopicId,
            int changelogTopicId,
            long historyStart,
            int[] keyGroupOwners,
            int[] standbyMembers) {}

    /**
     * A committed epoch: every record with an effective time below {@code watermark} is processed, and no other.
     *
     * @param attempt the attempt that committed it; 0, with epoch 0 and no checkpoints, before the first commit
     * @param checkpoints one per input partition
     */
    public record CommittedEpoch(
            long attempt,
            long epoch,
            long watermark,
            List<SourceCheckpoint> checkpoints,
            List<EmitPosition> emitPositions) {}
}
