package dev.gangway.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the task groups of several jobs in one step. Tasks and key groups stay where they are if they can, since that
 * keeps their state in memory. The result depends only on the arguments.
 */
public final class GroupPlanner {
    /** What a placement optimizes. */
    public enum Goal {
        /**
         * The shortest stall after a failure: nothing moves between survivors, and lost key groups go to their
         * standbys.
         */
        FAST_RESTORE,
        /** Even load. */
        BALANCE,
        /** Even load, also among jobs: no task stays where it is only to keep its state. */
        REDISTRIBUTE
    }

    private final List<WorkerSlots> workers;
    private final Map<String, Integer> workerIndexes = new HashMap<>();
    private final int[] usedSlots;
    private final Goal goal;

    private GroupPlanner(Collection<WorkerSlots> usableWorkers, Goal goal) {
        workers = usableWorkers.stream().sorted(WorkerSlots.HOST_ORDER).toList();
        for (int index = 0; index < workers.size(); index++) {
            workerIndexes.put(workers.get(index).id(), index);
        }
        usedSlots = new int[workers.size()];
        this.goal = goal;
    }

    /**
     * Returns the new group of each job with a positive entry in {@code parallelisms}. A job with 0 releases its slots,
     * and a job with no entry keeps them. Each copy counts as a job. The copies of one job share no worker, so a group can
     * be smaller than its entry, or missing if it would be below its minimum.
     */
    public static Map<Long, TaskGroup> planGroups(
            Collection<WorkerSlots> workers, Collection<Job> jobs, Map<Long, Integer> parallelisms, Goal goal) {
        return new GroupPlanner(workers, goal).placeJobs(jobs, parallelisms, job -> false);
    }

    /** As {@link #planGroups} for {@link Goal#BALANCE}, but a job with one copy keeps only the slots that the others leave. */
    public static Map<Long, TaskGroup> planCopiesFirst(
            Collection<WorkerSlots> workers, Collection<Job> jobs, Map<Long, Integer> parallelisms) {
        return new GroupPlanner(workers, Goal.BALANCE)
                .placeJobs(jobs, parallelisms, job -> job.spec().replicas() == 1);
    }

    private record Draft(Job job, int parallelism, TaskLayout layout) {}

    private Map<Long, TaskGroup> placeJobs(
            Collection<Job> jobs, Map<Long, Integer> parallelisms, Predicate<Job> retainsLast) {
        List<Draft> drafts = new ArrayList<>();
        for (Job job : jobs) {
            Integer parallelism = parallelisms.get(job.id());
            if (parallelism == null) {
                reserveSlots(job.findActiveGroup());
            } else if (parallelism > 0) {
                drafts.add(new Draft(
                        job,
                        parallelism,
                        new TaskLayout(workers, usedSlots, job.spec().countStages())));
            }
        }
        // A job that waited has no claim to its former slots, so the jobs that hold slots come first.
        drafts.stream()
                .filter(draft -> !retainsLast.test(draft.job()))
                .sorted(Comparator.comparing(draft -> !draft.job().state().occupiesSlots()))
                .forEach(this::retainTasks);
        Map<Long, Draft> draftsById = new HashMap<>();
        drafts.forEach(draft -> draftsById.put(draft.job().id(), draft));
        // The other jobs can use any slots that the copies leave.
        drafts.sort(Comparator.comparingInt(draft -> -draft.job().spec().replicas()));
        List<Draft> completeDrafts = new ArrayList<>();
        for (Draft draft : drafts) {
            if (retainsLast.test(draft.job())) {
                retainTasks(draft);
            }
            jobs.stream()
                    .filter(other -> other.firstCopyId() == draft.job().firstCopyId()
                            && other.id() != draft.job().id())
                    .forEach(other -> separateCopies(draft, countTasks(other, parallelisms, draftsById)));
            int parallelism = completeLayout(draft);
            if (parallelism > 0) {
                completeDrafts.add(new Draft(draft.job(), parallelism, draft.layout()));
            }
        }
        Map<Long, TaskGroup> groups = new TreeMap<>();
        for (Draft draft : completeDrafts) {
            if (goal != Goal.FAST_RESTORE) {
                draft.layout().spreadPipelines();
            }
            groups.put(draft.job().id(), buildGroup(draft));
        }
        return groups;
    }

