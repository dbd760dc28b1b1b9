package dev.gangway.log.fault;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;
import static dev.gangway.protocol.log.ProducerIntervals.PAUSE_MS;
import static dev.gangway.protocol.log.ProducerIntervals.REGULAR_GAP_MS;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * When each producer last appended to each partition of one input shard, and on which connection. Not replicated. It
 * yields what the reader of one partition cannot see: the flags of a batch, the pauses of continuous producers, and whether a producer is irregular.
 *
 * <p>A producer <em>covers</em> the shard while it has appended to every partition within {@code LONG_GAP_MS}. It is
 * <em>irregular</em> if it keeps appending without covering the shard for long enough that every reader knows it.
 * After a slow commit that has blocked it, covering the shard once is enough for a producer that was regular.
 * A producer that starts after the others counts as irregular too: the next one may start during a fault, unknown to every reader.
 *
 * <p>A <em>run</em> is a producer's appends to one partition without a gap above {@code LONG_GAP_MS}. A sticky partitioner ends
 * its run after at most twice {@code batch.size} bytes, and fills one partition at a time. So a producer is <em>dedicated</em>
 * to a partition after a longer run, or after one that is interleaved with its appends to other partitions.
 */
public final class ProducerMonitor {
    private static final long NEW_PRODUCER_GRACE_MS = 1_000;

    /** The batches of a backlog reach the partitions unevenly, so a known producer has longer to cover them again. */
    static final long KNOWN_PRODUCER_GRACE_MS = 5_000;

    private static final long IDLE_GAP_MEMORY_MS = 1000 - 2 * REGULAR_GAP_MS;

    /** For how long an irregular producer is expected to send again: three times its duration, within these limits. */
    public static final long MIN_IRREGULAR_MEMORY_MS = 10_000;

    private static final long MAX_IRREGULAR_MEMORY_MS = 60_000;

    /** After this many appends without a pause, another one is expected. */
    private static final int FREQUENT_APPEND_COUNT = 8;

    /**
     * Half of the recommended {@code request.timeout.ms}. A client that resumes from a pause beyond that timeout closes its
     * connection without reading the responses, and sends its backlog on a new one.
     */
    private static final long LONG_PAUSE_MS = 500;

    private static final long NEVER = Long.MAX_VALUE;
    private static final long IDLE_TIMEOUT_MS = 60_000;

    /** The heap for a producer and its entries in the maps, without its slots. */
    private static final int PRODUCER_BYTES = 340;

    private final int firstPartition;
    private final int partitionCount;
    /** In the order of the last append. */
    private final Map<Long, Producer> producers = new LinkedHashMap<>(16, 0.75f, true);
    /** The first of each connection's producers, which form a doubly linked list. */
    private final LongObjectHashMap<Producer> producersByConnectionId = new LongObjectHashMap<>(2);
    /** The producers with a {@link RecordBatches#CONTINUOUS_PRODUCER_FLAG} since their last pause. */
    private final List<Producer> continuousProducers = new ArrayList<>();
    /** Those that became so at the shard's current clock. */
    private final List<Long> resumedProducerIds = new ArrayList<>();
    /** Each pause causes two log events, which every reader of the shard gets. */
    private final RateLimiter eventLimiter = new RateLimiter(2000, 1000);

    private final ProducerSilences silences = new ProducerSilences();

    private long sizeBytes;
    private long irregularForMs;
    private long firstAppendMs = NEVER;
    /** The first and the last start in the latest series of producers that started after the others. */
    private long firstStartMs;

    private long lastStartMs;

    /** The oldest append time and the end of the latest slow commit. */
    private long stallStartMs;

    private long stallEndMs;

    /** The producers that get a {@code PRODUCER_RESUMED} event, and then those that get a {@code PRODUCER_PAUSED} one. */
    public record Transitions(List<Long> resumedProducerIds, List<Long> pausedProducerIds) {
        static final Transitions NONE = new Transitions(List.of(), List.of());

        public boolean isEmpty() {
            return resumedProducerIds.isEmpty() && pausedProducerIds.isEmpty();
        }
    }

    private static final class Producer {
        final long id;
        final PartitionRuns runs;
        final RateLimiter pauseLimiter = new RateLimiter(1000, 5);
        /** A busy producer exceeds these 250 batches per second. */
        final RateLimiter batchLimiter = new RateLimiter(4, 250);
        /** A lower bound of the partitions' last appends, so that most batches need no scan. */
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

        @Nullable
        Producer previousOnConnection;

        @Nullable
        Producer nextOnConnection;

