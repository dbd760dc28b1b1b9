package dev.gangway.log.fault;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;
import static dev.gangway.protocol.log.ProducerIntervals.PAUSE_MS;
import static dev.gangway.protocol.log.ProducerIntervals.REGULAR_GAP_MS;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * When each producer last appended to each partition of one input shard, and on which connection. Not replicated. It
 * yields what the reader of one partition cannot see: the flags of a batch, the pauses of continuous producers, and whether a producer is irregular.
 *
 * <p>A producer <em>covers</em> the shard while it has appended to every partition within {@code LONG_GAP_MS}. It is
 * <em>irregular</em> if it keeps appending without covering the shard for long enough that every reader knows it.
 * A producer that starts after the others counts as irregular too: the next one may start during a fault, unknown to every reader.
 *
 * <p>A <em>run</em> is a producer's appends to one partition without a gap above {@code LONG_GAP_MS}. A sticky partitioner ends
 * its run after at most twice {@code batch.size} bytes, and fills one partition at a time. So a producer is <em>dedicated</em>
 * to a partition after a longer run, or after one that is interleaved with its appends to other partitions.
 */
public final class ProducerMonitor {
    private static final long NEW_PRODUCER_GRACE_MS = 1_000;

    /** The batches of a backlog reach the partitions unevenly, so a known producer has longer to cover them again. */
    private static final long KNOWN_PRODUCER_GRACE_MS = 5_000;

    private static final long IDLE_GAP_MEMORY_MS = 1000 - 2 * REGULAR_GAP_MS;

    /** For how long an irregular producer is expected to send again: three times its duration, within these limits. */
    public static final long MIN_IRREGULAR_MEMORY_MS = 10_000;

    private static final long MAX_IRREGULAR_MEMORY_MS = 60_000;
    /** Twice the largest batch. */
    private static final int MAX_STICKY_RUN_BYTES = 2 << 20;
    /** Above the requests that are in flight while a sticky partitioner moves on. */
    private static final int MAX_STICKY_RETURN_COUNT = 16;

    /** After this many appends without a pause, another one is expected. */
    private static final int FREQUENT_APPEND_COUNT = 8;

    /**
     * Half of the recommended {@code request.timeout.ms}. A client that resumes from a pause beyond that timeout closes its
     * connection without reading the responses, and sends its backlog on a new one.
     */
    private static final long LONG_PAUSE_MS = 500;

    private static final long NEVER = Long.MAX_VALUE;
    private static final long IDLE_TIMEOUT_MS = 60_000;
    private static final int MAX_PRODUCER_COUNT = 10_000;

    private final int firstPartition;
    private final int partitionCount;
    /** In the order of the last append. */
    private final Map<Long, Producer> producers = new LinkedHashMap<>(16, 0.75f, true);
    /** The producers with a {@link RecordBatches#CONTINUOUS_PRODUCER_FLAG} since their last pause. */
    private final List<Producer> continuousProducers = new ArrayList<>();
    /** Those that became so at the shard's current clock. */
    private final List<Long> resumedProducerIds = new ArrayList<>();
    /** Each pause causes two log events, which every reader of the shard gets. */
    private final RateLimiter eventLimiter = new RateLimiter(2000, 1000);

    private final ProducerSilences silences = new ProducerSilences();

    private long irregularForMs;
    private long firstAppendMs = NEVER;
    /** The first and the last start in the latest series of producers that started after the others. */
    private long firstStartMs;

    private long lastStartMs;

    /** The producers that get a {@code PRODUCER_RESUMED} event, and then those that get a {@code PRODUCER_PAUSED} one. */
    public record Transitions(List<Long> resumedProducerIds, List<Long> pausedProducerIds) {
        static final Transitions NONE = new Transitions(List.of(), List.of());

        public boolean isEmpty() {
            return resumedProducerIds.isEmpty() && pausedProducerIds.isEmpty();
        }
    }

    private static final class Producer {
        final long id;
        final long[] appendTimesMs;
        final int[] runBytes;
        /** The appends of each run that followed one to another partition. */
        final byte[] runReturnCounts;

        final RateLimiter pauseLimiter = new RateLimiter(1000, 5);
        /** A busy producer exceeds these 250 batches per second. */
        final RateLimiter batchLimiter = new RateLimiter(4, 250);
        /** A lower bound of {@link #appendTimesMs}, so that most batches need no scan. */
        long oldestAppendMs;

        long lastAppendMs;
        /** The first append after the last pause. */
        long resumeMs;
        /** The first append after the last pause above {@code LONG_PAUSE_MS}. */
        long longPauseEndMs;
        /** The ends of the first and the last idle gap of the latest series. */
        long firstIdleGapMs;

        long lastIdleGapMs;
        long coveringSinceMs = NEVER;
        long irregularAfterMs;
        long irregularSinceMs = NEVER;
        long connectionId;
        int lastPartitionIndex;
        boolean continuous;
        /** The appends at distinct times since the last pause. */
        long appendCount;

        Producer(long id, int partitionCount, long irregularAfterMs) {
            this.id = id;
            appendTimesMs = new long[partitionCount];
            runBytes = new int[partitionCount];
            runReturnCounts = new byte[partitionCount];
            this.irregularAfterMs = irregularAfterMs;
        }

