package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.control.ConsumerOffset;
import io.netty.buffer.ByteBufUtil;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The committed offsets of one consumer group, ordered by topic id and partition. */
public record GroupOffsets(String name, long commitTimeMs, List<ConsumerOffset> offsets) {
    private static final int BYTES_PER_GROUP = 512;
    private static final int BYTES_PER_OFFSET = 48;
    private static final Comparator<ConsumerOffset> BY_PARTITION =
            Comparator.comparingInt(ConsumerOffset::topicId).thenComparingInt(ConsumerOffset::partition);

    /** The offsets of {@code update} replace those of the same partitions. */
    public GroupOffsets mergeOffsets(GroupOffsets update) {
        Set<ConsumerOffset> merged = new TreeSet<>(BY_PARTITION);
        merged.addAll(update.offsets);
        merged.addAll(offsets);
        return new GroupOffsets(name, update.commitTimeMs, List.copyOf(merged));
    }

    public boolean isRewoundBy(GroupOffsets update) {
        return update.offsets.stream().anyMatch(offset -> {
            int index = Collections.binarySearch(offsets, offset, BY_PARTITION);
            return index >= 0 && offset.offset() < offsets.get(index).offset();
        });
    }

    /** What the group counts towards {@link SizeLimits#MAX_OFFSET_BYTES}. */
    long estimateBytes() {
        return BYTES_PER_GROUP
                + offsets.stream()
                        .mapToLong(offset -> BYTES_PER_OFFSET + ByteBufUtil.utf8Bytes(offset.metadata()))
                        .sum();
    }

    GroupOffsets resetOffsets() {
        return new GroupOffsets(
                name,
                commitTimeMs,
                offsets.stream()
                        .map(offset -> new ConsumerOffset(offset.topicId(), offset.partition(), 0, offset.metadata()))
                        .toList());
    }

    GroupOffsets removeTopic(int topicId) {
        return new GroupOffsets(
                name,
                commitTimeMs,
                offsets.stream().filter(offset -> offset.topicId() != topicId).toList());
    }
}
