package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the nodes that are connected to a follower to the active coordinator.
 *
 * <p>An election is probably under way if no leader is known, or if a node returns at once from the known one. Answers
 * are then delayed until another coordinator is active, and if that is this one, the nodes keep their connections.
 * Otherwise every node would poll all coordinators with new connections, which slows the election.
 */
public final class NodeRedirector {
    /**
     * About one election. This coordinator may be isolated from the next leader, so the nodes must then try another.
     */
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long RETURN_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_TRACKED_NODE_COUNT = 4096;

    private final String nodeId;
    private final Environment environment;
    private final EventLoop loop;
    private final Supplier<@Nullable Address> leaderAddress;
    private final Set<String> redirectedNodeIds = new TreeSet<>();
    private final List<NodeConnection> delayedConnections = new ArrayList<>();
    private EventLoop.@Nullable Timer delayTimer;

    /** {@code leaderAddress} returns the address of another coordinator that is active, or null. */
    public NodeRedirector(String nodeId, Environment environment, Supplier<@Nullable Address> leaderAddress) {
        this.nodeId = nodeId;
        this.environment = environment;
        loop = environment.loop();
        this.leaderAddress = leaderAddress;
    }

    public void redirectNode(NodeConnection connection, NodeMessage.Registration registration) {
        if (redirectedNodeIds.isEmpty()) {
            loop.scheduleTask(RETURN_PERIOD_NS, this::reportRedirects);
        }
        boolean returned =
                redirectedNodeIds.size() < MAX_TRACKED_NODE_COUNT && !redirectedNodeIds.add(registration.nodeId());
        if (returned || delayTimer != null || leaderAddress.get() == null) {
            connection.deferRegistration(registration);
            delayAnswer(connection);
        } else {
            connection.redirectToLeader(leaderAddress.get());
        }
    }

    /** Takes over the connection of a session whose term has ended. */
    public void redirectSession(NodeConnection connection) {
        connection.ignoreMessages();
        if (leaderAddress.get() == null) {
            delayAnswer(connection);
        } else {
            connection.redirectToLeader(leaderAddress.get());
        }
    }

    /** {@code active} is whether this coordinator is the new leader. */
    public void handleLeaderChange(boolean active) {
        if (active || leaderAddress.get() != null) {
            redirectedNodeIds.clear();
            answerDelayedNodes(active);
        }
    }

    /** The leader learns which nodes run, in case that they cannot reach it. */
    private void reportRedirects() {
        Address address = leaderAddress.get();
        if (address != null && !redirectedNodeIds.isEmpty()) {
            RedirectReporter.sendReport(
                    environment, address, new NodeMessage.RedirectReport(nodeId, List.copyOf(redirectedNodeIds)));
        }
        redirectedNodeIds.clear();
    }

    private void delayAnswer(NodeConnection connection) {
        delayedConnections.add(connection);
        if (delayTimer == null) {
            delayTimer = loop.scheduleTask(MAX_DELAY_NS, () -> answerDelayedNodes(false));
        }
    }

    private void answerDelayedNodes(boolean active) {
        if (delayTimer != null) {
            delayTimer.cancel();
            delayTimer = null;
        }
        for (NodeConnection connection : delayedConnections) {
            if (!active || !connection.resumeRegistration()) {
                connection.redirectToLeader(leaderAddress.get());
            }
        }
        delayedConnections.clear();
    }
}
