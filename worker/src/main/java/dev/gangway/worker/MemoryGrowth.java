package dev.gangway.worker;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;

/**
 * Finds the job that has filled a data loop's memory: the one that has grown most since a job arrived or left, or since a
 * quarter of the memory was free, whichever is later. Each map has the bytes that the jobs own, by job id.
 */
final class MemoryGrowth {
    private final long limitBytes;
    private Map<Long, Long> baselineBytesByJobId = Map.of();

    MemoryGrowth(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void recordUsage(Map<Long, Long> bytesByJobId) {
        long usedBytes =
                bytesByJobId.values().stream().mapToLong(Long::longValue).sum();
        if (usedBytes <= limitBytes - limitBytes / 4 || !bytesByJobId.keySet().equals(baselineBytesByJobId.keySet())) {
            baselineBytesByJobId = bytesByJobId;
        }
    }

    /** {@code bytesByJobId} is not empty. */
    long findGrowingJob(Map<Long, Long> bytesByJobId) {
        return Collections.max(
                        bytesByJobId.entrySet(),
                        Comparator.comparingLong(
                                entry -> entry.getValue() - baselineBytesByJobId.getOrDefault(entry.getKey(), 0L)))
                .getKey();
    }
}
