package dev.gangway.coordinator.metadata;

import dev.gangway.runtime.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The placement of all tasks of one attempt.
 *
 * @param members ordered by host, except where one has replaced a lost member
 * @param stages the source, then the keyed stages
 * @param starvedWorkerIds the last choice as readers and shuffle relays
 */
public record TaskGroup(int parallelism, List<Member> members, List<Stage> stages, List<String> starvedWorkerIds) {
    public static final int SOURCE_STAGE_ID = -1;

    /** One data loop of one worker process. */
    public record Member(String workerId, long incarnation, int loopIndex, Address address) {}

    /**
     * The tasks of one stage.
     *
     * @param taskCounts by member index
     * @param owners the member index of each key group; for the source, of each input partition
     * @param standbys the member index of each key group's next owner, or -1; empty for the source
     */
    public record Stage(int stageId, List<Integer> taskCounts, List<Integer> owners, List<Integer> standbys) {}

    /** Whether every task and key group is on the same member. Standbys may differ. */
    public boolean hasSamePlacement(TaskGroup other) {
        return members.equals(other.members) && listPlacements().equals(other.listPlacements());
    }

    private List<Stage> listPlacements() {
        return stages.stream()
                .map(stage -> new Stage(stage.stageId(), stage.taskCounts(), stage.owners(), List.of()))
                .toList();
    }

    public boolean hasStages(JobDefinition definition) {
        List<JobDefinition.Stage> currentStages = definition.listCurrentStages();
        return stages.size() == currentStages.size() + 1
                && currentStages.stream().allMatch(stage -> findStage(stage.stageId()) != null);
    }

    /** A stage that an update has replaced or removed takes no slots, so the tasks of the first keyed stage run it. */
    public Stage getStageTasks(int stageId) {
        Stage stage = findStage(stageId);
        return stage == null ? stages.get(1) : stage;
    }

    public int countTasks() {
        return parallelism * stages.size();
    }

    public int countTasks(int memberIndex) {
        int taskCount = 0;
        for (Stage stage : stages) {
            taskCount += stage.taskCounts().get(memberIndex);
        }
        return taskCount;
    }

    /** The slots that the group takes on each worker, in member order. */
    public Map<String, Integer> countTasksByWorker() {
        Map<String, Integer> taskCounts = new LinkedHashMap<>();
        for (int index = 0; index < members.size(); index++) {
            taskCounts.merge(members.get(index).workerId(), countTasks(index), Integer::sum);
        }
        return taskCounts;
    }

    public @Nullable Stage findStage(int stageId) {
        for (Stage stage : stages) {
            if (stage.stageId() == stageId) {
                return stage;
            }
        }
        return null;
    }
}
