package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import dev.gangway.protocol.log.LostOffsets;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.LongObjectHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * The partitions of a shard at the end of its log. Each gets an ordinal, a dense number, with its first batch. A batch is
 * decided once no fence can discard it.
 */
public final class PartitionTable {
    /** The ordinal of a partition without a batch. It is above all others, so every lookup treats it as empty. */
    public static final int NO_ORDINAL = Integer.MAX_VALUE;

    /** The topic id and the partition before each batch of an entry. */
    public static final int BATCH_PREFIX_BYTES = 2 * Integer.BYTES;

    private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;
    /** Modulo 2^64. */
    private static final long INVERSE_KEY_MULTIPLIER = 0xF1DE83E19937733DL;

    private final LongObjectHashMap<Integer> ordinalByKey = new LongObjectHashMap<>();
    private final IntObjectHashMap<TopicOrdinals> ordinalsByTopicId = new IntObjectHashMap<>(2);
    private int ordinalCount;
    private long[] keys = new long[0];
    private long[] nextOffsets = new long[0];
    private PartitionBounds decidedBounds = new PartitionBounds();

    private static final class TopicOrdinals {
        int[] ordinals = new int[0];
        int count;

        void addOrdinal(int ordinal) {
            if (count == ordinals.length) {
                ordinals = Arrays.copyOf(ordinals, Capacities.growCapacity(count, count));
            }
            ordinals[count++] = ordinal;
        }
    }

    static PartitionTable readFrom(ByteBuf input) {
        PartitionTable table = new PartitionTable();
        table.keys = Buffers.readLongs(input);
        table.nextOffsets = Buffers.readLongs(input);
        table.decidedBounds = PartitionBounds.readFrom(input);
        for (long key : table.keys) {
            table.addPartition(key);
        }
        return table;
    }

    void writeTo(ByteBuf output) {
        Buffers.writeLongs(output, ordinalCount, ordinal -> keys[ordinal]);
        Buffers.writeLongs(output, ordinalCount, this::getNextOffset);
        decidedBounds.writeTo(output);
    }

    /** An odd multiplier keeps keys unique, and spreads the partitions of consecutive topics over the hash table. */
    public static long toKey(int topicId, int partition) {
        return ((long) topicId << Integer.SIZE | partition) * KEY_MULTIPLIER;
    }

    /** The ordinals of the topic's partitions that have had a batch, in ascending order. */
    public int[] listOrdinals(int topicId) {
        TopicOrdinals topic = ordinalsByTopicId.get(topicId);
        return topic == null ? new int[0] : Arrays.copyOf(topic.ordinals, topic.count);
    }

    /** The largest timestamp in {@code bounds} of each topic that has had a batch. */
    public Map<Integer, Long> mapMaxTimestampsMs(PartitionBounds bounds) {
        Map<Integer, Long> timestampsMs = new TreeMap<>();
        ordinalsByTopicId.forEach((topicId, topic) -> timestampsMs.put(
                topicId,
                Arrays.stream(topic.ordinals, 0, topic.count)
                        .mapToLong(bounds::getMaxTimestampMs)
                        .reduce(Long.MIN_VALUE, Math::max)));
        return timestampsMs;
    }

    public int getPartition(int ordinal) {
        return (int) (keys[ordinal] * INVERSE_KEY_MULTIPLIER);
    }

    /** Returns the new ordinal. */
    private int addPartition(long key) {
        int ordinal = ordinalCount++;
        if (ordinal == keys.length) {
            keys = Arrays.copyOf(keys, Capacities.growCapacity(ordinal, ordinal));
            nextOffsets = Arrays.copyOf(nextOffsets, keys.length);
        }
        keys[ordinal] = key;
        ordinalByKey.put(key, Integer.valueOf(ordinal));
        int topicId = (int) ((key * INVERSE_KEY_MULTIPLIER) >> Integer.SIZE);
        ordinalsByTopicId.computeIfAbsent(topicId, id -> new TopicOrdinals()).addOrdinal(ordinal);
        return ordinal;
    }

    public int findOrdinal(int topicId, int partition) {
        Integer ordinal = ordinalByKey.get(toKey(topicId, partition));
        return ordinal == null ? NO_ORDINAL : ordinal;
    }

    public int getOrdinalCount() {
        return ordinalCount;
    }

    /** The offset that the partition's next batch gets, unless the shard's offset floor is above it. */
    public long getNextOffset(int ordinal) {
        return ordinal < nextOffsets.length ? nextOffsets[ordinal] : 0;
    }

    /** Consumes topic id, partition and record batch from {@code body}, whose index 0 is at {@code entryPosition}. */
    StoredBatch addBatch(ByteBuf body, long entryPosition) {
        int topicId = body.readInt();
        int partition = body.readInt();
        int ordinal = findOrdinal(topicId, partition);
        if (ordinal == NO_ORDINAL) {
            ordinal = addPartition(toKey(topicId, partition));
        }
        int index = body.readerIndex();
        int size = RecordBatches.getSize(body, index);
        body.skipBytes(size);
        long baseOffset = body.getLong(index + RecordBatches.BASE_OFFSET_OFFSET);
        if (!LostOffsets.canFollow(nextOffsets[ordinal], baseOffset)) {
            throw new IllegalStateException(
                    "baseOffset=" + baseOffset + " must equal nextOffset=" + nextOffsets[ordinal]);
        }
        nextOffsets[ordinal] = baseOffset + body.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1;
        long timestampMs = body.getLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET);
        return new StoredBatch(ordinal, entryPosition + index, size, baseOffset, nextOffsets[ordinal], timestampMs);
    }

    /** Returns the batch with its partition's largest timestamp, which makes the index searchable by time. */
    StoredBatch decideBatch(StoredBatch batch) {
        long maxTimestampMs = decidedBounds.getMaxTimestampMs(batch.ordinal());
        StoredBatch decided = batch.timestampMs() >= maxTimestampMs
                ? batch
                : new StoredBatch(
                        batch.ordinal(),
                        batch.position(),
                        batch.size(),
                        batch.baseOffset(),
                        batch.endOffset(),
                        maxTimestampMs);
        decidedBounds.addBatch(decided);
        return decided;
    }

    void discardUndecidedBatches() {
        Arrays.setAll(nextOffsets, decidedBounds::getEndOffset);
    }

    PartitionBounds copyDecidedBounds() {
        return decidedBounds.copyBounds();
    }
}
