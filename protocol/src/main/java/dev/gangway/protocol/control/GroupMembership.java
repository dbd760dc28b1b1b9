package dev.gangway.protocol.control;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last completed rebalance of a consumer group. With it another log node continues the group without a rebalance,
 * in which the members would lose their uncommitted positions.
 *
 * @param members empty once the last member has left; the first is the leader
 */
public record GroupMembership(int generation, String protocolType, String protocolName, List<Member> members) {
    /** The form that a cluster of version 7 can store. */
    public GroupMembership removeHosts() {
        return new GroupMembership(
                generation,
                protocolType,
                protocolName,
                members.stream().map(Member::removeHost).toList());
    }

    /** Null unless a member has {@code instanceId} and another id than {@code newId}. */
    public @Nullable GroupMembership replaceStaticId(@Nullable String instanceId, String newId) {
        List<Member> replaced = members.stream()
                .map(old -> instanceId == null || !instanceId.equals(old.instanceId)
                        ? old
                        : new Member(
                                newId,
                                instanceId,
                                old.clientId,
                                old.sessionTimeoutMs,
                                old.rebalanceTimeoutMs,
                                old.protocols,
                                old.assignment,
                                old.clientHost))
                .toList();
        return replaced.equals(members) ? null : new GroupMembership(generation, protocolType, protocolName, replaced);
    }

    /**
     * The subscriptions and the assignment are opaque to the cluster.
     *
     * @param instanceId null unless the member is static
     * @param protocols all that the member supports, in its order of preference
     */
    public record Member(
            String id,
            @Nullable String instanceId,
            String clientId,
            int sessionTimeoutMs,
            int rebalanceTimeoutMs,
            List<Protocol> protocols,
            byte[] assignment,
            @Since(VersionRange.VERSION_8) @Nullable String clientHost) {
        Member removeHost() {
            return new Member(
                    id, instanceId, clientId, sessionTimeoutMs, rebalanceTimeoutMs, protocols, assignment, null);
        }

        /** Empty if the member does not support {@code protocolName}. */
        public byte[] getSubscription(String protocolName) {
            return protocols.stream()
                    .filter(protocol -> protocol.name().equals(protocolName))
                    .map(Protocol::subscription)
                    .findFirst()
                    .orElse(new byte[0]);
        }
    }

    /** For a consumer, an assignor. */
    public record Protocol(String name, byte[] subscription) {}
}
