package dev.gangway.log.partition;

import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The last batches of each idempotent producer in each partition. Producers are in the order of their last append. */
public final class ProducerTable {
    /** Further windows keep no offsets, which makes them a quarter of the size. */
    private static final int MAX_OFFSET_WINDOW_COUNT = 50_000;

    /** In windows. A full table refuses new ones, since it must not forget a producer that may still retry. */
    private static final int CAPACITY = 500_000;

    /** A producer takes the memory of this many windows without offsets. */
    private static final int PRODUCER_WEIGHT = 4;

    /** Above this, a producer that has been idle for {@link #IDLE_TIMEOUT_MS} is evicted: every segment stores the table. */
    private static final int MAX_IDLE_WINDOW_COUNT = 1_024;

    /** Twice the longest default delivery timeout, which is librdkafka's. No such client retries a batch after that. */
    public static final long IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(10);

    /** A longer time without any batch may be an outage, after which producers retry. It counts as this long. */
    private static final long MAX_IDLE_STEP_MS = TimeUnit.SECONDS.toMillis(10);

    private static final long EXPIRY_MS = TimeUnit.DAYS.toMillis(7);

    // The heap for a producer, for a window with its slots, and for a window's offsets.
    private static final int PRODUCER_BYTES = 160;
    private static final int WINDOW_BYTES = 42;
    private static final int OFFSET_BYTES = 136;

    private final Map<Long, Producer> producers = new LinkedHashMap<>();
    private EvictedProducers evictedProducers = new EvictedProducers();

    /** The last element of {@link #producers}. The batches of one request need no further lookup. */
    private @Nullable Producer newestProducer;

    private int windowCount;
    private int offsetWindowCount;
    private long lastAppendTimeMs;

    /** The time during which the shard has accepted batches. It restarts at a snapshot, which only delays evictions. */
    private long activeTimeMs;

    /** What the sequence number of a batch means. */
    public enum Verdict {
        NEXT,
        DUPLICATE,
        /** A duplicate whose offset the table no longer has. */
        OLD_DUPLICATE,
        OUT_OF_ORDER,
        /** The producer has no batch in the partition, and does not start at sequence 0. */
        UNKNOWN_PRODUCER,
        /** As {@code UNKNOWN_PRODUCER}, but the table may have evicted the producer. */
        EVICTED_PRODUCER,
        STALE_EPOCH,
        /** The batch needs a new window, and every producer in the full table may still retry, or a replica lacks the memory. */
        TABLE_FULL
    }

    /** Offset and append time are those of the first copy of a {@code DUPLICATE}, and otherwise -1. */
    public record SequenceCheck(Verdict verdict, long baseOffset, long appendTimeMs) {
        static final SequenceCheck NEXT = new SequenceCheck(Verdict.NEXT, -1, -1);
        static final SequenceCheck OLD_DUPLICATE = new SequenceCheck(Verdict.OLD_DUPLICATE, -1, -1);
        static final SequenceCheck OUT_OF_ORDER = new SequenceCheck(Verdict.OUT_OF_ORDER, -1, -1);
        static final SequenceCheck UNKNOWN_PRODUCER = new SequenceCheck(Verdict.UNKNOWN_PRODUCER, -1, -1);
        static final SequenceCheck EVICTED_PRODUCER = new SequenceCheck(Verdict.EVICTED_PRODUCER, -1, -1);
        static final SequenceCheck STALE_EPOCH = new SequenceCheck(Verdict.STALE_EPOCH, -1, -1);
        public static final SequenceCheck TABLE_FULL = new SequenceCheck(Verdict.TABLE_FULL, -1, -1);
    }

    private static final class Producer {
        final long id;
        final ProducerWindows windows = new ProducerWindows();
        long lastAppendTimeMs = Long.MIN_VALUE;
        long lastActiveTimeMs;
        int offsetWindowCount;

        Producer(long id) {
            this.id = id;
        }
    }

