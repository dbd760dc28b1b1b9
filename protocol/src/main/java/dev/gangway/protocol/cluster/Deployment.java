package dev.gangway.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a task group. The tasks that share a worker's data loop form one member, and the shuffle connects
 * members. Owner arrays hold indexes into {@code members}.
 *
 * @param members ordered by host, so that a host's members share a shuffle cell
 * @param correctionsTopicId or {@link #NO_TOPIC}
 * @param partitionOwners the member whose source task has each input partition. Its shuffle cell's relay reads it
 * @param exceptionOwners the writer of each partition of the exceptions topic; with deduplication, its owners
 * @param stages the keyed stages: deduplication first, then the windows in the order of {@code spec}. A window that
 *     a bootstrap computes is absent, and the attempt only writes its exception rows
 * @param topologyVersion a topology of at least this version has the job's topics, fence and retention pins
 * @param fence the number of the job's {@link JobFence}
 * @param barrierIntervalMs without load; a multiple of {@link Watermarks#STEP_MS}
 * @param base the last committed epoch
 */
public record Deployment(
        long jobId,
        long attempt,
        JobSpec spec,
        List<Member> members,
        int inputTopicId,
        int exceptionsTopicId,
        int correctionsTopicId,
        int[] partitionOwners,
        int[] exceptionOwners,
        List<Stage> stages,

        long topologyVersion,
        long fence,
        int barrierIntervalMs,
        Bounds bounds,
        CommittedEpoch base) {
    public static final int NO_TOPIC = -1;
    public static final int NO_MEMBER = -1;

    private static final int MIN_EPOCH_INTERVAL_MS = 50;
    private static final int MAX_EPOCH_INTERVAL_FACTOR = 4;
    private static final int HOST_MEMBERS_PER_FACTOR = 40;

    /** The time between commits. Each wakes every member twice, so members that share a host's cores have fewer. */
    public int computeEpochIntervalMs() {
        return MIN_EPOCH_INTERVAL_MS
                * Math.min(MAX_EPOCH_INTERVAL_FACTOR, 1 + countMaxHostMembers(members) / HOST_MEMBERS_PER_FACTOR);
    }

    /** The largest number of {@code members} on one host. */
    public static int countMaxHostMembers(List<Member> members) {
        Map<String, Integer> countsByHost = new HashMap<>();
        members.forEach(member -> countsByHost.merge(member.address().host(), 1, Integer::sum));
        return Collections.max(countsByHost.values());
    }

    /** The stages that have state. */
    public List<Stage> listStatefulStages() {
        return stages.stream()
                .filter(stage -> !stage.isRetired() || stage.lookupWindowEnd() != null)
                .toList();
    }

    /** The windows of {@code spec} that are among {@code stages}. */
    public List<JobSpec.Window> listRunningWindows() {
        return spec.windows().stream()
                .filter(window -> stages.stream().anyMatch(stage -> stage.stageId() == window.stageId()))
                .toList();
    }

    /** Also finds the stage of {@link JobSpec#EXCEPTIONS_STAGE_ID}, which has no changelog and no standbys. */
    public Stage findStage(int stageId) {
        if (stageId == JobSpec.EXCEPTIONS_STAGE_ID) {
            return new Stage(stageId, exceptionsTopicId, NO_TOPIC, Watermarks.MIN, exceptionOwners, new int[0]);
        }
        for (Stage stage : stages) {
            if (stage.stageId() == stageId) {
                return stage;
            }
        }
        throw new IllegalArgumentException("attempt=" + attempt + " has no stageId=" + stageId);
    }

    /**
     * The part of the input and of the rows that the attempt covers.
     *
     * @param readFromMs the append time at which a job without a commit starts to read
     * @param startMs unique rows and exceptions with an earlier effective time are not written
     * @param checkUntilMs members report whether their input before it is ambiguous, and no barrier exceeds it until it is
     *     committed. So no row depends on such input. {@link Watermarks#MIN} for no check
     * @param endWatermark no barrier exceeds it
     * @param bootstrap whether the attempt only bootstraps stages that an update has added to another job
     * @param submissionEndMs unless it is 0, each record that is appended from this time on must have an effective time of at least {@code startMs}
     * @param closesRounds whether the job ends for good at {@code endWatermark}, so that the open rounds of corrections end there too
     * @param checkFromMs unless it is 0, the check of the watermark has the deadline of a read-back from this later time
     */
    public record Bounds(
            long readFromMs,
            long startMs,
            long checkUntilMs,
            long endWatermark,
            boolean bootstrap,
            @Since(VersionRange.VERSION_8) long submissionEndMs,
            @Since(VersionRange.VERSION_8) boolean closesRounds,
            @Since(VersionRange.VERSION_8) long checkFromMs) {
        public static final Bounds UNBOUNDED =
                new Bounds(Long.MIN_VALUE, Watermarks.MIN, Watermarks.MIN, Watermarks.MAX, false, 0, false, 0);

        /** No changelog gets an entry from this time on; {@link Watermarks#MAX} unless {@code closesRounds}. */
        public long findRoundsEndMs() {
            return closesRounds ? endWatermark : Watermarks.MAX;
        }
    }

    /**
     * The tasks on data loop {@code loopIndex} of a worker. Each task takes one slot.
     *
     * @param starved whether it is the last choice as a reader or shuffle relay
     */
    public record Member(String workerId, int loopIndex, Address address, int taskCount, boolean starved) {}

    /**
     * One keyed stage. Partition k of its topics belongs to key group k.
     *
     * @param outputTopicId or {@link #NO_TOPIC}
     * @param historyStart a window stage emits only the windows that start at or after it
     * @param correctionsStart it corrects only the windows that start at or after it. That is earlier than {@code historyStart} once
     *     the job has started again with new changelogs, or a removed stage is added again
     * @param standbyMembers for each key group, the member that takes it over if its owner fails, or {@link #NO_MEMBER}
     * @param lookupWindowEnd a window end for which the stage answers lookups although it writes no row: the last one before its first
     *     row, or the last one of a retired stage
     */
    public record Stage(
            int stageId,
            int outputTopicId,
            int changelogTopicId,
            long historyStart,
            long correctionsStart,
            int[] keyGroupOwners,
            int[] standbyMembers,
            @Since(VersionRange.VERSION_8) @Nullable Long lookupWindowEnd) {
        /** Whether this is a window stage that has all of its rows, and only writes corrections. It has state only for a {@code lookupWindowEnd}. */
        @JsonIgnore
        public boolean isRetired() {
            return outputTopicId == NO_TOPIC
                    && stageId != JobSpec.DEDUPLICATE_STAGE_ID
                    && stageId != JobSpec.EXCEPTIONS_STAGE_ID;
        }

        /** A stage that corrects the windows that it emits. */
        public Stage(
                int stageId,
                int outputTopicId,
                int changelogTopicId,
                long historyStart,
                int[] keyGroupOwners,
                int[] standbyMembers) {
            this(
                    stageId,
                    outputTopicId,
                    changelogTopicId,
                    historyStart,
                    historyStart,
                    keyGroupOwners,
                    standbyMembers,
                    null);
        }
    }

    /**
     * A committed epoch: every record with an effective time below {@code watermark} is processed, and no other.
     *
     * @param attempt the attempt that committed it; 0, with epoch 0, before the first commit
     * @param checkpoints one per input partition. Epoch 0 has none, or those of a discarded commit
     */
    public record CommittedEpoch(
            long attempt,
            long epoch,
            long watermark,
            List<SourceCheckpoint> checkpoints,
            List<EmitPosition> emitPositions) {}
}
