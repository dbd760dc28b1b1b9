package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the nodes that register with a follower to the active coordinator.
 *
 * <p>A node that returns at once has not found that coordinator, so an election is probably under way. The answers are then
 * delayed until another coordinator is active. Otherwise every node would poll all coordinators with new connections,
 * which slows the election, and would be up to one round of polls late.
 */
public final class NodeRedirector {
    /** Below the time after which a node leaves a silent coordinator. This one may be isolated from the next leader. */
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long RETURN_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_TRACKED_NODE_COUNT = 4096;

    private final EventLoop loop;
    private final Supplier<@Nullable Address> leaderAddress;
    private final Set<String> redirectedNodeIds = new HashSet<>();
    private final List<NodeConnection> delayedConnections = new ArrayList<>();
    private EventLoop.@Nullable Timer delayTimer;
    private @Nullable Address announcedAddress;

    /** {@code leaderAddress} returns the address of the active coordinator, which may be this one, or null. */
    public NodeRedirector(EventLoop loop, Supplier<@Nullable Address> leaderAddress) {
        this.loop = loop;
        this.leaderAddress = leaderAddress;
    }

    public void redirectNode(NodeConnection connection, NodeMessage.Registration registration) {
        if (redirectedNodeIds.isEmpty()) {
            loop.schedule(RETURN_PERIOD_NS, redirectedNodeIds::clear);
        }
        boolean returned =
                redirectedNodeIds.size() < MAX_TRACKED_NODE_COUNT && !redirectedNodeIds.add(registration.nodeId());
        if (!returned && delayTimer == null) {
            connection.redirect(leaderAddress.get());
            return;
        }
        connection.ignoreMessages();
        delayedConnections.add(connection);
        if (delayTimer == null) {
            delayTimer = loop.schedule(MAX_DELAY_NS, this::redirectDelayedNodes);
        }
    }

    public void handleLeaderChange() {
        Address address = leaderAddress.get();
        if (address != null && !Objects.equals(address, announcedAddress)) {
            redirectedNodeIds.clear();
            redirectDelayedNodes();
        }
        announcedAddress = address;
    }

    private void redirectDelayedNodes() {
        if (delayTimer != null) {
            delayTimer.cancel();
            delayTimer = null;
        }
        delayedConnections.forEach(connection -> connection.redirect(leaderAddress.get()));
        delayedConnections.clear();
    }
}
