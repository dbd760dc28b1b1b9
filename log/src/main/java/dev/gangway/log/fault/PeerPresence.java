package dev.gangway.log.fault;

import dev.gangway.log.replication.NodeReport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this node observes of another log node on its own connection. Times are running times. */
final class PeerPresence {
    /** Several pings, so that scheduling jitter is no silence. */
    static final long SILENCE_THRESHOLD_MS = 300;

    /** After a shorter interruption, TCP and the clients retry within {@code retry_timeout}. */
    static final long RECONNECT_THRESHOLD_MS = 2_000;

    final String id;

    /** What all nodes together observe. */
    final PeerReachability silence;

    /** The peer's last {@link ProducerRoster}s, and the monotonic time of their arrival. */
    final Map<Integer, NodeReport.Roster> rostersByTopicId = new HashMap<>();

    long rosterTimeMs = Long.MIN_VALUE;

    /** The monotonic time since which its host is known to be up: the start of its process, or else its first refusal. */
    long hostUpSinceMs = Long.MAX_VALUE;

    @Nullable
    UnobservedEnd unobservedEnd;

    /** That of the last answer. */
    @Nullable
    NetworkIdentity network;

    private long lastAnswerMs;
    private long incarnation;
    private boolean ended;
    private long endTimeMs;
    private boolean endContradicted;

    PeerPresence(String id, PauseDetector clock) {
        this.id = id;
        silence = new PeerReachability(clock);
        lastAnswerMs = clock.getRunningTimeMs();
    }

    void recordAnswer(NodeReport report, long nowMs) {
        lastAnswerMs = nowMs;
        incarnation = report.incarnation();
        ended = false;
        endContradicted = false;
    }

    void recordRelayedAnswer() {
        endContradicted = ended;
    }

    /** Whether the peer has answered another node since it ended for this one, so that a firewall may send the refusals. */
    boolean isEndContradicted() {
        return endContradicted;
    }

    boolean isSameProcess(NodeReport report) {
        return report.incarnation() == incarnation;
    }

    /** The node's host has closed or refused a connection. */
    void recordEnd(long nowMs) {
        endTimeMs = ended ? endTimeMs : nowMs;
        ended = true;
    }

    /** Only recently, since a firewall may refuse connections to a node that others report as available. */
    boolean hasJustEnded(long nowMs) {
        return hasEndedWithin(2 * SILENCE_THRESHOLD_MS, nowMs);
    }

    boolean hasEndedWithin(long durationMs, long nowMs) {
        return ended && nowMs - endTimeMs <= durationMs;
    }

    boolean isAnswering(long nowMs) {
        return hasAnsweredWithin(SILENCE_THRESHOLD_MS, nowMs);
    }

    boolean hasAnsweredWithin(long durationMs, long nowMs) {
        return !ended && nowMs - lastAnswerMs <= durationMs;
    }
}
