package dev.gangway.log.replication;

import dev.gangway.protocol.log.LogRequest;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An outbound connection to another log node that reconnects after a close, a long silence or a change of address. */
final class PeerConnection implements Connection.Listener {
    private static final long SILENCE_TIMEOUT_MS = 1_500;
    private static final long FAST_RECONNECT_PERIOD_MS = 1_000;
    private static final long SLOW_RECONNECT_INTERVAL_MS = 200;

    private final LocalNode node;
    private final String peerId;
    private final Supplier<@Nullable Address> addressSupplier;
    private final Listener listener;
    private @Nullable Connection connection;
    private @Nullable Address connectedAddress;
    private long connectNs;
    private long lastMessageNs;
    /** Whether the peer's host has accepted the connection, which it also does for a paused process. */
    private boolean established;

    /** Whether the peer's host has refused a connection since the peer's last message. */
    private boolean refused;

    /** Of the current connection. With TLS, {@link #established} also needs the handshake, which a starting process delays. */
    private ProbeState probeState = ProbeState.NOT_SENT;

    private enum ProbeState {
        NOT_SENT,
        SENT,
        ACCEPTED
    }

    private long slowReconnectIntervalMs = SLOW_RECONNECT_INTERVAL_MS;

    interface Listener {
        /** A new connection accepts messages, though the peer may never answer. */
        void onConnect();

        /** {@code payload} is released after the call. */
        void onMessage(PeerMessage message, ByteBuf payload);

        void onDisconnect();

        /** Follows a disconnect that shows that the peer's process has ended, while its host is reachable. */
        default void onPeerEnd(boolean refused) {}
    }

    /** Follows the peer's address in the topology. */
    PeerConnection(LocalNode node, String peerId, Listener listener) {
        this(node, peerId, () -> node.findAddress(peerId), listener);
    }

    PeerConnection(LocalNode node, String peerId, Supplier<@Nullable Address> addressSupplier, Listener listener) {
        this.addressSupplier = addressSupplier;
        this.node = node;
        this.peerId = peerId;
        this.listener = listener;
        connectNs = node.getNanoTime();
        lastMessageNs = connectNs;
    }

    void setSlowReconnectIntervalMs(long intervalMs) {
        slowReconnectIntervalMs = intervalMs;
    }

    /** Connects or times out; called on every tick. */
    void maintainConnection() {
        established |= connection != null && connection.getPendingBytes() == 0;
        long silenceMs = getSilenceMs();
        long ageMs = node.getElapsedMs(connectNs);
        Address address = addressSupplier.get();
        if (connection != null
                && (getUnansweredMs() > SILENCE_TIMEOUT_MS || !Objects.equals(address, connectedAddress))) {
            closeConnection();
            return;
        }
        if (connection != null || (silenceMs > FAST_RECONNECT_PERIOD_MS && ageMs < slowReconnectIntervalMs)) {
            return;
        }
        if (address != null) {
            connectedAddress = address;
            connectNs = node.getNanoTime();
            probeState = ProbeState.NOT_SENT;
            connection = node.getEnvironment().network().connect(address, this);
            connection.sendFrame(LogRequest.CODEC.encodeMessage(
                    node.getAllocator(), new LogRequest.Hello(node.getTopology().clusterId(), peerId)));
            listener.onConnect();
        }
    }

    void sendMessage(PeerMessage message) {
        sendMessage(message, Unpooled.EMPTY_BUFFER);
    }

    /** Takes ownership of {@code payload}. */
    void sendMessage(PeerMessage message, ByteBuf payload) {
        if (connection == null) {
            payload.release();
        } else {
            connection.sendFrame(PeerMessage.encodeFrame(message, node.getAllocator(), payload));
        }
    }

    /** The time since the peer's last message, or since this object was created. */
    long getSilenceMs() {
        return node.getElapsedMs(lastMessageNs);
    }

    /** For how long the current connection has had no message, or 0 without one. */
    long getUnansweredMs() {
        return connection == null ? 0 : Math.min(getSilenceMs(), node.getElapsedMs(connectNs));
    }

    /** For how long the peer's host has neither accepted nor refused the current connection, or 0. */
    long getConnectingMs() {
        return connection == null || established || probeState == ProbeState.ACCEPTED
                ? 0
                : node.getElapsedMs(connectNs);
    }

    /** Finds out, once for each connection, whether a host that has refused earlier ones accepts them again. */
    void probeHost() {
        if (refused && probeState == ProbeState.NOT_SENT && connectedAddress != null) {
            probeState = ProbeState.SENT;
            long probedConnectNs = connectNs;
            node.getEnvironment().network().probeAddress(connectedAddress, () -> {
                probeState = connectNs == probedConnectNs ? ProbeState.ACCEPTED : probeState;
            });
        }
    }

    /** The next {@link #maintainConnection} connects again. */
    void closeConnection() {
        if (connection != null) {
            connection.close();
            handleDisconnect();
        }
    }

    @Override
    public void onFrame(ByteBuf frame) {
        established = true;
        refused = false;
        lastMessageNs = node.getNanoTime();
        listener.onMessage(PeerMessage.CODEC.decodeMessage(frame), frame);
    }

    @Override
    public void onClose() {
        boolean reset = established;
        handleDisconnect();
        if (reset) {
            listener.onPeerEnd(false);
        }
    }

    @Override
    public void onRefusal() {
        refused = true;
        handleDisconnect();
        listener.onPeerEnd(true);
    }

    private void handleDisconnect() {
        established = false;
        connection = null;
        listener.onDisconnect();
    }
}
