package dev.gangway.protocol.control;

/** A node's session with whichever coordinator is active. It reconnects by itself. */
public interface CoordinatorSession {
    long HEARTBEAT_INTERVAL_MS = 100;

    /** In both directions, for a worker that holds no attempt. */
    long IDLE_HEARTBEAT_INTERVAL_MS = 1_000;

    /** Drops {@code message} while no connection is open; the node repeats what matters in {@code onConnect}. */
    void sendMessage(NodeMessage message);

    /** Runs on the session's event loop. */
    interface Listener {
        /** A new connection is open. The node sends its registration first. */
        void onConnect();

        /** Never receives {@code NotLeader} or {@code Probe}. */
        void onMessage(CoordinatorMessage message);
    }
}
