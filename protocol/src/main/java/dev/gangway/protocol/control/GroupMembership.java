package dev.gangway.protocol.control;

import java.util.List;

/**
 * The last completed rebalance of a consumer group. With it another log node continues the group without a rebalance,
 * in which the members would lose their uncommitted positions.
 *
 * @param members empty once the last member has left; the first is the leader
 */
public record GroupMembership(int generation, String protocolType, String protocolName, List<Member> members) {
    /** The subscription and the assignment are opaque to the cluster. */
    public record Member(
            String id,
            String clientId,
            int sessionTimeoutMs,
            int rebalanceTimeoutMs,
            byte[] subscription,
            byte[] assignment) {}
}
