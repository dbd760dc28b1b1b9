package dev.gangway.log.input;

import dev.gangway.log.memory.MemoryPool;
import dev.gangway.log.partition.ProducerTable.Verdict;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides whether a gap before a batch is final. The missing batch may still be on its way, or may have been refused
 * retriably. Told {@code OUT_OF_ORDER_SEQUENCE_NUMBER} then, librdkafka starts a new epoch and repeats stored records.
 * If the batch is appended instead, it reports the missing one as delivered.
 *
 * <p>A client retries a partition's batches from the oldest unacknowledged one. So a batch is refused once, with a
 * retriable error, and its gap is final if it returns before any batch with a lower sequence. A copy on another
 * connection is no such retry: its client may have sent it after a timeout, without having seen the refusal.
 */
public final class MissingSequences {
    private static final int MAX_ENTRY_COUNT = 50_000;

    /** The heap for a key, its refusal and its entry in a map. */
    private static final int ENTRY_BYTES = 112;

    /** The longest default delivery timeout of stock clients, and their default maximum age of metadata. */
    private static final long RETRY_PERIOD_NS = TimeUnit.MINUTES.toNanos(5);

    private final LongSupplier nanoClock;
    private final Map<Key, Refusal> lowestRefusedSequences = new LinkedHashMap<>();

    /** The partitions in which a producer has had no batch accepted since a final gap. */
    private final Set<Key> finalGaps = new LinkedHashSet<>();

    /** The last refusal for another cause than a gap. Until the term began, every batch was refused. */
    private long lastRefusalNs;

    private record Key(long producerId, short producerEpoch, int partition) {}

    private record Refusal(long connectionId, int sequence) {}

    MissingSequences(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastRefusalNs = nanoClock.getAsLong();
    }

    /** Returns whether the batch, with the table's {@code verdict}, must be refused retriably. */
    boolean requiresRetry(long connectionId, int partition, ByteBuf batch, Verdict verdict) {
        if (verdict == Verdict.TABLE_FULL) {
            lastRefusalNs = nanoClock.getAsLong();
        }
        boolean followsGap = verdict == Verdict.OUT_OF_ORDER
                || verdict == Verdict.UNKNOWN_PRODUCER
                || verdict == Verdict.EVICTED_PRODUCER;
        if (!followsGap && lowestRefusedSequences.isEmpty() && finalGaps.isEmpty()) {
            return false;
        }
        Key key = createKey(partition, batch);
        if (!followsGap || (verdict == Verdict.EVICTED_PRODUCER && !mayFollowRefusal(key))) {
            lowestRefusedSequences.remove(key);
            finalGaps.remove(key);
            return false;
        }
        Refusal refusal =
                new Refusal(connectionId, batch.getInt(batch.readerIndex() + RecordBatches.BASE_SEQUENCE_OFFSET));
        if (lowestRefusedSequences.remove(key, refusal)) {
            finalGaps.add(key);
            limitCount(finalGaps);
            return false;
        }
        lowestRefusedSequences.merge(
                key, refusal, (lowest, latest) -> lowest.sequence < latest.sequence ? lowest : latest);
        limitCount(lowestRefusedSequences.keySet());
        return true;
    }

    /** Otherwise an evicted producer continues at once, since its retry would delay results. */
    private boolean mayFollowRefusal(Key key) {
        return nanoClock.getAsLong() - lastRefusalNs < RETRY_PERIOD_NS || lowestRefusedSequences.containsKey(key);
    }

    /** Whether the batch follows a gap that was already final, so that its retry will not be appended either. */
    boolean followsFinalGap(int partition, ByteBuf batch) {
        return finalGaps.contains(createKey(partition, batch));
    }

    private static Key createKey(int partition, ByteBuf batch) {
        int index = batch.readerIndex();
        return new Key(
                batch.getLong(index + RecordBatches.PRODUCER_ID_OFFSET),
                batch.getShort(index + RecordBatches.PRODUCER_EPOCH_OFFSET),
                partition);
    }

    private void limitCount(Set<Key> keys) {
        if (keys.size() > MAX_ENTRY_COUNT) {
            removeOldest(keys);
        }
    }

    /** A forgotten batch is refused again, even if its producer was evicted. */
    private void removeOldest(Set<Key> keys) {
        lastRefusalNs = nanoClock.getAsLong();
        keys.remove(keys.iterator().next());
    }

    /** Records the size in {@code account}, and forgets the oldest entries while that is full. */
    void limitMemory(MemoryPool.Account account) {
        account.setBytes(getSizeBytes());
        while (account.isFull()) {
            removeOldest(
                    finalGaps.size() >= lowestRefusedSequences.size() ? finalGaps : lowestRefusedSequences.keySet());
            account.setBytes(getSizeBytes());
        }
    }

    private long getSizeBytes() {
        return (long) ENTRY_BYTES * (lowestRefusedSequences.size() + finalGaps.size());
    }

    /** Keeps the refusals of other connections, so that a stream of invalid batches blocks no other producer. */
    public void forgetRefusals(long connectionId, int partition) {
        lastRefusalNs = nanoClock.getAsLong();
        lowestRefusedSequences
                .entrySet()
                .removeIf(entry ->
                        entry.getKey().partition == partition && entry.getValue().connectionId == connectionId);
    }

    /** The shard has refused batches unseen, one of which may precede a retry. */
    public void forgetRefusals() {
        lastRefusalNs = nanoClock.getAsLong();
        lowestRefusedSequences.clear();
    }
}
