package dev.gangway.log.replication;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pings every other log node on each tick, and keeps its newest status. */
public final class PeerMonitor {
    private static final long UNREACHABLE_MS = 500;
    private static final long CONNECT_TIMEOUT_MS = 250;
    private static final int PINGS_PER_PRODUCER_REPORT = 5;

    /** Two intervals of the pings. */
    private static final long RELAY_SILENCE_MS = 100;

    /** Below the threshold of a silence by more than a tick and a round trip, so that the idle connection is open by then. */
    private static final long UNANSWERED_MS = 100;

    /** With {@code CONNECT_TIMEOUT_MS}, the time until the shutdown of an ended peer's host is detected. */
    static final long RECONNECT_INTERVAL_MS = 50;

    private final LocalNode node;
    private final BiConsumer<String, PeerMessage.Pong> listener;
    private final BiConsumer<String, PeerEnd> endListener;
    private final Consumer<String> connectTimeoutListener;
    private final Map<String, Peer> peers = new TreeMap<>();
    private Consumer<ForwardingMessage> forwardingListener = message -> {};
    private Consumer<String> disconnectListener = peerId -> {};

    private final class Peer implements PeerConnection.Listener {
        final String id;
        final PeerConnection connection;
        final IdleConnection idleConnection;

        @Nullable
        SpaceReport space;

        /** The version of its last topology if that lists this node as dead, or else -1. */
        long versionWithoutThisNode = -1;

        long pingCount;

        Peer(String id) {
            this.id = id;
            connection = new PeerConnection(node, id, this);
            connection.setSlowReconnectIntervalMs(RECONNECT_INTERVAL_MS);
            idleConnection = new IdleConnection(node, end -> endListener.accept(id, end));
        }

        @Override
        public void onConnect() {}

        @Override
        public void onMessage(PeerMessage message, ByteBuf payload) {
            if (message instanceof ForwardingMessage forwarding) {
                forwardingListener.accept(forwarding);
                return;
            }
            if (!(message instanceof PeerMessage.Pong pong)) {
                throw new MalformedFrameException(
                        "unexpected " + message.getClass().getSimpleName());
            }
            idleConnection.closeConnection();
            space = pong.space();
            versionWithoutThisNode = pong.deadNodeIds().contains(node.getId()) ? pong.topologyVersion() : -1;
            listener.accept(id, pong);
        }

        @Override
        public void onDisconnect() {
            disconnectListener.accept(id);
        }

        @Override
        public void onPeerEnd(boolean refused) {
            idleConnection.handlePingEnd(refused);
        }
    }

    /**
     * @param listener receives each answer with the id of its sender
     * @param endListener receives each peer whose process has ended, with the evidence for that
     * @param connectTimeoutListener receives, on each tick, each peer whose host neither accepts nor refuses a connection
     */
    public PeerMonitor(
            LocalNode node,
            BiConsumer<String, PeerMessage.Pong> listener,
            BiConsumer<String, PeerEnd> endListener,
            Consumer<String> connectTimeoutListener) {
        this.connectTimeoutListener = connectTimeoutListener;
        this.endListener = endListener;
        this.node = node;
        this.listener = listener;
    }

    /** Follows the nodes of the current topology. */
    public void updatePeers() {
        for (Peer peer : List.copyOf(peers.values())) {
            if (node.findAddress(peer.id) == null) {
                peer.connection.closeConnection();
                peer.idleConnection.closeConnection();
                peers.remove(peer.id);
            }
        }
        for (LogNodeInfo info : node.getTopology().nodes()) {
            if (!info.id().equals(node.getId()) && !peers.containsKey(info.id())) {
                Peer peer = new Peer(info.id());
                peers.put(peer.id, peer);
                sendPing(peer);
            }
        }
    }

    /** The listeners receive the answers to {@link #sendMessage}, and the id of each peer whose answers may have been lost. */
    public void setForwardingListeners(Consumer<ForwardingMessage> onMessage, Consumer<String> onDisconnect) {
        forwardingListener = onMessage;
        disconnectListener = onDisconnect;
    }

    /** Takes ownership of {@code payload}. Without a connection, the message is dropped. */
    public void sendMessage(String peerId, ForwardingMessage message, ByteBuf payload) {
        Peer peer = peers.get(peerId);
        if (peer == null) {
            payload.release();
        } else {
            peer.connection.sendMessage(message, payload);
        }
    }

    public void broadcastMessage(ForwardingMessage message) {
        peers.values().forEach(peer -> peer.connection.sendMessage(message));
    }

    public void pingPeers() {
        peers.values().forEach(this::sendPing);
    }

    /** Tells every peer of this node's own refusal, also one behind a broken link. */
    public void announceRefusal(NodeReport.Refusal refusal) {
        boolean hasBrokenLink = node.getTopology().nodes().stream()
                .filter(LogNodeInfo::alive)
                .map(info -> peers.get(info.id()))
                .anyMatch(peer -> peer != null && peer.connection.getSilenceMs() > RELAY_SILENCE_MS);
        if (hasBrokenLink && node.getTopology().supportsVersion(VersionRange.VERSION_8)) {
            peers.values().forEach(peer -> peer.connection.sendMessage(new PeerMessage.RelayRefusal(refusal)));
        } else {
            pingPeers(refusal);
        }
    }

    public void pingPeers(NodeReport.Refusal refusal) {
        peers.values()
                .forEach(peer -> peer.connection.sendMessage(new PeerMessage.Ping(node.getNanoTime(), refusal, false)));
    }

    private void sendPing(Peer peer) {
        peer.connection.maintainConnection();
        if (peer.connection.getConnectingMs() > UNANSWERED_MS) {
            peer.connection.probeHost();
        }
        if (peer.connection.getConnectingMs() > CONNECT_TIMEOUT_MS) {
            connectTimeoutListener.accept(peer.id);
        }
        Address address = node.findAddress(peer.id);
        if (address != null && peer.connection.getUnansweredMs() > UNANSWERED_MS) {
            peer.idleConnection.maintainConnection(address);
        }
        boolean requestsProducers = peer.pingCount++ % PINGS_PER_PRODUCER_REPORT == 0;
        peer.connection.sendMessage(new PeerMessage.Ping(node.getNanoTime(), null, requestsProducers));
    }

    public List<String> findUnreachablePeers() {
        return peers.values().stream()
                .filter(peer -> peer.connection.getSilenceMs() > UNREACHABLE_MS)
                .map(peer -> peer.id)
                .toList();
    }

    /** Whether the other log nodes continue without this one, or may do so unheard. */
    public boolean mayBeSuperseded() {
        return 2 * findUnreachablePeers().size() > peers.size()
                || peers.values().stream()
                        .anyMatch(peer ->
                                peer.versionWithoutThisNode > node.getTopology().version());
    }

    /** Whether the topology of a reachable peer lists this node as dead. */
    public boolean isListedAsDead() {
        return peers.values().stream()
                .anyMatch(peer -> peer.versionWithoutThisNode >= 0 && peer.connection.getSilenceMs() <= UNREACHABLE_MS);
    }

    /** Null unless the peer is reachable. */
    public @Nullable SpaceReport findSpace(String peerId) {
        Peer peer = peers.get(peerId);
        return peer == null || peer.connection.getSilenceMs() > UNREACHABLE_MS ? null : peer.space;
    }
}