        /** Precedes {@link #recordAppend}, and returns whether the producer is dedicated to the partition. */
        boolean extendRun(int partitionIndex, int batchBytes, long timeMs) {
            long gapMs = timeMs - appendTimesMs[partitionIndex];
            // Bytes take long to accumulate, so a dedicated producer keeps them through a pause.
            if (gapMs > (runBytes[partitionIndex] > MAX_STICKY_RUN_BYTES ? KNOWN_PRODUCER_GRACE_MS : LONG_GAP_MS)) {
                runBytes[partitionIndex] = 0;
                runReturnCounts[partitionIndex] = 0;
            }
            boolean dedicated = runBytes[partitionIndex] > MAX_STICKY_RUN_BYTES
                    || runReturnCounts[partitionIndex] > MAX_STICKY_RETURN_COUNT;
            if (runBytes[partitionIndex] <= MAX_STICKY_RUN_BYTES) {
                runBytes[partitionIndex] += batchBytes;
            }
            if (!dedicated && partitionIndex != lastPartitionIndex) {
                runReturnCounts[partitionIndex]++;
            }
            lastPartitionIndex = partitionIndex;
            return dedicated;
        }

        /** Returns whether the producer covers the shard. */
        boolean recordAppend(int partitionIndex, long timeMs) {
            appendCount += timeMs > lastAppendMs ? 1 : 0;
            if (timeMs - lastAppendMs > PAUSE_MS) {
                appendCount = 1;
                resumeMs = timeMs;
                longPauseEndMs = lastAppendMs > 0 && timeMs - lastAppendMs > LONG_PAUSE_MS ? timeMs : longPauseEndMs;
                pauseLimiter.recordOccurrence(timeMs);
            }
            batchLimiter.recordOccurrence(timeMs);
            long gapMs = timeMs - appendTimesMs[partitionIndex];
            if (appendTimesMs[partitionIndex] >= resumeMs && gapMs > REGULAR_GAP_MS && gapMs <= LONG_GAP_MS) {
                firstIdleGapMs = timeMs - lastIdleGapMs < IDLE_GAP_MEMORY_MS ? firstIdleGapMs : timeMs;
                lastIdleGapMs = timeMs;
            }
            appendTimesMs[partitionIndex] = timeMs;
            lastAppendMs = timeMs;
            boolean covering = checkAllPartitions(timeMs);
            coveringSinceMs = covering ? Math.min(coveringSinceMs, timeMs) : NEVER;
            if (covering && timeMs - coveringSinceMs >= LONG_GAP_MS) {
                irregularAfterMs = NEVER;
                irregularSinceMs = timeMs - coveringSinceMs >= KNOWN_PRODUCER_GRACE_MS ? NEVER : irregularSinceMs;
            } else if (irregularAfterMs == NEVER) {
                irregularAfterMs = timeMs + KNOWN_PRODUCER_GRACE_MS;
            }
            return covering;
        }

        /** A steady producer looks irregular while the log delays it, so a short irregularity is soon forgotten. */
        long recordIrregularAppend(long timeMs) {
            irregularSinceMs = Math.min(irregularSinceMs, timeMs);
            return computeIrregularMemoryMs(timeMs - irregularSinceMs);
        }

        /** A regular producer that begins to fall behind has long gaps too, until the age of its batches shows that. */
        boolean isContinuous(long timeMs) {
            return timeMs - lastIdleGapMs < IDLE_GAP_MEMORY_MS
                    && lastIdleGapMs - firstIdleGapMs >= LONG_GAP_MS
                    && timeMs - oldestAppendMs <= KNOWN_PRODUCER_GRACE_MS
                    && pauseLimiter.isWithinLimit(timeMs);
        }

        /** A producer that sends short bursts has no idle gap between two pauses. */
        boolean isBusy(long timeMs) {
            return !batchLimiter.isWithinLimit(timeMs) && timeMs - lastIdleGapMs <= KNOWN_PRODUCER_GRACE_MS;
        }

        /** A client that resumes may send one more request before it notices its request timeout. */
        boolean mayHaveTimedOut(long timeMs) {
            return timeMs - lastAppendMs > LONG_PAUSE_MS || timeMs - longPauseEndMs <= LONG_PAUSE_MS;
        }

        private boolean checkAllPartitions(long timeMs) {
            if (timeMs - oldestAppendMs > LONG_GAP_MS) {
                long oldestMs = timeMs;
                for (long appendTimeMs : appendTimesMs) {
                    if (timeMs - appendTimeMs > LONG_GAP_MS) {
                        return false;
                    }
                    oldestMs = Math.min(oldestMs, appendTimeMs);
                }
                oldestAppendMs = oldestMs;
            }
            return true;
        }
    }

    public ProducerMonitor(TopicInfo topic, int shardId) {
        int[] partitions = IntStream.range(0, topic.partitionCount())
                .filter(partition -> topic.findShardId(partition) == shardId)
                .toArray();
        firstPartition = partitions.length == 0 ? 0 : partitions[0];
        partitionCount = partitions.length;
    }

