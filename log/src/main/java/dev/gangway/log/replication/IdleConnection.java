package dev.gangway.log.replication;

import dev.gangway.runtime.Address;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection to an unresponsive peer on which nothing is sent. A host that has lost its TCP state sends a reset only in answer to
 * a segment, so this connection closes when the peer's process is killed, but not when its host reboots.
 *
 * <p>A live process may close it too, as after the timeout of a TLS handshake. So the close counts only together with the end of the
 * connection that carries the pings, in either order.
 */
final class IdleConnection {
    /** Allows for retransmissions between the two closes. */
    private static final long MAX_CLOSE_GAP_MS = 1_000;

    private static final long NONE = Long.MIN_VALUE;

    private final LocalNode node;
    private final Consumer<PeerEnd> endListener;
    private @Nullable Runnable closeAction;
    private long closeNs = NONE;
    private long pingResetNs = NONE;

    IdleConnection(LocalNode node, Consumer<PeerEnd> endListener) {
        this.node = node;
        this.endListener = endListener;
    }

    void maintainConnection(Address address) {
        if (closeAction == null) {
            closeAction = node.getEnvironment().network().watchAddress(address, this::handleEnd);
        }
    }

    void closeConnection() {
        if (closeAction != null) {
            closeAction.run();
            closeAction = null;
        }
        closeNs = NONE;
        pingResetNs = NONE;
    }

    /** Reports the end of the connection that carries the pings. */
    void handlePingEnd(boolean isRefusal) {
        boolean isConfirmed = isRecent(closeNs);
        if (isConfirmed || isRefusal) {
            closeConnection();
        } else {
            pingResetNs = node.getNanoTime();
            endListener.accept(PeerEnd.RESET);
        }
        if (isConfirmed) {
            endListener.accept(PeerEnd.CONFIRMED_CLOSE);
        }
        if (isRefusal) {
            endListener.accept(PeerEnd.REFUSAL);
        }
    }

    private void handleEnd(boolean wasEstablished) {
        closeAction = null;
        if (wasEstablished) {
            closeNs = node.getNanoTime();
            if (isRecent(pingResetNs)) {
                handlePingEnd(false);
            }
        }
    }

    private boolean isRecent(long timeNs) {
        return timeNs != NONE && node.getElapsedMs(timeNs) <= MAX_CLOSE_GAP_MS;
    }
}
