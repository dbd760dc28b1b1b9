package dev.gangway.protocol.admin;

import dev.gangway.runtime.Address;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's report about itself. It is available while the cluster has no leader.
 *
 * @param leader whether this is the active coordinator
 * @param leaderId the node id of the active coordinator, if this one knows it
 * @param leaderAddress the HTTP address of {@code leaderId}
 * @param recoveryStatus why this coordinator is not yet a voter, such as the peers it waits for; null once it is
 */
public record CoordinatorStatus(
        String nodeId,
        boolean leader,
        @Nullable String leaderId,
        @Nullable Address leaderAddress,
        @Nullable String recoveryStatus) {}
