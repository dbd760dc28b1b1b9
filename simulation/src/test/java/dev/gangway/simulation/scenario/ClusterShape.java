package dev.gangway.simulation.scenario;

import static dev.gangway.simulation.scenario.Choices.chooseInt;
import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.coordinator.CoordinatorConfig;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.random.RandomGenerator;

/** The nodes of a simulated cluster and their settings. */
public record ClusterShape(
        int coordinatorCount,
        int logNodeCount,
        int workerCount,
        int dataLoopCount,
        int slotsPerWorker,
        long loopMemoryBytes,
        long segmentBytes,
        long cacheBytes,
        long epochIntervalMs,
        long replicaRebuildDelayMs,
        boolean standbyCopies,
        Experiments experiments) {
    /** No simulated job's state reaches this limit. */
    public static final long AMPLE_MEMORY_BYTES = 1 << 30;

    /** With this limit, what cannot spill of any simulated job fits. So no attempt may fail for memory. */
    public static final long SUFFICIENT_MEMORY_BYTES = 256 << 10;

    static ClusterShape generateShape(RandomGenerator random, List<JobSpec> jobs, boolean failoverOnly) {
        int workerCount = chooseInt(random, 1, 2, 3, 3, 4, 5, 6);
        // The slots suffice for the first job only, for all jobs exactly, or with spare slots.
        int neededSlots = jobs.stream()
                .limit(choosePercent(random, 15) ? 1 : jobs.size())
                .mapToInt(job -> job.parallelism() * job.countStages())
                .sum();
        // At parallelism 1 all jobs fit, each with an added stage, so that the operator can always resume them.
        int minimumSlots = jobs.stream().mapToInt(job -> job.countStages() + 1).sum();
        int slotsPerWorker =
                (Math.max(neededSlots, minimumSlots) + workerCount - 1) / workerCount * chooseInt(random, 1, 1, 2, 3);
        Experiments.SlowKeyGroup slowKeyGroup = !failoverOnly && choosePercent(random, 35)
                ? new Experiments.SlowKeyGroup(
                        1, random.nextInt(jobs.get(0).maxParallelism()), chooseInt(random, 150, 300, 1_000))
                : null;
        return new ClusterShape(
                failoverOnly ? 3 : chooseInt(random, 1, 3, 3, 3),
                failoverOnly ? chooseInt(random, 3, 4) : chooseInt(random, 1, 2, 3, 3, 3, 3, 3, 4),
                workerCount,
                chooseInt(random, 1, 1, 2, 3),
                slotsPerWorker,
                !failoverOnly && choosePercent(random, 40) ? 1L << random.nextInt(15, 22) : AMPLE_MEMORY_BYTES,
                chooseInt(random, 4, 16, 64) << 10,
                chooseInt(random, 0, 32, 1024) << 10,
                choosePercent(random, 12) ? CoordinatorConfig.AUTOMATIC_EPOCH_INTERVAL : chooseInt(random, 50, 100),
                chooseInt(random, 1_000, 5_000),
                choosePercent(random, 75),
                new Experiments(
                        choosePercent(random, 85),
                        chooseInt(random, 0, 2, 3, 4, 8),
                        slowKeyGroup,
                        Experiments.NONE.maxRangeBytes(),
                        Experiments.NONE.spillPolicy()));
    }

    ClusterShape replaceWorkers(int newWorkerCount, Experiments newExperiments) {
        return new ClusterShape(
                coordinatorCount,
                logNodeCount,
                newWorkerCount,
                dataLoopCount,
                slotsPerWorker,
                loopMemoryBytes,
                segmentBytes,
                cacheBytes,
                epochIntervalMs,
                replicaRebuildDelayMs,
                standbyCopies,
                newExperiments);
    }

    public int countSlots() {
        return workerCount * slotsPerWorker;
    }
}
