package dev.gangway.coordinator.placement;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.job.JobSpec;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Divides slots among jobs: in submission order, minimums first. A job gets a complete group or nothing. */
public final class SlotAllocator {
    private SlotAllocator() {}

    /** Returns the parallelism, possibly 0, of each job that needs slots, by job id. */
    public static Map<Long, Integer> allocateSlots(Collection<Job> jobs, int slotCount) {
        Map<Long, Integer> parallelisms = new TreeMap<>();
        int freeSlots = slotCount;
        for (Job job : jobs) {
            if (job.needsSlots()) {
                int minimumSlots = countMinimumSlots(job.spec());
                boolean fits = minimumSlots <= freeSlots;
                parallelisms.put(job.id(), fits ? job.spec().minParallelism() : 0);
                freeSlots -= fits ? minimumSlots : 0;
            }
        }
        for (Job job : jobs) {
            int minimum = parallelisms.getOrDefault(job.id(), 0);
            if (minimum > 0) {
                int stageCount = job.spec().countStages();
                int extra = Math.min(job.spec().parallelism() - minimum, freeSlots / stageCount);
                parallelisms.put(job.id(), minimum + extra);
                freeSlots -= extra * stageCount;
            }
        }
        return parallelisms;
    }

    /** The slots that the jobs need to run at their full parallelism. */
    public static int countNeededSlots(Collection<Job> jobs) {
        return jobs.stream()
                .filter(Job::needsSlots)
                .mapToInt(job -> countFullSlots(job.spec()))
                .sum();
    }

    public static int countFullSlots(JobSpec spec) {
        return spec.parallelism() * spec.countStages();
    }

    public static int countMinimumSlots(JobSpec spec) {
        return spec.minParallelism() * spec.countStages();
    }
}
