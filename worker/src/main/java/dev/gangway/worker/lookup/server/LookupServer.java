package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.ConnectionBudget;
import dev.gangway.runtime.PeerIdentity;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.runtime.netty.Transport;
import dev.gangway.runtime.tls.CertificateReader;
import dev.gangway.runtime.tls.TlsCredentials;
import dev.gangway.worker.lookup.LookupRouter;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the Redis protocol and HTTP on one port. A connection's first bytes decide which. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
public final class LookupServer {
    private static final int MAX_CONNECTIONS = 4096;

    /** For the incomplete requests and unsent responses of all connections. */
    private static final long MAX_BUFFERED_BYTES = 32 << 20;

    /** All requests of one read are admitted together, so this bounds what a pipelining client has pending. */
    private static final int MAX_READ_BYTES = 8 << 10;

    /** The start of an HTTP request line. An inline Redis command has no slash there. */
    private static final Pattern HTTP_START = Pattern.compile("[A-Z]+ /");

    private static final int MAX_HTTP_START_BYTES = 10;

    private final LookupRouter router;
    private final @Nullable SslContext sslContext;
    private final ConnectionBudget budget = new ConnectionBudget(MAX_BUFFERED_BYTES);
    private final Transport transport = Transport.selectAvailable();
    private final InputGate.Queue inputQueue;
    private int connectionCount;

    /** {@code router} runs on an event loop of a {@link NettyRuntime}. With {@code credentials}, clients need a certificate. */
    public LookupServer(LookupRouter router, @Nullable TlsCredentials credentials) {
        this.router = router;
        inputQueue = new InputGate.Queue(router);
        sslContext = credentials == null ? null : credentials.createListenerContext(credentials.getTrustManager());
    }

    /**
     * Binds the port. Not for the router's thread.
     *
     * @throws UncheckedIOException if the address is unusable
     */
    public void start(Address listenAddress) {
        IoEventLoop thread = NettyRuntime.getThread(router.getLoop());
        // Without any timer, a Netty thread wakes every second.
        thread.scheduleAtFixedRate(() -> {}, 1, 1, TimeUnit.DAYS);
        ChannelFuture bound = new ServerBootstrap()
                .group(thread)
                .channelFactory(transport::createServerChannel)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(1024, 1024, MAX_READ_BYTES))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(listenAddress.host(), listenAddress.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on lookup_address=" + listenAddress + ": "
                            + bound.cause().getMessage(),
                    new IOException(bound.cause()));
        }
    }

    private void acceptConnection(SocketChannel channel) {
        channel.closeFuture().addListener(closed -> connectionCount--);
        if (++connectionCount > MAX_CONNECTIONS) {
            // A TLS client reports these bytes as a failed handshake.
            channel.writeAndFlush(Unpooled.copiedBuffer(
                            "-ERR this server has " + MAX_CONNECTIONS + " connections\r\n", US_ASCII))
                    .addListener(ChannelFutureListener.CLOSE);
            return;
        }
        transport.configureSocket(channel.config());
        serveChannel(channel);
    }

    /** The handlers of {@code channel} must run on the router's thread. */
    void serveChannel(Channel channel) {
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new ProtocolDetector());
    }

    /** With TLS, it gets bytes only after the handshake. */
    private final class ProtocolDetector extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            Matcher start = HTTP_START.matcher(input.toString(
                    input.readerIndex(), Math.min(input.readableBytes(), MAX_HTTP_START_BYTES), US_ASCII));
            boolean isHttp = start.lookingAt();
            if (!isHttp && start.hitEnd() && input.readableBytes() < MAX_HTTP_START_BYTES) {
                return;
            }
            SslHandler tls = context.pipeline().get(SslHandler.class);
            PeerIdentity peer = tls == null
                    ? PeerIdentity.WITHOUT_TLS
                    : CertificateReader.readPeerIdentity(tls.engine().getSession());
            var client = new ClientConnection(context.channel(), router.openSession(peer.permissions()), budget);
            context.pipeline().addLast(new InputGate(inputQueue, client));
            if (isHttp) {
                context.pipeline()
                        .addLast(
                                new HttpServerCodec(HttpLookupHandler.createDecoderConfig()),
                                new HttpLookupHandler(client));
            } else {
                context.pipeline().addLast(new RedisDecoder(true), new RedisCommandReader(client));
            }
            context.pipeline().addLast(client).remove(this);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ClientConnection.closeAfterError(context.channel(), cause);
        }
    }
}