        boolean continuous;
        boolean hasBeenRegular;
        /** Whether it was regular before its last pause, and a slow commit explains that pause. */
        boolean wasBlocked;
        /** The appends at distinct times since the last pause. */
        long appendCount;

        Producer(long id, int partitionCount, long irregularAfterMs) {
            this.id = id;
            runs = new PartitionRuns(partitionCount);
            this.irregularAfterMs = irregularAfterMs;
        }

        long getSizeBytes() {
            return PRODUCER_BYTES + runs.getSlotBytes();
        }

        void writeState(ByteBuf output) {
            runs.writeState(output);
            pauseLimiter.writeState(output);
            batchLimiter.writeState(output);
            output.writeLong(oldestAppendMs)
                    .writeLong(lastAppendMs)
                    .writeLong(resumeMs)
                    .writeLong(longPauseEndMs)
                    .writeLong(firstIdleGapMs)
                    .writeLong(lastIdleGapMs)
                    .writeLong(coveringSinceMs)
                    .writeLong(irregularAfterMs)
                    .writeLong(irregularSinceMs)
                    .writeLong(appendCount)
                    .writeBoolean(continuous)
                    .writeBoolean(hasBeenRegular)
                    .writeBoolean(wasBlocked);
        }

        void readState(ByteBuf input) {
            runs.readState(input);
            pauseLimiter.readState(input);
            batchLimiter.readState(input);
            oldestAppendMs = input.readLong();
            lastAppendMs = input.readLong();
            resumeMs = input.readLong();
            longPauseEndMs = input.readLong();
            firstIdleGapMs = input.readLong();
            lastIdleGapMs = input.readLong();
            coveringSinceMs = input.readLong();
            irregularAfterMs = input.readLong();
            irregularSinceMs = input.readLong();
            appendCount = input.readLong();
            continuous = input.readBoolean();
            hasBeenRegular = input.readBoolean();
            wasBlocked = input.readBoolean();
        }

