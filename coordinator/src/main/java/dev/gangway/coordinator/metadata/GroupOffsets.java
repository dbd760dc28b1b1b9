package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.control.ConsumerOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The committed offsets of one consumer group, ordered by topic id and partition. */
public record GroupOffsets(String name, long commitTimeMs, List<ConsumerOffset> offsets) {
    /** The offsets of {@code update} replace those of the same partitions. */
    public GroupOffsets mergeOffsets(GroupOffsets update) {
        Set<ConsumerOffset> merged = new TreeSet<>(
                Comparator.comparingInt(ConsumerOffset::topicId).thenComparingInt(ConsumerOffset::partition));
        merged.addAll(update.offsets);
        merged.addAll(offsets);
        return new GroupOffsets(name, update.commitTimeMs, List.copyOf(merged));
    }

    GroupOffsets removeTopic(int topicId) {
        return new GroupOffsets(
                name,
                commitTimeMs,
                offsets.stream().filter(offset -> offset.topicId() != topicId).toList());
    }
}
