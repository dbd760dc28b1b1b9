package dev.gangway.log.fault;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the age of the records that wait in the client of one connection. librdkafka sends one partition's batch per
 * request. So after it has reached its limit of unanswered requests, its next request does not empty its queue, as a Java
 * client's does.
 *
 * <p>The connection is <em>saturated</em> from reaching the limit until it has sent {@link #DRAINED_BATCH_COUNT} prompt batches
 * below it, or no old one for as long as its records may have waited. A queued record is younger than the saturation, and than
 * the last batch of its partition. A partition may simply have no record, but one that has is served like any other. So the
 * bound is at most three times the longest wait of the recent batches. Only differences of the client's timestamps count, not their offset,
 * and none while they outrun the monotonic clock.
 */
public final class ClientQueue {
    /** The Java client's default, and the maximum of every idempotent producer. */
    public static final int MAX_IN_FLIGHT_REQUESTS = 5;

    /** For how long after a response a client that was at that limit is expected to send what it has queued. */
    public static final long NEXT_REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A saturated client that is descheduled once sends fewer batches before it reaches the limit again. */
    private static final int DRAINED_BATCH_COUNT = 2 * MAX_IN_FLIGHT_REQUESTS;

    /** Several times the default {@code linger.ms}. */
    private static final long AGE_TOLERANCE_MS = 20;

    /** For how long a partition's last batch, and the last time at the limit, are remembered. */
    private static final long MEMORY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long WAIT_FACTOR = 3;

    /** Half of the longest lag of the read clock. Below it, that clock provides the margin for a growing wait. */
    private static final long LONG_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ClientQueueMonitor monitor;
    private final ResponseWaits.Wait responseWait;
    /** When the client built each partition's last batch at the earliest, oldest first. */
    private final Map<Integer, Map<Integer, Long>> batchTimesByTopicIdNs = new HashMap<>();

    private boolean exempt;
    private boolean sendsSeveralBatches;
    private boolean atLimit;
    private int remainingBatchCount;
    private int maxRequestCount = 1;

    /** When the client last sent a request while another was unanswered. */
    private long pipelinedNs;

    /** An application may set other timestamps in each topic. A topic without a prompt batch starts with the ages of the last one. */
    private final Map<Integer, Ages> agesByTopicId = new HashMap<>(2);

    private Ages lastAges = new Ages(0, 0);

    /** The longest waits of the batches since {@link #periodStartNs}, and in the period before. */
    private long longestWaitNs;

    private long previousLongestWaitNs;
    private long periodStartNs;
    private long lastRequestNs;
    private long saturationStartNs;
    private long limitStartNs;
    private long limitEndNs;
    private long saturationDeadlineNs;

    /**
     * @param promptMs the age of the last batch before the saturation, which includes the offset of the client's clock
     * @param minMs the lowest age of a batch since then
     */
    private record Ages(long promptMs, long minMs) {}

    ClientQueue(ClientQueueMonitor monitor) {
        this.monitor = monitor;
        lastRequestNs = monitor.getNanoTime();
        periodStartNs = lastRequestNs;
        responseWait = monitor.getResponseWaits().createWait();
    }

    public ResponseWaits.Wait getResponseWait() {
        return responseWait;
    }

    /**
     * Records a produce request with one batch. A saturated client built it no earlier than it sent the previous request.
     *
     * @param timestampMs that of the batch's first record
     */
    public void recordBatch(int topicId, int partition, long timestampMs) {
        if (exempt || sendsSeveralBatches) {
            recordSeveralBatches(topicId);
            return;
        }
        Map<Integer, Long> batchTimesNs =
                batchTimesByTopicIdNs.computeIfAbsent(topicId, unused -> new LinkedHashMap<>(4, 0.75f, true));
        long nowNs = monitor.getNanoTime();
        boolean saturated = isSaturated(nowNs);
        batchTimesNs.put(partition, saturated ? lastRequestNs : nowNs);
        lastRequestNs = nowNs;
        if (!saturated || nowNs - saturationStartNs > MEMORY_NS) {
            removeOldBatches(batchTimesNs, nowNs);
        }
        long ageMs = TimeUnit.NANOSECONDS.toMillis(nowNs) - Math.max(0, timestampMs);
        if (!saturated) {
            storeAges(topicId, new Ages(ageMs, ageMs));
            return;
        }
        Ages ages = agesByTopicId.getOrDefault(topicId, lastAges);
        if (ageMs < ages.promptMs() - AGE_TOLERANCE_MS) {
            // The timestamps outrun the monotonic clock, so they bound no wait.
            storeAges(topicId, new Ages(ageMs, ageMs));
            remainingBatchCount = DRAINED_BATCH_COUNT;
            recordWait(nowNs - saturationStartNs, nowNs);
            extendSaturation(nowNs);
            return;
        }
        long minAgeMs = Math.min(ages.minMs(), ageMs);
        storeAges(topicId, new Ages(ages.promptMs(), minAgeMs));
        recordWait(Math.min(nowNs - saturationStartNs, TimeUnit.MILLISECONDS.toNanos(ageMs - minAgeMs)), nowNs);
        if (ageMs > ages.promptMs() + AGE_TOLERANCE_MS) {
            extendSaturation(nowNs);
        } else {
            remainingBatchCount--;
        }
    }

    private void storeAges(int topicId, Ages ages) {
        agesByTopicId.put(topicId, ages);
        lastAges = ages;
    }

    private void recordWait(long waitNs, long nowNs) {
        if (nowNs - periodStartNs > MEMORY_NS / 2) {
            periodStartNs = nowNs;
            previousLongestWaitNs = longestWaitNs;
            longestWaitNs = 0;
        }
        longestWaitNs = Math.max(longestWaitNs, waitNs);
    }

    /** Records each topic of a produce request with several batches. Such a client's next request empties its queue. */
    public void recordSeveralBatches(int topicId) {
        if (!sendsSeveralBatches) {
            sendsSeveralBatches = true;
            batchTimesByTopicIdNs.values().forEach(Map::clear);
        }
        batchTimesByTopicIdNs.putIfAbsent(topicId, Map.of());
    }

    private static void removeOldBatches(Map<Integer, Long> batchTimesNs, long nowNs) {
        var oldestFirst = batchTimesNs.values().iterator();
        while (oldestFirst.hasNext() && nowNs - oldestFirst.next() > MEMORY_NS) {
            oldestFirst.remove();
        }
    }

    /** Precedes each produce request. {@code requestCount} counts the unanswered ones, including this one. */
    public void recordRequest(int requestCount) {
        maxRequestCount = Math.max(maxRequestCount, requestCount);
        if (requestCount > 1) {
            pipelinedNs = monitor.getNanoTime();
        }
    }

    /** How many unanswered requests the client is known to allow; 1 if it has recently waited for each response. */
    public int findRequestLimit() {
        return monitor.getNanoTime() - pipelinedNs <= MEMORY_NS ? maxRequestCount : 1;
    }

    /** For a connection that has closed, or has a higher limit. */
    public void stopTracking() {
        if (!exempt) {
            exempt = true;
            batchTimesByTopicIdNs.clear();
            monitor.removeQueue(this);
        }
    }

    /** {@code reached} is whether {@link #MAX_IN_FLIGHT_REQUESTS} requests are unanswered now. */
    public void updateLimit(boolean reached) {
        if (exempt || (!reached && !atLimit)) {
            return;
        }
        long nowNs = monitor.getNanoTime();
        if (!isSaturated(nowNs)) {
            saturationStartNs = nowNs;
            monitor.addQueue(this);
        }
        limitStartNs = atLimit ? limitStartNs : nowNs;
        atLimit = reached;
        remainingBatchCount = DRAINED_BATCH_COUNT;
        limitEndNs = nowNs;
        extendSaturation(nowNs);
    }

    private void extendSaturation(long nowNs) {
        long timeoutNs = NEXT_REQUEST_TIMEOUT_NS;
        for (Map<Integer, Long> batchTimesNs : batchTimesByTopicIdNs.values()) {
            timeoutNs = Math.max(timeoutNs, computeWaitNs(batchTimesNs, nowNs));
        }
        saturationDeadlineNs = nowNs + Math.min(timeoutNs, limitEndNs + MEMORY_NS - nowNs);
    }

    private boolean isSaturated(long nowNs) {
        return atLimit || (remainingBatchCount > 0 && nowNs - saturationDeadlineNs < 0);
    }

    boolean wasSaturatedRecently(long nowNs) {
        return atLimit || nowNs - limitEndNs <= MEMORY_NS;
    }

    boolean writesSeveralPartitions(int topicId) {
        Map<Integer, Long> batchTimesNs = batchTimesByTopicIdNs.get(topicId);
        return !sendsSeveralBatches
                && batchTimesNs != null
                && (batchTimesNs.size() > 1 || batchTimesByTopicIdNs.size() > 1);
    }

    /** For how long a client that writes to the topic has been at its limit without a response, or 0. */
    long findBlockedNs(int topicId, long nowNs) {
        return atLimit && batchTimesByTopicIdNs.containsKey(topicId) ? nowNs - limitStartNs : 0;
    }

    /** The longest time for which a record of the topic may have waited in the client, or 0. */
    long findWaitNs(int topicId, long nowNs) {
        return isSaturated(nowNs) && writesSeveralPartitions(topicId)
                ? computeWaitNs(batchTimesByTopicIdNs.getOrDefault(topicId, Map.of()), nowNs)
                : 0;
    }

    /** For how long a record of the topic that is created now is expected to wait in the client at most, or 0. */
    long predictWaitNs(int topicId, long nowNs) {
        long waitNs = Math.min(Math.max(longestWaitNs, previousLongestWaitNs), nowNs - saturationStartNs);
        if (TimeUnit.NANOSECONDS.toMillis(waitNs) <= AGE_TOLERANCE_MS || findWaitNs(topicId, nowNs) == 0) {
            return 0;
        }
        return (waitNs >= LONG_WAIT_NS ? WAIT_FACTOR : 2) * waitNs;
    }

    private long computeWaitNs(Map<Integer, Long> batchTimesNs, long nowNs) {
        // The records that are served next have also waited since the last request.
        long expectedNs = WAIT_FACTOR * Math.max(longestWaitNs, previousLongestWaitNs)
                + TimeUnit.MILLISECONDS.toNanos(AGE_TOLERANCE_MS)
                + nowNs
                - lastRequestNs;
        long waitNs = Math.min(nowNs - saturationStartNs, expectedNs);
        return batchTimesNs.isEmpty()
                ? waitNs
                : Math.min(waitNs, nowNs - batchTimesNs.values().iterator().next());
    }
}
