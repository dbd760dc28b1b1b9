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
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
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

    /** Further connections that may wait for their first bytes, so that their refusal is in their own protocol. */
    private static final int MAX_EXCESS_CONNECTIONS = 256;

    private static final long EXCESS_CONNECTION_TIMEOUT_MS = 1_000;

    /** Redis's text, after which its clients retry. */
    private static final String LIMIT_MESSAGE = "max number of clients reached";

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
    private int excessConnectionCount;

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
        if (connectionCount < MAX_CONNECTIONS) {
            connectionCount++;
            channel.closeFuture().addListener(closed -> connectionCount--);
            transport.configureSocket(channel.config());
            serveChannel(channel);
        } else if (excessConnectionCount < MAX_EXCESS_CONNECTIONS) {
            excessConnectionCount++;
            channel.closeFuture().addListener(closed -> excessConnectionCount--);
            channel.eventLoop().schedule(() -> channel.close(), EXCESS_CONNECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            addHandlers(channel, true);
        } else {
            channel.close();
        }
    }

    /** The handlers of {@code channel} must run on the router's thread. */
    void serveChannel(Channel channel) {
        addHandlers(channel, false);
    }

    private void addHandlers(Channel channel, boolean isExcess) {
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new ProtocolDetector(isExcess));
    }

    private static void refuseConnection(ChannelHandlerContext context, boolean isHttp) {
        Object response;
        if (isHttp) {
            context.pipeline().addLast(new HttpResponseEncoder());
            response =
                    HttpLookupHandler.createErrorResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, LIMIT_MESSAGE, false);
        } else {
            response = Unpooled.copiedBuffer("-ERR " + LIMIT_MESSAGE + "\r\n", US_ASCII);
        }
        context.channel().writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    /** With TLS, it gets bytes only after the handshake. */
    private final class ProtocolDetector extends ByteToMessageDecoder {
        private final boolean isExcess;

        ProtocolDetector(boolean isExcess) {
            this.isExcess = isExcess;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            Matcher start = HTTP_START.matcher(input.toString(
                    input.readerIndex(), Math.min(input.readableBytes(), MAX_HTTP_START_BYTES), US_ASCII));
            boolean isHttp = start.lookingAt();
            if (!isHttp && start.hitEnd() && input.readableBytes() < MAX_HTTP_START_BYTES) {
                return;
            } else if (isExcess) {
                input.skipBytes(input.readableBytes());
                refuseConnection(context, isHttp);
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
                context.pipeline().addLast(new RedisCommandReader(client));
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
