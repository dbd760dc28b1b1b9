package dev.gangway.runtime.netty;

import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.PeerIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's half of a connection; {@link SocketHandler} is the I/O thread's. Transitions: opening to open or
 * closed, and open to closed.
 *
 * <p>Thread ownership: the event loop.
 */
final class NettyConnection implements Connection {
    /** The length of a smaller frame begins with a zero byte. */
    private static final int PROBED_FRAME_LIMIT_BYTES = 1 << 24;

    private final NettyEventLoop loop;
    private final FrameEncoder encoder;
    private final Runnable flushTask = this::flushFrames;
    private @Nullable Function<Connection, Listener> acceptor;
    private @Nullable Listener listener;
    private @Nullable SocketHandler socket;

    /** Holds the frames of the current task while they fit; then they and all later ones are in {@link #encoder}. */
    private @Nullable DirectWriter directWriter;

    private PeerIdentity peerIdentity = PeerIdentity.WITHOUT_TLS;
    private long sentBytes;
    private boolean readEnabled = true;
    private boolean probeSent;
    private boolean closed;

    private NettyConnection(NettyEventLoop loop, ByteBufAllocator allocator) {
        this.loop = loop;
        this.encoder = new FrameEncoder(allocator);
    }

    /** The peer will have to be a node, which has every role. */
    static NettyConnection createOutgoing(NettyEventLoop loop, ByteBufAllocator allocator, Listener listener) {
        NettyConnection connection = new NettyConnection(loop, allocator);
        connection.listener = listener;
        return connection;
    }

    /** {@code acceptor} is called only once the peer is authenticated. */
    static NettyConnection createIncoming(
            NettyEventLoop loop, ByteBufAllocator allocator, Function<Connection, Listener> acceptor) {
        NettyConnection connection = new NettyConnection(loop, allocator);
        connection.acceptor = acceptor;
        return connection;
    }

    @Override
    public void sendFrame(ByteBuf frame) {
        sendFrame(frame, Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void sendFrame(ByteBuf header, ByteBuf payload) {
        if (!closed && socket != null && encoder.isEmpty() && (directWriter == null || directWriter.isEmpty())) {
            loop.executeTask(flushTask);
        }
        addFrame(header, payload);
    }

    @Override
    public void sendFrameNow(ByteBuf frame) {
        addFrame(frame, Unpooled.EMPTY_BUFFER);
        flushFrames();
    }

    private void addFrame(ByteBuf header, ByteBuf payload) {
        if (closed) {
            header.release();
            payload.release();
            return;
        }
        int frameBytes = header.readableBytes() + payload.readableBytes();
        if (probeSent && socket != null) {
            completeProbedFrame(socket, Unpooled.wrappedBuffer(header, payload));
            return;
        }
        sentBytes += Integer.BYTES + frameBytes;
        if (directWriter != null) {
            if (encoder.isEmpty() && directWriter.tryAddFrame(header, payload, frameBytes)) {
                return;
            }
            directWriter.drainFrames(encoder);
        }
        encoder.addFrame(header, payload);
    }

    @Override
    public void probePeer(Runnable onAcknowledged) {
        if (closed || socket == null) {
            return;
        } else if (!socket.reportsAcknowledgements()) {
            onAcknowledged.run();
            return;
        }
        flushFrames();
        probeSent = true;
        sentBytes++;
        socket.writeProbe(() -> {
            if (!closed) {
                onAcknowledged.run();
            }
        });
    }

    private void completeProbedFrame(SocketHandler openSocket, ByteBuf frame) {
        probeSent = false;
        int frameBytes = frame.readableBytes();
        if (frameBytes >= PROBED_FRAME_LIMIT_BYTES) {
            frame.release();
            openSocket.close();
            return;
        }
        sentBytes += Integer.BYTES - 1 + frameBytes;
        openSocket.writeBuffers(List.of(Unpooled.copyMedium(frameBytes), frame));
    }

    @Override
    public long getPendingBytes() {
        return closed ? 0 : sentBytes - (socket == null ? 0 : socket.getWrittenBytes());
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        if (readEnabled != enabled && socket != null && !closed) {
            socket.setReadEnabled(enabled);
        }
        readEnabled = enabled;
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        listener = null;
        if (socket == null) {
            encoder.drainBuffers().forEach(ByteBuf::release);
        } else {
            flushFrames();
            socket.close();
        }
    }

    @Override
    public PeerIdentity getPeerIdentity() {
        return peerIdentity;
    }

    @Override
    public String getPeerHost() {
        return socket == null ? "" : socket.getPeerHost();
    }

    void onChannelOpened(SocketHandler openedSocket, PeerIdentity identity) {
        if (closed) {
            openedSocket.close();
            return;
        }
        socket = openedSocket;
        directWriter = openedSocket.createDirectWriter();
        peerIdentity = identity;
        if (!readEnabled) {
            openedSocket.setReadEnabled(false);
        }
        flushFrames();
        if (acceptor != null) {
            Listener accepted = acceptor.apply(this);
            listener = closed ? null : accepted;
        }
    }

    /** Takes ownership of {@code frame}. */
    void onFrame(ByteBuf frame) {
        try {
            if (listener != null && !loop.isStopped()) {
                listener.onFrame(frame);
            }
        } catch (MalformedFrameException e) {
            if (socket != null) {
                socket.logProtocolError(e);
            }
            loop.runGuarded(this::onChannelClosed);
        } catch (Throwable error) {
            loop.reportFatalError(error);
        } finally {
            frame.release();
        }
    }

    void onChannelClosed() {
        closeAndNotify(Listener::onClose);
    }

    void onChannelEvicted() {
        closeAndNotify(Listener::onEviction);
    }

    void onConnectionRefused() {
        closeAndNotify(Listener::onRefusal);
    }

    private void closeAndNotify(Consumer<Listener> notification) {
        Listener notified = listener;
        close();
        if (notified != null) {
            notification.accept(notified);
        }
    }

    private void flushFrames() {
        if (socket != null && directWriter != null && !directWriter.isEmpty() && !socket.tryWriteFrames(directWriter)) {
            directWriter.drainFrames(encoder);
        }
        if (socket != null && !encoder.isEmpty()) {
            socket.writeBuffers(encoder.drainBuffers());
        }
    }
}
