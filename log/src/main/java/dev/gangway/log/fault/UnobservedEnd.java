package dev.gangway.log.fault;

import org.jspecify.annotations.Nullable;

/**
 * The end of a peer's process during its silence. Times are monotonic.
 *
 * <p>A host that has kept its TCP state has closed the connections of that process, and retransmits that until each client has
 * it. So the silence ends like a network partition. But for a connection with unread data it sends one reset, which a partition
 * drops. So either a node has seen the close in time, or the process has run after the partition began.
 */
final class UnobservedEnd {
    /** After a partition, a witness of the close may reconnect this much later than the next process. */
    private static final long WITNESS_TIMEOUT_MS = 5_000;

    final long incarnation;

    private final @Nullable NetworkIdentity formerNetwork;
    private long silenceStartMs = Long.MIN_VALUE;
    private long deadlineMs = Long.MAX_VALUE;
    private boolean isSameNetwork;
    private boolean hasNoLostReset;

    /** {@code formerNetwork} is that of the peer's last answer. */
    UnobservedEnd(long incarnation, @Nullable NetworkIdentity formerNetwork) {
        this.incarnation = incarnation;
        this.formerNetwork = formerNetwork;
    }

    void recordSilence(long startMs) {
        silenceStartMs = Math.max(silenceStartMs, startMs);
    }

    long getSilenceStartMs() {
        return silenceStartMs;
    }

    void recordClose(long closedIncarnation) {
        hasNoLostReset |= closedIncarnation != 0 && closedIncarnation == incarnation;
    }

    /** Only the first answer counts. It is from the same process if a firewall has sent the refusals. */
    void recordAnswer(long answerIncarnation, @Nullable NetworkIdentity network, long nowMs) {
        if (deadlineMs == Long.MAX_VALUE) {
            isSameNetwork = network != null && network.isSameNetwork(formerNetwork);
            hasNoLostReset |= answerIncarnation == incarnation
                    || (network != null && network.hasRunInIsolationSince(formerNetwork));
            deadlineMs = isSameNetwork ? nowMs + WITNESS_TIMEOUT_MS : nowMs;
        }
    }

    boolean hasClosedConnections() {
        return isSameNetwork && hasNoLostReset;
    }

    boolean isDecided(long nowMs) {
        return hasClosedConnections() || nowMs >= deadlineMs;
    }
}