        /** Follows {@link PartitionRuns#extendRun}, and returns whether the producer covers the shard, or did until it was blocked. */
        boolean recordAppend(long previousPartitionAppendMs, boolean followsStall, long timeMs) {
            appendCount += timeMs > lastAppendMs ? 1 : 0;
            if (timeMs - lastAppendMs > PAUSE_MS) {
                appendCount = 1;
                wasBlocked = followsStall && hasBeenRegular && coveringSinceMs != NEVER && timeMs <= irregularAfterMs;
                resumeMs = timeMs;
                longPauseEndMs = lastAppendMs > 0 && timeMs - lastAppendMs > LONG_PAUSE_MS ? timeMs : longPauseEndMs;
                pauseLimiter.recordOccurrence(timeMs);
            }
            batchLimiter.recordOccurrence(timeMs);
            long gapMs = timeMs - previousPartitionAppendMs;
            if (previousPartitionAppendMs >= resumeMs && gapMs > REGULAR_GAP_MS && gapMs <= LONG_GAP_MS) {
                firstIdleGapMs = timeMs - lastIdleGapMs < IDLE_GAP_MEMORY_MS ? firstIdleGapMs : timeMs;
                lastIdleGapMs = timeMs;
            }
            lastAppendMs = timeMs;
            boolean covering = checkAllPartitions(timeMs);
            coveringSinceMs = covering ? Math.min(coveringSinceMs, timeMs) : NEVER;
            boolean sendsBacklog = wasBlocked && timeMs - resumeMs <= REGULAR_GAP_MS;
            if (covering && (sendsBacklog || timeMs - coveringSinceMs >= LONG_GAP_MS)) {
                hasBeenRegular = true;
                irregularAfterMs = NEVER;
                irregularSinceMs = timeMs - coveringSinceMs >= KNOWN_PRODUCER_GRACE_MS ? NEVER : irregularSinceMs;
            } else if (irregularAfterMs == NEVER) {
                irregularAfterMs = timeMs + KNOWN_PRODUCER_GRACE_MS;
            }
            return covering || sendsBacklog;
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
                long oldestMs = runs.findOldestAppendMs(timeMs - LONG_GAP_MS);
                if (timeMs - oldestMs > LONG_GAP_MS) {
                    return false;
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
            sizeBytes += producer.getSizeBytes();
            linkConnection(producer, connectionId);
            recordStart(baseSequence, timeMs);
        } else if (producer.connectionId != connectionId) {
            unlinkConnection(producer);
            linkConnection(producer, connectionId);
        }
        long previousPartitionAppendMs = producer.runs.getAppendTimeMs(partition - firstPartition);
        sizeBytes -= producer.getSizeBytes();
        boolean dedicated = producer.runs.extendRun(partition - firstPartition, batchBytes, timeMs);
        sizeBytes += producer.getSizeBytes();
        boolean followsStall = producer.lastAppendMs >= stallStartMs && timeMs - stallEndMs <= REGULAR_GAP_MS;
        boolean covering = producer.recordAppend(previousPartitionAppendMs, followsStall, timeMs);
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

    /** The entry with {@code appendTimeMs} has committed at {@code timeMs}. */
    public void recordCommit(long appendTimeMs, long timeMs) {
        if (timeMs - appendTimeMs > REGULAR_GAP_MS && timeMs - stallEndMs > REGULAR_GAP_MS) {
            stallStartMs = appendTimeMs;
            stallEndMs = timeMs;
        }
    }

    /** For the next leader, which knows each connection by the result of {@code connectionIdMapper}. */
    public void writeState(ByteBuf output, LongUnaryOperator connectionIdMapper) {
        output.writeLong(irregularForMs)
                .writeLong(firstAppendMs)
                .writeLong(firstStartMs)
                .writeLong(lastStartMs)
                .writeLong(stallStartMs)
                .writeLong(stallEndMs);
        eventLimiter.writeState(output);
        silences.writeState(output);
        output.writeInt(resumedProducerIds.size());
        resumedProducerIds.forEach(output::writeLong);
        output.writeInt(producers.size());
        for (Producer producer : producers.values()) {
            output.writeLong(producer.id).writeLong(connectionIdMapper.applyAsLong(producer.connectionId));
            producer.writeState(output);
        }
    }

    /** Requires a monitor without producers. */
    public void readState(ByteBuf input) {
        irregularForMs = input.readLong();
        firstAppendMs = input.readLong();
        firstStartMs = input.readLong();
        lastStartMs = input.readLong();
        stallStartMs = input.readLong();
        stallEndMs = input.readLong();
        eventLimiter.readState(input);
        silences.readState(input);
        for (int count = input.readInt(); count > 0; count--) {
            resumedProducerIds.add(input.readLong());
        }
        for (int count = input.readInt(); count > 0; count--) {
            Producer producer = new Producer(input.readLong(), partitionCount, NEVER);
            linkConnection(producer, input.readLong());
            producer.readState(input);
            producers.put(producer.id, producer);
            sizeBytes += producer.getSizeBytes();
            if (producer.continuous) {
                continuousProducers.add(producer);
            }
        }
    }

    /** Whether {@link #recordAppend} would take more memory. */
    public boolean needsMemory(long producerId, int partition, long timeMs) {
        Producer producer = producers.get(producerId);
        return producer == null || producer.runs.needsGrowth(partition - firstPartition, timeMs);
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    private void linkConnection(Producer producer, long connectionId) {
        Producer next = producersByConnectionId.put(connectionId, producer);
        producer.connectionId = connectionId;
        producer.previousOnConnection = null;
        producer.nextOnConnection = next;
        if (next != null) {
            next.previousOnConnection = producer;
        }
    }

    /** Leaves the links of {@code producer} itself as they are. */
    private void unlinkConnection(Producer producer) {
        Producer next = producer.nextOnConnection;
        if (next != null) {
            next.previousOnConnection = producer.previousOnConnection;
        }
        if (producer.previousOnConnection != null) {
            producer.previousOnConnection.nextOnConnection = next;
        } else if (next != null) {
            producersByConnectionId.put(producer.connectionId, next);
        } else {
            producersByConnectionId.remove(producer.connectionId);
        }
    }

    private void removeProducer(Producer producer) {
        producers.remove(producer.id);
        unlinkConnection(producer);
        sizeBytes -= producer.getSizeBytes();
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
        List<Long> producerIds = new ArrayList<>();
        for (Producer producer = producersByConnectionId.get(connectionId);
                producer != null;
                producer = producer.nextOnConnection) {
            if (!producer.mayHaveTimedOut(timeMs)) {
                removeProducer(producer);
                producerIds.add(producer.id);
            }
        }
        Collections.reverse(producerIds);
        return producerIds;
    }

    /** An active producer is never removed, since the flags of its next batches would make its records late. */
    public void removeIdleProducers(long nowMs) {
        while (!producers.isEmpty()) {
            Producer oldest = producers.values().iterator().next();
            if (nowMs - oldest.lastAppendMs <= IDLE_TIMEOUT_MS) {
                return;
            }
            removeProducer(oldest);
        }
    }
}
