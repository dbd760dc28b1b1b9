package dev.gangway.log.replication;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One connection for the sessions of all leaders of this node with one peer, for one kind of shard. An idle shard so costs no
 * socket and no message, and shards that flush together share a write. A changelog's burst delays no input.
 */
final class ReplicationChannel implements PeerConnection.Listener {
    private static final long KEEP_ALIVE_INTERVAL_MS = 250;

    /** After this silence a new leader does not wait for TCP's retransmission. */
    static final long SUSPECT_SILENCE_MS = 2 * KEEP_ALIVE_INTERVAL_MS;

    private final LocalNode node;
    private final PeerConnection connection;
    private final Set<FollowerLink> links = new LinkedHashSet<>();
    private final Map<Long, FollowerLink> linksBySessionId = new LinkedHashMap<>();
    private long lastSessionId;
    private long keepAliveNs;
    private long connectNs;
    private boolean connected;

    ReplicationChannel(LocalNode node, String peerId) {
        this.node = node;
        connection = new PeerConnection(node, peerId, this);
    }

    void addLink(FollowerLink link) {
        links.add(link);
        if (Math.min(getSilenceMs(), node.getElapsedMs(connectNs)) > SUSPECT_SILENCE_MS) {
            connection.closeConnection();
        }
    }

    void removeLink(FollowerLink link) {
        links.remove(link);
    }

    /** Returns false once no leader uses the channel, which is then closed. */
    boolean handleTick() {
        if (links.isEmpty()) {
            connection.closeConnection();
            return false;
        }
        connection.maintainConnection();
        if (Math.min(getSilenceMs(), node.getElapsedMs(keepAliveNs)) >= KEEP_ALIVE_INTERVAL_MS) {
            keepAliveNs = node.getNanoTime();
            connection.sendMessage(new PeerMessage.KeepAlive());
        }
        return true;
    }

    /** Returns the id of a new session, or {@link FollowerLink#NO_SESSION} until the channel may connect again. */
    long openSession(FollowerLink link) {
        if (!connected) {
            connection.maintainConnection();
        }
        if (!connected) {
            return FollowerLink.NO_SESSION;
        }
        linksBySessionId.put(++lastSessionId, link);
        return lastSessionId;
    }

    void closeSession(long sessionId) {
        if (linksBySessionId.remove(sessionId) != null) {
            connection.sendMessage(new PeerMessage.EndSession(sessionId));
        }
    }

    /** Takes ownership of {@code payload}. */
    void sendMessage(PeerMessage.SessionMessage message, ByteBuf payload) {
        connection.sendMessage(message, payload);
    }

    long getSilenceMs() {
        return connection.getSilenceMs();
    }

    @Override
    public void onConnect() {
        connected = true;
        connectNs = node.getNanoTime();
        keepAliveNs = connectNs;
    }

    @Override
    public void onMessage(PeerMessage message, ByteBuf payload) {
        if (message instanceof PeerMessage.EndSession end) {
            FollowerLink link = linksBySessionId.remove(end.sessionId());
            if (link != null) {
                link.handleSessionEnd();
            }
        } else if (message instanceof PeerMessage.SessionMessage answer) {
            FollowerLink link = linksBySessionId.get(answer.sessionId());
            if (link != null) {
                link.handleMessage(answer);
            }
        } else if (!(message instanceof PeerMessage.KeepAlive)) {
            throw new MalformedFrameException("unexpected " + message.getClass().getSimpleName());
        }
    }

    @Override
    public void onDisconnect() {
        connected = false;
        List<FollowerLink> ended = List.copyOf(linksBySessionId.values());
        linksBySessionId.clear();
        ended.forEach(FollowerLink::handleSessionEnd);
    }
}
