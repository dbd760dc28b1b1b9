package dev.gangway.peers;

import com.hazelcast.jet.core.Watermark;

/** Emits the first copy of each event id, and its card and merchant counts. Drops a late first copy. */
final class DeduplicationProcessor extends PartitionedProcessor<EventIdSet> {
    static final int CARD_ORDINAL = 1;
    static final int MERCHANT_ORDINAL = 2;

    private final SlideCombiner merchantCombiner = new SlideCombiner((key, windowEnd, count) ->
            enqueueItem(MERCHANT_ORDINAL, PartialCount.createCount(key, windowEnd, count)));
    private long currentWatermark;

    DeduplicationProcessor(int topicPartitionCount, boolean useChangelog) {
        super(topicPartitionCount, useChangelog);
    }

    @Override
    EventIdSet createState(int partition, StateLog log) {
        return new EventIdSet(partition, log);
    }

    @Override
    void processItem(Object item) {
        byte[] value = (byte[]) item;
        Authorization event = Authorization.decodeAvro(value);
        EventIdSet ids = getState(JetJob.computePartition(value, partitionCount));
        if (ids.containsId(event.idHigh(), event.idLow())) {
            return;
        }
        if (event.eventTime() < currentWatermark) {
            reportLateItem();
            return;
        }
        ids.addId(event.idHigh(), event.idLow(), event.eventTime());
        enqueueRow(JobDefinition.UNIQUE_TOPIC, ids, value);
        enqueueItem(CARD_ORDINAL, PartialCount.createCount(
                event.cardId(), JobDefinition.computeWindowEnd(event.eventTime(), JobDefinition.CARD_SLIDE_MS), 1));
        merchantCombiner.addEvent(event.merchantId(),
                JobDefinition.computeWindowEnd(event.eventTime(), JobDefinition.MERCHANT_SLIDE_MS));
    }

    @Override
    public boolean tryProcessWatermark(Watermark watermark) {
        long timestamp = watermark.timestamp();
        if (timestamp > currentWatermark) {
            enqueueItem(CARD_ORDINAL, watermark);
            // The merchant stage receives only the watermarks that close one of its slides.
            if (timestamp / JobDefinition.MERCHANT_SLIDE_MS > currentWatermark / JobDefinition.MERCHANT_SLIDE_MS) {
                merchantCombiner.flushEntries();
                enqueueItem(MERCHANT_ORDINAL, watermark);
                ownedStates.forEach(ids -> ids.removeIdsBefore(timestamp - JobDefinition.RETENTION_MS));
            }
            currentWatermark = timestamp;
        }
        return drainOutput();
    }

    @Override
    void flushBeforeSnapshot() {
        merchantCombiner.flushEntries();
    }
}