    /** Returns the parallelism that the available slots permit. */
    private int completeLayout(Draft draft) {
        JobSpec spec = draft.job().spec();
        int slotCount = IntStream.range(0, workers.size())
                .map(draft.layout()::countAvailableSlots)
                .sum();
        int possible = Math.min(draft.parallelism(), slotCount / spec.countStages());
        int parallelism = possible < Math.min(draft.parallelism(), spec.minParallelism()) ? 0 : possible;
        draft.layout().removeExcessTasks(parallelism);
        draft.layout().addMissingTasks(parallelism);
        return parallelism;
    }

    /** The tasks that {@code job} has so far in this placement, by worker index. */
    private IntUnaryOperator countTasks(Job job, Map<Long, Integer> parallelisms, Map<Long, Draft> draftsById) {
        Draft draft = draftsById.get(job.id());
        if (draft != null) {
            return draft.layout()::countTasks;
        }
        TaskGroup group = parallelisms.containsKey(job.id()) ? null : job.findActiveGroup();
        Map<String, Integer> taskCounts = group == null ? Map.of() : group.countTasksByWorker();
        return worker -> taskCounts.getOrDefault(workers.get(worker).id(), 0);
    }

    /** Limits a copy to its part of the workers, and to as few others without {@code otherTasks} as it needs. */
    private void separateCopies(Draft draft, IntUnaryOperator otherTasks) {
        TaskLayout layout = draft.layout();
        JobSpec spec = draft.job().spec();
        int copy = draft.job().findCopyIndex();
        WorkerSplit split = new WorkerSplit(
                workers,
                worker -> layout.countAvailableSlots(worker) + otherTasks.applyAsInt(worker),
                worker -> otherTasks.applyAsInt(worker) > 0
                        ? 1 - copy
                        : layout.countTasks(worker) > 0 ? copy : WorkerSplit.NO_COPY,
                spec.parallelism() * spec.countStages());
        IntPredicate preferred = worker ->
                split.getCopyIndex(worker) == copy || (goal == Goal.FAST_RESTORE && layout.countTasks(worker) > 0);
        List<Integer> candidates = IntStream.range(0, workers.size())
                .boxed()
                .sorted(Comparator.comparing((Integer worker) -> !preferred.test(worker))
                        .thenComparing(worker -> layout.countTasks(worker) == 0))
                .toList();
        int missingSlots = draft.parallelism() * spec.countStages();
        for (int worker : candidates) {
            if (otherTasks.applyAsInt(worker) == 0 && (preferred.test(worker) || missingSlots > 0)) {
                missingSlots -= layout.countAvailableSlots(worker);
            } else {
                layout.excludeWorker(worker);
            }
        }
    }

    private void reserveSlots(@Nullable TaskGroup group) {
        if (group != null) {
            group.countTasksByWorker().forEach((workerId, taskCount) -> {
                Integer worker = workerIndexes.get(workerId);
                if (worker != null) {
                    usedSlots[worker] += taskCount;
                }
            });
        }
    }

    private void retainTasks(Draft draft) {
        TaskGroup previous = draft.job().attempt().group();
        if (previous == null || draft.job().awaitsFirstCopy() || goal == Goal.REDISTRIBUTE) {
            return;
        }
        List<Integer> stageIds = listStageIds(draft.job());
        for (int stage = 0; stage < stageIds.size(); stage++) {
            TaskGroup.Stage previousStage = previous.findStage(stageIds.get(stage));
            for (int index = 0;
                    previousStage != null && index < previous.members().size();
                    index++) {
                TaskGroup.Member member = previous.members().get(index);
                Integer worker = workerIndexes.get(member.workerId());
                if (worker != null && workers.get(worker).incarnation() == member.incarnation()) {
                    int freeSlots = Math.max(0, workers.get(worker).slotCount() - usedSlots[worker]);
                    int taskCount =
                            Math.min(freeSlots, previousStage.taskCounts().get(index));
                    draft.layout().addTasks(worker, member.loopIndex(), stage, taskCount);
                }
            }
        }
        draft.layout().removeExcessTasks(draft.parallelism());
    }

