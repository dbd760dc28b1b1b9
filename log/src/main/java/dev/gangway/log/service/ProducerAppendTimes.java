package dev.gangway.log.service;

import dev.gangway.protocol.cluster.TopicInfo;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** When each producer last appended to each partition of one input shard, and on which connection. Not replicated. */
final class ProducerAppendTimes {
    private static final long ALL_PARTITIONS_PERIOD_MS = 200;
    private static final long IDLE_TIMEOUT_MS = 60_000;
    private static final int MAX_PRODUCER_COUNT = 10_000;

    private final int firstPartition;
    private final int partitionCount;

    /** In the order of the last append. */
    private final Map<Long, Producer> producers = new LinkedHashMap<>(16, 0.75f, true);

    private static final class Producer {
        final long[] appendTimesMs;

        /** A lower bound of {@link #appendTimesMs}, so that most batches need no scan. */
        long oldestAppendMs;

        long lastAppendMs;
        long connectionId;

        Producer(int partitionCount) {
            appendTimesMs = new long[partitionCount];
        }
    }

    ProducerAppendTimes(TopicInfo topic, int shardId) {
        int[] partitions = IntStream.range(0, topic.partitionCount())
                .filter(partition -> topic.findShardId(partition) == shardId)
                .toArray();
        firstPartition = partitions.length == 0 ? 0 : partitions[0];
        partitionCount = partitions.length;
    }

    /** Returns whether the producer has recently appended to every partition of the shard. */
    boolean recordAppend(long producerId, long connectionId, int partition, long timeMs) {
        Producer producer = producers.computeIfAbsent(producerId, id -> new Producer(partitionCount));
        producer.appendTimesMs[partition - firstPartition] = timeMs;
        producer.lastAppendMs = timeMs;
        producer.connectionId = connectionId;
        if (timeMs - producer.oldestAppendMs > ALL_PARTITIONS_PERIOD_MS) {
            long oldestMs = timeMs;
            for (long appendTimeMs : producer.appendTimesMs) {
                if (timeMs - appendTimeMs > ALL_PARTITIONS_PERIOD_MS) {
                    return false;
                }
                oldestMs = Math.min(oldestMs, appendTimeMs);
            }
            producer.oldestAppendMs = oldestMs;
        }
        return true;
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
