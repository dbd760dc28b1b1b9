package dev.gangway.log.fault;

import dev.gangway.log.replication.NodeReport;

/** What clients probably observe of another log node, judged by its answers to pings. Times are running times. */
final class PeerPresence {
    /** Several pings, so that scheduling jitter is no silence. */
    static final long SILENCE_THRESHOLD_MS = 300;

    /** After a shorter interruption, TCP and the clients retry within {@code retry_timeout}. */
    static final long RECONNECT_THRESHOLD_MS = 2_000;

    private long lastAnswerMs;
    private long incarnation;
    private long peerRunningTimeMs;
    private boolean ended;
    private long endTimeMs;

    PeerPresence(long nowMs) {
        lastAnswerMs = nowMs;
    }

    /**
     * Returns for how long both nodes ran without contact, which is the duration of a network partition or a restart. A
     * pause of either node adds nothing: its kernel keeps accepting connections and data.
     */
    long recordAnswer(NodeReport report, long nowMs) {
        long unreachableMs = nowMs - lastAnswerMs;
        if (isSameProcess(report)) {
            unreachableMs = Math.min(unreachableMs, report.runningTimeMs() - peerRunningTimeMs);
        }
        lastAnswerMs = nowMs;
        incarnation = report.incarnation();
        peerRunningTimeMs = report.runningTimeMs();
        ended = false;
        return unreachableMs;
    }

    boolean isSameProcess(NodeReport report) {
        return report.incarnation() == incarnation;
    }

    /** The node's host has closed or refused a connection. */
    void recordEnd(long nowMs) {
        endTimeMs = ended ? endTimeMs : nowMs;
        ended = true;
    }

    /**
     * Whether a process, if it is gone now, left without closing its connections, as at a power loss. One that has never
     * answered may merely be slow to start.
     */
    boolean mayHaveVanished(long nowMs) {
        return isSilent(nowMs) && (incarnation != 0 || getSilenceMs(nowMs) > RECONNECT_THRESHOLD_MS);
    }

    /** Only recently, since a firewall may refuse connections to a node that others report as available. */
    boolean hasJustEnded(long nowMs) {
        return hasEndedWithin(2 * SILENCE_THRESHOLD_MS, nowMs);
    }

    boolean hasEndedWithin(long durationMs, long nowMs) {
        return ended && nowMs - endTimeMs <= durationMs;
    }

    /** The host of the ended process no longer refuses connections. Its silence begins at {@code nowMs}. */
    void beginSilence(long nowMs) {
        ended = false;
        lastAnswerMs = nowMs;
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isSilent(long nowMs) {
        return !ended && !isAnswering(nowMs);
    }

    boolean isAnswering(long nowMs) {
        return !ended && getSilenceMs(nowMs) <= SILENCE_THRESHOLD_MS;
    }

    long getSilenceMs(long nowMs) {
        return nowMs - lastAnswerMs;
    }
}