    /**
     * Returns the batch's {@link RecordBatches#LEADER_FLAGS}. Requires {@link #advanceClock} with {@code timeMs}.
     *
     * @param baseSequence positive if the producer has appended to the partition before
     */
    public int recordAppend(
            long producerId, int baseSequence, long connectionId, int partition, int batchBytes, long timeMs) {
        Producer producer = producers.get(producerId);
        if (producer == null) {
            long graceMs = baseSequence > 0 ? KNOWN_PRODUCER_GRACE_MS : NEW_PRODUCER_GRACE_MS;
            producer = new Producer(producerId, partitionCount, timeMs + graceMs);
            producers.put(producerId, producer);
            recordStart(baseSequence, timeMs);
        }
        boolean dedicated = producer.extendRun(partition - firstPartition, batchBytes, timeMs);
        boolean covering = producer.recordAppend(partition - firstPartition, timeMs);
        producer.connectionId = connectionId;
        silences.recordAppend(
                producerId, !covering && !dedicated && producer.appendCount >= FREQUENT_APPEND_COUNT, timeMs);
        if (!covering && timeMs > producer.irregularAfterMs) {
            irregularForMs = Math.max(irregularForMs, producer.recordIrregularAppend(timeMs));
        }

        boolean continuous = producer.isContinuous(timeMs);
        if (continuous && !producer.continuous && eventLimiter.isWithinLimit(timeMs)) {
            eventLimiter.recordOccurrence(timeMs);
            producer.continuous = true;
            continuousProducers.add(producer);
            resumedProducerIds.add(producerId);
        }
        return RecordBatches.FAULT_REPORTS_FLAG
                | RecordBatches.READ_CLOCK_FLAG
                | RecordBatches.IGNORES_FUTURE_TIMES_FLAG
                | (covering || dedicated ? RecordBatches.ALL_PARTITIONS_FLAG : 0)
                | (producer.isBusy(timeMs) ? RecordBatches.BUSY_PRODUCER_FLAG : 0)
                | (continuous && producer.continuous ? RecordBatches.CONTINUOUS_PRODUCER_FLAG : 0);
    }

    /** The producers of the previous term return one by one. Later, one that continues its sequence has been idle. */
    private void recordStart(int baseSequence, long timeMs) {
        firstAppendMs = Math.min(firstAppendMs, timeMs);
        if (timeMs - firstAppendMs > (baseSequence > 0 ? IDLE_TIMEOUT_MS : KNOWN_PRODUCER_GRACE_MS)) {
            firstStartMs = timeMs - lastStartMs > MAX_IRREGULAR_MEMORY_MS ? timeMs : firstStartMs;
            lastStartMs = timeMs;
            irregularForMs = Math.max(irregularForMs, computeIrregularMemoryMs(timeMs - firstStartMs));
        }
    }

    private static long computeIrregularMemoryMs(long durationMs) {
        return Math.max(MIN_IRREGULAR_MEMORY_MS, Math.min(MAX_IRREGULAR_MEMORY_MS, 3 * durationMs));
    }

    /** Returns the events that must be stored before the shard's clock advances to {@code timeMs}. */
    public Transitions advanceClock(long timeMs) {
        if (continuousProducers.isEmpty()) {
            return Transitions.NONE;
        }
        List<Long> pausedProducerIds = new ArrayList<>();
        for (int index = continuousProducers.size() - 1; index >= 0; index--) {
            Producer producer = continuousProducers.get(index);
            if (timeMs - producer.lastAppendMs > PAUSE_MS) {
                continuousProducers.remove(index).continuous = false;
                pausedProducerIds.add(producer.id);
            }
        }
        Transitions transitions = new Transitions(List.copyOf(resumedProducerIds), pausedProducerIds);
        resumedProducerIds.clear();
        return transitions;
    }

    /** By how much the read clock must trail {@code timeMs}; see {@link ProducerSilences}. */
    public long findWaitMs(long timeMs) {
        return silences.findWaitMs(timeMs);
    }

    /** For how long the irregular producers that have appended since the last call are expected to send again, or 0. */
    public long pollIrregularForMs() {
        long durationMs = irregularForMs;
        irregularForMs = 0;
        return durationMs;
    }

    /** Removes and returns the producers that have ended with the close of {@code connectionId} at {@code timeMs}. */
    public List<Long> removeProducers(long connectionId, long timeMs) {
        List<Long> producerIds = producers.entrySet().stream()
                .filter(entry -> entry.getValue().connectionId == connectionId)
                .filter(entry -> !entry.getValue().mayHaveTimedOut(timeMs))
                .map(Map.Entry::getKey)
                .toList();
        producerIds.forEach(producers::remove);
        return producerIds;
    }

    public void removeIdleProducers(long nowMs) {
        Iterator<Producer> oldestFirst = producers.values().iterator();
        while (oldestFirst.hasNext()
                && (nowMs - oldestFirst.next().lastAppendMs > IDLE_TIMEOUT_MS
                        || producers.size() > MAX_PRODUCER_COUNT)) {
            oldestFirst.remove();
        }
    }
}
