package dev.gangway.runtime.netty;

import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.PeerIdentity;
import dev.gangway.runtime.tls.CertificateReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The I/O thread's half of a connection. If that thread is not the event loop, the frames of one poll reach the loop in
 * one task, and reading pauses while the loop is {@link #MAX_UNDELIVERED_BYTES} behind.
 *
 * <p>Thread ownership: the channel's thread. The package-private methods are for the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach a listener or close the channel.
final class SocketHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(SocketHandler.class);
    private static final long MAX_UNDELIVERED_BYTES = 4 << 20;
    private static final int FRAME_OVERHEAD_BYTES = 64;
    private static final long CLOSE_TIMEOUT_MS = 1_000;

    private final NettyEventLoop loop;
    private final Channel channel;
    private final FrameDecoder decoder;
    private final NettyConnection connection;
    private final boolean onLoopThread;
    private final Consumer<ByteBuf> frameConsumer;
    private final AtomicLong writtenBytes = new AtomicLong();
    private final AtomicLong undeliveredBytes = new AtomicLong();
    private List<ByteBuf> batch = new ArrayList<>();
    private long batchBytes;
    private boolean readEnabled = true;
    private boolean failed;
    private int queuedWriteCount;

    SocketHandler(NettyEventLoop loop, Channel channel, FrameDecoder decoder, NettyConnection connection) {
        this.loop = loop;
        this.channel = channel;
        this.decoder = decoder;
        this.connection = connection;
        onLoopThread = channel.eventLoop().equals(loop.getThread());
        frameConsumer = onLoopThread ? connection::onFrame : this::addToBatch;
    }

    /** Takes ownership of {@code buffers}. */
    void writeBuffers(List<ByteBuf> buffers) {
        if (onLoopThread) {
            writeAndFlush(buffers);
        } else {
            loop.executeOn(channel.eventLoop(), () -> writeAndFlush(buffers));
        }
    }

    /** Null unless the loop itself writes to a native socket without TLS. */
    @Nullable
    DirectWriter createDirectWriter() {
        return onLoopThread
                        && channel.pipeline().get(SslHandler.class) == null
                        && channel instanceof UnixChannel unixChannel
                        && unixChannel.fd() instanceof Socket nativeSocket
                ? new DirectWriter(nativeSocket)
                : null;
    }

    /** Returns false, and leaves the frames in {@code writer}, if the channel is closed or still holds earlier ones. */
    boolean tryWriteFrames(DirectWriter writer) {
        if (queuedWriteCount > 0 || !channel.isOpen()) {
            return false;
        }
        int byteCount = writer.getByteCount();
        try {
            ByteBuf remainder = writer.writeFrames();
            int remainingCount = remainder == null ? 0 : remainder.readableBytes();
            writtenBytes.addAndGet(byteCount - remainingCount);
            if (remainder != null) {
                writeAndFlush(
                        List.of(channel.alloc().directBuffer(remainingCount).writeBytes(remainder)));
            }
        } catch (IOException error) {
            closeAfterError(error);
        }
        return true;
    }

    boolean reportsAcknowledgements() {
        return AcknowledgementPoller.isSupported(channel);
    }

    /** Writes a zero byte. {@code onAcknowledged} runs on the event loop, unless the channel closes first. */
    void writeProbe(Runnable onAcknowledged) {
        long startNs = System.nanoTime();
        writeBuffers(List.of(Unpooled.wrappedBuffer(new byte[1])));
        loop.executeOn(
                channel.eventLoop(),
                () -> AcknowledgementPoller.pollAcknowledgement(
                        channel, startNs, () -> queuedWriteCount == 0, () -> loop.executeTask(onAcknowledged)));
    }

    long getWrittenBytes() {
        return writtenBytes.get();
    }

    void setReadEnabled(boolean enabled) {
        loop.executeOn(channel.eventLoop(), () -> {
            readEnabled = enabled;
            updateAutoRead();
        });
    }

    /** Closes once the earlier writes are complete, or after a timeout if the peer does not read. */
    void close() {
        loop.executeOn(channel.eventLoop(), () -> {
            Future<?> timeout =
                    channel.eventLoop().schedule(() -> channel.close(), CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            channel.closeFuture().addListener(future -> timeout.cancel(false));
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        });
    }

    /** The cause is omitted, since a parser's message may quote the payload. */
    void logProtocolError(Exception error) {
        LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), error.getMessage());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (Objects.equals(channel.localAddress(), channel.remoteAddress())) {
            // TCP connects a socket to itself if nothing listens on a local port in the ephemeral range.
            channel.close();
        } else if (context.pipeline().get(SslHandler.class) == null) {
            reportOpened(PeerIdentity.WITHOUT_TLS);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            reportOpened(CertificateReader.readPeerIdentity(
                    context.pipeline().get(SslHandler.class).engine().getSession()));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (failed) {
            input.release();
        } else {
            decoder.decodeFrames(input, frameConsumer);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        submitBatch();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        submitBatch();
        decoder.releaseBuffers();
        loop.executeTask(connection::onChannelClosed);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterError(cause);
    }

    private void closeAfterError(Throwable error) {
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof Error) {
                loop.reportFatalError(cause);
            }
        }
        if (failed) {
            return;
        }
        failed = true;
        if (error instanceof MalformedFrameException malformed) {
            logProtocolError(malformed);
        } else if (error.getCause() instanceof SSLException sslError) {
            // Netty's message for a plaintext peer would be a hexadecimal dump of the payload.
            logProtocolError(
                    sslError instanceof NotSslRecordException
                            ? new SSLException("the peer does not use TLS")
                            : sslError);
        } else if (error instanceof IOException) {
            LOG.debug("Lost the connection with {}: {}", channel.remoteAddress(), error.toString());
        } else {
            LOG.warn("Closing the connection with {}", channel.remoteAddress(), error);
        }
        channel.close();
    }

    String getPeerHost() {
        return channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    }

    private void reportOpened(PeerIdentity identity) {
        Runnable task = () -> connection.onChannelOpened(this, identity);
        if (onLoopThread) {
            loop.runGuarded(task);
        } else {
            loop.executeTask(task);
        }
    }

    private void writeAndFlush(List<ByteBuf> buffers) {
        for (ByteBuf buffer : buffers) {
            int byteCount = buffer.readableBytes();
            queuedWriteCount++;
            channel.write(buffer).addListener(future -> {
                queuedWriteCount--;
                writtenBytes.addAndGet(byteCount);
                if (!future.isSuccess() && channel.isActive()) {
                    closeAfterError(future.cause());
                }
            });
        }
        channel.flush();
    }

    private void addToBatch(ByteBuf frame) {
        batch.add(frame);
        batchBytes += FRAME_OVERHEAD_BYTES + frame.readableBytes();
    }

    private void submitBatch() {
        if (batch.isEmpty()) {
            return;
        }
        List<ByteBuf> frames = batch;
        long byteCount = batchBytes;
        batch = new ArrayList<>();
        batchBytes = 0;
        if (undeliveredBytes.addAndGet(byteCount) > MAX_UNDELIVERED_BYTES) {
            updateAutoRead();
        }
        loop.executeTask(() -> {
            frames.forEach(connection::onFrame);
            if (undeliveredBytes.getAndAdd(-byteCount) > MAX_UNDELIVERED_BYTES) {
                loop.executeOn(channel.eventLoop(), this::updateAutoRead);
            }
        });
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(readEnabled && undeliveredBytes.get() <= MAX_UNDELIVERED_BYTES);
    }
}
