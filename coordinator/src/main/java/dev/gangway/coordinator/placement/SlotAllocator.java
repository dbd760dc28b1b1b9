package dev.gangway.coordinator.placement;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;

/**
 * Divides slots among jobs, each of which gets a complete group or nothing. In submission order it grants the minimums,
 * then the current parallelism of the jobs that need no restart, and then the rest. So only a minimum takes slots from
 * such a job. Of two copies, the one that is less able to deliver rows is <em>redundant</em>, and gets its minimum only
 * after every job has been granted its current parallelism.
 */
public final class SlotAllocator {
    private SlotAllocator() {}

    /**
     * Returns the parallelism, possibly 0, of each of the {@code copies} that needs slots, by id.
     *
     * @param intactParallelisms the current parallelism of each job that has all of its workers, by job id
     */
    public static Map<Long, Integer> allocateSlots(
            Collection<Job> copies, int slotCount, Map<Long, Integer> intactParallelisms) {
        Comparator<Job> priority = Comparator.comparing(Job::awaitsFirstCopy)
                .thenComparing(copy -> !intactParallelisms.containsKey(copy.id()))
                .thenComparing(copy -> copy.state() != JobState.RUNNING)
                .thenComparingInt(copy -> -intactParallelisms.getOrDefault(copy.id(), 0));
        Map<Long, Job> essentialCopies = new TreeMap<>();
        copies.stream()
                .filter(Job::needsSlots)
                .forEach(copy -> essentialCopies.merge(copy.firstCopyId(), copy, BinaryOperator.minBy(priority)));
        Comparator<Job> submissionOrder =
                Comparator.comparingLong(job -> job.lineage().orderId());
        List<Job> jobs =
                essentialCopies.values().stream().sorted(submissionOrder).toList();
        List<Job> redundantCopies = copies.stream()
                .filter(copy -> copy.needsSlots() && jobs.stream().noneMatch(job -> job.id() == copy.id()))
                .sorted(submissionOrder)
                .toList();
        Map<Long, Integer> retained = new TreeMap<>(intactParallelisms);
        while (true) {
            Map<Long, Integer> parallelisms = allocateOnce(jobs, redundantCopies, slotCount, retained);
            // A job that must shrink restarts anyway, and then has no claim before earlier jobs.
            if (!retained.entrySet()
                    .removeIf(entry -> parallelisms.getOrDefault(entry.getKey(), 0) < entry.getValue())) {
                return parallelisms;
            }
        }
    }

    private static Map<Long, Integer> allocateOnce(
            List<Job> jobs, List<Job> redundantCopies, int slotCount, Map<Long, Integer> retained) {
        Map<Long, Integer> parallelisms = new TreeMap<>();
        ToIntFunction<Job> retainedParallelism = job -> retained.getOrDefault(job.id(), 0);
        int freeSlots = grantMinimums(jobs, parallelisms, slotCount);
        freeSlots = raiseParallelisms(jobs, parallelisms, freeSlots, retainedParallelism);
        freeSlots = grantMinimums(redundantCopies, parallelisms, freeSlots);
        freeSlots = raiseParallelisms(redundantCopies, parallelisms, freeSlots, retainedParallelism);
        freeSlots = raiseParallelisms(
                jobs, parallelisms, freeSlots, job -> job.spec().parallelism());
        raiseParallelisms(
                redundantCopies, parallelisms, freeSlots, job -> job.spec().parallelism());
        return parallelisms;
    }

    /** Returns the slots that remain free. */
    private static int grantMinimums(List<Job> jobs, Map<Long, Integer> parallelisms, int slotCount) {
        int freeSlots = slotCount;
        for (Job job : jobs) {
            int minimumSlots = countMinimumSlots(job.spec());
            boolean fits = minimumSlots <= freeSlots;
            parallelisms.put(job.id(), fits ? job.spec().minParallelism() : 0);
            freeSlots -= fits ? minimumSlots : 0;
        }
        return freeSlots;
    }

    /** Raises each job that has slots towards its {@code target} parallelism. Returns the slots that remain free. */
    private static int raiseParallelisms(
            Collection<Job> jobs, Map<Long, Integer> parallelisms, int slotCount, ToIntFunction<Job> target) {
        int freeSlots = slotCount;
        for (Job job : jobs) {
            int current = parallelisms.getOrDefault(job.id(), 0);
            int stageCount = job.spec().countStages();
            int extra = Math.min(target.applyAsInt(job) - current, freeSlots / stageCount);
            if (current > 0 && extra > 0) {
                parallelisms.put(job.id(), current + extra);
                freeSlots -= extra * stageCount;
            }
        }
        return freeSlots;
    }

    /** The slots that the jobs need to run at their full parallelism. */
    public static int countNeededSlots(Collection<Job> jobs) {
        return jobs.stream()
                .filter(Job::needsSlots)
                .mapToInt(job -> countFullSlots(job.spec()))
                .sum();
    }

    /** Of all copies. */
    public static int countFullSlots(JobSpec spec) {
        return spec.replicas() * spec.parallelism() * spec.countStages();
    }

    /** Of one copy. */
    public static int countMinimumSlots(JobSpec spec) {
        return spec.minParallelism() * spec.countStages();
    }
}
