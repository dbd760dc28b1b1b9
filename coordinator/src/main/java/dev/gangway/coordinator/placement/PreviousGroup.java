package dev.gangway.coordinator.placement;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.TaskGroup;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Relates a job's last task group to the members of its next one. */
final class PreviousGroup {
    private final Job job;
    private final @Nullable TaskGroup group;

    /** By previous member index; {@link KeyGroupAssigner#NO_OWNER} for a member that has left. */
    private final int[] newIndexes;

    /** {@code members} are those of the next group, by index. */
    PreviousGroup(Job job, List<TaskGroup.Member> members) {
        this.job = job;
        group = job.attempt().group();
        List<TaskGroup.Member> previousMembers = group == null ? List.of() : group.members();

        Map<TaskGroup.Member, Integer> indexes = new HashMap<>();
        members.forEach(member -> indexes.put(member, indexes.size()));
        newIndexes = previousMembers.stream()
                .mapToInt(member -> indexes.getOrDefault(member, KeyGroupAssigner.NO_OWNER))
                .toArray();
    }

    /** For each key group or partition, the new index of the member that had {@code role}, if it remains. */
    int[] findMembers(int stageId, Function<TaskGroup.Stage, List<Integer>> role) {
        int[] members = new int
                [stageId == TaskGroup.SOURCE_STAGE_ID
                        ? job.definition().inputPartitionCount()
                        : job.spec().maxParallelism()];
        Arrays.fill(members, KeyGroupAssigner.NO_OWNER);
        TaskGroup.Stage stage = group == null ? null : group.findStage(stageId);
        List<Integer> oldIndexes = stage == null ? List.of() : role.apply(stage);
        for (int keyGroup = 0; keyGroup < oldIndexes.size(); keyGroup++) {
            if (oldIndexes.get(keyGroup) != KeyGroupAssigner.NO_OWNER) {
                members[keyGroup] = newIndexes[oldIndexes.get(keyGroup)];
            }
        }
        return members;
    }
}
