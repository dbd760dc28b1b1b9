package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.control.GroupMembership;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The memberships of the consumer groups that have members. */
final class GroupMemberships {
    private static final long BYTES_PER_GROUP = 256;
    private static final long BYTES_PER_MEMBER = 128;

    /** From the oldest to the newest. */
    private final Map<String, GroupMembership> memberships = new LinkedHashMap<>();

    private long totalBytes;

    @Nullable
    GroupMembership findMembership(String group) {
        return memberships.get(group);
    }

    Set<String> getGroupNames() {
        return memberships.keySet();
    }

    void putMembership(String group, GroupMembership membership) {
        GroupMembership replaced = memberships.remove(group);
        totalBytes -= replaced == null ? 0 : estimateBytes(replaced);
        if (!membership.members().isEmpty()) {
            memberships.put(group, membership);
            totalBytes += estimateBytes(membership);
        }
        // Only in the log of release 0.4.0 or earlier, which evicted instead of refusing.
        Iterator<GroupMembership> oldest = memberships.values().iterator();
        while (totalBytes > SizeLimits.MAX_MEMBERSHIP_BYTES) {
            totalBytes -= estimateBytes(oldest.next());
            oldest.remove();
        }
    }

    Map<String, GroupMembership> toSnapshot() {
        return new LinkedHashMap<>(memberships);
    }

    long getTotalBytes() {
        return totalBytes;
    }

    static long estimateBytes(GroupMembership membership) {
        if (membership.members().isEmpty()) {
            return 0;
        }
        long size = BYTES_PER_GROUP
                + membership.protocolType().length()
                + membership.protocolName().length();
        for (GroupMembership.Member member : membership.members()) {
            size += BYTES_PER_MEMBER
                    + member.clientId().length()
                    + Objects.toString(member.instanceId(), "").length()
                    + member.protocols().stream()
                            .mapToLong(protocol -> protocol.name().length() + protocol.subscription().length)
                            .sum()
                    + member.assignment().length;
        }
        return size;
    }
}
