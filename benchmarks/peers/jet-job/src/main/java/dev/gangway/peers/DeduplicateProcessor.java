package dev.gangway.peers;

import com.hazelcast.jet.Traverser;
import com.hazelcast.jet.Traversers;
import com.hazelcast.jet.core.Watermark;
import java.util.stream.Stream;

/** Emits the first copy of each event id, and its counts as {key, windowEnd, count}. Drops late records. */
final class DeduplicateProcessor extends KeyedProcessor {
    static final int CARD_ORDINAL = 1;
    static final int MERCHANT_ORDINAL = 2;
    /** Many small tables keep each resize and each snapshot chunk short. */
    private static final int TABLE_COUNT = 8192;

    private final IdTable[] tables = Stream.generate(IdTable::new).limit(TABLE_COUNT).toArray(IdTable[]::new);
    private final SlideCombiner merchantCombiner = new SlideCombiner(
            (key, windowEnd, count) -> enqueueItem(MERCHANT_ORDINAL, new long[] {key, windowEnd, count}));
    private long watermark;

    DeduplicateProcessor() {
        super(3);
    }

    @Override
    void processItem(Object item) {
        byte[] value = (byte[]) item;
        Authorization event = Authorization.decodeAvro(value);
        if (event.eventTime() < watermark || !addId(event.idHigh(), event.idLow(), event.eventTime())) {
            return;
        }
        enqueueRow(JobDefinition.UNIQUE_TOPIC, value);
        long cardWindowEnd = JobDefinition.computeWindowEnd(event.eventTime(), JobDefinition.CARD_SLIDE_MS);
        enqueueItem(CARD_ORDINAL, new long[] {event.cardId(), cardWindowEnd, 1});
        merchantCombiner.addEvent(
                event.merchantId(), JobDefinition.computeWindowEnd(event.eventTime(), JobDefinition.MERCHANT_SLIDE_MS));
    }

    @Override
    public boolean tryProcessWatermark(Watermark next) {
        if (next.timestamp() / JobDefinition.MERCHANT_SLIDE_MS > watermark / JobDefinition.MERCHANT_SLIDE_MS) {
            merchantCombiner.flushEntries();
        }
        watermark = next.timestamp();
        return drainOutput() && tryEmit(next);
    }

    @Override
    Traverser<long[]> traverseChunks() {
        merchantCombiner.flushEntries();
        return Traversers.traverseArray(tables)
                .map(table -> table.copyEntries(watermark - JobDefinition.RETENTION_MS))
                .filter(chunk -> chunk.length > 0);
    }

    @Override
    void restoreChunk(long[] chunk) {
        for (int offset = 0; offset < chunk.length; offset += IdTable.ENTRY_LENGTH) {
            if (isOwned(chunk[offset])) {
                addId(chunk[offset], chunk[offset + 1], chunk[offset + 2]);
            }
        }
    }

    private boolean addId(long idHigh, long idLow, long eventTime) {
        return tables[Long.hashCode(idHigh) & TABLE_COUNT - 1]
                .addId(idHigh, idLow, eventTime, watermark - JobDefinition.RETENTION_MS);
    }
}
