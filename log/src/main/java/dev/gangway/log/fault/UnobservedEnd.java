package dev.gangway.log.fault;

import dev.gangway.log.replication.NodeReport;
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
    private long recentBootMs = Long.MAX_VALUE;
    private boolean isSameProcess;
    private boolean isSameNetwork;
    private boolean hasNoLostReset;

    /** {@code formerNetwork} is that of the peer's last answer, and {@code incarnation} is 0 without one. */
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

    /**
     * If this node never saw the process, the silence began at this node's start. The failure preceded that and the host's
     * boot, so only the request timeout counts from them. The nodes that know the failure's time await later requests.
     */
    long computeWaitOriginMs() {
        return incarnation != 0
                ? silenceStartMs
                : Math.min(silenceStartMs, recentBootMs) - ProducerRoster.NEXT_SEND_WAIT_MS;
    }

    void recordClose(long closedIncarnation) {
        hasNoLostReset |= closedIncarnation != 0 && closedIncarnation == incarnation;
    }

    /** Only the first answer counts. No process has ended if a firewall has sent the refusals, or if the peer was slow to start. */
    void recordAnswer(NodeReport report, @Nullable NetworkIdentity network, long nowMs) {
        if (deadlineMs == Long.MAX_VALUE) {
            if (report.hostUptimeMs() < FaultDetector.FAILOVER_TIMEOUT_MS) {
                recentBootMs = nowMs - report.hostUptimeMs();
            }
            isSameNetwork = network != null && network.isSameNetwork(formerNetwork);
            isSameProcess = incarnation == 0
                    ? nowMs - report.ageMs() - silenceStartMs <= PeerPresence.RECONNECT_THRESHOLD_MS
                    : report.incarnation() == incarnation;
            hasNoLostReset |= network != null && network.hasRunInIsolationSince(formerNetwork);
            deadlineMs = isSameNetwork ? nowMs + WITNESS_TIMEOUT_MS : nowMs;
        }
    }

    /** Whether every client gets an answer or a close from the peer's host. */
    boolean reachesClients() {
        return isSameProcess || (isSameNetwork && hasNoLostReset);
    }

    boolean isDecided(long nowMs) {
        return reachesClients() || nowMs >= deadlineMs;
    }
}
