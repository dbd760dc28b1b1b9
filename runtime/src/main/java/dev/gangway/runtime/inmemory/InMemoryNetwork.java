package dev.gangway.runtime.inmemory;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects the components of one event loop without a socket. Every address must listen before a client connects. */
public final class InMemoryNetwork implements Network {
    private final EventLoop loop;
    private final ByteBufAllocator allocator;
    private final Map<Address, Function<Connection, Connection.Listener>> acceptors = new HashMap<>();
    private long frameCount;

    public InMemoryNetwork(EventLoop loop, ByteBufAllocator allocator) {
        this.loop = loop;
        this.allocator = allocator;
    }

    @Override
    public void listen(Address address, Function<Connection, Connection.Listener> acceptor) {
        acceptors.put(address, acceptor);
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        Endpoint client = new Endpoint();
        Endpoint server = new Endpoint();
        client.peer = server;
        server.peer = client;
        client.listener = listener;
        loop.executeTask(() ->
                server.listener = Objects.requireNonNull(acceptors.get(address)).apply(server));
        return client;
    }

    @Override
    public void probeAddress(Address address, Runnable onHandshake) {
        loop.executeTask(onHandshake);
    }

    /** Both ends belong to one process, so the connection never ends. */
    @Override
    public Runnable watchAddress(Address address, Consumer<Boolean> onEnd) {
        return () -> {};
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return allocator;
    }

    private final class Endpoint implements Connection {
        Endpoint peer = this;

        @Nullable
        Listener listener;

        /**
         * A socket yields whole buffers and slices, and code that is compiled for one type is discarded at the other.
         */
        @Override
        public void sendFrame(ByteBuf frame) {
            ByteBuf copy = allocator.directBuffer(frame.readableBytes()).writeBytes(frame);
            frame.release();
            ByteBuf received = frameCount++ % 3 == 0 ? copy.retain() : copy.retainedSlice();
            copy.release();
            loop.executeTask(() -> {
                if (peer.listener != null) {
                    peer.listener.onFrame(received);
                }
                received.release();
            });
        }

        @Override
        public long getPendingBytes() {
            return 0;
        }

        @Override
        public void setReadEnabled(boolean enabled) {}

        @Override
        public void close() {
            listener = null;
            loop.executeTask(() -> {
                Listener peerListener = peer.listener;
                peer.listener = null;
                if (peerListener != null) {
                    peerListener.onClose();
                }
            });
        }
    }
}
