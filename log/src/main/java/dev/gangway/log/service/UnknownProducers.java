package dev.gangway.log.service;

import dev.gangway.log.partition.ProducerTable.Verdict;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Decides where a producer starts whose first batch in a partition does not have sequence 0. It may have sent the
 * earlier ones to a deleted topic of the same name, and must then continue. Or an earlier one is still on its way, and
 * would fail permanently if this one were accepted first.
 *
 * <p>A client retries a partition's batches from the oldest unacknowledged one. So a batch is refused once, with a
 * retriable error, and accepted if it returns before any batch with a lower sequence.
 */
final class UnknownProducers {
    private static final int MAX_ENTRY_COUNT = 50_000;

    private final BooleanSupplier followsDeletedTopic;
    private final Map<Key, Integer> lowestRefusedSequences = new LinkedHashMap<>();

    private record Key(long producerId, int partition) {}

    /** Topic ids count from 1, so the topology shows whether an older topic was deleted, though not its name. */
    UnknownProducers(BooleanSupplier followsDeletedTopic) {
        this.followsDeletedTopic = followsDeletedTopic;
    }

    /** {@code UNKNOWN_PRODUCER} asks for a retry. */
    Verdict classifyBatch(int partition, ByteBuf batch) {
        if (!followsDeletedTopic.getAsBoolean()) {
            return Verdict.OUT_OF_ORDER;
        }
        Key key = new Key(batch.getLong(batch.readerIndex() + RecordBatches.PRODUCER_ID_OFFSET), partition);
        int sequence = batch.getInt(batch.readerIndex() + RecordBatches.BASE_SEQUENCE_OFFSET);
        if (lowestRefusedSequences.remove(key, sequence)) {
            return Verdict.NEXT;
        }
        lowestRefusedSequences.merge(key, sequence, Math::min);
        if (lowestRefusedSequences.size() > MAX_ENTRY_COUNT) {
            lowestRefusedSequences.remove(
                    lowestRefusedSequences.keySet().iterator().next());
        }
        return Verdict.UNKNOWN_PRODUCER;
    }

    /** The shard has refused batches unseen, one of which may precede a retry. */
    void forgetRefusals() {
        lowestRefusedSequences.clear();
    }
}
