package dev.gangway.coordinator.placement;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.TaskGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Relates a job's last task group to the members of its next one. */
final class PreviousGroup {
    private final Job job;
    private final @Nullable TaskGroup group;
    private final List<TaskGroup.Member> orderedMembers;

    /** By previous member index; {@link KeyGroupAssigner#NO_OWNER} for a member that has left. */
    private final int[] newIndexes;

    /** {@code members} is in host order. */
    PreviousGroup(Job job, List<TaskGroup.Member> members) {
        this.job = job;
        group = job.attempt().group();
        List<TaskGroup.Member> previousMembers = group == null ? List.of() : group.members();
        orderedMembers = orderMembers(previousMembers, members);
        Map<TaskGroup.Member, Integer> indexes = new HashMap<>();
        orderedMembers.forEach(member -> indexes.put(member, indexes.size()));
        newIndexes = previousMembers.stream()
                .mapToInt(member -> indexes.getOrDefault(member, KeyGroupAssigner.NO_OWNER))
                .toArray();
    }

    /** The members of the next group, by index. */
    List<TaskGroup.Member> getOrderedMembers() {
        return orderedMembers;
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

    /**
     * A member's index decides its shuffle peers, so survivors keep their indexes, and with them their connections. New
     * members, and then the last ones, fill the gaps. A group in which over a third are new is in host order again.
     */
    private static List<TaskGroup.Member> orderMembers(
            List<TaskGroup.Member> previous, List<TaskGroup.Member> members) {
        Set<TaskGroup.Member> previousSet = new HashSet<>(previous);
        ArrayDeque<TaskGroup.Member> unplaced = new ArrayDeque<>(
                members.stream().filter(member -> !previousSet.contains(member)).toList());
        if (3 * unplaced.size() > members.size()) {
            return members;
        }
        Set<TaskGroup.Member> memberSet = new HashSet<>(members);
        previous.stream().skip(members.size()).filter(memberSet::contains).forEach(unplaced::add);
        List<TaskGroup.Member> ordered = new ArrayList<>();
        for (int index = 0; index < members.size(); index++) {
            ordered.add(
                    index < previous.size() && memberSet.contains(previous.get(index))
                            ? previous.get(index)
                            : unplaced.remove());
        }
        return List.copyOf(ordered);
    }
}
