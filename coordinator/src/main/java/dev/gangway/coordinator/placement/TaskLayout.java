package dev.gangway.coordinator.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The number of tasks of each stage of one job on each data loop, while a placement is computed. Tasks are added and
 * removed in <em>pipelines</em>, one task of each stage on one worker, as far as the workers' slots permit.
 */
final class TaskLayout {
    private static final int NONE = -1;

    private final List<WorkerSlots> workers;
    private final int[] usedSlots;
    private final int stageCount;
    /** By worker, data loop and stage. */
    private final int[][][] taskCounts;

    private final int[] workerTotals;
    private final int[] stageTotals;
    private final int[] hostIndexes;
    private final int[] hostTotals;
    private final int[] zoneIndexes;
    private final int[] zoneTotals;
    /** The workers that get no further task. */
    private final BitSet excludedWorkers = new BitSet();

    /**
     * Creates an empty layout.
     *
     * @param workers in host order
     * @param usedSlots by worker, for all jobs; updated with each task
     */
    TaskLayout(List<WorkerSlots> workers, int[] usedSlots, int stageCount) {
        this.workers = workers;
        this.usedSlots = usedSlots;
        this.stageCount = stageCount;
        taskCounts = new int[workers.size()][][];
        workerTotals = new int[workers.size()];
        stageTotals = new int[stageCount];
        hostIndexes = new int[workers.size()];
        hostTotals = new int[workers.size()];
        zoneIndexes = StandbyAssigner.indexValues(
                workers.stream().map(WorkerSlots::getZoneKey).toList());
        zoneTotals = new int[workers.size()];
        for (int worker = 0; worker < workers.size(); worker++) {
            taskCounts[worker] = new int[workers.get(worker).loopAddresses().size()][stageCount];
            boolean sameHost = worker > 0
                    && workers.get(worker).host().equals(workers.get(worker - 1).host());
            hostIndexes[worker] = sameHost ? hostIndexes[worker - 1] : worker;
        }
    }

    /** By stage. */
    int[] getTaskCounts(int worker, int loop) {
        return taskCounts[worker][loop];
    }

    int countTasks(int worker) {
        return workerTotals[worker];
    }

    /** The worker's tasks in this layout, and its free slots. */
    int countAvailableSlots(int worker) {
        int freeSlots = excludedWorkers.get(worker) ? 0 : workers.get(worker).slotCount() - usedSlots[worker];
        return workerTotals[worker] + Math.max(0, freeSlots);
    }

    /** Also removes the worker's tasks. */
    void excludeWorker(int worker) {
        excludedWorkers.set(worker);
        for (int loop = 0; loop < taskCounts[worker].length; loop++) {
            for (int stage = 0; stage < stageCount; stage++) {
                addTasks(worker, loop, stage, -taskCounts[worker][loop][stage]);
            }
        }
    }

    void addTasks(int worker, int loop, int stage, int count) {
        taskCounts[worker][loop][stage] += count;
        workerTotals[worker] += count;
        stageTotals[stage] += count;
        hostTotals[hostIndexes[worker]] += count;
        zoneTotals[zoneIndexes[worker]] += count;
        usedSlots[worker] += count;
    }

    /** Removes tasks from the most loaded workers until no stage has more than {@code parallelism}. */
    void removeExcessTasks(int parallelism) {
        for (int stage = 0; stage < stageCount; stage++) {
            while (stageTotals[stage] > parallelism) {
                int excessStage = stage;
                int worker = findMostLoadedWorker(candidate -> countTasks(candidate, excessStage) > 0);
                for (int other = stage; other < stageCount; other++) {
                    if (stageTotals[other] > parallelism && countTasks(worker, other) > 0) {
                        removeTask(worker, other);
                    }
                }
            }
        }
    }

    /** Adds tasks to the least loaded workers until every stage has {@code parallelism}. The slots must suffice. */
    void addMissingTasks(int parallelism) {
        while (true) {
            List<Integer> stages = new ArrayList<>();
            for (int stage = 0; stage < stageCount; stage++) {
                if (stageTotals[stage] < parallelism) {
                    stages.add(stage);
                }
            }
            if (stages.isEmpty()) {
                return;
            }
            stages.sort(Comparator.comparingInt(stage -> stageTotals[stage]));
            int worker = findLeastLoadedWorker(stages.size());
            if (worker == NONE) {
                worker = findLeastLoadedWorker(1);
            }
            if (worker == NONE) {
                throw new IllegalStateException("no free slot for a group with parallelism=" + parallelism);
            }
            for (int stage : stages) {
                if (usedSlots[worker] < workers.get(worker).slotCount()) {
                    addTask(worker, stage);
                }
            }
        }
    }

