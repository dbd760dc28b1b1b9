package dev.gangway.runtime;

import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Ordered, reliable streams of frames. On the wire a frame has a 4-byte big-endian length prefix, as in the Kafka
 * protocol. Every method and callback runs on the event loop that owns this instance, and no callback runs inside a
 * call to this interface or to a {@link Connection}.
 */
public interface Network {
    /** A longer frame closes its connection. */
    int MAX_FRAME_BYTES = 64 << 20;

    /** The same for {@link #listenForClients}, as soon as the length prefix arrives. */
    int MAX_CLIENT_FRAME_BYTES = 16 << 20;

    /** Above this size of all incomplete frames of a client port, the connection with the largest one is closed. */
    long MAX_PARTIAL_CLIENT_BYTES = 128 << 20;

    /**
     * Accepts connections on {@code address}; {@code acceptor} returns the listener of each. With TLS, a peer without
     * {@link Role#NODE} is refused.
     *
     * @throws java.io.UncheckedIOException if {@code address} cannot be bound
     */
    void listen(Address address, Function<Connection, Connection.Listener> acceptor);

    /** Like {@link #listen}, but accepts a certificate of any role. The caller checks {@link Connection#getPeerIdentity}. */
    default void listenForClients(Address address, Function<Connection, Connection.Listener> acceptor) {
        listen(address, acceptor);
    }

    /** Returns at once. Frames are queued until the connection is open; a failure arrives as {@code onClose}. */
    Connection connect(Address address, Connection.Listener listener);

    /**
     * Opens and closes a TCP connection, and runs {@code onHandshake} if it was accepted. The peer's kernel does that,
     * so the result depends neither on the load of its process nor on the queues and timeouts of other connections.
     */
    void probeAddress(Address address, Runnable onHandshake);

    /**
     * Opens a TCP connection that sends nothing, not even a TLS handshake or a keepalive probe. When it fails or the peer closes
     * it, {@code onEnd} receives whether it had been established. The result closes it, without a further callback.
     */
    Runnable watchAddress(Address address, Consumer<Boolean> onEnd);

    ByteBufAllocator getAllocator();
}