    /** Whether the batch at {@code index} comes from an idempotent producer. */
    public static boolean hasSequence(ByteBuf buffer, int index) {
        return buffer.getLong(index + RecordBatches.PRODUCER_ID_OFFSET) >= 0
                && buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET) >= 0;
    }

    /** Classifies the batch at {@code index}. A new producer starts at sequence 0. */
    public SequenceCheck checkSequence(int ordinal, ByteBuf buffer, int index) {
        if (!hasSequence(buffer, index)) {
            return SequenceCheck.NEXT;
        }
        long producerId = buffer.getLong(index + RecordBatches.PRODUCER_ID_OFFSET);
        SequenceWindow window = findWindow(producerId, ordinal);
        int baseSequence = buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET);
        if (window == null && isAtCapacity()) {
            return SequenceCheck.TABLE_FULL;
        } else if (window == null && baseSequence == 0) {
            return SequenceCheck.NEXT;
        } else if (window == null) {
            return evictedProducers.mayContain(producerId)
                    ? SequenceCheck.EVICTED_PRODUCER
                    : SequenceCheck.UNKNOWN_PRODUCER;
        }
        return window.checkSequence(
                buffer.getShort(index + RecordBatches.PRODUCER_EPOCH_OFFSET),
                baseSequence,
                getNextSequence(buffer, index));
    }

    /** Whether the producer has exactly one window, which is not that of {@code ordinal}. */
    public boolean usesOnlyOtherPartition(long producerId, int ordinal) {
        Producer producer = producers.get(producerId);
        return producer != null
                && producer.windows.getWindowCount() == 1
                && producer.windows.findWindow(ordinal) == null;
    }

    /** Whether the batch at {@code index} would add a window. */
    public boolean needsWindow(int ordinal, ByteBuf buffer, int index) {
        return hasSequence(buffer, index)
                && findWindow(buffer.getLong(index + RecordBatches.PRODUCER_ID_OFFSET), ordinal) == null;
    }

    private @Nullable SequenceWindow findWindow(long producerId, int ordinal) {
        Producer producer =
                newestProducer != null && newestProducer.id == producerId ? newestProducer : producers.get(producerId);
        return producer == null ? null : producer.windows.findWindow(ordinal);
    }

    /** Sequence numbers wrap from {@link Integer#MAX_VALUE} to 0. */
    private static int getNextSequence(ByteBuf buffer, int index) {
        int baseSequence = buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET);
        return (baseSequence + buffer.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1) & Integer.MAX_VALUE;
    }

    void addBatch(StoredBatch batch, ByteBuf buffer, int index) {
        if (!hasSequence(buffer, index)) {
            return;
        }
        Producer producer = markNewest(buffer.getLong(index + RecordBatches.PRODUCER_ID_OFFSET));
        SequenceWindow window = producer.windows.findWindow(batch.ordinal());
        boolean changed = window == null || batch.timestampMs() > producer.lastAppendTimeMs;
        if (window == null) {
            window = new SequenceWindow(batch.ordinal(), offsetWindowCount < MAX_OFFSET_WINDOW_COUNT);
            addWindow(producer, window);
        }
        window.addBatch(
                buffer.getShort(index + RecordBatches.PRODUCER_EPOCH_OFFSET),
                buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET),
                getNextSequence(buffer, index),
                batch.baseOffset(),
                batch.timestampMs());
        if (changed) {
            producer.lastAppendTimeMs = batch.timestampMs();
            activeTimeMs += Math.min(MAX_IDLE_STEP_MS, Math.max(0, batch.timestampMs() - lastAppendTimeMs));
            lastAppendTimeMs = batch.timestampMs();
            producer.lastActiveTimeMs = activeTimeMs;
            evictProducers(batch.timestampMs());
        }
    }

    /** Moves the producer to the end of the order, and creates it if needed. */
    private Producer markNewest(long producerId) {
        Producer producer = newestProducer;
        if (producer == null || producer.id != producerId) {
            Producer known = producers.remove(producerId);
            producer = known == null ? new Producer(producerId) : known;
            producers.put(producerId, producer);
            newestProducer = producer;
        }
        return producer;
    }

    private void evictProducers(long timeMs) {
        for (Iterator<Producer> oldestFirst = producers.values().iterator(); producers.size() > 1; ) {
            Producer oldest = oldestFirst.next();
            boolean idle = activeTimeMs - oldest.lastActiveTimeMs > IDLE_TIMEOUT_MS;
            // The append times alone do not tell an expiry from a step of the clock.
            boolean expired = oldest.lastAppendTimeMs < timeMs - EXPIRY_MS;
            if (!(idle && (expired || windowCount > MAX_IDLE_WINDOW_COUNT))) {
                return;
            }
            oldestFirst.remove();
            recordEviction(oldest);
        }
    }

    /** Evicts the producers whose last append is before {@code timedOutBeforeMs}. */
    void evictTimedOutProducers(long timedOutBeforeMs) {
        evictWhile(oldest -> oldest.lastAppendTimeMs < timedOutBeforeMs);
    }

    /**
     * The same, but only while the table is at its capacity. The entries do not tell a step of the clock from idle time, so each
     * replica decides by its node's clock.
     */
    public void evictAtCapacity(long timedOutBeforeMs) {
        evictWhile(oldest -> isAtCapacity() && oldest.lastAppendTimeMs < timedOutBeforeMs);
    }

    private void evictWhile(Predicate<Producer> condition) {
        for (Iterator<Producer> oldestFirst = producers.values().iterator(); oldestFirst.hasNext(); ) {
            Producer oldest = oldestFirst.next();
            if (!condition.test(oldest)) {
                return;
            }
            oldestFirst.remove();
            recordEviction(oldest);
        }
        newestProducer = null;
    }

    private void recordEviction(Producer producer) {
        evictedProducers.addProducer(producer.id);
        windowCount -= producer.windows.getWindowCount();
        offsetWindowCount -= producer.offsetWindowCount;
    }

    /** Every retry of the present windows is then an {@code OLD_DUPLICATE}. */
    void releaseOffsets() {
        for (Iterator<Producer> iterator = producers.values().iterator(); offsetWindowCount > 0; ) {
            Producer producer = iterator.next();
            if (producer.offsetWindowCount > 0) {
                producer.windows.forEachWindow(SequenceWindow::releaseOffsets);
                offsetWindowCount -= producer.offsetWindowCount;
                producer.offsetWindowCount = 0;
            }
        }
    }

    /** The heap of the producers that are not evicted. */
    long getSizeBytes() {
        return (long) PRODUCER_BYTES * producers.size()
                + (long) WINDOW_BYTES * windowCount
                + (long) OFFSET_BYTES * offsetWindowCount;
    }

    long getFilterBytes() {
        return evictedProducers.getSizeBytes();
    }

    public boolean isAtCapacity() {
        return windowCount + PRODUCER_WEIGHT * producers.size() >= CAPACITY;
    }

    private void addWindow(Producer producer, SequenceWindow window) {
        producer.windows.addWindow(window);
        windowCount++;
        if (window.keepsOffsets()) {
            producer.offsetWindowCount++;
            offsetWindowCount++;
        }
    }

    static ProducerTable readFrom(ByteBuf input, int formatVersion) {
        ProducerTable table = new ProducerTable();
        if (formatVersion >= 2) {
            table.evictedProducers = EvictedProducers.readFrom(input);
        }
        for (int count = input.readInt(); count > 0; count--) {
            Producer producer = table.markNewest(input.readLong());
            if (formatVersion >= 5) {
                producer.lastAppendTimeMs = input.readLong();
                for (int remaining = input.readInt(); remaining > 0; remaining--) {
                    table.addWindow(producer, SequenceWindow.readFrom(input, formatVersion));
                }
            } else {
                SequenceWindow window = SequenceWindow.readFrom(input, formatVersion);
                table.addWindow(producer, window);
                producer.lastAppendTimeMs = Math.max(producer.lastAppendTimeMs, window.getLastAppendTimeMs());
            }
        }
        return table;
    }

    void writeTo(ByteBuf output) {
        evictedProducers.writeTo(output);
        output.writeInt(producers.size());
        for (Producer producer : producers.values()) {
            output.writeLong(producer.id)
                    .writeLong(producer.lastAppendTimeMs)
                    .writeInt(producer.windows.getWindowCount());
            producer.windows.forEachWindow(window -> window.writeTo(output));
        }
    }
}