    /** Moves pipelines from the most to the least loaded worker while that lowers the larger load. */
    void spreadPipelines() {
        joinDividedPipelines();
        while (true) {
            int source = findMostLoadedWorker(worker -> countPipelines(worker) > 0);
            int target = findLeastLoadedWorker(stageCount);
            if (source == NONE || target == NONE || computeLoad(target, stageCount) >= computeLoad(source, 0)) {
                return;
            }
            for (int stage = 0; stage < stageCount; stage++) {
                removeTask(source, stage);
                addTask(target, stage);
            }
        }
    }

    /** A lack of slots divides a lost worker's pipeline among several. Moving their whole pipelines would leave those tasks. */
    private void joinDividedPipelines() {
        while (true) {
            int[] sources = IntStream.range(0, stageCount)
                    .map(stage -> findMostLoadedWorker(worker -> countTasks(worker, stage) > countPipelines(worker)))
                    .toArray();
            int target = findLeastLoadedWorker(stageCount);
            if (target == NONE
                    || Arrays.stream(sources).anyMatch(source -> source == NONE)
                    || Arrays.stream(sources)
                            .allMatch(source -> computeLoad(target, stageCount) >= computeLoad(source, 0))) {
                return;
            }
            for (int stage = 0; stage < stageCount; stage++) {
                removeTask(sources[stage], stage);
                addTask(target, stage);
            }
        }
    }

    private int countPipelines(int worker) {
        return IntStream.range(0, stageCount)
                .map(stage -> countTasks(worker, stage))
                .min()
                .orElseThrow();
    }

    private int countTasks(int worker, int stage) {
        int count = 0;
        for (int[] loopCounts : taskCounts[worker]) {
            count += loopCounts[stage];
        }
        return count;
    }

    /** The job's tasks per data loop. Other jobs only break ties, so that their changes never move this job. */
    private double computeLoad(int worker, int addedTasks) {
        return (double) (workerTotals[worker] + addedTasks) / taskCounts[worker].length;
    }

    private int findMostLoadedWorker(IntPredicate eligible) {
        int best = NONE;
        for (int worker = workers.size() - 1; worker >= 0; worker--) {
            if ((best == NONE || computeLoad(worker, 0) > computeLoad(best, 0)) && eligible.test(worker)) {
                best = worker;
            }
        }
        return best;
    }

    private int findLeastLoadedWorker(int neededSlots) {
        int best = NONE;
        for (int worker = 0; worker < workers.size(); worker++) {
            if (!excludedWorkers.get(worker)
                    && usedSlots[worker] + neededSlots <= workers.get(worker).slotCount()
                    && (best == NONE || compareTargets(worker, best, neededSlots) < 0)) {
                best = worker;
            }
        }
        return best;
    }

    private int compareTargets(int worker, int other, int addedTasks) {
        int order = Double.compare(computeLoad(worker, addedTasks), computeLoad(other, addedTasks));
        if (order == 0) {
            order = Integer.compare(usedSlots[worker], usedSlots[other]);
        }
        if (order == 0) {
            order = Integer.compare(zoneTotals[zoneIndexes[worker]], zoneTotals[zoneIndexes[other]]);
        }
        return order != 0 ? order : Integer.compare(hostTotals[hostIndexes[worker]], hostTotals[hostIndexes[other]]);
    }

    private void addTask(int worker, int stage) {
        int best = 0;
        for (int loop = 1; loop < taskCounts[worker].length; loop++) {
            if (compareLoops(worker, loop, best, stage) < 0) {
                best = loop;
            }
        }
        addTasks(worker, best, stage, 1);
    }

    private void removeTask(int worker, int stage) {
        int best = NONE;
        for (int loop = 0; loop < taskCounts[worker].length; loop++) {
            if (taskCounts[worker][loop][stage] > 0 && (best == NONE || compareLoops(worker, loop, best, stage) >= 0)) {
                best = loop;
            }
        }
        addTasks(worker, best, stage, -1);
    }

    /** By the tasks of {@code stage}, then by all tasks. */
    private int compareLoops(int worker, int loop, int other, int stage) {
        int[] counts = taskCounts[worker][loop];
        int[] otherCounts = taskCounts[worker][other];
        int order = Integer.compare(counts[stage], otherCounts[stage]);
        return order != 0
                ? order
                : Integer.compare(
                        Arrays.stream(counts).sum(), Arrays.stream(otherCounts).sum());
    }
}
