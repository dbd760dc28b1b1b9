package dev.gangway.log.replication;

/** How a peer's host has shown that the peer's process has ended. */
public enum PeerEnd {
    /** A connection with pings has closed. A host that has rebooted answers a ping in the same way. */
    RESET,

    /** The {@link IdleConnection} has closed too, so the host has closed the connections of that process. */
    CONFIRMED_CLOSE,

    REFUSAL
}
