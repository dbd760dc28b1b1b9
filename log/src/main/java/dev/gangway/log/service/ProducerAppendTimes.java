package dev.gangway.log.service;

import static dev.gangway.protocol.log.LogEvent.PAUSE_THRESHOLD_MS;
import static dev.gangway.protocol.log.ProducerGaps.LONG_GAP_MS;
import static dev.gangway.protocol.log.ProducerGaps.REGULAR_GAP_MS;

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
 * yields what the reader of one partition cannot see: the flags of a batch, and the pauses of sparse producers.
 *
 * <p>A skip is a gap of 50 to 200 ms in one partition during which the producer kept appending to the shard. A producer is
 * sparse while it has a series of skips that are less than {@link #SPARSE_PERIOD_MS} apart and span {@link #MIN_SKIP_SERIES_MS}.
 *
 * <p>Invariant: after a batch with {@link RecordBatches#SPARSE_PRODUCER_FLAG}, {@link #advanceClock} reports its
 * producer at the next pause.
 */
public final class ProducerAppendTimes {
    /** One second, less the first and the last gap: after a regular second, no partition's last batch is flagged. */
    private static final long SPARSE_PERIOD_MS = 1000 - 2 * REGULAR_GAP_MS;

    /**
     * A regular producer also skips partitions when it is delayed once, or begins to fall behind. Its hold must not follow
     * the clock before each partition has a batch whose age shows the delay.
     */
    private static final long MIN_SKIP_SERIES_MS = LONG_GAP_MS;

    private static final long COVERAGE_TIMEOUT_MS = 5_000;
    private static final long IDLE_TIMEOUT_MS = 60_000;
    private static final int MAX_PRODUCER_COUNT = 10_000;

    private final int firstPartition;
    private final int partitionCount;

    /** In the order of the last append. */
    private final Map<Long, Producer> producers = new LinkedHashMap<>(16, 0.75f, true);

    /** The producers with a flagged batch since their last pause. */
    private final List<Producer> monitoredProducers = new ArrayList<>();

    /** The producers whose monitoring began at the shard's current clock. */
    private final List<Long> resumedProducerIds = new ArrayList<>();

    /** Each period of monitoring causes two log events, which replicas keep on the heap for the topic's retention. */
    private final RateLimiter monitoringLimiter = new RateLimiter(2000, 1000);

    /** The producers that get a {@code PRODUCER_RESUMED} event, and then those that get a {@code PRODUCER_PAUSED} one. */
    public record Transitions(List<Long> resumedProducerIds, List<Long> pausedProducerIds) {
        static final Transitions NONE = new Transitions(List.of(), List.of());

        boolean isEmpty() {
            return resumedProducerIds.isEmpty() && pausedProducerIds.isEmpty();
        }
    }

    private static final class Producer {
        final long id;
        final long[] appendTimesMs;

        /** Frequent pauses are the producer's cadence, as with a sticky partitioner or a long linger. */
        final RateLimiter pauseLimiter = new RateLimiter(1000, 5);

        /** A lower bound of {@link #appendTimesMs}, so that most batches need no scan. */
        long oldestAppendMs;

        long lastAppendMs;

        /** The first append after the last pause. */
        long resumeMs;

        /** The end of the first skip of the latest series. */
        long firstSkipMs;

        long lastSkipMs;
        long connectionId;
        boolean monitored;

        Producer(long id, int partitionCount) {
            this.id = id;
            appendTimesMs = new long[partitionCount];
        }

        boolean isPaused(long timeMs) {
            return timeMs - lastAppendMs > PAUSE_THRESHOLD_MS;
        }

        void recordAppend(int partitionIndex, long timeMs) {
            if (isPaused(timeMs)) {
                resumeMs = timeMs;
                pauseLimiter.recordOccurrence(timeMs);
            }
            long previousMs = appendTimesMs[partitionIndex];
            long gapMs = timeMs - previousMs;
            if (previousMs >= resumeMs && gapMs > REGULAR_GAP_MS && gapMs <= LONG_GAP_MS) {
                if (timeMs - lastSkipMs >= SPARSE_PERIOD_MS) {
                    firstSkipMs = timeMs;
                }
                lastSkipMs = timeMs;
            }
            appendTimesMs[partitionIndex] = timeMs;
            lastAppendMs = timeMs;
        }

        /** A producer that has not covered all partitions lately is not active, so its pauses need no events. */
        boolean isSparse(long timeMs) {
            return timeMs - lastSkipMs < SPARSE_PERIOD_MS
                    && lastSkipMs - firstSkipMs >= MIN_SKIP_SERIES_MS
                    && timeMs - oldestAppendMs <= COVERAGE_TIMEOUT_MS
                    && pauseLimiter.isWithinLimit(timeMs);
        }

        boolean checkAllPartitions(long timeMs) {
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

    public ProducerAppendTimes(TopicInfo topic, int shardId) {
        int[] partitions = IntStream.range(0, topic.partitionCount())
                .filter(partition -> topic.findShardId(partition) == shardId)
                .toArray();
        firstPartition = partitions.length == 0 ? 0 : partitions[0];
        partitionCount = partitions.length;
    }

    /**
     * Returns which of {@link RecordBatches#ALL_PARTITIONS_FLAG} and {@link RecordBatches#SPARSE_PRODUCER_FLAG} the
     * batch gets. Requires an earlier call of {@link #advanceClock} with {@code timeMs}.
     */
    public int recordAppend(long producerId, long connectionId, int partition, long timeMs) {
        Producer producer = producers.computeIfAbsent(producerId, id -> new Producer(id, partitionCount));
        producer.recordAppend(partition - firstPartition, timeMs);
        producer.connectionId = connectionId;
        boolean allPartitions = producer.checkAllPartitions(timeMs);
        boolean sparse = producer.isSparse(timeMs);
        if (sparse && !producer.monitored && monitoringLimiter.isWithinLimit(timeMs)) {
            monitoringLimiter.recordOccurrence(timeMs);
            producer.monitored = true;
            monitoredProducers.add(producer);
            resumedProducerIds.add(producerId);
        }
        return (allPartitions ? RecordBatches.ALL_PARTITIONS_FLAG : 0)
                | (sparse && producer.monitored ? RecordBatches.SPARSE_PRODUCER_FLAG : 0);
    }

    /** Returns the events that must be stored before the shard's clock advances to {@code timeMs}. */
    public Transitions advanceClock(long timeMs) {
        if (monitoredProducers.isEmpty()) {
            return Transitions.NONE;
        }
        List<Long> pausedProducerIds = new ArrayList<>();
        for (Producer producer : monitoredProducers) {
            if (producer.isPaused(timeMs)) {
                producer.monitored = false;
                pausedProducerIds.add(producer.id);
            }
        }
        monitoredProducers.removeIf(producer -> !producer.monitored);
        Transitions transitions = new Transitions(List.copyOf(resumedProducerIds), pausedProducerIds);
        resumedProducerIds.clear();
        return transitions;
    }

    /** Removes and returns the producers whose last append came on {@code connectionId}. */
    List<Long> removeProducers(long connectionId) {
        List<Long> producerIds = producers.entrySet().stream()
                .filter(entry -> entry.getValue().connectionId == connectionId)
                .map(Map.Entry::getKey)
                .toList();
        producerIds.forEach(producers::remove);
        return producerIds;
    }

    void removeIdleProducers(long nowMs) {
        Iterator<Producer> oldestFirst = producers.values().iterator();
        while (oldestFirst.hasNext()
                && (nowMs - oldestFirst.next().lastAppendMs > IDLE_TIMEOUT_MS
                        || producers.size() > MAX_PRODUCER_COUNT)) {
            oldestFirst.remove();
        }
    }
}
