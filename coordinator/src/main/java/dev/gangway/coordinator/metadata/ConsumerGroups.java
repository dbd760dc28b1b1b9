package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.control.GroupMembership;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed offsets and the memberships of the consumer groups in the {@link Metadata}. */
public final class ConsumerGroups {
    private final NavigableMap<String, GroupOffsets> offsetsByName = new TreeMap<>();
    private final GroupMemberships memberships = new GroupMemberships();

    /** Counted on demand, so that a clone of the metadata stays cheap. */
    private @Nullable Long offsetBytes;

    void restoreFrom(Snapshot snapshot) {
        snapshot.consumerGroups().forEach(group -> offsetsByName.put(group.name(), group));
        snapshot.groupMemberships().forEach(this::putMembership);
    }

    Map<String, GroupMembership> listMemberships() {
        return memberships.toSnapshot();
    }

    public Collection<GroupOffsets> listOffsets() {
        return Collections.unmodifiableCollection(offsetsByName.values());
    }

    public @Nullable GroupOffsets findOffsets(String name) {
        return offsetsByName.get(name);
    }

    /** The first {@code maxCount} groups after {@code previousName} that have offsets or members, in order. */
    public List<String> listGroupNames(String previousName, int maxCount) {
        return Stream.concat(
                        offsetsByName.tailMap(previousName, false).keySet().stream()
                                .limit(maxCount),
                        memberships.getGroupNames().stream().filter(name -> name.compareTo(previousName) > 0))
                .distinct()
                .sorted()
                .limit(maxCount)
                .toList();
    }

    public @Nullable GroupMembership findMembership(String name) {
        return memberships.findMembership(name);
    }

    long countOffsetBytes() {
        if (offsetBytes == null) {
            offsetBytes = offsetsByName.values().stream()
                    .mapToLong(GroupOffsets::estimateBytes)
                    .sum();
        }
        return offsetBytes;
    }

    long countMembershipBytes() {
        return memberships.getTotalBytes();
    }

    void commitOffsets(GroupOffsets update) {
        GroupOffsets current = offsetsByName.getOrDefault(update.name(), new GroupOffsets(update.name(), 0, List.of()));
        GroupOffsets merged = current.mergeOffsets(update);
        updateOffsetBytes(offsetsByName.put(update.name(), merged), merged);
    }

    void resetOffsets() {
        offsetsByName.replaceAll((name, group) -> group.resetOffsets());
    }

    void deleteOffsets(String name) {
        updateOffsetBytes(offsetsByName.remove(name), null);
    }

    private void updateOffsetBytes(@Nullable GroupOffsets removed, @Nullable GroupOffsets added) {
        if (offsetBytes != null) {
            offsetBytes +=
                    (added == null ? 0 : added.estimateBytes()) - (removed == null ? 0 : removed.estimateBytes());
        }
    }

    void putMembership(String name, GroupMembership membership) {
        memberships.putMembership(name, membership);
    }

    void removeTopic(int topicId) {
        offsetsByName.replaceAll((name, group) -> group.removeTopic(topicId));
        offsetsByName.values().removeIf(group -> group.offsets().isEmpty());
        offsetBytes = null;
    }
}
