package dev.gangway.log.service;

import dev.gangway.log.partition.ProducerTable.Verdict;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides whether a gap before a batch is final. The missing batch may still be on its way, or may have been refused
 * retriably. Told {@code OUT_OF_ORDER_SEQUENCE_NUMBER} then, librdkafka starts a new epoch and repeats stored records.
 *
 * <p>A client retries a partition's batches from the oldest unacknowledged one. So a batch is refused once, with a
 * retriable error, and its gap is final if it returns before any batch with a lower sequence.
 */
final class SequenceGaps {
    private static final int MAX_ENTRY_COUNT = 50_000;

    private final Map<Key, Integer> lowestRefusedSequences = new LinkedHashMap<>();

    private record Key(long producerId, short producerEpoch, int partition) {}

    /** Returns whether the batch, with the table's {@code verdict}, must be refused retriably. */
    boolean requiresRetry(int partition, ByteBuf batch, Verdict verdict) {
        boolean followsGap = verdict == Verdict.OUT_OF_ORDER || verdict == Verdict.UNKNOWN_PRODUCER;
        if (!followsGap && lowestRefusedSequences.isEmpty()) {
            return false;
        }
        int index = batch.readerIndex();
        Key key = new Key(
                batch.getLong(index + RecordBatches.PRODUCER_ID_OFFSET),
                batch.getShort(index + RecordBatches.PRODUCER_EPOCH_OFFSET),
                partition);
        if (!followsGap) {
            lowestRefusedSequences.remove(key);
            return false;
        }
        int sequence = batch.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET);
        if (lowestRefusedSequences.remove(key, sequence)) {
            return false;
        }
        lowestRefusedSequences.merge(key, sequence, Math::min);
        if (lowestRefusedSequences.size() > MAX_ENTRY_COUNT) {
            lowestRefusedSequences.remove(
                    lowestRefusedSequences.keySet().iterator().next());
        }
        return true;
    }

    /** The shard has refused batches unseen, one of which may precede a retry. */
    void forgetRefusals() {
        lowestRefusedSequences.clear();
    }
}