    private TaskGroup buildGroup(Draft draft) {
        Map<TaskGroup.Member, int[]> taskCountsByMember = new LinkedHashMap<>();
        for (int worker = 0; worker < workers.size(); worker++) {
            WorkerSlots slots = workers.get(worker);
            for (int loop = 0; loop < slots.loopAddresses().size(); loop++) {
                int[] taskCounts = draft.layout().getTaskCounts(worker, loop);
                if (Arrays.stream(taskCounts).sum() > 0) {
                    taskCountsByMember.put(
                            new TaskGroup.Member(
                                    slots.id(),
                                    slots.incarnation(),
                                    loop,
                                    slots.loopAddresses().get(loop)),
                            taskCounts);
                }
            }
        }
        // In host order, a host keeps its shuffle cell and its connections when another host fails.
        List<TaskGroup.Member> members = List.copyOf(taskCountsByMember.keySet());
        PreviousGroup previous = new PreviousGroup(draft.job(), members);
        StandbyAssigner standbyAssigner = new StandbyAssigner(members.stream()
                .map(member -> workers.get(requireNonNull(workerIndexes.get(member.workerId()))))
                .toList());
        List<TaskGroup.Stage> stages = new ArrayList<>();
        int[] restoreCounts = new int[members.size()];
        for (int stageId : listStageIds(draft.job())) {
            int stage = stages.size();
            int[] taskCounts = members.stream()
                    .map(taskCountsByMember::get)
                    .mapToInt(counts -> counts[stage])
                    .toArray();
            int[] previousOwners = previous.findMembers(stageId, TaskGroup.Stage::owners);
            int[] previousStandbys = previous.findMembers(stageId, TaskGroup.Stage::standbys);
            KeyGroupAssigner assigner = new KeyGroupAssigner(taskCounts, previousOwners);
            boolean stateless = stageId == TaskGroup.SOURCE_STAGE_ID;
            int[] owners = goal != Goal.FAST_RESTORE || stateless
                    ? assigner.assignBalanced(previousStandbys)
                    : assigner.assignScattered(previousStandbys, restoreCounts);
            // The other copy delivers the rows during a restore, so standbys would only cost memory and log reads.
            int[] standbys = stateless
                    ? new int[0]
                    : draft.job().spec().replicas() > 1
                            ? Arrays.stream(owners)
                                    .map(owner -> KeyGroupAssigner.NO_OWNER)
                                    .toArray()
                            : standbyAssigner.assignStandbys(
                                    taskCounts, owners, List.of(previousStandbys, previousOwners));
            stages.add(new TaskGroup.Stage(stageId, toList(taskCounts), toList(owners), toList(standbys)));
        }
        // A restart keeps its readers and relays, whose code is compiled.
        TaskGroup previousGroup = draft.job().attempt().group();
        return new TaskGroup(
                draft.parallelism(),
                members,
                List.copyOf(stages),
                previousGroup == null ? List.of() : previousGroup.starvedWorkerIds());
    }

    private static List<Integer> listStageIds(Job job) {
        List<Integer> stageIds = new ArrayList<>(List.of(TaskGroup.SOURCE_STAGE_ID));
        job.definition().listCurrentStages().forEach(stage -> stageIds.add(stage.stageId()));
        return stageIds;
    }

    private static List<Integer> toList(int[] values) {
        return Arrays.stream(values).boxed().toList();
    }
}
