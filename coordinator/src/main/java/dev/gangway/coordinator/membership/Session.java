package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.CoordinatorSession;
import dev.gangway.runtime.ProcessUsage;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The session of one node process with this leader. A silent session stays open until its timeout, but is not alive.
 */
public abstract sealed class Session permits WorkerSession, LogSession {
    private final NodeConnection connection;
    private final String nodeId;
    private final long incarnation;
    private final String host;
    private final Liveness liveness;
    private final DelayHistory delays = new DelayHistory();
    private final HeartbeatTimer heartbeatTimer = new HeartbeatTimer();
    private int unansweredProbeCount;
    private long workDelayMs;
    private long longestGapMs;

    private long clockOffsetMs;
    private @Nullable ProcessUsage usage;

    Session(NodeConnection connection, String nodeId, long incarnation, String host, long nowMs) {
        this.connection = connection;
        this.nodeId = nodeId;
        this.incarnation = incarnation;
        this.host = host;
        liveness = new Liveness(nowMs);
    }

    public final @Nullable ProcessUsage getUsage() {
        return usage;
    }

    /** 0 until the node has reported its usage. */
    public final double getBusiestThreadRatio() {
        return usage == null ? 0 : usage.busiestThreadRatio();
    }

    final void setUsage(ProcessUsage usage) {
        this.usage = usage;
    }

    /** Encodes {@code message} once for all {@code sessions}. */
    public static void broadcastMessage(Collection<? extends Session> sessions, CoordinatorMessage message) {
        for (Session session : sessions) {
            session.heartbeatTimer.recordSend();
        }
        sendToAll(sessions, message);
    }

    /** Runs every {@link HeartbeatTimer#TICK_MS}, and sends to the sessions that have had no other message. */
    static void sendDueHeartbeats(Collection<Session> sessions, long wallClockMs) {
        List<Session> active = new ArrayList<>();
        List<Session> idle = new ArrayList<>();
        for (Session session : sessions) {
            if (session.heartbeatTimer.advanceTick(session.isIdle())) {
                (session.isIdle() ? idle : active).add(session);
            }
        }
        sendToAll(active, new CoordinatorMessage.Heartbeat(wallClockMs, false));
        sendToAll(idle, new CoordinatorMessage.Heartbeat(wallClockMs, true));
    }

    /** A probe does not replace a heartbeat, which carries the time. */
    static void sendProbe(Collection<? extends Session> sessions, CoordinatorMessage.Probe probe) {
        for (Session session : sessions) {
            session.unansweredProbeCount++;
        }
        sendToAll(sessions, probe);
    }

    /** Keeps one probe in flight for each session, so that a pause is one sample of its round trip. */
    static void sendProbeUnlessPending(Collection<? extends Session> sessions, long timeNs) {
        sendProbe(
                sessions.stream()
                        .filter((Session session) -> session.unansweredProbeCount == 0)
                        .toList(),
                new CoordinatorMessage.Probe(timeNs));
    }

    private static void sendToAll(Collection<? extends Session> sessions, CoordinatorMessage message) {
        if (sessions.isEmpty()) {
            return;
        }
        Session first = sessions.iterator().next();
        ByteBuf frame = first.connection.encodeMessage(message);
        for (Session session : sessions) {
            session.connection.sendFrame(frame.retainedDuplicate());
        }
        frame.release();
    }

    public final void sendMessage(CoordinatorMessage message) {
        heartbeatTimer.recordSend();
        connection.sendFrame(connection.encodeMessage(message));
    }

    public final String getNodeId() {
        return nodeId;
    }

    public final long getIncarnation() {
        return incarnation;
    }

    public final String getHost() {
        return host;
    }

    public final boolean isAlive() {
        return liveness.alive;
    }

    /** The node's wall clock minus this coordinator's, at its last heartbeat. */
    public final long getClockOffsetMs() {
        return clockOffsetMs;
    }

    /** Whether the node must send a heartbeat every {@link CoordinatorSession#HEARTBEAT_INTERVAL_MS}. */
    abstract boolean isBusy();

    /** Null without TLS. */
    public final @Nullable Long getCertificateExpiryMs() {
        return connection.getCertificateExpiryMs();
    }

    final NodeConnection getConnection() {
        return connection;
    }

    final Liveness getLiveness() {
        return liveness;
    }

    final DelayHistory getDelays() {
        return delays;
    }

    /** The time that the node's own work takes, which is added to the round trip of the next probe. */
    final void setWorkDelayMs(long delayMs) {
        workDelayMs = delayMs;
    }

    final long getWorkDelayMs() {
        return workDelayMs;
    }

    /** A probe meets on average half of a pause, but the gap between two messages contains all of it. */
    final void recordMessageGap(long gapMs) {
        longestGapMs = Math.max(longestGapMs, gapMs);
    }

    final void recordProbeReply(long nowMs, long roundTripNs) {
        unansweredProbeCount--;
        double pauseMs = (double) (longestGapMs - CoordinatorSession.HEARTBEAT_INTERVAL_MS);
        longestGapMs = 0;
        delays.addSample(nowMs, Math.max((double) roundTripNs / 1e6, pauseMs) + (double) workDelayMs);
    }

    /** Whether heartbeats may be rare in both directions. */
    abstract boolean isIdle();

    final void setClockOffsetMs(long offsetMs) {
        clockOffsetMs = offsetMs;
    }
}
