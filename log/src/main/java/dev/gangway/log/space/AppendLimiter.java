package dev.gangway.log.space;

import dev.gangway.log.replication.SpaceReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Bounds what a node's leaders append for jobs before the replicas' {@link SpaceReport}s reflect it.
 *
 * <p>Admitted bytes are <i>outstanding</i>, and each tick settles some of each job's (a leaky bucket). A job appends only
 * while the next tick settles all of its own. One append may exceed that limit, so it also needs space for the case that
 * every log node has as many bytes outstanding. As many more stay available to other topics.
 */
public final class AppendLimiter {
    /** Far above the interval of a worker's retries. */
    private static final int REFUSAL_TICK_COUNT = 20;

    private final Map<Long, Long> outstandingBytesByJobId = new TreeMap<>();
    private final Map<Long, Refusal> refusalsByJobId = new TreeMap<>();
    private long outstandingBytes;
    private long maxTickBytes = Long.MAX_VALUE;
    private long tickCount;

    private record Refusal(SpaceReport.RefusedAppend append, long expiryTickCount) {}

    void setMaxTickBytes(long byteCount) {
        maxTickBytes = byteCount;
    }

    void handleTick() {
        tickCount++;
        outstandingBytesByJobId.replaceAll((jobId, byteCount) -> byteCount - maxTickBytes);
        outstandingBytesByJobId.values().removeIf(byteCount -> byteCount <= 0);
        outstandingBytes = outstandingBytesByJobId.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        refusalsByJobId.values().removeIf(refusal -> refusal.expiryTickCount <= tickCount);
    }

    /** Counts the append if it is admitted. {@code isAvailable} says whether the shard's replicas have that many bytes. */
    public boolean admitAppend(long jobId, int byteCount, int logNodeCount, LongPredicate isAvailable) {
        if (outstandingBytesByJobId.getOrDefault(jobId, 0L) > maxTickBytes) {
            return false;
        }
        long requiredBytes = (outstandingBytes + byteCount) * (logNodeCount + 1);
        if (!isAvailable.test(requiredBytes)) {
            refusalsByJobId.put(
                    jobId,
                    new Refusal(new SpaceReport.RefusedAppend(jobId, requiredBytes), tickCount + REFUSAL_TICK_COUNT));
            return false;
        }
        outstandingBytesByJobId.merge(jobId, (long) byteCount, Long::sum);
        outstandingBytes += byteCount;
        return true;
    }

    List<SpaceReport.RefusedAppend> listRefusedAppends() {
        return refusalsByJobId.values().stream().map(Refusal::append).toList();
    }
}
